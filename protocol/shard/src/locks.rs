//! Byte-range and whole-file locks.
//!
//! A lock counts for as long as its lease is on the roll. So the one record that strikes a lease
//! off both releases its locks and refuses its commits, with no moment in between.

use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Lock, LockOwner, Refusal};
use serde::{Deserialize, Serialize};

use crate::{Draft, State, keys};

/// On one inode.
const LOCKS_MAX: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HeldLock {
    lease: LeaseId,
    lock: Lock,
}

impl HeldLock {
    fn belongs_to(&self, lease: LeaseId, owner: LockOwner) -> bool {
        self.lease == lease && self.lock.owner == owner
    }

    fn excludes(&self, lease: LeaseId, other: &Lock) -> bool {
        let Lock { owner, range, exclusive, .. } = &self.lock;
        owner.family == other.owner.family
            && !self.belongs_to(lease, other.owner)
            && (*exclusive || other.exclusive)
            && range.start < other.range.end
            && other.range.start < range.end
    }
}

impl State<'_> {
    pub fn conflicting_lock(self, ino: Ino, lease: LeaseId, lock: &Lock) -> Option<(LeaseId, Lock)> {
        let conflict = self.locks(ino).into_iter().find(|held| held.excludes(lease, lock))?;
        Some((conflict.lease, conflict.lock))
    }

    fn locks(self, ino: Ino) -> Vec<HeldLock> {
        let mut locks = self.get(keys::locks(ino)).unwrap_or_default();
        let mut on_roll = BTreeMap::new();
        locks.retain(|held| *on_roll.entry(held.lease).or_insert_with(|| self.is_on_roll(held.lease)));
        locks
    }
}

impl Draft<'_> {
    pub fn lock(&mut self, ino: Ino, lease: LeaseId, lock: &Lock) -> Result<(), Refusal> {
        self.load_attr(ino)?;
        if lock.range.is_empty() {
            return Err(Refusal::Invalid);
        } else if self.state().conflicting_lock(ino, lease, lock).is_some() {
            return Err(Refusal::Locked);
        }
        let mut locks = cut_out(self.state().locks(ino), lease, lock.owner, &lock.range);
        let mut lock = lock.clone();
        locks.retain(|held| {
            let range = &held.lock.range;
            let adjoins = range.end == lock.range.start || range.start == lock.range.end;
            let merges =
                adjoins && held.belongs_to(lease, lock.owner) && held.lock.exclusive == lock.exclusive;
            if merges {
                lock.range = range.start.min(lock.range.start)..range.end.max(lock.range.end);
            }
            !merges
        });
        if locks.len() >= LOCKS_MAX {
            return Err(Refusal::LocksFull);
        }
        locks.push(HeldLock { lease, lock });
        self.put(keys::locks(ino), &locks);
        Ok(())
    }

    /// A hole in the middle of a lock makes two of it, so this too can be refused for the number of locks.
    pub fn unlock(
        &mut self,
        ino: Ino,
        lease: LeaseId,
        owner: LockOwner,
        range: &Range<u64>,
    ) -> Result<(), Refusal> {
        match cut_out(self.state().locks(ino), lease, owner, range) {
            _ if range.is_empty() => {}
            none if none.is_empty() => self.delete(keys::locks(ino)),
            too_many if too_many.len() > LOCKS_MAX => return Err(Refusal::LocksFull),
            rest => self.put(keys::locks(ino), &rest),
        }
        Ok(())
    }
}

/// `locks`, less what one owner holds within `hole`.
fn cut_out(locks: Vec<HeldLock>, lease: LeaseId, owner: LockOwner, hole: &Range<u64>) -> Vec<HeldLock> {
    let (own, mut rest): (Vec<_>, Vec<_>) = locks.into_iter().partition(|held| held.belongs_to(lease, owner));
    for HeldLock { lock, .. } in own {
        let Range { start, end } = lock.range;
        let sides = [start..end.min(hole.start), start.max(hole.end)..end]
            .into_iter()
            .filter(|side| !side.is_empty());
        rest.extend(sides.map(|range| HeldLock { lease, lock: Lock { range, ..lock.clone() } }));
    }
    rest
}
