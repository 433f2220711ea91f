//! Noting who holds each lock, for the day that it is lost, and for this node's next process.
//!
//! Programs outlive the node, so its successor counts their locks as lost until they have gone. A lock of a descriptor may
//! be held by any process that has the file open, since `/proc` does not say which handle a descriptor has. So the
//! *bystanders* are noted too, which have opened the file for themselves. The successor does not wait for them, and they
//! do not lose anything with the lock.

use std::time::Duration;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Lock, LockFamily, LockOwner};

use super::Session;
use crate::files::{File, Holder, Holding, OpenFile};
use crate::{Claim, Handle};

/// Further ones count as holders.
const BYSTANDERS_MAX: usize = 256;
/// The search may wait for an `exec`, which may be waiting for this node.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(1);

impl Session {
    /// For a lock that this session's thread has just been granted, and is still waiting for.
    pub fn new_holding(&self, lease: LeaseId, handle: Handle, opened: &OpenFile, lock: &Lock) -> Holding {
        let (kernel, file) = (&self.0.kernel, opened.file());
        let is_of_process = lock.owner.family == LockFamily::Fcntl
            && self.thread().is_none_or(|thread| kernel.is_locking_for_process(thread));
        let opener = match is_of_process {
            true => opened.opener,
            false => opened.process.get(),
        };
        let (locker, opener_birth) = (lock.pid, opened.birth.get().filter(|_| !is_of_process));
        // The next holder's map will show at least that the lease is ending.
        let map = self.0.view.map();
        let stamp = if map.is_ending(lease) || map.has_ended(lease) { lease.epoch } else { map.version };
        let holder = Holder {
            ino: file.ino,
            is_of_process,
            locker,
            opener,
            locker_birth: kernel.birth(locker),
            opener_birth,
            stamp,
        };
        let mut holding = Holding::new(lease, handle, holder);
        holding.told_until = self.0.files.new_handle().0;
        // A process that is older than the descriptor cannot have inherited it.
        if !is_of_process && opener.is_some() {
            let handles = file.handles.borrow();
            let openers = handles
                .range(..handle)
                .filter_map(|&it| Some((it, self.0.files.opened(it).ok()?.process.get()?)));
            holding.bystanders = openers.take(BYSTANDERS_MAX).collect();
        }
        holding
    }

    /// For a handle that this session's thread has just opened, and has no descriptor of yet.
    pub fn note_opener(&self, file: &File, handle: Handle) {
        let is_wanted = file.locks.borrow().all().any(|(_, it)| !it.holder.is_of_process);
        let process = self.0.files.opened(handle).ok().and_then(|opened| opened.process.get());
        let kernel = &self.0.kernel;
        let Some(process) = process.filter(|_| is_wanted && kernel.has_time_to_look()) else { return };
        let look = |lineage: Vec<u32>| kernel.handles_in(&lineage, &[file.ino].into());
        // Only its ancestors can account for descriptors that it has inherited.
        let Some(seen) = look(vec![process])
            .and_then(|own| if own.is_empty() { Some(own) } else { look(kernel.lineage(process)?) })
        else {
            return;
        };
        for holding in file.locks.borrow_mut().all_mut().filter(|it| !it.holder.is_of_process) {
            let open = file.handles.borrow();
            holding.bystanders = holding.present_bystanders(&open);
            let is_holder = process == holding.holder.locker || Some(process) == holding.holder.opener;
            if holding.bystanders.len() < BYSTANDERS_MAX && !is_holder && !holding.may_be_among(&seen, &open)
            {
                holding.bystanders.insert(handle, process);
            }
        }
        self.note_locks(file);
    }

    /// For a lock that this session's thread has just been granted. A process that opened the file after the lock's
    /// descriptor, and before the lock, may also have inherited that descriptor. The kernel is asked which have not.
    pub async fn note_earlier_openers(&self, file: &File, owner: LockOwner) {
        let unknown = |holding: &Holding| {
            let later = Vec::from_iter(file.handles.borrow().range(holding.handle..).skip(1).copied());
            let later = later.into_iter().filter(|it| !holding.bystanders.contains_key(it));
            let openers = later.filter_map(|it| Some((it, self.0.files.opened(it).ok()?.process.get()?)));
            let is_other =
                |&(_, it): &(Handle, u32)| it != holding.holder.locker && Some(it) != holding.holder.opener;
            Vec::from_iter(
                openers.filter(is_other).take(BYSTANDERS_MAX.saturating_sub(holding.bystanders.len())),
            )
        };
        let openers = file.locks.borrow().of(owner).filter(|it| !it.holder.is_of_process).map(unknown);
        let Some((thread, openers)) = self.thread().zip(openers.filter(|it| !it.is_empty())) else { return };
        let search =
            self.0.kernel.strangers_to_lock(thread, file.ino, openers.iter().map(|it| it.1).collect());
        let strangers = self.host().timeout(SEARCH_TIME_MAX, search).await.unwrap_or_default();
        if let Some(holding) = file.locks.borrow_mut().of_mut(owner) {
            holding.bystanders.extend(openers.into_iter().filter(|(_, it)| strangers.contains(it)));
        }
        self.note_locks(file);
    }

    /// Must be called whenever a lock on the file has been taken or given up.
    pub fn note_locks(&self, file: &File) {
        let claims = Vec::from_iter(file.locks.borrow().all().map(|(_, holding)| holding.claim()));
        self.0.kernel.note_locks(file.ino, &claims);
        self.0.locks_changed.notify();
    }

    /// Counts locks that an earlier process of this node has granted as lost, until the result is dropped.
    pub fn inherit_lost_locks(&self, ino: Ino, claim: Claim) -> impl Drop + use<> {
        let Claim { locks, locker, is_of_process, opener, locker_birth, opener_birth, stamp, bystanders } =
            claim;
        let holder = Holder { ino, is_of_process, locker, opener, locker_birth, opener_birth, stamp };
        let mut bystanders = bystanders.into_iter().map(|it| (self.0.files.new_handle(), it)).collect();
        let (open, handle) = (self.0.files.count_open(ino), self.0.files.new_handle());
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
