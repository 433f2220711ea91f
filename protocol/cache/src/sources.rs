//! Taking a segment from those who loaded it just before, with one request a chunk.
//!
//! A reader signs a segment's [roster](crate::rosters) shortly before its turn in the window, so that
//! little waits for the answer. Each chunk then goes to the source with the least outstanding, which
//! steers round a busy one. Without sources, and for parity, the reader asks the holders.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkfs_base::{Instant, NodeId, Segment, SegmentId};
use larkfs_stripe::{Blocks, Fragment};

use crate::Cache;
use crate::calls::{Claim, Referral, Sign};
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
    last: [Option<NodeId>; SHARES],
}

struct Signed {
    segment: SegmentId,
    at: Instant,
    /// Or no longer waited for.
    is_answered: bool,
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
            self.signed.push_front(Signed {
                segment,
                at: now,
                is_answered: false,
                sources: Vec::new(),
                turn: 0,
            });
        }
        is_new
    }

    fn note_answer(&mut self, segment: SegmentId, sources: Vec<NodeId>) {
        self.last = std::array::from_fn(|index| sources.get(index).copied());
        if let Some(signed) = self.of(segment) {
            (signed.is_answered, signed.sources) = (true, sources);
        }
    }

    fn of(&mut self, segment: SegmentId) -> Option<&mut Signed> {
        self.signed.iter_mut().find(|signed| signed.segment == segment)
    }

    /// `None` on the holders' turn: they stand in for each source that is lacking.
    fn choose(&mut self, Fragment { segment, index }: Fragment) -> Option<NodeId> {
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
            let sign = Sign {
                segment: segment.id,
                segment_time: self.0.pace.borrow().time_for(segment.len as usize),
                stay: if self.is_saving() { Default::default() } else { self.stay() },
                last_sources: self.0.sources.borrow().last,
            };
            let cache = self.clone();
            self.host().spawn(async move {
                let mut sources = cache.0.view.rpc().hail(keeper, &sign).await.unwrap_or_default();
                sources.retain(|&node| cache.0.view.is_responsive(node));
                cache.0.sources.borrow_mut().note_answer(segment.id, sources);
                cache.0.roster_answered.notify();
            });
        }
    }

    /// The source to [draw](Cache::draw) from, if any. This waits for the roster's answer, which only a load's
    /// first segment lacks. Without it, all of a crowd would turn to each holder, and be referred to strangers.
    pub(crate) async fn choose_source(&self, fragment: Fragment) -> Option<NodeId> {
        let is_known = || self.0.sources.borrow_mut().of(fragment.segment.id).is_none_or(|it| it.is_answered);
        if !is_known() {
            let limit = self.patience_with_peers();
            let _holders_will_do =
                self.host().timeout(limit, self.0.roster_answered.wait_until(is_known)).await;
            self.0
                .sources
                .borrow_mut()
                .of(fragment.segment.id)
                .into_iter()
                .for_each(|it| it.is_answered = true);
        }
        self.0.sources.borrow_mut().choose(fragment)
    }

    pub(crate) async fn draw(&self, peer: NodeId, flight: &Flight) -> Option<Blocks> {
        let shared = self.follow(Referral { peer, claim: Claim::Roster }, flight).await;
        let is_still_good = shared.as_ref().is_some_and(|&(_, load)| load < SAVING_LOAD);
        self.0.sources.borrow_mut().end(flight.chunk.fragment.segment.id, peer, is_still_good);
        shared.map(|(blocks, _)| blocks)
    }
}
