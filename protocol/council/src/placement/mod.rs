//! Who should do what, as pure functions of the map.
//!
//! Each returns the next step from the map that it is given, and nothing once there is none worth taking.
//! Duties stay where they are unless there is a reason to move them.

pub mod groups;
pub mod seats;
pub mod shards;
mod spread;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeSet;

use larkfs_base::{NodeId, PARITY_FRAGMENTS, ReplicaId};
use larkfs_map::{ClusterMap, Standing};

/// The narrowest stripe, and the smallest Raft group that survives a loss.
pub const NODES_MIN: usize = PARITY_FRAGMENTS + 1;

/// Nodes that are down but not yet [`Standing::Lost`], or cannot be counted on otherwise.
#[derive(Debug, Default)]
pub struct Absences {
    /// For longer than a restart takes. They are replaced where one more loss would stop work.
    pub noticed: BTreeSet<NodeId>,
    /// For long enough to lose a seat.
    pub prolonged: BTreeSet<NodeId>,
    /// Every shard has a manager all the same.
    pub are_survived: bool,
    /// Nodes that are up, but whose disks could not take another slot.
    pub full: Vec<NodeId>,
    /// Those of them that cannot even fill the slots that they have been given.
    pub overfull: BTreeSet<NodeId>,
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

fn standing(map: &ClusterMap, node: NodeId) -> Standing {
    map.members.get(&node).map_or(Standing::Lost, |member| member.standing)
}

/// What sets are sized for. A node that is down may never return, and a set widened for it would then lack
/// an heir.
fn working_count(map: &ClusterMap) -> usize {
    map.members
        .iter()
        .filter(|&(&node, member)| member.standing == Standing::Serving && map.is_up(node))
        .count()
}

/// `node` must be a member.
fn replica_of(map: &ClusterMap, node: NodeId) -> ReplicaId {
    ReplicaId { node, incarnation: map.members[&node].incarnation }
}

/// The size of a Raft group among so many nodes.
fn voter_count(nodes: usize) -> usize {
    match nodes {
        0..NODES_MIN => 1,
        NODES_MIN..5 => NODES_MIN,
        _ => 5,
    }
}
