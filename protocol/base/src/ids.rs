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
id!(
    /// A snapshot, and the time from it to the next. A snapshot holds the changes of all lower epochs.
    Epoch(u64), "e{}"
);

impl Epoch {
    /// Above every snapshot. Read as one, it shows the present.
    pub const END: Epoch = Epoch(u64::MAX);
}

impl Ino {
    pub const ROOT: Ino = Ino(1);
    const SERIAL_BITS: u32 = 48;
    /// Runs of bits: where each begins in an `Ino`, where in its number, and how long it is.
    const NUMBER_FIELDS: [(u32, u32, u32); 5] =
        [(0, 0, 38), (48, 38, 14), (47, 52, 1), (38, 53, 9), (62, 62, 2)];

    pub fn new(shard: ShardId, serial: u64) -> Ino {
        debug_assert!(serial < 1 << Self::SERIAL_BITS);
        Ino(u64::from(shard.0) << Self::SERIAL_BITS | serial)
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> Self::SERIAL_BITS) as u16)
    }

    pub fn serial(self) -> u64 {
        self.0 & ((1 << Self::SERIAL_BITS) - 1)
    }

    /// What programs see as `st_ino`. JavaScript holds it in a float, which is exact only below 2^53.
    ///
    /// It has the same bits in another order, so it is unique whatever happens. It is below 2^52 with up to 16,384 shards
    /// (4,096 nodes) and 2^38 serials in each. The numbers from 2^52 to 2^53 are left for snapshots.
    pub fn number(self) -> u64 {
        Self::NUMBER_FIELDS.iter().map(|&(from, to, bits)| (self.0 >> from & ((1 << bits) - 1)) << to).sum()
    }

    pub fn from_number(number: u64) -> Ino {
        Ino(Self::NUMBER_FIELDS
            .iter()
            .map(|&(to, from, bits)| (number >> from & ((1 << bits) - 1)) << to)
            .sum())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inode_numbers_are_unique_and_fit_a_float_at_twice_the_targets_size() {
        for ino in (0..u64::BITS).map(|bit| Ino(1 << bit)).chain([Ino(u64::MAX)]) {
            assert_eq!(ino.number().count_ones(), ino.0.count_ones());
            assert_eq!(Ino::from_number(ino.number()), ino);
        }
        assert_eq!(Ino::ROOT.number(), 1);
        assert_eq!(Ino::new(ShardId(16_383), (1 << 38) - 1).number(), (1 << 52) - 1);
    }
}
