//! The operator's cap on the rate of this node's upkeep, and a sense of what is coming in over its link.

use std::cell::Cell;
use std::num::NonZeroU64;
use std::time::Duration;

use larkfs_base::Instant;

use crate::Store;

const TRAFFIC_MEMORY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Pace {
    bytes_per_second: Cell<Option<NonZeroU64>>,
    /// When all the upkeep that has been let through is paid for.
    paid_at: Cell<Instant>,
    saving_until: Cell<Instant>,
    saved_bytes: Cell<u64>,
    loading_until: Cell<Instant>,
}

impl Store {
    /// Caps the bytes a second that repair, scrubbing and cleaning by this node read and send.
    pub fn limit_upkeep(&self, bytes_per_second: Option<NonZeroU64>) {
        self.0.pace.bytes_per_second.set(bytes_per_second);
    }

    /// Waits until earlier upkeep is paid for, and charges `bytes` to whatever comes next.
    pub async fn pay_for_upkeep(&self, bytes: usize) {
        let (pace, host) = (&self.0.pace, self.0.view.host());
        let Some(rate) = pace.bytes_per_second.get() else { return };
        while host.now() < pace.paid_at.get() {
            host.sleep_until(pace.paid_at.get()).await;
        }
        pace.paid_at.set(host.now() + Duration::from_secs_f64(bytes as f64 / rate.get() as f64));
    }

    /// Whether users' saves have lately come in over this node's link, so that reads should make way.
    pub fn is_taking_saves(&self) -> bool {
        self.0.view.host().now() < self.0.pace.saving_until.get()
    }

    /// This node is reading as fast as its link allows. Writers are told, and look for other stores.
    pub fn note_loading(&self) {
        self.0.pace.loading_until.set(self.0.view.host().now() + TRAFFIC_MEMORY);
    }

    pub fn is_loading(&self) -> bool {
        self.0.view.host().now() < self.0.pace.loading_until.get()
    }

    /// All that users have sent it since it was opened.
    pub fn saved_bytes(&self) -> u64 {
        self.0.pace.saved_bytes.get()
    }

    pub(crate) fn note_save(&self, bytes: usize) {
        self.0.pace.saved_bytes.update(|saved| saved + bytes as u64);
        self.0.pace.saving_until.set(self.0.view.host().now() + TRAFFIC_MEMORY);
    }
}
