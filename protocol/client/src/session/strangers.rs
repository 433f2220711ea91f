//! Sparing the holders that have nothing to do with a mapping which goes on losing stores.
//!
//! Once a file's opener has ended, any holder may have inherited its mapping, and so each loss would fail every unlock
//! (see `dropped_changes`). So the processes that have the file mapped or open are looked for. That must be done as a lock
//! is taken, since a holder may unmap the file before it unlocks. If they cannot be seen, nobody is spared.

use std::time::Duration;

use larkfs_meta::LockOwner;

use super::Session;
use super::holders::Unseen;
use crate::files::{Clearance, File, Holder};

/// A search slows the lock down, so there is none for a mapping that has lost nothing for this long.
const RECENT: Duration = Duration::from_secs(60);
/// The search may wait for a program, which may be waiting for this node.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);

impl Session {
    /// Only while the owner has no earlier stores to be told of: it is waiting for its first lock, or for an error.
    pub async fn clear_of_failing_mappings(&self, file: &File, owner: LockOwner) {
        let (kernel, now) = (&self.0.kernel, self.host().now());
        let has_lost_its_opener = |other: &File| {
            let handles = self.0.files.handles_of(other).into_iter().filter(|it| it.writable);
            handles.filter_map(|it| it.opener).any(|it| kernel.lineage(it).is_none())
        };
        for other in self.0.files.all() {
            let is_failing = other.stores_dropped_time.get().is_some_and(|time| now < time + RECENT);
            if !is_failing || other.ino == file.ino || !has_lost_its_opener(&other) {
                continue;
            }
            let Some(holder) = file.locks.borrow().of(owner).map(|it| it.holder) else { return };
            let moment = self.0.files.new_handle().0;
            let Ok(users) = self.host().timeout(SEARCH_TIME_MAX, kernel.users_of(other.ino)).await else {
                return;
            };
            let users = users.map(|all| Vec::from_iter(all.into_iter().filter(|&it| !kernel.is_own(it))));
            if let Some(users) = users.filter(|users| !self.any_works_for(users.iter().copied(), holder))
                && let Some(holding) = file.locks.borrow_mut().of_mut(owner).filter(|it| it.holder == holder)
            {
                holding.clearances.retain(|&ino, _| self.0.files.file(ino).is_some());
                holding.clearances.insert(other.ino, Clearance { moment, users });
            }
        }
    }

    /// Since the search, the file may have been opened anew, and its descriptor or the lock's may have been sent.
    pub(super) fn is_still_clear(&self, holder: Holder, mapped: &File, clearance: &Clearance) -> bool {
        let kernel = &self.0.kernel;
        let living = clearance.users.iter().copied().filter(|&it| kernel.process_of(it).is_some());
        mapped.opened_for_writing_at.get() < clearance.moment
            && !self.any_works_for(living, holder)
            && !kernel.may_use_pages(holder.locker, mapped.ino)
    }

    fn any_works_for(&self, mut processes: impl Iterator<Item = u32>, holder: Holder) -> bool {
        processes.any(|it| self.thread_acts_for(it, false, &[holder], Unseen::MayHold))
    }
}
