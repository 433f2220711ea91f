//! A disk's last entries, which may have been confirmed although it does not know so.
//!
//! If a leap passes over an entry that the disk knows to be committed, its node waits for an operator. So the commit is
//! saved soon, also in a group that has gone idle. Any later entry may just as well have been on its way at a power cut,
//! and must give way. It is copied to a file first, which no node deletes.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, codec};
use larkfs_host::disk::Disk;
use larkfs_host::{Lane, Task};

use super::Replica;
use crate::RaftGroup;
use crate::storage::{Entry, Payload, Position, Step};
use crate::timeline::Timeline;

/// A commit that no later entry has carried to the disk is saved by itself, after one or two of these.
const COMMIT_SAVING_GAP: Duration = Duration::from_millis(100);
const KEEPING_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Undone {
    /// The latest commit that the write-ahead log has been given.
    pub saved_commit: u64,
    /// A later one, and when it is to be saved.
    unsaved_commit: Option<(u64, Instant)>,
    /// The last entry of the last file that was begun, and the task that writes it.
    keeping: RefCell<Option<(Position, Task)>>,
    kept: Rc<Cell<Position>>,
}

impl Undone {
    pub fn new(saved_commit: u64) -> Undone {
        Undone { saved_commit, ..Undone::default() }
    }
}

impl Replica {
    /// Returns when to call it again. No letter waits for this record, since it promises nothing.
    pub(super) fn save_commit_when_due(&mut self) -> Option<Instant> {
        let (now, commit, saved) = (self.now(), self.raft.raft_log.committed, self.undone.saved_commit);
        if self.group == RaftGroup::Council
            || commit <= saved
            || larkfs_base::planted("commits-are-saved-late")
        {
            return None;
        }
        // All groups save at the same instants, so that they share a sync.
        let gap = COMMIT_SAVING_GAP.as_nanos() as u64;
        let next = (commit, Instant((now.0 + gap).next_multiple_of(gap)));
        let unsaved = self.undone.unsaved_commit.filter(|&(index, _)| index > saved).unwrap_or(next);
        self.undone.unsaved_commit = Some(unsaved);
        if now < unsaved.1 {
            return Some(unsaved.1);
        }
        let (ballot, after) = (self.log.borrow().head.ballot, self.last().index);
        self.node.store.record(self.group, Step::Append { ballot, commit, after, entries: Vec::new() });
        self.undone.saved_commit = commit;
        None
    }

    /// Whether a file has every change here that `timeline` has passed over. If not, that is begun, and the leader will
    /// ask again.
    pub(super) fn has_kept_what_is_undone_by(&self, timeline: &Timeline) -> bool {
        if *timeline == Timeline::default() || larkfs_base::planted("undone-changes-are-erased") {
            return true;
        }
        let log = self.log.borrow();
        let tail = (log.head.commit + 1..).map_while(|index| log.position(index).zip(log.entry(index)));
        let is_change = |entry: &Entry| matches!(&entry.payload, Payload::Batch(bytes) if !bytes.is_empty());
        let undone = Vec::from_iter(tail.filter(|&(at, entry)| timeline.excludes(at) && is_change(entry)));
        let Some(&(last, _)) = undone.last().filter(|(last, _)| *last != self.undone.kept.get()) else {
            return true;
        };
        let mut keeping = self.undone.keeping.borrow_mut();
        if keeping.as_ref().is_none_or(|(begun, _)| *begun != last) {
            let name = format!("undone.{}.{}.{}", self.group, last.term, last.index);
            let (host, kept, bytes) =
                (self.node.host().clone(), self.undone.kept.clone(), codec::encode(&undone));
            let keep = async move {
                loop {
                    let (disk, path, bytes) = (host.machine().disk(), name.clone(), bytes.clone());
                    match host.blocking(Lane::Upkeep, move || write(&*disk, &path, &bytes)).await {
                        Ok(()) => break,
                        Err(error) => tracing::warn!(%error, "a replica waits until `{name}` can be written"),
                    }
                    host.sleep(KEEPING_PAUSE).await;
                }
                tracing::warn!(
                    "the others have started without this disk's last changes, which are kept in `{name}`; they were \
                     never confirmed, unless machines have been restored or rolled back"
                );
                kept.set(last);
            };
            *keeping = Some((last, self.node.host().spawn_scoped(keep)));
        }
        false
    }
}

fn write(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = disk.open(name)?;
    file.write_at(0, &[bytes])?;
    file.sync()?;
    disk.sync_names()
}
