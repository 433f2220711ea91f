//! Saving what has been changed under a lock, before it goes.
//!
//! That is every change that has been made on this machine, since a holder's heirs may run as any user, and may have ended. So
//! unlocks that come together, as at an exit, share each step. Only the question whose unlock a failure concerns is their own.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::{OptionFuture, join, join_all};
use larkfs_base::Ino;
use larkfs_host::{Host, Rounds};

use super::Locks;
use crate::files::{File, Sharing, User};
use crate::{Error, Result};

pub(super) struct Saves {
    writes: Rounds<Rc<[Unsaved]>>,
    stores: Rounds<()>,
    others_pages: Rounds<()>,
}

/// A file whose writes could not be saved.
struct Unsaved {
    file: Rc<File>,
    authors: BTreeSet<User>,
    error: Error,
}

impl Saves {
    pub fn new(host: &Host) -> Saves {
        Saves { writes: Rounds::new(host), stores: Rounds::new(host), others_pages: Rounds::new(host) }
    }
}

/// The stores to a database's shared memory are saved only for its own locks.
fn is_no_memory(file: &File) -> bool {
    file.sharing.get() == Sharing::No
}

fn lacks_room(error: Error) -> bool {
    matches!(error, Error::NoSpace | Error::TooFewNodes)
}

impl Locks {
    /// If the lock `is_going`, its writes that find no room are given up: they must not land under somebody else's.
    pub(super) async fn save_changes(&self, user: User, locked: Ino, is_going: bool) -> Result<()> {
        if larkfs_base::planted("unlock-before-saving") {
            return Ok(());
        }
        self.session.await_changes_of(User::ROOT).await;
        // A mapping is often an index, which programs read without the lock. So what it points to is saved first.
        let written = self.save_writes(user, locked, is_going).await;
        let is_memory = |file: &Rc<File>| {
            !is_no_memory(file) && self.files.present_and_former_mappers(file).next().is_some()
        };
        let memory = self.files.file(locked).filter(is_memory).map(|it| it.ino);
        let has_parted = || self.files.parted().iter().any(|it| is_no_memory(it));
        if memory.is_none() && !self.files.has_mapped(is_no_memory) && !has_parted() {
            return written;
        }
        let own = OptionFuture::from(memory.map(|it| self.session.collect_stores(it)));
        join(own, self.saves.stores.join(|| self.clone().collect_stores())).await;
        let stored = self.save_writes(user, locked, is_going).await;
        let own = OptionFuture::from(memory.map(|it| self.writer.await_others_pages(it)));
        join(own, self.saves.others_pages.join(|| self.clone().await_others_pages())).await;
        written.and(stored)
    }

    async fn collect_stores(self) {
        self.writer.collect_stores_of(is_no_memory).await
    }

    async fn await_others_pages(self) {
        let parted = self.files.parted().into_iter().filter(|it| is_no_memory(it));
        join_all(parted.map(|it| self.writer.await_others_pages(it.ino))).await;
    }

    async fn commit_all(self) -> Rc<[Unsaved]> {
        let commits = self.files.with_writes().into_iter().map(async |file| {
            let authors = file.buffer.borrow().users();
            let error = self.writer.commit_writes(file.ino).await.err()?;
            let authors = if lacks_room(error) { file.buffer.borrow().users() } else { authors };
            Some(Unsaved { file, authors, error })
        });
        join_all(commits).await.into_iter().flatten().collect()
    }

    /// Fails only for writes that may have been made under `user`'s lock.
    async fn save_writes(&self, user: User, locked: Ino, is_going: bool) -> Result<()> {
        let unsaved = self.saves.writes.join(|| self.clone().commit_all()).await;
        let judge = async |Unsaved { file, authors, error }: &Unsaved| {
            // Linux does not say who has made a store.
            let counts_by_user = user.is_among(authors)
                && (!lacks_room(*error) || authors.iter().any(|it| it.mapped.is_some()));
            if file.ino != locked && !counts_by_user && !self.any_acts_for_lock(authors, locked).await {
                return Ok(());
            }

            if lacks_room(*error) && is_going && is_no_memory(file) {
                self.session.fence_but_for_mappings(file, *error).await;
            }
            Err(*error)
        };
        join_all(unsaved.iter().map(judge)).await.into_iter().collect()
    }

    async fn any_acts_for_lock(&self, users: &BTreeSet<User>, locked: Ino) -> bool {
        self.session.look_into_writers().await;
        let acts = |file: Rc<File>| {
            file.locks.borrow().all().any(|(_, it)| self.session.any_acts_for(users, &file, it))
        };
        self.files.file(locked).is_none_or(acts)
    }
}
