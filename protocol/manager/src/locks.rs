//! Granting locks and taking them back. Only the log does either.

use std::ops::Range;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Done, Lock, LockOwner, Redirect, Submit};
use larkfs_shard::{Draft, Obstacle, Receipt, State};

use crate::{Failure, Manager};

impl Manager {
    pub(crate) async fn lock(&self, submit: &Submit, ino: Ino, lock: &Lock) -> Result<Receipt, Failure> {
        let lease = submit.lease;
        let grant = |draft: &mut Draft<'_>| match self.is_reserved(draft.state(), ino, lease, lock) {
            true => Err(Obstacle::Retry),
            false => Ok(Ok(Done::Locked { displaced: draft.lock(ino, lease, lock)? })),
        };
        let locked = self.commit_once(submit, grant).await;
        // A shared lock may have replaced an exclusive one.
        locked.inspect(|_| self.unlocked.notify())
    }

    pub(crate) async fn unlock(
        &self,
        submit: &Submit,
        ino: Ino,
        owner: LockOwner,
        range: &Range<u64>,
    ) -> Result<Receipt, Failure> {
        let unlock =
            |draft: &mut Draft<'_>| draft.unlock(ino, submit.lease, owner, range).map(|()| Done::Applied);
        self.commit_here(submit, unlock).await.inspect(|_| self.unlocked.notify())
    }

    pub(crate) async fn reclaim(
        &self,
        submit: &Submit,
        ino: Ino,
        from: LeaseId,
        locks: &[Lock],
    ) -> Result<Receipt, Failure> {
        self.commit_here(submit, |draft| {
            draft.reclaim(ino, from, submit.lease, locks).map(|()| Done::Applied)
        })
        .await
    }

    /// Whether `lock` would displace one that a restarting node may be about to take back.
    fn is_reserved(&self, state: State<'_>, ino: Ino, lease: LeaseId, lock: &Lock) -> bool {
        let is_restarting = |node| self.view.map().members.get(&node).is_some_and(|it| it.is_restarting);
        state.lapsed_rivals(ino, lease, lock).any(is_restarting)
    }

    /// A program that is told that a lock is free may act on that, so its last holder must not get it back.
    pub(crate) async fn forfeit_lapsed_locks(
        &self,
        ino: Ino,
        lease: LeaseId,
        lock: &Lock,
    ) -> Result<(), Redirect> {
        let forfeit = |draft: &mut Draft<'_>| {
            (!self.is_reserved(draft.state(), ino, lease, lock))
                .then(|| draft.forfeit_lapsed_locks(ino, lease, lock))
        };
        while let map_changed = self.view.map_changed().notified()
            && self.record(forfeit).await?.is_none()
        {
            map_changed.await;
        }
        Ok(())
    }
}
