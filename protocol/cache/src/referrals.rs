//! A holder's memory of who has lately asked for its chunks, and its choice of who serves the next.
//!
//! For each source it guesses when that source could next begin to send: once its own copy has come
//! and its earlier referrals are served. The next reader goes to the soonest. Readers who come all at
//! once so form a tree that doubles at each step, and readers who come one by one form a chain, in
//! which each sends only as much as it receives. A wrong guess costs time, nothing more.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use larkfs_base::{Instant, NodeId};

use crate::calls::{Offer, Referral};
use crate::chunk::{Address, Chunk, covers};

/// How often one node is made to send one chunk to one crowd, while there is anybody else.
const SENDS_MAX: u32 = 4;
/// Each earlier send counts against a source as this many chunk times, to spread the work.
const SEND_PENALTY: u32 = 4;
/// With this many chunks waiting for its link, a holder asks readers to use parity if they can.
const DECLINE_LOAD_MIN: u32 = 4;
const SOURCES_PER_CELL_MAX: usize = 64;
const CELLS_MAX: usize = 4096;
const STAY_MAX: Duration = Duration::from_secs(10);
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

#[derive(Default)]
pub struct Referrals {
    crowds: BTreeMap<Address, Crowd>,
    oldest_first: VecDeque<Address>,
}

/// The recent readers of one cell.
#[derive(Default)]
struct Crowd {
    /// Newest last.
    sources: Vec<Source>,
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

impl Source {
    fn wait(&self, now: Instant, chunk_time: Duration) -> Duration {
        (self.free_at - now) + self.chunk_time.max(chunk_time) * (1 + self.sends * SEND_PENALTY)
    }
}

impl Referrals {
    /// Decides who serves `chunk` to `reader`. The holder's own link has `own_load`.
    pub fn assign(
        &mut self,
        chunk: &Chunk,
        reader: NodeId,
        offer: Offer,
        own_load: u32,
        may_decline: bool,
        now: Instant,
    ) -> Verdict {
        let crowd = self.crowd(chunk.start());
        let (chunk_time, is_small) = (offer.chunk_time.min(CHUNK_TIME_MAX), offer.is_small);
        crowd.sources.retain(|source| source.expires > now && source.referral.peer != reader);
        if crowd.sources.is_empty() || is_small && now - crowd.last_asked > SMALL_CROWD_GAP {
            crowd.own_sends = 0;
        }
        crowd.last_asked = now;

        let own_wait = chunk_time * (1 + own_load.min(LOAD_MAX));
        let wait = |source: &Source| {
            let rumour = offer.busy_peers.iter().find(|(peer, _)| *peer == source.referral.peer);
            source.wait(now, chunk_time) + chunk_time * rumour.map_or(0, |&(_, load)| load.min(LOAD_MAX))
        };
        let candidates =
            crowd.sources.iter_mut().rev().filter(|source| covers(&source.blocks, &chunk.blocks));
        let best = candidates
            .min_by_key(|source| wait(source))
            .filter(|source| crowd.own_sends >= SENDS_MAX || wait(source) < own_wait);
        let (verdict, arrival) = match best {
            Some(source) => {
                source.free_at = source.free_at.max(now) + source.chunk_time;
                source.sends += 1;
                (Verdict::Refer(source.referral), source.free_at)
            }
            None if may_decline && own_load >= DECLINE_LOAD_MIN => return Verdict::Decline,
            None => {
                crowd.own_sends = crowd.own_sends.saturating_add(1);
                (Verdict::Serve, now + chunk_time * (1 + own_load.min(LOAD_MAX)))
            }
        };
        crowd.sources.retain(|source| source.sends < SENDS_MAX);
        if crowd.sources.len() == SOURCES_PER_CELL_MAX {
            let worst = (0..SOURCES_PER_CELL_MAX).max_by_key(|&at| crowd.sources[at].wait(now, chunk_time));
            crowd.sources.remove(worst.unwrap_or(0));
        }
        crowd.sources.push(Source {
            referral: Referral { peer: reader, flight: Some(offer.flight) },
            blocks: chunk.blocks.clone(),
            chunk_time,
            free_at: arrival.max(now + chunk_time * offer.load.min(LOAD_MAX)),
            expires: arrival + offer.stay.min(STAY_MAX),
            sends: 0,
        });
        verdict
    }

    pub fn forget(&mut self, chunk: &Chunk, peer: NodeId) {
        if let Some(crowd) = self.crowds.get_mut(&chunk.start()) {
            crowd.sources.retain(|source| source.referral.peer != peer);
        }
    }

    fn crowd(&mut self, cell: Address) -> &mut Crowd {
        if !self.crowds.contains_key(&cell) {
            if self.oldest_first.len() == CELLS_MAX
                && let Some(oldest) = self.oldest_first.pop_front()
            {
                self.crowds.remove(&oldest);
            }
            self.oldest_first.push_back(cell);
        }
        self.crowds.entry(cell).or_default()
    }
}
