//! Space as users see it, and what happens when it runs out.
//!
//! A save that finds no room waits for the cleaner, which is how writers are slowed to its pace. Only when
//! none has found room for a while do they fail.

use std::time::Duration;

use larkfs_base::{Instant, SEGMENT_BYTES_MAX};

use crate::{Log, SaveError, disk_bytes_for, full_width};

const PATIENCE_FOR_WIDTH: Duration = Duration::from_secs(1);
/// Within this time, files that have just been deleted are free, and a new manager has reported its garbage.
const PATIENCE_WITH_DELETES: Duration = Duration::from_secs(6);
const PATIENCE_WITH_CLEANER: Duration = Duration::from_secs(40);
/// After this long with no save to test it, the cluster is no longer taken to be full.
const VERDICT_LIFETIME: Duration = Duration::from_secs(1);

/// In bytes of large files, after parity and reserve, with garbage counted as free. It is a little old.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UserSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// If set, writes and creates should fail at once. It clears by itself.
    pub is_full: bool,
}

/// A run of users' saves that found no room, with none between them that did.
#[derive(Clone, Copy)]
pub(crate) struct Shortage {
    first: Instant,
    last: Instant,
    /// When the cluster last seemed able to make room.
    hopeful: Instant,
}

impl Shortage {
    fn is_final(self) -> bool {
        self.last - self.hopeful >= PATIENCE_WITH_DELETES || self.last - self.first >= PATIENCE_WITH_CLEANER
    }
}

impl Log {
    pub fn space(&self) -> UserSpace {
        let view = &self.0.view;
        let per_segment = disk_bytes_for(SEGMENT_BYTES_MAX, full_width(&view.map()));
        let as_data =
            |disk_bytes: u64| (disk_bytes as f64 / per_segment as f64 * SEGMENT_BYTES_MAX as f64) as u64;
        let disks = view.cluster_space();
        let limit = disks.usable_bytes;
        let live = disks.used_bytes.saturating_sub(view.cluster_garbage().bytes);
        // Small files make no segments, so no save would find out that they have filled the cluster.
        let is_full_of_metadata = disks.metadata_bytes > 0 && live >= limit;
        UserSpace {
            total_bytes: as_data(limit),
            free_bytes: as_data(limit.saturating_sub(live)),
            is_full: is_full_of_metadata || self.shortage().is_some_and(Shortage::is_final),
        }
    }

    /// Notes that a save found no room, and fails unless it should wait for some.
    pub(crate) fn note_full(&self, waiting_since: Instant) -> Result<(), SaveError> {
        let (view, now) = (&self.0.view, self.0.view.host().now());
        let mut shortage = self.shortage().unwrap_or(Shortage { first: now, last: now, hopeful: now });
        shortage.last = now;
        if self.may_get_room() {
            shortage.hopeful = now;
        }
        self.0.shortage.set(Some(shortage));
        view.host().meters().add("log_waits_for_space", 1);
        // Shorter saves that do find room must not keep a long one waiting for ever.
        if shortage.is_final() || now - waiting_since >= PATIENCE_WITH_CLEANER {
            Err(SaveError::NoSpace)
        } else {
            Ok(())
        }
    }

    /// Whether saves have been waiting because of a few full disks, while others have room to spare.
    pub(crate) fn is_hindered_by_few(&self) -> bool {
        self.shortage().is_some_and(|it| it.last - it.first > PATIENCE_FOR_WIDTH) && self.has_room_elsewhere()
    }

    /// Whether there is garbage to collect, or room that may come within reach as slots move or nodes return.
    fn may_get_room(&self) -> bool {
        let (view, map) = (&self.0.view, self.0.view.map());
        let mut slots = map.groups.iter().flat_map(|group| &group.slots);
        view.cluster_garbage().bytes > view.cluster_space().capacity_bytes / 200
            || self.has_room_elsewhere()
                && slots.any(|slot| slot.previous.is_some() || !slot.is_vacant() && !map.is_up(slot.node))
    }

    fn has_room_elsewhere(&self) -> bool {
        let disks = self.0.view.cluster_space();
        disks.usable_bytes.saturating_sub(disks.used_bytes) > disks.capacity_bytes / 25
    }

    fn shortage(&self) -> Option<Shortage> {
        self.0.shortage.get().filter(|it| self.0.view.host().now() - it.last < VERDICT_LIFETIME)
    }
}
