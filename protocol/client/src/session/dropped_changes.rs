//! Telling a lock's holder, as it unlocks, that changes which were made for it have been dropped.
//!
//! An unlock saves its holder's changes, and reports those that fail then. But a change can have been dropped before, while
//! this lock was valid throughout: for another lock of the same program, or for another program's. Its author may make no
//! other call that could fail. So the loss is noted on the locks that its author acts for, while that can still be looked at.

use std::collections::BTreeSet;

use larkfs_meta::LockOwner;

use super::{Author, Session};
use crate::files::buffer::Batch;
use crate::files::{File, Holding};
use crate::{Error, Handle};

impl Session {
    /// The batches have been taken out of the file's buffer unsaved.
    pub fn note_dropped_batches(&self, file: &File, batches: &[Batch], error: Error) {
        let authors = || batches.iter().flat_map(|batch| &batch.authors);
        if authors().any(|(&author, _)| author == Author::Mappers(file.ino)) {
            self.note_dropped_stores(file);
        }
        // Other errors reach the program's next write too, and a database must be able to unlock as it recovers from them.
        if error == Error::LockLost {
            let origins = authors().flat_map(|(_, origins)| origins);
            self.note_dropped_writes(file, origins.filter_map(|origin| origin.process));
        }
    }

    pub fn note_dropped_stores(&self, file: &File) {
        file.stores_dropped_at.set(self.0.files.new_handle().0);
        let handles = self.0.files.handles_of(file);
        // A database ignores a failed unlock, and would take an older index to mean that its last commits were never made.
        handles.iter().filter(|it| it.shares_memory.get()).for_each(|it| it.has_lost_stores.set(true));
        self.note_dropped_writes(
            file,
            handles.iter().filter(|it| it.writable).filter_map(|it| it.process.get()),
        );
        self.tell_mappers(file);
    }

    /// The locks of `file` itself are left out, since its record of lost writes fails their unlocks.
    pub fn note_dropped_writes(&self, file: &File, processes: impl IntoIterator<Item = u32>) {
        let processes = BTreeSet::from_iter(processes);
        let mut locked = if processes.is_empty() { Vec::new() } else { self.0.files.all() };
        locked.retain(|other| other.ino != file.ino && !other.locks.borrow().is_empty());
        if locked.is_empty() {
            return;
        }
        let lineages =
            BTreeSet::from_iter(processes.into_iter().filter_map(|it| self.0.kernel.lineage(it)).flatten());
        for other in locked {
            for Holding { holder, is_lost, has_dropped_writes, .. } in other.locks.borrow_mut().all_mut() {
                let mut own =
                    holder.opener.filter(|_| !holder.is_of_process).into_iter().chain([holder.locker]);
                *has_dropped_writes |= !*is_lost && own.any(|it| lineages.contains(&it));
            }
        }
    }

    /// Whether changes of the owner's may have been dropped since it locked, or since this was last asked.
    pub fn take_dropped_changes(&self, file: &File, owner: LockOwner) -> bool {
        let mut locks = file.locks.borrow_mut();
        let Some(holding) = locks.of_mut(owner) else { return false };
        let since = std::mem::replace(&mut holding.told_until, self.0.files.new_handle().0);
        let (is_noted, is_lost, holder) =
            (std::mem::take(&mut holding.has_dropped_writes), holding.is_lost, holding.holder);
        drop(locks);
        // A holder may also have inherited a mapping, or been sent its descriptor.
        let has_lost_stores = |other: &File| {
            other.stores_dropped_at.get() > since
                && other.ino != file.ino
                && self.may_have_mapped(other.ino, &[holder])
        };
        is_noted || !is_lost && self.0.files.all().iter().any(|other| has_lost_stores(other))
    }

    /// Before a handle is released, as by `munmap`. Stores that have found no room will be dropped once it has gone, and
    /// nothing shows then who may have made them.
    pub fn note_doomed_stores(&self, handle: Handle) {
        let opened = self.0.files.opened(handle).ok().filter(|it| it.writable);
        let Some(file) = opened.as_ref().map(|it| it.file()) else { return };
        let buffer = file.buffer.borrow();
        let are_doomed = buffer.stuck().is_some() && buffer.authors().contains(&Author::Mappers(file.ino));
        drop(buffer);
        if are_doomed {
            self.tell_mappers(file);
        }
    }

    /// The file's handles show who may have stored to it, and they may be gone by the time of the unlock.
    fn tell_mappers(&self, mapped: &File) {
        let may_have_lost = |it: &Holding| {
            !it.is_lost && !it.has_dropped_writes && self.may_have_mapped(mapped.ino, &[it.holder])
        };
        for locked in self.0.files.all().into_iter().filter(|it| it.ino != mapped.ino) {
            let owners = Vec::from_iter(
                locked.locks.borrow().all().filter(|(_, it)| may_have_lost(it)).map(|(owner, _)| owner),
            );
            for owner in owners {
                if let Some(holding) = locked.locks.borrow_mut().of_mut(owner) {
                    holding.has_dropped_writes = true;
                }
            }
        }
    }
}
