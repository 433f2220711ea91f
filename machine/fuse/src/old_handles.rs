//! Telling a bystander's own descriptors from those that it is sent after a restart.
//!
//! A bystander has opened a locked file for itself, and does not lose anything with the lock. A dead mount sends no word of
//! a `close`, so one that has exchanged its descriptor for the lock's has as many as before. But nothing can be opened there
//! either. So the node keeps a copy of each that the bystander has at the restart, and any other may be the lock's.
//!
//! The copies are in a table of descriptors that only one thread has. In the node's own, each start of a guard would close
//! them, and so wait for the old mount, which answers nothing while one of its guards is stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::fd::IntoRawFd;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_client::Claim;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::descriptors::{is_same, number_of};
use crate::holders::{Avoiding, birth, device_behind, lineage, live_thread, open_among};
use crate::own_table::leave_shared_descriptors;

/// Further bystanders are taken to keep their own descriptors.
const COPIES_MAX: usize = 1024;
const STANDARD_DESCRIPTORS: u32 = 3;

/// Every method may wait for an `exec`.
pub(crate) struct OldHandles {
    /// Of the node's earlier mounts.
    devices: BTreeSet<String>,
    /// For each file and bystander.
    copies: BTreeMap<(Ino, u32), Vec<Kept>>,
    /// When this is dropped, the thread that has the copies ends, which closes them.
    _lifeline: mpsc::Sender<()>,
}

struct Kept {
    /// The thread that has it, and its number there.
    descriptor: (u32, u32),
    /// The lockers that have the file open in this way only, so that it is their lock's and not the bystander's own.
    lockers: Vec<u32>,
}

impl Kept {
    fn is_same(&self, thread: u32, descriptor: u32) -> Option<bool> {
        is_same(self.descriptor, (thread, descriptor))
    }
}

impl OldHandles {
    pub fn keep(claims: Vec<(Ino, Claim)>, devices: BTreeSet<String>) -> Option<OldHandles> {
        let (report, made) = mpsc::channel();
        let keep = move || {
            if leave_shared_descriptors(STANDARD_DESCRIPTORS) {
                let (lifeline, end) = mpsc::channel();
                _ = report.send(OldHandles::copy(claims, devices, lifeline));
                _ = end.recv();
            }
        };
        thread::Builder::new().name("old-handles".into()).spawn(keep).ok()?;
        made.recv().ok()
    }

    fn copy(claims: Vec<(Ino, Claim)>, devices: BTreeSet<String>, _lifeline: mpsc::Sender<()>) -> OldHandles {
        let (mut handles, mut room) =
            (OldHandles { devices, copies: BTreeMap::new(), _lifeline }, COPIES_MAX);
        for (ino, claim) in
            claims.into_iter().filter(|(_, it)| !it.is_of_process && !it.bystanders.is_empty())
        {
            let locker = live_thread(claim.locker);
            let is_there = claim.locker_birth.is_none_or(|it| birth(claim.locker) == Some(it));
            let of_locker = is_there.then(|| handles.descriptors(locker, ino)).flatten().unwrap_or_default();
            // A locker may have inherited an ancestor's own descriptor, and have closed the lock's since the node ended.
            let ancestors = lineage(claim.locker).unwrap_or_default();
            for &process in &claim.bystanders {
                if !handles.copies.contains_key(&(ino, process))
                    && let Some(copies) = handles.copies_of(process, ino, room)
                {
                    room -= copies.len();
                    handles.copies.insert((ino, process), copies);
                }
                for copy in handles.copies.get_mut(&(ino, process)).into_iter().flatten() {
                    let is_only = of_locker.iter().all(|&it| copy.is_same(locker, it) == Some(true));
                    if is_only && !of_locker.is_empty() && !ancestors.contains(&process) {
                        copy.lockers.push(claim.locker);
                    }
                }
            }
        }
        handles
    }

    /// Whether a bystander's `descriptor` is on an old mount, and not its own. With a `locker`, that of another lock passes
    /// for its own.
    pub fn was_sent(&self, process: u32, ino: Ino, descriptor: u32, locker: Option<u32>) -> bool {
        let Some(copies) = self.copies.get(&(ino, process)) else { return false };
        let thread = live_thread(process);
        let is_of_lock = |it: &&Kept| it.lockers.iter().any(|&its| locker.is_none_or(|it| it == its));
        let mut own = copies.iter().filter(|it| !is_of_lock(it));
        self.is_old(thread, descriptor) && own.all(|it| it.is_same(thread, descriptor) == Some(false))
    }

    /// Whether a bystander has a descriptor that may be that of the lock of `locker`.
    pub fn has_been_sent_any(&self, process: u32, ino: Ino, locker: u32) -> bool {
        let is_known = self.copies.contains_key(&(ino, process));
        let descriptors = is_known.then(|| self.descriptors(live_thread(process), ino)).flatten();
        descriptors.into_iter().flatten().any(|it| self.was_sent(process, ino, it, Some(locker)))
    }

    fn is_old(&self, thread: u32, descriptor: u32) -> bool {
        device_behind(thread, descriptor.to_string().as_ref()).is_some_and(|it| self.devices.contains(&it))
    }

    /// Those of the file that are on old mounts.
    fn descriptors(&self, thread: u32, ino: Ino) -> Option<Vec<u32>> {
        let mut found = Vec::new();
        open_among(thread, &[ino].into(), Duration::MAX, Avoiding::Epoll, |_, name: &OsStr, _| {
            found.extend(number_of(name).filter(|&it| self.is_old(thread, it)));
            true
        })?;
        Some(found)
    }

    fn copies_of(&self, process: u32, ino: Ino, room: usize) -> Option<Vec<Kept>> {
        let pidfd = pidfd_open(Pid::from_raw(process.try_into().ok()?)?, PidfdFlags::empty()).ok()?;
        let copy = |number: u32| pidfd_getfd(&pidfd, number.try_into().ok()?, PidfdGetfdFlags::empty()).ok();
        let numbers = self.descriptors(live_thread(process), ino).filter(|it| it.len() <= room)?;
        let copies: Vec<_> = numbers.into_iter().map(copy).collect::<Option<_>>()?;
        let thread = rustix::thread::gettid().as_raw_pid() as u32;
        let descriptors = copies.into_iter().map(|it| (thread, it.into_raw_fd() as u32));
        Some(descriptors.map(|descriptor| Kept { descriptor, lockers: Vec::new() }).collect())
    }
}
