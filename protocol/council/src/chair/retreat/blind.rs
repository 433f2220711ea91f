//! Which snapshots go while the cluster has machines of level 8, whose shards cannot say what each snapshot holds.
//!
//! A runaway job's output is in the newest, so those go first, a few at a time. What they have freed is known only afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use larkfs_base::{Epoch, Instant};
use larkfs_map::Catalog;

/// No more than one fewer than this go needlessly.
const ROUND_SNAPSHOTS_MAX: usize = 4;
/// A round that comes later than this after the last begins anew.
const ROUND_MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Blind {
    /// When the last round was, how many went in it, and the surplus before it.
    last: Option<(Instant, usize, u64)>,
    /// The snapshots that were pinned or held when it last looked.
    firm: Option<Vec<Epoch>>,
}

impl Blind {
    /// In a way that moves bytes into the unpinned history or out of it.
    pub fn has_catalog_changed(&mut self, catalog: &Catalog) -> bool {
        let firm = Vec::from_iter(catalog.snapshots.keys().copied().filter(|&it| catalog.is_firm(it)));
        self.firm.replace(firm) != self.firm
    }

    pub fn victims(&mut self, catalog: &Catalog, surplus_bytes: u64, now: Instant) -> BTreeSet<Epoch> {
        let has_freed_little = |before: u64| before.saturating_sub(surplus_bytes) <= surplus_bytes / 4;
        let count = match self.last {
            Some((at, count, before)) if now - at < ROUND_MEMORY && has_freed_little(before) => count * 2,
            _ => 1,
        };
        let count = count.min(ROUND_SNAPSHOTS_MAX);
        self.last = Some((now, count, surplus_bytes));
        catalog.snapshots.keys().rev().copied().filter(|&it| !catalog.is_firm(it)).take(count).collect()
    }
}
