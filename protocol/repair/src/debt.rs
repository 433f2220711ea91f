//! What a node has yet to restore. It counts against the cluster's health, and keeps its room on the disk.

use larkfs_map::{Missing, View};
use larkfs_store::{Owed, Store, footprint};
use larkfs_stripe::Fragment;

/// A fragment that belongs on this node, and is absent or damaged here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Want {
    pub need: Need,
    pub fragment: Fragment,
}

/// Worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Its segment has no parity to spare.
    Pressing,
    Rebuild,
    /// Its slot is vacant, so the segment must be rewritten without it.
    Rewrite,
    /// Its room is taken already.
    Damaged,
    /// The slot's previous owner has it, so no redundancy is lacking.
    Copy,
    /// Too little of its segment is within reach, so nothing is read until a node returns.
    Blocked,
}

impl Want {
    fn missing(self) -> u64 {
        u64::from(self.need != Need::Copy)
    }

    fn owed_bytes(self) -> u64 {
        if matches!(self.need, Need::Damaged | Need::Rewrite) { 0 } else { footprint(self.fragment.blocks()) }
    }
}

pub struct Debt {
    missing: Missing,
    owed: Owed,
}

impl Debt {
    pub fn new(view: &View, store: &Store) -> Debt {
        Debt { missing: Missing::new(view, 0), owed: Owed::new(store) }
    }

    /// Makes it `wants`, and `feared` more fragments of which nothing is known yet.
    pub fn reset<'a>(&self, feared: u64, wants: impl Iterator<Item = &'a Want> + Clone) {
        self.missing.set(feared + wants.clone().map(|want| want.missing()).sum::<u64>());
        self.owed.set(wants.map(|want| want.owed_bytes()).sum());
    }

    pub fn is_any_missing(&self) -> bool {
        self.missing.get() > 0
    }

    /// `want` must be part of it.
    pub fn settle(&self, want: Want) {
        self.missing.set(self.missing.get() - want.missing());
        self.owed.set(self.owed.get() - want.owed_bytes());
    }
}
