//! What a node can say of itself and its cluster.

use larkfs_base::codec::Since;
use larkfs_base::{Level, NodeId, Timestamp};
use larkfs_council::placement::{idle_caches, missed};
use larkfs_council::{Health, Verdict};
use larkfs_map::{Member, Readability, Standing, View};
use serde::{Deserialize, Serialize};

/// The fields' names are what `larkfs status --json` prints, and scripts rely on them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub health: Verdict,
    /// What is wrong and what is being done about it.
    pub concerns: Vec<String>,
    pub data: DataState,
    pub nodes_up: usize,
    /// Without those that have been replaced, and the caches that are off.
    pub nodes: usize,
    pub caches_up: usize,
    /// Caches that are down, and that nothing depends on.
    pub caches_off: usize,
    /// Nodes that are down, and that nothing depends on because all that they held has been rebuilt elsewhere.
    pub nodes_replaced: usize,
    /// Machines on which a call has waited for ten seconds, other than for a lock. The `concerns` name them.
    #[serde(default, with = "Since::<9>")]
    pub nodes_standing_still: u32,
    /// How many nodes may fail at once with every file still usable. Only a cluster that is `ok` knows.
    pub failures_tolerated: Option<usize>,
    pub cluster: String,
    pub node: NodeId,
    pub map_version: u64,
    /// Of the formats that the cluster stores and sends.
    pub level: Level,
    pub council: Vec<NodeId>,
    pub council_leader: Option<NodeId>,
    pub shards: usize,
    pub shards_managed: u32,
    pub groups: usize,
    /// Of the disks of the nodes that are up, parity included.
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// The part of what is used that the cleaner can win back.
    pub garbage_bytes: u64,
    pub history: HistoryStatus,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct HistoryStatus {
    pub snapshots: usize,
    pub oldest_age_seconds: Option<u64>,
    /// The part of what is used that only snapshots hold, and no pinned one. `df` counts what exceeds its reserve as free.
    pub scheduled_bytes: u64,
    pub pinned_bytes: u64,
    /// Set while the history is shorter than its schedule: how long ago crowded disks last cost it a snapshot.
    pub shortened_seconds_ago: Option<u64>,
    /// Of the snapshot that the last complete backup has.
    pub backup_age_seconds: Option<u64>,
}

impl HistoryStatus {
    fn new(view: &View) -> HistoryStatus {
        let (catalog, space) = (&view.map().catalog, view.cluster_history());
        let age =
            |time: Timestamp| view.host().wall_clock().seconds.saturating_sub(time.seconds).max(0) as u64;
        HistoryStatus {
            snapshots: catalog.snapshots.len(),
            oldest_age_seconds: catalog.snapshots.values().next().map(|oldest| age(oldest.taken)),
            scheduled_bytes: space.scheduled_bytes,
            pinned_bytes: space.pinned_bytes,
            shortened_seconds_ago: catalog.shortened_to(),
            backup_age_seconds: catalog.head.backed_up.map(age),
        }
    }
}

/// How the worst placed of all files stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DataState {
    Safe,
    ReducedRedundancy,
    Unavailable,
    Lost,
    /// This node cannot reach the council, or the managers are still finding out.
    Unknown,
}

impl Status {
    pub(crate) fn new(view: &View, health: Health, council_leader: Option<NodeId>) -> Status {
        let (map, space) = (view.map(), view.cluster_space());
        let data = match health.verdict {
            Verdict::Isolated => DataState::Unknown,
            Verdict::Unavailable => DataState::Unavailable,
            Verdict::Lost => DataState::Lost,
            _ if !health.is_verified => DataState::Unknown,
            _ if health.is_redundant => DataState::Safe,
            _ => DataState::ReducedRedundancy,
        };
        // Any node that is down may have the last copy of what cannot be read.
        let (is_all_readable, missed) = (map.readability <= Readability::Unverified, missed(&map));
        let is_replaced = |&(node, member): &(&NodeId, &Member)| {
            member.standing == Standing::Lost && is_all_readable && !missed.contains(node)
        };
        let nodes_replaced = map.members.iter().filter(is_replaced).count();
        let mut caches = idle_caches(&map);
        caches.retain(|node| map.members[node].is_cache());
        let caches_up = caches.iter().filter(|&&node| map.is_up(node)).count();
        let caches_off = caches.len() - caches_up;
        Status {
            health: health.verdict,
            data,
            concerns: health.concerns,
            nodes_up: map.members.keys().filter(|&&node| map.is_up(node)).count(),
            nodes: map.members.len() - nodes_replaced - caches_off,
            caches_up,
            caches_off,
            nodes_replaced,
            nodes_standing_still: health.nodes_standing_still,
            failures_tolerated: (health.verdict == Verdict::Ok).then(|| map.failures_tolerated()),
            cluster: map.cluster.to_string(),
            node: view.me(),
            map_version: map.version,
            level: map.level,
            council: map.council.seats.iter().map(|seat| seat.node).collect(),
            council_leader,
            shards: map.shards.len(),
            shards_managed: view.report().shards_managed,
            groups: map.groups.len(),
            capacity_bytes: space.capacity_bytes,
            used_bytes: space.used_bytes,
            garbage_bytes: view.cluster_garbage().bytes,
            history: HistoryStatus::new(view),
        }
    }
}
