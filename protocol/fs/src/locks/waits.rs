//! Waiting for locks, and sharing out the places in which this node's programs do so.
//!
//! A manager has only so many places, for all nodes. Most waiters can queue for one, and test their lock meanwhile. But
//! a deadlock is found only if all its waits are at the manager together. So an owner that could be part of one, because
//! it holds an `fcntl` lock in that shard, never queues. Such owners have places of their own, and beyond those the
//! user who has most is refused.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use larkfs_base::{Ino, Level, ShardId};
use larkfs_host::Budget;
use larkfs_meta::{Lock, LockFamily, LockOwner, Query, Refusal};
use scopeguard::ScopeGuard;

use super::{Locks, conflict_in};
use crate::allowance::Allowance;
use crate::files::{File, User};
use crate::{Error, Handle, Result};

/// For one call. A waiter asks again for as long as it takes.
const CONFLICT_WAIT: Duration = Duration::from_secs(2);
/// How many calls of one node wait at managers, for each of the two kinds of owner.
const WAITS_MAX: usize = 1024;
/// A waiter that has had no answer for this long may have found no place, here or there. So it tests the lock as well.
const TEST_INTERVAL: Duration = Duration::from_secs(3);
const LOCKED: Result<()> = Err(Error::Refused(Refusal::Locked));

pub(super) struct Waits {
    queue: Budget,
    /// The files on which each owner has `fcntl` locks.
    held: RefCell<BTreeSet<(LockOwner, ShardId, Ino)>>,
    holders_places: RefCell<Allowance>,
    /// Dropping one refuses the wait that has that place.
    holders_waits: RefCell<BTreeMap<Handle, oneshot::Sender<()>>>,
}

impl Default for Waits {
    fn default() -> Waits {
        let (held, holders_waits) = Default::default();
        Waits {
            queue: Budget::new(WAITS_MAX),
            held,
            holders_places: Allowance::new(WAITS_MAX).into(),
            holders_waits,
        }
    }
}

impl Waits {
    /// Must be called whenever the owner has taken or given up a lock on the file.
    pub fn note_locks(&self, file: &File, owner: LockOwner) {
        let key = (owner, file.ino.shard(), file.ino);
        match owner.family == LockFamily::Fcntl && file.locks.borrow().of(owner).is_some() {
            true => self.held.borrow_mut().insert(key),
            false => self.held.borrow_mut().remove(&key),
        };
    }

    fn may_deadlock(&self, owner: LockOwner, shard: ShardId) -> bool {
        self.held.borrow().range((owner, shard, Ino(0))..=(owner, shard, Ino(u64::MAX))).next().is_some()
    }
}

impl Locks {
    /// Waits for the lock in the manager's line, on the `account` of a user. As on a local disk, a `signal` ends the wait only
    /// while another lock is in its way, with `Locked`. Otherwise a program with a fast timer would never get even a free lock.
    pub async fn lock_in_turn(
        &self,
        handle: Handle,
        lock: Lock,
        user: User,
        account: u32,
        signal: impl Future<Output = ()>,
    ) -> Result<()> {
        let (host, ino) = (self.session.host(), self.files.opened(handle)?.file().ino);
        let (has_line, mut signal) = (self.session.view().map().allows(Level(9)), pin!(signal));
        let leave = || {
            let (session, lock) = (self.session.clone(), lock.clone());
            async move { has_line && session.leave_line(ino, lock).await == Some(false) }
        };
        let try_in_turn = || self.try_lock(handle, lock.clone(), user, has_line);
        let mut outcome = try_in_turn().await;
        if outcome != LOCKED {
            return outcome;
        }
        let in_line = scopeguard::guard((), |()| host.spawn(leave().map(drop)));
        while outcome == LOCKED {
            match select(signal.as_mut(), pin!(self.await_turn(handle, &lock, account))).await {
                Either::Left(_) => break,
                Either::Right((waited, _)) => waited?,
            }
            outcome = try_in_turn().await;
        }
        if outcome.is_ok() || outcome == LOCKED {
            ScopeGuard::into_inner(in_line);
        }
        match outcome == LOCKED && self.session.run_detached(leave()).await {
            true => self.try_lock(handle, lock.clone(), user, false).await,
            false => outcome,
        }
    }

    async fn await_turn(&self, handle: Handle, lock: &Lock, user: u32) -> Result<()> {
        let opened = self.files.opened(handle)?;
        while opened.file().locks.borrow().lost_in_the_way(lock).is_some() {
            self.session.await_change_of_locks().await;
        }
        while !self.wait_once(opened.file(), lock, user).await? {}
        Ok(())
    }

    /// Returns whether the lock is worth asking for.
    async fn wait_once(&self, file: &File, lock: &Lock, user: u32) -> Result<bool> {
        let query = Query::TestLock { ino: file.ino, lock: lock.clone(), wait: CONFLICT_WAIT };
        let wait = async {
            if self.waits.may_deadlock(lock.owner, file.ino.shard()) {
                return self.wait_as_holder(query, user).await;
            }
            let _place = self.waits.queue.take(1).await;
            Ok(conflict_in(self.session.ask(query).await)?.is_none())
        };
        let test = async {
            loop {
                self.session.host().sleep(TEST_INTERVAL).await;
                if self.conflict(file, lock).await?.is_none() {
                    return Ok(true);
                }
            }
        };
        select(pin!(wait), pin!(test)).await.factor_first().0
    }

    async fn wait_as_holder(&self, query: Query, user: u32) -> Result<bool> {
        let (waits, place, (refuse, refused)) = (&self.waits, self.files.new_handle(), oneshot::channel());
        waits.holders_waits.borrow_mut().insert(place, refuse);
        scopeguard::defer! {
            waits.holders_places.borrow_mut().remove(place);
            waits.holders_waits.borrow_mut().remove(&place);
        }
        for loser in waits.holders_places.borrow_mut().set(place, user, 1) {
            waits.holders_waits.borrow_mut().remove(&loser);
        }
        match select(refused, pin!(self.session.ask_as_holder(query))).await {
            Either::Left(_) => Err(Refusal::LocksFull.into()),
            Either::Right((answer, _)) => Ok(conflict_in(answer)?.is_none()),
        }
    }
}
