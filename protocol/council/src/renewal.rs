//! Holding a lease: renewing it with every seat, and taking another once it has been ended.
//!
//! The rounds go on with or without a lease, because their answers also bring news of the map and show
//! whether the council has a chair. They need no connection, and so no map: the seats are those of the address book.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use larkfs_base::{Instant, LeaseId, NodeId, lease_times};
use larkfs_host::Signal;
use larkfs_map::HeldLease;
use larkfs_replica::RaftGroup;

use crate::calls::{Applicant, Enrol, Filed, Hello, Renew, Renewed};
use crate::enrolment::{Rejection, enrol};
use crate::lease::{Holder, RENEWAL_INTERVAL, TERM, TERM_HELD};
use crate::membership::Local;

const RETRY_INTERVAL: Duration = lease_times::RENEWAL_RETRY_INTERVAL;
const CHAIR_SILENCE_MAX: Duration = lease_times::CHAIR_SILENCE_MAX;
/// How long the other parts get to bring their reports in line with a new map.
const DIGESTION_TIME: Duration = Duration::from_millis(300);
/// Of the members without a lease, the chair says hello in each round to so many, the earliest to have joined first.
const ABSENT_HAILED_MAX: usize = 4;

pub struct Renewal {
    holder: RefCell<Holder>,
    /// Starts a round at once.
    prompt: Signal,
    chair_heard: Cell<Option<Instant>>,
    /// The last round that another node has answered.
    timed: Cell<Instant>,
    /// When the present lease was asked for. The seats count its first term from no earlier than this.
    applied_at: Cell<Instant>,
}

impl Renewal {
    pub fn new(restarted: bool) -> Renewal {
        Renewal {
            holder: Holder::new(restarted).into(),
            prompt: Signal::default(),
            chair_heard: Cell::new(None),
            timed: Cell::default(),
            applied_at: Cell::default(),
        }
    }

    pub fn prompt(&self) {
        self.prompt.notify();
    }

    pub fn is_council_steady(&self, now: Instant) -> bool {
        self.holder.borrow().is_council_steady(now)
    }

    /// Stops renewing. Returns the lease, and until when it was valid.
    pub fn release(&self) -> (Option<LeaseId>, Instant) {
        let mut holder = self.holder.borrow_mut();
        (holder.lease(), holder.release())
    }
}

impl Local {
    pub fn start_renewing(self: &Rc<Self>) {
        let local = self.clone();
        self.view.rpc().serve(move |seat, answer: Renewed| {
            local.hear(seat.node, answer);
            std::future::ready(())
        });
        self.host().spawn_urgent(self.clone().renew());
    }

    /// A chair does not count, because one that is idle may not have noticed that its majority is gone.
    pub fn hears_council(&self) -> bool {
        self.view.valid_lease().is_some() || self.renewal.holder.borrow().is_in_touch(self.host().now())
    }

    /// Holds `lease`, and each next one, for as long as it runs.
    pub async fn keep_leases(self: Rc<Self>, mut request: Enrol, mut chair: NodeId, mut lease: LeaseId) {
        let (host, view) = (self.host(), &self.view);
        self.renewal.applied_at.set(host.now());
        loop {
            self.atlas.hear_of(lease.epoch, chair);
            self.renewal.holder.borrow_mut().begin(lease);
            self.renewal.prompt();
            view.map_changed()
                .wait_until(|| view.map().version >= lease.epoch && !view.map().is_live(lease))
                .await;

            // Others wait until the lease has run out. If it has ended sooner than that, this machine's clock has stood still.
            let has_ended = view.map_changed().wait_until(|| view.map().has_ended(lease));
            let _or_has_run_out = host.until(self.renewal.release().1, has_ended).await;
            view.set_lease(None);
            view.lease_resumed_at().set(None);
            host.meters().add("council_leases_lost", 1);
            tracing::warn!(%lease, "the council has ended this node's lease; taking a new one");
            // With a sick link it would only gather tokens, and keep the same callers waiting a second time.
            self.self_test.until_link_is_usable().await;

            self.renewal.applied_at.set(host.now());
            request =
                Enrol { applicant: Applicant::Running(view.replica()), replaces: lease.epoch, ..request };
            match enrol(host, &self.contacts, request.clone()).await {
                Ok((by, admitted)) => (chair, lease) = (by, admitted.lease),
                Err(rejection @ Rejection::Outdated) => {
                    return host.machine().restart(&rejection.to_string());
                }
                Err(rejection) => return host.machine().halt(&rejection.to_string()),
            }
        }
    }

    async fn renew(self: Rc<Self>) {
        let (host, renewal) = (self.host(), &self.renewal);
        let (mut digested, mut digesting) = (0, (0, host.now()));
        let (mut search_at, mut doubt_at) = (host.now() + RETRY_INTERVAL, host.now() + TERM);
        loop {
            let (prompted, sent) = (renewal.prompt.notified(), host.now());
            if sent - digesting.1 >= DIGESTION_TIME {
                digested = std::mem::replace(&mut digesting, (self.atlas.version(), sent)).0;
            }
            self.send_round(sent, digested);
            if renewal.chair_heard.get().is_none_or(|heard| sent - heard > CHAIR_SILENCE_MAX) {
                self.replicas.complain(RaftGroup::Council);
            }
            // The others elect successors once this lease has ended. An idle leader would never notice, and would go on
            // with its transactions. So each asks its followers, and steps down unless most of them still follow.
            if self.view.valid_lease().is_none() && sent >= doubt_at {
                doubt_at = sent + TERM;
                self.replicas.led().into_iter().for_each(|group| self.replicas.complain(group));
            }
            if renewal.holder.borrow().is_in_touch(sent) {
                search_at = sent + TERM;
            } else if sent >= search_at {
                search_at = sent + TERM;
                host.spawn(self.clone().search_for_council());
            }
            let rest = async {
                let granted = || renewal.holder.borrow().valid_until() >= sent + TERM_HELD;
                if host
                    .until(sent + RETRY_INTERVAL, self.view.lease_changed().wait_until(granted))
                    .await
                    .is_ok()
                {
                    host.sleep_until(sent + RENEWAL_INTERVAL).await;
                }
            };
            // Or the cluster would go on saying "ok" after a save that is known to be a fragment short.
            let is_missing_any = || self.view.report().fragments_missing > 0;
            let was_told = is_missing_any();
            let bad_news = self.view.fragments_missed().wait_until(|| !was_told && is_missing_any());
            select(prompted, select(pin!(rest), pin!(bad_news))).await;
        }
    }

    fn send_round(&self, sent: Instant, digested: u64) {
        let (map, mut holder) = (self.view.map(), self.renewal.holder.borrow_mut());
        let council = self.contacts.council();
        holder.follow(&council);
        let request = Renew {
            council: council.version,
            lease: holder.lease().filter(|_| holder.is_in_touch(sent)),
            sent,
            incarnation: self.view.replica().incarnation,
            stamp: self.replicas.stamps().own(),
            map_version: map.version,
            report: Filed { report: self.view.report(), map_version: digested },
            ailment: self.self_test.ailment(),
        };
        council.seats.iter().for_each(|seat| self.view.rpc().cast_datagram(seat.node, &request));
        // The first members may return with their first disks, and then know nobody to ask but each other.
        if self.chair().is_some() {
            let hello = Hello { council: council.version, ..Hello::default() };
            let absent = map.members.keys().filter(|&&node| !map.holds_lease(node));
            absent.take(ABSENT_HAILED_MAX).for_each(|&node| self.view.rpc().cast_datagram(node, &hello));
        }
    }

    fn hear(&self, seat: NodeId, answer: Renewed) {
        let (renewal, now) = (&self.renewal, self.host().now());
        self.atlas.absorb(&answer.deltas);
        self.atlas.hear_of(answer.map_version, seat);
        if answer.seats.is_some_and(|seats| self.contacts.learn_seats(seats)) {
            renewal.prompt();
        }
        // The first answer to a round says most about our own link, and least about the seat's.
        if seat != self.view.me() && answer.sent > renewal.timed.get() && answer.sent <= now {
            renewal.timed.set(answer.sent);
            self.replicas.note_round_trip(now - answer.sent);
        }
        if answer.is_chair {
            renewal.chair_heard.set(Some(now));
            self.contacts.set_chair(seat);
            self.self_test.set_sickness_widespread(answer.is_sickness_widespread);
        }
        if let Some(space) = answer.cluster_space {
            // After a cold start, one seat may have heard from open stores while another has not.
            if space.configured_bytes > 0 {
                self.view.set_cluster_space(space);
            }
            self.view.set_cluster_garbage(answer.cluster_garbage);
            self.view.set_cluster_history(answer.cluster_history);
        }

        // While too few seats can grant, leases lapse as if they were silent, and must be forgiven alike.
        if !answer.can_grant {
            return;
        }
        let mut holder = renewal.holder.borrow_mut();
        let was_in_touch = holder.is_in_touch(now);
        holder.hear(seat, now);
        if !was_in_touch && holder.is_in_touch(now) {
            renewal.prompt();
        }
        if let Some(id) = answer.granted
            && holder.accept(seat, answer.council, id, answer.sent)
        {
            if self.view.lease().is_some_and(|lease| lease.valid_until <= now) {
                tracing::debug!(round_trip = ?(now - answer.sent), "this node's lease had lapsed");
                self.host().meters().add("council_lease_lapses", 1);
            }
            if self.view.lease().map_or(renewal.applied_at.get() + TERM_HELD, |lease| lease.valid_until)
                <= now
            {
                self.view.lease_resumed_at().set(Some(now));
            }
            self.host().meters().observe("council_renewal_seconds", now - answer.sent);
            self.view.set_lease(Some(HeldLease { id, valid_until: holder.valid_until() }));
        }
    }

    /// The seats that this node knows of may all have been replaced.
    async fn search_for_council(self: Rc<Self>) {
        for greeting in self.contacts.survey().await.greetings {
            self.atlas.hear_of(greeting.map_version, greeting.from);
        }
    }
}
