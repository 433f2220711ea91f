//! This node's record of the locks that it holds on one file.
//!
//! The manager decides who gets a lock. The record is kept so that a `close` without locks costs no call, and so that
//! changes under a lock can be bound to the lease that holds it.
//!
//! When the lease ends, an owner's locks are *in doubt* until the manager has given them back or refused to
//! (`session/reclaim.rs`). Locks that are refused stay in the record, as *lost*, until their owner gives them up. Until
//! then the owner believes that it holds them, and may write through any descriptor, or have a child process write.

use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Lock, LockFamily, LockOwner};

use super::User;
use crate::{Handle, Note};

/// The locks that this node holds on one file.
#[derive(Clone, Default)]
pub(crate) struct HeldLocks {
    owners: BTreeMap<LockOwner, Holding>,
    /// How many other files have lost writes that may have been made under these locks (see `session/dependents.rs`).
    pub unjudged_losses: usize,
}

/// What an exclusive lock's programs may not do until they have given it up, because writes of theirs have been dropped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Halt {
    No,
    /// The writes may have been the locked file's journal.
    ThisFile,
    /// They were the locked file's own. Any file that existed by then may be its journal, and so can only be appended to.
    OlderFiles,
}

/// Another user of a database that shares memory (see `locks/shared_memory.rs`).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sharer {
    /// A program of this machine, which held its lock under this lease.
    Neighbour(LeaseId),
    /// One of another machine, or one that had lost its lock.
    Stranger,
}

/// Whether a file is the memory of such a database, which programs here are using.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Sharing {
    #[default]
    No,
    Sound,
    /// It may speak of writes that have been dropped.
    Spoilt,
}

pub(crate) const SQLITE_PRESENCE_BYTE: u64 = 128;
const LMDB_PRESENCE_BYTE: u64 = 0;

/// Whether this may be the lock that each user of such a database holds.
pub(crate) fn is_of_presence(lock: &Lock) -> bool {
    lock.owner.family == LockFamily::Fcntl
        && [SQLITE_PRESENCE_BYTE, LMDB_PRESENCE_BYTE].contains(&lock.range.start)
        && lock.range.end == lock.range.start + 1
}

/// What one owner holds.
#[derive(Clone)]
pub(crate) struct Holding {
    pub lease: LeaseId,
    /// The last handle that the owner locked through.
    pub handle: Handle,
    pub user: User,
    /// A version of the map from while they were held. Whatever a later holder changes has a later
    /// [stamp](larkfs_meta::Stamps).
    pub stamp: u64,
    /// No two of them overlap.
    pub locks: Vec<Lock>,
    pub is_lost: bool,
    /// Whether writes to other files that were made under these locks have been dropped, and no unlock has said so yet.
    pub has_dropped_writes: bool,
    /// Its handle has been released, as the file's last. So none that is open now has relied on these locks.
    pub is_left_behind: bool,
    /// It counts only while a lock is exclusive.
    pub halt: Halt,
    /// A region's lock is taken first, and only then is it known whether its program may enter.
    pub is_admitted: bool,
}

impl Holding {
    pub fn new(lease: LeaseId, handle: Handle, user: User) -> Holding {
        let (stamp, locks) = (lease.epoch, Vec::new());
        Holding {
            lease,
            handle,
            user,
            stamp,
            locks,
            is_lost: false,
            has_dropped_writes: false,
            is_left_behind: false,
            halt: Halt::No,
            is_admitted: false,
        }
    }

    fn is_exclusive(&self) -> bool {
        self.locks.iter().any(|lock| lock.exclusive)
    }

    pub fn halt(&self) -> Halt {
        if self.halt != Halt::No && self.is_exclusive() { self.halt } else { Halt::No }
    }

    /// False if it has no exclusive lock.
    pub fn raise_halt(&mut self, halt: Halt) -> bool {
        self.halt = self.halt().max(halt);
        self.is_exclusive()
    }

    pub fn is_lost_or_halted(&self) -> bool {
        self.is_lost || self.halt() != Halt::No
    }

    pub fn is_on_region(&self) -> bool {
        self.locks == [Lock::on_region(self.handle.0, false)]
    }

    /// The processes that have taken these locks. The node itself takes a region's, for the thread that has opened it.
    pub fn takers(&self) -> impl Iterator<Item = u32> {
        let joiner = self.is_on_region().then_some(self.user.thread);
        self.locks.iter().map(move |it| joiner.unwrap_or(it.pid))
    }

    pub fn is_in_doubt(&self, lease: Option<LeaseId>) -> bool {
        !self.is_lost && Some(self.lease) != lease
    }

    pub fn is_in_database(&self) -> bool {
        self.locks.iter().any(|lock| !lock.exclusive && is_of_presence(lock))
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

    /// Puts the `shared` lock in place of what is held of its range.
    pub fn downgrade(&mut self, shared: &Lock) {
        let common =
            |held: &Lock| held.range.start.max(shared.range.start)..held.range.end.min(shared.range.end);
        let parts: Vec<_> = self.within(&shared.range).map(common).collect();
        parts.into_iter().for_each(|range| self.set(Lock { range, ..shared.clone() }));
    }

    pub fn cut_out(&mut self, hole: &Range<u64>) {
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

    pub fn notes(&self, ino: Ino) -> impl Iterator<Item = Note> {
        self.all().flat_map(move |(owner, holding)| {
            let Holding { lease, handle, user: User { uid, .. }, is_lost, has_dropped_writes, .. } = *holding;
            let is_suspect = self.unjudged_losses > 0;
            let has_dropped_writes = has_dropped_writes || is_suspect;
            let halted = Note::Halted { ino, owner, stops_all: holding.halt() == Halt::OlderFiles };
            let halted = (is_suspect || holding.halt() != Halt::No).then_some(halted);
            let joiner =
                holding.is_on_region().then_some(Note::Joiner { ino, owner, thread: holding.user.thread });
            halted.into_iter().chain(joiner).chain(holding.locks.iter().map(move |lock| {
                let (is_shared, range, pid) = (!lock.exclusive, (lock.range.start, lock.range.end), lock.pid);
                Note::Lock {
                    ino,
                    owner,
                    is_lost,
                    lease,
                    has_dropped_writes,
                    is_shared,
                    range,
                    pid,
                    handle,
                    uid,
                }
            }))
        })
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
            holding.halt = earlier.halt();
            holding.locks = earlier.locks;
            holding.has_dropped_writes = earlier.has_dropped_writes;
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

    /// Whether a write to this file might be relying on a lock that was lost or halted. That is true of every write, except one
    /// through a handle whose `locker` holds a lock now.
    pub fn may_rely_on_lost(&self, locker: Option<LockOwner>) -> bool {
        self.owners.values().any(Holding::is_lost_or_halted)
            && locker.and_then(|owner| self.of(owner)).is_none_or(Holding::is_lost_or_halted)
    }
}

/// The parts of `range` on either side of `hole`, which may be empty.
fn without(range: &Range<u64>, hole: &Range<u64>) -> [Range<u64>; 2] {
    [range.start..range.end.min(hole.start), range.start.max(hole.end)..range.end]
}
