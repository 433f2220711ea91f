//! One verdict on the cluster, and the reasons for it.

use serde::{Deserialize, Serialize};

/// From best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Writable, fully redundant, and nothing is being moved.
    Ok,
    /// Writable and fully redundant, while duties move to even out the load.
    Settling,
    /// Everything works, but with less redundancy than it should have.
    Degraded,
    /// Out of space: reads and deletes work.
    Full,
    /// Waiting for its first three nodes.
    Forming,
    /// So many nodes are down that some files must wait for them.
    Unavailable,
    /// This node cannot reach the council.
    Isolated,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub verdict: Verdict,
    /// What is wrong and what is being done about it, for an operator to read.
    pub concerns: Vec<String>,
}
