//! Machines that come up with another disk than before.
//!
//! The old disk may have been wiped, or merely not mounted. So nobody waits for the old node, but the map keeps it for
//! as long as it may be needed. The new node is its *stand-in*. If the machines go back to their real disks, all their
//! stand-ins vanish at once. So where there are more stand-ins than there is parity, they get no duties until the real
//! disks are back or an operator has written those off. No length of time shows that a disk will stay away.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_base::{NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, LeaseState, Member, Standing};

use crate::ledger::Draft;

/// The chair's view of the machines whose disks have changed.
#[derive(Default)]
pub struct StandIns {
    /// The old nodes that must stay in the map, so that their stand-ins are still known as such.
    pub kept: BTreeSet<NodeId>,
    /// The stand-ins that must not be given duties yet.
    pub held_back: BTreeSet<NodeId>,
}

impl StandIns {
    pub fn review(&mut self, draft: &Draft) {
        let map = draft.map();
        // A node that has been a member for longer than the one that it displaces is the real disk, which has come back.
        // A low number does not show that: the directory that a disk hides may be a node that left the map long ago.
        let seniority = |node: NodeId| (draft.dossier(node).member_since, node);
        let stand_in_for = |(&old, member): (&NodeId, &Member)| {
            let is_later_disk = |&(&node, new): &(&NodeId, &Member)| {
                !new.is_forgotten && new.machine() == member.machine() && seniority(node) > seniority(old)
            };
            Some((old, *map.members.iter().find(is_later_disk)?.0))
        };
        let is_missing = |&(&node, member): &(&NodeId, &Member)| {
            member.lease_state == LeaseState::Ended && !draft.dossier(node).is_written_off
        };
        let pairs: BTreeMap<NodeId, NodeId> =
            map.members.iter().filter(is_missing).filter_map(stand_in_for).collect();
        let stand_ins: BTreeSet<NodeId> = pairs.values().copied().collect();

        // Machines change back one after another, so the hold outlasts the first of them.
        let is_holding = stand_ins.len() > PARITY_FRAGMENTS || !self.kept.is_empty();

        self.kept = pairs.into_keys().filter(|_| is_holding).collect();
        let must_wait = |node: &NodeId| is_holding && map.members[node].standing == Standing::Joining;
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
