//! What an operator says about a node, and what may go wrong when it joins.

use std::net::SocketAddr;
use std::time::Duration;

use larkfs_base::DiskFormat;
use larkfs_map::Role;

use crate::Lodging;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Entry {
    /// Founds a cluster, unless the disk already belongs to one.
    New,
    /// The same, but it first looks for one that misses this machine, or that the nodes which listen there have. It joins that.
    NewUnlessFound(Vec<SocketAddr>),
    /// Joins the cluster of the nodes that listen there.
    Join(Vec<SocketAddr>),
}

#[derive(Debug, Clone)]
pub struct Settings {
    pub entry: Entry,
    /// The machine has been in a cluster, so an empty disk is a replaced one. It founds nothing, and waits for a member to call.
    pub has_founded: bool,
    /// For people to know the node by. It need not be unique.
    pub name: String,
    // Off by default, since only the operator knows the zones. Set it where machines share a switch or a
    // circuit: 18 nodes in 6 zones read everything with a zone down (journal/checking.md), and no other gain
    // was measured. See journal/placement.md.
    /// Nodes of one zone may fail together.
    pub zone: Option<String>,
    pub role: Role,
    pub lodging: Lodging,
    pub capacity_bytes: u64,
    /// Data fragments in a full stripe. Only the founder's counts.
    pub data_fragments_max: u8,
    /// How long a node is waited for before its duties are rebuilt elsewhere. Only the setting of
    /// the council's leader counts, so all nodes should agree.
    pub lost_after: Duration,
}

impl Settings {
    pub fn new(entry: Entry, name: impl Into<String>, capacity_bytes: u64) -> Settings {
        Settings {
            entry,
            has_founded: false,
            name: name.into(),
            zone: None,
            role: Role::Store,
            lodging: Lodging::default(),
            capacity_bytes,
            data_fragments_max: 8,
            lost_after: Duration::from_secs(300),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error(
        "no larkfs node answers at {}: check the --join address, that the node there is running, and \
         that both have the same key file",
        list(.0)
    )]
    Unreachable(Vec<SocketAddr>),
    #[error(
        "the data directory belongs to another cluster than the node at {0}: --join a node of its own \
         cluster. To join that other one, keep this directory and give the node a new one with --data"
    )]
    OtherCluster(SocketAddr),
    #[error(
        "another running node has a copy of this data directory. Keep both directories, since either may have the only \
         copy of something, and give the clone a new one with --data"
    )]
    IdentityInUse,
    #[error("the cluster has given up this node's metadata: start it again, and it will catch up")]
    Outdated,
    #[error(
        "the data directory has files but no sound larkfs identity: move them aside, and keep them until \
         `larkfs status` says ok"
    )]
    IdentityLost,
    #[error(
        "the data directory is damaged ({0}), and knows of no other node with a copy of its metadata. Keep it, and \
         give the node a new one with --data: with --join if the cluster has other nodes, and otherwise with --new"
    )]
    OnlyCopyDamaged(String),
    #[error("the data directory has format {0}, which needs the version of larkfs that wrote it")]
    OtherFormat(DiskFormat),
    #[error("the cluster has gone on to formats that this program does not know: upgrade it")]
    ProgramTooOld,
    #[error("the data directory cannot be read or written: {0}")]
    Disk(#[from] std::io::Error),
}

fn list(addresses: &[SocketAddr]) -> String {
    addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(", ")
}
