//! This node's record of the locks that it holds on one file.
//!
//! The manager decides who gets a lock. The record is kept so that a `close` without locks costs no call, and so that
//! changes under a lock can be bound to the lease that holds it.
//!
//! When the lease ends, an owner's locks are *in doubt* until the manager has given them back or refused to
//! (`session/reclaim.rs`). Locks that are refused stay in the record, as *lost*, until their owner gives them up. Until
//! then the owner believes that it holds them, and may write through any descriptor, or have a child process write.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Lock, LockOwner};

use crate::{Claim, Handle};

/// The locks that this node holds on one file.
#[derive(Default)]
pub(crate) struct HeldLocks {
    owners: BTreeMap<LockOwner, Holding>,
}

/// Another user of a database that shares memory (see `locks/shared_memory.rs`).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum User {
    /// A program of this machine, which held its lock under this lease.
    Neighbour(LeaseId),
    /// One of another machine, or one that had lost its lock.
    Stranger,
}

/// What one owner holds.
pub(crate) struct Holding {
    pub lease: LeaseId,
    /// The last handle that the owner locked through.
    pub handle: Handle,
    pub holder: Holder,
    /// No two of them overlap.
    pub locks: Vec<Lock>,
    pub is_lost: bool,
    /// Whether writes to other files that were made under these locks have been dropped, and no unlock has said so yet.
    pub has_dropped_writes: bool,
    /// When the owner first locked, or last unlocked a part. Moments are numbered like handles.
    pub told_until: u64,
    /// See [`Claim::bystanders`]. Each is kept for as long as its own handle.
    pub bystanders: BTreeMap<Handle, u32>,
    /// The handles of those bystanders that may have no descriptor of them any more.
    pub passed_on: BTreeSet<Handle>,
    /// Whether the opener has closed a descriptor of `handle`, and has not been seen with another since.
    pub may_have_left_opener: bool,
}

/// What is known of the programs that hold an owner's locks (`session/holders.rs`).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Holder {
    pub ino: Ino,
    /// See [`Claim::is_of_process`].
    pub is_of_process: bool,
    /// The process that took the latest of the locks.
    pub locker: u32,
    /// For a lock of a descriptor, the process that opened the handle through which it did. Otherwise the thread.
    pub opener: Option<u32>,
    /// See [`Kernel::birth`](crate::Kernel::birth).
    pub locker_birth: Option<u64>,
    pub opener_birth: Option<u64>,
    /// See [`Claim::stamp`].
    pub stamp: u64,
}

impl Holding {
    pub fn new(lease: LeaseId, handle: Handle, holder: Holder) -> Holding {
        let (locks, bystanders) = Default::default();
        Holding {
            lease,
            handle,
            holder,
            locks,
            is_lost: false,
            has_dropped_writes: false,
            told_until: 0,
            bystanders,
            passed_on: BTreeSet::new(),
            may_have_left_opener: false,
        }
    }

    pub fn claim(&self) -> Claim {
        let Holder { locker, is_of_process, opener, locker_birth, opener_birth, stamp, .. } = self.holder;
        let bystanders = self.bystanders.values().copied().collect();
        Claim {
            locks: self.locks.clone(),
            locker,
            is_of_process,
            opener,
            locker_birth,
            opener_birth,
            stamp,
            bystanders,
        }
    }

    /// Those whose handles are `open`. Those from before a restart have older numbers than the lock's own handle, and nothing
    /// tells when they are closed.
    pub fn present_bystanders(&self, open: &BTreeSet<Handle>) -> BTreeMap<Handle, u32> {
        let is_inherited = self.lease == LeaseId::default();
        let mut present = self.bystanders.clone();
        present.retain(|own, _| open.contains(own) || is_inherited && *own < self.handle);
        present
    }

    /// The bystanders that still have their own handles, once for each handle.
    pub fn keepers_of_own(&self, open: &BTreeSet<Handle>) -> Vec<u32> {
        let present = self.present_bystanders(open).into_iter();
        present.filter(|(own, _)| !self.passed_on.contains(own)).map(|(_, process)| process).collect()
    }

    /// Whether the handle of these locks may be one of those [`seen`](crate::Kernel::handles_in). It is not if no process
    /// has more of them than it has opened as a bystander, and kept.
    pub fn may_be_among(&self, seen: &[(u32, Ino)], open: &BTreeSet<Handle>) -> bool {
        let mut own = self.keepers_of_own(open);
        let mut of_file = seen.iter().filter(|&&(_, ino)| ino == self.holder.ino);
        of_file.any(|(process, _)| {
            own.iter().position(|it| it == process).map(|at| own.swap_remove(at)).is_none()
        })
    }

    pub fn is_in_doubt(&self, lease: Option<LeaseId>) -> bool {
        !self.is_lost && Some(self.lease) != lease
    }

    pub fn within(&self, range: &Range<u64>) -> impl Iterator<Item = &Lock> {
        self.locks.iter().filter(|held| held.range.start < range.end && range.start < held.range.end)
    }

    /// Locks of one kind that touch become one, as they do at the manager, whose limit then bounds this list too.
    pub fn set(&mut self, mut lock: Lock) {
        self.cut_out(&lock.range);
        let Lock { range, exclusive, .. } = lock.clone();
        let adjoins = |held: &mut Lock| {
            held.exclusive == exclusive && (held.range.end == range.start || held.range.start == range.end)
        };
        for held in self.locks.extract_if(.., adjoins) {
            lock.range = lock.range.start.min(held.range.start)..lock.range.end.max(held.range.end);
        }
        self.locks.push(lock);
    }

    fn cut_out(&mut self, hole: &Range<u64>) {
        let sides = |held: &Lock| without(&held.range, hole).map(|range| Lock { range, ..held.clone() });
        self.locks = self.locks.iter().flat_map(sides).filter(|side| !side.range.is_empty()).collect();
    }
}

impl HeldLocks {
    pub fn is_empty(&self) -> bool {
        self.owners.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = (LockOwner, &Holding)> {
        self.owners.iter().map(|(&owner, holding)| (owner, holding))
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Holding> {
        self.owners.values_mut()
    }

    pub fn of(&self, owner: LockOwner) -> Option<&Holding> {
        self.owners.get(&owner)
    }

    pub fn of_mut(&mut self, owner: LockOwner) -> Option<&mut Holding> {
        self.owners.get_mut(&owner)
    }

    /// Adds `lock` to its owner's earlier ones, and describes them all by `holding` from now on. Returns the parts that
    /// the owner did not hold before.
    pub fn add(&mut self, mut holding: Holding, lock: Lock) -> Vec<Range<u64>> {
        if let Some(earlier) = self.owners.remove(&lock.owner) {
            holding.locks = earlier.locks;
            (holding.has_dropped_writes, holding.told_until) =
                (earlier.has_dropped_writes, earlier.told_until);
            holding.passed_on.retain(|it| !earlier.bystanders.contains_key(it));
            holding.passed_on.extend(earlier.passed_on);
            holding.bystanders.extend(earlier.bystanders);
        }
        let new = holding.within(&lock.range).fold(vec![lock.range.clone()], |new, held| {
            new.iter().flat_map(|part| without(part, &held.range)).filter(|part| !part.is_empty()).collect()
        });
        self.owners.entry(lock.owner).or_insert(holding).set(lock);
        new
    }

    pub fn remove(&mut self, owner: LockOwner, range: &Range<u64>) {
        self.owners.entry(owner).and_modify(|holding| holding.cut_out(range));
        self.owners.retain(|_, holding| !holding.locks.is_empty());
    }

    /// The owners whose latest lock was taken through `handle`.
    pub fn owners_through(&self, handle: Handle) -> Vec<LockOwner> {
        self.all().filter(|(_, holding)| holding.handle == handle).map(|(owner, _)| owner).collect()
    }

    /// Whether no lock belongs to `owner`, or was taken through `handle`.
    pub fn has_nothing_of(&self, owner: LockOwner, handle: Handle) -> bool {
        self.of(owner).is_none() && self.owners_through(handle).is_empty()
    }

    pub fn has_lost(&self, owner: LockOwner) -> bool {
        self.of(owner).is_some_and(|holding| holding.is_lost)
    }

    /// A lock that another owner here has lost but still believes that it holds, and that conflicts with `wanted`.
    pub fn lost_in_the_way(&self, wanted: &Lock) -> Option<Lock> {
        let others =
            self.all().filter(|&(owner, _)| owner != wanted.owner && owner.family == wanted.owner.family);
        let mut lost = others.filter(|(_, it)| it.is_lost).flat_map(|(_, it)| it.within(&wanted.range));
        lost.find(|lost| lost.exclusive || wanted.exclusive).cloned()
    }

    /// Whether a write to this file might be relying on a lock that was lost. That is true of every write, except one
    /// through a handle whose `locker` holds a lock now.
    pub fn may_rely_on_lost(&self, locker: Option<LockOwner>) -> bool {
        self.owners.values().any(|holding| holding.is_lost)
            && locker.and_then(|owner| self.of(owner)).is_none_or(|holding| holding.is_lost)
    }
}

/// The parts of `range` on either side of `hole`, which may be empty.
fn without(range: &Range<u64>, hole: &Range<u64>) -> [Range<u64>; 2] {
    [range.start..range.end.min(hole.start), range.start.max(hole.end)..range.end]
}
