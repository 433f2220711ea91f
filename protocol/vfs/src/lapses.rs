//! The **deadline**: the instant, shortly before the lease ends, at which the keeper empties the kernel's caches.
//!
//! No timeout runs past it, and no page is filled after it.

use std::time::Duration;

use larkfs_base::Instant;
use larkfs_map::View;

use crate::ids::{Fh, Vnode};
use crate::types::OpenHandle;

/// The time that the keeper has for its work.
const MARGIN: Duration = Duration::from_millis(500);

pub(crate) struct Lapses {
    view: View,
}

impl Lapses {
    pub fn new(view: &View) -> Lapses {
        Lapses { view: view.clone() }
    }

    /// `None` if it has passed.
    pub fn deadline(&self) -> Option<Instant> {
        let now = self.view.host().now();
        Some(now + (self.view.valid_lease()?.valid_until - now).checked_sub(MARGIN)?)
    }

    /// Rises at each lapse.
    pub fn count(&self) -> u64 {
        self.view.lease().map_or(0, |lease| lease.id.epoch)
    }

    /// False while nobody would shut the gates for a node that is silent.
    pub fn allows_timeouts(&self) -> bool {
        false
    }

    pub fn note_timed(&self, _: Vnode, _: bool) {}

    /// False if there is no room to record it.
    pub fn note_named(&self, _: Vnode, _: bool) -> bool {
        false
    }

    pub fn note_open(&self, _: OpenHandle) {}

    pub fn note_closed(&self, _: Fh) {}

    /// Waits out a lapse.
    pub async fn in_time(&self) -> Instant {
        self.view.lease_changed().wait_for(|| self.deadline()).await
    }
}
