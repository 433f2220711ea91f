//! Log lines for states that no single event begins: the cluster's verdict, a node's isolation, a failing disk.
//!
//! Only the council's leader logs verdicts, so a studio that collects its logs gets each change once.

use std::time::Duration;

use crate::{Node, Verdict};

/// A state is logged once two looks in a row have found it, so a hiccup writes nothing.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

impl Node {
    /// Runs for as long as the node does. Nothing but the log depends on it.
    pub async fn keep_chronicle(self) {
        let view = self.view();
        let (mut verdict, mut has_lease) = (Steady::new(Verdict::Ok), Steady::new(true));
        let mut damage_logged = 0;
        loop {
            view.host().sleep(LOOK_INTERVAL).await;
            // Only at each doubling, or a dying disk would fill the log as well.
            let damaged_reads = view.host().meters().count("store_damaged_reads");
            if damaged_reads > 2 * damage_logged {
                tracing::warn!(
                    damaged_reads,
                    "this disk has damaged data, which is mended from parity; check it"
                );
                damage_logged = damaged_reads;
            }
            match has_lease.change(view.valid_lease().is_some()) {
                Some(true) => tracing::info!("this node has reached the council again"),
                Some(false) => tracing::warn!("this node cannot reach the council; its users are waiting"),
                None => {}
            }
            if !self.is_council_leader() || view.valid_lease().is_none() {
                continue;
            }
            let status = self.status().await;
            // Evening out the load is routine.
            let seen = if status.health == Verdict::Settling { Verdict::Ok } else { status.health };
            match verdict.change(seen) {
                Some(Verdict::Ok) => tracing::info!(nodes_up = status.nodes_up, "the cluster is healthy"),
                Some(health) => {
                    tracing::warn!(
                        ?health,
                        concerns = status.concerns.join("; "),
                        "the cluster is not healthy"
                    )
                }
                None => {}
            }
        }
    }
}

/// A value that changes only when the same news comes twice.
struct Steady<T> {
    settled: T,
    latest: T,
}

impl<T: Copy + PartialEq> Steady<T> {
    fn new(value: T) -> Steady<T> {
        Steady { settled: value, latest: value }
    }

    fn change(&mut self, seen: T) -> Option<T> {
        let is_repeated = std::mem::replace(&mut self.latest, seen) == seen;
        (is_repeated && std::mem::replace(&mut self.settled, seen) != seen).then_some(seen)
    }
}
