//! Reading an older release's store without changing it, and copying it with other keys and values. These calls block.
//!
//! Terms, votes, indexes and the disk's stamp stay as they are, so to its groups a rewritten replica is the same replica.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use larkfs_base::Bytes;
use larkfs_base::codec::Malformed;
use larkfs_host::disk::Disk;

use super::database::{Checkpoint, Database, SavedTable, Summary, View};
use super::log::{Head, LogChanges, Record};
use super::recovery::{self, DATABASE, Recovered};
use super::table::{Index, with_pairs};
use super::unwritten::Unwritten;
use super::wal::Cut;
use super::{Entry, OpenError, Payload, Position, Step};
use crate::batch::Packed;
use crate::{Batch, RaftGroup, Stamps};

const DRAFT: &str = "raft.db.rewritten";
const DAMAGED: &str = "raft.db.damaged";
const BYTES_PER_COMMIT: usize = 8 * larkfs_base::MIB;

/// Gives the writes that stand for a batch. It can see the group's old rows, before that batch and after it. A piece of a
/// table comes as a batch that changes nothing.
pub type Rewriter<'a> = &'a dyn Fn(RaftGroup, Batch, [Rows; 2]) -> Result<Batch, OpenError>;

#[derive(Clone, Copy)]
pub struct Rows<'a> {
    unsaved: [&'a Index; 2],
    saved: Option<&'a SavedTable>,
}

impl Rows<'_> {
    /// The values of all keys that begin like this.
    pub fn under(self, prefix: &[u8]) -> Result<Vec<Bytes>, OpenError> {
        Ok(with_pairs(self.unsaved, self.saved, (Bound::Included(prefix), Bound::Unbounded), |pairs| {
            pairs.take_while(|(key, _)| key.starts_with(prefix)).map(|(_, value)| value).collect()
        })?)
    }

    /// Empty at the end.
    fn piece_after(self, last: &Batch) -> Result<Batch, OpenError> {
        let start = last.iter().last().map_or(Bound::Unbounded, |(key, _)| Bound::Excluded(key));
        Ok(with_pairs(self.unsaved, self.saved, (start, Bound::Unbounded), |pairs| {
            let (mut piece, mut bytes) = (Batch::default(), 0);
            while bytes < BYTES_PER_COMMIT
                && let Some((key, value)) = pairs.next()
            {
                bytes += key.len() + value.len();
                piece.put(key, value.into());
            }
            piece
        })?)
    }
}

pub struct OldStorage {
    view: View,
    summary: Summary,
    logs: BTreeMap<RaftGroup, OldLog>,
}

#[derive(Default)]
struct OldLog {
    /// Its base is the last applied entry.
    head: Head,
    /// Written over the saved table.
    initial: Packed,
    unapplied: Vec<Entry>,
}

impl OldStorage {
    /// Verifies every page and frame. `None` if the disk has no database.
    pub fn read(disk: &dyn Disk) -> Result<Option<OldStorage>, OpenError> {
        if !disk.list()?.iter().any(|name| name == DATABASE) {
            return Ok(None);
        }
        let Recovered { checkpoint, records, tail, .. } = recovery::recover(&Unwritten(disk), true)?;
        let (mut logs, stamps) = (BTreeMap::new(), Stamps::default());
        for (group, head, entries) in checkpoint.logs {
            logs.insert(group, OldLog::load(head, entries).ok_or(Malformed("Raft log"))?);
        }
        for record in [Record::Seen(checkpoint.summary.seen)].into_iter().chain(records) {
            match record {
                Record::Group(group, step) => logs.entry(group).or_default().take(step)?,
                Record::Seen(seen) => seen.into_iter().for_each(|(of, stamp)| stamps.observe(of, stamp)),
                Record::Lead(_) => return Err(Malformed("log of an older release").into()),
            }
        }
        // Like any checkpoint, the copy makes all of the write-ahead log dead.
        let cut = Cut { second_file: !tail.next.second_file, ..tail.next };
        Ok(Some(OldStorage {
            view: checkpoint.view,
            summary: Summary { cut, seen: stamps.all(), lead: 0 },
            logs,
        }))
    }

    /// Shows `rewriter` every row and every entry, and writes nothing.
    pub fn rehearse(self, rewriter: Rewriter) -> Result<(), OpenError> {
        self.convert(rewriter, |_| Ok(()))
    }

    /// Durably makes a copy, which counts only after [`OldStorage::replace`].
    pub fn rewrite(self, disk: &dyn Disk, rewriter: Rewriter) -> Result<(), OpenError> {
        let file = disk.open(DRAFT)?;
        let written = file.set_size(0).map_err(OpenError::from).and_then(|()| {
            let copy = Database::open(file, false)?;
            self.convert(rewriter, |checkpoint| Ok(copy.save(checkpoint).map(drop)?))
        });
        if written.is_err() {
            disk.remove(DRAFT)?;
        }
        written.and(Ok(disk.sync_names()?))
    }

    /// Puts the copy, if there is one, in the old database's place.
    pub fn replace(disk: &dyn Disk) -> io::Result<()> {
        if !disk.list()?.iter().any(|name| name == DRAFT) {
            return Ok(());
        }
        disk.rename(DRAFT, DATABASE).and_then(|()| disk.sync_names())
    }

    /// Keeps a damaged database under a name that nothing opens. The node then fetches its metadata from the others.
    pub fn give_up(disk: &dyn Disk) -> io::Result<()> {
        let names = disk.list()?;
        if names.iter().any(|name| name == DRAFT) {
            disk.remove(DRAFT)?;
        }
        if names.iter().any(|name| name == DATABASE) {
            disk.rename(DATABASE, DAMAGED)?;
        }
        disk.sync_names()
    }

    fn convert(
        self,
        rewriter: Rewriter,
        save: impl Fn(&Checkpoint) -> Result<(), OpenError>,
    ) -> Result<(), OpenError> {
        let OldStorage { view, summary, logs } = self;
        let mut copy = Checkpoint { summary, logs: Vec::new(), writes: Vec::new(), dead_tables: Vec::new() };
        let (none, mut unsaved_bytes) = (Index::new(), 0);
        for (group, OldLog { head, initial, mut unapplied }) in logs {
            let saved = head.table.map(|id| view.table(id)).transpose()?.flatten();
            let (saved, mut written) = (saved.as_deref(), Index::from_iter(initial.owned_writes()));
            let table = Rows { unsaved: [&none, &written], saved };
            let mut piece = table.piece_after(&Batch::default())?;
            while let Some(id) = head.table.filter(|_| !piece.is_empty()) {
                let next = table.piece_after(&piece)?;
                let rows = rewriter(group, std::mem::replace(&mut piece, next), [table; 2])?.pack();
                unsaved_bytes += rows.bytes().len();
                copy.writes.push((id, vec![rows]));
                if unsaved_bytes >= BYTES_PER_COMMIT {
                    save(&copy)?;
                    (copy.writes, copy.logs, unsaved_bytes) = Default::default();
                }
            }
            for entry in &mut unapplied {
                let Payload::Batch(bytes) = &mut entry.payload else { continue };
                let batch = Packed::try_from(bytes.clone())?;
                let index = Index::from_iter(batch.owned_writes());
                let rows = [&none, &index].map(|last| Rows { unsaved: [last, &written], saved });
                *bytes = rewriter(group, batch.unpack(), rows)?.pack().bytes().clone();
                written.extend(index);
            }
            copy.logs.push((group, LogChanges { after: head.base.index, head, entries: unapplied }));
        }
        save(&copy)
    }
}

impl OldLog {
    /// Applied entries are left out, since the rows that they met are gone. A replica that lacks them gets a snapshot.
    fn load(mut head: Head, mut entries: Vec<Entry>) -> Option<OldLog> {
        if head.applied > head.base.index {
            let applied = usize::try_from(head.applied - head.base.index).ok()?;
            head.base = Position { term: entries.get(applied - 1)?.term, index: head.applied };
            entries.drain(..applied);
        }
        Some(OldLog { head, initial: Packed::default(), unapplied: entries })
    }

    fn take(&mut self, step: Step) -> Result<(), Malformed> {
        self.head.take(&step);
        match step {
            Step::Append { after, entries, .. } => {
                let kept = after.checked_sub(self.head.base.index).map(|kept| kept as usize);
                let kept = kept.filter(|&kept| kept <= self.unapplied.len());
                self.unapplied.splice(kept.ok_or(Malformed("append to a Raft log"))?.., entries);
            }
            Step::Install { initial, .. } => (self.initial, self.unapplied) = (initial, Vec::new()),
            Step::Drop { .. } => (self.initial, self.unapplied) = Default::default(),
        }
        Ok(())
    }
}
