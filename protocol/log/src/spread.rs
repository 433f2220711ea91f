//! One attempt at a stripe: sending its fragments, and waiting for all but one.
//!
//! The writer's link is what a save waits for, so one parity is sent after the others, as a spare. If they
//! are all stored promptly the save is done without it. If one lags, the spare follows the file's last segment.

use std::time::Duration;

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use larkfs_base::{Instant, KIB, MIB, NodeId, Rope, Segment};
use larkfs_host::{Class, Lane};
use larkfs_map::Missing;
use larkfs_store::{Delete, Doubt, Purpose, Put, PutError};
use larkfs_stripe::{Blocks, Fragment};

use crate::Log;
use crate::place::Placement;

/// Shorter segments are encoded in less time than it takes to wake another thread.
const ENCODE_IN_PLACE_BYTES_MAX: usize = 128 * KIB;
/// A shorter fragment leaves in one write, and so delays no other by much.
const SPARE_BYTES_MIN: usize = 32 * KIB;
/// A steady stream has no pause in which to send its spares, and so soon sends them with the rest.
const SPARE_BACKLOG_BYTES_MAX: usize = 8 * MIB;
const PUT_TIME_MAX: Duration = Duration::from_secs(120);
/// Once half of a stripe is stored, the rest is given this long, and several times what that half took.
const PATIENCE_MIN: Duration = Duration::from_secs(1);
const PATIENCE_FACTOR: u32 = 4;
/// From then on it counts against the cluster's health.
const STRAGGLER_OVERDUE_AFTER: Duration = Duration::from_secs(2);
const STRAGGLER_TIME_MAX: Duration = Duration::from_secs(20);

/// Each gives its fragment's index, and how it ended.
type Puts = FuturesUnordered<LocalBoxFuture<'static, (usize, Outcome)>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Stored,
    Full,
    Failed,
}

/// A stripe that was given up.
pub struct Abandoned {
    /// The node that had no room for it, if that was why.
    pub refuser: Option<NodeId>,
}

/// A stripe on its way to its stores. Fragments go by their indexes.
struct Attempt {
    puts: Puts,
    unstored: Vec<usize>,
    spare: Option<usize>,
    began: Instant,
    /// What the first half of the stripe took, which the rest are judged by.
    typical: Option<Duration>,
}

impl Log {
    /// Succeeds if the segment is saved. `failures` counts earlier attempts, and adds patience.
    pub(crate) async fn spread(
        &self,
        segment: Segment,
        placement: Placement,
        data: &Rope,
        class: Class,
        failures: u32,
    ) -> Result<(), Abandoned> {
        let host = self.0.view.host();
        for &node in &placement.nodes {
            self.0.peers.borrow_mut().of(node).note_sent(Fragment { segment, index: 0 }.bytes());
        }
        let fragments = self.encode(segment, data.clone()).await;
        let spare = self.spare(segment, &placement, class);
        let class_of = |index| if Some(index) == spare { Class::Spare } else { class };
        let mut attempt = Attempt {
            puts: (0..).zip(fragments).map(|(index, it)| self.put(&placement, it, class_of(index))).collect(),
            unstored: (0..placement.nodes.len()).collect(),
            spare,
            began: host.now(),
            typical: None,
        };
        if let Err(abandoned) = self.wait_for_enough(&mut attempt, &placement, failures).await {
            // Nobody was told of this segment, so its writer may clear it up. The sweep gets what this misses.
            for (fragment, &node) in Fragment::all_of(segment).zip(&placement.nodes) {
                self.0.view.rpc().cast(node, &Delete(vec![fragment]));
                if abandoned.refuser != Some(node) {
                    self.0.peers.borrow_mut().of(node).note_withdrawn(fragment.bytes());
                }
            }
            if abandoned.refuser.is_some() {
                host.spawn(self.clone().delete_once_stored(segment, placement.nodes, attempt.puts));
            }
            return Err(abandoned);
        }
        let Attempt { puts, unstored, began, typical, .. } = attempt;
        if let Some(&last) = unstored.first() {
            let fragment = Fragment { segment, index: last as u8 };
            let timing = (Some(last) != spare).then(|| (began, typical.unwrap_or(host.now() - began)));
            host.spawn(self.clone().follow_up(fragment, placement.nodes[last], puts, timing));
        }
        Ok(())
    }

    /// A refusal comes at once, while the other fragments are still on their way to their disks, where a delete finds
    /// nothing. Left to the sweep, they would hold the very room that saves are waiting for, and so cause more refusals.
    async fn delete_once_stored(self, segment: Segment, nodes: Vec<NodeId>, puts: Puts) {
        let bytes = puts.len() * Fragment { segment, index: 0 }.bytes();
        let Some(_room) = self.0.stragglers.try_take(bytes) else { return };
        let deleting = puts.for_each(|(index, outcome)| {
            if outcome == Outcome::Stored {
                self.0.view.rpc().cast(nodes[index], &Delete(vec![Fragment { segment, index: index as u8 }]));
            }
            std::future::ready(())
        });
        let _or_left_to_the_sweep = self.0.view.host().timeout(STRAGGLER_OVERDUE_AFTER, deleting).await;
    }

    /// Fails once the stripe is not worth waiting for.
    async fn wait_for_enough(
        &self,
        attempt: &mut Attempt,
        placement: &Placement,
        failures: u32,
    ) -> Result<(), Abandoned> {
        let (host, nodes) = (self.0.view.host(), &placement.nodes);
        let Attempt { ref mut puts, ref mut unstored, ref mut typical, spare, began } = *attempt;
        // A copy replaces a segment that has all its parity, so it must have all of its own.
        let is_left_behind = |index: usize| placement.left_behind == Some(nodes[index]);
        let may_lack = |indexes: &[usize]| match *indexes {
            [] => true,
            [index] => placement.purpose == Purpose::User || is_left_behind(index),
            _ => false,
        };
        let (mut failed, mut deadline) = (Vec::new(), began + PUT_TIME_MAX);
        while !may_lack(unstored) {
            let Ok(Some((index, outcome))) = host.until(deadline, puts.next()).await else {
                host.meters().add("log_stripes_timed_out", 1);
                let mut peers = self.0.peers.borrow_mut();
                unstored.iter().for_each(|&index| peers.of(nodes[index]).shun(host.now()));
                return Err(Abandoned { refuser: None });
            };
            if outcome != Outcome::Stored {
                // A disk that is full could not rebuild the fragment either, so the stripe would stay short of it.
                let refuser = (outcome == Outcome::Full && !is_left_behind(index)).then_some(nodes[index]);
                failed.push(index);
                if refuser.is_some() || !may_lack(&failed) {
                    return Err(Abandoned { refuser });
                }
                continue;
            }
            unstored.retain(|&other| other != index);
            let took = host.now() - began;
            // Our own disk's answer says nothing of how long the wire takes.
            let is_telling = nodes[index] != self.0.view.me() || unstored.len() <= 1;
            if typical.is_none() && is_telling && unstored.len() <= nodes.len().div_ceil(2) {
                *typical = Some(took);
                deadline = host.now() + (PATIENCE_MIN + took * PATIENCE_FACTOR) * (1 << failures.min(6));
            }
            if Some(index) != spare {
                self.note_time(nodes[index], began, typical.unwrap_or(took));
            }
        }
        Ok(())
    }

    /// The fragment to send last, if any: the last parity that has to cross the wire.
    fn spare(&self, segment: Segment, placement: &Placement, class: Class) -> Option<usize> {
        let (view, bytes) = (&self.0.view, Fragment { segment, index: 0 }.bytes());
        let backlog = view.host().machine().backlog_bytes(Class::Spare);
        let is_worthwhile = class == Class::Save
            && placement.left_behind.is_none()
            && bytes >= SPARE_BYTES_MIN
            && backlog + bytes <= SPARE_BACKLOG_BYTES_MAX;
        placement.nodes.iter().rposition(|&node| node != view.me()).filter(|_| is_worthwhile)
    }

    async fn encode(&self, segment: Segment, data: Rope) -> Vec<Blocks> {
        if data.len() <= ENCODE_IN_PLACE_BYTES_MAX {
            return larkfs_stripe::encode(segment, &data);
        }
        self.0.view.host().blocking(Lane::Compute, move || larkfs_stripe::encode(segment, &data)).await
    }

    fn put(
        &self,
        placement: &Placement,
        blocks: Blocks,
        class: Class,
    ) -> LocalBoxFuture<'static, (usize, Outcome)> {
        let (group_version, purpose) = (placement.group_version, placement.purpose.clone());
        let put =
            Put { fragment: blocks.fragment(), group_version, holders: placement.nodes.clone(), purpose };
        let index = usize::from(put.fragment.index);
        let (log, node) = (self.clone(), placement.nodes[index]);
        Box::pin(async move {
            let view = &log.0.view;
            let reply = view.rpc().call_with_body(node, class, &put, blocks.into_body(), PUT_TIME_MAX).await;
            let (now, mut peers) = (view.host().now(), log.0.peers.borrow_mut());
            let peer = peers.of(node);
            let Ok((reply, _)) = reply else {
                peer.shun(now);
                return (index, Outcome::Failed);
            };
            peer.note_space(now, reply.space);
            peer.loading_at = reply.is_loading.then_some(now);
            match reply.outcome {
                Ok(()) => return (index, Outcome::Stored),
                Err(PutError::Stale(_)) => view.map_wanted().notify(),
                Err(PutError::Full) => {
                    view.host().meters().add("log_puts_refused_as_full", 1);
                    peer.has_refused = true;
                    return (index, Outcome::Full);
                }
                Err(PutError::Disk | PutError::Invalid) => peer.shun(now),
            }
            (index, Outcome::Failed)
        })
    }

    /// Sees the last fragment home, within bounds. Failing that, its node is told to rebuild it.
    /// `timing` is when its put began and what the others took, unless it was meant to be last.
    async fn follow_up(
        self,
        fragment: Fragment,
        node: NodeId,
        mut put: Puts,
        timing: Option<(Instant, Duration)>,
    ) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let note_time = || timing.map_or((), |(began, typical)| self.note_time(node, began, typical));
        if let Some(_room) = self.0.stragglers.try_take(fragment.bytes()) {
            self.0.peers.borrow_mut().of(node).stragglers += 1;
            let mut outcome = host.timeout(STRAGGLER_OVERDUE_AFTER, put.next()).await;
            if outcome.is_err() {
                let _overdue = Missing::new(view, 1);
                outcome = host.timeout(STRAGGLER_TIME_MAX, put.next()).await;
            }
            self.0.peers.borrow_mut().of(node).stragglers -= 1;
            match outcome {
                Ok(Some((_, Outcome::Stored))) => return note_time(),
                Ok(_) => {}
                Err(_) => note_time(),
            }
        }
        host.meters().add("log_fragments_left_to_repair", 1);
        self.0.reminders.add(fragment, Doubt::Real);
    }

    fn note_time(&self, node: NodeId, began: Instant, typical: Duration) {
        let now = self.0.view.host().now();
        self.0.peers.borrow_mut().of(node).note_time(now, now - began, typical);
    }
}
