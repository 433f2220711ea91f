//! What the client writes down, so that its successor can serve the same programs after a crash.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::LockOwner;
use serde::{Deserialize, Serialize};

use crate::{Handle, Kernel};

/// A new note is written before the one that it replaces is erased, so a successor may find both. The one that is safer to
/// believe is then the greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Note {
    Lock {
        ino: Ino,
        owner: LockOwner,
        is_lost: bool,
        lease: LeaseId,
        has_dropped_writes: bool,
        is_shared: bool,
        range: (u64, u64),
        pid: u32,
        handle: Handle,
        uid: u32,
    },
    /// Every write through it fails.
    Failed { handle: Handle, for_good: bool },
    /// A file that has been opened for writing. The kernel's dirty pages rest on the version `basis`.
    Written { ino: Ino, has_unsaved: bool, is_marked: bool, basis: u64 },
    /// Writes have been dropped that were made under this owner's locks, or that may have been.
    Halted { ino: Ino, owner: LockOwner, stops_all: bool },
    /// One of those who have made a file's unsaved writes. If a file has no such note, any of its writers may have.
    Author { ino: Ino, uid: u32, thread: u32, is_mapper: bool },
    /// Nothing has to follow the file's unsaved writes, or all that has to has been stopped.
    NoAuthor { ino: Ino },
    /// The thread for which this owner holds a [region's lock](larkfs_meta::Lock::on_region).
    Joiner { ino: Ino, owner: LockOwner, thread: u32 },
    /// The file has an [open save](crate::files::OpenSave), which began at this version.
    Saving { ino: Ino, since: u64 },
    /// The thread that has opened this handle for writing, or 0 if that is unknown. Level 8 leaves no such note.
    Opener { handle: Handle, thread: u32 },
}

/// The notes about one thing. They are erased when this is dropped.
pub(crate) struct Notes {
    kernel: Rc<dyn Kernel>,
    kept: RefCell<BTreeMap<Note, Box<dyn Any>>>,
}

impl Notes {
    pub fn new(kernel: &Rc<dyn Kernel>) -> Notes {
        Notes { kernel: kernel.clone(), kept: RefCell::default() }
    }

    /// False if there was no room for some of them.
    pub fn set(&self, notes: impl IntoIterator<Item = Note>) -> bool {
        let (mut old, mut are_whole) = (self.kept.take(), true);
        for note in notes {
            let kept = old.remove(&note).or_else(|| self.kernel.keep(note));
            are_whole &= kept.is_some();
            self.kept.borrow_mut().extend(kept.map(|kept| (note, kept)));
        }
        are_whole
    }
}
