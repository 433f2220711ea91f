//! A set of inodes in bounded memory, which may claim inodes that were never put in.

use fixedbitset::FixedBitSet;
use larkfs_base::Ino;
use serde::{Deserialize, Serialize};

use crate::{Entry, Fact, Kind};

const BITS: u64 = 16_384;

/// The inodes that one shard has shown to one node, and that the node's kernel may therefore have. This is a Bloom
/// filter with a single hash function. It travels as the list of its set bits.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<u16>", into = "Vec<u16>")]
pub struct InodeFilter(FixedBitSet);

impl InodeFilter {
    pub fn may_contain(&self, ino: Ino) -> bool {
        self.0.contains(bit_of(ino))
    }

    pub fn add_fact(&mut self, fact: &Fact) {
        match fact {
            Fact::Inode(view) => self.0.grow_and_insert(bit_of(view.attr.ino)),
            Fact::Name { entry, .. } => entry.iter().for_each(|entry| self.add_name(entry)),
        }
    }

    /// Only the names of directories count, because a kernel uses no other name without asking.
    pub fn add_name(&mut self, entry: &Entry) {
        if entry.kind == Kind::Directory {
            self.0.grow_and_insert(bit_of(entry.ino));
        }
    }

    pub fn add_all(&mut self, other: &InodeFilter) {
        self.0.union_with(&other.0);
    }
}

/// A shard numbers its inodes in sequence, so they spread evenly. The offset keeps other shards' directories apart.
fn bit_of(ino: Ino) -> usize {
    const OFFSET_PER_SHARD: u64 = 10_127;
    (ino.0.wrapping_add(u64::from(ino.shard().0) * OFFSET_PER_SHARD) % BITS) as usize
}

impl From<Vec<u16>> for InodeFilter {
    fn from(bits: Vec<u16>) -> InodeFilter {
        InodeFilter(bits.into_iter().map(usize::from).collect())
    }
}

impl From<InodeFilter> for Vec<u16> {
    fn from(filter: InodeFilter) -> Vec<u16> {
        filter.0.ones().map(|bit| bit as u16).collect()
    }
}
