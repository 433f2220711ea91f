//! What this writer has lately learned of the stores, from the replies to its own puts.
//!
//! A bad mark fades, so that a node that was slow is tried again. One that was full is asked before that.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Instant, NodeId};
use larkfs_map::Space;

const FILL_MEMORY: Duration = Duration::from_secs(20);
const LATENESS_MEMORY: Duration = Duration::from_secs(20);
const LOADING_MEMORY: Duration = Duration::from_secs(20);
/// How long a node whose put failed is passed over.
const SHUN_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Peers(BTreeMap<NodeId, Peer>);

#[derive(Default, Clone, Copy)]
pub struct Peer {
    space: Option<(Instant, Space)>,
    asked_at: Option<Instant>,
    /// Whether the last that was heard of it is that it was too full for a put.
    pub has_refused: bool,
    shunned_until: Instant,
    /// When a save last gave up a stripe for which only this store had not answered.
    pub held_up_at: Instant,
    /// When it last stored a fragment for which a save would have given up waiting.
    pub stored_late_at: Option<Instant>,
    /// Smoothed: how many doublings its puts take longer than the others of their stripes.
    lateness: f64,
    timed_at: Instant,
    /// Puts that it has yet to answer, of segments that were saved without it.
    pub stragglers: u32,
    /// When it said that it was loading files, unless it has said otherwise since.
    pub loading_at: Option<Instant>,
}

impl Peers {
    pub fn get(&self, node: NodeId) -> Peer {
        self.0.get(&node).copied().unwrap_or_default()
    }

    pub fn later_than(&self, lateness: f64, now: Instant) -> Vec<NodeId> {
        self.0.iter().filter(|(_, peer)| peer.lateness(now) > lateness).map(|(&node, _)| node).collect()
    }

    pub fn of(&mut self, node: NodeId) -> &mut Peer {
        self.0.entry(node).or_default()
    }
}

impl Peer {
    /// The share of its capacity that is in use, if known.
    pub fn fill(&self, now: Instant) -> Option<f64> {
        self.space.filter(|&(heard, _)| now - heard < FILL_MEMORY).map(|(_, space)| fill(space))
    }

    pub fn space(&self) -> Option<Space> {
        self.space.map(|(_, space)| space)
    }

    /// Whether to ask for its fill now, given that news of `age` would do. If so, it counts as asked.
    pub fn should_ask(&mut self, now: Instant, age: Duration) -> bool {
        let last = self.asked_at.max(self.space.map(|(heard, _)| heard));
        let is_due = last.is_none_or(|last| now - last >= age);
        if is_due {
            self.asked_at = Some(now);
        }
        is_due
    }

    /// How likely it is to be loading files still.
    pub fn loading(&self, now: Instant) -> f64 {
        self.loading_at.map_or(0.0, |at| (1.0 - (now - at).div_duration_f64(LOADING_MEMORY)).max(0.0))
    }

    /// Whether it has lately shown that its late answers do come.
    pub fn is_merely_slow(&self, now: Instant) -> bool {
        self.stored_late_at.is_some_and(|at| now - at < LATENESS_MEMORY)
    }

    pub fn is_shunned(&self, now: Instant) -> bool {
        now < self.shunned_until
    }

    pub fn lateness(&self, now: Instant) -> f64 {
        self.lateness * (1.0 - (now - self.timed_at).div_duration_f64(LATENESS_MEMORY)).max(0.0)
    }

    pub fn note_space(&mut self, now: Instant, space: Space) {
        (self.space, self.has_refused) = (Some((now, space)), false);
    }

    /// Counts a put at once, so that stripes placed before its reply do not all pick the same nodes.
    pub fn note_sent(&mut self, bytes: usize) {
        if let Some((_, space)) = &mut self.space {
            space.used_bytes = space.used_bytes.saturating_add(bytes as u64);
        }
    }

    /// Takes back a put of a stripe that was abandoned, or it would rule out the next stripe that needs the same room.
    pub fn note_withdrawn(&mut self, bytes: usize) {
        if let Some((_, space)) = &mut self.space {
            space.used_bytes = space.used_bytes.saturating_sub(bytes as u64);
        }
    }

    pub fn shun(&mut self, now: Instant) {
        self.shunned_until = now + SHUN_TIME;
    }

    pub fn note_time(&mut self, now: Instant, took: Duration, typical: Duration) {
        // Differences of a few milliseconds are scheduling noise.
        const NOISE: Duration = Duration::from_millis(10);
        let doublings = (took + NOISE).div_duration_f64(typical + NOISE).log2().max(0.0);
        self.lateness = (self.lateness(now) + doublings) / 2.0;
        self.timed_at = now;
    }
}

pub fn fill(space: Space) -> f64 {
    space.used_bytes as f64 / space.capacity_bytes.saturating_sub(space.withheld_bytes).max(1) as f64
}
