//! This node's record of the locks that it holds on one file.
//!
//! The manager decides who gets a lock. The record is kept so that a `close` without locks costs no call, and so that
//! writes under a lock can be bound to the lease that holds it.

use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::LeaseId;
use larkfs_meta::{Lock, LockOwner};

use crate::Handle;

/// The locks that this node holds on one file.
#[derive(Default)]
pub(crate) struct HeldLocks {
    lease: LeaseId,
    owners: BTreeMap<LockOwner, Holding>,
}

/// What one owner holds.
struct Holding {
    /// The last that it locked through.
    handle: Handle,
    ranges: Vec<Range<u64>>,
}

impl HeldLocks {
    pub fn lease(&self) -> Option<LeaseId> {
        (!self.owners.is_empty()).then_some(self.lease)
    }

    /// Returns the parts that the owner did not hold before.
    pub fn add(&mut self, lease: LeaseId, handle: Handle, lock: &Lock) -> Vec<Range<u64>> {
        self.lease = lease;
        let holding = self.owners.entry(lock.owner).or_insert(Holding { handle, ranges: Vec::new() });
        let new = holding.ranges.iter().fold(vec![lock.range.clone()], |new, held| without(&new, held));
        holding.handle = handle;
        holding.ranges = without(&holding.ranges, &lock.range);
        holding.ranges.push(lock.range.clone());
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
        self.owners.entry(owner).and_modify(|holding| holding.ranges = without(&holding.ranges, range));
        self.owners.retain(|_, holding| !holding.ranges.is_empty());
    }
}

fn without(ranges: &[Range<u64>], cut: &Range<u64>) -> Vec<Range<u64>> {
    let sides =
        |range: &Range<u64>| [range.start..range.end.min(cut.start), range.start.max(cut.end)..range.end];
    ranges.iter().flat_map(sides).filter(|side| !side.is_empty()).collect()
}
