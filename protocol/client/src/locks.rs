//! Advisory locks, over the whole cluster.
//!
//! The manager keeps them; this node remembers only who holds what here, so that a `close` without
//! locks costs no call. Writes are committed before a lock is given up, and only under the lease that
//! holds it. Tokens then make sure that the next holder reads them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::{LeaseId, NodeId};
use larkfs_meta::{Change, Done, Found, Lock, LockOwner, Query, Refusal};

use crate::calls::Order;
use crate::files::{File, OpenFile};
use crate::{Client, Error, Handle, Result};

/// For one call. A waiter asks again for as long as it takes.
const CONFLICT_WAIT: Duration = Duration::from_secs(2);

/// The locks that this node holds on one file.
#[derive(Default)]
pub(crate) struct Locks {
    lease: LeaseId,
    owners: BTreeMap<LockOwner, Holding>,
}

struct Holding {
    /// The last that it locked through.
    handle: Handle,
    ranges: Vec<Range<u64>>,
}

impl Locks {
    pub fn lease(&self) -> Option<LeaseId> {
        (!self.owners.is_empty()).then_some(self.lease)
    }

    /// Returns the parts that the owner did not hold before.
    fn add(&mut self, lease: LeaseId, handle: Handle, lock: &Lock) -> Vec<Range<u64>> {
        self.lease = lease;
        let holding = self.owners.entry(lock.owner).or_insert(Holding { handle, ranges: Vec::new() });
        let new = holding.ranges.iter().fold(vec![lock.range.clone()], |new, held| without(&new, held));
        holding.handle = handle;
        holding.ranges = without(&holding.ranges, &lock.range);
        holding.ranges.push(lock.range.clone());
        new
    }

    fn holds(&self, owner: LockOwner, range: &Range<u64>) -> bool {
        let overlaps = |held: &Range<u64>| held.start < range.end && range.start < held.end;
        self.owners.get(&owner).is_some_and(|holding| holding.ranges.iter().any(overlaps))
    }

    fn remove(&mut self, owner: LockOwner, range: &Range<u64>) {
        self.owners.entry(owner).and_modify(|holding| holding.ranges = without(&holding.ranges, range));
        self.owners.retain(|_, holding| !holding.ranges.is_empty());
    }
}

fn without(ranges: &[Range<u64>], cut: &Range<u64>) -> Vec<Range<u64>> {
    let sides =
        |range: &Range<u64>| [range.start..range.end.min(cut.start), range.start.max(cut.end)..range.end];
    ranges.iter().flat_map(sides).filter(|side| !side.is_empty()).collect()
}

impl Client {
    /// Without `wait`, fails with `Locked` if another owner is in the way.
    pub async fn lock(&self, handle: Handle, lock: Lock, wait: bool) -> Result<()> {
        let opened = self.opened(handle)?;
        if lock.range.is_empty() {
            return Err(Refusal::Invalid.into());
        }
        loop {
            let (reply, outcome) = oneshot::channel();
            self.host().spawn(self.clone().lock_for(reply, handle, opened.clone(), lock.clone()));
            match outcome.await.unwrap_or(Err(Error::BadHandle)) {
                Err(Error::Refused(Refusal::Locked)) if wait => {
                    while self.conflict(opened.file(), &lock, CONFLICT_WAIT).await?.is_some() {}
                }
                outcome => return outcome,
            }
        }
    }

    /// An owner that has heard of its lost lock, and gives up the whole file, may start afresh.
    pub async fn unlock(&self, handle: Handle, owner: LockOwner, range: Range<u64>) -> Result<()> {
        let opened = self.opened(handle)?;
        let is_whole = range.start == 0 && range.end >= i64::MAX as u64;
        let has_heard = opened.failure.get() == Some(Error::LockLost) && opened.failure_reported.get();
        if is_whole && has_heard && opened.locker.get() == Some(owner) {
            opened.failure.set(None);
        }
        self.unlock_if_held(opened, owner, range).await
    }

    pub(crate) async fn unlock_if_held(
        &self,
        opened: Rc<OpenFile>,
        owner: LockOwner,
        range: Range<u64>,
    ) -> Result<()> {
        let file = opened.file();
        if file.locking.in_use() == 0 && !file.locks.borrow().holds(owner, &range) {
            return Ok(());
        }
        self.see_through(async move |client| {
            let _turn = opened.file().locking.take(1).await;
            client.give_up_lock(opened.file(), owner, range).await
        })
        .await
    }

    /// A lock that is in the way of this one, and the node that holds it.
    pub async fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<(NodeId, Lock)>> {
        let opened = self.opened(handle)?;
        // A handle that has just been released may still be giving up its locks.
        drop(opened.file().locking.take(1).await);
        self.conflict(opened.file(), &lock, Duration::ZERO).await
    }

    async fn conflict(&self, file: &File, lock: &Lock, wait: Duration) -> Result<Option<(NodeId, Lock)>> {
        match self.ask(Query::TestLock { ino: file.ino, lock: lock.clone(), wait }).await.outcome? {
            Found::Conflict(conflict) => Ok(conflict),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    /// Tries once. If the caller has been interrupted meanwhile, it is left with no new range.
    async fn lock_for(
        self,
        reply: oneshot::Sender<Result<()>>,
        handle: Handle,
        opened: Rc<OpenFile>,
        lock: Lock,
    ) {
        let file = opened.file();
        opened.locker.set(Some(lock.owner));
        let _turn = file.locking.take(1).await;
        let (outcome, new) = match self.take_lock(handle, &opened, &lock).await {
            Ok(new) => (Ok(()), new),
            Err(error) => (Err(error), Vec::new()),
        };
        if reply.send(outcome).is_err() {
            for range in new {
                let _nobody_to_tell = self.give_up_lock(file, lock.owner, range).await;
            }
        }
    }

    async fn take_lock(&self, handle: Handle, opened: &OpenFile, lock: &Lock) -> Result<Vec<Range<u64>>> {
        let (file, ino) = (opened.file(), opened.file().ino);
        // This may turn an exclusive lock into a shared one, which lets others read.
        self.commit_writes(ino).await?;
        loop {
            let lease = self.wait_for_lease().await.id;
            opened.check()?;
            let order = Order::new(ino.shard(), Change::Lock { ino, lock: lock.clone() }, Vec::new());
            let done = self.submit(Order { only_under: Some(lease), ..order }).await.outcome?;
            // A lock that was taken under a lease that has since ended went with it.
            if done != Done::Withdrawn && self.0.lease.get() == Some(lease) {
                return Ok(file.locks.borrow_mut().add(lease, handle, lock));
            }
        }
    }

    async fn give_up_lock(&self, file: &File, owner: LockOwner, range: Range<u64>) -> Result<()> {
        let ino = file.ino;
        if !file.locks.borrow().holds(owner, &range) {
            return Ok(());
        }
        let committed = self.commit_writes(ino).await;
        if let Err(error @ (Error::NoSpace | Error::TooFewNodes)) = committed {
            // They must not land later, under somebody else's lock.
            self.give_up_writes(file, error);
        }
        let Some(lease) = file.locks.borrow().lease() else { return committed };
        file.locks.borrow_mut().remove(owner, &range);
        let order = Order::new(ino.shard(), Change::Unlock { ino, owner, range }, Vec::new());
        let unlocked = self.submit(Order { only_under: Some(lease), ..order }).await.outcome;
        committed.and(unlocked.map(drop).map_err(Error::from))
    }

    pub(crate) async fn unlock_handle(self, handle: Handle, opened: Rc<OpenFile>) {
        let file = opened.file();
        let _turn = file.locking.take(1).await;
        let through_it =
            |(owner, holding): (&LockOwner, &Holding)| (holding.handle == handle).then_some(*owner);
        let owners: Vec<_> = file.locks.borrow().owners.iter().filter_map(through_it).collect();
        for owner in owners {
            let _nobody_to_tell = self.give_up_lock(file, owner, 0..u64::MAX).await;
        }
    }

    /// The lease has ended, and others may have taken its locks and written under them.
    pub(crate) fn lose_locks(&self) {
        for file in self.all_files() {
            if file.locks.take().lease().is_some() {
                self.host().meters().add("client_locks_lost", 1);
                self.give_up_writes(&file, Error::LockLost);
            }
        }
    }
}
