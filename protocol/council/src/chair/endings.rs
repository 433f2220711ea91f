//! Ending the leases of nodes that have gone silent.
//!
//! The chair only suspects; a majority of the seats decide, each by its own clock. First, if they have let
//! a lease run out though the council was steady, it is committed as *ending*, which stops all grants.
//! Second, if they know of that and their grants have run out, it is committed as *ended*. For a dead node
//! the second step follows at once. It is there for the node that was renewed in between.
//!
//! Once the first step is committed and the grants have run out, nothing can bring the lease back: it has *expired*.
//! That needs no commit to be true, so the chair announces it at once, and recalls stop waiting for the holder.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larkfs_base::{LeaseId, NodeId, ReplicaId};
use larkfs_map::LeaseState;

use super::Chair;
use crate::calls::{News, Testify, Testimony};
use crate::lease::{RENEWAL_INTERVAL, TERM, majority_of};
use crate::ledger::Succession;
use crate::seat::CATCH_UP_TIME_MAX;

const TESTIMONY_TIME_MAX: Duration = CATCH_UP_TIME_MAX.saturating_mul(2);
/// How long the other seats are waited for, once a majority has answered.
const STRAGGLER_TIME: Duration = Duration::from_millis(20);
const WATCH_PAUSE_MIN: Duration = Duration::from_millis(10);
const WATCH_PAUSE_MAX: Duration = Duration::from_millis(200);
/// Bounds the datagrams that the chair sends when many nodes stop together.
const NEWS_PAUSE_PER_MEMBER: Duration = Duration::from_micros(100);
/// What a datagram has room for beside the deltas. Recalls wait for the commit of any further leases.
const NEWS_LEASES_MAX: usize = 12;

impl Chair {
    pub(super) async fn watch_leases(self: Rc<Self>) {
        let host = self.local.host();
        loop {
            let (suspects, mut pause) = self.suspects();
            if !suspects.is_empty() {
                pause = pause.min(self.judge(suspects).await);
            }
            host.sleep(pause.clamp(WATCH_PAUSE_MIN, WATCH_PAUSE_MAX)).await;
        }
    }

    /// The leases to ask about, and how long until there may be another.
    fn suspects(&self) -> (Vec<LeaseId>, Duration) {
        let (map, now) = (self.local.view.map(), self.local.host().now());
        let (mut suspects, mut soonest) = (Vec::new(), TERM);
        for (&node, member) in
            map.members.iter().filter(|(_, member)| member.lease_state != LeaseState::Ended)
        {
            let lease = LeaseId { node, epoch: member.lease_epoch };
            let time_left = self.local.seat.time_left(lease, now);
            if time_left.is_zero() || member.lease_state == LeaseState::Ending {
                suspects.push(lease);
            } else {
                soonest = soonest.min(time_left);
            }
        }
        (suspects, soonest)
    }

    /// Takes each lease one step further if the seats agree. Returns when to look again.
    async fn judge(&self, leases: Vec<LeaseId>) -> Duration {
        let (request, council, states) = {
            let map = self.local.view.map();
            let states: Vec<LeaseState> =
                leases.iter().map(|lease| map.members[&lease.node].lease_state).collect();
            (Testify { map_version: map.version, leases }, map.council.clone(), states)
        };
        if !self.is_undisputed(council.version) {
            return WATCH_PAUSE_MAX;
        }
        let asked_at = self.local.host().now();
        let testimonies = self.hear(&council.seats, &request).await;
        if !self.is_undisputed(council.version) {
            return WATCH_PAUSE_MAX;
        }

        let (mut soonest, mut stepped) = (TERM, Vec::new());
        for (index, (&lease, state)) in request.leases.iter().zip(states).enumerate() {
            if state == LeaseState::Live && self.confirmed_at.borrow().get(&lease.node) >= Some(&asked_at) {
                continue;
            }
            // After a power cut, the council may become steady only once the nodes that have moved are admitted.
            let is_contested = self.contested.borrow().get(&lease.node) == Some(&lease.epoch);
            let needs_no_grace = state == LeaseState::Ending || is_contested;
            let counts = |testimony: &&Testimony| needs_no_grace || testimony.is_council_steady;
            let mut times: Vec<_> =
                testimonies.iter().filter(counts).filter_map(|t| t.time_left.get(index)).collect();
            times.sort();
            // When a majority of the grants will have run out. A seat that said nothing may have just granted.
            let time_left = times.get(majority_of(council.seats.len()) - 1).map_or(TERM, |&&time| time);
            tracing::debug!(%lease, ?state, ?times, "heard the seats on a lease");
            if !time_left.is_zero() {
                soonest = soonest.min(time_left);
            } else if self.step(lease, state) {
                stepped.push((lease.node, state));
            }
        }
        if !stepped.is_empty() && self.commit().await.is_some() {
            for (node, state) in stepped {
                if state == LeaseState::Live {
                    tracing::debug!(%node, "a lease is ending");
                } else {
                    tracing::debug!(%node, "a lease has ended");
                    self.news.notify();
                }
            }
            return Duration::ZERO;
        }
        soonest
    }

    /// Whether `council` is the only one whose grants anybody may be relying on.
    pub(super) fn is_undisputed(&self, council: u64) -> bool {
        let draft = self.draft.borrow();
        *draft.succession() == Succession::Complete && draft.map().council.version == council
    }

    /// Moves `lease` on from `state`, unless something else has moved it meanwhile.
    fn step(&self, lease: LeaseId, state: LeaseState) -> bool {
        let mut draft = self.draft.borrow_mut();
        let member = draft.map().members.get(&lease.node);
        let Some(member) =
            member.filter(|member| (member.lease_epoch, member.lease_state) == (lease.epoch, state))
        else {
            return false;
        };
        let next = if state == LeaseState::Live { LeaseState::Ending } else { LeaseState::Ended };
        if next == LeaseState::Ended {
            tracing::warn!(node = %lease.node, name = member.name, address = %member.address, "a node is down");
            self.local.host().meters().add("council_leases_ended", 1);
            self.local.view.note_expired([lease]);
            self.news.notify();
        }
        draft.edit_member(lease.node, |member| member.lease_state = next);
        true
    }

    /// The testimonies of a majority of `seats` if they answer, and of those that are not much slower.
    pub(super) async fn hear(&self, seats: &[ReplicaId], request: &Testify) -> Vec<Testimony> {
        let (rpc, host) = (self.local.view.rpc(), self.local.host());
        let ask = async |seat: &ReplicaId| match rpc.hail(seat.node, request).await {
            Some(testimony) => testimony,
            None => rpc.call(seat.node, request, TESTIMONY_TIME_MAX).await.ok().flatten(),
        };
        let mut calls: FuturesUnordered<_> = seats.iter().map(ask).collect();
        let (mut testimonies, mut deadline) = (Vec::new(), host.now() + TESTIMONY_TIME_MAX);
        while let Ok(Some(reply)) = host.until(deadline, calls.next()).await {
            testimonies.extend(reply);
            if testimonies.len() == majority_of(seats.len()) {
                deadline = deadline.min(host.now() + STRAGGLER_TIME);
            }
        }
        testimonies
    }

    /// Sees each change of seats through, until no grant of the previous council can be in force.
    pub(super) async fn complete_successions(self: Rc<Self>) {
        let host = self.local.host();
        loop {
            self.commit_done.wait_until(|| *self.draft.borrow().succession() != Succession::Complete).await;
            let succession = self.draft.borrow().succession().clone();
            if self.commit().await.is_none() {
                return;
            }
            let next = match succession {
                Succession::Overlapping(previous) => {
                    let request = Testify { map_version: self.local.atlas.version(), leases: Vec::new() };
                    while self.hear(&previous, &request).await.len() < majority_of(previous.len()) {
                        host.sleep(RENEWAL_INTERVAL).await;
                    }
                    Succession::RunningOut
                }
                Succession::RunningOut | Succession::Complete => {
                    host.sleep(TERM).await;
                    Succession::Complete
                }
            };
            self.draft.borrow_mut().set_succession(next);
            self.commit().await;
        }
    }

    /// Tells every node at once what it would otherwise learn at its next renewal.
    pub(super) async fn spread_news(self: Rc<Self>) {
        let view = &self.local.view;
        let mut news = self.news.notified();
        loop {
            news.await;
            news = self.news.notified();
            let nodes: Vec<NodeId> = {
                let map = view.map();
                map.members
                    .keys()
                    .copied()
                    .filter(|&node| map.holds_lease(node) && node != view.me())
                    .collect()
            };
            let expired = view.expired_leases().into_iter().take(NEWS_LEASES_MAX).collect();
            let latest = News { deltas: self.local.atlas.datagram_of_latest(), expired };
            nodes.iter().for_each(|&node| view.rpc().cast_datagram(node, &latest));
            view.host().sleep(NEWS_PAUSE_PER_MEMBER * nodes.len() as u32).await;
        }
    }
}
