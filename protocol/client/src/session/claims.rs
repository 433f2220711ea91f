//! Noting who holds each lock, for this node's next process.
//!
//! Programs outlive the node, so its successor counts their locks as lost until they have gone. A lock of a descriptor may
//! be held by any process that has the file open, since `/proc` does not tell one descriptor from another. So the
//! processes that are known not to hold it are noted too, and the successor does not wait for them.

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Lock, LockFamily};

use super::Session;
use crate::files::{File, Holder, Holding, OpenFile};
use crate::{Claim, Handle};

/// Further ones count as holders after a restart.
const BYSTANDERS_MAX: usize = 256;

impl Session {
    /// For a lock that this session's thread has just been granted, and is still waiting for.
    pub fn new_holding(&self, lease: LeaseId, handle: Handle, opened: &OpenFile, lock: &Lock) -> Holding {
        let (kernel, file) = (&self.0.kernel, opened.file());
        let is_of_process = lock.owner.family == LockFamily::Fcntl
            && self.thread().is_none_or(|thread| kernel.is_locking_for_process(thread));
        let opener = match is_of_process {
            true => opened.opener,
            false => opened.opener.and_then(|thread| self.process_of(thread)),
        };
        let holder = Holder { ino: file.ino, is_of_process, locker: lock.pid, opener };
        let mut holding = Holding::new(lease, handle, holder);
        // A process that is older than the descriptor cannot have inherited it.
        if !is_of_process && opener.is_some() {
            let handles = file.handles.borrow();
            let openers =
                handles.range(..handle).filter_map(|&it| Some((it, self.0.files.opened(it).ok()?.opener?)));
            holding.bystanders = openers.take(BYSTANDERS_MAX).collect();
        }
        holding
    }

    /// For a handle that this session's thread has just opened, and has no descriptor of yet.
    pub fn note_opener(&self, file: &File, handle: Handle) {
        let is_of_descriptor = |it: &Holding| !it.holder.is_of_process && it.lease != LeaseId::default();
        let is_wanted = file.locks.borrow().all().any(|(_, it)| is_of_descriptor(it));
        let Some(thread) = self.thread().filter(|_| is_wanted) else { return };
        if self.process_of(thread).is_none() || self.0.kernel.has_any_open(thread, &[file.ino].into()) {
            return;
        }
        for holding in file.locks.borrow_mut().all_mut().filter(|it| is_of_descriptor(it)) {
            holding.bystanders.retain(|own, _| file.handles.borrow().contains(own));
            if holding.bystanders.len() < BYSTANDERS_MAX {
                holding.bystanders.insert(handle, thread);
            }
        }
        self.note_locks(file);
    }

    fn process_of(&self, thread: u32) -> Option<u32> {
        self.0.kernel.lineage(thread)?.first().copied()
    }

    /// Must be called whenever a lock on the file has been taken or given up.
    pub fn note_locks(&self, file: &File) {
        let claims = Vec::from_iter(file.locks.borrow().all().map(|(_, holding)| holding.claim()));
        self.0.kernel.note_locks(file.ino, &claims);
        self.0.locks_changed.notify();
    }

    /// Counts locks that an earlier process of this node has granted as lost, until the result is dropped.
    pub fn inherit_lost_locks(&self, ino: Ino, claim: Claim) -> impl Drop + use<> {
        let Claim { locks, locker, is_of_process, opener, bystanders } = claim;
        let (open, handle) = (self.0.files.count_open(ino), self.0.files.new_handle());
        let holder = Holder { ino, is_of_process, locker, opener };
        let mut bystanders = bystanders.into_iter().map(|it| (self.0.files.new_handle(), it)).collect();
        for lock in locks {
            let (new, bystanders) =
                (Holding::new(LeaseId::default(), handle, holder), std::mem::take(&mut bystanders));
            open.file.locks.borrow_mut().add(Holding { is_lost: true, bystanders, ..new }, lock);
        }
        self.0.unsure_files.borrow_mut().insert(ino);
        scopeguard::guard(self.clone(), move |session| {
            let owners = open.file.locks.borrow().owners_through(handle);
            owners.into_iter().for_each(|owner| open.file.locks.borrow_mut().remove(owner, &(0..u64::MAX)));
            session.note_locks(&open.file);
        })
    }
}
