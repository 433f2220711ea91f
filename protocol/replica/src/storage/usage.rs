//! What the log and the database take of the disk, and the bounds that keep them from taking more than is free.
//!
//! Between two checkpoints the log grows, and a checkpoint needs room for the old and the new version of each page
//! that it changes. Both are in proportion to the size of a checkpoint. So checkpoints get smaller as the room does,
//! and every other bound here is a multiple of their size.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use larkfs_base::{KIB, MIB};
use larkfs_host::disk::MetadataRoom;

use super::Store;
use super::table::TableId;
use crate::RaftGroup;

const CHECKPOINT_BYTES_MIN: u64 = 32 * KIB as u64;
const CHECKPOINT_BYTES_MAX: u64 = 2 * MIB as u64;
/// A record of a few dozen bytes can change a whole page.
const ROOM_PER_CHECKPOINT_BYTE: u64 = 128;
/// What a byte of a change typically comes to in the log and the database together.
pub const DISK_BYTES_PER_CHANGED_BYTE: u64 = 4;

/// Sizes as of the last checkpoint, and the room that has been reported since.
pub struct Usage {
    /// What all the files take of the disk.
    pub file_bytes: Cell<u64>,
    /// Roughly what the rows of each table take.
    pub table_bytes: RefCell<BTreeMap<TableId, u64>>,
    /// The changes in the checkpoint that is under way.
    pub saving_bytes: Cell<u64>,
    /// Within the node's capacity.
    pub room_bytes: Cell<u64>,
    /// On the disk, which other programs may be filling too.
    pub disk_room_bytes: Cell<u64>,
    /// See [`MetadataRoom::lendable_bytes`].
    pub lendable_bytes: Cell<u64>,
}

impl Default for Usage {
    fn default() -> Usage {
        let (file_bytes, table_bytes, saving_bytes, lendable_bytes) = Default::default();
        let (room_bytes, disk_room_bytes) = (Cell::new(u64::MAX), Cell::new(u64::MAX));
        Usage { file_bytes, table_bytes, saving_bytes, room_bytes, disk_room_bytes, lendable_bytes }
    }
}

impl Usage {
    /// A checkpoint is begun when the log or the tables have taken this much since the last.
    pub fn checkpoint_bytes(&self) -> u64 {
        (self.room_bytes.get() / ROOM_PER_CHECKPOINT_BYTE).clamp(CHECKPOINT_BYTES_MIN, CHECKPOINT_BYTES_MAX)
    }

    /// Sooner on a disk that other programs have nearly filled, so that the checkpoint still fits.
    pub fn checkpoint_due_bytes(&self) -> u64 {
        (self.disk_room_bytes.get() / ROOM_PER_CHECKPOINT_BYTE)
            .clamp(CHECKPOINT_BYTES_MIN, self.checkpoint_bytes())
    }

    pub fn is_room_short(&self) -> bool {
        self.checkpoint_bytes() < CHECKPOINT_BYTES_MAX / 4
    }

    /// A log file that a burst has grown beyond this is cut back when it is next reused.
    pub fn log_file_bytes_kept(&self) -> u64 {
        4 * self.checkpoint_bytes()
    }

    /// Beyond this, the node takes no new entries until a checkpoint has caught up.
    pub fn log_file_bytes_max(&self) -> u64 {
        16 * self.checkpoint_bytes()
    }

    /// For the applied entries that all groups together keep for members that lack them.
    pub fn kept_entry_bytes_max(&self) -> usize {
        8 * self.checkpoint_bytes() as usize
    }

    /// Of all tables.
    pub fn row_bytes(&self) -> u64 {
        self.table_bytes.borrow().values().sum()
    }
}

impl Store {
    /// What the files will take of the disk once all that is in memory has been saved.
    pub fn disk_bytes(&self) -> u64 {
        self.usage.file_bytes.get() + self.coming_bytes()
    }

    fn coming_bytes(&self) -> u64 {
        DISK_BYTES_PER_CHANGED_BYTE * (self.unsaved_bytes() + self.usage.saving_bytes.get())
    }

    /// The room for new rows, if the files may grow by `room`.
    pub fn with_reusable(&self, room: MetadataRoom) -> MetadataRoom {
        // A room of nothing has not been charged with the rows that are coming.
        let with = |bytes: u64| match bytes {
            0 => self.reusable_bytes().saturating_sub(self.coming_bytes()),
            _ => bytes.saturating_add(self.reusable_bytes()),
        };
        MetadataRoom {
            in_capacity_bytes: with(room.in_capacity_bytes),
            on_disk_bytes: with(room.on_disk_bytes),
            ..room
        }
    }

    /// Roughly how many bytes of new rows the database can take without growing.
    pub fn reusable_bytes(&self) -> u64 {
        // A compacted copy has no free pages, and gets every new row too.
        if self.is_compacting() { 0 } else { self.database.borrow().reusable_bytes() }
    }

    /// Roughly what a group's rows took of the disk at the last checkpoint.
    pub fn table_bytes_of(&self, group: RaftGroup) -> u64 {
        let table = self.log(group).and_then(|log| Some(log.borrow().state.as_ref()?.id()));
        table.and_then(|id| self.usage.table_bytes.borrow().get(&id).copied()).unwrap_or(0)
    }

    /// The changes since the last checkpoint began.
    pub(super) fn unsaved_bytes(&self) -> u64 {
        self.wal.bytes_since_cut().max(self.tables.unsaved_bytes() as u64)
    }

    /// Whether the node should take no new entries for now.
    pub fn is_backlogged(&self) -> bool {
        self.wal.is_sync_behind() || self.wal.bytes_since_cut() > self.usage.log_file_bytes_max()
    }
}
