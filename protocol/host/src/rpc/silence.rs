//! Telling a peer that is gone from one that is busy.
//!
//! No one timeout fits both a megabyte on a full link and a machine that was switched off. So a
//! call that has waited a little sends probes, by datagram, and fails only when several in a row
//! go unanswered. Probes are counted, not timed, so a pause of our own condemns nobody. Only replies
//! and echoes count as signs of life: they prove that the path works both ways.
//!
//! Silence is a hint for choosing whom to ask. Nothing is ever concluded from it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use larkfs_base::{Instant, NodeId};

use super::wire::Kind;
use super::{CallError, Outcome, Peer, Rpc};

const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(70);
const PROBE_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// One more is sent, but has had no time to be answered.
const PROBES_UNANSWERED_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Silences {
    /// Only peers that have not been heard from since they were last probed.
    doubts: RefCell<BTreeMap<SocketAddr, Doubt>>,
    /// Smoothed over all peers: when this machine or its link is overloaded, it is more patient.
    echo_time: Cell<Duration>,
}

#[derive(Default)]
struct Doubt {
    probes: u32,
    next_probe: Instant,
}

impl Silences {
    pub(super) fn heard(&self, peer: SocketAddr) {
        self.doubts.borrow_mut().remove(&peer);
    }

    pub(super) fn echoed(&self, peer: SocketAddr, took: Duration) {
        self.heard(peer);
        self.echo_time.update(|smoothed| (smoothed * 7 + took.min(PROBE_INTERVAL_MAX)) / 8);
    }

    fn interval(&self) -> Duration {
        self.echo_time.get().max(PROBE_INTERVAL_MIN)
    }

    fn is_silent(&self, peer: SocketAddr) -> bool {
        self.doubts.borrow().get(&peer).is_some_and(|doubt| doubt.probes > PROBES_UNANSWERED_MAX)
    }

    /// Counts a probe, if one is due.
    fn take_probe(&self, peer: SocketAddr, now: Instant) -> bool {
        let interval = if self.is_silent(peer) { PROBE_INTERVAL_MAX } else { self.interval() * 3 / 4 };
        let mut doubts = self.doubts.borrow_mut();
        let doubt = doubts.entry(peer).or_default();
        let due = now >= doubt.next_probe;
        if due {
            *doubt = Doubt { probes: doubt.probes.saturating_add(1), next_probe: now + interval };
        }
        due
    }
}

impl Rpc {
    /// Whether `node` has stopped answering. Asking keeps the answer fresh, by a probe now and then.
    pub fn is_silent(&self, node: NodeId) -> bool {
        let Some((_, address)) = self.locate(Peer::Node(node)) else { return true };
        let silent = self.0.silences.is_silent(address);
        if silent {
            self.probe(node, address);
        }
        silent
    }

    pub(super) fn suspect(&self, peer: SocketAddr) {
        self.0.silences.doubts.borrow_mut().entry(peer).or_default().probes = PROBES_UNANSWERED_MAX + 1;
    }

    pub(super) async fn unless_silent(
        &self,
        node: NodeId,
        address: SocketAddr,
        reply: impl Future<Output = Outcome>,
    ) -> Outcome {
        let mut reply = pin!(reply);
        if address == self.0.address {
            return reply.await;
        }
        loop {
            if let Ok(outcome) = self.0.host.timeout(self.0.silences.interval(), &mut reply).await {
                return outcome;
            }
            self.probe(node, address);
            if self.0.silences.is_silent(address) {
                self.0.host.meters().add("rpc_silences", 1);
                return Err(CallError::Silent);
            }
        }
    }

    fn probe(&self, node: NodeId, address: SocketAddr) {
        let now = self.0.host.now();
        if self.0.silences.take_probe(address, now) {
            self.send_datagram(address, self.seal(node, Kind::Probe { sent: now }, &[]));
        }
    }
}
