//! Which snapshots hold the history's bytes. The chair asks every shard before it drops one for room.

use std::collections::BTreeMap;

use larkfs_base::{Epoch, PARITY_FRAGMENTS, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{Catalog, ClusterMap, full_width};

/// Bytes that no present file has, by the snapshots that see them. They come free when all of those have gone.
///
/// No snapshot is ever added before another, so this stays true whatever is dropped, pinned or taken later.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings(BTreeMap<Viewers, u64>);

/// Runs of snapshots, each from its first to its last.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Viewers(Vec<(Epoch, Epoch)>);

impl Viewers {
    /// The snapshots above the first epoch of each pair, and up to its second. Equal sets get equal names.
    pub fn of(lifetimes: &[(Epoch, Epoch)], catalog: &Catalog) -> Viewers {
        let run = |&(born, last): &(Epoch, Epoch)| {
            let last = catalog.newest_kept(last).filter(|&last| born < last)?;
            let above = Epoch(born.0 + 1);
            Some((catalog.snapshots.range(above..=last).next().map_or(above, |(&first, _)| first), last))
        };
        Viewers(lifetimes.iter().filter_map(run).collect())
    }

    pub fn runs(&self) -> &[(Epoch, Epoch)] {
        &self.0
    }
}

impl Holdings {
    pub fn add(&mut self, viewers: Viewers, bytes: u64) {
        let sum = self.0.entry(viewers).or_default();
        *sum = sum.saturating_add(bytes);
    }

    pub fn absorb(&mut self, other: Holdings) {
        other.0.into_iter().for_each(|(viewers, bytes)| self.add(viewers, bytes));
    }

    /// What the council could free: some snapshot still has it, and none that is [firm](Catalog::is_firm).
    pub fn droppable<'a>(&'a self, catalog: &Catalog) -> impl Iterator<Item = (&'a Viewers, u64)> {
        let firm = Vec::from_iter(catalog.snapshots.keys().copied().filter(|&it| catalog.is_firm(it)));
        let is_firm = move |&(first, last): &(Epoch, Epoch)| {
            firm.get(firm.partition_point(|&it| it < first)).is_some_and(|&it| it <= last)
        };
        let is_kept = |&(first, last): &(Epoch, Epoch)| {
            catalog.snapshots.range(first..).next().is_some_and(|(&it, _)| it <= last)
        };
        let droppable =
            self.0.iter().filter(move |(it, _)| it.0.iter().any(is_kept) && !it.0.iter().any(&is_firm));
        droppable.map(|(viewers, &bytes)| (viewers, bytes))
    }

    pub fn droppable_bytes(&self, catalog: &Catalog) -> u64 {
        self.droppable(catalog).fold(0, |sum, (_, bytes)| sum.saturating_add(bytes))
    }

    pub fn times(mut self, copies: u64) -> Holdings {
        self.0.values_mut().for_each(|bytes| *bytes = bytes.saturating_mul(copies));
        self
    }

    /// See [`with_parity`].
    pub fn with_parity(mut self, map: &ClusterMap) -> Holdings {
        self.0.values_mut().for_each(|bytes| *bytes = with_parity(*bytes, map));
        self
    }
}

/// What stored bytes take of the disks. What a narrower stripe takes beyond this counts as garbage.
pub fn with_parity(bytes: u64, map: &ClusterMap) -> u64 {
    let width = full_width(map) as u64;
    bytes.saturating_mul(width + PARITY_FRAGMENTS as u64) / width
}

/// Since level 9. Asks a node about all the shards that it manages.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Weigh {
    pub map_version: u64,
}

impl Request for Weigh {
    const METHOD: Method = Method(Service::Council, 42);
    type Reply = Weights;
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Weights {
    /// Each has proved after the call that this node manages it.
    pub shards: Vec<ShardId>,
    /// Without parity.
    pub stored: Holdings,
    /// What the old records take of all replicas' disks.
    pub records: Holdings,
    pub short_shards: Vec<ShortShard>,
}

/// A shard that has no room for more metadata.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShortShard {
    pub old_records: Holdings,
    pub reserve_bytes: u64,
    pub is_change_waiting: bool,
}

impl Weights {
    pub fn absorb(&mut self, other: Weights) {
        self.shards.extend(other.shards);
        self.stored.absorb(other.stored);
        self.records.absorb(other.records);
        self.short_shards.extend(other.short_shards);
    }
}
