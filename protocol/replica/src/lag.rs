//! Keeping leaderships off a node whose link is slow or swamped.
//!
//! A slow follower delays nobody, but every change to a group crosses its leader's link four times.
//! Each node times a round trip that it makes anyway, and tells its peers. A leader that lags far behind
//! most of its followers abdicates. The test is relative, so a cluster that is slow all over stays put.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkfs_base::{Instant, NodeId};

/// A node's lag is the median of this many round trips, so that a hiccup moves nothing.
const SAMPLES: usize = 5;
/// The queue of an ordinary link that is reading flat out is shorter than this.
const LAG_TOLERATED: Duration = Duration::from_millis(8);
const LAG_RATIO_TOLERATED: u32 = 3;
/// A node that lags because it is busy recovers as it sheds groups. Shedding all at once would only
/// pile them on the next.
const SHEDDING_GAP: Duration = Duration::from_millis(300);
/// So that one stalled disk does not pass for the norm.
const SYNC_TIME_COUNTED_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Lags {
    samples: RefCell<VecDeque<Duration>>,
    peers: RefCell<BTreeMap<NodeId, Duration>>,
    peers_sync_time: Cell<Duration>,
    next_shedding: Cell<Instant>,
}

impl Lags {
    pub fn note_round_trip(&self, took: Duration) {
        let mut samples = self.samples.borrow_mut();
        samples.truncate(SAMPLES - 1);
        samples.push_front(took);
    }

    pub fn note_peer(&self, peer: NodeId, lag: Duration, sync_time: Duration) {
        self.peers.borrow_mut().insert(peer, lag);
        self.peers_sync_time.update(|smoothed| (smoothed * 7 + sync_time.min(SYNC_TIME_COUNTED_MAX)) / 8);
    }

    pub fn peers_sync_time(&self) -> Duration {
        self.peers_sync_time.get()
    }

    pub fn own(&self) -> Duration {
        let mut sorted = [Duration::ZERO; SAMPLES];
        sorted.iter_mut().zip(&*self.samples.borrow()).for_each(|(slot, took)| *slot = *took);
        sorted.sort();
        sorted[SAMPLES / 2]
    }

    /// Whether one more group may be given up now.
    pub fn take_turn(&self, now: Instant) -> bool {
        let is_due = now >= self.next_shedding.get();
        if is_due {
            self.next_shedding.set(now + SHEDDING_GAP);
        }
        is_due
    }

    /// `None` is a follower that has not been heard from lately, whose lag may be that of an idle hour.
    pub fn is_outpaced_by_most(&self, followers: impl ExactSizeIterator<Item = Option<NodeId>>) -> bool {
        let count = followers.len();
        followers.flatten().filter(|&peer| self.is_outpaced_by(peer)).count() * 2 > count
    }

    pub fn is_outpaced_by(&self, peer: NodeId) -> bool {
        let own = self.own();
        own > LAG_TOLERATED
            && self.peers.borrow().get(&peer).is_some_and(|&lag| lag < own / LAG_RATIO_TOLERATED)
    }
}
