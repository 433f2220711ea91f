//! A save that a descriptor can still go on with.
//!
//! A restore leaves such a file alone, but it cannot ask a node that is away. So it leaves a record, and under each new lease
//! the node looks at that before it commits any more (`writer/restored.rs`).

use std::cell::Cell;

use larkfs_base::{Ino, LeaseId};

use crate::Note;
use crate::notes::Notes;

pub(crate) struct OpenSave {
    ino: Ino,
    /// A version of the file from the save's beginning.
    since: Cell<Option<u64>>,
    /// No restore has passed this node over while it had this lease, or before.
    sure_under: Cell<Option<LeaseId>>,
    note: Notes,
}

impl OpenSave {
    pub fn new(ino: Ino, note: Notes) -> OpenSave {
        OpenSave { ino, since: Cell::new(None), sure_under: Cell::new(None), note }
    }

    /// Does nothing if it has begun already. `lease` is the one under which the file had that version, if that is known.
    pub fn begin(&self, version: u64, lease: Option<LeaseId>) {
        if self.since.get().is_none() {
            self.since.set(Some(version));
            self.sure_under.set(lease);
            self.note.set(Some(Note::Saving { ino: self.ino, since: version }));
        }
    }

    pub fn end(&self) {
        if self.since.take().is_some() {
            self.note.set(None);
        }
    }

    pub fn is_unsure_under(&self, lease: LeaseId) -> bool {
        self.since.get().is_some() && self.sure_under.get() != Some(lease)
    }

    pub fn began_before(&self, version: u64) -> bool {
        self.since.get().is_some_and(|since| since < version)
    }

    pub fn note_sure(&self, lease: LeaseId) {
        self.sure_under.set(Some(lease));
    }
}
