//! Moving what is in memory into the database, while the groups carry on.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_base::MIB;
use larkfs_host::Lane;

use super::database::{Checkpoint, Summary};
use super::{DISK_FULL_PAUSE, Store};

/// One is begun when the log or the tables have taken this much since the last.
const DUE_BYTES: usize = 2 * MIB;
/// Or after this long, to give an idle node its memory back.
const DUE_AFTER: Duration = Duration::from_secs(20);
/// redb cannot go on after a failed write, so a checkpoint waits until the disk has room for it.
const ROOM_BYTES: u64 = MIB as u64;
const ROOM_PER_UNSAVED_BYTE: u64 = 4;

impl Store {
    pub async fn keep_checkpointing(&self) {
        let changed = self.tables.changed();
        loop {
            let written = changed.wait_until(|| {
                self.tables.has_changes() || self.wal.bytes_since_cut() > 0 || self.is_checkpoint_due()
            });
            select(pin!(written), pin!(self.stamps.until_unsaved())).await;
            let due = changed.wait_until(|| self.is_checkpoint_due());
            let _ = self.host.timeout(self.host.jitter(DUE_AFTER), due).await;
            while !self.has_room().await {
                self.host.sleep(DISK_FULL_PAUSE).await;
            }
            if self.tables.has_failed() {
                return;
            }
            if let Err(error) = self.checkpoint().await {
                return self.tables.fail_database("saving metadata", &error);
            }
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
        self.checkpoints.progress.wait_until(|| self.tables.unsaved_bytes() < 2 * DUE_BYTES).await;
    }

    fn is_checkpoint_due(&self) -> bool {
        self.checkpoints.wanted.get() > self.checkpoints.begun.get()
            || self.tables.unsaved_bytes().max(self.wal.bytes_since_cut() as usize) >= DUE_BYTES
    }

    async fn has_room(&self) -> bool {
        let needed = ROOM_BYTES + ROOM_PER_UNSAVED_BYTE * self.tables.unsaved_bytes() as u64;
        let disk = self.host.machine().disk();
        let space = self.host.blocking(Lane::Upkeep, move || disk.space()).await;
        !space.is_ok_and(|space| space.free_bytes < needed)
    }

    pub(super) async fn checkpoint(&self) -> Result<(), redb::Error> {
        let (began, number) = (self.host.now(), self.checkpoints.begun.get() + 1);
        self.checkpoints.begun.set(number);
        self.stamps.take_unsaved();
        let summary = Summary { cut: self.wal.cut(), seen: self.stamps.all() };
        let changes = |(&group, log): (_, &super::SharedLog)| Some((group, log.borrow_mut().take_changes()?));
        let logs = self.logs.borrow().iter().filter_map(changes).collect();
        let (writes, dead_tables) = self.tables.freeze();
        let (database, checkpoint) =
            (self.database.clone(), Checkpoint { summary, logs, writes, dead_tables });

        let (view, table_bytes) =
            self.host.blocking(Lane::Upkeep, move || database.save(&checkpoint)).await?;
        self.tables.thaw(view);
        self.table_bytes.set(table_bytes);
        self.host.meters().set("replica_table_bytes", table_bytes);
        self.checkpoints.done.set(number);
        self.checkpoints.progress.notify();
        self.host.meters().observe("replica_checkpoint_seconds", self.host.now() - began);
        Ok(())
    }
}
