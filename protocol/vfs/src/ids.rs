//! The numbers by which the kernel names things.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use larkfs_base::{Ino, ShardId};
use serde::{Deserialize, Serialize};

/// One of the kernel's inodes, with its own attributes and pages. FUSE calls this a node id.
///
/// It is the inode number, with an **alias** in bits that no inode number uses. So it means the same to a restarted node,
/// and on every machine. The alias is zero unless the kernel must take one file for two, as after a file is fenced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vnode(pub u64);

impl Vnode {
    pub const ROOT: Vnode = Vnode(Ino::ROOT.0);
    /// See `side_door`. The root needs no alias.
    pub const SIDE_DOOR: Vnode = Vnode(Ino::ROOT.0 | 1 << Self::ALIAS_SHIFT);
    pub const ALIAS_MAX: u8 = 63;
    const ALIAS_SHIFT: u32 = 41;
    const ALIAS_MASK: u64 = (Self::ALIAS_MAX as u64) << Self::ALIAS_SHIFT;

    pub fn new(ino: Ino, alias: u8) -> Vnode {
        assert!(ino.0 & Self::ALIAS_MASK == 0 && alias <= Self::ALIAS_MAX, "{ino} has no alias {alias}");
        Vnode(ino.0 | u64::from(alias) << Self::ALIAS_SHIFT)
    }

    pub fn ino(self) -> Ino {
        Ino(self.0 & !Self::ALIAS_MASK)
    }

    pub fn alias(self) -> u8 {
        ((self.0 & Self::ALIAS_MASK) >> Self::ALIAS_SHIFT) as u8
    }

    /// Doubles (see `renames`) take their aliases from the top.
    pub(crate) fn may_be_double(self) -> bool {
        self.alias() > Self::ALIAS_MAX / 2
    }

    pub(crate) fn all_of(ino: Ino) -> RangeInclusive<Vnode> {
        Vnode::new(ino, 0)..=Vnode::new(ino, Self::ALIAS_MAX)
    }

    pub(crate) fn all_in(shard: ShardId) -> RangeInclusive<Vnode> {
        let (Ino(first), Ino(shard_bits)) = (Ino::new(shard, 0), Ino::new(ShardId(u16::MAX), 0));
        Vnode(first)..=Vnode(first | !shard_bits)
    }
}

/// By shard, and then by inode.
impl Ord for Vnode {
    fn cmp(&self, other: &Vnode) -> Ordering {
        (self.ino(), self.alias()).cmp(&(other.ino(), other.alias()))
    }
}

impl PartialOrd for Vnode {
    fn partial_cmp(&self, other: &Vnode) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// An open file or directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fh(pub u64);

impl Fh {
    /// Of every file that an errand opens.
    pub const OF_ERRANDS: Fh = Fh(0);
}

/// An **errand** is a system call that the node makes on its own mount. The requests that it causes carry this number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ErrandId(pub u64);

impl ErrandId {
    /// Of every errand whose requests need no context.
    pub const OTHER: ErrandId = ErrandId(0);
}
