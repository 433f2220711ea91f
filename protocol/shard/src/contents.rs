//! When each file's contents last changed, which is what fences a late write.
//!
//! An inode's version would not do by itself: it also rises with `chmod` and `rename`, and those overtake no write.

use std::ops::Range;
use std::time::Duration;

use larkfs_base::codec::Since;
use larkfs_base::{Epoch, Ino, LeaseId, Level, NodeId, Timestamp};
use larkfs_meta::{Attr, Basis, Refusal, Token, WriteMode};
use serde::{Deserialize, Serialize};

use crate::overwrites::{END_OF_FILE, Made, Overwrites, Search};
use crate::{Draft, State, keys};

/// A file has none until its contents first change.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The inode's version after the last change of its bytes or its size.
    version: u64,
    /// The same, for the last change that did more than append.
    generation: u64,
    /// The same, for the last change that left it empty.
    emptying: u64,
    /// See [`Query::NoteSlow`](larkfs_meta::Query::NoteSlow).
    sweep_time: Duration,
    #[serde(with = "Since::<7>")]
    overwrites: Overwrites,
    /// If the last change was a step of a [reversion](Draft::revert): to which snapshot, and up to where.
    #[serde(with = "Since::<7>")]
    reverted_to: Option<(Epoch, u64)>,
    #[serde(with = "Since::<8>")]
    early_read: Option<EarlyRead>,
    #[serde(with = "Since::<9>")]
    restored_at: u64,
}

/// The last read that was let at a file while another node may have had unsaved writes to it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EarlyRead {
    pub time: Timestamp,
    /// The file's writers whose leases had ended. All their writes came before the read.
    pub absentees: Vec<LeaseId>,
}

impl State<'_> {
    fn contents(self, ino: Ino) -> Contents {
        self.get(keys::contents(ino)).unwrap_or_default()
    }

    pub fn early_read(self, ino: Ino) -> Option<EarlyRead> {
        self.contents(ino).early_read
    }

    pub fn check_basis(self, ino: Ino, basis: Basis) -> Result<(), Refusal> {
        let changed_at = match basis.mode {
            WriteMode::Append => self.contents(ino).generation,
            WriteMode::Write => self.contents(ino).version,
        };
        (changed_at <= basis.version).then_some(()).ok_or(Refusal::Overtaken)
    }

    /// For writes that are known to be overtaken. Their bytes can be checked only if the changes were recorded for them.
    pub fn check_is_rival(self, ino: Ino, writer: NodeId) -> Result<(), Refusal> {
        self.overwrites(ino).has_rival(writer).then_some(()).ok_or(Refusal::Overtaken)
    }

    pub(crate) fn overwrites(self, ino: Ino) -> Overwrites {
        self.contents(ino).overwrites
    }

    /// See [`Query::Overwritten`](larkfs_meta::Query::Overwritten).
    pub fn overwritten(self, ino: Ino, writer: NodeId, since: u64, within: &[Range<u64>]) -> Vec<Range<u64>> {
        let mut search = Search::new(self, ino, writer).without_joined_holes();
        let changed = within.iter().flat_map(|range| search.changed(self, since, range));
        // A store past the end is left out anyway, and its neighbours must not go with it.
        let size = self.attr(ino).map_or(0, |attr| attr.size);
        let written = changed.filter(|(range, made)| *made != Made::Merged && range.start < size);
        written.map(|(range, _)| range.start..range.end.min(size)).collect()
    }

    /// The version that a write to `bytes`, or with `None` an append, must follow if it is not to count as overtaken.
    pub fn version_to_follow(self, ino: Ino, writer: NodeId, bytes: Option<&Range<u64>>) -> u64 {
        self.overwrites(ino).last_change(writer, bytes.unwrap_or(&END_OF_FILE))
    }

    pub(crate) fn was_emptied_after(self, ino: Ino, version: u64) -> bool {
        self.contents(ino).emptying > version
    }

    pub(crate) fn reverted_to(self, ino: Ino, snapshot: Epoch) -> Option<u64> {
        self.contents(ino).reverted_to.and_then(|(from, offset)| (from == snapshot).then_some(offset))
    }

    /// See [`Found::RestoredAt`](larkfs_meta::Found::RestoredAt).
    pub fn restored_at(self, ino: Ino) -> u64 {
        self.contents(ino).restored_at
    }

    pub fn sweep_time(self, ino: Ino) -> Duration {
        self.contents(ino).sweep_time
    }

    /// Every lease that has been taken off the roll was given back, or had ended at least so long ago.
    pub fn quiet_time(self) -> Duration {
        self.get(keys::quiet_time()).unwrap_or_default()
    }
}

impl Draft<'_> {
    /// `attr` is the inode as the change leaves it, and `ranges` are what it has replaced.
    pub(crate) fn note_new_contents(
        &mut self,
        attr: &Attr,
        mode: WriteMode,
        ranges: Vec<(Range<u64>, Made)>,
    ) {
        let mut before = self.state().contents(attr.ino);
        if let Some(writer) = self.writer {
            let listed = self.state().marks(attr.ino).map(|lease| lease.node);
            before.overwrites.add(writer, attr.version, ranges, listed);
        }
        let generation = if mode == WriteMode::Write { attr.version } else { before.generation };
        let emptying = if attr.size == 0 { attr.version } else { before.emptying };
        self.put(
            keys::contents(attr.ino),
            &Contents { version: attr.version, generation, emptying, reverted_to: None, ..before },
        );
        self.effects.falsified.insert(Token::Map(attr.ino));
    }

    pub(crate) fn note_reverted_to(&mut self, ino: Ino, snapshot: Epoch, offset: u64) {
        let contents = Contents { reverted_to: Some((snapshot, offset)), ..self.state().contents(ino) };
        self.put(keys::contents(ino), &contents);
    }

    /// A restore has replaced the file's contents, or taken its name.
    pub fn note_restored(&mut self, ino: Ino) {
        if larkfs_base::planted("restores-leave-no-record") {
            return;
        }
        if let (true, Ok(attr)) = (self.level >= Level(9), self.state().attr(ino)) {
            self.put(
                keys::contents(ino),
                &Contents { restored_at: attr.version, ..self.state().contents(ino) },
            );
        }
    }

    /// An absent node is losing its place on the file's list, and may yet return with writes.
    pub(crate) fn keep_rival(&mut self, ino: Ino, node: NodeId) {
        if let (Some(_), Ok(attr)) = (self.writer, self.state().attr(ino)) {
            let mut contents = self.state().contents(ino);
            contents.overwrites.add_rival(node, attr.version + 1);
            self.put(keys::contents(ino), &contents);
        }
    }

    /// For the node's own truncation, which holds its dirty pages back. After an absence they count as overtaken by it, so their
    /// bytes must be checked. If the node is listed and no rival yet, nobody else has changed the file behind its back.
    pub fn expect_late_stores(&mut self, ino: Ino, node: NodeId) {
        if self.state().marks(ino).any(|lease| lease.node == node) {
            self.keep_rival(ino, node);
        }
    }

    /// The node has no unsaved writes to the file.
    pub(crate) fn forget_rival(&mut self, ino: Ino, node: NodeId) {
        let mut contents = self.state().contents(ino);
        if contents.overwrites.forget(node) {
            self.put(keys::contents(ino), &contents);
        }
    }

    /// For a [parting commit](larkfs_meta::Handover::Part), which must not wait for any pages to go.
    pub fn spare_pages(&mut self, ino: Ino) {
        self.effects.falsified.remove(&Token::Map(ino));
    }

    pub fn set_quiet_time(&mut self, time: Duration) {
        if time != self.state().quiet_time() {
            self.put(keys::quiet_time(), &time);
        }
    }

    pub fn note_early_read(&mut self, ino: Ino, read: EarlyRead) {
        if self.state().attr(ino).is_ok() {
            self.put(keys::contents(ino), &Contents { early_read: Some(read), ..self.state().contents(ino) });
        }
    }

    pub fn raise_sweep_time(&mut self, ino: Ino, time: Duration) {
        let before = self.state().contents(ino);
        if self.state().attr(ino).is_ok() && time > before.sweep_time {
            self.put(keys::contents(ino), &Contents { sweep_time: time, ..before });
        }
    }
}
