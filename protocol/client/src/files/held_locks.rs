//! This node's record of the locks that it holds on one file.
//!
//! The manager decides who gets a lock. The record is kept so that a `close` without locks costs no call, and so that
//! writes under a lock can be bound to the lease that holds it.
//!
//! A lock that went with its lease stays in the record, as lost, until its owner gives it up. Until then the owner
//! believes that it holds the lock, and may write through any descriptor, or have a child process write.

use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::LeaseId;
use larkfs_meta::LockOwner;

use crate::Handle;

/// The locks that this node holds on one file.
#[derive(Default)]
pub(crate) struct HeldLocks {
    lease: LeaseId,
    owners: BTreeMap<LockOwner, Holding>,
    lost: BTreeMap<LockOwner, Holding>,
}

/// What one owner holds.
struct Holding {
    /// The last handle that the owner locked through.
    handle: Handle,
    /// In order, and with a gap after each.
    ranges: Vec<Range<u64>>,
}

impl HeldLocks {
    pub fn lease(&self) -> Option<LeaseId> {
        (!self.owners.is_empty()).then_some(self.lease)
    }

    /// Returns the parts that the owner did not hold before.
    pub fn add(
        &mut self,
        lease: LeaseId,
        handle: Handle,
        owner: LockOwner,
        range: &Range<u64>,
    ) -> Vec<Range<u64>> {
        self.lease = lease;
        let holding = self.owners.entry(owner).or_insert(Holding { handle, ranges: Vec::new() });
        holding.handle = handle;
        // Ranges that touch become one, as they do at the manager, whose limit on locks then bounds this list too.
        let (mut joined, mut new, mut at) = (range.clone(), Vec::new(), range.start);
        for held in holding.ranges.extract_if(.., |held| held.start <= range.end && range.start <= held.end) {
            joined = joined.start.min(held.start)..joined.end.max(held.end);
            new.push(at..held.start);
            at = held.end;
        }
        new.push(at..range.end);
        new.retain(|gap| !gap.is_empty());
        holding.ranges.insert(holding.ranges.partition_point(|held| held.start < joined.start), joined);
        new
    }

    pub fn holds(&self, owner: LockOwner, range: &Range<u64>) -> bool {
        let overlaps = |held: &Range<u64>| held.start < range.end && range.start < held.end;
        self.owners.get(&owner).is_some_and(|holding| holding.ranges.iter().any(overlaps))
    }

    /// The owners whose latest lock was taken through `handle`.
    pub fn owners_through(&self, handle: Handle) -> Vec<LockOwner> {
        self.owners.iter().filter(|(_, holding)| holding.handle == handle).map(|(&owner, _)| owner).collect()
    }

    pub fn remove(&mut self, owner: LockOwner, range: &Range<u64>) {
        cut_out(&mut self.owners, owner, range);
    }

    /// Marks every lock as lost, and says whether any was held.
    pub fn lose_all(&mut self) -> bool {
        let had_any = !self.owners.is_empty();
        self.lost.append(&mut self.owners);
        had_any
    }

    pub fn has_lost(&self, owner: LockOwner) -> bool {
        self.lost.contains_key(&owner)
    }

    /// Whether a write might be relying on a lock that was lost. The kernel does not say on whose behalf a process
    /// writes, so that is true of every write, except one through a handle whose `locker` holds a lock now.
    pub fn may_rely_on_lost(&self, locker: Option<LockOwner>) -> bool {
        !self.lost.is_empty() && !locker.is_some_and(|owner| self.owners.contains_key(&owner))
    }

    /// The owner has unlocked `range`, so it no longer believes that it holds a lock there.
    pub fn clear_lost(&mut self, owner: LockOwner, range: &Range<u64>) {
        cut_out(&mut self.lost, owner, range);
    }

    /// The handle has been closed, which would have released the locks that were taken through it.
    pub fn clear_lost_through(&mut self, handle: Handle) {
        self.lost.retain(|_, holding| holding.handle != handle);
    }
}

fn cut_out(holdings: &mut BTreeMap<LockOwner, Holding>, owner: LockOwner, range: &Range<u64>) {
    holdings.entry(owner).and_modify(|holding| holding.ranges = without(&holding.ranges, range));
    holdings.retain(|_, holding| !holding.ranges.is_empty());
}

fn without(ranges: &[Range<u64>], cut: &Range<u64>) -> Vec<Range<u64>> {
    let sides =
        |range: &Range<u64>| [range.start..range.end.min(cut.start), range.start.max(cut.end)..range.end];
    ranges.iter().flat_map(sides).filter(|side| !side.is_empty()).collect()
}
