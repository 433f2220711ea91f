//! The keeper of a simulated mount.
//!
//! A real one acts while its node is paused. This one may pause with the node, so instead each thread lets it catch up
//! before doing anything else. Its sweep takes no time.
//!
//! A simulated process runs its destructors as it dies. What they tell the keeper is ignored.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Bytes, Instant};
use larkfs_vfs::{Cached, DiskJob, Keeper, Kernel, Note, NoteId, SystemCall};

use crate::linux::Linux;

#[derive(Default)]
pub(crate) struct KeeperState {
    /// `None` during a lapse.
    deadline: Cell<Option<Instant>>,
    lapses: Cell<u64>,
    recovered: Cell<u64>,
    is_bar_refused: Cell<bool>,
    notes: RefCell<BTreeMap<NoteId, Note>>,
    notes_written: Cell<usize>,
}

impl Linux {
    /// Whether fanotify takes the keeper's mark.
    pub fn allow_bar(&self, allows: bool) {
        self.keeper.is_bar_refused.set(!allows);
    }

    pub(crate) fn lapse_now(&self) {
        self.set_deadline(self.host.now());
        self.lapse_if_due();
    }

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
        let is_ahead = deadline > self.host.now() && !self.is_node_dead();
        self.keeper.deadline.update(|old| (old.is_some() || is_ahead).then_some(deadline));
    }

    fn lapses(&self) -> u64 {
        self.lapse_if_due();
        self.keeper.lapses.get()
    }

    fn sweep_time(&self, _: Cached) -> Duration {
        Duration::ZERO
    }

    fn count_descendants(&self, _: Vec<Vec<u32>>) -> DiskJob<Vec<u32>> {
        Box::new(|| None)
    }

    fn spill(&self, bytes: Bytes) -> DiskJob<DiskJob<Bytes>> {
        Box::new(|| Some(Box::new(|| Some(bytes))))
    }

    fn note_recovery(&self, lapses: u64) {
        self.keeper.recovered.set(lapses);
    }

    fn is_barred(&self) -> bool {
        self.keeper.recovered.get() != self.lapses() && !self.keeper.is_bar_refused.get()
    }

    fn is_holding_copies(&self) -> bool {
        self.is_barred()
    }

    fn allows_timeouts(&self) -> bool {
        true
    }

    fn write(&self, note: &Note) -> Option<NoteId> {
        let id = NoteId(self.keeper.notes_written.replace(self.keeper.notes_written.get() + 1));
        (!self.is_node_dead()).then(|| self.keeper.notes.borrow_mut().insert(id, note.clone())).map(|_| id)
    }

    fn erase(&self, note: NoteId) {
        if !self.is_node_dead() {
            self.keeper.notes.borrow_mut().remove(&note);
        }
    }

    /// They get new numbers, so that nothing of the dead process can erase them.
    fn inherited(&self) -> Option<Vec<(NoteId, Note)>> {
        let notes = (self.deaths.get() > 0).then(|| self.keeper.notes.take())?;
        notes.into_values().map(|note| Some((self.write(&note)?, note))).collect()
    }
}
