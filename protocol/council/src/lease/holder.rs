//! The holder's side: counting the seats' answers.
//!
//! Answers say two things. Those that grant extend the lease. All of them show that the holder is *in
//! touch* with the council, and only a holder that is in touch asks for a grant. Otherwise a node that
//! can send but not hear would be granted a lease for ever, and keep duties that it cannot perform.

use std::time::Duration;

use larkfs_base::{Instant, LeaseId, NodeId, lease_times};
use larkfs_map::Council;

use super::{TERM_HELD, majority_of};

/// Two rounds of renewals may be lost before the holder is out of touch.
const TOUCH_TIME: Duration = lease_times::NEWS_TIME;
const HICCUP_TIME: Duration = lease_times::COUNCIL_HICCUP;
const GRACE_TIME: Duration = lease_times::HICCUP_GRACE;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Holder {
    lease: Option<LeaseId>,
    valid_until: Instant,
    council: u64,
    seats: Vec<Answers>,
    /// When a majority last had all been heard from.
    touched: Option<Instant>,
    /// The end of the grace that follows the last hiccup.
    steady_from: Instant,
    /// After a restart the whole council may have been away, so the first answer ends a hiccup.
    restarted: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Answers {
    seat: NodeId,
    heard: Option<Instant>,
    /// When the latest request that it granted was sent.
    granted: Option<Instant>,
}

impl Holder {
    pub fn new(restarted: bool) -> Holder {
        Holder { restarted, ..Holder::default() }
    }

    pub fn lease(&self) -> Option<LeaseId> {
        self.lease
    }

    pub fn valid_until(&self) -> Instant {
        self.valid_until
    }

    /// The lease is not valid until it has been granted.
    pub fn begin(&mut self, lease: LeaseId) {
        self.lease = Some(lease);
        self.valid_until = Instant::default();
        self.seats.iter_mut().for_each(|answers| answers.granted = None);
    }

    /// Takes no more grants. Returns the instant until which the lease may still be relied on.
    pub fn release(&mut self) -> Instant {
        self.lease = None;
        self.valid_until
    }

    /// Grants of an earlier council have had their effect, and add to no later ones.
    pub fn follow(&mut self, council: &Council) {
        if council.version > self.council {
            self.council = council.version;
            let unheard = |seat| Answers { seat, heard: None, granted: None };
            self.seats = council.seats.iter().map(|seat| unheard(seat.node)).collect();
        }
    }

    /// Notes an answer from a seat that is able to grant, whether it does or not.
    pub fn hear(&mut self, seat: NodeId, now: Instant) {
        let Some(answers) = self.answers_of(seat) else { return };
        answers.heard = Some(now);
        let Some(touched) = self.latest_of_majority(|answers| answers.heard) else { return };
        if self.touched.map_or(self.restarted, |before| touched - before >= HICCUP_TIME) {
            self.steady_from = now + GRACE_TIME;
        }
        self.touched = self.touched.max(Some(touched));
    }

    /// Notes a grant of the request that was `sent` then. Returns whether it extended the lease.
    pub fn accept(&mut self, seat: NodeId, council: u64, lease: LeaseId, sent: Instant) -> bool {
        if council != self.council || Some(lease) != self.lease {
            return false;
        }
        let Some(answers) = self.answers_of(seat) else { return false };
        answers.granted = answers.granted.max(Some(sent));
        let until = self.latest_of_majority(|answers| answers.granted).map(|sent| sent + TERM_HELD);
        let extended = until.filter(|&until| until > self.valid_until);
        self.valid_until = extended.unwrap_or(self.valid_until);
        extended.is_some()
    }

    pub fn is_in_touch(&self, now: Instant) -> bool {
        self.touched.is_some_and(|touched| now - touched < TOUCH_TIME)
    }

    /// Whether the council has been at work for long enough that a node's silence is its own fault.
    pub fn is_council_steady(&self, now: Instant) -> bool {
        now >= self.steady_from && self.touched.is_some_and(|touched| now - touched < HICCUP_TIME)
    }

    fn answers_of(&mut self, seat: NodeId) -> Option<&mut Answers> {
        self.seats.iter_mut().find(|answers| answers.seat == seat)
    }

    /// The latest instant that a majority of the seats have reached.
    fn latest_of_majority(&self, instant: impl Fn(&Answers) -> Option<Instant>) -> Option<Instant> {
        let instants = || self.seats.iter().filter_map(&instant);
        let needed = majority_of(self.seats.len());
        instants().filter(|&one| instants().filter(|&other| other >= one).count() >= needed).max()
    }
}

#[cfg(test)]
mod tests {
    use larkfs_base::{Incarnation, ReplicaId};

    use super::*;

    const LEASE: LeaseId = LeaseId { node: NodeId(9), epoch: 5 };

    fn at(millis: u64) -> Instant {
        Instant::default() + Duration::from_millis(millis)
    }

    fn council(version: u64, seats: [u32; 3]) -> Council {
        let seats = seats.map(|node| ReplicaId { node: NodeId(node), incarnation: Incarnation(1) });
        Council { version, seats: seats.into() }
    }

    fn holder() -> Holder {
        let mut holder = Holder::new(false);
        holder.follow(&council(1, [1, 2, 3]));
        holder.begin(LEASE);
        holder
    }

    #[test]
    fn a_lease_runs_from_the_oldest_request_that_its_majority_needs() {
        let mut holder = holder();
        assert!(!holder.accept(NodeId(1), 1, LEASE, at(500)));
        assert!(!holder.accept(NodeId(1), 1, LEASE, at(900)));
        assert!(holder.accept(NodeId(2), 1, LEASE, at(100)));
        assert_eq!(holder.valid_until(), at(100) + TERM_HELD);
    }

    #[test]
    fn grants_of_two_councils_make_no_majority() {
        let mut holder = holder();
        holder.accept(NodeId(1), 1, LEASE, at(100));
        holder.follow(&council(2, [1, 2, 4]));
        assert!(!holder.accept(NodeId(2), 2, LEASE, at(100)));
        assert!(!holder.accept(NodeId(1), 1, LEASE, at(100)));
        assert!(holder.accept(NodeId(4), 2, LEASE, at(100)));
    }

    #[test]
    fn grants_of_the_last_lease_do_nothing_for_the_next() {
        let mut holder = holder();
        holder.accept(NodeId(1), 1, LEASE, at(100));
        let next = LeaseId { epoch: 8, ..LEASE };
        holder.begin(next);
        assert!(!holder.accept(NodeId(2), 1, next, at(100)));
        assert!(!holder.accept(NodeId(3), 1, LEASE, at(100)));
    }

    #[test]
    fn a_council_back_from_a_hiccup_is_not_steady_for_several_terms() {
        let mut holder = holder();
        let round = |holder: &mut Holder, now| [1, 2].map(|seat| holder.hear(NodeId(seat), at(now)));
        round(&mut holder, 0);
        assert!(holder.is_council_steady(at(400)) && holder.is_in_touch(at(400)));
        assert!(!holder.is_council_steady(at(3000)) && !holder.is_in_touch(at(3000)));
        for now in (3000..9000).step_by(400) {
            round(&mut holder, now);
            assert!(!holder.is_council_steady(at(now)));
        }
        assert!(holder.is_council_steady(at(9000)));
    }
}
