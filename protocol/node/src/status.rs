//! What a node can say of itself and its cluster.

use larkfs_base::NodeId;
use larkfs_council::Verdict;
use serde::{Deserialize, Serialize};

/// The fields' names are what `larkfs status --json` prints, and scripts rely on them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub health: Verdict,
    /// What is wrong and what is being done about it.
    pub concerns: Vec<String>,
    pub nodes_up: usize,
    /// Without those that have been given up on.
    pub nodes: usize,
    pub cluster: String,
    pub node: NodeId,
    pub map_version: u64,
    pub council: Vec<NodeId>,
    pub council_leader: Option<NodeId>,
    pub shards: usize,
    pub shards_managed: u32,
    pub groups: usize,
    /// Of all disks, parity included.
    pub capacity_bytes: u64,
    pub used_bytes: u64,
}
