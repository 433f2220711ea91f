//! The times that a save gives its file.
//!
//! The writer's machine has shown the time of the last `write` since that returned, so the save should keep it. But other
//! machines see the old version until the save. If one has looked at that since the `write`, the change time must be later,
//! or an incremental backup would miss the save. If one has read its bytes, so must the modification time, or `make` would.
//!
//! The manager sees the uses that need a query. It hears of the others as it recalls their tokens. Either machine
//! may be gone by the time of the save, so a read that does not wait for a writer is first recorded in the shard, as an
//! [`EarlyRead`]. Until then, an absent writer's file gets no token by which it could be read without asking.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId, Level, NodeId, Recent, Timestamp};
use larkfs_host::Host;
use larkfs_meta::{LastUse, Redirect, Submit, Token};
use larkfs_shard::{Draft, EarlyRead, State};

use crate::Manager;

/// If a request seems to have taken longer, the two machines' clocks disagree.
const REQUEST_SECONDS_MAX: u64 = 20;
/// After this long, a reader may have left the roll.
const STAY_ON_ROLL_MIN: Duration = Duration::from_secs(60);

/// When files were last used, and by whom.
pub(crate) struct Uses {
    files: RefCell<Recent<Ino, FileUses>>,
    /// Any file may have been looked at until then.
    unknown_until: Cell<Timestamp>,
    term_began: Instant,
}

#[derive(Clone, Copy, Default)]
struct FileUses {
    looks: Latest,
    reads: Latest,
    /// The last modification time that was not its write's. A write that was made before it must not take it back.
    postdated: Timestamp,
}

/// Enough to tell the latest time of all nodes but any one.
#[derive(Clone, Copy, Default)]
struct Latest {
    time: Timestamp,
    node: Option<NodeId>,
    time_of_others: Timestamp,
}

impl Latest {
    fn note(&mut self, node: NodeId, time: Timestamp) {
        if time > self.time {
            *self = Latest { time, node: Some(node), time_of_others: self.except(node) };
        } else if self.node != Some(node) {
            self.time_of_others = self.time_of_others.max(time);
        }
    }

    fn except(&self, node: NodeId) -> Timestamp {
        if self.node == Some(node) { self.time_of_others } else { self.time }
    }
}

impl Uses {
    pub fn new(host: &Host) -> Uses {
        Uses {
            files: RefCell::default(),
            unknown_until: Cell::new(host.wall_clock()),
            term_began: host.now(),
        }
    }

    pub fn note(&self, ino: Ino, node: NodeId, LastUse { looked, read }: LastUse) {
        self.update(ino, |uses| {
            uses.looks.note(node, looked);
            uses.reads.note(node, read);
        });
    }

    fn update(&self, ino: Ino, change: impl FnOnce(&mut FileUses)) {
        let mut files = self.files.borrow_mut();
        let mut uses = files.get(&ino).unwrap_or_default();
        change(&mut uses);
        files.insert_and_forget(ino, uses, |forgotten| self.note_unknown(forgotten.looks.time));
    }

    pub fn note_look(&self, ino: Ino, node: NodeId, looked: Timestamp) {
        self.note(ino, node, LastUse { looked, read: Timestamp::default() });
    }

    /// Takes what a recall's answer says of uses out of `kept`. A node that says nothing may have looked until `now`.
    pub fn note_recall(&self, node: NodeId, recalled: &[Token], kept: &mut Vec<Token>, now: Timestamp) {
        let mut unheard =
            BTreeSet::from_iter(recalled.iter().filter(|it| matches!(it, Token::Inode(_))).map(Token::ino));
        kept.retain(|token| {
            let Token::Spent(ino, last_use) = *token else { return true };
            if unheard.remove(&ino) {
                self.note(ino, node, last_use);
            }
            false
        });
        unheard.into_iter().for_each(|ino| self.note_look(ino, node, now));
    }

    pub fn note_unknown(&self, until: Timestamp) {
        self.unknown_until.update(|known| known.max(until));
    }
}

pub(crate) struct Dates {
    pub mtime: Timestamp,
    pub ctime: Timestamp,
}

impl Manager {
    /// For a save whose last write was made at `written`. The file's tokens must be back.
    pub(crate) fn date_save(&self, state: State<'_>, submit: &Submit, ino: Ino, written: Timestamp) -> Dates {
        let (uses, writer) = (self.uses.files.borrow().get(&ino).unwrap_or_default(), submit.lease.node);
        let was_read = uses.reads.except(writer).max(uses.postdated) > written
            || state.early_read(ino).is_some_and(|read| read.time > written);
        let was_seen = was_read || uses.looks.except(writer).max(self.uses.unknown_until.get()) > written;
        let present = self.present_for(submit).max(written);
        if was_read {
            self.uses.update(ino, |uses| uses.postdated = present);
        }
        let date = |is_late| if is_late { present } else { written };
        Dates { mtime: date(was_read), ctime: date(was_seen) }
    }

    /// Before a read is answered. `has_waited` says that the holders of writers' tokens have saved for it.
    pub(crate) async fn note_read(
        &self,
        ino: Ino,
        reader: LeaseId,
        has_waited: bool,
    ) -> Result<(), Redirect> {
        let time = self.host().wall_clock();
        self.uses.note(ino, reader.node, LastUse { looked: time, read: time });
        let is_early = |state: State<'_>| {
            self.is_first_read_due(state, ino, reader.node)
                || !has_waited && state.marks(ino).any(|it| it.node != reader.node)
        };
        if !self.view.map().allows(Level(8)) || !self.applied(is_early).await {
            return Ok(());
        }
        let note = |draft: &mut Draft<'_>| {
            let absentees = self.absent_writers(draft.state(), ino, reader.node);
            draft.note_early_read(ino, EarlyRead { time: self.host().wall_clock(), absentees })
        };
        self.record(note).await
    }

    /// Whether the node's read would be the first since one of the file's writers has gone.
    pub(crate) fn is_first_read_due(&self, state: State<'_>, ino: Ino, reader: NodeId) -> bool {
        let is_recorded = |writer| state.early_read(ino).is_some_and(|read| read.absentees.contains(writer));
        self.view.map().allows(Level(8)) && !self.absent_writers(state, ino, reader).iter().all(is_recorded)
    }

    fn absent_writers(&self, state: State<'_>, ino: Ino, reader: NodeId) -> Vec<LeaseId> {
        let is_absent = |&lease: &LeaseId| !state.is_on_roll(lease) || self.view.has_expired(lease);
        state.marks(ino).filter(|it| it.node != reader).filter(is_absent).collect()
    }

    /// Who has read a file under an earlier manager is known only to the readers.
    pub(crate) async fn hear_earlier_readers(self: &Rc<Self>, submit: &Submit, ino: Ino, written: Timestamp) {
        let age = self.present_for(submit).since(written);
        let is_from_earlier_term = age > self.host().now() - self.uses.term_began;
        if is_from_earlier_term {
            self.await_roll_call_for(ino).await;
            let mut readers = self.audience(Token::Inode(ino), submit.lease).await;
            if age >= STAY_ON_ROLL_MIN {
                let map = self.view.map();
                let leases = map.members.keys().filter_map(|&node| map.lease_of(node));
                let others = leases.filter(|&it| it != submit.lease && map.is_live(it));
                readers.extend(others.map(|lease| (lease, vec![Token::Inode(ino)])));
            }
            // It has had no token of the file, and any read that it has asked for beside this writer is on record.
            readers.retain(|it, _| self.roll_called.get() || !self.former_resident.is(it.node));
            self.recall(readers).await;
        }
    }

    /// Only this machine's clock can tell how long the request was on its way.
    fn present_for(&self, submit: &Submit) -> Timestamp {
        let now = self.host().wall_clock();
        if now.since(submit.now).as_secs() < REQUEST_SECONDS_MAX { now.max(submit.now) } else { submit.now }
    }
}
