//! Following another reader through a whole segment.
//!
//! Referrals chunk by chunk match senders with receivers at random, which wastes a third of the links
//! when a crowd needs all of them. So readers who load one segment at the same time queue up instead,
//! at one of its holders, and each takes every chunk from the one before it. Each link then carries
//! one stream in and one out, and only the first in line talks to the holders. The line forms anew
//! for each segment, so a reader that falls behind holds up nobody for long.

use std::collections::VecDeque;
use std::time::Duration;

use larkfs_base::{Instant, MIB, NodeId, Segment, SegmentId};
use larkfs_stripe::Fragment;

use crate::Cache;
use crate::calls::{Join, Place};
use crate::chunk::Chunk;
use crate::fetch::PEER_TIME_MAX;

/// A shorter segment spreads faster as a tree than along a line.
const SEGMENT_BYTES_MIN: u32 = 2 * MIB as u32;
const WISH_BYTES_MIN: usize = MIB;
/// How many segments' lines a holder keeps, and how many a reader stands in.
const SEGMENTS_MAX: usize = 64;
/// The last in a line is followed for this many times what the segment takes on a link.
const FOLLOW_SEGMENT_TIMES: u32 = 2;
/// Nobody follows a node whose link is this many times slower than its own.
const SLOWNESS_MAX: u32 = 2;

#[derive(Default)]
pub struct Lines {
    /// As a holder: the last reader of each line.
    ends: VecDeque<End>,
    /// As a reader: the segments that it has queued for, and whom it follows there.
    joined: VecDeque<(SegmentId, Instant, Option<Leader>)>,
}

struct End {
    segment: SegmentId,
    node: NodeId,
    chunk_time: Duration,
    /// When its first chunk should reach it.
    starts: Instant,
}

#[derive(Clone, Copy)]
pub struct Leader {
    pub node: NodeId,
    pub starts: Instant,
}

impl Lines {
    /// Puts `node` at the end of the line that will serve it soonest, or at the head of a new one.
    pub fn join(&mut self, node: NodeId, join: Join, now: Instant) -> Option<Place> {
        let (chunk_time, segment_time) =
            (join.chunk_time.min(PEER_TIME_MAX), join.segment_time.min(PEER_TIME_MAX));
        let is_worth_following = |end: &End| {
            end.segment == join.segment
                && end.node != node
                && end.chunk_time <= chunk_time * SLOWNESS_MAX
                && now - end.starts < segment_time * FOLLOW_SEGMENT_TIMES
                && end.starts - now < segment_time
        };
        let best = (0..self.ends.len())
            .filter(|&at| is_worth_following(&self.ends[at]))
            .min_by_key(|&at| self.ends[at].starts);
        let place = best
            .and_then(|at| self.ends.remove(at))
            .map(|end| Place { leader: end.node, wait: end.starts - now });
        if join.may_lead {
            let starts = now + place.map_or(Duration::ZERO, |place| place.wait) + chunk_time;
            self.ends.truncate(SEGMENTS_MAX - 1);
            self.ends.push_front(End { segment: join.segment, node, chunk_time, starts });
        }
        place
    }

    pub fn leader_for(&self, chunk: &Chunk) -> Option<Leader> {
        let Fragment { segment, index } = chunk.fragment;
        let (_, _, leader) = self.joined.iter().find(|(joined, ..)| *joined == segment.id)?;
        leader.filter(|_| usize::from(index) < segment.layout.data_fragments())
    }

    pub fn set_leader(&mut self, segment: SegmentId, leader: Option<Leader>) {
        if let Some(joined) = self.joined.iter_mut().find(|(joined, ..)| *joined == segment) {
            joined.2 = leader;
        }
    }

    /// Whether this is the first wish for `segment` in a while.
    fn note_wish(&mut self, segment: SegmentId, now: Instant) -> bool {
        self.joined.retain(|&(_, at, _)| now - at < PEER_TIME_MAX * 2);
        let is_new = self.joined.iter().all(|(joined, ..)| *joined != segment);
        if is_new {
            self.joined.truncate(SEGMENTS_MAX - 1);
            self.joined.push_front((segment, now, None));
        }
        is_new
    }
}

impl Cache {
    /// Queues for a segment of which much is about to be read. Until the answer comes, and if it
    /// never does, chunks are fetched one by one.
    pub(crate) fn join_line(&self, segment: Segment, wished_bytes: usize) {
        let is_long = segment.len >= SEGMENT_BYTES_MIN && wished_bytes >= WISH_BYTES_MIN;
        if is_long && self.0.lines.borrow_mut().note_wish(segment.id, self.host().now()) {
            let cache = self.clone();
            self.host().spawn(async move {
                let leader = cache.find_leader(segment).await;
                cache.0.lines.borrow_mut().set_leader(segment.id, leader);
            });
        }
    }

    async fn find_leader(&self, segment: Segment) -> Option<Leader> {
        let mut holders = Fragment::all_of(segment).filter_map(|fragment| Some(self.slot_of(fragment)?.node));
        let keeper = holders.find(|&holder| self.0.view.is_responsive(holder))?;
        let join = {
            let pace = self.0.pace.borrow();
            Join {
                segment: segment.id,
                chunk_time: pace.time_for(pace.chunk_bytes()),
                segment_time: pace.time_for(segment.len as usize),
                may_lead: !self.is_saving()
                    && self.0.memory.borrow().read_ahead_bytes_max() >= segment.len as usize,
            }
        };
        let place = self.0.view.rpc().call(keeper, &join, PEER_TIME_MAX).await.ok()??;
        Some(Leader { node: place.leader, starts: self.host().now() + place.wait.min(PEER_TIME_MAX) })
    }
}
