//! Fencing a file: dropping its unsaved writes, and failing the handles that may have made them.
//!
//! This is the only way in which accepted writes are lost. Handles that are opened afterwards work as usual. The node keeps
//! no record of the loss: that is the manager's, so that every node judges the file alike.

use std::collections::BTreeSet;

use larkfs_meta::Token;

use super::Session;
use crate::files::{File, Sharing, User};
use crate::{Access, Error};

impl Session {
    /// A commit that has been sent is left to its answer.
    pub fn fence(&self, file: &File, error: Error) {
        let dropped: Vec<_> = {
            let mut buffer = file.buffer.borrow_mut();
            let sent = buffer.sent_count();
            buffer.batches.iter_mut().for_each(|batch| batch.fenced = Some(error));
            buffer.batches.split_off(sent).into()
        };
        dropped.iter().for_each(|batch| batch.tell_caller(Err(error)));
        let owed = || dropped.iter().filter(|batch| batch.is_owed());
        if let Some(last) = owed().next_back() {
            file.buffer.borrow_mut().note_lost(last.number, error);
            self.record_loss(file, error, &owed().flat_map(|batch| &batch.users).copied().collect());
        }
        file.note_change();
        for &handle in file.handles.borrow().iter() {
            let Ok(opened) = self.0.files.opened(handle) else { continue };
            let locker = opened.locker.get().filter(|_| error == Error::LockLost);
            let may_have_written = opened.access == Access::ReadWrite && file.has_had_pages.get()
                || dropped.iter().chain(&file.buffer.borrow().batches).any(|it| it.handles.contains(&handle));
            // A program that only waits for the lock has relied on nothing. Many a script would go on without it if that failed.
            let only_waits = locker.is_some_and(|it| file.locks.borrow().has_nothing_of(it, handle));
            let is_spared = !may_have_written && (only_waits || error == Error::NoSpace);
            if (opened.access.can_write() || locker.is_some()) && !is_spared {
                opened.set_failure(Some(error));
            }
        }
        // The kernel has seen the size and the bytes that they would have made.
        self.let_go(vec![Token::Inode(file.ino)]);
        self.0.kernel.fence(file.ino);
    }

    /// Fences a file for writes that are not in the buffer: stores that cannot be taken, or those of an earlier process.
    pub fn lose_writes(&self, file: &File, error: Error) {
        let writers = self.0.files.handles_of(file).into_iter().filter(|it| it.access.can_write());
        self.record_loss(file, error, &writers.filter_map(|it| it.user).collect());
        self.fence(file, error);
    }

    fn record_loss(&self, file: &File, error: Error, users: &BTreeSet<User>) {
        tracing::warn!(ino = %file.ino, "writes to a file have failed: {error}");
        self.host().meters().add("client_writes_failed", 1);
        file.tenure.note_loss();
        self.fail_next_unlocks(file, users);
        for memory in self.0.files.all().iter().filter(|it| it.sharing.get() == Sharing::Sound) {
            if matches!(error, Error::LockLost | Error::NoSpace | Error::TooFewNodes)
                && memory.locks.borrow().all().any(|(_, it)| it.user.is_among(users))
            {
                memory.sharing.set(Sharing::Spoilt);
                memory.update_note();
            }
        }
    }

    /// An unlock may be the only call that can still tell these users of a loss.
    pub fn fail_next_unlocks(&self, file: &File, users: &BTreeSet<User>) {
        for locked in self.0.files.all() {
            for holding in locked.locks.borrow_mut().all_mut() {
                holding.has_dropped_writes |= locked.ino == file.ino || holding.user.is_among(users);
            }
            self.note_change_of_locks(&locked);
        }
    }
}
