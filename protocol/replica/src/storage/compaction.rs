//! Giving the disk back the room of deleted rows.
//!
//! redb reuses the pages that deletes free, but its file keeps them, and it can compact the file only while nobody
//! reads. So a database that is mostly free pages is copied to a new file, a few megabytes with each checkpoint. Until
//! the copy is whole, each checkpoint goes to both files. The copy then takes the database's name in one step.

use std::sync::Arc;
use std::time::Duration;

use larkfs_base::{Instant, MIB};
use larkfs_host::Lane;

use super::database::{Checkpoint, CopiedUpTo, Database, View};
use super::{Store, recovery};

/// A file is compacted when it is this many times as large as its rows, and more than the slack below.
const BLOAT_FACTOR: u64 = 3;
const SLACK_BYTES: u64 = 2 * MIB as u64;
/// The estimate of the rows' size may be this many times too low.
const ROOM_PER_ROW_BYTE: u64 = 2;
const PAUSE_BETWEEN_COMPACTIONS: Duration = Duration::from_secs(10);

/// A copy of the database that is under way, if any, and when the next may begin.
#[derive(Default)]
pub struct Compaction {
    copy: Option<(Database, CopiedUpTo)>,
    not_before: Instant,
}

impl Store {
    pub(super) fn is_compacting(&self) -> bool {
        self.compaction.borrow().copy.is_some()
    }

    /// When the database should next be compacted, if it is worth that and there is room for the copy.
    pub(super) fn compaction_due_at(&self) -> Option<Instant> {
        let entry_bytes: usize = self.logs.borrow().values().map(|log| log.borrow().weight()).sum();
        let live_bytes = self.usage.row_bytes() + entry_bytes as u64;
        let is_bloated = self.database.borrow().file_bytes() > BLOAT_FACTOR * live_bytes + SLACK_BYTES;
        // A copy that filled the disk would stop the checkpoints, and it needs those to make progress.
        let in_capacity_bytes = self.usage.room_bytes.get().saturating_add(self.usage.lendable_bytes.get());
        let room_bytes = in_capacity_bytes.min(self.usage.disk_room_bytes.get());
        let has_room = ROOM_PER_ROW_BYTE * live_bytes <= room_bytes.max(SLACK_BYTES / 2);
        (is_bloated && has_room).then(|| self.compaction.borrow().not_before)
    }

    /// Just after `checkpoint` has been saved. Returns a view of the new database if that has replaced the old one.
    pub(super) async fn compact_a_little(
        &self,
        checkpoint: Arc<Checkpoint>,
    ) -> Result<Option<View>, redb::Error> {
        let so_far = self.compaction.borrow_mut().copy.take();
        if so_far.is_none() && self.compaction_due_at().is_none_or(|due| self.host.now() < due) {
            return Ok(None);
        }
        let (disk, source) = (self.host.machine().disk(), self.database.borrow().clone());
        let step = move || {
            let (copy, from) = match so_far {
                Some(so_far) => so_far,
                None => (recovery::create_unnamed_database(&*disk)?, CopiedUpTo::default()),
            };
            copy.copy_some_of(&source, &checkpoint, from).map(|reached| (copy, reached))
        };
        let stepped = self.host.blocking(Lane::Upkeep, step).await;
        self.compaction.borrow_mut().not_before = self.host.now() + PAUSE_BETWEEN_COMPACTIONS;
        let disk = self.host.machine().disk();
        match stepped {
            Ok((copy, Some(reached))) => self.compaction.borrow_mut().copy = Some((copy, reached)),
            // From here on a failure stops the node, because it cannot tell which file a power cut would leave.
            Ok((copy, None)) => {
                let switch = move || {
                    recovery::name_database(&*disk)?;
                    recovery::keep_spare_header(&*disk, &copy);
                    copy.view().map(|view| (copy, view))
                };
                let (copy, view) = self.host.blocking(Lane::Upkeep, switch).await?;
                self.database.replace(copy);
                self.host.meters().add("replica_compactions", 1);
                return Ok(Some(view));
            }
            Err(error) => {
                tracing::warn!(%error, "the metadata could not be compacted; it will be tried again");
                let remove = move || recovery::remove_unnamed_database(&*disk);
                let _or_at_the_next_try = self.host.blocking(Lane::Upkeep, remove).await;
            }
        }
        Ok(None)
    }

    /// What the database takes of the disk, with its copy.
    pub(super) fn database_bytes(&self) -> u64 {
        let copy_bytes = self.compaction.borrow().copy.as_ref().map_or(0, |(copy, _)| copy.file_bytes());
        self.database.borrow().file_bytes() + copy_bytes
    }
}
