//! Every node at a glance: what the map says of it, and what it says of itself.
//!
//! Nothing is gathered until somebody looks. Counters only rise, so rates are for the reader to work
//! out from two surveys.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;

use larkfs_base::{Ino, NodeId};
use larkfs_council::placement::without_duties;
use larkfs_fs::Load;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_map::{LeaseState, Role, Standing};
use serde::{Deserialize, Serialize};

use crate::{CALL_TIME_MAX, Operator};

/// One writer's word is not enough: the trouble may be its own.
const COMPLAINTS_FOR_SLOW: u32 = 2;
const BUSY_FILES_PER_NODE_MAX: usize = 4;
const BUSY_PLACES_PER_NODE_MAX: usize = 6;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Survey {
    /// On the surveying node's own clock.
    pub at_seconds: f64,
    pub nodes: Vec<NodeSummary>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeSummary {
    pub id: NodeId,
    pub name: String,
    pub address: SocketAddr,
    pub zone: Option<String>,
    /// The one in force: a node is a store for as long as it holds anything.
    pub role: Role,
    /// The one that it was started with.
    pub wanted_role: Role,
    pub state: NodeState,
    /// Nobody waits for it: an operator has said so, or its machine is up with another disk.
    pub forgotten: bool,
    /// An operator wants its duties moved to others. `state` shows that only while it is well.
    pub draining: bool,
    pub in_council: bool,
    pub shard_replicas: u32,
    /// Places in stripe groups, those that it is handing over included.
    pub slots: u32,
    /// `None` unless it answered.
    pub vitals: Option<Vitals>,
}

impl NodeSummary {
    /// What the map has given it.
    pub fn duties(&self) -> u64 {
        u64::from(self.slots + self.shard_replicas + u32::from(self.in_council))
    }

    /// Whether its drain is over, so that its disk may be wiped.
    ///
    /// The map names an heir before that has anything. But a node lets go of a fragment only when the new owner has it,
    /// and of a replica only when its group has dismissed it. So it takes the node's own word that it has none.
    pub fn is_drained(&self) -> bool {
        self.draining
            && self.duties() == 0
            && (self.vitals.as_ref().is_some_and(Vitals::is_empty)
                || larkfs_base::planted("drain-ends-by-the-map"))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    /// It keeps its lease, but did not answer the survey in time, or writers are going round it.
    Slow,
    /// The map has it up, but it does not answer even this node's probes.
    Unreachable,
    /// Quarantined: it runs, but its duties have moved to others. `larkfs status` says why.
    Sick,
    Draining,
    Down,
    /// Given up on: its duties have been, or are being, rebuilt elsewhere.
    Lost,
    /// A cache that is down, and is not missed.
    Off,
}

impl NodeState {
    pub fn is_down(self) -> bool {
        matches!(self, NodeState::Down | NodeState::Lost | NodeState::Off)
    }
}

/// Counters are since the node started.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Vitals {
    pub version: String,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub cache_bytes: u64,
    pub shards_managed: u32,
    /// What is on its disk, whatever the map says.
    pub fragments_held: u64,
    pub replicas_held: u64,
    pub fragments_missing: u64,
    pub fragments_restored: u64,
    pub cleaned_bytes: u64,
    /// In the shards that it manages.
    pub garbage_bytes: u64,
    /// By the node's users.
    pub calls: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// Of what its users read, how much was in its memory already when they asked.
    pub hit_bytes: u64,
    pub miss_bytes: u64,
    /// Where its cache was filled from.
    pub from_holder_bytes: u64,
    pub from_peer_bytes: u64,
    pub from_parity_bytes: u64,
    pub disk_read_bytes: u64,
    /// Waits in `fsync` and `close`, as in [`larkfs_host::Histogram::buckets`].
    pub save_buckets: Vec<u64>,
    pub busy_files: Vec<BusyFile>,
    /// By the second, of the last moments.
    pub busy_users: Vec<(u32, Load)>,
    /// Likewise. Each has its inode number and its path.
    pub busy_directories: Vec<(u64, String, Load)>,
    pub slow_peers: Vec<NodeId>,
}

impl Vitals {
    fn is_empty(&self) -> bool {
        self.fragments_held == 0 && self.replicas_held == 0
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BusyFile {
    /// As `stat` gives it.
    pub ino: u64,
    /// The end of its path, if the node remembers that.
    pub path: Option<PathBuf>,
    pub bytes_per_second: u64,
}

#[derive(Serialize, Deserialize)]
struct AskVitals {
    with_files: bool,
}

impl Request for AskVitals {
    const METHOD: Method = Method(Service::Operator, 2);
    type Reply = Vitals;
}

impl Operator {
    pub async fn survey(&self, with_files: bool) -> Survey {
        let questions =
            self.view.map().members.keys().map(|&node| (node, AskVitals { with_files })).collect();
        let mut vitals: BTreeMap<_, _> = self.ask_each(questions, CALL_TIME_MAX).await.into_iter().collect();

        let complaints = tally(vitals.values().flat_map(|vitals| &vitals.slow_peers).copied());
        let map = self.view.map();
        let replicas = tally(map.shards.iter().flat_map(|shard| &shard.replicas).map(|replica| replica.node));
        let slots = map.groups.iter().flat_map(|group| &group.slots);
        let slots = tally(slots.flat_map(|slot| slot.holders()));
        let nodes = map.members.iter().map(|(&id, member)| {
            let vitals = vitals.remove(&id);
            let is_running = vitals.is_some() || map.holds_lease(id);
            let state = match (member.standing, member.lease_state) {
                _ if member.ailment().is_some() && is_running => NodeState::Sick,
                (Standing::Lost, _) => NodeState::Lost,
                (_, LeaseState::Ending | LeaseState::Ended) => NodeState::Down,
                _ if vitals.is_none() && self.view.rpc().is_silent(id) => NodeState::Unreachable,
                (Standing::Draining, _) => NodeState::Draining,
                _ if vitals.is_none() || complaints.get(&id) >= Some(&COMPLAINTS_FOR_SLOW) => NodeState::Slow,
                _ => NodeState::Up,
            };
            let mut summary = NodeSummary {
                id,
                name: member.name.clone(),
                address: member.address,
                zone: member.zone.clone(),
                role: Role::Store,
                wanted_role: member.role,
                state,
                forgotten: member.is_forgotten,
                draining: member.standing == Standing::Draining,
                in_council: map.council.seats.iter().any(|seat| seat.node == id),
                shard_replicas: replicas.get(&id).copied().unwrap_or(0),
                slots: slots.get(&id).copied().unwrap_or(0),
                vitals,
            };
            // One that does not answer cannot say what it holds, and is judged by the map.
            if member.is_cache()
                && summary.duties() == 0
                && summary.vitals.as_ref().is_none_or(Vitals::is_empty)
            {
                summary.role = Role::Cache;
                summary.state = match state {
                    NodeState::Draining if summary.vitals.is_some() => NodeState::Up,
                    NodeState::Draining => NodeState::Slow,
                    NodeState::Down => NodeState::Off,
                    state => state,
                };
            }
            summary
        });
        Survey { at_seconds: self.view.host().now().0 as f64 / 1e9, nodes: nodes.collect() }
    }

    /// Those of `nodes` that are [drained](NodeSummary::is_drained).
    pub(crate) async fn drained_among(&self, nodes: &[NodeId]) -> BTreeSet<NodeId> {
        let map = self.view.map();
        let is_draining =
            |node: &NodeId| map.members.get(node).is_some_and(|it| it.standing == Standing::Draining);
        let idle = without_duties(&map, nodes.iter().copied().filter(is_draining).collect());
        let questions = idle.into_iter().map(|node| (node, AskVitals { with_files: false })).collect();
        let answers = self.ask_each(questions, CALL_TIME_MAX).await.into_iter();
        answers.filter(|(_, vitals)| vitals.is_empty()).map(|(node, _)| node).collect()
    }

    pub(crate) fn serve_vitals(&self) {
        let operator = self.clone();
        self.view
            .rpc()
            .serve(move |_, AskVitals { with_files }| std::future::ready(operator.vitals(with_files)));
    }

    pub(crate) fn vitals(&self, with_files: bool) -> Vitals {
        let (readings, report) = (self.view.host().meters().read(), self.view.report());
        let meter = |name| readings.counters.get(name).or(readings.gauges.get(name)).copied().unwrap_or(0);
        let busiest = self.client.busiest_files(if with_files { BUSY_FILES_PER_NODE_MAX } else { 0 });
        let describe = |(ino, bytes_per_second): (Ino, u64)| BusyFile {
            ino: ino.number(),
            path: self.client.remembered_path(ino),
            bytes_per_second,
        };
        let (traffic, limit) = (self.client.traffic(), if with_files { BUSY_PLACES_PER_NODE_MAX } else { 0 });
        let directories = traffic.busiest_directories(limit).into_iter();
        Vitals {
            version: larkfs_base::Build::this().version.into(),
            capacity_bytes: report.space.capacity_bytes,
            used_bytes: report.space.used_bytes,
            cache_bytes: meter("cache_used_bytes"),
            shards_managed: report.shards_managed,
            fragments_held: self.store.fragment_count() as u64,
            replicas_held: self.managers.replicas_held() as u64,
            // Others rebuild what a quarantined node lacks.
            fragments_missing: if self.view.map().is_up(self.view.me()) {
                report.fragments_missing
            } else {
                0
            },
            fragments_restored: meter("repair_fragments_restored"),
            cleaned_bytes: meter("log_copied_bytes"),
            garbage_bytes: report.garbage.bytes,
            calls: meter("mount_calls"),
            read_bytes: meter("client_read_bytes"),
            written_bytes: meter("client_written_bytes"),
            hit_bytes: meter("cache_hit_bytes"),
            miss_bytes: meter("cache_miss_bytes"),
            from_holder_bytes: meter("cache_holder_bytes"),
            from_peer_bytes: meter("cache_peer_bytes"),
            from_parity_bytes: meter("cache_rebuilt_bytes"),
            disk_read_bytes: meter("cache_disk_bytes"),
            save_buckets: readings
                .histograms
                .get("client_flush")
                .map(|saves| saves.buckets.to_vec())
                .unwrap_or_default(),
            slow_peers: self.log.slow_peers(),
            busy_files: busiest.into_iter().map(describe).collect(),
            busy_users: traffic.busiest_users(limit),
            busy_directories: directories.map(|(ino, path, load)| (ino.number(), path, load)).collect(),
        }
    }
}

fn tally(nodes: impl Iterator<Item = NodeId>) -> BTreeMap<NodeId, u32> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node).or_default() += 1);
    counts
}
