//! Making up for what a disk may have forgotten, before its replica votes or acknowledges.
//!
//! No start can be sure that the disk was not wound back a little. So each replica first sits out, and
//! sounds the other voters: whatever it helped to decide, some of them know too. The latest that they
//! know is its *floor*. It then refuses earlier terms, and supports no candidate whose log ends below that.
//!
//! | Who has answered | It has a floor |
//! |---|---|
//! | all the voters, or a leader that has just committed without it | at once |
//! | one in every majority that it could have been part of | once messages from before its start are stale |
//! | only a bare majority with it, and that has no leader | after a long wait, on trust; a copied disk never |
//!
//! The last row is what lets a cluster start after a power cut with two nodes missing.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::ReplicaId;
use larkfs_host::Task;

use super::Replica;
use crate::driver::{Input, Node};
use crate::storage::{Origin, Position};
use crate::wire::{Body, Floor, Sound, Sounding};
use crate::{Batch, RaftGroup};

const PAUSE_MIN: Duration = Duration::from_millis(40);
const PAUSE_MAX: Duration = Duration::from_millis(600);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const PROOF_TIME_MAX: Duration = Duration::from_secs(1);
/// A silent voter may hold a vote or an acknowledgement from before the start, and still be counting.
const STALE_AFTER: Duration = Duration::from_secs(3);
const TRUSTED_AFTER: Duration = Duration::from_secs(12);
/// The longest log may be that of a replica that cannot be elected. The entries at its end then never counted.
const FLOOR_LAPSES_AFTER: Duration = Duration::from_secs(24);
const CALLERS_MAX: usize = 16;

#[derive(Default)]
pub struct Probation {
    /// `None` while the replica sits out.
    floor: Option<Floor>,
    /// `None` once the log on the disk has reached the floor.
    sounding: Option<Task>,
    /// Whoever has written to it meanwhile: the members that it remembers may be long gone.
    callers: BTreeSet<ReplicaId>,
}

impl Probation {
    pub fn begin(node: &Rc<Node>, group: RaftGroup) -> Probation {
        if node.store.origin == Origin::New {
            return Probation { floor: Some(Floor::default()), ..Probation::default() };
        }
        let sounding = node.host().spawn_scoped(keep_sounding(node.clone(), group));
        Probation { sounding: Some(sounding), ..Probation::default() }
    }

    pub fn is_over(&self) -> bool {
        self.sounding.is_none()
    }

    /// Whether the replica may act on a letter. One that it may not is as good as lost.
    pub(super) fn admits(&mut self, from: ReplicaId, term: u64, body: &Body) -> bool {
        if !self.is_over() && self.callers.len() < CALLERS_MAX {
            self.callers.insert(from);
        }
        self.floor.is_some_and(|floor| match *body {
            Body::AskVote { trial, last, .. } => last >= floor.last && (trial || term > floor.term),
            Body::TakeOver => self.is_over(),
            _ => true,
        })
    }
}

impl Replica {
    /// The voters, and the callers.
    fn whom_to_sound(&self) -> (BTreeSet<ReplicaId>, BTreeSet<ReplicaId>) {
        (self.log.borrow().latest_members().voters, self.probation.callers.clone())
    }

    pub(super) fn take_floor(&mut self, floor: Floor) {
        if self.probation.is_over() {
            return;
        }
        let term = floor.term.max(self.probation.floor.map_or(0, |earlier| earlier.term));
        self.probation.floor = Some(Floor { term, ..floor });
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    pub(super) fn review_probation(&mut self) {
        let synced = self.log.borrow().position(self.raft.raft_log.persisted);
        let is_installed = self.untold_snapshot.is_none();
        if let Probation { floor: Some(floor), sounding: sounding @ Some(_), callers } = &mut self.probation
            && is_installed
            && synced >= Some(floor.last)
        {
            tracing::debug!(group = %self.group, ?floor, "probation is over");
            (floor.last, *sounding) = (Position::default(), None);
            callers.clear();
        }
    }
}

pub fn serve(node: &Rc<Node>) {
    let asked = node.clone();
    node.rpc.serve(move |_, request: Sound| answer(asked.clone(), request));
}

async fn answer(node: Rc<Node>, Sound { group, to, insists }: Sound) -> Option<Sounding> {
    if to != node.me {
        return None;
    }
    let mut is_proven = false;
    if insists {
        // The caller may be the very leader that this replica still believes in.
        node.agenda.push(group, Input::Complaint);
        if let Some(leader) = node.replica(group).and_then(|replica| replica.borrow().leader()) {
            let barrier = node.host().timeout(PROOF_TIME_MAX, leader.propose(Batch::default()));
            is_proven = matches!(barrier.await, Ok(Ok(())));
        }
    }
    let floor = node.store.log(group).map_or_else(Floor::default, |log| {
        let log = log.borrow();
        Floor { term: log.head.ballot.term, last: log.last() }
    });
    let replica = node.replica(group);
    let holds = |test: fn(&Replica) -> bool| replica.as_ref().is_some_and(|replica| test(&replica.borrow()));
    Some(Sounding {
        floor,
        is_proven,
        is_led: holds(|replica| replica.leader_hint().is_some()),
        is_suspect: node.store.origin == Origin::Copied && !holds(|replica| replica.probation.is_over()),
    })
}

/// A floor is taken anew until it has been reached, because whoever set it may have died since.
async fn keep_sounding(node: Rc<Node>, group: RaftGroup) {
    let (host, is_copy) = (node.host(), node.store.origin == Origin::Copied);
    let (mut pause, mut stuck_since, mut has_warned) = (PAUSE_MIN, host.now(), false);
    loop {
        let Some((mut others, callers)) = node.replica(group).map(|replica| replica.borrow().whom_to_sound())
        else {
            return;
        };
        let majority = others.len() / 2 + 1;
        others.remove(&node.me);
        let replies = sound(&node, group, &others | &callers, pause > PAUSE_MIN).await;
        let answers: BTreeMap<_, _> =
            replies.iter().filter_map(|(from, it)| Some((*from, it.as_ref()?))).collect();

        if answers.len() + 1 < majority || answers.values().any(|answer| answer.is_led) {
            stuck_since = host.now();
        }
        let stuck = host.now() - stuck_since;
        let is_witness = |voter: &ReplicaId| answers.get(voter).is_some_and(|answer| !answer.is_suspect);
        let witnesses = others.iter().filter(|voter| is_witness(voter)).count();
        let is_covered = others.len() - witnesses + 1 < majority;
        let is_trusted = !is_copy && stuck >= TRUSTED_AFTER;

        let proven = answers.values().find(|answer| answer.is_proven).map(|answer| answer.floor);
        // A voter that has since been erased has nothing to add, however long it is waited for.
        let is_unanimous =
            others.iter().all(|it| answers.contains_key(it) || !is_copy && replies.contains_key(it));
        if proven.is_some() || is_unanimous || is_covered && stuck >= STALE_AFTER || is_trusted {
            let floors = || others.iter().filter_map(|voter| answers.get(voter)).map(|answer| answer.floor);
            let last =
                floors().map(|floor| floor.last).max().filter(|_| is_copy || stuck < FLOOR_LAPSES_AFTER);
            let term = floors().map(|floor| floor.term).max().unwrap_or_default();
            let floor = proven.unwrap_or(Floor { term, last: last.unwrap_or_default() });
            node.agenda.push(group, Input::Floor(floor));
            pause = PAUSE_MAX;
        } else if stuck >= TRUSTED_AFTER && !std::mem::replace(&mut has_warned, true) {
            let silent = others.iter().filter(|voter| !answers.contains_key(voter)).map(|voter| voter.node);
            tracing::warn!(
                %group, silent = ?silent.collect::<Vec<_>>(),
                "this data directory is a copy, and only nodes that are down can tell whether it is up to date: \
                 start one, or else remove the file `origin` from it and restart this node"
            );
        }
        host.sleep(host.jitter(pause)).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
}

async fn sound(
    node: &Node,
    group: RaftGroup,
    replicas: BTreeSet<ReplicaId>,
    insists: bool,
) -> BTreeMap<ReplicaId, Option<Sounding>> {
    let ask = async |to: ReplicaId| {
        let answer = node.rpc.call(to.node, &Sound { group, to, insists }, ANSWER_TIME_MAX).await.ok()?;
        answer.as_ref().is_none_or(|it| it.floor.is_plausible()).then_some((to, answer))
    };
    join_all(replicas.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// A copy is this disk's own once every replica on it has caught up.
pub async fn claim_when_caught_up(node: Rc<Node>) {
    let is_caught_up = || node.replicas.borrow().values().all(|replica| replica.borrow().probation.is_over());
    node.passed.wait_until(is_caught_up).await;
    if let Err(error) = node.store.claim().await {
        tracing::warn!(%error, "cannot note that this copy of the data directory has caught up");
    }
}
