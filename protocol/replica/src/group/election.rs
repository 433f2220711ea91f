//! When to hold an election, in a group that has no heartbeat to miss.
//!
//! A follower gives up on its leader when told that the node is down, or when a doubt (a client's
//! complaint, a peer's trial vote) is borne out by asking the leader itself. Each voter asks for
//! itself, so one bad link deposes nobody. Voters then stand in the order of preference, a little
//! apart, so that the first usually wins unopposed.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::future::{pending, select};
use larkfs_base::{Instant, NodeId, ReplicaId};
use larkfs_host::Task;
use larkfs_host::rpc::{CallError, Rpc};
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::RaftGroup;
use crate::driver::Input;
use crate::patience::Patience;
use crate::wire::{AreYouLeading, Body, Letter};

/// Between one voter's standing and the next's.
const STAGGER: Duration = Duration::from_millis(50);
const STAGGER_MAX: Duration = Duration::from_millis(250);
/// Founders hear of a new group some hundreds of milliseconds apart, and nobody is waiting for it yet.
const FOUNDING_STAGGER: Duration = Duration::from_millis(700);
/// Time for the healthy voters to find their leader gone, and to elect one of themselves.
const SICK_VOTER_DELAY: Duration = Duration::from_secs(2);
const TRIAL_RETRY_MIN: Duration = Duration::from_millis(200);
const TRIAL_RETRY_MAX: Duration = Duration::from_millis(1000);
/// For a real vote. It doubles with each that fails.
const BALLOT_TIME_MIN: Duration = Duration::from_millis(400);
const BALLOT_TIME_MAX: Duration = Duration::from_secs(15);

/// A vote waits for two syncs, each of which may wait for the one before it.
const BALLOT_SYNCS: u32 = 6;
const BALLOT_SYNCS_TIME_MAX: Duration = Duration::from_secs(4);

const CHECK_GAP: Duration = Duration::from_millis(100);
const CHECK_BY_DATAGRAM_GAP: Duration = Duration::from_millis(150);
const SHARE_DOUBT_AFTER: Duration = Duration::from_millis(30);
/// A third of the least time between two probes.
const SILENCE_POLL: Duration = Duration::from_millis(18);
/// A follower with unsettled entries expects to hear from its leader within this.
const LEADER_QUIET_MAX: Duration = Duration::from_millis(700);
pub const HELLO_GAP: Duration = Duration::from_secs(2);

const UNWILLING_AFTER_ABDICATING: Duration = Duration::from_secs(30);
/// Longer than the pause between two loads of a busy render node.
const UNWILLING_AFTER_LAGGING: Duration = Duration::from_secs(10);
/// After losing its majority, or failing to take over.
const UNWILLING_AFTER_FAILING: Duration = Duration::from_secs(5);
const TAKE_OVER_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Election {
    stand_at: Option<Instant>,
    /// Since a leader was last heard.
    trials: u32,
    ballots: u32,
    /// A real vote has been cast, whose count must be given time.
    has_voted: bool,
    lost_leader: Option<ReplicaId>,
    heard_leader: Instant,
    doubt: Option<Doubt>,
    next_check: Instant,
    next_hello: Instant,
    unwilling_until: Instant,
    abdicated_until: Instant,
    /// Set when asked to take over: if it has not won by then, it has failed.
    take_over_by: Option<Instant>,
}

#[derive(Default)]
struct Doubt {
    term: u64,
    check: Option<Task>,
    share: bool,
    share_at: Option<Instant>,
    /// Trial votes that wait for the outcome.
    trials: BTreeMap<ReplicaId, (u64, Body)>,
}

impl Election {
    pub fn hear_leader(&mut self, now: Instant) {
        (self.stand_at, self.trials, self.ballots, self.lost_leader) = (None, 0, 0, None);
        (self.heard_leader, self.has_voted) = (now, false);
    }

    pub fn vote(&mut self) {
        self.has_voted = true;
    }

    pub fn win(&mut self, now: Instant) {
        self.hear_leader(now);
        (self.doubt, self.take_over_by) = (None, None);
    }

    fn decline(&mut self, until: Instant) {
        self.unwilling_until = self.unwilling_until.max(until);
    }
}

impl Replica {
    pub(super) fn is_willing(&self) -> bool {
        let now = self.now();
        // A slow disk harms no group that is not in use, and elections would only slow more disks.
        let is_leading_idly = self.group != RaftGroup::Council
            && self.leading.as_ref().is_some_and(|leading| now >= leading.in_use_until);
        !self.node.handing_over.get()
            && !self.node.is_sick.get()
            && now >= self.election.unwilling_until
            && self.election.take_over_by.is_none_or(|deadline| now < deadline)
            && (is_leading_idly || !self.node.is_disk_slow(now))
    }

    /// A replica that has abdicated goes on declining for as long as it lags behind its `leader`. Otherwise the group
    /// would go back and forth all through a peak, and a move that meets a death has to wait for the dead node's lease.
    pub(super) fn keep_declining_while_lagging(&mut self, leader: ReplicaId) {
        if self.has_declined() && self.node.lags.is_outpaced_by(leader.node) {
            let until = self.election.abdicated_until.max(self.now() + UNWILLING_AFTER_LAGGING);
            self.election.abdicated_until = until;
            self.election.decline(until);
        }
    }

    pub fn has_declined(&self) -> bool {
        self.now() < self.election.abdicated_until
            && self.leading.is_none()
            && self.wanted().iter().find(|&&wanted| self.node.is_live(wanted)) == Some(&self.node.me)
    }

    fn ballot_time(&self) -> Duration {
        (BALLOT_TIME_MIN * (1 << self.election.ballots.min(8))).min(BALLOT_TIME_MAX)
            + self.ballot_syncs_time()
    }

    fn ballot_syncs_time(&self) -> Duration {
        (self.node.sync_time() * BALLOT_SYNCS).min(BALLOT_SYNCS_TIME_MAX)
    }

    pub(super) fn abdicate(&mut self) {
        self.election.abdicated_until = self.now() + UNWILLING_AFTER_ABDICATING;
        self.election.decline(self.election.abdicated_until);
        self.seek_majority();
    }

    pub(super) fn step_down(&mut self) {
        self.node.host().meters().add("replica_step_downs", 1);
        self.election.decline(self.now() + UNWILLING_AFTER_FAILING);
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
    }

    /// Unlike abdicating, this does not wait for a successor to catch up, which a sick link may never let it do.
    pub(super) fn resign(&mut self) {
        if self.leading.is_some() {
            self.step_down();
            self.share_doubt();
        }
    }

    pub(super) fn accept_take_over(&mut self) -> bool {
        let accepted = !self.node.handing_over.get() && self.is_synced();
        if accepted {
            self.election.take_over_by = Some(self.now() + TAKE_OVER_TIME + self.ballot_syncs_time());
        }
        accepted
    }

    pub(super) fn take_liveness(&mut self) {
        if self.leading.is_some() {
            self.take_liveness_as_leader();
        } else if self.leader_hint().is_some_and(|leader| !self.node.is_live(leader)) {
            self.lose_leader();
        } else if self.raft.state == StateRole::PreCandidate {
            // The voter that was missing may be back.
            (self.election.trials, self.election.stand_at) = (0, None);
        }
    }

    /// With `share`, the other voters are asked to check as well if the leader is slow to answer.
    pub(super) fn doubt_leader(&mut self, share: bool) {
        if self.leading.is_none() && self.leader_hint().is_some() {
            let term = self.raft.term;
            self.election.doubt.take_if(|doubt| doubt.term != term);
            self.election.doubt.get_or_insert_with(|| Doubt { term, ..Doubt::default() }).share |= share;
        }
    }

    pub(super) fn take_trial(&mut self, from: ReplicaId, term: u64, body: Body) {
        match self.leader_hint() {
            _ if self.leading.is_some() => self.greet(from),
            Some(leader) if term > self.raft.term && (leader == from || !self.node.is_live(leader)) => {
                self.lose_leader();
                self.step(from, term, body);
            }
            Some(_) if term > self.raft.term => {
                self.doubt_leader(false);
                if let Some(doubt) = &mut self.election.doubt {
                    doubt.trials.insert(from, (term, body));
                }
            }
            _ => self.step(from, term, body),
        }
    }

    pub(super) fn take_check(&mut self, term: u64, healthy: bool) {
        if self.election.doubt.as_ref().is_none_or(|doubt| doubt.term != term) {
            return;
        }
        if healthy || term != self.raft.term {
            self.election.doubt = None;
        } else {
            self.node.host().meters().add("replica_leaders_given_up", 1);
            self.lose_leader();
        }
    }

    pub(super) fn lose_leader(&mut self) {
        let doubt = self.election.doubt.take().unwrap_or_default();
        if let Some(leader) = self.leader_hint() {
            tracing::debug!(group = %self.group, "gave up on the leader");
            self.election.lost_leader = Some(leader);
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        if doubt.share {
            self.share_doubt();
        }
        doubt.trials.into_iter().for_each(|(from, (term, body))| self.step(from, term, body));
    }

    fn share_doubt(&self) {
        let voters = self.log.borrow().head.members.voters.clone();
        voters.into_iter().for_each(|voter| self.send(voter, Letter::Doubt { term: self.raft.term }));
    }

    /// A candidate that has our vote should not be interrupted by our own standing.
    pub(super) fn give_candidate_time(&mut self, trial: bool) {
        if trial && self.raft.state == StateRole::Follower {
            let later = self.now() + 2 * self.stagger() + self.turn();
            // Only once, or a candidate that never hears us would keep us from standing.
            if self.election.trials == 0 {
                self.election.stand_at = self.election.stand_at.max(Some(later));
                self.election.trials = 1;
            }
        }
    }

    /// An election takes two round trips. Where those are long, the next voter must not spoil it.
    fn stagger(&self) -> Duration {
        (self.node.lags.own() * 2).clamp(STAGGER, STAGGER_MAX)
    }

    /// How long this voter lets others stand first.
    fn turn(&self) -> Duration {
        let (me, wanted) = (self.node.me, self.wanted());
        let rank = |voter: ReplicaId| {
            let is_out = Some(voter) == self.election.lost_leader || !self.node.is_live(voter);
            (is_out, wanted.iter().position(|other| *other == voter).unwrap_or(usize::MAX), voter)
        };
        let voters = &self.log.borrow().head.members.voters;
        let ahead = if self.is_willing() {
            voters.iter().filter(|&&voter| rank(voter) < rank(me)).count()
        } else {
            voters.len()
        };
        let stagger = if self.raft.term <= 1 { FOUNDING_STAGGER } else { self.stagger() };
        stagger * ahead as u32 + if self.node.is_sick.get() { SICK_VOTER_DELAY } else { Duration::ZERO }
    }

    pub(super) fn follow(&mut self) -> Option<Instant> {
        let now = self.now();
        if let Some(deadline) = self.election.take_over_by.take_if(|deadline| now >= *deadline) {
            self.election.decline(deadline + UNWILLING_AFTER_FAILING);
        }
        let watching = match self.leader_hint() {
            Some(leader) => self.watch(leader, now),
            None => self.stand(now),
        };
        [watching, self.say_hello(now)].into_iter().flatten().min()
    }

    fn watch(&mut self, leader: ReplicaId, now: Instant) -> Option<Instant> {
        let term = self.raft.term;
        self.election.doubt.take_if(|doubt| doubt.term != term);
        if self.election.doubt.is_none() {
            let is_unsettled = self.last().index > self.raft.raft_log.committed;
            let overdue = self.election.heard_leader.max(self.election.next_check) + LEADER_QUIET_MAX;
            if !is_unsettled || now < overdue {
                return is_unsettled.then_some(overdue);
            }
            self.doubt_leader(true);
        }
        let doubt = self.election.doubt.as_mut()?;
        if doubt.check.is_none() {
            if now < self.election.next_check {
                return Some(self.election.next_check);
            }
            self.election.next_check = now + CHECK_GAP;
            let (node, group) = (self.node.clone(), self.group);
            doubt.share_at = Some(now + SHARE_DOUBT_AFTER);
            // A doubt that another voter has shared is overdue already.
            let probe_after = if doubt.share { SHARE_DOUBT_AFTER } else { Duration::ZERO };
            doubt.check = Some(self.node.host().spawn_scoped(async move {
                let question = AreYouLeading { group, leader, term };
                let healthy = is_leading(&node.rpc, &node.patience, question, probe_after).await;
                node.agenda.push(group, Input::Checked { term, healthy });
            }));
        }
        let share_at = doubt.share_at.filter(|_| doubt.share)?;
        if now < share_at {
            return Some(share_at);
        }
        doubt.share_at = None;
        self.share_doubt();
        None
    }

    fn stand(&mut self, now: Instant) -> Option<Instant> {
        self.election.doubt = None;
        let is_free = self.probation.is_over() && !self.node.handing_over.get();
        if !is_free || !self.log.borrow().may_stand(self.node.me) || !self.is_synced() {
            return None;
        }
        let host = self.node.host().clone();
        if std::mem::take(&mut self.election.has_voted) {
            self.election.stand_at = Some(now + host.jitter(self.ballot_time()) + self.turn());
            self.election.ballots += 1;
        }
        let stand_at = self.election.stand_at.unwrap_or_else(|| now + self.turn());
        self.election.stand_at = Some(stand_at);
        if now >= stand_at {
            let retry = (TRIAL_RETRY_MIN * (1 + self.election.trials.min(8))).min(TRIAL_RETRY_MAX);
            self.election.trials += 1;
            tracing::trace!(group = %self.group, last = ?self.last(), head = ?self.log.borrow().head, "standing");
            self.election.stand_at = Some(now + host.jitter(retry) + self.turn());
            let _refused = self.raft.step(Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
        self.election.stand_at
    }

    /// A replica that may be out of the group, and cannot find out by standing, asks.
    fn say_hello(&mut self, now: Instant) -> Option<Instant> {
        if !self.is_unwanted() && (self.leader_hint().is_some() || self.raft.promotable()) {
            return None;
        }
        if now >= self.election.next_hello {
            self.election.next_hello = now + HELLO_GAP;
            let peers: BTreeSet<_> =
                self.log.borrow().head.members.all().chain(self.wanted().iter().copied()).collect();
            peers.into_iter().for_each(|peer| self.send(peer, Letter::Hello));
        }
        Some(self.election.next_hello)
    }
}

/// A leader must say yes over a connection, as its clients need one. But one that has resigned because its
/// connections stall can say so only by datagram.
///
/// A call is slow to begin probing. Saves are waiting for a shard's leader, so that is probed from `probe_after` on.
async fn is_leading(rpc: &Rpc, patience: &Patience, question: AreYouLeading, probe_after: Duration) -> bool {
    let leader = question.leader.node;
    let by_connection = async {
        let began = rpc.host().now();
        let answer = rpc.call(leader, &question, patience.time(began)).await;
        let now = rpc.host().now();
        match answer {
            Ok(_) => patience.note_answer(now - began, now),
            Err(CallError::TimedOut) => patience.note_run_out(now),
            Err(_) => {}
        }
        answer == Ok(true)
    };
    let denied_by_datagram = async {
        loop {
            rpc.host().sleep(CHECK_BY_DATAGRAM_GAP + rpc.reply_time() * 2).await;
            if rpc.hail(leader, &question).await == Some(false) {
                return false;
            }
        }
    };
    let silent = async {
        rpc.host().sleep(probe_after.max(rpc.reply_time())).await;
        if question.group == RaftGroup::Council || !falls_silent(rpc, leader).await {
            pending::<()>().await;
        }
        false
    };
    let denied = async { select(pin!(denied_by_datagram), pin!(silent)).await.factor_first().0 };
    select(pin!(by_connection), pin!(denied)).await.factor_first().0
}

/// False at the first echo, and for a node that was silent before, since that may be old news.
async fn falls_silent(rpc: &Rpc, node: NodeId) -> bool {
    let was_silent = rpc.sound_out(node);
    loop {
        rpc.host().sleep(SILENCE_POLL).await;
        if was_silent || !rpc.is_in_doubt(node) {
            return false;
        }
        if rpc.sound_out(node) {
            return true;
        }
    }
}
