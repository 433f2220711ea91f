//! Space as users see it, and what happens when it runs out.
//!
//! A save that finds no room waits for the cleaner, which is how writers are slowed to its pace. Only when
//! none has found room for a while do they fail.

use std::time::Duration;

use larkfs_base::PARITY_FRAGMENTS;
use larkfs_store::{Purpose, user_limit_bytes};

use crate::{Log, SaveError};

const FULL_PATIENCE: Duration = Duration::from_secs(8);
/// After this long with no save to test it, the cluster is no longer taken to be full.
const VERDICT_LIFETIME: Duration = Duration::from_secs(1);

/// In bytes of large files, after parity and reserve. It is a little old.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UserSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// If set, writes and creates should fail at once. It clears by itself.
    pub is_full: bool,
}

impl Log {
    pub fn space(&self) -> UserSpace {
        let (view, map) = (&self.0.view, self.0.view.map());
        let slots = map.groups.first().map_or(0, |group| group.slots.len());
        let width = slots.saturating_sub(PARITY_FRAGMENTS).min(usize::from(map.data_fragments_max)) as u64;
        let without_parity = |bytes: u64| bytes / (width + PARITY_FRAGMENTS as u64) * width;
        let raw = view.cluster_space();
        let limit = user_limit_bytes(raw.capacity_bytes);
        UserSpace {
            total_bytes: without_parity(limit),
            free_bytes: without_parity(limit.saturating_sub(raw.used_bytes)),
            is_full: self.full_for().is_some_and(|span| span >= FULL_PATIENCE),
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
        if now - since < FULL_PATIENCE { Ok(()) } else { Err(SaveError::NoSpace) }
    }

    fn full_for(&self) -> Option<Duration> {
        let (since, last) = self.0.full.get()?;
        (self.0.view.host().now() - last < VERDICT_LIFETIME).then(|| last - since)
    }
}
