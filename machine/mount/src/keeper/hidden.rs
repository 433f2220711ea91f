//! Which files have hidden pages.
//!
//! Such a page is locked and unmapped, but Linux still takes it for up to date, and `splice` needs no lock for it. It has gone
//! once the drops that wait at it have ended.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread;

use larkfs_vfs::Vnode;

use crate::connection::Connection;
use crate::linux::caches::drop_pages;
use crate::linux::callers::this_thread;
use crate::shared::Slot;
use crate::wire::abi::WriteIn;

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

    /// For a keeper that starts under the bar. The one before may have hidden the pages of any write-back that is still waiting,
    /// and those behind any truncation.
    pub fn inherit(&self, connection: &Arc<Connection>) {
        let shared = connection.shared;
        let waiting = shared.slots.in_use().filter(|it| !it.is_answered()).filter_map(Slot::request);
        for request in waiting.filter(|_| shared.is_barred.load(SeqCst) != 0) {
            let bytes = match request.peek() {
                _ if request.is_truncation() => 0..u64::MAX,
                Some(WriteIn { offset, size, .. }) if request.is_write_back() => {
                    offset..offset + u64::from(size)
                }
                _ => continue,
            };
            let (hidden, connection, vnode) = (self.clone(), connection.clone(), request.vnode());
            let (tell, is_noted) = mpsc::channel::<()>();
            let _or_no_copy_waits = thread::Builder::new().name("sweep".into()).spawn(move || {
                hidden.note_drop(this_thread(), vnode);
                drop(tell);
                drop_pages(connection.device.0.as_fd(), vnode, bytes);
                hidden.note_end_of_drop(this_thread())
            });
            let _it_only_hangs_up = is_noted.recv();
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
