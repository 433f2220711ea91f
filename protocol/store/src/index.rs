//! Where each fragment is in the file, and which cells and ranges are free.
//!
//! Freed space is kept *warm*, still backed by the disk, because overwriting is several times faster than
//! filling a hole. When no free range fits, the file grows and warm scraps are punched out to pay for it,
//! so fragmentation costs addresses and no space.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use larkfs_base::{GroupId, Layout, LeaseId, NodeId, Segment, SegmentId, ShardId};
use larkfs_stripe::{BLOCK_BYTES, Fragment};

use crate::format::{self, CELLS_PER_ZONE, Entry, TABLE_BYTES};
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

/// Names a fragment within its group, in the order of segment ids. With [`Stored`] it takes 48 bytes, for which the
/// id is taken apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    node: NodeId,
    epoch: u64,
    counter: u64,
    index: u8,
}

/// The rest of a fragment, and its place.
struct Stored {
    shard: ShardId,
    layout: Layout,
    len: u32,
    cell: u32,
    offset: u64,
}

impl Key {
    fn new(SegmentId { writer: LeaseId { node, epoch }, counter }: SegmentId, index: u8) -> Key {
        Key { node, epoch, counter, index }
    }

    fn of(fragment: Fragment) -> Key {
        Key::new(fragment.segment.id, fragment.index)
    }
}

impl Stored {
    fn new(fragment: Fragment, Place { cell, offset }: Place) -> Stored {
        let Segment { shard, layout, len, .. } = fragment.segment;
        Stored { shard, layout, len, cell, offset }
    }

    fn fragment(&self, group: GroupId, Key { node, epoch, counter, index }: Key) -> Fragment {
        let id = SegmentId { writer: LeaseId { node, epoch }, counter };
        Fragment {
            segment: Segment { id, shard: self.shard, group, layout: self.layout, len: self.len },
            index,
        }
    }

    fn claim(&self, group: GroupId, key: Key) -> Claim {
        let place = Place { cell: self.cell, offset: self.offset };
        Claim { place, bytes: format::footprint(self.fragment(group, key).blocks()) }
    }
}

/// The entries of the tables, on their way into an index. A large store has millions, so they are kept compactly, and
/// become the index one group at a time.
#[derive(Default)]
pub struct Entries(Vec<CompactEntry>);

/// An [`Entry`] and its cell.
struct CompactEntry {
    group: GroupId,
    key: Key,
    stored: Stored,
    batch: u64,
}

impl Entries {
    /// The entry's fragment must be valid, and must lie within a zone.
    pub fn add(&mut self, cell: u32, Entry { fragment, offset, batch, .. }: Entry) {
        let stored = Stored::new(fragment, Place { cell, offset });
        self.0.push(CompactEntry { group: fragment.segment.group, key: Key::of(fragment), stored, batch });
    }

    /// Takes out the entries of `last_batch`, and those that share their fragment or some of their space with another.
    pub fn take_doubtful(&mut self, last_batch: u64) -> Vec<(u32, Entry)> {
        let (mut contested_offsets, mut furthest) = (BTreeSet::new(), 0..0);
        for range in self.ranges() {
            if range.start < furthest.end {
                contested_offsets.extend([furthest.start, range.start]);
            }
            furthest = if range.end > furthest.end { range } else { furthest };
        }
        let name = |entry: &CompactEntry| (entry.group, entry.key);
        self.0.sort_unstable_by_key(name);
        let twins = self.0.windows(2).filter(|pair| name(&pair[0]) == name(&pair[1]));
        let repeated: BTreeSet<_> = twins.map(|pair| name(&pair[0])).collect();
        let doubtful = self.0.extract_if(.., |it| {
            it.batch == last_batch && last_batch > 0
                || repeated.contains(&name(it))
                || contested_offsets.contains(&it.stored.offset)
        });
        let expand = |CompactEntry { group, key, stored, batch }| {
            (
                stored.cell,
                Entry { fragment: stored.fragment(group, key), offset: stored.offset, batch, rank: 0 },
            )
        };
        doubtful.map(expand).collect()
    }

    /// In the order of their starts.
    fn ranges(&self) -> Vec<Range<u64>> {
        let mut ranges = Vec::from_iter(self.0.iter().map(|it| it.stored.claim(it.group, it.key).range()));
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }

    /// Gives back the memory of each group's entries as soon as they are in its map.
    fn into_groups(mut self) -> BTreeMap<GroupId, BTreeMap<Key, Stored>> {
        self.0.sort_unstable_by_key(|entry| (entry.group, entry.key));
        let mut groups = BTreeMap::new();
        while let Some(&CompactEntry { group, .. }) = self.0.last() {
            let first = self.0.partition_point(|entry| entry.group < group);
            groups.insert(group, self.0.drain(first..).map(|entry| (entry.key, entry.stored)).collect());
            self.0.shrink_to_fit();
        }
        groups
    }
}

/// What some fragments take in each group.
#[derive(Default)]
pub struct BytesByGroup(BTreeMap<GroupId, u64>);

impl BytesByGroup {
    pub fn add(&mut self, fragment: Fragment) {
        *self.0.entry(fragment.segment.group).or_default() += format::footprint(fragment.blocks());
    }

    pub fn remove(&mut self, fragment: Fragment) {
        self.0
            .entry(fragment.segment.group)
            .and_modify(|bytes| *bytes -= format::footprint(fragment.blocks()));
    }

    pub fn sum(&self, is_counted: impl Fn(GroupId) -> bool) -> u64 {
        self.0.iter().filter(|&(&group, _)| is_counted(group)).map(|(_, bytes)| bytes).sum()
    }
}

#[derive(Default)]
pub struct Index {
    /// No group is empty.
    groups: BTreeMap<GroupId, BTreeMap<Key, Stored>>,
    pub group_bytes: BytesByGroup,
    zones: u32,
    free_cells: FreeRanges,
    warm: FreeRanges,
    holes: FreeRanges,
    claimed_bytes: u64,
}

impl Index {
    /// Whatever `entries` leave unclaimed is returned too: the caller must make holes of it. Their
    /// claims must lie within the zones, and not overlap.
    pub fn new(zones: u32, entries: Entries) -> (Index, Vec<Range<u64>>) {
        let mut index = Index { zones, ..Index::default() };
        let mut used_cells = Vec::from_iter(entries.0.iter().map(|entry| entry.stored.cell));
        used_cells.sort_unstable();
        let mut cell = 1;
        for used in used_cells.into_iter().chain([zones * CELLS_PER_ZONE]) {
            index.free_cells.add(cell..u64::from(used));
            cell = u64::from(used) + 1;
        }

        let (mut ranges, mut gaps) = (entries.ranges().into_iter().peekable(), Vec::new());
        for mut rest in (0..zones).map(format::zone_space) {
            while let Some(taken) = ranges.next_if(|taken| taken.start < rest.end) {
                gaps.extend(Some(rest.start..taken.start).filter(|gap| !gap.is_empty()));
                rest.start = taken.end;
                index.claimed_bytes += taken.end - taken.start;
            }
            gaps.extend(Some(rest).filter(|gap| !gap.is_empty()));
        }
        drop(ranges);
        gaps.iter().for_each(|gap| index.holes.add(gap.clone()));
        for it in &entries.0 {
            index.group_bytes.add(it.stored.fragment(it.group, it.key));
        }
        index.groups = entries.into_groups();
        (index, gaps)
    }

    pub fn place(&self, fragment: Fragment) -> Option<Place> {
        let (group, key) = (fragment.segment.group, Key::of(fragment));
        let stored = self.groups.get(&group)?.get(&key).filter(|it| it.fragment(group, key) == fragment)?;
        Some(stored.claim(group, key).place)
    }

    /// Returns the claim of the copy that it replaces.
    pub fn insert(&mut self, fragment: Fragment, place: Place) -> Option<Claim> {
        let (group, old) = (fragment.segment.group, self.remove(fragment));
        self.groups.entry(group).or_default().insert(Key::of(fragment), Stored::new(fragment, place));
        self.group_bytes.add(fragment);
        old
    }

    pub fn remove(&mut self, fragment: Fragment) -> Option<Claim> {
        let (group, key) = (fragment.segment.group, Key::of(fragment));
        let fragments = self.groups.get_mut(&group)?;
        let old = fragments.remove(&key)?;
        self.group_bytes.remove(old.fragment(group, key));
        if fragments.is_empty() {
            self.groups.remove(&group);
        }
        Some(old.claim(group, key))
    }

    pub fn list(&self, group: GroupId, after: Option<SegmentId>, limit: usize) -> Vec<Fragment> {
        let start = after.map_or(Bound::Unbounded, |id| Bound::Excluded(Key::new(id, u8::MAX)));
        let mut page: Vec<Fragment> = Vec::new();
        for (fragment, _) in self.fragments_of(group, start) {
            let is_same_segment = page.last().is_some_and(|last| last.segment.id == fragment.segment.id);
            if page.len() >= limit && !is_same_segment {
                break;
            }
            page.push(fragment);
        }
        page
    }

    /// At most `limit` fragments of any group, each with its place.
    pub fn places(&self, after: Option<Fragment>, limit: usize) -> Vec<(Fragment, Place)> {
        let first_group = after.map_or(GroupId(0), |fragment| fragment.segment.group);
        let start = |group| match after {
            Some(fragment) if group == first_group => Bound::Excluded(Key::of(fragment)),
            _ => Bound::Unbounded,
        };
        let groups = self.groups.range(first_group..).map(|(&group, _)| group);
        groups.flat_map(|group| self.fragments_of(group, start(group))).take(limit).collect()
    }

    fn fragments_of(&self, group: GroupId, start: Bound<Key>) -> impl Iterator<Item = (Fragment, Place)> {
        let rest =
            self.groups.get(&group).into_iter().flat_map(move |all| all.range((start, Bound::Unbounded)));
        rest.map(move |(&key, stored)| (stored.fragment(group, key), stored.claim(group, key).place))
    }

    pub fn zones(&self) -> u32 {
        self.zones
    }

    pub fn is_cell_free(&self, cell: u32) -> bool {
        self.free_cells.contains(cell.into())
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub fn fragment_count(&self) -> usize {
        self.groups.values().map(BTreeMap::len).sum()
    }

    /// What fragments take, counting those on their way in or out, and the tables.
    pub fn used_bytes(&self) -> u64 {
        let table_bytes = u64::from(self.zones.saturating_sub(1)) * TABLE_BYTES as u64;
        self.claimed_bytes + table_bytes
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fragment_takes_48_bytes_of_the_index() {
        assert_eq!(size_of::<Key>() + size_of::<Stored>(), 48);
    }

    #[test]
    fn only_entries_of_the_last_batch_and_those_that_conflict_are_doubtful() {
        // The segment, the first block and the batch of each. A fragment of four blocks takes five.
        let all = [(1, 0, 1), (2, 5, 1), (3, 9, 2), (4, 20, 1), (4, 30, 2), (5, 35, 1), (6, 40, 3)];
        let mut entries = Entries::default();
        for (cell, (counter, block, batch)) in (1..).zip(all) {
            let (id, layout) = (SegmentId { counter, ..Default::default() }, Layout::new(0b111, 0).unwrap());
            let (group, len) = (GroupId(counter as u32 % 2), 4 * BLOCK_BYTES as u32);
            let fragment =
                Fragment { segment: Segment { id, shard: ShardId(0), group, layout, len }, index: 0 };
            entries.add(
                cell,
                Entry { fragment, offset: (TABLE_BYTES + block * BLOCK_BYTES) as u64, batch, rank: 0 },
            );
        }
        let doubtful: BTreeSet<u32> = entries.take_doubtful(3).into_iter().map(|(cell, _)| cell).collect();
        assert_eq!(doubtful, [2, 3, 4, 5, 7].into());
        assert_eq!(Index::new(1, entries).0.fragment_count(), 2);
    }
}
