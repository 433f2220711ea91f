//! Which changes rely on which locks.
//!
//! A lock on one file often protects others, and is often held by one program for another. So all that a program changes
//! or sees is taken to rely on each lock for which it [acts](super::lineages). That waits while the lock is in doubt, and
//! fails while it is lost. No program is looked at unless some lock is one or the other.

use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_base::{Ino, LeaseId};
use larkfs_host::Work;
use larkfs_meta::{Answer, Change, Done, LockOwner};

use super::calls::answer_without_manager;
use super::lineages::Subject;
use super::{Look, Order, Session};
use crate::files::{File, Halt, Holding, User};
use crate::{Error, Result};

impl Session {
    /// Whether any lock that is lost, halted or in doubt `is_chosen`.
    fn has_troubled_lock(&self, mut is_chosen: impl FnMut(&Rc<File>, &Holding) -> bool) -> bool {
        let (mut sound, lease) = (Vec::new(), self.lease());
        let has = self.0.unsure_files.borrow().iter().any(|&ino| {
            self.host().charge(Work::Items(1));
            let mut is_sound = true;
            let has = self.0.files.file(ino).is_some_and(|file| {
                let locks = file.locks.borrow();
                let mut troubled = locks
                    .all()
                    .map(|(_, it)| it)
                    .filter(|it| it.is_lost_or_halted() || it.is_in_doubt(lease));
                troubled.any(|it| (is_sound = false, is_chosen(&file, it)).1)
            });
            sound.extend(is_sound.then_some(ino));
            has
        });
        sound.iter().for_each(|ino| _ = self.0.unsure_files.borrow_mut().remove(ino));
        has
    }

    pub(super) fn troubled_locks(&self) -> Vec<Subject> {
        let mut locks = Vec::new();
        self.has_troubled_lock(|file, holding| (locks.push((file.clone(), holding.clone())), false).1);
        locks
    }

    /// Whether any lock that is lost or in doubt `is_chosen`.
    pub(super) fn has_unsure_lock(&self, is_chosen: impl Fn(&Rc<File>, &Holding) -> bool) -> bool {
        self.has_troubled_lock(|file, it| (it.is_lost || it.is_in_doubt(self.lease())) && is_chosen(file, it))
    }

    /// Whether any of `users` relies on such a lock.
    fn relies_on(&self, users: &BTreeSet<User>, is_chosen: impl Fn(&Holding) -> bool) -> bool {
        self.has_unsure_lock(|file, it| is_chosen(it) && self.any_acts_for(users, file, it))
    }

    pub fn any_acts_for(&self, users: &BTreeSet<User>, file: &File, holding: &Holding) -> bool {
        users.iter().any(|&user| self.0.lineages.acts_for(user, file, holding))
    }

    /// Whether the program has been seen to act for none of the file's locks that are lost, halted or in doubt, and there are some.
    pub fn is_stranger_to(&self, file: &File, user: Option<User>) -> bool {
        let is_unsure = |it: &&Holding| it.is_lost_or_halted() || it.is_in_doubt(self.lease());
        let locks = file.locks.borrow();
        let mut unsure = locks.all().map(|(_, it)| it).filter(is_unsure).peekable();
        unsure.peek().is_some()
            && user
                .is_some_and(|user| unsure.all(|it| self.0.lineages.verdict(user, file, it) == Some(false)))
    }

    /// Must come before a program is judged, or it counts for all the locks of its user. `written` is the file whose
    /// contents it is about to change.
    pub async fn look_into(&self, users: impl IntoIterator<Item = User>, written: Option<Ino>, look: Look) {
        self.sync_lease();
        // A halt can last as long as a daemon, so one that bars a single file must cost nothing elsewhere.
        let may_bar = |file: &Rc<File>, it: &Holding| {
            Some(file.ino) == written
                || it.halt() == Halt::OlderFiles
                || it.is_lost
                || it.is_in_doubt(self.lease())
        };
        if self.0.unsure_files.borrow().is_empty() || !self.has_troubled_lock(may_bar) {
            return;
        }
        Box::pin(self.share_look(users.into_iter().collect(), look)).await
    }

    /// The same for every lock, and for all who have unsaved writes or could make some, before writes are dropped.
    pub async fn look_into_writers(&self) {
        self.0.looks_at_writers.join(|| self.clone().look_into_all_writers()).await
    }

    async fn look_into_all_writers(self) {
        // A borrower that has closed its descriptor could store and exit before any later look.
        self.note_all_borrowers().await;
        let (mut locks, mut users) = (Vec::new(), BTreeSet::new());
        for file in self.0.files.all() {
            locks.extend(file.locks.borrow().all().map(|(_, it)| (file.clone(), it.clone())));
            users.extend(file.buffer.borrow().users());
            let writers = self.0.files.handles_of(&file).into_iter().filter(|it| it.access.can_write());
            users.extend(writers.filter_map(|it| it.author()));
        }
        self.0.lineages.look_into(&users, &locks, Look::Recent).await;
    }

    /// Whether it matters for [`Session::check_user`] which files are changed.
    pub fn may_bar_older_files(&self) -> bool {
        self.has_troubled_lock(|_, it| it.halt() == Halt::OlderFiles)
    }

    /// Fails if the program acts for a lock that has been lost, and has not been given up since. So it does if that lock's
    /// [halt](Halt::OlderFiles) bars any of the inodes that are to be `changed`, other than by appends and new names.
    pub fn check_user(&self, user: Option<User>, changed: &[Ino]) -> Result<()> {
        let is_any_older = || !changed.iter().all(|&it| self.0.newer_files.contains(it));
        let has_lost = !self.0.unsure_files.borrow().is_empty()
            && self.has_troubled_lock(|file, it| {
                (it.is_lost || it.halt() == Halt::OlderFiles && is_any_older())
                    && user.is_some_and(|user| self.0.lineages.acts_for(user, file, it))
            });
        if has_lost { Err(Error::LockLost) } else { Ok(()) }
    }

    /// The same for a change to a file's contents. A lost lock on that very file also stops those who cannot be told from
    /// its holder, whatever their user. `locker` is as for [`File::check_no_lost_lock`].
    pub fn check_writer(&self, file: &File, user: Option<User>, locker: Option<LockOwner>) -> Result<()> {
        if !self.is_stranger_to(file, user) {
            file.check_no_lost_lock(locker)?;
        }
        self.check_user(user, &[])
    }

    pub fn may_mislead(&self, stamp: u64) -> bool {
        self.has_unsure_lock(|_, holding| holding.stamp < stamp)
    }

    pub async fn acts_for_unsure_lock_on(&self, user: User, ino: Ino) -> bool {
        if !self.has_unsure_lock(|file, _| file.ino == ino) {
            return false;
        }
        self.look_into([user], None, Look::Recent).await;
        self.has_unsure_lock(|file, it| file.ino == ino && self.0.lineages.acts_for(user, file, it))
    }

    pub async fn check_sight(&self, user: User, stamp: u64) -> Result<()> {
        // The kernel's own reads ahead are nobody's.
        while user.thread != 0 && self.may_mislead(stamp) {
            self.look_into([user], None, Look::Recent).await;
            let relies =
                |is_lost| self.relies_on(&[user].into(), |it| it.stamp < stamp && it.is_lost == is_lost);
            if relies(true) {
                return Err(Error::LockLost);
            } else if !relies(false) {
                break;
            }
            self.await_change_of_locks().await;
        }
        Ok(())
    }

    /// Whether another machine may have changed a database that shares memory, while this program is in it.
    pub fn has_lost_database(&self, user: Option<User>) -> bool {
        self.relies_on(&user.into_iter().collect(), |holding| holding.is_lost && holding.is_in_database())
    }

    pub fn has_locks_in_doubt(&self, file: &File) -> bool {
        let locks = file.locks.borrow();
        locks.unjudged_losses > 0 || locks.all().any(|(_, holding)| holding.is_in_doubt(self.lease()))
    }

    /// Whether a change by `users` must wait until it is known if a lock has been lost. The locks of `file` count too.
    pub fn must_await_locks(&self, file: Option<&File>, users: &BTreeSet<User>) -> bool {
        file.is_some_and(|file| self.has_locks_in_doubt(file)) || self.relies_on(users, |it| !it.is_lost)
    }

    /// Returns a lease under which none of those locks is in doubt.
    pub async fn await_locks(&self, file: Option<&File>, users: &BTreeSet<User>) -> LeaseId {
        loop {
            let lease = self.wait_for_lease().await.id;
            self.look_into(users.iter().copied(), None, Look::Any).await;
            if self.sync_lease().is_none_or(|it| it.id != lease) {
                continue;
            } else if !self.must_await_locks(file, users) {
                return lease;
            }
            self.await_change_of_locks().await;
        }
    }

    /// Like [`Session::submit`], but the answer is `Withdrawn` if the user fails [its check](Session::check_user) before
    /// the change is made, or has been killed.
    pub async fn submit_unless_lock_lost(
        &self,
        order: Order,
        user: Option<User>,
        changed: &[Ino],
    ) -> Answer<Done> {
        let number = self.0.files.new_handle().0;
        self.0.changes_under_way.borrow_mut().extend(user.map(|user| (number, user)));
        scopeguard::defer! {
            self.0.changes_under_way.borrow_mut().remove(&number);
            self.0.change_ended.notify();
        }
        self.look_into(user, None, Look::New).await;
        loop {
            let lease = self.await_locks(None, &user.into_iter().collect()).await;
            if self.check_user(user, changed).is_err()
                || self.is_killed(user)
                || order.waiter.as_ref().is_some_and(|waiter| waiter.has_gone())
            {
                return answer_without_manager(Ok(Done::Withdrawn));
            }
            let note_made = self.0.newer_files.begin_making();
            let answer = self.submit(Order { only_under: Some(lease), ..order.clone() }).await;
            if let (Some(Change::Create { .. } | Change::CreateUnnamed { .. }), Ok(Done::Inode(made))) =
                (&order.change, &answer.outcome)
            {
                note_made(made.ino);
            }
            if answer.outcome != Ok(Done::Withdrawn) {
                return answer;
            }
        }
    }

    /// Waits for the user's changes to names and attributes that are under way, but not for later ones.
    pub async fn await_changes_of(&self, user: User) {
        let mut changes = self.0.changes_under_way.borrow().clone();
        changes.retain(|_, author| user.counts_as(*author));
        let have_ended = || changes.keys().all(|it| !self.0.changes_under_way.borrow().contains_key(it));
        self.0.change_ended.wait_until(have_ended).await;
    }
}
