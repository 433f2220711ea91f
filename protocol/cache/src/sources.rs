//! Taking a segment from those who loaded it just before, with one request a chunk.
//!
//! A reader signs a segment's [roster](crate::rosters) shortly before its turn in the window, so that
//! nothing waits for the answer. Each chunk then goes to the source with the least outstanding, which
//! steers round a busy one. Without sources, and for parity, the reader asks the holders.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkfs_base::{Instant, NodeId, Segment, SegmentId};
use larkfs_stripe::{Blocks, Fragment};

use crate::Cache;
use crate::calls::{Claim, Referral, Sign};
use crate::fetch::PEER_TIME_MAX;
use crate::flight::Flight;
use crate::rosters::SHARES;
use crate::serve::SAVING_LOAD;

const SEGMENTS_MAX: usize = 32;
/// After this long, a segment that is wanted again is signed for again.
const SIGNATURE_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Sources {
    /// Newest first.
    signed: VecDeque<Signed>,
    /// Chunks asked of each source and not yet answered, whatever their segment.
    outstanding: BTreeMap<NodeId, usize>,
}

struct Signed {
    segment: SegmentId,
    at: Instant,
    sources: Vec<NodeId>,
    turn: usize,
}

impl Sources {
    /// False if it has just been done.
    fn note_signing(&mut self, segment: SegmentId, now: Instant) -> bool {
        self.signed.retain(|signed| now - signed.at < SIGNATURE_LIFE);
        let is_new = self.of(segment).is_none();
        if is_new {
            self.signed.truncate(SEGMENTS_MAX - 1);
            self.signed.push_front(Signed { segment, at: now, sources: Vec::new(), turn: 0 });
        }
        is_new
    }

    fn of(&mut self, segment: SegmentId) -> Option<&mut Signed> {
        self.signed.iter_mut().find(|signed| signed.segment == segment)
    }

    /// The source to [draw](Cache::draw) a chunk from. `None` on the holders' turn: they stand in for each
    /// source that is lacking.
    pub fn choose(&mut self, Fragment { segment, index }: Fragment) -> Option<NodeId> {
        let is_data = usize::from(index) < segment.layout.data_fragments();
        let signed = self.signed.iter_mut().find(|signed| is_data && signed.segment == segment.id)?;
        signed.turn = (signed.turn + 1) % SHARES;
        signed.sources.get(signed.turn)?;
        let source = *signed.sources.iter().min_by_key(|source| self.outstanding.get(source))?;
        *self.outstanding.entry(source).or_default() += 1;
        Some(source)
    }

    fn end(&mut self, segment: SegmentId, source: NodeId, is_still_good: bool) {
        self.outstanding.entry(source).and_modify(|chunks| *chunks -= 1);
        self.outstanding.retain(|_, chunks| *chunks > 0);
        if !is_still_good && let Some(signed) = self.of(segment) {
            signed.sources.retain(|&other| other != source);
        }
    }
}

impl Cache {
    pub(crate) fn sign_roster(&self, segment: Segment) {
        if let Some(keeper) = self.slot_of(Fragment { segment, index: 0 }).map(|slot| slot.node)
            && self.0.view.is_responsive(keeper)
            && self.0.sources.borrow_mut().note_signing(segment.id, self.host().now())
        {
            let segment_time = self.0.pace.borrow().time_for(segment.len as usize);
            let stay = if self.is_saving() { Default::default() } else { self.stay() };
            let (cache, sign) = (self.clone(), Sign { segment: segment.id, segment_time, stay });
            self.host().spawn(async move {
                let view = &cache.0.view;
                if let Ok(sources) = view.rpc().call(keeper, &sign, PEER_TIME_MAX).await
                    && let Some(signed) = cache.0.sources.borrow_mut().of(segment.id)
                {
                    signed.sources = sources.into_iter().filter(|&node| view.is_responsive(node)).collect();
                }
            });
        }
    }

    pub(crate) async fn draw(&self, peer: NodeId, flight: &Flight) -> Option<Blocks> {
        let shared = self.follow(Referral { peer, claim: Claim::Roster }, flight).await;
        let is_still_good = shared.as_ref().is_some_and(|&(_, load)| load < SAVING_LOAD);
        self.0.sources.borrow_mut().end(flight.chunk.fragment.segment.id, peer, is_still_good);
        shared.map(|(blocks, _)| blocks)
    }
}
