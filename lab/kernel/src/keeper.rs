//! The keeper of a simulated mount.
//!
//! A real one acts while its node is paused. This one pauses with the node, so instead each thread lets it catch up
//! before doing anything else. Its sweep takes no time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Bytes, Instant};
use larkfs_vfs::{DiskJob, Keeper, Kernel, Note, NoteId, SystemCall};

use crate::linux::Linux;

#[derive(Default)]
pub(crate) struct KeeperState {
    /// `None` during a lapse.
    deadline: Cell<Option<Instant>>,
    lapses: Cell<u64>,
    recovered: Cell<u64>,
    notes: RefCell<BTreeMap<NoteId, Note>>,
}

impl Linux {
    pub(crate) fn lapse_if_due(&self) {
        if self.keeper.deadline.get().is_none_or(|deadline| self.host.now() < deadline) {
            return;
        }
        self.keeper.deadline.set(None);
        self.keeper.lapses.update(|lapses| lapses + 1);
        let sweeper = self.thread(0, SystemCall::Other, None);
        for note in self.keeper.notes.borrow().values() {
            match note {
                Note::Timed(vnode) => _ = self.expire(*vnode),
                Note::Open(open) => _ = self.inode(open.vnode).inspect(|inode| sweeper.sweep(inode)),
                _ => {}
            }
        }
    }
}

impl Keeper for Linux {
    fn set_deadline(&self, deadline: Instant) {
        self.lapse_if_due();
        self.keeper.deadline.update(|old| (old.is_some() || deadline > self.host.now()).then_some(deadline));
    }

    fn lapses(&self) -> u64 {
        self.lapse_if_due();
        self.keeper.lapses.get()
    }

    fn sweep_time(&self, _: u64) -> Duration {
        Duration::ZERO
    }

    fn spill(&self, bytes: Bytes) -> DiskJob<DiskJob<Bytes>> {
        Box::new(|| Some(Box::new(|| Some(bytes))))
    }

    fn note_recovery(&self, lapses: u64) {
        self.keeper.recovered.set(lapses);
    }

    fn is_barred(&self) -> bool {
        self.keeper.recovered.get() != self.lapses()
    }

    fn allows_timeouts(&self) -> bool {
        true
    }

    fn write(&self, note: &Note) -> Option<NoteId> {
        let mut notes = self.keeper.notes.borrow_mut();
        let id = NoteId(notes.last_key_value().map_or(0, |(last, _)| last.0 + 1));
        notes.insert(id, note.clone());
        Some(id)
    }

    fn erase(&self, note: NoteId) {
        self.keeper.notes.borrow_mut().remove(&note);
    }

    fn inherited(&self) -> Option<Vec<(NoteId, Note)>> {
        None
    }
}
