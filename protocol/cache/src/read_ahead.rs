//! Telling a file that is read from end to end from one that is sampled.
//!
//! This only says what is likely to be wanted. How much of it is fetched at once, and whether there
//! is room for it, is the cache's decision.

use std::ops::Range;

use larkfs_base::{KIB, MIB};

/// A run this long is no texture tile, and no file header.
const RUN_BYTES_CONVINCING: u64 = 128 * KIB as u64;
/// So is a run of this many reads, however small.
const RUN_READS_CONVINCING: u32 = 4;
/// The most that a run which then stops can waste, as a multiple of what it read.
const AHEAD_PER_RUN: u64 = 8;
const AHEAD_BYTES_MAX: u64 = 32 * MIB as u64;
/// The kernel splits a large read into pieces, which may overtake one another.
const DISORDER_READS_MAX: u64 = 8;

/// The pattern of reads through one open file.
#[derive(Debug, Default)]
pub struct ReadAhead {
    run: Range<u64>,
    run_reads: u32,
    advised_until: u64,
}

impl ReadAhead {
    /// Notes a read, and returns the range of the file to prefetch now, if any. Within one run, no
    /// byte is advised twice.
    pub fn observe(&mut self, read: Range<u64>, file_size: u64) -> Option<Range<u64>> {
        if !self.continues_with(&read) {
            *self = ReadAhead { run: read.clone(), ..ReadAhead::default() };
        }
        self.run.end = self.run.end.max(read.end);
        self.run_reads = self.run_reads.saturating_add(1);

        let run_bytes = self.run.end.saturating_sub(self.run.start);
        // Large reads at random places are common too, so one counts only at the start of a file.
        let long = run_bytes >= RUN_BYTES_CONVINCING
            && (self.run.start == 0 || self.run_reads > 1 && run_bytes > RUN_BYTES_CONVINCING);
        if !long && self.run_reads < RUN_READS_CONVINCING {
            return None;
        }
        let ahead = run_bytes.saturating_mul(AHEAD_PER_RUN).min(AHEAD_BYTES_MAX);
        let advice = self.advised_until.max(self.run.end)..self.run.end.saturating_add(ahead).min(file_size);
        let worth_a_call = advice.end == file_size || advice.end.saturating_sub(advice.start) >= ahead / 8;
        if advice.is_empty() || !worth_a_call {
            return None;
        }
        self.advised_until = advice.end;
        Some(advice)
    }

    fn continues_with(&self, read: &Range<u64>) -> bool {
        let len = read.end.saturating_sub(read.start);
        let slack = if len >= RUN_BYTES_CONVINCING && self.advised_until > 0 {
            len.saturating_mul(DISORDER_READS_MAX)
        } else {
            0
        };
        self.run_reads > 0 && read.start.abs_diff(self.run.end) <= slack
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const K: u64 = KIB as u64;
    const M: u64 = MIB as u64;

    #[test]
    fn a_sequential_reader_is_advised_each_byte_once_and_never_past_the_end() {
        let (mut pattern, size) = (ReadAhead::default(), 100 * M + 5);
        let mut advised_until = M;
        for start in (0..size).step_by(MIB) {
            if let Some(advice) = pattern.observe(start..start + M, size) {
                assert_eq!(advice.start, advised_until);
                assert!(advice.end <= start + M + AHEAD_BYTES_MAX);
                advised_until = advice.end;
            }
        }
        assert_eq!(advised_until, size);
    }

    #[test]
    fn headers_and_tiles_fetch_nothing_ahead() {
        let mut pattern = ReadAhead::default();
        for start in [0, 900 * K, 964 * K, 64 * K, 5 * M] {
            assert_eq!(pattern.observe(start..start + 64 * K, 10 * M), None);
        }
    }

    #[test]
    fn small_sequential_reads_convince_in_the_end() {
        let mut pattern = ReadAhead::default();
        let first = (0..8).find_map(|turn| pattern.observe(turn * 4 * K..(turn + 1) * 4 * K, M));
        assert_eq!(first, Some(16 * K..144 * K));
    }

    #[test]
    fn pieces_that_overtake_one_another_are_still_one_run() {
        let mut pattern = ReadAhead::default();
        let advice = [0, 2, 1, 3].map(|piece| pattern.observe(piece * M..(piece + 1) * M, 100 * M));
        assert_eq!(advice, [Some(M..9 * M), Some(9 * M..27 * M), None, Some(27 * M..36 * M)]);
    }
}
