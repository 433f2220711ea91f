//! Asking for this node's locks again after its lease has ended.
//!
//! The manager gives an owner's locks back if it has granted nothing that conflicts with them meanwhile. It is then as if
//! they had been held throughout, and their programs notice nothing. Otherwise they are lost, with the unsaved writes that
//! relied on them, in whichever file.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use larkfs_meta::{Change, Done, LockOwner};
use serde::{Deserialize, Serialize};

use super::{CallChore, Order, Session};
use crate::Error;
use crate::files::{File, Holding, Open};

/// Thousands of locks may be settled one after another, and each waiter must not look at all of them every time.
const LOOK_PAUSE: Duration = Duration::from_millis(10);

/// The locks that other machines have taken while this node was away.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct LostLocks {
    /// Since this process began.
    pub count: u64,
    /// Whether a program still believed in one that an earlier process had lost.
    pub has_inherited: bool,
}

impl Session {
    pub fn lost_locks(&self) -> &Cell<LostLocks> {
        &self.0.lost_locks
    }

    /// The lease has changed.
    pub(super) fn reclaim_locks(&self) {
        let mut files = self.0.files.locked();
        files.retain(|file| self.has_locks_in_doubt(file));
        self.doubt_locks(&files);
        for file in files {
            if !file.is_reclaiming.replace(true) {
                self.host().spawn(self.clone().keep_reclaiming(self.0.files.count_open(file.ino)));
            }
        }
    }

    async fn keep_reclaiming(self, open: Open) {
        let file = &open.file;
        let uid = file.locks.borrow().all().next().map_or(0, |(_, it)| it.user.uid);
        loop {
            let paced = self.0.chores.calls.turn(CallChore::Reclaim { uid }).await;
            let _turn = file.lock_calls.take(1).await;
            let in_doubt = |(owner, holding): (LockOwner, &Holding)| {
                holding.is_in_doubt(self.lease()).then(|| (owner, holding.lease, holding.locks.clone()))
            };
            let Some((owner, from, locks)) = file.locks.borrow().all().find_map(in_doubt) else { break };
            // An unlock must not wait for a lease in order to find out that it has nothing to send.
            let Some(lease) = self.sync_lease().map(|lease| lease.id) else {
                drop((_turn, paced));
                self.wait_for_lease().await;
                continue;
            };
            let change = Change::Reclaim { ino: file.ino, from, locks };
            let order = Order { only_under: Some(lease), ..Order::new(file.ino.shard(), change, Vec::new()) };
            match Box::pin(self.submit(order)).await.outcome {
                Ok(Done::Withdrawn) => continue,
                Ok(_) => {
                    file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.lease = lease);
                    self.host().meters().add("client_locks_reclaimed", 1);
                }
                Err(_) => {
                    drop(paced);
                    self.look_into_writers().await;
                    self.lose_locks(file, owner)
                }
            }
            self.note_change_of_locks(file);
        }
        file.is_reclaiming.set(false);
    }

    /// Another node may have taken the owner's locks, and written under them.
    fn lose_locks(&self, locked: &File, owner: LockOwner) {
        let Some(holding) = locked.locks.borrow().of(owner).cloned() else { return };
        tracing::warn!(ino = %locked.ino, uid = holding.user.uid, "a lock was lost while this node was away");
        self.host().meters().add("client_locks_lost", 1);
        self.0.lost_locks.update(|it| LostLocks { count: it.count + 1, ..it });
        let mut files = self.0.files.with_writes();
        files.retain(|it| it.ino != locked.ino);
        for file in files.into_iter().chain(self.0.files.file(locked.ino)) {
            let users = file.buffer.borrow().users();
            let has_only_strangers_writes =
                || !users.is_empty() && users.iter().all(|&it| self.is_stranger_to(locked, Some(it)));
            let is_done_with = holding.is_left_behind
                && file.buffer.borrow().batches.is_empty()
                && !larkfs_base::planted("closed-locks-fence-their-file");
            if self.any_acts_for(&users, locked, &holding)
                || file.ino == locked.ino && !has_only_strangers_writes() && !is_done_with
            {
                self.fence_sparing(&file, Error::LockLost, |it| self.is_stranger_to(locked, it.author()));
            }
        }
        locked.locks.borrow_mut().of_mut(owner).into_iter().for_each(|holding| holding.is_lost = true);
    }

    /// These files may have locks that are lost or in doubt.
    pub fn doubt_locks(&self, files: &[Rc<File>]) {
        let mut in_databases = BTreeSet::new();
        for file in files {
            self.0.unsure_files.borrow_mut().insert(file.ino);
            let locks = file.locks.borrow();
            in_databases.extend(locks.all().filter(|it| it.1.is_in_database()).map(|it| it.1.user.uid));
        }
        if in_databases.is_empty() {
            return;
        }
        for opened in self.0.files.all().iter().flat_map(|file| self.0.files.handles_of(file)) {
            if opened.user.is_some_and(|it| in_databases.contains(&it.uid)) && opened.snapshot.get().is_none()
            {
                opened.snapshot.set(Some(opened.file().tenure.basis()));
            }
        }
    }

    /// Returns whether a successor would know of them all.
    pub fn note_change_of_locks(&self, file: &File) -> bool {
        self.0.locks_changed.notify();
        file.notes_of_locks.set(file.locks.borrow().notes(file.ino))
    }

    /// Ends a moment after a lock has been taken, given up, given back or lost.
    pub async fn await_change_of_locks(&self) {
        self.0.locks_changed.notified().await;
        self.host().sleep(LOOK_PAUSE).await;
    }
}
