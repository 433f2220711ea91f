//! Reading everything, slowly, so that silent damage is found while parity can still mend it.

use std::time::Duration;

use rand::seq::SliceRandom;

use crate::Repair;

/// A small store is read more often than its period asks, since that costs next to nothing.
const PAUSE_MAX: Duration = Duration::from_secs(30);

impl Repair {
    pub(crate) async fn scrub(self, period: Duration) {
        let (store, host) = (&self.0.store, self.0.view.host());
        loop {
            host.sleep(host.jitter(PAUSE_MAX.min(period / 8))).await;
            // In a new order each time, so that a node that restarts often still gets round to all.
            let mut groups = store.groups();
            host.random(|random| groups.shuffle(random));
            for group in groups {
                let mut after = None;
                while let Some(&fragment) = store.list(group, after, 1).first() {
                    after = Some(fragment.segment.id);
                    store.pay_for_upkeep(fragment.bytes()).await;
                    // The store itself reports damage for mending.
                    let _ = store.read(fragment, 0..fragment.blocks()).await;
                    host.meters().add("repair_scrubbed_bytes", fragment.bytes() as u64);
                    let share = (fragment.bytes() as f64 / store.stored_bytes().max(1) as f64).min(1.0);
                    host.sleep(period.mul_f64(share).min(PAUSE_MAX)).await;
                }
            }
        }
    }
}
