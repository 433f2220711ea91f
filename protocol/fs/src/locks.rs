//! Advisory locks, over the whole cluster.
//!
//! The manager keeps them. What a lock's holder has changed, in any file, is committed before the lock is given up, and
//! only under the lease that holds it. Tokens then make sure that the next holder reads it.

mod closes;
mod saves;
mod shared_memory;
mod waits;

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::OptionFuture;
use larkfs_base::{LeaseId, NodeId};
use larkfs_meta::{Answer, Change, Done, Found, Lock, LockFamily, LockOwner, Query, Refusal};

use self::saves::Saves;
use self::shared_memory::{asks_for_others, is_last_to_leave, note_question};
use self::waits::Waits;
use crate::files::{File, Holding, OpenFile, OpenFiles, Sharing, User};
use crate::metadata::Metadata;
use crate::reader::Reader;
use crate::session::{CallChore, Order, Session};
use crate::writer::Writer;
use crate::{Error, Handle, Result};

/// Takes and releases locks.
#[derive(Clone)]
pub(crate) struct Locks {
    files: OpenFiles,
    session: Session,
    metadata: Metadata,
    writer: Writer,
    reader: Reader,
    waits: Rc<Waits>,
    saves: Rc<Saves>,
}

impl Locks {
    pub fn new(
        files: &OpenFiles,
        session: &Session,
        metadata: &Metadata,
        writer: &Writer,
        reader: &Reader,
    ) -> Locks {
        let locks = Locks {
            files: files.clone(),
            session: session.clone(),
            metadata: metadata.clone(),
            writer: writer.clone(),
            reader: reader.clone(),
            waits: Rc::default(),
            saves: Rc::new(Saves::new(session.host())),
        };
        let holder = locks.clone();
        session.view().rpc().serve(move |_, finish| holder.clone().finish_closes(finish));
        locks
    }

    /// Fails with `Locked` if another owner is in the way, or with `in_turn`, if an earlier waiter is.
    pub async fn try_lock(&self, handle: Handle, lock: Lock, user: User, in_turn: bool) -> Result<()> {
        let opened = self.files.opened(handle)?;
        if lock.range.is_empty() {
            return Err(Refusal::Invalid.into());
        }
        let (reply, outcome) = oneshot::channel();
        opened.file().lock_attempts.borrow_mut().push(lock.owner);
        self.session.host().spawn(self.clone().lock_for(reply, handle, opened, lock, user, in_turn));
        outcome.await.unwrap_or(Err(Error::BadHandle))
    }

    pub async fn unlock(&self, handle: Handle, owner: LockOwner, range: Range<u64>) -> Result<()> {
        let opened = self.files.opened(handle)?;
        let is_whole = range.start == 0 && range.end >= i64::MAX as u64;
        let has_heard = opened.failure.get() == Some(Error::LockLost) && opened.failure_reported.get();
        let starts_afresh = is_whole && has_heard && opened.locker.get() == Some(owner);
        let mut told = Ok(());
        if starts_afresh {
            opened.set_failure(None);
            if let Some(holding) = opened.file().locks.borrow_mut().of_mut(owner) {
                holding.has_dropped_writes = false;
            }
        }
        let was_lost = opened.file().locks.borrow().of(owner).map(|holding| holding.is_lost);
        let unlocked = self.unlock_if_held(opened.clone(), owner, range).await;
        // A program that works through a mapping may have made no other call that could tell it of the loss.
        let has_failed = opened.locker.get() == Some(owner) && opened.failure.get() == Some(Error::LockLost);
        if !has_heard && was_lost.is_some_and(|was_lost| was_lost || has_failed) {
            told = Err(Error::LockLost);
        }
        told.and(unlocked)
    }

    /// Takes its place among the file's changes of locks before it first waits. The kernel gives a dead owner's identity
    /// to the next process, whose locks a late unlock would release.
    pub async fn unlock_if_held(
        &self,
        opened: Rc<OpenFile>,
        owner: LockOwner,
        range: Range<u64>,
    ) -> Result<()> {
        let file = opened.file();
        if file.locks.borrow().of(owner).is_none() && !file.lock_attempts.borrow().contains(&owner) {
            return Ok(());
        }
        let locks = self.clone();
        self.session
            .run_detached(async move {
                let _turn = opened.file().locking.take(1).await;
                locks.give_up_lock(opened.file(), owner, range).await
            })
            .await
    }

    pub async fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<(NodeId, Lock)>> {
        if self.test_once(handle, lock.clone()).await?.is_none() {
            return Ok(None);
        }
        self.await_closes(handle, &lock).await?;
        let (conflict, me) = (self.test_once(handle, lock).await?, self.session.view().me());
        // Here, another machine's process id would name some innocent process.
        Ok(conflict.map(|(node, lock)| (node, Lock { pid: if node == me { lock.pid } else { 0 }, ..lock })))
    }

    async fn test_once(&self, handle: Handle, lock: Lock) -> Result<Option<(NodeId, Lock)>> {
        let opened = self.files.opened(handle)?;
        let file = opened.file();
        // A handle that has just been released may still be giving up its locks.
        let turn = file.locking.take(1).await;
        let user = self.user_in_the_way(file, &lock);
        drop(turn);
        let conflict = loop {
            let lease = self.await_own_locks(file).await;
            if let Some(lost) = file.locks.borrow().lost_in_the_way(&lock) {
                break Some((lease.node, lost));
            }
            let conflict = self.conflict(file, &lock).await?;
            if self.session.lease() == Some(lease) {
                break conflict;
            }
        };
        note_question(&opened, &lock, conflict.is_some().then_some(user));
        Ok(conflict)
    }

    async fn await_own_locks(&self, file: &File) -> LeaseId {
        self.session.await_locks(Some(file), &Default::default()).await
    }

    async fn conflict(&self, file: &File, lock: &Lock) -> Result<Option<(NodeId, Lock)>> {
        conflict_in(
            self.session
                .ask(Query::TestLock { ino: file.ino, lock: lock.clone(), wait: Duration::ZERO })
                .await,
        )
    }

    /// Tries once. If the caller has been interrupted meanwhile, it is left with no new range.
    async fn lock_for(
        self,
        reply: oneshot::Sender<Result<()>>,
        handle: Handle,
        opened: Rc<OpenFile>,
        lock: Lock,
        user: User,
        in_turn: bool,
    ) {
        let file = opened.file();
        scopeguard::defer! {
            let mut attempts = file.lock_attempts.borrow_mut();
            attempts.iter().position(|&owner| owner == lock.owner).map(|at| attempts.swap_remove(at));
        }
        opened.locker.set(Some(lock.owner));
        self.await_former_owner(file, lock.owner, handle).await;
        let _turn = file.locking.take(1).await;
        if reply.is_canceled() {
            return;
        }
        let taken = self.take_lock(handle, &opened, &lock, user, in_turn).await;
        let (outcome, new) = match taken {
            Ok(new) if !self.session.note_change_of_locks(file) => (Err(Refusal::LocksFull.into()), new),
            Ok(new) => (self.check_one_machine(handle, &opened, &lock, new.is_empty()).await, new),
            Err(error) => (Err(error), Vec::new()),
        };
        let is_refused = outcome == Err(Refusal::Locked.into());
        note_question(&opened, &lock, is_refused.then(|| self.user_in_the_way(file, &lock)));
        // As on Linux, an `flock` that cannot be upgraded at once is released, so that two upgrades cannot deadlock.
        if is_refused && lock.owner.family == LockFamily::Flock {
            let _refused_anyway = self.give_up_lock(file, lock.owner, lock.range.clone()).await;
        }
        let take_back = async || {
            for range in &new {
                let _nobody_to_tell = self.give_up_lock(file, lock.owner, range.clone()).await;
            }
        };
        if outcome.is_err() {
            take_back().await;
        }
        if reply.send(outcome).is_err() {
            take_back().await;
        }
    }

    async fn take_lock(
        &self,
        handle: Handle,
        opened: &OpenFile,
        lock: &Lock,
        user: User,
        in_turn: bool,
    ) -> Result<Vec<Range<u64>>> {
        let (file, ino) = (opened.file(), opened.file().ino);
        // Turning an exclusive lock into a shared one lets others read.
        let is_weakened =
            |it: &&Holding| !lock.exclusive && it.within(&lock.range).any(|held| held.exclusive);
        let weakened = file.locks.borrow().of(lock.owner).filter(is_weakened).map(|holding| holding.user);
        match weakened {
            Some(user) => self.save_changes(user, ino, false).await?,
            None => match self.writer.commit_writes(ino).await {
                // If any of those writes were this handle's, it fails below.
                Err(Error::LockLost) => {}
                committed => committed?,
            },
        }
        loop {
            let lease = self.await_own_locks(file).await;
            let _turn = file.lock_calls.take(1).await;
            opened.check()?;
            if file.locks.borrow().has_lost(lock.owner) {
                return Err(Error::LockLost);
            }
            if file.sharing.get() == Sharing::Spoilt && !asks_for_others(lock) {
                return Err(Refusal::LocksFull.into());
            }
            // The manager has forgotten a lost lock, but its owner has not. So this node keeps its other programs out itself.
            if file.locks.borrow().lost_in_the_way(lock).is_some() {
                return Err(Refusal::Locked.into());
            }
            let is_downgrade = !lock.exclusive
                && file
                    .locks
                    .borrow()
                    .of(lock.owner)
                    .is_some_and(|it| it.within(&lock.range).any(|it| it.exclusive));
            let _noted = is_downgrade.then(|| self.note_less(file, lock.owner, |it| it.downgrade(lock)));
            let stamp = self.session.view().map().version;
            let order =
                Order::new(ino.shard(), Change::Lock { ino, lock: lock.clone(), in_turn }, Vec::new());
            let done = self.session.submit(Order { only_under: Some(lease), ..order }).await.outcome?;
            let Done::Locked { displaced } = done else { continue };
            self.session.note_displaced(&displaced);
            self.session.await_news_of_ends(&displaced).await;
            // A lock goes with the lease that it was taken under, also if that is about to end for an earlier lapse.
            if self.session.view().confirm_lease(lease).await && self.session.lease() == Some(lease) {
                let holding = Holding { stamp, ..Holding::new(lease, handle, user) };
                let new = file.locks.borrow_mut().add(holding, lock.clone());
                self.files.note_locks(file);
                self.waits.note_locks(file, lock.owner);
                return Ok(new);
            }
            // The manager gives back no more than it has on record.
            if let Some(holding) = file.locks.borrow_mut().of_mut(lock.owner).filter(|_| !lock.exclusive) {
                holding.downgrade(lock);
            }
        }
    }

    /// Until the result is dropped, a successor would inherit only what `lessen` leaves. If it asked for more than the manager
    /// has on record, it would be refused all.
    fn note_less(&self, file: &File, owner: LockOwner, lessen: impl FnOnce(&mut Holding)) -> impl Drop {
        let mut locks = file.locks.borrow().clone();
        locks.of_mut(owner).map(lessen);
        file.notes_of_locks.set(locks.notes(file.ino));
        scopeguard::guard((), move |()| _ = self.session.note_change_of_locks(file))
    }

    async fn give_up_lock(&self, file: &File, owner: LockOwner, range: Range<u64>) -> Result<()> {
        let is_held = |holding: &&Holding| holding.within(&range).next().is_some();
        let Some(user) = file.locks.borrow().of(owner).filter(is_held).map(|it| it.user) else {
            return Ok(());
        };
        if self.session.has_locks_in_doubt(file) {
            self.await_own_locks(file).await;
        }
        let mut saved = self.save_changes(user, file.ino, true).await;
        file.changed.wait_until(|| file.locks.borrow().unjudged_losses == 0).await;
        self.mark_if_spoilt_region(file, owner).await;
        // No program waits for a release, so an exit can bring any number at once.
        let (calls, is_release) = (&self.session.chores().calls, file.releases.get() > 0);
        let _paced =
            OptionFuture::from(is_release.then(|| calls.turn(CallChore::Release { uid: user.uid }))).await;
        let _turn = file.lock_calls.take(1).await;
        self.session.sync_lease();
        if let Err(error @ (Error::NoSpace | Error::TooFewNodes)) = saved
            && is_last_to_leave(file, owner, &range)
        {
            self.session.fence(file, error);
        }
        let held_under = file.locks.borrow().of(owner).filter(|it| !it.is_lost).map(|it| it.lease);
        let held_under = held_under.filter(|&lease| self.session.lease() == Some(lease));
        if file.locks.borrow_mut().of_mut(owner).is_some_and(|it| std::mem::take(&mut it.has_dropped_writes))
        {
            saved = saved.and(Err(Error::LockLost));
        }
        // Under a later lease it is enough not to ask for the range again.
        let mut unlocked = Ok(());
        // It must outlast the range, or that would be noted again for a moment.
        let _noted = held_under.map(|_| self.note_less(file, owner, |it| it.cut_out(&range)));
        if held_under.is_some() {
            let change = Change::Unlock { ino: file.ino, owner, range: range.clone() };
            let order = Order { only_under: held_under, ..Order::new(file.ino.shard(), change, Vec::new()) };
            unlocked = Box::pin(self.session.submit(order)).await.outcome.map(drop);
        }
        // Only a hole in the middle of a lock can be refused, so all of the range is still held.
        if unlocked != Err(Refusal::LocksFull) {
            file.locks.borrow_mut().remove(owner, &range);
            self.files.note_locks(file);
            if file.locks.borrow().is_empty() && file.sharing.take() == Sharing::Spoilt {
                file.update_note();
            }
            self.session.note_change_of_locks(file);
            self.waits.note_locks(file, owner);
        }
        saved.and(unlocked.map_err(Error::from))
    }

    async fn unlock_handle(self, handle: Handle, opened: Rc<OpenFile>) {
        let file = opened.file();
        let _turn = file.locking.take(1).await;
        let owners = file.locks.borrow().owners_through(handle);
        for owner in owners {
            let _nobody_to_tell = self.give_up_lock(file, owner, 0..u64::MAX).await;
        }
    }
}

fn conflict_in(answer: Answer<Found>) -> Result<Option<(NodeId, Lock)>> {
    match answer.outcome? {
        Found::Conflict(conflict) => Ok(conflict),
        _ => Err(Refusal::Invalid.into()),
    }
}
