//! Machines that come up with another disk than before.
//!
//! The old disk may have been wiped, or merely not mounted. So nobody waits for the old node, but the map keeps it for
//! as long as it may be needed. The new node is its *stand-in*. If the machines go back to their real disks, all their
//! stand-ins vanish at once. So where there are more stand-ins than there is parity, they get no duties for a while,
//! nor for as long as any data is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Instant, NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, LeaseState, Readability, Standing};

use crate::ledger::Draft;

/// The chair's view of the machines whose disks have changed.
#[derive(Default)]
pub struct StandIns {
    /// Since when there have been more stand-ins than there is parity.
    many_since: Option<Instant>,
    /// The old nodes that must stay in the map, so that their stand-ins are still known as such.
    pub kept: BTreeSet<NodeId>,
    /// The stand-ins that must not be given duties yet.
    pub held_back: BTreeSet<NodeId>,
}

impl StandIns {
    /// Many machines that have changed disks together get `patience` to change back, as an absent node gets to return.
    pub fn review(&mut self, draft: &Draft, patience: Duration, now: Instant) {
        let map = draft.map();
        // A node with a lower number than the one that it displaces is the real disk, which has come back.
        let mut pairs = displaced(map);
        pairs.retain(|old, new| old < new && !draft.dossier(*old).is_written_off);
        let stand_ins: BTreeSet<NodeId> = pairs.values().copied().collect();
        let are_many = stand_ins.len() > PARITY_FRAGMENTS;
        self.many_since = are_many.then(|| self.many_since.unwrap_or(now));

        let is_patient = self.many_since.is_some_and(|since| now - since < patience);
        self.kept = pairs.into_keys().filter(|_| is_patient).collect();
        let is_in_doubt =
            map.readability > Readability::Unverified || !map.shards.iter().all(|it| map.has_quorum(it));
        let must_wait = |node: &NodeId| {
            (is_patient || are_many && is_in_doubt) && map.members[node].standing == Standing::Joining
        };
        self.held_back = stand_ins.into_iter().filter(must_wait).collect();
    }
}

/// The nodes whose machine is up with another disk, each with the node of that disk.
pub fn displaced(map: &ClusterMap) -> BTreeMap<NodeId, NodeId> {
    let in_state = |state| map.members.iter().filter(move |(_, member)| member.lease_state == state);
    let up: BTreeMap<_, _> =
        in_state(LeaseState::Live).map(|(&node, member)| (member.machine(), node)).collect();
    in_state(LeaseState::Ended)
        .filter_map(|(&node, member)| Some((node, *up.get(&member.machine())?)))
        .collect()
}
