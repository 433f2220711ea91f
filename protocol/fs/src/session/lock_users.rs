//! Which changes rely on which locks.
//!
//! A lock on one file often protects others, and is often held by one program for another. So every change that a
//! [`User`] makes on this node is taken to rely on all of that user's locks here. It waits while one of them is in doubt,
//! and fails while one is lost.

use std::collections::BTreeSet;

use larkfs_base::LeaseId;
use larkfs_meta::{Answer, Done};

use super::calls::answer_without_manager;
use super::{Order, Session};
use crate::files::{File, Holding, User};
use crate::{Error, Result};

impl Session {
    /// Whether any of `users` relies on a lock that is lost or in doubt, and that `is_chosen`.
    fn relies_on(&self, users: &BTreeSet<User>, is_chosen: impl Fn(&Holding) -> bool) -> bool {
        let (mut relies, lease) = (false, self.lease());
        self.0.unsure_files.borrow_mut().retain(|&ino| {
            let Some(file) = self.0.files.file(ino) else { return false };
            let locks = file.locks.borrow();
            let unsure = || locks.all().map(|(_, it)| it).filter(|it| it.is_lost || it.is_in_doubt(lease));
            relies |= unsure().any(|it| is_chosen(it) && it.user.is_among(users));
            unsure().next().is_some()
        });
        relies
    }

    /// Fails if the user has lost a lock, and has not given it up since.
    pub fn check_user(&self, user: Option<User>) -> Result<()> {
        let has_lost = !self.0.unsure_files.borrow().is_empty()
            && self.relies_on(&user.into_iter().collect(), |holding| holding.is_lost);
        if has_lost { Err(Error::LockLost) } else { Ok(()) }
    }

    /// Whether another machine may have changed a database that shares memory, while a program of this user's is in it.
    pub fn has_lost_database(&self, user: Option<User>) -> bool {
        self.relies_on(&user.into_iter().collect(), |holding| holding.is_lost && holding.is_in_database())
    }

    pub fn holds_any_lock(&self, user: Option<User>) -> bool {
        let users = user.into_iter().collect();
        self.0
            .files
            .all()
            .iter()
            .any(|file| file.locks.borrow().all().any(|(_, it)| it.user.is_among(&users)))
    }

    pub fn has_locks_in_doubt(&self, file: &File) -> bool {
        file.locks.borrow().all().any(|(_, holding)| holding.is_in_doubt(self.lease()))
    }

    /// Whether a change by `users` must wait until it is known if a lock has been lost. The locks of `file` count too.
    pub fn must_await_locks(&self, file: Option<&File>, users: &BTreeSet<User>) -> bool {
        file.is_some_and(|file| self.has_locks_in_doubt(file)) || self.relies_on(users, |it| !it.is_lost)
    }

    /// Returns a lease under which none of those locks is in doubt.
    pub async fn await_locks(&self, file: Option<&File>, users: &BTreeSet<User>) -> LeaseId {
        loop {
            let lease = self.wait_for_lease().await.id;
            if !self.must_await_locks(file, users) {
                return lease;
            }
            self.await_change_of_locks().await;
        }
    }

    /// Like [`Session::submit`], but the answer is `Withdrawn` if the user has lost a lock before the change is made.
    pub async fn submit_unless_lock_lost(&self, order: Order, user: Option<User>) -> Answer<Done> {
        let number = self.0.files.new_handle().0;
        self.0.changes_under_way.borrow_mut().extend(user.map(|user| (number, user)));
        scopeguard::defer! {
            self.0.changes_under_way.borrow_mut().remove(&number);
            self.0.change_ended.notify();
        }
        loop {
            let lease = self.await_locks(None, &user.into_iter().collect()).await;
            if self.check_user(user).is_err() || order.waiter.as_ref().is_some_and(|waiter| waiter.has_gone())
            {
                return answer_without_manager(Ok(Done::Withdrawn));
            }
            let answer = self.submit(Order { only_under: Some(lease), ..order.clone() }).await;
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
