//! A set of free ranges of the file, merged where they touch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub struct FreeRanges {
    ends: BTreeMap<u64, u64>,
    /// As (length, start).
    by_length: BTreeSet<(u64, u64)>,
    bytes: u64,
}

impl FreeRanges {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn contains(&self, point: u64) -> bool {
        self.ends.range(..=point).next_back().is_some_and(|(_, &end)| point < end)
    }

    pub fn add(&mut self, mut range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        let before = self.ends.range(..range.start).next_back().map(|(&start, &end)| start..end);
        if let Some(before) = before.filter(|before| before.end == range.start) {
            range.start = self.remove(before).start;
        }
        if let Some(&end) = self.ends.get(&range.end) {
            range.end = self.remove(range.end..end).end;
        }
        self.bytes += range.end - range.start;
        self.ends.insert(range.start, range.end);
        self.by_length.insert((range.end - range.start, range.start));
    }

    /// Takes the front of the shortest range that is long enough.
    pub fn take(&mut self, bytes: u64) -> Option<u64> {
        let &(length, start) = self.by_length.range((bytes, 0)..).next()?;
        self.remove(start..start + length);
        self.add(start + bytes..start + length);
        Some(start)
    }

    /// Takes up to `bytes` from the end of the shortest range, which is the least likely to be of use.
    pub fn take_scrap(&mut self, bytes: u64) -> Option<Range<u64>> {
        let &(length, start) = self.by_length.first()?;
        self.remove(start..start + length);
        let cut = start + length.saturating_sub(bytes);
        self.add(start..cut);
        Some(cut..start + length)
    }

    fn remove(&mut self, range: Range<u64>) -> Range<u64> {
        self.ends.remove(&range.start);
        self.by_length.remove(&(range.end - range.start, range.start));
        self.bytes -= range.end - range.start;
        range
    }
}
