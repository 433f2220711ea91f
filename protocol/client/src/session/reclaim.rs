//! Asking for this node's locks again after its lease has ended.
//!
//! The manager gives an owner's locks back if it has granted nothing that conflicts with them meanwhile. It is then as if
//! they had been held throughout, and their programs notice nothing. Otherwise they are lost, with the unsaved writes that
//! relied on them, in whichever file.

use std::time::Duration;

use larkfs_meta::{Change, Done, LockOwner};

use super::{Order, Session};
use crate::Error;
use crate::files::{File, Holding, Open};

/// Thousands of locks may be settled one after another, and each waiter must not look at all of them every time.
const LOOK_PAUSE: Duration = Duration::from_millis(10);

impl Session {
    /// The lease has changed.
    pub(super) fn reclaim_locks(&self) {
        for file in self.0.files.all().iter().filter(|file| self.has_locks_in_doubt(file)) {
            self.0.unsure_files.borrow_mut().insert(file.ino);
            if !file.is_reclaiming.replace(true) {
                self.host().spawn(self.by(None).keep_reclaiming(self.0.files.count_open(file.ino)));
            }
        }
    }

    async fn keep_reclaiming(self, open: Open) {
        let file = &open.file;
        loop {
            let _turn = file.lock_calls.take(1).await;
            let in_doubt = |(owner, holding): (LockOwner, &Holding)| {
                holding.is_in_doubt(self.lease()).then(|| (owner, holding.lease, holding.locks.clone()))
            };
            let Some((owner, from, locks)) = file.locks.borrow().all().find_map(in_doubt) else { break };
            // An unlock must not wait for a lease in order to find out that it has nothing to send.
            let Some(lease) = self.sync_lease().map(|lease| lease.id) else {
                drop(_turn);
                self.wait_for_lease().await;
                continue;
            };
            let change = Change::Reclaim { ino: file.ino, from, locks };
            let order = Order { only_under: Some(lease), ..Order::new(file.ino.shard(), change, Vec::new()) };
            match self.submit(order).await.outcome {
                Ok(Done::Withdrawn) => continue,
                Ok(_) => {
                    file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.lease = lease);
                    self.host().meters().add("client_locks_reclaimed", 1);
                }
                Err(_) => self.lose_locks(file, owner),
            }
            self.0.locks_changed.notify();
        }
        file.is_reclaiming.set(false);
    }

    /// Another node may have taken the owner's locks, and written under them.
    fn lose_locks(&self, locked: &File, owner: LockOwner) {
        let Some(holder) = locked.locks.borrow().of(owner).map(|holding| holding.holder) else { return };
        tracing::warn!(ino = %locked.ino, process = holder.locker, "a lock was lost while this node was away");
        self.host().meters().add("client_locks_lost", 1);
        locked.lock_losses.update(|losses| losses + 1);
        self.give_up_writes(locked, Error::LockLost);
        let mut has_dropped_writes = false;
        for file in self.0.files.all().iter().filter(|file| file.ino != locked.ino) {
            has_dropped_writes |= self.forfeit_writes(file, &[holder], Error::LockLost);
        }
        if let Some(holding) = locked.locks.borrow_mut().of_mut(owner) {
            holding.is_lost = true;
            holding.has_dropped_writes |= has_dropped_writes;
        }
    }

    /// Ends a moment after a lock has been taken, given up, given back or lost.
    pub async fn await_change_of_locks(&self) {
        self.0.locks_changed.notified().await;
        self.host().sleep(LOOK_PAUSE).await;
    }
}
