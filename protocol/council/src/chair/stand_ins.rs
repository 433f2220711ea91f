//! Machines that come up with another disk than before.
//!
//! The old disk may have been wiped, or merely not mounted. So nobody waits for the old node, but the map keeps it for
//! as long as it may be needed. The new node is its *stand-in*. If the machines go back to their real disks, all their
//! stand-ins vanish at once. So where there are more stand-ins than there is parity, they get no duties until the real
//! disks are back or an operator has written those off. No length of time shows that a disk will stay away.
//!
//! A wiped disk counts only until what it held has been rebuilt, so that machines can get new images one after another.
//! But a stand-in that lives beneath its old disk's mount point would be hidden by that disk at any time, and counts for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkfs_base::{NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, LeaseState, Member, Standing};

use crate::Lodging;
use crate::ledger::Draft;
use crate::placement::idle_caches;

/// Fewer machines keep their metadata three times, and so can do without only one.
const MACHINES_TO_SPARE_TWO: usize = 5;

/// The chair's view of the machines whose disks have changed.
#[derive(Default)]
pub struct StandIns {
    /// The old nodes that must stay in the map, so that their stand-ins are still known as such.
    pub kept: BTreeSet<NodeId>,
    /// The stand-ins that must not be given duties yet.
    pub held_back: BTreeSet<NodeId>,
    /// The old nodes whose disks are not mounted.
    unmounted: BTreeSet<NodeId>,
    is_holding: bool,
}

impl StandIns {
    pub fn review(&mut self, draft: &Draft) {
        let map = draft.map();
        // A node that has been a member for longer than the one that it displaces is the real disk, which has come back.
        // A low number does not show that: the directory that a disk hides may be a node that left the map long ago.
        let seniority = |node: NodeId| (draft.dossier(node).member_since, node);
        let is_beneath = |new: NodeId, old: NodeId| {
            map.members[&new].machine_tag == map.members[&old].machine_tag
                && draft.dossier(new).lodging.is_beneath(draft.dossier(old).lodging)
        };
        let stand_in_for = |(&old, member): (&NodeId, &Member)| {
            let is_later_disk = |&(&node, new): &(&NodeId, &Member)| {
                !new.is_forgotten
                    && new.machine_tag == member.machine_tag
                    && (new.is_same_machine(member) || is_beneath(node, old))
                    && seniority(node) > seniority(old)
            };
            Some((old, *map.members.iter().find(is_later_disk)?.0))
        };
        // Nothing is on the disk of a cache, so any number may get new images at once.
        let caches = idle_caches(map);
        // A lease that is ending counts, or a stand-in that is quick to start could get duties first.
        let is_missing = |&(&node, member): &(&NodeId, &Member)| {
            member.lease_state != LeaseState::Live
                && !draft.dossier(node).is_written_off
                && !caches.contains(&node)
        };
        let pairs: BTreeMap<NodeId, NodeId> =
            map.members.iter().filter(is_missing).filter_map(stand_in_for).collect();
        let stand_ins: BTreeSet<NodeId> = pairs.values().copied().collect();
        self.unmounted = pairs.keys().copied().filter(|&old| is_beneath(pairs[&old], old)).collect();

        let beneath: BTreeSet<NodeId> = self.unmounted.iter().map(|old| pairs[old]).collect();
        // A machine that gets one empty disk after another has several stand-ins, but can abandon only the latest.
        let machine = |node: &NodeId| (map.members[node].machine_tag, map.members[node].machine());
        let machines = BTreeSet::from_iter(stand_ins.iter().map(machine));
        let are_too_many = machines.len() > PARITY_FRAGMENTS || beneath.len() > machines_to_spare(map);
        // Machines change back one after another, so the hold outlasts the first of them.
        let is_holding = are_too_many || self.is_holding && !pairs.is_empty();

        self.is_holding = is_holding;
        self.kept = pairs
            .into_keys()
            .filter(|old| {
                is_holding
                    || self.unmounted.contains(old) && !larkfs_base::planted("unmounted-disks-are-forgotten")
            })
            .collect();
        let must_wait = |node: &NodeId| is_holding && map.members[node].standing == Standing::Joining;
        self.held_back = stand_ins.into_iter().filter(must_wait).collect();
    }

    /// The nodes that are still waited for, and need not be because their machines are up with other disks.
    ///
    /// Where machines share a name and have no ids, an empty one may only have been handed the address of one that is off.
    /// That is believed only as far as a mistake would make no file count as lost.
    pub fn to_give_up(&self, draft: &Draft) -> Vec<NodeId> {
        let (map, displaced) = (draft.map(), displaced(draft.map()));
        let is_sure = |old: &NodeId| {
            let is_in_place =
                |&new| draft.dossier(new).lodging.is_surely_in_place_of(draft.dossier(*old).lodging);
            !map.is_name_shared(&map.members[old]) || displaced.get(old).is_some_and(is_in_place)
        };
        let mut old: BTreeSet<NodeId> = displaced.keys().chain(&self.unmounted).copied().collect();
        old.retain(|node| map.members[node].lease_state == LeaseState::Ended);
        let are_few = old.len() <= machines_to_spare(map);
        old.retain(|node| {
            map.is_expected(*node) && (are_few || self.unmounted.contains(node) || is_sure(node))
        });
        old.into_iter().collect()
    }
}

fn machines_to_spare(map: &ClusterMap) -> usize {
    let machines =
        BTreeSet::from_iter(map.stores().filter(|(_, it)| !it.is_forgotten).map(|(_, it)| it.machine_tag));
    if machines.len() < MACHINES_TO_SPARE_TWO { 1 } else { PARITY_FRAGMENTS }
}

/// The nodes whose machine is up with another disk, each with the node of that disk.
pub fn displaced(map: &ClusterMap) -> BTreeMap<NodeId, NodeId> {
    let in_state = |state| map.members.iter().filter(move |(_, member)| member.lease_state == state);
    let up: BTreeMap<_, _> =
        in_state(LeaseState::Live).map(|(&node, it)| ((it.machine_tag, it.machine()), node)).collect();
    in_state(LeaseState::Ended)
        .filter_map(|(&node, it)| Some((node, *up.get(&(it.machine_tag, it.machine()))?)))
        .collect()
}

/// The tag for a node that begins a lease, unless its machine is new to the cluster.
pub fn machine_tag(draft: &Draft, node: NodeId, looks: (SocketAddr, &str), lodging: Lodging) -> Option<u64> {
    let members = draft.map().members.iter();
    let could_be_here = members.filter(|&(&other, member)| {
        let known = draft.dossier(other).lodging;
        let is_alike =
            member.machine() == looks || member.name == looks.1 && lodging.is_surely_in_place_of(known);
        !lodging.is_on_other_hardware(known) && (other == node || is_alike)
    });
    could_be_here
        .max_by_key(|&(&other, member)| (other == node, member.lease_epoch))
        .map(|(_, it)| it.machine_tag)
}
