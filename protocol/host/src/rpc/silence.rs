//! Telling a peer that is gone from one that is busy.
//!
//! No one timeout fits both a megabyte on a full link and a machine that was switched off. So a
//! call that has waited a little sends probes, by datagram, and fails only when several in a row
//! go unanswered. Probes are counted, not timed, so a pause of our own condemns nobody. Only replies
//! and echoes count as signs of life: they prove that the path works both ways.
//!
//! Probing must not be what keeps an overloaded cluster overloaded. So the longer a call has waited on a
//! peer that echoes, and the slower all replies have been of late, the fewer probes it sends. All calls to one peer share them.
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
use crate::{Class, Signal};

const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(70);
const PROBE_INTERVAL_MAX: Duration = Duration::from_millis(500);
/// One more is sent, but has had no time to be answered.
const PROBES_UNANSWERED_MAX: u32 = 4;
/// A reply that took longer was most likely waiting for a lock or a death, which says nothing of load.
const REPLY_TIME_COUNTED_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Silences {
    /// Only peers that have not been heard from since they were last probed.
    doubts: RefCell<BTreeMap<SocketAddr, Doubt>>,
    /// The earliest time for each peer's next probe, even if it has answered the last.
    next_probes: RefCell<BTreeMap<SocketAddr, Instant>>,
    last_replies: RefCell<BTreeMap<SocketAddr, LastReply>>,
    /// Notified when a peer has missed its first probe.
    missed: Signal,
    probed: Signal,
    /// Smoothed over all peers: when this machine or its link is overloaded, it is more patient.
    echo_time: Cell<Duration>,
    /// Likewise, of calls that carry no body.
    reply_time: Cell<Duration>,
    /// And of those that do, which spend most of it waiting for this machine's own link.
    delivery_time: Cell<Duration>,
}

#[derive(Default)]
struct Doubt {
    probes: u32,
}

/// How far a peer has got with the calls on its control connection.
#[derive(Clone, Copy, Default)]
pub(super) struct LastReply {
    pub at: Instant,
    /// The highest number that it has answered.
    pub latest_call: u64,
}

impl Silences {
    pub(super) fn heard(&self, peer: SocketAddr) {
        // The long pause between a silent peer's probes is over too.
        if self.doubts.borrow_mut().remove(&peer).is_some_and(|it| it.probes > PROBES_UNANSWERED_MAX) {
            self.next_probes.borrow_mut().remove(&peer);
        }
    }

    pub(super) fn echoed(&self, peer: SocketAddr, took: Duration) {
        self.heard(peer);
        self.echo_time.update(|smoothed| (smoothed * 7 + took.min(PROBE_INTERVAL_MAX)) / 8);
    }

    pub(super) fn replied(&self, had_body: bool, took: Duration) {
        let usual = if had_body { &self.delivery_time } else { &self.reply_time };
        usual.update(|smoothed| (smoothed * 15 + took.min(REPLY_TIME_COUNTED_MAX)) / 16);
    }

    pub(super) fn note_reply(&self, peer: SocketAddr, call: u64, now: Instant) {
        let mut replies = self.last_replies.borrow_mut();
        let last = replies.entry(peer).or_default();
        *last = LastReply { at: now, latest_call: last.latest_call.max(call) };
    }

    pub(super) fn last_reply(&self, peer: SocketAddr) -> Option<LastReply> {
        self.last_replies.borrow().get(&peer).copied()
    }

    /// Between probes that go unanswered.
    fn interval(&self) -> Duration {
        self.echo_time.get().max(self.reply_time.get() / 4).max(PROBE_INTERVAL_MIN)
    }

    /// Until a call that has `waited` next looks at a peer that is not in doubt.
    fn rest(&self, waited: Duration) -> Duration {
        (waited / 2).min(PROBE_INTERVAL_MAX).max(self.reply_time.get() * 2).max(self.interval())
    }

    fn is_in_doubt(&self, peer: SocketAddr) -> bool {
        self.doubts.borrow().contains_key(&peer)
    }

    pub(super) fn is_silent(&self, peer: SocketAddr) -> bool {
        self.doubts.borrow().get(&peer).is_some_and(|doubt| doubt.probes > PROBES_UNANSWERED_MAX)
    }

    /// Counts a probe, if one is due.
    fn take_probe(&self, peer: SocketAddr, now: Instant) -> bool {
        let interval = if self.is_silent(peer) { PROBE_INTERVAL_MAX } else { self.interval() * 3 / 4 };
        let due = self.next_probes.borrow().get(&peer).is_none_or(|&next| now >= next);
        if due {
            self.next_probes.borrow_mut().insert(peer, now + interval);
            let mut doubts = self.doubts.borrow_mut();
            let doubt = doubts.entry(peer).or_default();
            doubt.probes = doubt.probes.saturating_add(1);
            if doubt.probes == 2 {
                self.missed.notify();
            }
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

    /// For one who is calling `node`: an early warning that it may turn out to be silent.
    pub async fn until_probe_missed(&self, node: NodeId) {
        let (silences, address) =
            (&self.0.silences, self.locate(Peer::Node(node)).map(|(_, address)| address));
        let has_missed =
            |address| silences.doubts.borrow().get(&address).is_some_and(|doubt| doubt.probes > 1);
        silences.missed.wait_until(|| address.is_some_and(has_missed)).await;
    }

    /// For one who waits on `node` by other means than a call, and asks again and again: whether it is silent.
    pub fn sound_out(&self, node: NodeId) -> bool {
        let Some((_, address)) = self.locate(Peer::Node(node)) else { return true };
        self.probe(node, address);
        self.0.silences.is_silent(address)
    }

    /// Whether `node` has yet to answer its last probe.
    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        self.locate(Peer::Node(node)).is_none_or(|(_, address)| self.0.silences.is_in_doubt(address))
    }

    /// Notified when a probe is sent or received: this node has had to wait for another, or another for this one.
    pub fn probed(&self) -> &Signal {
        &self.0.silences.probed
    }

    /// How long this node's calls have taken of late, up to a second. Time limits that blame a peer should allow for it.
    pub fn reply_time(&self) -> Duration {
        self.0.silences.reply_time.get()
    }

    pub(super) fn suspect(&self, peer: SocketAddr) {
        self.0.silences.doubts.borrow_mut().entry(peer).or_default().probes = PROBES_UNANSWERED_MAX + 1;
    }

    pub(super) async fn unless_silent(
        &self,
        node: NodeId,
        address: SocketAddr,
        (class, has_body): (Class, bool),
        reply: impl Future<Output = Outcome>,
    ) -> Outcome {
        let mut reply = pin!(reply);
        if address == self.0.address {
            return reply.await;
        }
        let (host, silences) = (&self.0.host, &self.0.silences);
        let (began, mut is_in_doubt) = (host.now(), silences.is_in_doubt(address));
        // A body is not asked after until it has taken half as long again as bodies have of late.
        let head_start = silences.delivery_time.get() * if has_body { 3 } else { 0 };
        let (mut review_after, mut looked) = (self.call_patience() + head_start, began);
        loop {
            let waited = host.now() - began + head_start;
            let pause = if is_in_doubt { silences.interval() } else { silences.rest(waited) };
            if let Ok(outcome) = host.until(looked + pause, &mut reply).await {
                return outcome;
            }
            // The reply to another call is as good as an echo, and shows that the control connections work.
            let is_control = class == Class::Control;
            let replied = silences.last_reply(address).map(|it| it.at);
            if let Some(at) =
                replied.filter(|&at| at > looked && is_control && !silences.is_in_doubt(address))
            {
                (looked, is_in_doubt) = (at, false);
                continue;
            }
            looked = host.now();
            is_in_doubt = silences.is_in_doubt(address);
            self.probe(node, address);
            if silences.is_silent(address) {
                host.meters().add("rpc_silences", 1);
                return Err(CallError::Silent);
            }
            // The peer may have been waiting for a lock or a death, so the same call asks ever more seldom.
            if host.now() - began >= review_after {
                review_after *= 2;
                self.doubt_path(address);
            }
        }
    }

    fn probe(&self, node: NodeId, address: SocketAddr) {
        let now = self.0.host.now();
        if self.0.silences.take_probe(address, now) {
            self.0.host.meters().add("rpc_probes", 1);
            self.probed().notify();
            self.send_datagram(address, self.seal(node, Kind::Probe { sent: now }, &[]));
        }
    }
}
