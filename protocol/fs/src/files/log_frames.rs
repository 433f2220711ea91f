//! Knowing the write that ends a commit in SQLite's write-ahead log.
//!
//! With `synchronous=NORMAL`, the only call after that write is an unlock, whose failure SQLite ignores. A commit that was
//! dropped with a lost lock would pass for made. So that write is saved before it returns, which the unlock would have
//! waited for anyway. Another program's write that is mistaken for one only takes longer.

use larkfs_base::Bytes;

/// The log has a header, and then frames. SQLite writes each frame's header, and then its page.
const LOG_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
const PAGE_SIZES: [u64; 8] = [512, 1 << 10, 2 << 10, 4 << 10, 8 << 10, 16 << 10, 32 << 10, 64 << 10];

/// What one handle's writes have shown.
#[derive(Default)]
pub(crate) struct LogFrames {
    frames: Frames,
    /// If the last write may have been only the first piece of one: what was known before it, its offset and its bytes.
    first_piece: Option<(Frames, u64, Bytes)>,
}

#[derive(Clone, Copy, Default)]
struct Frames {
    /// If the last write may have been a frame's header: its offset, and whether that frame ends a commit.
    header: Option<(u64, bool)>,
    /// The offset of the last frame that was written whole.
    last_frame: Option<u64>,
}

fn starts_frame(offset: u64, page_bytes: u64) -> bool {
    offset.checked_sub(LOG_HEADER_BYTES).is_some_and(|it| it.is_multiple_of(FRAME_HEADER_BYTES + page_bytes))
}

impl LogFrames {
    /// Returns whether this write, or this piece of one, may be the last of a commit.
    pub fn note_write(&mut self, offset: u64, data: &Bytes, may_go_on: bool) -> bool {
        let first_piece =
            std::mem::replace(&mut self.first_piece, may_go_on.then(|| (self.frames, offset, data.clone())));
        if let Some((before, start, first)) = first_piece
            && start + first.len() as u64 == offset
            && let len = (first.len() + data.len()) as u64
            && (len == FRAME_HEADER_BYTES || PAGE_SIZES.contains(&len))
        {
            self.frames = before;
            return self.frames.note_write(start, &[&first[..], data].concat());
        }
        self.frames.note_write(offset, data)
    }
}

impl Frames {
    fn note_write(&mut self, offset: u64, data: &[u8]) -> bool {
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_write_of_a_commit_ends_it() {
        for size in PAGE_SIZES {
            let (mut frames, page) = (Frames::default(), vec![1; size as usize]);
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
    fn only_the_last_write_ends_a_commit_whose_writes_the_kernel_splits() {
        let mut frames = LogFrames::default();
        let pieces = [(32, 3, true), (35, 21, false), (56, 4040, true), (4096, 56, false)];
        let ends = pieces.map(|(at, len, goes_on)| frames.note_write(at, &vec![1; len].into(), goes_on));
        assert_eq!(ends, [false, false, false, true]);
    }

    #[test]
    fn a_stream_of_small_records_is_not_taken_for_a_log() {
        let mut frames = Frames::default();
        assert!(!(0..1000).any(|record| frames.note_write(32 + 24 * record, &[1; 24])));
    }
}
