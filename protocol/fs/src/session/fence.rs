//! Fencing a file: dropping its unsaved writes, and failing the handles that may have made them.
//!
//! Accepted writes are lost only in the ways of this file. Handles that are opened afterwards work as usual. The node keeps
//! no record of the loss: that is the manager's, so that every node judges the file alike.

use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_meta::Token;

use super::Session;
use crate::files::buffer::Batch;
use crate::files::{Activity, Dropped, File, OpenFile, User};
use crate::{Access, Error};

impl Session {
    /// A commit that has been sent is left to its answer.
    pub fn fence(&self, file: &File, error: Error) {
        self.fence_sparing(file, error, |_| false)
    }

    /// A handle that `is_stranger` goes on working, unless it may have made any of the writes.
    pub(super) fn fence_sparing(&self, file: &File, error: Error, is_stranger: impl Fn(&OpenFile) -> bool) {
        let dropped = self.drop_unsent(file, error);
        for &handle in file.handles.borrow().iter() {
            let Ok(opened) = self.0.files.opened(handle) else { continue };
            let locker = opened.locker.get().filter(|_| error == Error::LockLost);
            let may_have_written = opened.access == Access::ReadWrite && file.has_had_pages.get()
                || dropped.iter().chain(&file.buffer.borrow().batches).any(|it| it.handles.contains(&handle));
            // A program that only waits for the lock has relied on nothing. Many a script would go on without it if that failed.
            let only_waits = locker.is_some_and(|it| file.locks.borrow().has_nothing_of(it, handle));
            let is_spared =
                !may_have_written && (only_waits || error == Error::NoSpace || is_stranger(&opened));
            if (opened.access.can_write() || locker.is_some()) && !is_spared {
                opened.set_failure(Some(error));
            }
        }
        // The kernel has seen the size and the bytes that they would have made.
        self.let_go(vec![Token::Inode(file.ino)]);
        self.0.kernel.fence(file.ino);
    }

    /// For a lock that is going while writes find no room. They must not land under the next holder. But the programs that
    /// have the file mapped may be waiting for that lock, so their mappings go on working, with the saved bytes.
    pub async fn fence_but_for_mappings(&self, file: &Rc<File>, error: Error) {
        if !file.has_had_pages.get() || !self.0.files.may_be_mapped_for_writing(file.ino) {
            return self.fence(file, error);
        }
        // A page that still showed them would bring them back with its next store.
        let _no_fills = file.begin(Activity::DroppingPages);
        self.give_up(file, false, true).await;
        file.changed.wait_until(|| file.buffer.borrow().sent_count() == 0).await;
        let dropped = self.drop_unsent(file, error);
        for &handle in file.handles.borrow().iter().filter(|_| dropped.iter().any(Batch::is_owed)) {
            let Ok(opened) = self.0.files.opened(handle) else { continue };
            let has_written = dropped.iter().any(|it| it.handles.contains(&handle));
            if has_written || opened.access == Access::ReadWrite {
                opened.note_dropped(Dropped { error, for_good: has_written });
            }
        }
        self.let_go(vec![Token::Inode(file.ino)]);
    }

    /// Stores have given way to another node's. Their pages have gone, and all other stores are saved, so the mappings go on working.
    pub fn report_collision(&self, file: &File, authors: &BTreeSet<User>) {
        tracing::warn!(ino = %file.ino, "another machine has stored to the same bytes of a file");
        self.host().meters().add("client_store_collisions", 1);
        let dropped = Dropped { error: Error::WritesLost, for_good: false };
        self.0.files.present_and_former_mappers(file).for_each(|it| it.note_dropped(dropped));
        self.record_loss(file, dropped.error, authors);
        file.note_change();
    }

    fn drop_unsent(&self, file: &File, error: Error) -> Vec<Batch> {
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
        dropped
    }

    /// Fences a file for writes that are not in the buffer, and that any of its writers may have made.
    pub fn lose_writes(&self, file: &File, error: Error) {
        let writers = self.0.files.handles_of(file).into_iter().filter(|it| it.access.can_write());
        self.lose_writes_of(file, error, &writers.filter_map(|it| it.mapper()).collect());
    }

    pub fn lose_writes_of(&self, file: &File, error: Error, authors: &BTreeSet<User>) {
        self.record_loss(file, error, authors);
        self.fence(file, error);
    }

    fn record_loss(&self, file: &File, error: Error, authors: &BTreeSet<User>) {
        tracing::warn!(ino = %file.ino, "writes to a file have failed: {error}");
        self.host().meters().add("client_writes_failed", 1);
        if !larkfs_base::planted("losses-are-forgotten") {
            file.tenure.note_loss();
        }
        self.stop_dependents(file, error, authors);
    }

    /// An unlock may be the only call that can still tell these users of a loss.
    pub fn fail_next_unlocks(&self, file: &File, users: &BTreeSet<User>) {
        for locked in self.0.files.locked() {
            let mut has_changed = false;
            for holding in locked.locks.borrow_mut().all_mut().filter(|it| !it.has_dropped_writes) {
                holding.has_dropped_writes =
                    locked.ino == file.ino || self.any_acts_for(users, &locked, holding);
                has_changed |= holding.has_dropped_writes;
            }
            if has_changed {
                self.note_change_of_locks(&locked);
            }
        }
    }
}
