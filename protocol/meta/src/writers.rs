//! A file's *writers*: the nodes that may have accepted writes to it which they have not saved.
//!
//! A node is listed before it accepts a write, and until it has saved them all. So one that is listed and has gone may have
//! taken writes with it, and nobody should vouch for the file.

use larkfs_base::{LeaseId, NodeId};
use serde::{Deserialize, Serialize};

/// One process of a node, through all of its leases.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterId {
    pub node: NodeId,
    /// See [`ChangeId::run`](crate::ChangeId::run).
    pub run: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Writers {
    /// At most two for each node, of which one stands for its earlier processes.
    pub listed: Vec<ListedWriter>,
    /// Stands for the writers that have dropped writes.
    pub loss: Option<LossMark>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ListedWriter {
    /// The latest lease under which it has asked to be listed.
    pub lease: LeaseId,
    pub run: u64,
    /// What has happened since that lease ended.
    pub mark: LossMark,
}

impl ListedWriter {
    pub fn id(&self) -> WriterId {
        WriterId { node: self.lease.node, run: self.run }
    }
}

/// What has happened since a file lost writes. After either, the next write to be saved takes the mark away.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct LossMark {
    /// An `fsync` has failed because of it.
    pub is_reported: bool,
    /// A program has opened the file for writing, as a job does that is run again or resumed.
    pub is_reopened: bool,
}
