//! Moving what is in memory into the database, while the groups carry on.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use larkfs_base::MIB;
use larkfs_host::Lane;
use larkfs_host::disk::File;

use super::database::{Checkpoint, Summary};
use super::wal::Tail;
use super::{DISK_FULL_PAUSE, OpenError, Store, recovery};

/// A checkpoint that is not due for its size is begun after this long, to give an idle node its memory back.
const DUE_AFTER: Duration = Duration::from_secs(20);
/// Sooner where room is short, because deleted rows keep theirs until then.
const DUE_AFTER_IN_A_SHORTAGE: Duration = Duration::from_secs(3);
/// redb cannot go on after a failed write, so a checkpoint waits until the disk has room for it.
const ROOM_BYTES: u64 = MIB as u64;
const ROOM_PER_UNSAVED_BYTE: u64 = 4;

impl Store {
    /// Calls `saved` after each checkpoint.
    pub async fn keep_checkpointing(&self, saved: impl Fn()) {
        let changed = self.tables.changed();
        loop {
            let written = changed.wait_until(|| {
                self.tables.has_changes() || self.wal.bytes_since_cut() > 0 || self.is_checkpoint_due()
            });
            let (written, stamped) = (pin!(written), pin!(self.stamps.until_unsaved()));
            match self.compaction_due_at() {
                Some(due) => drop(self.host.until(due, select(written, stamped)).await),
                None => _ = select(written, stamped).await,
            }
            let patience = if self.usage.is_room_short() { DUE_AFTER_IN_A_SHORTAGE } else { DUE_AFTER };
            let due = changed.wait_until(|| self.is_checkpoint_due());
            let _ = self.host.timeout(self.host.jitter(patience), due).await;
            while !self.has_room().await {
                self.host.sleep(DISK_FULL_PAUSE).await;
            }
            if self.tables.has_failed() {
                return;
            }
            if let Err(error) = self.checkpoint().await {
                return self.tables.fail_database("saving metadata", &error);
            }
            saved();
        }
    }

    /// Returns once everything that is in memory now is in the database.
    pub async fn flush(&self) {
        let wanted = self.checkpoints.begun.get() + 1;
        self.checkpoints.wanted.set(wanted);
        self.tables.changed().notify();
        self.checkpoints.progress.wait_until(|| self.checkpoints.done.get() >= wanted).await;
    }

    /// For a writer that the log's bounds do not hold back.
    pub async fn wait_for_room_in_memory(&self) {
        self.checkpoints
            .progress
            .wait_until(|| (self.tables.unsaved_bytes() as u64) < 2 * self.usage.checkpoint_bytes())
            .await;
    }

    /// Does for a start what a checkpoint would, on a disk that has no room for one. The log goes on where it ended.
    pub(super) async fn go_on_without_checkpoint(&self, tail: Tail) -> Result<(), OpenError> {
        tracing::warn!(
            "the disk is full: this node starts, but can store next to nothing until there is room"
        );
        let (database, log_files) = (self.database.borrow().clone(), self.wal.files.clone());
        let rewrite = move || {
            recovery::write_log_again(&log_files, tail)?;
            Ok::<_, OpenError>((database.measure()?, used_bytes(&log_files)))
        };
        let (table_bytes, log_bytes) = self.host.blocking(Lane::Upkeep, rewrite).await?;
        self.usage.table_bytes.replace(table_bytes);
        self.usage.file_bytes.set(log_bytes + self.database_bytes());
        Ok(())
    }

    fn is_checkpoint_due(&self) -> bool {
        self.checkpoints.wanted.get() > self.checkpoints.begun.get()
            || self.unsaved_bytes() >= self.usage.checkpoint_due_bytes()
            || self.is_compacting()
    }

    pub(super) async fn has_room(&self) -> bool {
        let needed = ROOM_BYTES + ROOM_PER_UNSAVED_BYTE * self.tables.unsaved_bytes() as u64;
        let disk = self.host.machine().disk();
        let space = self.host.blocking(Lane::Upkeep, move || disk.space()).await;
        !space.is_ok_and(|space| space.free_bytes < needed)
    }

    pub(super) async fn checkpoint(&self) -> Result<(), redb::Error> {
        let (began, number) = (self.host.now(), self.checkpoints.begun.get() + 1);
        self.checkpoints.begun.set(number);
        self.stamps.take_unsaved();
        self.usage.saving_bytes.set(self.unsaved_bytes());
        let summary = Summary { cut: self.wal.cut(), seen: self.stamps.all(), lead: self.wal.lead.get() };
        let changes = |(&group, log): (_, &super::SharedLog)| Some((group, log.borrow_mut().take_changes()?));
        let logs = self.logs.borrow().iter().filter_map(changes).collect();
        let (writes, dead_tables) = self.tables.freeze();
        let checkpoint = Arc::new(Checkpoint { summary, logs, writes, dead_tables });

        let (database, saved) = (self.database.borrow().clone(), checkpoint.clone());
        let (log_files, disk) = (self.wal.files.clone(), self.host.machine().disk());
        let save = move || {
            let log_bytes = used_bytes(&log_files);
            let (view, table_bytes) = database.save(&saved)?;
            recovery::keep_spare_header(&*disk, &database);
            Ok::<_, redb::Error>((view, table_bytes, log_bytes))
        };
        let (view, table_bytes, log_bytes) = self.host.blocking(Lane::Upkeep, save).await?;
        self.wal.note_saved();
        self.usage.table_bytes.replace(table_bytes);
        let view_of_copy = self.compact_a_little(checkpoint).await?;
        self.tables.thaw(view_of_copy.unwrap_or(view));
        self.usage.file_bytes.set(log_bytes + self.database_bytes());
        self.usage.saving_bytes.set(0);
        self.host.meters().set("replica_table_bytes", self.usage.row_bytes());
        self.host.meters().set("replica_file_bytes", self.usage.file_bytes.get());
        self.checkpoints.done.set(number);
        self.checkpoints.progress.notify();
        self.host.meters().observe("replica_checkpoint_seconds", self.host.now() - began);
        Ok(())
    }
}

fn used_bytes(files: &[Arc<dyn File>]) -> u64 {
    files.iter().map(|file| file.used_bytes().unwrap_or(0)).sum()
}
