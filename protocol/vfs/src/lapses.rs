//! The **deadline**: the instant, shortly before the lease ends, at which the keeper empties the kernel's caches.
//!
//! No timeout runs past it, and no page is filled after it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_map::View;

use crate::ids::Vnode;
use crate::keeper::Keeper;
use crate::notes::{Note, Noted, Notes};
use crate::vfs::Vfs;
use crate::vnodes::Place;

/// The time that the keeper has for its work.
pub(crate) const MARGIN: Duration = Duration::from_millis(500);
const NOTED_NAME_BYTES_MAX: usize = 80;

type NotedVnodes = RefCell<BTreeMap<Vnode, Noted>>;

pub(crate) struct Lapses {
    pub view: View,
    pub keeper: Rc<dyn Keeper>,
    pub notes: Notes,
    /// The deadline that the keeper was last given.
    told: Cell<Option<Instant>>,
    is_suspended: Cell<bool>,
    timed: NotedVnodes,
    named: NotedVnodes,
    lent: NotedVnodes,
}

impl Lapses {
    pub fn new(view: &View, keeper: Rc<dyn Keeper>) -> Lapses {
        let (told, is_suspended, timed, named, lent) = Default::default();
        Lapses {
            view: view.clone(),
            notes: Notes(keeper.clone()),
            keeper,
            told,
            is_suspended,
            timed,
            named,
            lent,
        }
    }

    /// `None` if it has passed. The keeper knows of the result.
    pub fn deadline(&self) -> Option<Instant> {
        let (now, lease) = (self.view.host().now(), self.view.lease().filter(|_| !self.is_suspended.get()));
        let deadline =
            lease.and_then(|lease| Some(now + (lease.valid_until.max(now) - now).checked_sub(MARGIN)?));
        if self.told.replace(deadline) != deadline {
            self.keeper.set_deadline(deadline.unwrap_or(now));
        }
        deadline
    }

    /// Changes at each lapse.
    pub fn count(&self) -> u64 {
        self.view.lease().map_or(0, |lease| lease.id.epoch + self.keeper.lapses())
    }

    /// False while nobody would shut the gates for a node that is silent.
    pub fn allows_timeouts(&self) -> bool {
        self.keeper.allows_timeouts()
    }

    /// False if there is no room to record it.
    pub fn note_timed(&self, vnode: Vnode, is_timed: bool) -> bool {
        self.set_noted(&self.timed, vnode, is_timed.then_some(Note::Timed(vnode)))
    }

    /// False if there is no room to record it.
    pub fn note_named(&self, vnode: Vnode, is_named: bool) -> bool {
        self.set_noted(&self.named, vnode, is_named.then_some(Note::Named(vnode)))
    }

    /// It lasts until [`Lapses::note_named`] ends it.
    pub fn note_directory(&self, vnode: Vnode, place: &Place, used: u64) {
        let name =
            Some(place.name.as_bytes()).filter(|it| it.len() <= NOTED_NAME_BYTES_MAX).unwrap_or_default();
        let note = Note::Directory { vnode, parent: place.dir, name: name.to_vec(), used };
        self.named.borrow_mut().extend(self.notes.write(&note).map(|noted| (vnode, noted)));
    }

    pub fn note_lent(&self, file: Vnode, place: Option<&Place>) {
        match place.and_then(|it| self.notes.write(&Note::Lent(file, it.to_note()))) {
            Some(noted) => self.lent.borrow_mut().insert(file, noted),
            None => self.lent.borrow_mut().remove(&file),
        };
    }

    fn set_noted(&self, noted: &NotedVnodes, vnode: Vnode, note: Option<Note>) -> bool {
        match (noted.borrow_mut().entry(vnode), note) {
            (Entry::Vacant(entry), Some(note)) => {
                return self.notes.write(&note).map(|it| entry.insert(it)).is_some();
            }
            (Entry::Occupied(entry), None) => drop(entry.remove()),
            _ => {}
        }
        true
    }

    /// Waits out a lapse.
    pub async fn in_time(&self) -> Instant {
        self.view.lease_changed().wait_for(|| self.deadline()).await
    }
}

impl Vfs {
    /// While the mount is suspended, as for a sleep or a stop, it is in a lapse whatever its lease.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.lapses.is_suspended.set(is_suspended);
        self.lapses.deadline();
        self.lapses.view.lease_changed().notify();
    }
}
