//! Who belongs to a group, and the single steps by which that changes.

use std::collections::BTreeSet;

use larkfs_base::{Incarnation, NodeId, ReplicaId};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState};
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
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    AddLearner(ReplicaId),
    Promote(ReplicaId),
    Remove(ReplicaId),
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
    }

    pub fn has_majority(&self, mut counts: impl FnMut(ReplicaId) -> bool) -> bool {
        2 * self.voters.iter().filter(|&&voter| counts(voter)).count() > self.voters.len()
    }

    pub fn after(&self, change: Change) -> Members {
        let (Change::AddLearner(replica) | Change::Promote(replica) | Change::Remove(replica)) = change;
        let mut members = self.clone();
        members.voters.remove(&replica);
        members.learners.remove(&replica);
        match change {
            Change::AddLearner(_) => members.learners.insert(replica),
            Change::Promote(_) => members.voters.insert(replica),
            Change::Remove(_) => false,
        };
        members
    }

    pub fn to_raft(&self) -> ConfState {
        let ids = |set: &BTreeSet<ReplicaId>| set.iter().copied().map(raft_id).collect::<Vec<_>>();
        ConfState::from((ids(&self.voters), ids(&self.learners)))
    }
}

impl Change {
    pub fn to_raft(self) -> ConfChangeV2 {
        let (change_type, replica) = match self {
            Change::AddLearner(replica) => (ConfChangeType::AddLearnerNode, replica),
            Change::Promote(replica) => (ConfChangeType::AddNode, replica),
            Change::Remove(replica) => (ConfChangeType::RemoveNode, replica),
        };
        let change = ConfChangeSingle { change_type, node_id: raft_id(replica), ..Default::default() };
        ConfChangeV2 { changes: vec![change].into(), ..Default::default() }
    }
}

pub(crate) fn raft_id(replica: ReplicaId) -> u64 {
    u64::from(replica.node.0) << 32 | u64::from(replica.incarnation.0)
}

pub(crate) fn replica_id(id: u64) -> ReplicaId {
    ReplicaId { node: NodeId((id >> 32) as u32), incarnation: Incarnation(id as u32) }
}
