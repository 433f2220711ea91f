//! Stopping a node that has kept running while the others were restored to an earlier time.
//!
//! It judges each map as they would judge its disk at a start, and before it takes that map: its replicas accept a dismissal
//! only once its own map agrees. The others' new stamps have by then replaced those that tell, so these go in a file of their own.

use std::cell::Cell;

use larkfs_base::ReplicaId;
use larkfs_host::Host;
use larkfs_host::disk::Disk;
use larkfs_map::{ClusterMap, Edit, View};
use larkfs_replica::{Stamp, Stamps};

use crate::contacts::has_gone_back;
use crate::lease::majority_of;
use crate::placement::NODES_MIN;
use crate::{impasse, sealed_file};

const FILE: &str = "missed-restore";

pub type Seen = Vec<(ReplicaId, Stamp)>;

/// A sound disk may have seen more of a peer than that peer's disk has kept, but not of a majority.
pub fn gone_back_min(seats: usize) -> usize {
    majority_of(seats.max(NODES_MIN))
}

/// The stamps for which `me` has once stopped, if it has. This blocks.
pub fn read(disk: &dyn Disk, me: ReplicaId) -> Seen {
    let noted: Option<(ReplicaId, Seen)> = sealed_file::read_value(disk, FILE);
    noted.filter(|(by, _)| *by == me).map(|(_, seen)| seen).unwrap_or_default()
}

/// For a node that goes on all the same. Those stamps would hide later ones.
pub async fn forget(host: &Host) {
    if let Err(error) = sealed_file::remove(host, FILE).await {
        tracing::warn!(%error, "cannot delete the file `{FILE}`");
    }
}

/// For a node that has had a lease since it started.
pub struct Lookout {
    view: View,
    stamps: Stamps,
    is_stopping: Cell<bool>,
}

impl Lookout {
    pub fn new(view: View, stamps: Stamps) -> Lookout {
        Lookout { view, stamps, is_stopping: Cell::new(false) }
    }

    /// Returns whether the node is stopping, and so must not make these edits to its map.
    pub fn stops_at_edits(&self, edits: &[Edit]) -> bool {
        let map = self.view.map();
        if edits.iter().any(|edit| matches!(edit, Edit::Resumptions(..))) && self.has_missed_cold_start(&map)
        {
            let mut next = (*map).clone();
            edits.iter().for_each(|edit| next.apply(edit.clone()));
            return self.stops_at(&next);
        }
        self.is_stopping.get()
    }

    /// Returns whether the node is stopping, and so must not take this map.
    pub fn stops_at(&self, map: &ClusterMap) -> bool {
        if !self.is_stopping.get() && self.has_missed_cold_start(map) {
            let mut seen = [self.stamps.all(), self.stamps.before_leaps()].concat();
            seen.retain(|&(of, stamp)| has_gone_back(map, of, stamp));
            seen.sort();
            seen.dedup_by_key(|(of, _)| of.node);
            if seen.len() >= gone_back_min(map.council.seats.len()) {
                self.is_stopping.set(true);
                self.view.host().spawn(stop(self.view.clone(), seen));
            }
        }
        self.is_stopping.get()
    }

    fn has_missed_cold_start(&self, map: &ClusterMap) -> bool {
        let own = self.view.map().members.get(&self.view.me()).map(|me| me.lease_epoch);
        own.is_some_and(|lease_epoch| lease_epoch < map.started_at)
    }
}

async fn stop(view: View, seen: Seen) {
    if let Err(error) = sealed_file::write(view.host(), FILE, &(view.replica(), seen)).await {
        tracing::error!(%error, "cannot note why this node stops, so its next start may give up its saves");
    }
    impasse::restart_and_wait(view.rpc()).await;
}
