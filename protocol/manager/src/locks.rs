//! Granting locks and taking them back. Only the log does either.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Done, Lock, LockFamily, LockOwner, Redirect, Refusal, Submit, Token, WriteMode};
use larkfs_shard::{Draft, Obstacle, Receipt, State};

use crate::{Failure, Manager};

impl Manager {
    pub(crate) async fn lock(
        self: &Rc<Self>,
        submit: &Submit,
        ino: Ino,
        lock: &Lock,
        in_turn: bool,
    ) -> Result<Receipt, Failure> {
        let lease = submit.lease;
        self.come_for_lock(ino, lease, lock, in_turn).await;
        self.change_locks(submit, ino, lock.owner.family, Some(lock), |draft| {
            if in_turn && self.lock_waits.is_kept_from(ino, lease, lock) {
                return Err(Refusal::Locked.into());
            } else if self.is_reserved(draft.state(), ino, lease, lock) {
                return Err(Obstacle::Retry);
            }
            Ok(Done::Locked { displaced: draft.lock(ino, lease, lock)? })
        })
        .await
    }

    pub(crate) async fn unlock(
        self: &Rc<Self>,
        submit: &Submit,
        ino: Ino,
        owner: LockOwner,
        range: &Range<u64>,
    ) -> Result<Receipt, Failure> {
        self.change_locks(submit, ino, owner.family, None, |draft| {
            draft.unlock(ino, submit.lease, owner, range)?;
            Ok(Done::Applied)
        })
        .await
    }

    pub(crate) async fn reclaim(
        self: &Rc<Self>,
        submit: &Submit,
        ino: Ino,
        from: LeaseId,
        locks: &[Lock],
    ) -> Result<Receipt, Failure> {
        let family = locks.first().ok_or(Refusal::Invalid)?.owner.family;
        self.change_locks(submit, ino, family, None, |draft| {
            draft.reclaim(ino, from, submit.lease, locks)?;
            Ok(Done::Applied)
        })
        .await
    }

    /// Commits `plan`, and tells those who wait for the file's locks.
    async fn change_locks(
        self: &Rc<Self>,
        submit: &Submit,
        ino: Ino,
        family: LockFamily,
        granted: Option<&Lock>,
        plan: impl Fn(&mut Draft<'_>) -> Result<Done, Obstacle>,
    ) -> Result<Receipt, Failure> {
        let left = Cell::new(None);
        let plan = |draft: &mut Draft<'_>| {
            let done = plan(draft)?;
            left.set(self.lock_waits.locks_left(draft.state(), ino, family));
            Ok(Ok(done))
        };
        let proposed = || {
            self.note_locks_left(left.take(), granted.map(|lock| (submit.lease, lock)));
            self.pass_file_on(ino, family, submit.lease);
        };
        self.commit_once_then(submit, plan, proposed).await
    }

    /// A file that was written under its lock will be used by the next holder too. So what that would have to wait for is
    /// recalled while it comes for the lock. Nothing waits for this.
    fn pass_file_on(self: &Rc<Self>, ino: Ino, family: LockFamily, former: LeaseId) {
        let Some((heir, lock)) = self.lock_waits.heir(ino, family) else { return };
        if heir == former || self.write_tokens.writers(ino) != [(former, WriteMode::Write)] {
            return;
        }
        let manager = self.clone();
        self.spawn(async move { drop(manager.make_way_for_reader(ino, heir).await) });
        if lock.exclusive {
            let (manager, pages) = (self.clone(), vec![Token::Inode(ino), Token::Map(ino)]);
            self.spawn(async move { manager.recall([(former, pages)].into()).await });
        }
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
