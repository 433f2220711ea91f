//! A file's *writers*: the nodes that may have accepted writes to it which they have not saved.
//!
//! A node is listed before it accepts a write, and until it has saved them all. So one that is listed and has gone may have
//! taken writes with it, and nobody should vouch for the file.

use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_host::rpc::{Method, Request, Service};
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

/// What a node tells a file's manager about its writers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterNote {
    /// A program is opening the file for writing. That lists nobody.
    Opening,
    /// List this node, or keep it listed under a new lease.
    Writing,
    /// It has no unsaved writes, and will accept none until it is listed again.
    Saved,
    /// It has dropped writes. This is ignored unless it is still listed, since the file has otherwise been made anew.
    Lost {
        /// A lease that was valid when the last of them had been accepted, if the node knows of one.
        accepted_under: Option<LeaseId>,
    },
    /// An `fsync` has failed because the file has lost writes.
    Reported,
}

/// Has a listed writer save its writes to a file. The reply says whether it has none left, and its losses are marked.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SaveWrites {
    pub ino: Ino,
    pub run: u64,
}

impl Request for SaveWrites {
    const METHOD: Method = Method(Service::Client, 4);
    type Reply = bool;
}

/// Has a listed writer save what killed programs have left of a file. After the reply, the rest can land on no other change.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SaveAbandoned(pub Ino);

impl Request for SaveAbandoned {
    const METHOD: Method = Method(Service::Client, 6);
    type Reply = ();
}
