//! Finding a floor for a replica on [probation](super::probation), by asking the rest of its group.
//!
//! | Who has answered | It has a floor |
//! |---|---|
//! | all the voters, or a leader that has just committed without it | at once |
//! | a witness in every majority that it could have been part of | once those have passed its *fence* |
//! | only a bare majority with it, and that has no leader | after a long wait, on trust; a copied disk never |
//!
//! A silent voter may still be counting a vote or an acknowledgement that the disk has forgotten. Its term is at
//! most one above a witness's, since a majority granted its trial, and those had reached the term before. That is
//! the fence. A witness in that term acknowledges no leader of the past, and the replica votes only in later ones.
//!
//! The last row is what lets a cluster start after a power cut with two nodes missing. But old disks can also be a majority
//! of voters that have long been replaced. So a replica also asks those that the map names. It takes nothing on trust while one
//! of those that it does not know as a voter may yet answer, and a shard's replica not before it knows them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::ReplicaId;
use larkfs_host::rpc::CallError;

use super::Replica;
use crate::driver::{Input, Node};
use crate::storage::{Log, Origin};
use crate::wire::{DiskHangs, Floor, Sound, Sounding};
use crate::{Batch, RaftGroup};

const PAUSE_MIN: Duration = Duration::from_millis(40);
const PAUSE_MAX: Duration = Duration::from_millis(600);
/// One sick peer must not hold up a round for long. But where every answer is later than this, no round would ever bring a
/// floor, so the limit doubles after each that has brought none for lack of time.
const ANSWER_TIME_MIN: Duration = Duration::from_secs(2);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(32);
const PROOF_TIME_MAX: Duration = Duration::from_secs(1);
/// A fence spoils an election that is under way, so that gets a chance first. Safety does not depend on this.
const FENCE_AFTER: Duration = Duration::from_secs(1);
const TRUSTED_AFTER: Duration = Duration::from_secs(12);
/// A disk that is only slow must go on answering, because it may be the one witness of what another has forgotten.
const SYNC_HUNG_AFTER: Duration = Duration::from_secs(10);

impl Replica {
    pub(super) fn take_fence(&mut self, fence: u64) {
        if self.is_short_of(fence) {
            self.raft.become_follower(fence, raft::INVALID_ID);
        }
    }

    /// A leader is left in peace: it will prove itself, or be given up on.
    fn is_short_of(&self, fence: u64) -> bool {
        self.raft.term < fence && self.leader_hint().is_none()
    }

    fn has_passed(&self, fence: u64) -> bool {
        self.raft.term >= fence && self.node.store.is_durable(self.ballot_stamp)
    }
}

pub fn serve(node: &Rc<Node>) {
    let asked = node.clone();
    node.rpc.serve(move |_, request: Sound| {
        let node = asked.clone();
        async move {
            // Its log could set a floor that only it has reached, and it cannot lead. So it counts as down.
            match node.store.wal.under_way(node.host().now()) >= SYNC_HUNG_AFTER {
                true => Err(DiskHangs),
                false => Ok(answer(node, request).await),
            }
        }
    });
}

async fn answer(node: Rc<Node>, Sound { group, to, insists, fence }: Sound) -> Option<Sounding> {
    if to != node.me {
        return None;
    }
    let holds = |test: &dyn Fn(&Replica) -> bool| node.replica(group).is_some_and(|it| test(&it.borrow()));
    let mut is_proven = false;
    if insists && (Floor { term: fence, ..Floor::default() }).is_plausible() {
        // The caller may be the very leader that this replica still believes in.
        node.agenda.push(group, Input::Complaint);
        node.agenda.push(group, Input::Fence(fence));
        if let Some(leader) = node.replica(group).and_then(|replica| replica.borrow().leader()) {
            let barrier = node.host().timeout(PROOF_TIME_MAX, leader.propose(Batch::default()));
            is_proven = matches!(barrier.await, Ok(Ok(())));
        } else if holds(&|replica| replica.is_short_of(fence)) {
            let passed = node.passed.wait_until(|| holds(&|replica| replica.has_passed(fence)));
            let _or_at_the_next_call = node.host().timeout(PROOF_TIME_MAX, passed).await;
        }
    }
    Some(Sounding {
        is_proven,
        is_led: holds(&|replica| replica.leader_hint().is_some()),
        is_fenced: fence > 0 && holds(&|replica| replica.has_passed(fence)),
        is_suspect: node.store.origin == Origin::Copied && !holds(&|replica| replica.probation.is_over()),
        ..node.store.log(group).map(|log| describe(&log.borrow(), node.me)).unwrap_or_default()
    })
}

/// A floor must be one that somebody can be elected with. A replica that cannot stand has not been counted
/// beyond what it knows to be committed, so it leaves the rest of its log out.
fn describe(log: &Log, me: ReplicaId) -> Sounding {
    let last = log.position(log.head.commit).filter(|_| !log.may_stand(me)).unwrap_or(log.last());
    Sounding {
        floor: Floor { term: log.head.ballot.term, last },
        members: [log.head.members.clone(), log.latest_members()],
        ..Sounding::default()
    }
}

/// What one round of calls has brought.
struct Round {
    me: ReplicaId,
    /// `None` from an incarnation that is over.
    replies: BTreeMap<ReplicaId, Option<Sounding>>,
    /// Of the longest log, this replica's included: the changes of members may be among what it has forgotten.
    longest: Sounding,
    /// Whether a peer that is alive has not answered in time.
    has_run_out: bool,
}

impl Round {
    fn answers(&self) -> impl Iterator<Item = &Sounding> {
        self.replies.values().flatten()
    }

    fn answer(&self, voter: ReplicaId) -> Option<&Sounding> {
        self.replies.get(&voter)?.as_ref()
    }

    fn other_voters(&self) -> BTreeSet<ReplicaId> {
        self.longest
            .members
            .iter()
            .flat_map(|it| &it.voters)
            .copied()
            .filter(|&voter| voter != self.me)
            .collect()
    }

    /// Not if somebody was dropped beyond the end of the longest log.
    fn knows_voters(&self) -> bool {
        self.floor().last <= self.longest.floor.last
    }

    fn has_majority(&self, counts: impl Fn(ReplicaId) -> bool) -> bool {
        self.longest.members.iter().any(|members| members.has_majority(&counts))
    }

    /// Whether every majority has a witness whose answer passes `test`.
    fn is_covered(&self, test: fn(&Sounding) -> bool) -> bool {
        !self.has_majority(|voter| self.answer(voter).is_none_or(|it| it.is_suspect || !test(it)))
    }

    fn floor(&self) -> Floor {
        let term = self.answers().map(|answer| answer.floor.term).max().unwrap_or_default();
        Floor { term, last: self.answers().map(|answer| answer.floor.last).max().unwrap_or_default() }
    }
}

/// A floor is taken anew until it has been reached, because whoever set it may have died since.
pub async fn keep_sounding(node: Rc<Node>, group: RaftGroup) {
    let (host, is_copy) = (node.host(), node.store.origin == Origin::Copied);
    let (mut pause, mut stuck_since, mut has_warned) = (PAUSE_MIN, host.now(), false);
    let (mut voters, mut heard_at, mut fence) = (BTreeSet::new(), BTreeMap::new(), 0);
    let (mut missed_since, mut limit) = (BTreeMap::new(), ANSWER_TIME_MIN);
    while let Some(round) = sound(&node, group, voters, pause > PAUSE_MIN, fence, limit).await {
        let now = host.now();
        voters = round.other_voters();
        let (heard, silent): (Vec<_>, Vec<_>) = voters.iter().partition(|&&it| round.answer(it).is_some());
        // One lost answer neither makes a voter away, nor starts the wait again.
        heard_at.extend(heard.into_iter().map(|&voter| (voter, now)));
        heard_at.retain(|_, at| now - *at < TRUSTED_AFTER);
        if !round.has_majority(|voter| voter == node.me || heard_at.contains_key(&voter))
            || round.answers().any(|answer| answer.is_led)
        {
            stuck_since = now;
        }
        let stuck = now - stuck_since;
        let named = named_by_map(&node, group);
        let is_missed =
            |it: &ReplicaId| *it != node.me && !voters.contains(it) && !round.replies.contains_key(it);
        let missed = named.iter().flatten().copied().filter(is_missed);
        missed_since = missed.map(|it| (it, missed_since.get(&it).copied().unwrap_or(now))).collect();
        let has_tried_all = named.is_some() && missed_since.values().all(|&at| now - at >= TRUSTED_AFTER);

        let proven = round.answers().find(|answer| answer.is_proven).map(|answer| answer.floor);
        // A voter that has since been erased has nothing to add, however long it is waited for.
        let is_unanimous = silent.iter().all(|voter| !is_copy && round.replies.contains_key(voter));
        let is_trusted = !is_copy
            && has_tried_all
            && stuck >= TRUSTED_AFTER
            && !silent.iter().any(|it| heard_at.contains_key(it));
        let is_witnessed = round.knows_voters() && (is_unanimous || round.is_covered(|it| it.is_fenced));
        let has_floor = proven.is_some() || is_witnessed || is_trusted;
        if round.has_run_out && !has_floor {
            limit = ANSWER_TIME_MAX.min(limit * 2);
        }
        if has_floor {
            node.agenda.push(group, Input::Floor(proven.unwrap_or(round.floor())));
            pause = PAUSE_MAX;
        } else if fence == 0 && stuck >= FENCE_AFTER && round.is_covered(|_| true) {
            fence = round.floor().term + 1;
            continue;
        } else if is_copy && stuck >= TRUSTED_AFTER && !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(
                %group, silent = ?silent.iter().map(|voter| voter.node).collect::<Vec<_>>(),
                "this data directory is a copy, and only nodes that are down can tell whether it is up to date: \
                 start one, or else remove the file `origin` from it and restart this node"
            );
        }
        host.sleep(host.jitter(pause)).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
}

/// `None` until a shard is first steered, which is by a map that is as new as this node's lease. The council has to start
/// before there is such a map.
fn named_by_map(node: &Node, group: RaftGroup) -> Option<Vec<ReplicaId>> {
    let named = node.wanted.borrow().get(&group).map(|wanted| wanted.to_vec());
    named.or_else(|| (group == RaftGroup::Council).then(Vec::new))
}

/// Asks `others`, the voters in this replica's log, those that the map names, and whoever has written to it.
/// `None` if it has been dropped.
async fn sound(
    node: &Node,
    group: RaftGroup,
    mut others: BTreeSet<ReplicaId>,
    insists: bool,
    fence: u64,
    limit: Duration,
) -> Option<Round> {
    others.extend(node.replica(group)?.borrow().probation.callers());
    let own = describe(&node.store.log(group)?.borrow(), node.me);
    others.extend(own.members.iter().flat_map(|it| &it.voters));
    others.extend(named_by_map(node, group).into_iter().flatten());
    others.remove(&node.me);
    let ask =
        async |to: ReplicaId| (to, node.rpc.call(to.node, &Sound { group, to, insists, fence }, limit).await);
    let outcomes = join_all(others.into_iter().map(ask)).await;
    let has_run_out = outcomes.iter().any(|(_, outcome)| matches!(outcome, Err(CallError::TimedOut)));
    let mut replies: BTreeMap<_, _> =
        outcomes.into_iter().filter_map(|(to, outcome)| Some((to, outcome.ok()?.ok()?))).collect();
    replies.retain(|_, answer| answer.as_ref().is_none_or(|it| it.floor.is_plausible()));
    // A replica that has been dropped knows no voters.
    let logs = replies.values().flatten().filter(|answer| !answer.members[0].voters.is_empty());
    let longest = logs.chain([&own]).max_by_key(|log| log.floor.last)?.clone();
    Some(Round { me: node.me, replies, longest, has_run_out })
}
