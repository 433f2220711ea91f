//! What the holder of a lost lock may still be shown.
//!
//! A lock on one file often protects others, so its holder must not see what the next holder has changed in any. But it must
//! be able to run, or it could not let go. So it is refused only the locked file, and what has a later
//! [stamp](larkfs_meta::Stamps) than its lock. All else is as it was while the lock was held.
//!
//! Processes are looked at only while a lock is lost or in doubt, and only if they ask for such a thing.

use std::collections::BTreeSet;
use std::time::Duration;

use larkfs_base::{Ino, Instant};

use super::Session;
use super::holders::Unseen;
use crate::files::{File, Holder};
use crate::{Error, Result};

/// A look at a process takes far longer than a read, and a lock can stay lost for days. So a stranger to it is looked at
/// only so often. It stays one meanwhile, unless it is sent the lock's descriptor.
const STRANGER_TIME: Duration = Duration::from_millis(500);

/// The threads and processes that have lately been found to act for none of `holders`.
#[derive(Default)]
pub(super) struct Strangers {
    holders: Vec<Holder>,
    threads: BTreeSet<u32>,
    /// The processes at which a look has been slow.
    slow: BTreeSet<u32>,
    until: Instant,
}

/// Something that a program is about to be shown.
#[derive(Clone, Copy)]
pub(crate) struct Sight<'a> {
    /// Of the last change to it.
    pub stamp: u64,
    /// The file that a call reads. That fails for the holder of a lost lock on this very file, whatever the stamp.
    pub bytes_of: Option<Ino>,
    /// The file whose pages it goes into. Those are shown to every program that has the file open.
    pub pages_of: Option<&'a File>,
}

impl Sight<'_> {
    pub fn stamped(stamp: u64) -> Self {
        Sight { stamp, bytes_of: None, pages_of: None }
    }
}

impl Session {
    /// False if no lock is lost or in doubt, so that anything may be shown.
    pub fn has_unsure_locks(&self) -> bool {
        !self.0.unsure_files.borrow().is_empty() && !self.unsure_holders(|_| true).is_empty()
    }

    /// Fails if the sight could mislead the holder of a lost lock. It is false if that hangs on a lock which is in doubt.
    pub fn may_show(&self, sight: Sight) -> Result<bool> {
        if !self.has_unsure_locks() {
            return Ok(true);
        }
        let would_mislead = |is_lost| {
            let is_concerned = |it: &Holder| sight.stamp > it.stamp || sight.bytes_of == Some(it.ino);
            let holders = self.unsure_holders(|it| it.is_lost == is_lost && is_concerned(&it.holder));
            !holders.is_empty()
                && (self.thread().is_some_and(|thread| self.looks_for(thread, &holders))
                    || sight.pages_of.is_some_and(|file| self.may_see_pages(file, &holders)))
        };
        if would_mislead(true) { Err(Error::LockLost) } else { Ok(!would_mislead(false)) }
    }

    /// As [`Session::may_show`], but it waits until that is known.
    pub async fn check_sight(&self, sight: Sight<'_>) -> Result<()> {
        while !self.may_show(sight)? {
            self.await_change_of_locks().await;
        }
        Ok(())
    }

    /// As [`Session::looks_for`], but only a process that is slow to look at is judged by an earlier look.
    pub(super) fn changes_for(&self, thread: u32, process: u32, holders: &[Holder]) -> bool {
        let mut strangers = self.0.strangers.borrow_mut();
        if !strangers.slow.contains(&process) {
            strangers.threads.remove(&thread);
            strangers.threads.remove(&process);
        }
        drop(strangers);
        self.looks_for(thread, holders)
    }

    /// Whether a thread reads for any of `holders`, whose locks are lost or in doubt.
    pub(super) fn looks_for(&self, thread: u32, holders: &[Holder]) -> bool {
        let (all, now) = (self.unsure_holders(|_| true), self.host().now());
        let mut strangers = self.0.strangers.borrow_mut();
        if strangers.until <= now || strangers.holders != all {
            *strangers = Strangers { holders: all, until: now + STRANGER_TIME, ..Strangers::default() };
        }
        if strangers.threads.contains(&thread) {
            return false;
        }
        // One that has ended will see nothing. One that is hidden descends from no process that can be seen.
        let Some(process) = self.0.kernel.process_of(thread) else {
            return thread == 0 && holders.iter().any(|holder| holder.locker == 0);
        };
        let slow_looks = self.0.kernel.slow_looks();
        if strangers.threads.contains(&process)
            || self.0.kernel.is_own(thread)
            || !self.thread_acts_for(thread, false, &strangers.holders, Unseen::MayHold)
        {
            strangers.slow.extend((self.0.kernel.slow_looks() != slow_looks).then_some(process));
            strangers.threads.extend([thread, process]);
            return false;
        }
        holders == strangers.holders || self.thread_acts_for(thread, false, holders, Unseen::MayHold)
    }

    /// Whether any of `holders` has the file open. The kernel does not say who loads from a page that it has.
    fn may_see_pages(&self, file: &File, holders: &[Holder]) -> bool {
        let kernel = &self.0.kernel;
        let openers = self.0.files.handles_of(file).into_iter().filter_map(|it| it.process.get());
        let (openers, lockers) = (BTreeSet::from_iter(openers), holders.iter().map(|holder| holder.locker));
        let has_inherited = |locker| {
            kernel.lineage(locker).is_some_and(|its| its.iter().skip(1).any(|it| openers.contains(it)))
                && kernel.may_use_pages(locker, file.ino)
        };
        openers.iter().any(|&opener| self.looks_for(opener, holders))
            || BTreeSet::from_iter(lockers).into_iter().any(has_inherited)
    }
}
