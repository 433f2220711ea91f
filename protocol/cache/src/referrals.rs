//! A holder's memory of who has lately asked for its chunks, and its choice of who serves the next.
//!
//! For each source it guesses when that source could next begin to send: once its own copy has come
//! and its earlier referrals are served. The next reader goes to the soonest. Readers who come all at
//! once so form a tree, and readers who come one by one form a chain, in which each sends only as
//! much as it receives. A wrong guess costs time, nothing more.

use std::ops::Range;
use std::time::Duration;

use larkfs_base::{Instant, NodeId};

use crate::calls::{Claim, Offer, Referral};
use crate::chunk::{Address, Chunk, covers};
use crate::recent::Recent;

/// How often one node is made to send one chunk to one crowd, while there is anybody else.
const SENDS_MAX: u32 = 4;
/// Each earlier send counts against a source as this many chunk times. When everybody reads, nobody
/// has more than one copy's worth of link to spare, so trees must be nearly chains.
const SEND_PENALTY: u32 = 4;
/// With this many chunks waiting for its link, a holder asks readers to use parity if they can.
const DECLINE_LOAD_MIN: u32 = 4;
/// Readers of a small chunk are a crowd only while they come this close together. Otherwise the
/// holder serves them itself, since a referral's round trip costs more than the bytes.
const SMALL_CROWD_GAP: Duration = Duration::from_millis(50);
/// Bounds on what a peer may claim.
const CHUNK_TIME_MAX: Duration = Duration::from_secs(1);
const LOAD_MAX: u32 = 1024;

pub enum Verdict {
    Serve,
    Refer(Referral),
    Decline,
}

/// One reader's request, and the holder's circumstances.
pub struct Case<'a> {
    pub chunk: &'a Chunk,
    pub reader: NodeId,
    pub offer: &'a Offer,
    pub may_be_declined: bool,
    /// Of the holder's link, in chunk times.
    pub own_load: u32,
    pub now: Instant,
}

#[derive(Default)]
pub struct Referrals(Recent<Address, Source, Crowd>);

/// What is noted with the recent readers of chunks that start at one block.
#[derive(Default)]
struct Crowd {
    requests: u32,
    own_sends: u32,
    last_asked: Instant,
}

struct Source {
    referral: Referral,
    blocks: Range<u32>,
    chunk_time: Duration,
    free_at: Instant,
    expires: Instant,
    sends: u32,
}

impl Case<'_> {
    fn chunk_times(&self, count: u32) -> Duration {
        self.offer.chunk_time.min(CHUNK_TIME_MAX) * count.min(LOAD_MAX)
    }

    /// How long the reader would wait for `source`, with penalties.
    fn cost_of(&self, source: &Source) -> Duration {
        let rumour = self.offer.busy_peers.iter().find(|(busy, _)| *busy == source.referral.peer);
        (source.free_at - self.now)
            + source.chunk_time.max(self.chunk_times(1)) * (1 + source.sends * SEND_PENALTY)
            + self.chunk_times(rumour.map_or(0, |&(_, load)| load))
    }
}

impl Crowd {
    fn assign(&mut self, sources: &mut Vec<Source>, case: &Case) -> Verdict {
        let Case { chunk, reader, offer, now, .. } = *case;
        sources.retain(|source| source.expires > now && source.referral.peer != reader);
        if sources.is_empty() || offer.is_small && now - self.last_asked > SMALL_CROWD_GAP {
            self.own_sends = 0;
        }
        (self.last_asked, self.requests) = (now, self.requests.saturating_add(1));

        let own_cost = case.chunk_times(case.own_load.saturating_add(1));
        let candidates = sources.iter_mut().rev().filter(|source| covers(&source.blocks, &chunk.blocks));
        let best = candidates.min_by_key(|source| case.cost_of(source));
        let (verdict, arrival) = match best {
            Some(source) if self.own_sends >= SENDS_MAX || case.cost_of(source) < own_cost => {
                source.free_at = source.free_at.max(now) + source.chunk_time;
                source.sends += 1;
                (Verdict::Refer(source.referral), source.free_at)
            }
            _ if case.may_be_declined && case.own_load >= DECLINE_LOAD_MIN => return Verdict::Decline,
            _ => {
                self.own_sends = self.own_sends.saturating_add(1);
                (Verdict::Serve, now + own_cost)
            }
        };
        sources.retain(|source| source.sends < SENDS_MAX);
        sources.push(Source {
            referral: Referral { peer: reader, claim: Claim::Flight(offer.flight) },
            blocks: chunk.blocks.clone(),
            chunk_time: case.chunk_times(1),
            free_at: arrival.max(now + case.chunk_times(offer.load)),
            expires: arrival + offer.stay.bounded(),
            sends: 0,
        });
        verdict
    }
}

impl Referrals {
    /// Decides who serves the reader, and counts on the reader as a source unless it is declined.
    pub fn assign(&mut self, case: &Case) -> Verdict {
        self.0.edit(case.chunk.start(), |sources, crowd| crowd.assign(sources, case))
    }

    /// How often readers have lately asked for the chunk.
    pub fn times_asked(&mut self, chunk: &Chunk) -> u32 {
        self.0.edit(chunk.start(), |_, crowd| crowd.requests)
    }

    pub fn forget(&mut self, chunk: &Chunk, peer: NodeId) {
        self.0.edit(chunk.start(), |sources, _| sources.retain(|source| source.referral.peer != peer));
    }
}
