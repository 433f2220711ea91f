//! Reading a whole region of a file into the page cache once a program has sampled enough of it.
//!
//! A texture cache reads a few tiles here and a few there. The kernel reads ahead only in sequence, so each sample
//! waits for another node. That wait is as long as fetching some hundred kilobytes more, so a region that has been
//! sampled often is fetched whole. A program that reads little of a large file still fetches little.

use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::{KIB, MIB};

const REGION_BYTES: u64 = 4 * MIB as u64;
/// More than the kernel makes at the start of a sequential read, before its fills have grown large.
const SMALL_FILLS_PER_REGION: u8 = 12;
const SMALL_FILL_BYTES_MAX: u64 = 128 * KIB as u64;
/// With more regions than this, the counts start again.
const REGIONS_MAX: usize = 4096;

/// How many small fills each region of one file has had.
#[derive(Default)]
pub(super) struct Regions(BTreeMap<u64, u8>);

impl Regions {
    /// Returns the region that should now be fetched, if any.
    pub fn note_fill(&mut self, fill: Range<u64>) -> Option<Range<u64>> {
        if fill.end - fill.start > SMALL_FILL_BYTES_MAX {
            return None;
        }
        if self.0.len() >= REGIONS_MAX {
            self.0.clear();
        }
        let start = fill.start - fill.start % REGION_BYTES;
        let fills = self.0.entry(start).or_default();
        // The count goes round, so a region that the kernel has evicted is fetched again, but only after many misses.
        *fills = fills.wrapping_add(1);
        (*fills == SMALL_FILLS_PER_REGION).then(|| start..start.saturating_add(REGION_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_region_that_is_sampled_often_is_fetched_and_only_once() {
        let (mut regions, tile) = (Regions::default(), |at: u64| at..at + 8192);
        assert!((0..100).all(|region| regions.note_fill(tile(region * REGION_BYTES)).is_none()));
        assert!((0..100).all(|_| regions.note_fill(0..MIB as u64).is_none()));
        let fetched =
            Vec::from_iter((0..100).filter_map(|at| regions.note_fill(tile(REGION_BYTES + at * 30_000))));
        assert_eq!(fetched.as_slice(), std::slice::from_ref(&(REGION_BYTES..2 * REGION_BYTES)));
    }
}
