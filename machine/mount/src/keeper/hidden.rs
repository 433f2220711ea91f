//! Which files have hidden pages.
//!
//! Such a page is locked and unmapped, but Linux still takes it for up to date, and `splice` needs no lock for it. It has gone
//! once the drops that wait at it have ended.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use larkfs_vfs::Vnode;

#[derive(Clone, Default)]
pub(super) struct Hidden(Arc<(Mutex<Drops>, Condvar)>);

/// The inode number of each thread's file.
type Drops = BTreeMap<u32, u64>;

impl Hidden {
    pub fn note_drop(&self, thread: u32, vnode: Vnode) {
        self.drops().insert(thread, vnode.ino().number());
    }

    pub fn note_end_of_drop(&self, thread: u32) {
        if self.drops().remove(&thread).is_some() {
            self.0.1.notify_all();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.drops().is_empty()
    }

    pub fn await_none_in(&self, ino: u64) {
        drop(self.0.1.wait_while(self.drops(), |drops| drops.values().any(|&it| it == ino)));
    }

    fn drops(&self) -> MutexGuard<'_, Drops> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
