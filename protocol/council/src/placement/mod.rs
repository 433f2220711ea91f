//! Who should do what, as pure functions of the map.
//!
//! Each returns the next step from the map that it is given, and nothing once there is none worth taking.
//! Duties stay where they are unless there is a reason to move them.

pub mod groups;
pub mod margins;
pub mod seats;
pub mod shards;
mod spread;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod zones;

use std::collections::BTreeSet;

use larkfs_base::{Incarnation, NodeId, PARITY_FRAGMENTS, ReplicaId, ShardId};
use larkfs_map::{ClusterMap, Role, Standing};
use rustc_hash::FxHashMap;

/// The narrowest stripe, and the smallest Raft group that survives a loss.
pub const NODES_MIN: usize = PARITY_FRAGMENTS + 1;

/// Nodes that are down but not yet [`Standing::Lost`], or cannot be counted on otherwise.
#[derive(Debug, Default, PartialEq)]
pub struct Absences {
    /// For longer than a restart takes. They are replaced where one more loss would stop work.
    pub noticed: BTreeSet<NodeId>,
    /// For long enough to lose a seat.
    pub prolonged: BTreeSet<NodeId>,
    /// Those whose slots wait for them in any case, because there is no room to rebuild in.
    pub irreplaceable: BTreeSet<NodeId>,
    /// Every shard has a manager all the same.
    pub are_survived: bool,
    /// Nodes that are up, but whose disks could not take another slot.
    pub full: Vec<NodeId>,
    /// Those of them that cannot even fill the slots that they have, nor move anything off their disks.
    pub overfull: BTreeSet<NodeId>,
    /// Replicas that are up, but have stayed behind for too long.
    pub laggards: BTreeSet<(ShardId, NodeId)>,
}

/// How much a plan may do. Each includes those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Replace what has been lost.
    Mend,
    /// Add and widen, for the nodes that have joined.
    Grow,
    /// Move duties that are being performed, for a drain or a more even spread.
    Balance,
}

/// The nodes that are serving and up. A plan asks this of every place in every set, and passes over the sets that have no other.
struct Workers(FxHashMap<NodeId, Incarnation>);

impl Workers {
    fn of(map: &ClusterMap) -> Workers {
        let working = map.members.iter().filter(|(_, it)| it.standing == Standing::Serving && it.is_up());
        Workers(working.map(|(&node, member)| (node, member.incarnation)).collect())
    }

    fn has(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    fn has_replica(&self, replica: ReplicaId) -> bool {
        self.0.get(&replica.node) == Some(&replica.incarnation)
    }
}

/// Those of `nodes` that have no seat, replica or slot, so that nothing depends on them.
pub fn without_duties(map: &ClusterMap, mut nodes: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    if !nodes.is_empty() {
        let replicas = map.council.seats.iter().chain(map.shards.iter().flat_map(|shard| &shard.replicas));
        let slots = map.groups.iter().flat_map(|group| &group.slots);
        let holders = slots.flat_map(|slot| slot.holders());
        for node in replicas.map(|replica| replica.node).chain(holders) {
            nodes.remove(&node);
        }
    }
    nodes
}

/// The nodes that are down and are missed. One that is a cache, was drained or has been replaced may stay away.
pub fn missed(map: &ClusterMap) -> BTreeSet<NodeId> {
    let down: BTreeSet<NodeId> = map.members.keys().copied().filter(|&node| !map.is_up(node)).collect();
    let is_excused = |node: &NodeId| matches!(standing(map, *node), Standing::Draining | Standing::Lost);
    &down - &without_duties(map, down.iter().copied().filter(is_excused).collect())
}

/// How many serving nodes the groups of `node` need beside it, if there are fewer.
pub fn stores_needed_beside(map: &ClusterMap, node: NodeId) -> Option<usize> {
    let others = map.members.iter().filter(|&(&other, it)| other != node && it.standing == Standing::Serving);
    let groups = map.groups.iter().filter(|group| group.slot_of(node).is_some());
    let needed = groups.map(|group| group.nodes().count()).fold(NODES_MIN, usize::max);
    (others.count() < needed).then_some(needed)
}

/// The caches that hold nothing, as far as the map shows.
pub fn idle_caches(map: &ClusterMap) -> BTreeSet<NodeId> {
    let caches = map.members.iter().filter(|(_, member)| member.role == Role::Cache);
    without_duties(map, caches.map(|(&node, _)| node).collect())
}

fn standing(map: &ClusterMap, node: NodeId) -> Standing {
    map.members.get(&node).map_or(Standing::Lost, |member| member.standing)
}

/// What sets are sized for. A node that is down may never return, and a set widened for it would then lack
/// an heir.
pub(crate) fn working_count(map: &ClusterMap) -> usize {
    map.members.values().filter(|member| member.standing == Standing::Serving && member.is_up()).count()
}

/// `node` must be a member.
fn replica_of(map: &ClusterMap, node: NodeId) -> ReplicaId {
    ReplicaId { node, incarnation: map.members[&node].incarnation }
}

/// The size of a Raft group among so many nodes.
pub(crate) fn voter_count(nodes: usize) -> usize {
    match nodes {
        0..NODES_MIN => 1,
        NODES_MIN..5 => NODES_MIN,
        _ => 5,
    }
}
