//! Space as users see it, and what happens when it runs out.
//!
//! A save that finds no room waits for the cleaner, which is how writers are slowed to its pace. Only when
//! none has found room for a while do they fail.

use std::time::Duration;

use larkfs_base::SEGMENT_BYTES_MAX;
use larkfs_store::Purpose;

use crate::{Log, SaveError, disk_bytes_for, full_width};

/// Files that have just been deleted are free within this time.
const PATIENCE_WITH_DELETES: Duration = Duration::from_secs(5);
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

impl Log {
    pub fn space(&self) -> UserSpace {
        let view = &self.0.view;
        let per_segment = disk_bytes_for(SEGMENT_BYTES_MAX, full_width(&view.map()));
        let as_data =
            |disk_bytes: u64| (disk_bytes as f64 / per_segment as f64 * SEGMENT_BYTES_MAX as f64) as u64;
        let disks = view.cluster_space();
        let limit = disks.usable_bytes;
        let live = disks.used_bytes.saturating_sub(view.cluster_garbage().bytes);
        UserSpace {
            total_bytes: as_data(limit),
            free_bytes: as_data(limit.saturating_sub(live)),
            is_full: self.full_for().is_some_and(|span| span >= self.patience()),
        }
    }

    /// Notes that a save found no room, and fails unless it should wait for some.
    pub(crate) fn note_full(&self, purpose: Purpose) -> Result<(), SaveError> {
        if purpose == Purpose::Upkeep {
            return Err(SaveError::NoSpace);
        }
        let now = self.0.view.host().now();
        let since = self.full_for().and(self.0.full.get()).map_or(now, |(since, _)| since);
        self.0.full.set(Some((since, now)));
        self.0.view.host().meters().add("log_waits_for_space", 1);
        if now - since < self.patience() { Ok(()) } else { Err(SaveError::NoSpace) }
    }

    fn patience(&self) -> Duration {
        let view = &self.0.view;
        let can_clean = view.cluster_garbage().bytes > view.cluster_space().capacity_bytes / 200;
        if can_clean { PATIENCE_WITH_CLEANER } else { PATIENCE_WITH_DELETES }
    }

    fn full_for(&self) -> Option<Duration> {
        let (since, last) = self.0.full.get()?;
        (self.0.view.host().now() - last < VERDICT_LIFETIME).then(|| last - since)
    }
}
