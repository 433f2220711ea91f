//! Names of things. None is ever given to a second thing.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

id!(
    /// Drawn at random by the node that founds the cluster.
    ClusterId(u64), "{:016x}"
);
id!(
    /// A data directory, as numbered from 1 by the council. An emptied disk returns as a new node.
    NodeId(u32), "n{}"
);
id!(
    /// One more each time that a node has lost or rolled back its Raft state, and so its promises.
    Incarnation(u32), "i{}"
);
id!(
    /// A part of the namespace, with one manager at a time.
    ShardId(u16), "s{}"
);
id!(
    /// A stripe group.
    GroupId(u32), "g{}"
);
id!(
    /// An inode number. Its top bits name its shard, for life.
    Ino(u64), "{:#x}"
);

impl Ino {
    pub const ROOT: Ino = Ino(1);
    const SERIAL_BITS: u32 = 48;

    pub fn new(shard: ShardId, serial: u64) -> Ino {
        debug_assert!(serial < 1 << Self::SERIAL_BITS);
        Ino(u64::from(shard.0) << Self::SERIAL_BITS | serial)
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> Self::SERIAL_BITS) as u16)
    }
}

/// One lease of one node. A node's later lease has a higher epoch, and begins only after the
/// earlier one has ended.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    pub node: NodeId,
    pub epoch: u64,
}

impl fmt::Display for LeaseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.node, self.epoch)
    }
}

/// A node as a member of Raft groups. To them, its next incarnation is a stranger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.node, self.incarnation)
    }
}
