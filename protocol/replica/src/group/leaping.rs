//! One replica's part in keeping its group's [timeline](crate::timeline).

use larkfs_base::ReplicaId;
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;

use super::Replica;
use crate::RaftGroup;
use crate::storage::{Entry, Position};
use crate::timeline::{LEAP_TERMS, Past, Timeline};

/// What a replica knows of the history that its log belongs to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Footing {
    /// It was read from a disk, which may be an old one, or a later one than the others have.
    FromDisk,
    /// Likewise, but its term is beyond any that its disk can have forgotten.
    Leapt,
    /// It was given its state, or has since committed an entry of its leader's own term.
    Proven,
}

impl Replica {
    pub fn is_proven(&self) -> bool {
        self.footing == Footing::Proven
    }

    pub fn past(&self) -> Past {
        Past { is_proven: self.is_proven(), ..self.log.borrow().past() }
    }

    pub(super) fn review_footing(&mut self) {
        let is_led = self.probation.is_over() && self.leader_hint().is_some();
        if is_led && self.log.borrow().committed().term == self.raft.term {
            self.footing = Footing::Proven;
        }
    }

    /// The map's lineage does the same for the council.
    fn must_leap(&self) -> bool {
        self.footing == Footing::FromDisk && self.group != RaftGroup::Council && self.node.may_leap.get()
    }

    /// Only once a majority has agreed that there is no leader, or it would depose one at each start.
    fn leap(&mut self, term: u64) {
        let terms = self.node.host().random(|random| random.random_range(LEAP_TERMS));
        self.raft.become_follower(term.max(self.raft.term) + terms, raft::INVALID_ID);
        self.footing = Footing::Leapt;
    }

    /// For a request for a real vote in `term`, from a candidate whose log ends at `last`. Returns whether it has leapt.
    pub(super) fn leap_instead_of_voting(&mut self, term: u64, last: Position) -> bool {
        let leaps = self.must_leap() && term >= self.raft.term && term - last.term < LEAP_TERMS.start;
        if leaps {
            self.leap(term);
        }
        leaps
    }

    /// It then holds another trial, so that a majority is again only one term behind it, which a fence relies on.
    pub(super) fn leap_instead_of_standing(&mut self) {
        if self.raft.state == StateRole::Candidate && self.must_leap() {
            self.raft.msgs.retain(|it| it.msg_type != MessageType::MsgRequestVote);
            self.leap(self.raft.term);
            let _refused = self.raft.step(Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    /// Whether a leader has an entry of a later term at an index that is committed here. Terms never fall along a log.
    pub(super) fn contradicts_commit(&self, after: Position, entries: &[Entry]) -> bool {
        let commit = self.log.borrow().committed();
        let terms = [after.term].into_iter().chain(entries.iter().map(|entry| entry.term));
        (after.index..=commit.index).zip(terms).any(|(_, term)| term > commit.term)
    }

    /// Whether the history of `leader` has all that is committed here.
    pub fn may_yield_to(&self, leader: ReplicaId, timeline: &Timeline) -> bool {
        let is_forgotten = timeline.excludes(self.log.borrow().committed());
        if is_forgotten {
            self.meet_other_history(leader);
        }
        !is_forgotten
    }

    /// To a replica that has been running, a leader that its own map does not count as up is the stranger.
    pub(super) fn meet_other_history(&self, leader: ReplicaId) {
        if !self.probation.is_over() || self.group != RaftGroup::Council && self.node.is_live(leader) {
            self.node.has_met_other_history.set(true);
            self.node.passed.notify();
        }
    }
}
