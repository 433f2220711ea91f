//! Who belongs to a group, and the single steps by which that changes.
//!
//! An odd number of voters has one of them replaced by joint consensus. By way of one more or one fewer, the group would
//! for a moment outlive fewer losses than before and after.

use std::collections::BTreeSet;

use larkfs_base::codec::Since;
use larkfs_base::{Incarnation, NodeId, ReplicaId};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfState};
use raft::{Changer, Raft};
use serde::{Deserialize, Serialize};

/// What the cluster believes of a replica. It guides elections and moves, and their correctness does not rest on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Live,
    /// Down or quarantined, and expected back with its copy.
    Away,
    /// Its copy is lost, or nobody waits for it any more.
    Gone,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Members {
    pub voters: BTreeSet<ReplicaId>,
    /// Sent the log, but not counted.
    pub learners: BTreeSet<ReplicaId>,
    #[serde(with = "Since::<6>")]
    pub replacement: Option<Replacement>,
}

/// Two of the voters. A quorum is a majority both of the voters without the one, and of the voters without the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replacement {
    pub leaving: ReplicaId,
    pub successor: ReplicaId,
}

impl Replacement {
    pub fn both(self) -> [ReplicaId; 2] {
        [self.leaving, self.successor]
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    AddLearner(ReplicaId),
    Promote(ReplicaId),
    Remove(ReplicaId),
    /// Promotes the successor. The next change to any voter ends the replacement.
    Replace(Replacement),
}

impl Members {
    pub fn all(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, replica: ReplicaId) -> bool {
        self.voters.contains(&replica) || self.learners.contains(&replica)
    }

    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && self.voters.is_disjoint(&self.learners)
            && self.all().all(|member| raft_id(member) != raft::INVALID_ID)
            && self.replacement.is_none_or(|it| {
                it.leaving != it.successor && it.both().iter().all(|voter| self.voters.contains(voter))
            })
    }

    pub fn has_majority(&self, counts: impl Fn(ReplicaId) -> bool) -> bool {
        let is_majority_without = |left_out: Option<ReplicaId>| {
            let voters = self.voters.iter().copied().filter(|&voter| Some(voter) != left_out);
            2 * voters.clone().filter(|&voter| counts(voter)).count() > voters.count()
        };
        match self.replacement {
            Some(replacement) => replacement.both().map(Some).into_iter().all(is_majority_without),
            None => is_majority_without(None),
        }
    }

    pub fn after(&self, change: Change) -> Members {
        let (replica, mut members) = (change.subject(), self.clone());
        let was_voter = members.voters.remove(&replica);
        members.learners.remove(&replica);
        match change {
            Change::AddLearner(_) => members.learners.insert(replica),
            Change::Promote(_) | Change::Replace(_) => members.voters.insert(replica),
            Change::Remove(_) => false,
        };
        if was_voter || members.voters.contains(&replica) {
            members.replacement = if let Change::Replace(it) = change { Some(it) } else { None };
        }
        members
    }

    /// Without any replacement, which [`Members::impose_on`] must add.
    pub fn to_raft(&self) -> ConfState {
        let ids = |set: &BTreeSet<ReplicaId>| set.iter().copied().map(raft_id).collect::<Vec<_>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }

    /// Has the library count by these members, which must be valid. It knows only one way out of a joint configuration,
    /// so it is led through several, and acts on none but the last.
    pub fn impose_on(&self, raft: &mut Raft<impl raft::Storage>) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let change = |change_type, replica| ConfChangeSingle {
            change_type,
            node_id: raft_id(replica),
            ..Default::default()
        };
        let known = raft.prs().iter().map(|(&id, _)| replica_id(id));
        let before_replacement = BTreeSet::from_iter(known.chain(self.all())).into_iter().map(|replica| {
            let is_successor = self.replacement.is_some_and(|it| it.successor == replica);
            match self.voters.contains(&replica) && !is_successor {
                true => change(AddNode, replica),
                false => change(if self.contains(replica) { AddLearnerNode } else { RemoveNode }, replica),
            }
        });
        // `None` leaves a joint configuration, and anything else enters one.
        let mut steps = vec![Some(Vec::from_iter(before_replacement)), None];
        if !raft.prs().conf().to_conf_state().voters_outgoing.is_empty() {
            steps.insert(0, None);
        }
        if let Some(Replacement { leaving, successor }) = self.replacement {
            steps.push(Some(vec![change(AddNode, successor), change(AddLearnerNode, leaving)]));
        }
        for step in steps {
            let changer = Changer::new(raft.prs());
            let changed = step.map_or_else(|| changer.leave_joint(), |it| changer.enter_joint(false, &it));
            let (configuration, changes) = changed.expect("the members are valid");
            let last_index = raft.raft_log.last_index();
            raft.mut_prs().apply_conf(configuration, changes, last_index);
        }
        raft.post_conf_change();
    }
}

impl Change {
    pub fn subject(self) -> ReplicaId {
        match self {
            Change::AddLearner(replica) | Change::Promote(replica) | Change::Remove(replica) => replica,
            Change::Replace(replacement) => replacement.successor,
        }
    }
}

pub(crate) fn raft_id(replica: ReplicaId) -> u64 {
    u64::from(replica.node.0) << 32 | u64::from(replica.incarnation.0)
}

pub(crate) fn replica_id(id: u64) -> ReplicaId {
    ReplicaId { node: NodeId((id >> 32) as u32), incarnation: Incarnation(id as u32) }
}
