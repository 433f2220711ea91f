//! Getting a chunk whose holder is down, slow or unreachable, lacks it, or sends it damaged.
//!
//! The reader rebuilds it from the same blocks of other fragments, and fetches those as it fetches
//! anything: through its own cache, and by referral. Someone who reads the whole segment wants the
//! other data anyway, so the parity merely takes the missing chunk's place on the link. A crowd
//! spreads the parity as a tree. Only readers of tiles need a node to stand in for the holder (`deputy`).

use std::time::Duration;

use larkfs_base::{PARITY_FRAGMENTS, Rope};
use larkfs_host::Lane;
use larkfs_store::{Read, Suspect};
use larkfs_stripe::{Blocks, Fragment, rebuild};

use crate::chunk::Chunk;
use crate::fetch::HOLDER_TIME_MAX;
use crate::flight::{Failure, Gathering, Progress, Urgency};
use crate::{Cache, ReadError};

const MAP_WAIT_MAX: Duration = Duration::from_secs(1);
const MAP_WAITS_MAX: usize = 2;
const RELAYS_MAX: usize = 2;

/// How sure a reader is that a segment is still in use. It matters when as many holders lack the segment as the parity
/// covers, and the rest are late. The segment has then either been deleted, or has no redundancy left.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Location {
    /// The cleaner may have moved the data. Looking that up is quicker than waiting for a hung disk, so the read fails.
    MayBeOld,
    /// The late holders are waited for.
    Trusted,
}

impl Location {
    /// Nodes that merely do not answer prove nothing.
    fn is_gone(self, failures: &[Failure]) -> bool {
        let absences = failures.iter().filter(|&&failure| failure == Failure::Absent).count();
        absences > PARITY_FRAGMENTS || self == Location::MayBeOld && absences == PARITY_FRAGMENTS
    }
}

impl Cache {
    /// Sees `direct`, a gathering of `chunk`, through to its bytes by whatever way works.
    pub(crate) async fn obtain(
        &self,
        chunk: &Chunk,
        mut direct: Gathering,
        urgency: Urgency,
        location: Location,
    ) -> Result<Blocks, ReadError> {
        for _ in 0..MAP_WAITS_MAX {
            let failures = match self.fetch_or_rebuild(chunk, direct, urgency, location).await {
                Ok(blocks) => return Ok(blocks),
                Err(failures) => failures,
            };
            if location.is_gone(&failures) {
                return Err(ReadError::Gone);
            }
            let old_map =
                |failure: &Failure| if let Failure::OldMap(newer) = *failure { Some(newer) } else { None };
            match failures.iter().filter_map(old_map).max() {
                Some(version) if self.await_map(version).await => direct = self.gather(chunk, urgency),
                _ => break,
            }
        }
        let blocks = self.last_resort(chunk, urgency).await;
        blocks.inspect(|blocks| self.land(blocks)).ok_or_else(|| {
            self.host().meters().add("cache_unavailable_reads", 1);
            ReadError::Unavailable
        })
    }

    /// Asks for as few other fragments as could do, and for one more whenever one fails or is late.
    pub(crate) async fn fetch_or_rebuild(
        &self,
        chunk: &Chunk,
        direct: Gathering,
        urgency: Urgency,
        location: Location,
    ) -> Result<Blocks, Vec<Failure>> {
        let needed = chunk.fragment.segment.layout.data_fragments();
        let mut asked = vec![direct];
        let mut fragments = vec![chunk.fragment.index];
        let mut spares = None;
        loop {
            let (mut landed, mut coming, mut failures) = (Vec::new(), 0, Vec::new());
            let own_failure = match asked[0].progress() {
                Progress::Landed(blocks) => return Ok(blocks),
                Progress::Coming => {
                    Gathering::any_change(&asked).await;
                    continue;
                }
                Progress::Declined | Progress::Late => None,
                Progress::Failed(failure) => Some(failure),
            };
            failures.extend(own_failure);
            for sibling in &asked[1..] {
                match sibling.progress() {
                    Progress::Landed(blocks) => landed.push(blocks),
                    Progress::Coming => coming += 1,
                    Progress::Declined | Progress::Late => {}
                    Progress::Failed(failure) => failures.push(failure),
                }
            }
            if landed.len() >= needed {
                return self.rebuild(chunk.fragment, landed, own_failure).await.ok_or(failures);
            }
            let spares = spares.get_or_insert_with(|| self.siblings(chunk));
            let is_short = landed.len() + coming < needed;
            // All who rebuild from this row pick the same one, so that no more is fetched than is needed.
            let declined = (0..asked.len()).filter(|&at| matches!(asked[at].progress(), Progress::Declined));
            if is_short && let Some(spare) = spares.next() {
                asked.push(self.gather(&spare, urgency));
                fragments.push(spare.fragment.index);
            } else if is_short && let Some(at) = declined.min_by_key(|&at| fragments[at]) {
                self.insist(&asked[at]);
            } else if landed.len() + failures.len() == asked.len() || is_short && location.is_gone(&failures)
            {
                return Err(failures);
            } else {
                Gathering::any_change(&asked).await;
            }
        }
    }

    /// The same blocks of the other fragments: first those that cost nothing more, then data, then parity.
    fn siblings(&self, chunk: &Chunk) -> std::vec::IntoIter<Chunk> {
        let mut siblings: Vec<_> = rest_of_row(chunk).collect();
        siblings.sort_by_cached_key(|sibling| !self.is_at_hand(sibling));
        siblings.into_iter()
    }

    /// Whether rebuilding `chunk` would put no more on this node's link than fetching it.
    pub(crate) fn is_cheap_to_rebuild(&self, chunk: &Chunk) -> bool {
        let others_needed = chunk.fragment.segment.layout.data_fragments() - 1;
        rest_of_row(chunk).filter(|sibling| self.is_at_hand(sibling)).take(others_needed).count()
            == others_needed
    }

    async fn rebuild(&self, wanted: Fragment, sources: Vec<Blocks>, why: Option<Failure>) -> Option<Blocks> {
        let blocks = self.host().blocking(Lane::Compute, move || rebuild(wanted, &sources)).await.ok()?;
        self.host().meters().add("cache_rebuilt_bytes", blocks.data().len() as u64);
        if let (Some(Failure::Absent | Failure::Damaged), Some(slot)) = (why, self.slot_of(wanted)) {
            self.0.view.rpc().cast(slot.node, &Suspect(wanted));
        }
        self.land(&blocks);
        Some(blocks)
    }

    /// Whether a map of at least `version` came in time.
    async fn await_map(&self, version: u64) -> bool {
        let view = &self.0.view;
        view.map_wanted().notify();
        let has_come = view.map_changed().wait_until(|| view.map().version >= version);
        self.host().timeout(MAP_WAIT_MAX, has_come).await.is_ok()
    }

    /// Asks the holder though it seems to be down, and then by way of nodes that may still reach it.
    async fn last_resort(&self, chunk: &Chunk, urgency: Urgency) -> Option<Blocks> {
        let (view, rpc) = (&self.0.view, self.0.view.rpc());
        let class = urgency.class();
        let request = Read { fragment: chunk.fragment, blocks: chunk.blocks.clone() };
        for holder in self.holders_of(chunk.fragment)? {
            let mut reply = self.call(holder, &request, urgency, HOLDER_TIME_MAX).await;
            let fellows = Fragment::all_of(chunk.fragment.segment).filter_map(|other| self.slot_of(other));
            let mut relays = fellows
                .map(|slot| slot.node)
                .filter(|&relay| relay != holder && relay != view.me() && view.is_responsive(relay))
                .take(RELAYS_MAX);
            while reply.is_err()
                && view.map().is_up(holder)
                && let Some(relay) = relays.next()
            {
                reply = rpc
                    .call_with_body_via(relay, holder, class, &request, Rope::new(), HOLDER_TIME_MAX)
                    .await;
            }
            if let Ok((Ok(()), body)) = reply {
                return self.verify(chunk, &body, holder);
            }
        }
        None
    }
}

fn rest_of_row(chunk: &Chunk) -> impl Iterator<Item = Chunk> {
    let others = Fragment::all_of(chunk.fragment.segment).filter(|&other| other != chunk.fragment);
    others.map(|fragment| Chunk { fragment, blocks: chunk.blocks.clone() })
}
