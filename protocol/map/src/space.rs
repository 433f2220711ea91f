//! Soft state that rides on lease renewals. It is always a little old.

use serde::{Deserialize, Serialize};

/// What a node tells the council of itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub space: Space,
    /// In the shards that this node manages.
    pub garbage: Garbage,
    /// Fragments that belong in this node's slots and are known to be missing or damaged.
    pub fragments_missing: u64,
    /// Shards that this node manages.
    pub shards_managed: u32,
    /// Those of them whose voters are not yet the ones that the map names.
    pub shards_moving: u32,
}

/// Disk space for fragments, parity included: of one node, or of all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    pub capacity_bytes: u64,
    pub used_bytes: u64,
}

/// Disk space that the cleaner could win back: in one manager's shards, or in all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    pub bytes: u64,
    /// How well the best segment would repay cleaning. Managers that have much worse ones hold back.
    pub best_score: u32,
}

impl std::iter::Sum for Garbage {
    fn sum<I: Iterator<Item = Garbage>>(parts: I) -> Garbage {
        parts.fold(Garbage::default(), |all, part| Garbage {
            bytes: all.bytes.saturating_add(part.bytes),
            best_score: all.best_score.max(part.best_score),
        })
    }
}
