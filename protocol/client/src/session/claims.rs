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
/// A `close` has so many openers of locks looked at. Its process may then count as a holder of the other locks.
const KEEPERS_MAX: usize = 8;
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
        let stamp = self.0.view.last_version_with(lease);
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
            let is_closed =
                |it: &Handle| self.0.files.opened(*it).is_ok_and(|it| it.is_closed_by_opener.get());
            holding.passed_on = holding.bystanders.keys().copied().filter(is_closed).collect();
            holding.may_have_left_opener = opened.is_closed_by_opener.get()
                && opener.is_some_and(|it| it != locker && !self.has_all_handles_of(it, locker, file.ino));
        }
        holding
    }

    /// Whether `opener` is seen to have each handle that `locker` has, and so that of its lock. A shell does, although it
    /// has closed a descriptor of it.
    fn has_all_handles_of(&self, opener: u32, locker: u32, ino: Ino) -> bool {
        let kernel = &self.0.kernel;
        let seen = kernel.has_time_to_look().then(|| kernel.handles_in(&[locker, opener], &[ino].into()));
        seen.flatten().is_some_and(|seen| seen.iter().all(|&(process, _)| process == opener))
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
            holding.passed_on.retain(|it| open.contains(it));
            let is_holder = process == holding.holder.locker || Some(process) == holding.holder.opener;
            if holding.bystanders.len() < BYSTANDERS_MAX && !is_holder && !holding.may_be_among(&seen, &open)
            {
                holding.bystanders.insert(handle, process);
            }
        }
        self.note_locks(file);
    }

    /// For a handle of which this session's thread has just closed a descriptor. A bystander that has none left, while the
    /// handle lives on elsewhere, could be sent the lock's descriptor and still have no more than it has opened.
    pub fn note_closer(&self, handle: Handle, opened: &OpenFile) {
        let Some(process) = opened.process.get().filter(|&it| self.process() == Some(it)) else { return };
        opened.is_closed_by_opener.set(true);
        let (mut locks, open) = (opened.file().locks.borrow_mut(), opened.file().handles.borrow());
        locks.all_mut().for_each(|it| it.may_have_left_opener |= it.handle == handle);
        let is_concerned =
            |it: &&mut Holding| it.bystanders.contains_key(&handle) && !it.passed_on.contains(&handle);
        let holdings = Vec::from_iter(locks.all_mut().filter(is_concerned));
        // A shell moves each new descriptor to another number, and so keeps its handle. That can be told only while the
        // lock's opener has the lock's descriptor, to compare it with.
        let keeper =
            |it: &Holding| it.holder.opener.filter(|&opener| opener != process && !it.may_have_left_opener);
        let keepers = Vec::from_iter(holdings.iter().filter_map(|it| keeper(it)).take(KEEPERS_MAX));
        let seen = self.handles_beside(process, &keepers, opened.file().ino).unwrap_or_default();
        let count = |whose| seen.iter().filter(|&&(it, _)| it == whose).count();
        for holding in holdings {
            let own = holding.keepers_of_own(&open).into_iter().filter(|&it| it == process).count();
            if keeper(holding).is_none_or(|it| count(it) == 0) || count(process) != own {
                holding.passed_on.insert(handle);
            }
        }
    }

    /// The handles of a process and of `others`. One that it shares with them, or with an ancestor, is not counted as its own.
    fn handles_beside(&self, process: u32, others: &[u32], ino: Ino) -> Option<Vec<(u32, Ino)>> {
        let kernel = &self.0.kernel;
        if others.is_empty() || !kernel.has_time_to_look() {
            return None;
        }
        // Most have closed their only descriptor, and then nobody else need be looked at.
        kernel.handles_in(&[process], &[ino].into()).filter(|own| !own.is_empty())?;
        kernel.handles_in(&[&kernel.lineage(process)?, others].concat(), &[ino].into())
    }

    /// For a lock that this session's thread has just been granted. A process that opened the file after the lock's
    /// descriptor, and before the lock, may also have inherited that descriptor. One that has closed a descriptor of its own
    /// may have none left. The kernel is asked which have only others than the lock's.
    pub async fn note_earlier_openers(&self, file: &File, owner: LockOwner) {
        let unknown = |holding: &Holding| {
            let later = Vec::from_iter(file.handles.borrow().range(holding.handle..).skip(1).copied());
            let later = later.into_iter().filter(|it| !holding.bystanders.contains_key(it));
            let later = later.chain(holding.passed_on.iter().copied());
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
            let cleared = Vec::from_iter(openers.into_iter().filter(|(_, it)| strangers.contains(it)));
            holding.bystanders.extend(cleared.iter().copied());
            for (handle, process) in cleared {
                // The search does not say which of several handles a process has kept.
                let has_several = holding.bystanders.values().filter(|&&it| it == process).count() > 1;
                let is_closed = self.0.files.opened(handle).is_ok_and(|it| it.is_closed_by_opener.get());
                match has_several && is_closed {
                    true => holding.passed_on.insert(handle),
                    false => holding.passed_on.remove(&handle),
                };
            }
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
