//! Answering other caches: as the holder of a chunk, and as a peer that was named by one.

use larkfs_base::{NodeId, Rope};
use larkfs_host::Class;
use larkfs_host::rpc::Caller;
use larkfs_stripe::Blocks;

use crate::Cache;
use crate::calls::{Answer, Claim, Fetch, Offer, Referral, Role, Share, Stay, Terms};
use crate::chunk::{CHUNK_BYTES_MIN, Chunk};
use crate::fetch::PEER_TIME_MAX;
use crate::flight::{Failure, Flight, Urgency};
use crate::referrals::{Case, Verdict};

/// A node with a save on its link claims this load, so that nearly any other source is preferred.
pub const SAVING_LOAD: u32 = 32;
/// A holder would rather read its disk than refer to a host with this much more load than its own.
const HOST_LOAD_MAX: u32 = 16;

impl Cache {
    pub(crate) fn serve(&self) {
        let (rpc, cache) = (self.0.view.rpc(), self.clone());
        rpc.serve_with_body(move |caller, request, _| cache.clone().answer_as_holder(caller, request));
        let cache = self.clone();
        rpc.serve_with_body(move |_, request, _| cache.clone().answer_as_peer(request));
        let cache = self.clone();
        rpc.serve_with_body(move |caller, request, body| {
            std::future::ready((cache.answer_as_host(caller.node, request, &body), Rope::new()))
        });
        let cache = self.clone();
        rpc.serve(move |caller, sign| {
            std::future::ready(cache.0.rosters.borrow_mut().sign(caller.node, &sign, cache.host().now()))
        });
    }

    pub(crate) fn is_saving(&self) -> bool {
        [Class::Save, Class::Spare].iter().any(|&class| self.host().machine().backlog_bytes(class) > 0)
    }

    /// How long this node's link is spoken for, in the time that `chunk` takes.
    fn link_load(&self, chunk: &Chunk) -> u32 {
        let backlog = |class| self.host().machine().backlog_bytes(class);
        let reads = (backlog(Class::Read) + backlog(Class::Prefetch))
            .div_ceil(chunk.bytes().max(CHUNK_BYTES_MIN)) as u32;
        reads + if self.is_saving() { SAVING_LOAD } else { 0 }
    }

    pub(crate) fn stay(&self) -> Stay {
        self.0.memory.borrow().stay().map_or(Stay::MAX, |stay| Stay(stay * 3 / 4))
    }

    pub(crate) fn offer_for(&self, flight: &Flight) -> Offer {
        Offer {
            flight: flight.serial,
            is_small: flight.urgency.get() == Urgency::Small,
            chunk_time: self.0.pace.borrow().time_for(flight.chunk.bytes()),
            load: self.link_load(&flight.chunk) + (self.0.window.late_bytes() / CHUNK_BYTES_MIN) as u32,
            stay: self.stay(),
            busy_peers: self.0.hearsay.borrow().busy_peers(self.host().now()),
        }
    }

    async fn answer_as_holder(self, caller: Caller, Fetch { chunk, terms, role }: Fetch) -> (Answer, Rope) {
        let absent = || (Answer::Absent { map_version: self.0.view.map().version }, Rope::new());
        if !chunk.is_valid() || role == Role::Holder && !self.is_stored(chunk.fragment) {
            return absent();
        }
        match self.decide(caller.node, &chunk, terms) {
            Verdict::Serve => {}
            Verdict::Refer(referral) => {
                self.host().meters().add("cache_referrals", 1);
                return (Answer::Refer(referral), Rope::new());
            }
            Verdict::Decline => {
                self.host().meters().add("cache_declined_fetches", 1);
                return (Answer::Declined, Rope::new());
            }
        }
        let urgency = if caller.class == Class::Background { Urgency::Background } else { Urgency::Bulk };
        let found = match role {
            Role::Holder => self.gather_whole(&chunk, urgency).await,
            Role::Deputy => self.rebuild_as_deputy(&chunk).await,
        };
        match found {
            Ok(blocks) => {
                self.0.memory.borrow_mut().note_served(&chunk, self.host().now());
                (Answer::Bytes, self.body_of(blocks))
            }
            Err(Failure::Absent) => absent(),
            Err(_) => (Answer::Damaged, Rope::new()),
        }
    }

    fn decide(&self, reader: NodeId, chunk: &Chunk, terms: Terms) -> Verdict {
        let mut referrals = self.0.referrals.borrow_mut();
        let (offer, may_be_declined) = match terms {
            Terms::Open { offer, may_be_declined } => (offer, may_be_declined),
            Terms::Insist { failed } => {
                referrals.forget(chunk, failed);
                self.0.spills.forget(chunk, failed);
                return Verdict::Serve;
            }
        };
        let load = self.link_load(chunk);
        let is_busy = |host| {
            offer.busy_peers.iter().any(|&(peer, its_load)| peer == host && its_load > load + HOST_LOAD_MAX)
        };
        let host = self
            .0
            .spills
            .host_of(chunk)
            .filter(|&host| host != reader && !is_busy(host) && !self.0.memory.borrow().has(chunk));
        let case = Case {
            chunk,
            reader,
            offer: &offer,
            may_be_declined: may_be_declined && host.is_none(),
            own_load: load,
            now: self.host().now(),
        };
        match (referrals.assign(&case), host) {
            (Verdict::Serve, Some(peer)) => Verdict::Refer(Referral { peer, claim: Claim::Spill }),
            (verdict, _) => verdict,
        }
    }

    async fn answer_as_peer(self, Share { chunk, claim }: Share) -> (Option<u32>, Rope) {
        let copy =
            self.copy_of(&chunk, |flight| [Claim::Roster, Claim::Flight(flight.serial)].contains(&claim));
        if chunk.is_valid()
            && let Ok(Some(blocks)) = self.host().timeout(PEER_TIME_MAX, copy).await
        {
            if claim == Claim::Spill {
                self.0.memory.borrow_mut().note_served(&chunk, self.host().now());
            }
            return (Some(self.link_load(&chunk)), self.body_of(blocks));
        }
        (None, Rope::new())
    }

    fn body_of(&self, blocks: Blocks) -> Rope {
        self.host().meters().add("cache_served_bytes", blocks.data().len() as u64);
        blocks.into_body()
    }
}
