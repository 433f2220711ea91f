//! Knowing the write that ends a commit in SQLite's write-ahead log.
//!
//! With `synchronous=NORMAL`, the only call after that write is an unlock, whose failure SQLite ignores. A commit that was
//! dropped with a lost lock would pass for made. So that write is saved before it returns, which the unlock would have
//! waited for anyway. Another program's write that is mistaken for one only takes longer.

/// The log has a header, and then frames. SQLite writes each frame's header, and then its page.
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
const PAGE_SIZES: [u64; 8] = [512, 1 << 10, 2 << 10, 4 << 10, 8 << 10, 16 << 10, 32 << 10, 64 << 10];

/// What one handle's writes have shown.
#[derive(Default)]
pub(crate) struct LogFrames {
    /// If the last write may have been a frame's header: its offset, and whether that frame ends a commit.
    header: Option<(u64, bool)>,
    /// The offset of the last frame that was written whole.
    last_frame: Option<u64>,
}

fn starts_frame(offset: u64, page_bytes: u64) -> bool {
    offset.checked_sub(LOG_HEADER_BYTES).is_some_and(|it| it.is_multiple_of(FRAME_HEADER_BYTES + page_bytes))
}

impl LogFrames {
    /// Returns whether this write may be the last of a commit.
    pub fn note_write(&mut self, offset: u64, data: &[u8]) -> bool {
        let (len, before) = (data.len() as u64, self.header.take());
        if len == FRAME_HEADER_BYTES && PAGE_SIZES.iter().any(|&size| starts_frame(offset, size)) {
            // The size of the database, which only a commit's last frame has.
            let ends_commit = data[4..8] != [0; 4];
            self.header = Some((offset, ends_commit));
            // A transaction that has outgrown SQLite's cache ends by writing the headers again, with their checksums.
            return ends_commit && self.last_frame == Some(offset);
        }
        let is_its_page = |&(at, _): &(u64, bool)| {
            offset.checked_sub(at) == Some(FRAME_HEADER_BYTES)
                && PAGE_SIZES.contains(&len)
                && starts_frame(at, len)
        };
        let Some((at, ends_commit)) = before.filter(is_its_page) else { return false };
        self.last_frame = Some(at);
        ends_commit
    }

    /// If so, each of the handle's writes must be seen before it is answered.
    pub fn may_be_log(&self) -> bool {
        self.header.is_some() || self.last_frame.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_write_of_a_commit_ends_it() {
        for size in PAGE_SIZES {
            let (mut frames, page) = (LogFrames::default(), vec![1; size as usize]);
            let (first, last) = (32, 32 + 24 + size);
            let writes: [(u64, &[u8], bool); 8] = [
                (0, &[1; 32], false),
                (first, &[0; 24], false),
                (first + 24, &page, false),
                (last, &[1; 24], false),
                (last + 24, &page, true),
                (first, &[0; 24], false),
                (last, &[1; 24], true),
                (last + 24, &[1; 24], false),
            ];
            for (offset, data, ends_commit) in writes {
                assert_eq!(frames.note_write(offset, data), ends_commit, "{offset} with pages of {size}");
            }
        }
    }

    #[test]
    fn a_stream_of_small_records_is_not_taken_for_a_log() {
        let mut frames = LogFrames::default();
        assert!(!(0..1000).any(|record| frames.note_write(32 + 24 * record, &[1; 24])));
        assert!(!frames.may_be_log());
    }
}
