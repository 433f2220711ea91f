//! How large the disk is, and how much of it is taken.
//!
//! The capacity is what was configured, or less if others have filled the disk. A little is left for metadata.
//! Small files live in their inodes, so metadata can outgrow that, and then counts as used.
//!
//! Room that a rebuild will need counts as used from when that is known. Otherwise a disk that has much to
//! rebuild would look the emptiest, and writers would fill it first. The same goes for a snapshot of metadata.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::MIB;
use larkfs_host::disk::{DiskSpace, MetadataRoom};
use larkfs_host::{Lane, Signal};
use larkfs_map::Space;

use crate::Store;
use crate::index::Index;
use crate::limits::{
    RESERVE_BYTES_MIN, hard_limit_bytes, idle_bytes, margin_bytes, metadata_allowance_bytes,
    metadata_limit_bytes, occupied_bytes, reserve_bytes,
};

/// Metadata counts for this much more than it takes, because a delete or a checkpoint takes room before it frees any.
const HEADROOM_PERMILLE: u64 = 4;
/// Half is for the smallest checkpoints, and half for the fewest entries that the logs keep for replicas that lag.
const HEADROOM_BYTES_MIN: u64 = 2 * MIB as u64;
const HEADROOM_BYTES_MAX: u64 = 64 * MIB as u64;
/// Left free on a disk that others fill, so that the Raft log can still grow. Less on a tiny disk.
const DISK_MARGIN_BYTES: u64 = 512 * MIB as u64;
const WARM_BYTES_MAX: u64 = 1024 * MIB as u64;
/// Freed bytes count for one to two of these, which covers the time from a delete until its room is free.
const DISK_WATCH_INTERVAL: Duration = Duration::from_secs(3);

pub struct Room {
    configured_bytes: u64,
    /// What the file could grow to when the disk was last looked at.
    disk_allows_bytes: Cell<u64>,
    owed_bytes: Cell<u64>,
    /// In the present period, and in the one before, less the copies that have come in.
    freed_bytes: Cell<[i64; 2]>,
    is_being_swept: Cell<bool>,
    /// With its headroom.
    metadata_bytes: Cell<u64>,
    /// What that could grow to when the disk was last looked at.
    disk_allows_metadata_bytes: Cell<u64>,
    /// The sum of all [`MetadataReservation`]s.
    reserved_metadata_bytes: Cell<u64>,
    metadata_reserved: Signal,
    /// See [`larkfs_map::View::withheld_share`].
    withheld_share: Cell<f64>,
}

/// Keeps room for metadata that is yet to arrive, for as long as it lives.
pub struct MetadataReservation {
    store: Store,
    bytes: u64,
}

impl Drop for MetadataReservation {
    fn drop(&mut self) {
        self.store.0.room.reserved_metadata_bytes.update(|reserved| reserved - self.bytes);
        self.store.report_space();
    }
}

/// Keeps room for fragments that are yet to be restored, for as long as it lives.
pub struct Owed {
    store: Store,
    bytes: Cell<u64>,
}

impl Owed {
    pub fn new(store: &Store) -> Owed {
        Owed { store: store.clone(), bytes: Cell::new(0) }
    }

    pub fn get(&self) -> u64 {
        self.bytes.get()
    }

    pub fn set(&self, bytes: u64) {
        let old = self.bytes.replace(bytes);
        self.store.0.room.owed_bytes.update(|owed| owed - old + bytes);
        self.store.report_space();
    }
}

impl Drop for Owed {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Room {
    pub fn new(configured_bytes: u64) -> Room {
        Room {
            configured_bytes,
            disk_allows_bytes: Cell::new(u64::MAX),
            owed_bytes: Cell::new(0),
            freed_bytes: Cell::default(),
            is_being_swept: Cell::new(false),
            metadata_bytes: Cell::new(0),
            disk_allows_metadata_bytes: Cell::new(u64::MAX),
            reserved_metadata_bytes: Cell::new(0),
            metadata_reserved: Signal::default(),
            withheld_share: Cell::new(0.0),
        }
    }

    fn expected_metadata_bytes(&self) -> u64 {
        self.metadata_bytes.get() + self.reserved_metadata_bytes.get()
    }

    pub fn space(&self, index: &Index) -> Space {
        let capacity_bytes = self.configured_bytes.min(self.disk_allows_bytes.get());
        let reserve = reserve_bytes(capacity_bytes);
        let usable_bytes = hard_limit_bytes(capacity_bytes) - reserve;
        let excess_bytes =
            self.expected_metadata_bytes().saturating_sub(metadata_allowance_bytes(capacity_bytes));
        let margin_bytes = margin_bytes(capacity_bytes, excess_bytes);
        let metadata_bytes = excess_bytes + margin_bytes;
        // On a disk that others have filled, the allowance may not be there.
        let is_whole = capacity_bytes == self.configured_bytes;
        let idle_bytes =
            if is_whole { idle_bytes(capacity_bytes, self.expected_metadata_bytes()) } else { 0 };
        let owed_bytes = self.owed_bytes.get();
        let used_bytes = index.used_bytes() + owed_bytes + metadata_bytes;
        let withheld_bytes = (usable_bytes as f64 * self.withheld_share.get()) as u64;
        let is_crowded = used_bytes + withheld_bytes + reserve.min(RESERVE_BYTES_MIN) / 4 > usable_bytes;
        Space {
            configured_bytes: self.configured_bytes,
            capacity_bytes,
            usable_bytes,
            used_bytes,
            metadata_bytes,
            margin_bytes,
            idle_bytes,
            owed_bytes,
            withheld_bytes,
            freed_bytes: self.freed_bytes.get().iter().sum::<i64>().max(0) as u64,
            crowded_bytes: if is_crowded { capacity_bytes } else { 0 },
            ..Space::default()
        }
    }

    /// Freed space beyond this goes back to the workstation.
    pub fn warm_limit_bytes(&self, index: &Index) -> u64 {
        let space = self.space(index);
        let unused = hard_limit_bytes(space.capacity_bytes).saturating_sub(occupied_bytes(space));
        unused.min(index.used_bytes() / 4).min(WARM_BYTES_MAX)
    }

    pub fn note_freed(&self, bytes: u64) {
        self.freed_bytes.update(|[present, last]| [present + bytes as i64, last]);
    }

    /// Its original is about to be freed, which is no sign that users are deleting.
    pub fn note_copy(&self, bytes: u64) {
        self.freed_bytes.update(|[present, last]| [present - bytes as i64, last]);
    }

    pub fn note_disk(&self, disk: DiskSpace, index: &Index) {
        let Space { metadata_bytes, margin_bytes, .. } = self.space(index);
        let metadata_bytes =
            (metadata_bytes - margin_bytes).saturating_sub(self.reserved_metadata_bytes.get());
        let ours = index.used_bytes() + index.warm_bytes() + metadata_bytes;
        let margin = DISK_MARGIN_BYTES.min(disk.total_bytes / 32);
        self.disk_allows_bytes.set(ours.saturating_add(disk.free_bytes).saturating_sub(margin));
        let free_bytes = disk.free_bytes.saturating_sub(margin / 2);
        self.disk_allows_metadata_bytes.set(self.metadata_bytes.get().saturating_add(free_bytes));
    }
}

impl Store {
    /// The capacity is less than was configured if others have filled the disk.
    pub fn space(&self) -> Space {
        self.0.room.space(&self.0.index.borrow())
    }

    /// With the room that may soon come free, for which saves wait.
    fn space_with_prospects(&self) -> Space {
        let (index, map) = (self.0.index.borrow(), self.0.view.map());
        let has_left = |id| map.group(id).is_some_and(|group| group.slot_of(self.0.view.me()).is_none());
        let mut space = Space { leaving_bytes: index.group_bytes.sum(has_left), ..self.space() };
        if self.0.room.is_being_swept.get() {
            space.unswept_bytes = index.group_bytes.sum(|_| true);
        }
        space
    }

    /// Call this as a sweep of all fragments begins and ends.
    pub fn note_sweep(&self, is_under_way: bool) {
        self.0.room.is_being_swept.set(is_under_way);
        self.report_space();
    }

    pub(crate) async fn report_as_slots_move(self) {
        loop {
            self.0.view.map_changed().notified().await;
            self.report_space();
        }
    }

    /// The figures come with each renewal.
    pub(crate) async fn withhold_room_for_history(self) {
        let (view, withheld) = (&self.0.view, &self.0.room.withheld_share);
        loop {
            let share = || Some(view.withheld_share()).filter(|&it| it != withheld.get());
            withheld.set(view.lease_changed().wait_for(share).await);
            self.report_space();
        }
    }

    /// Tells the store what metadata takes of its capacity, and returns how much more it may take.
    pub fn share_with_metadata(&self, bytes: u64) -> MetadataRoom {
        let Room { configured_bytes, metadata_bytes, disk_allows_metadata_bytes, .. } = &self.0.room;
        let headroom_bytes = configured_bytes / 1000 * HEADROOM_PERMILLE;
        let bytes = bytes + headroom_bytes.clamp(HEADROOM_BYTES_MIN, HEADROOM_BYTES_MAX);
        let earlier_bytes = metadata_bytes.replace(bytes);
        if earlier_bytes == 0 {
            // The disk was measured with this metadata on it already.
            disk_allows_metadata_bytes.update(|allowed| allowed.saturating_add(bytes));
        }
        if earlier_bytes.max(bytes) > metadata_allowance_bytes(*configured_bytes) {
            self.0.view.update_report(|report| report.space = self.space_with_prospects());
            self.give_back_freed_space();
        }
        let in_capacity_bytes =
            metadata_limit_bytes(*configured_bytes, self.stored_bytes()).saturating_sub(bytes);
        let empty_bytes = configured_bytes.saturating_sub(self.stored_bytes() + bytes);
        MetadataRoom {
            in_capacity_bytes,
            lendable_bytes: empty_bytes.saturating_sub(in_capacity_bytes),
            on_disk_bytes: disk_allows_metadata_bytes.get().saturating_sub(bytes),
        }
    }

    /// Returns `None`, and keeps nothing, if the metadata would not fit even on a disk without fragments.
    pub fn reserve_for_metadata(&self, bytes: u64) -> Option<MetadataReservation> {
        let room = &self.0.room;
        if room.expected_metadata_bytes().saturating_add(bytes)
            >= metadata_limit_bytes(room.configured_bytes, 0)
        {
            return None;
        }
        room.reserved_metadata_bytes.update(|reserved| reserved + bytes);
        room.metadata_reserved.notify();
        self.report_space();
        Some(MetadataReservation { store: self.clone(), bytes })
    }

    /// Whether fragments must leave this disk before the metadata that has reserved room can have it.
    pub fn is_in_the_way_of_metadata(&self) -> bool {
        let room = &self.0.room;
        room.reserved_metadata_bytes.get() > 0
            && room.expected_metadata_bytes()
                >= metadata_limit_bytes(room.configured_bytes, self.stored_bytes())
    }

    /// Notified when room has been reserved for metadata.
    pub fn metadata_reserved(&self) -> &Signal {
        &self.0.room.metadata_reserved
    }

    /// What its fragments take.
    pub fn stored_bytes(&self) -> u64 {
        self.0.index.borrow().used_bytes()
    }

    pub(crate) async fn watch_disk(self) {
        let host = self.0.view.host();
        loop {
            host.sleep(host.jitter(DISK_WATCH_INTERVAL)).await;
            self.0.room.freed_bytes.update(|[present, _]| [0, present]);
            self.measure_disk().await;
        }
    }

    pub(crate) async fn measure_disk(&self) {
        let host = self.0.view.host();
        let disk = host.machine().disk();
        if let Ok(space) = host.blocking(Lane::FragmentRead, move || disk.space()).await {
            self.0.room.note_disk(space, &self.0.index.borrow());
        }
        self.report_space();
    }

    pub(crate) fn report_space(&self) {
        let (space, meters) = (self.space_with_prospects(), self.0.view.host().meters());
        self.0.view.update_report(|report| (report.is_store_open, report.space) = (true, space));
        meters.set("store_capacity_bytes", space.capacity_bytes);
        meters.set("store_used_bytes", self.stored_bytes());
        meters.set("store_owed_bytes", space.owed_bytes);
        meters.set("store_fragments", self.0.index.borrow().fragment_count() as u64);
    }
}
