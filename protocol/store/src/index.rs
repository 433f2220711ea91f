//! Where each fragment is in the file, and which cells and ranges are free.
//!
//! Freed space is kept *warm*, still backed by the disk, because overwriting is several times faster than
//! filling a hole. When no free range fits, the file grows and warm scraps are punched out to pay for it,
//! so fragmentation costs addresses and no space.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use larkfs_base::{GroupId, Layout, Segment, SegmentId, ShardId};
use larkfs_stripe::{BLOCK_BYTES, Fragment};

use crate::format::{self, CELLS_PER_ZONE, TABLE_BYTES};
use crate::free::FreeRanges;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub cell: u32,
    pub offset: u64,
}

/// A cell and a range that are in use.
#[derive(Debug, Clone, Copy)]
pub struct Claim {
    pub place: Place,
    pub bytes: u64,
}

impl Claim {
    pub fn range(self) -> Range<u64> {
        self.place.offset..self.place.offset + self.bytes
    }
}

/// With [`Stored`], a fragment and its place in 56 bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key(GroupId, SegmentId, u8);

struct Stored {
    shard: ShardId,
    layout: Layout,
    len: u32,
    cell: u32,
    offset: u64,
}

impl Key {
    fn of(fragment: Fragment) -> Key {
        Key(fragment.segment.group, fragment.segment.id, fragment.index)
    }
}

impl Stored {
    fn fragment(&self, Key(group, id, index): Key) -> Fragment {
        Fragment {
            segment: Segment { id, shard: self.shard, group, layout: self.layout, len: self.len },
            index,
        }
    }

    fn claim(&self, key: Key) -> Claim {
        let place = Place { cell: self.cell, offset: self.offset };
        Claim { place, bytes: format::footprint(self.fragment(key).blocks()) }
    }
}

#[derive(Default)]
pub struct Index {
    fragments: BTreeMap<Key, Stored>,
    zones: u32,
    free_cells: FreeRanges,
    warm: FreeRanges,
    holes: FreeRanges,
    claimed_bytes: u64,
}

impl Index {
    /// Whatever `fragments` leave unclaimed is returned too: the caller must make holes of it. Their
    /// claims must lie within the zones, and not overlap.
    pub fn new(zones: u32, mut fragments: Vec<(Fragment, Place)>) -> (Index, Vec<Range<u64>>) {
        let mut index = Index { zones, ..Index::default() };
        let used_cells: BTreeSet<u32> = fragments.iter().map(|(_, place)| place.cell).collect();
        let mut cell = 1;
        for used in used_cells.into_iter().chain([zones * CELLS_PER_ZONE]) {
            index.free_cells.add(cell..u64::from(used));
            cell = u64::from(used) + 1;
        }

        fragments.sort_by_key(|(_, place)| place.offset);
        let mut fragments = fragments.into_iter().peekable();
        let mut gaps = Vec::new();
        for mut rest in (0..zones).map(format::zone_space) {
            while let Some((fragment, place)) = fragments.next_if(|(_, place)| place.offset < rest.end) {
                gaps.push(rest.start..place.offset);
                rest.start = place.offset + format::footprint(fragment.blocks());
                index.claimed_bytes += format::footprint(fragment.blocks());
                index.insert(fragment, place);
            }
            gaps.push(rest);
        }
        gaps.retain(|gap| !gap.is_empty());
        gaps.iter().for_each(|gap| index.holes.add(gap.clone()));
        (index, gaps)
    }

    pub fn place(&self, fragment: Fragment) -> Option<Place> {
        let key = Key::of(fragment);
        let stored = self.fragments.get(&key).filter(|stored| stored.fragment(key) == fragment)?;
        Some(stored.claim(key).place)
    }

    /// Returns the claim of the copy that it replaces.
    pub fn insert(&mut self, fragment: Fragment, Place { cell, offset }: Place) -> Option<Claim> {
        let (key, Segment { shard, layout, len, .. }) = (Key::of(fragment), fragment.segment);
        self.fragments.insert(key, Stored { shard, layout, len, cell, offset }).map(|old| old.claim(key))
    }

    pub fn remove(&mut self, fragment: Fragment) -> Option<Claim> {
        let key = Key::of(fragment);
        self.fragments.remove(&key).map(|old| old.claim(key))
    }

    pub fn list(&self, group: GroupId, after: Option<SegmentId>, limit: usize) -> Vec<Fragment> {
        let start = match after {
            Some(id) => Bound::Excluded(Key(group, id, u8::MAX)),
            None => Bound::Included(Key(group, SegmentId::default(), 0)),
        };
        let mut page: Vec<Fragment> = Vec::new();
        for (&key, stored) in self.fragments.range((start, Bound::Unbounded)) {
            let is_same_segment = page.last().is_some_and(|last| last.segment.id == key.1);
            if key.0 != group || page.len() >= limit && !is_same_segment {
                break;
            }
            page.push(stored.fragment(key));
        }
        page
    }

    /// At most `limit` fragments of any group, each with its place.
    pub fn places(&self, after: Option<Fragment>, limit: usize) -> Vec<(Fragment, Place)> {
        let start = after.map_or(Bound::Unbounded, |fragment| Bound::Excluded(Key::of(fragment)));
        let page = self.fragments.range((start, Bound::Unbounded)).take(limit);
        page.map(|(&key, stored)| (stored.fragment(key), stored.claim(key).place)).collect()
    }

    pub fn zones(&self) -> u32 {
        self.zones
    }

    pub fn is_cell_free(&self, cell: u32) -> bool {
        self.free_cells.contains(cell.into())
    }

    pub fn groups(&self) -> Vec<GroupId> {
        let first_from = |group: u32| {
            let mut rest = self.fragments.range(Key(GroupId(group), SegmentId::default(), 0)..);
            rest.next().map(|(key, _)| key.0)
        };
        std::iter::successors(first_from(0), |group| first_from(group.0.checked_add(1)?)).collect()
    }

    pub fn fragment_count(&self) -> usize {
        self.fragments.len()
    }

    /// What fragments take, counting those on their way in or out, and the tables.
    pub fn used_bytes(&self) -> u64 {
        self.claimed_bytes + u64::from(self.zones.saturating_sub(1)) * TABLE_BYTES as u64
    }

    pub fn warm_bytes(&self) -> u64 {
        self.warm.bytes()
    }

    pub fn claim(&mut self, bytes: u64) -> Claim {
        let cell = self.take_or_grow(|index| index.free_cells.take(1)) as u32;
        let offset = self.take_or_grow(|index| index.warm.take(bytes).or_else(|| index.holes.take(bytes)));
        self.claimed_bytes += bytes;
        Claim { place: Place { cell, offset }, bytes }
    }

    /// Only once its cell is durably empty.
    pub fn release(&mut self, claim: Claim) {
        let cell = u64::from(claim.place.cell);
        self.free_cells.add(cell..cell + 1);
        self.warm.add(claim.range());
        self.claimed_bytes -= claim.bytes;
    }

    /// Cuts warm space down to `keep_bytes`. The caller must punch the ranges before it writes again.
    pub fn cool(&mut self, keep_bytes: u64) -> Vec<Range<u64>> {
        let mut cooled = Vec::new();
        while let Some(excess) = self.warm.bytes().checked_sub(keep_bytes).filter(|&excess| excess > 0)
            && let Some(scrap) = self.warm.take_scrap(excess.next_multiple_of(BLOCK_BYTES as u64))
        {
            self.holes.add(scrap.clone());
            cooled.push(scrap);
        }
        cooled
    }

    fn take_or_grow(&mut self, take: impl Fn(&mut Index) -> Option<u64>) -> u64 {
        loop {
            if let Some(taken) = take(self) {
                return taken;
            }
            let first_cell = u64::from(self.zones * CELLS_PER_ZONE);
            self.free_cells.add(first_cell..first_cell + u64::from(CELLS_PER_ZONE));
            self.holes.add(format::zone_space(self.zones));
            self.zones += 1;
        }
    }
}
