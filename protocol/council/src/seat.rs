//! A seat at work: granting leases, filing the reports that come with them, and testifying to the chair.
//!
//! A seat acts by its own map and asks nobody, so leases are renewed while the council has no chair.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, LeaseId, NodeId, ReplicaId};
use larkfs_host::Signal;
use larkfs_host::rpc::Peer;
use larkfs_map::{Ailment, ClusterMap, Garbage, HistorySpace, Reclaimable, Space, Standing, stranded_bytes};

use crate::calls::{Filed, Renew, Renewed, Testify, Testimony};
use crate::contacts::AddressBook;
use crate::lease::{Grantor, RENEWAL_INTERVAL, TERM};
use crate::membership::Local;

pub const CATCH_UP_TIME_MAX: Duration = Duration::from_millis(500);
/// Long enough for a few renewals in a row to be lost.
const SYMPTOM_KEPT: Duration = Duration::from_millis(1500);
const SPACE_SUM_INTERVAL: Duration = Duration::from_millis(200);
/// A store that is up and has not opened by then counts for nothing, like one that is down.
const OPENING_TIME_MAX: Duration = Duration::from_secs(3);
/// A shard that moves is counted twice until its last manager reports again, which can hide one that is not counted at all.
const COUNT_SETTLING_TIME: Duration = TERM;

#[derive(Default)]
pub struct Seat {
    /// `None` while this node has no seat.
    taken_at: Cell<Option<Instant>>,
    grantor: RefCell<Grantor>,
    reports: RefCell<BTreeMap<NodeId, Filed>>,
    /// What nodes have found wrong with themselves, and when each last said so.
    symptoms: RefCell<BTreeMap<NodeId, (Ailment, Instant)>>,
    symptom_reported: Signal,
    /// Whether too many nodes are sick to do without them all. Only the chair keeps this up to date.
    pub is_sickness_widespread: Cell<bool>,
    /// Nodes whose stores have opened with less than they had, until the chair has taken note.
    pub stores_behind: RefCell<BTreeSet<NodeId>>,
    space: Cell<(Instant, Space)>,
    /// Whether that sum has every node that is up.
    is_space_whole: Cell<bool>,
    /// Summed when `space` is.
    garbage: Cell<Garbage>,
    history: Cell<HistorySpace>,
    /// Since when the reports have counted just as many shards as there are.
    exact_since: Cell<Option<Instant>>,
    /// The last sum that had every shard. It stands in for one that has not.
    last_whole: Cell<Option<Reclaimable>>,
}

impl Seat {
    pub fn trust_maps_from(&self, version: u64) {
        self.grantor.borrow_mut().trust_maps_from(version);
    }

    pub fn time_left(&self, lease: LeaseId, now: Instant) -> Duration {
        self.grantor.borrow_mut().time_left(lease, now)
    }

    pub fn reports(&self) -> Ref<'_, BTreeMap<NodeId, Filed>> {
        self.reports.borrow()
    }

    /// The ailments that nodes are reporting.
    pub fn symptoms(&self, now: Instant) -> BTreeMap<NodeId, Ailment> {
        let mut symptoms = self.symptoms.borrow_mut();
        symptoms.retain(|_, &mut (_, heard)| now - heard < SYMPTOM_KEPT);
        symptoms.iter().map(|(&node, &(ailment, _))| (node, ailment)).collect()
    }

    /// Notified when a node begins to report one.
    pub fn symptom_reported(&self) -> &Signal {
        &self.symptom_reported
    }

    fn note_symptom(&self, node: NodeId, ailment: Ailment, now: Instant) {
        let earlier = self.symptoms.borrow_mut().insert(node, (ailment, now));
        if earlier.is_none_or(|(_, heard)| now - heard >= SYMPTOM_KEPT) {
            self.symptom_reported.notify();
        }
    }

    /// `None` until every node has had time to report to a new seat.
    pub fn cluster_space(&self, map: &ClusterMap, now: Instant) -> Option<Space> {
        let taken_at = self.taken_at.get()?;
        if now - self.space.get().0 >= SPACE_SUM_INTERVAL {
            let mut reports = self.reports.borrow_mut();
            reports.retain(|node, _| {
                map.members.get(node).is_some_and(|member| member.standing != Standing::Lost)
            });
            // Nobody can use the room of a node that is down, and its last report still counts what has been deleted
            // since. Its shards are reported by their new managers.
            let of_those_up = reports.iter().filter(|&(&node, _)| map.is_up(node));
            let counted =
                |(node, filed): (&NodeId, &Filed)| filed.report.space.counted_for(map.members[node].standing);
            let sum = of_those_up.clone().map(counted).sum();
            let is_heard = |node| reports.get(&node).is_some_and(|it| it.report.is_store_open);
            let space_of = |node| Some(reports.get(&node)?.report.space).filter(|it| it.configured_bytes > 0);
            self.is_space_whole.set(map.members.keys().all(|&node| !map.is_up(node) || is_heard(node)));
            self.space.set((now, Space { stranded_bytes: stranded_bytes(map, space_of), ..sum }));
            let mut history: HistorySpace = of_those_up.clone().map(|(_, filed)| filed.report.history).sum();
            let mut garbage: Garbage = of_those_up.map(|(_, filed)| filed.report.garbage).sum();
            let is_exact = garbage.shards as usize == map.shards.len();
            self.exact_since.set(is_exact.then(|| self.exact_since.get().unwrap_or(now)));
            if self.exact_since.get().is_some_and(|since| now - since >= COUNT_SETTLING_TIME) {
                self.last_whole.set(Some(Reclaimable::of(garbage, history)));
            } else {
                let last = self.last_whole.get().unwrap_or(map.catalog.head.reclaimable);
                garbage = Garbage { bytes: garbage.bytes.max(last.garbage_bytes), shards: 0, ..garbage };
                history.scheduled_bytes = history.scheduled_bytes.max(last.scheduled_bytes);
                history.pinned_bytes = history.pinned_bytes.max(last.pinned_bytes);
            }
            self.history.set(history);
            self.garbage.set(garbage);
        }
        let wait = if self.is_space_whole.get() { RENEWAL_INTERVAL * 2 } else { OPENING_TIME_MAX };
        (now - taken_at >= wait).then(|| self.space.get().1)
    }

    /// Takes or leaves the seat as `map` says, and returns whether the node has one.
    fn follow(&self, map: &ClusterMap, me: NodeId, now: Instant) -> bool {
        let is_seated = map.council.seats.iter().any(|seat| seat.node == me);
        if is_seated != self.taken_at.get().is_some() {
            self.taken_at.set(is_seated.then_some(now));
            self.reports.take();
            self.last_whole.take();
            if is_seated {
                self.grantor.borrow_mut().take_seat(map, now);
            }
        }
        is_seated
    }

    fn file(&self, node: NodeId, mut filed: Filed) {
        let mut reports = self.reports.borrow_mut();
        let last = reports.get(&node).map(|last| last.report).unwrap_or_default();
        // A node that has restarted knows its space only once its store is open.
        if !filed.report.is_store_open {
            (filed.report.space, filed.report.store_history) = (last.space, last.store_history);
            filed.map_version = 0;
        } else if filed.report.store_history.is_behind(last.store_history) {
            self.stores_behind.borrow_mut().insert(node);
        }
        reports.insert(node, filed);
    }
}

impl Local {
    pub fn serve_seat(self: &Rc<Self>) {
        let local = self.clone();
        self.view.rpc().serve(move |holder, request: Renew| {
            local.contacts.hear_of_council(holder, request.council);
            // It is answered where it is now, which the map learns only when it enrols.
            let answer = local.answer(holder.node, request);
            local.view.rpc().cast_datagram(Peer::Address(holder.address), &answer);
            std::future::ready(())
        });
        let local = self.clone();
        self.view.rpc().serve(move |chair, request: Testify| local.clone().testify(chair.node, request));
    }

    fn answer(&self, node: NodeId, request: Renew) -> Renewed {
        let (seat, map, now) = (&self.seat, self.view.map(), self.host().now());
        self.host().meters().add("council_renewals", 1);
        self.replicas.stamps().observe(ReplicaId { node, incarnation: request.incarnation }, request.stamp);
        let is_seated = seat.follow(&map, self.view.me(), now);
        if is_seated {
            seat.file(node, request.report);
            match request.ailment {
                Some(ailment) => seat.note_symptom(node, ailment, now),
                None => drop(seat.symptoms.borrow_mut().remove(&node)),
            }
        }
        let deltas = self.atlas.datagram_after(request.map_version);
        let stays_behind = deltas.is_empty() && request.map_version < map.version;
        Renewed {
            granted: request
                .lease
                .filter(|&lease| is_seated && seat.grantor.borrow_mut().grant(&map, lease, now)),
            can_grant: seat.grantor.borrow().can_grant(&map),
            sent: request.sent,
            council: map.council.version,
            is_chair: self.chair().is_some(),
            is_sickness_widespread: seat.is_sickness_widespread.get(),
            cluster_space: seat.cluster_space(&map, now),
            cluster_garbage: seat.garbage.get(),
            cluster_history: seat.history.get(),
            map_version: map.version,
            deltas,
            seats: stays_behind.then(|| AddressBook::of_seats(&map)),
        }
    }

    async fn testify(self: Rc<Self>, chair: NodeId, request: Testify) -> Option<Testimony> {
        self.atlas.reach(request.map_version, chair, CATCH_UP_TIME_MAX).await.then(|| {
            let now = self.host().now();
            Testimony {
                is_council_steady: self.renewal.is_council_steady(now),
                time_left: request.leases.iter().map(|&lease| self.seat.time_left(lease, now)).collect(),
            }
        })
    }
}
