//! What happened between two surveys, as rates.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;

use larkfs_base::NodeId;
use larkfs_fs::Load;
use larkfs_host::Histogram;
use serde::Serialize;

use crate::{BusyFile, NodeSummary, Survey, Vitals};

const BUSIEST_MAX: usize = 10;

/// Rates are for the whole cluster, in bytes a second unless named otherwise.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Activity {
    pub calls_per_second: f64,
    pub read: f64,
    pub written: f64,
    pub saves_per_second: f64,
    /// Upper bounds, each within a fifth.
    pub save_p50_seconds: Option<f64>,
    pub save_p99_seconds: Option<f64>,
    /// The share of users' reads that found their bytes already in their node's memory.
    pub hit_ratio: Option<f64>,
    pub from_holders: f64,
    pub from_peers: f64,
    pub from_parity: f64,
    pub disk_read: f64,
    /// Live bytes that the cleaner copies.
    pub cleaned: f64,
    /// Until there is no garbage, if it is shrinking. The cleaner stops sooner if it has made room enough.
    pub cleaning_seconds_left: Option<f64>,
    pub fragments_missing: u64,
    pub fragments_restored_per_second: f64,
    pub repair_seconds_left: Option<f64>,
    pub busiest_nodes: Vec<BusyNode>,
    pub busiest_files: Vec<BusyFile>,
    pub busiest_users: Vec<BusyUser>,
    pub busiest_directories: Vec<BusyDirectory>,
    /// Of the disks of the stores that answered, parity included. These two are not rates.
    pub used_bytes: u64,
    pub capacity_bytes: u64,
}

#[derive(Debug, Clone, Serialize)]
pub struct BusyNode {
    pub id: NodeId,
    pub name: String,
    pub calls_per_second: f64,
    pub read: f64,
    pub written: f64,
}

/// What one user or directory adds to the load, by the second. Each node tells only of its busiest few.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Share {
    #[serde(flatten)]
    pub load: Load,
    pub nodes: usize,
    /// The name of the one that adds most.
    pub busiest_node: String,
}

#[derive(Debug, Clone, Serialize)]
pub struct BusyUser {
    pub uid: u32,
    #[serde(flatten)]
    pub share: Share,
}

#[derive(Debug, Clone, Serialize)]
pub struct BusyDirectory {
    /// As `stat` gives it.
    pub ino: u64,
    /// From the root of the mount. Only what is directly in the directory counts.
    pub path: String,
    #[serde(flatten)]
    pub share: Share,
}

/// A node, with its earlier and later vitals.
type Pair<'a> = (&'a NodeSummary, &'a Vitals, &'a Vitals);

impl Activity {
    /// A node that missed either survey, or restarted between them, adds nothing to the rates.
    pub fn between(earlier: &Survey, later: &Survey) -> Activity {
        let seconds = (later.at_seconds - earlier.at_seconds).max(1e-3);
        let before: BTreeMap<_, _> =
            earlier.nodes.iter().filter_map(|node| Some((node.id, node.vitals.as_ref()?))).collect();
        let pairs: Vec<Pair> = later
            .nodes
            .iter()
            .filter_map(|node| Some((node, *before.get(&node.id)?, node.vitals.as_ref()?)))
            .collect();
        let rate = |counter: fn(&Vitals) -> u64| {
            pairs.iter().fold(0.0, |sum, pair| sum + rise(pair, counter)) / seconds
        };

        let saves = saves_between(&pairs);
        let garbage = |of: fn(&Pair) -> u64| pairs.iter().map(|pair| of(pair) as f64).sum::<f64>();
        let garbage_left = garbage(|(_, _, new)| new.garbage_bytes);
        let garbage_won = garbage(|(_, old, _)| old.garbage_bytes) - garbage_left;
        let (hits, misses, restored) =
            (rate(|it| it.hit_bytes), rate(|it| it.miss_bytes), rate(|it| it.fragments_restored));
        let fragments_missing =
            later.nodes.iter().flat_map(|node| &node.vitals).map(|it| it.fragments_missing).sum();
        let stores = || later.nodes.iter().filter(|node| !node.draining).flat_map(|node| &node.vitals);
        let users = busiest(later, |it| it.busy_users.iter().map(|&(uid, load)| (uid, (), load)).collect());
        let directories = busiest(later, |it| it.busy_directories.clone());
        Activity {
            calls_per_second: rate(|it| it.calls),
            read: rate(|it| it.read_bytes),
            written: rate(|it| it.written_bytes),
            saves_per_second: saves.values().sum::<u64>() as f64 / seconds,
            save_p50_seconds: percentile(&saves, 0.5),
            save_p99_seconds: percentile(&saves, 0.99),
            hit_ratio: (hits + misses > 0.0).then(|| hits / (hits + misses)),
            from_holders: rate(|it| it.from_holder_bytes),
            from_peers: rate(|it| it.from_peer_bytes),
            from_parity: rate(|it| it.from_parity_bytes),
            disk_read: rate(|it| it.disk_read_bytes),
            cleaned: rate(|it| it.cleaned_bytes),
            cleaning_seconds_left: (garbage_won > 0.0).then(|| seconds * garbage_left / garbage_won),
            fragments_missing,
            fragments_restored_per_second: restored,
            repair_seconds_left: repair_seconds_left(&pairs, seconds),
            busiest_nodes: busiest_nodes(&pairs, seconds),
            busiest_files: busiest_files(later),
            busiest_users: users.map(|(uid, (), share)| BusyUser { uid, share }).collect(),
            busiest_directories: directories
                .map(|(ino, path, share)| BusyDirectory { ino, path, share })
                .collect(),
            used_bytes: stores().map(|it| it.used_bytes).fold(0, u64::saturating_add),
            capacity_bytes: stores().map(|it| it.capacity_bytes).fold(0, u64::saturating_add),
        }
    }
}

fn rise((_, old, new): &Pair, counter: fn(&Vitals) -> u64) -> f64 {
    counter(new).saturating_sub(counter(old)) as f64
}

/// Nodes rebuild side by side, so the one that is furthest behind decides.
fn repair_seconds_left(pairs: &[Pair], seconds: f64) -> Option<f64> {
    let left = |pair @ (_, _, new): &Pair| {
        let restored = rise(pair, |it| it.fragments_restored);
        (new.fragments_missing > 0 && restored > 0.0)
            .then(|| seconds * new.fragments_missing as f64 / restored)
    };
    pairs.iter().filter_map(left).max_by(f64::total_cmp)
}

/// How many saves fell into each bucket of waits.
fn saves_between(pairs: &[Pair]) -> BTreeMap<usize, u64> {
    let mut saves = BTreeMap::new();
    for (_, old, new) in pairs {
        for (bucket, count) in new.save_buckets.iter().enumerate() {
            let before = old.save_buckets.get(bucket).copied().unwrap_or(0);
            *saves.entry(bucket).or_default() += count.saturating_sub(before);
        }
    }
    saves
}

fn busiest_nodes(pairs: &[Pair], seconds: f64) -> Vec<BusyNode> {
    let load = |pair: &Pair| Load {
        calls: rise(pair, |it| it.calls) as u64,
        read_bytes: rise(pair, |it| it.read_bytes) as u64,
        written_bytes: rise(pair, |it| it.written_bytes) as u64,
    };
    let mut nodes =
        Vec::from_iter(pairs.iter().map(|pair| (pair.0, load(pair))).filter(|it| it.1.weight() > 0));
    nodes.sort_by_key(|(_, load)| Reverse(load.weight()));
    let describe = |(node, load): (&NodeSummary, Load)| BusyNode {
        id: node.id,
        name: node.name.clone(),
        calls_per_second: load.calls as f64 / seconds,
        read: load.read_bytes as f64 / seconds,
        written: load.written_bytes as f64 / seconds,
    };
    nodes.into_iter().take(BUSIEST_MAX).map(describe).collect()
}

/// Adds up by key what the nodes have told of. A key keeps the label that its busiest node gives it.
fn busiest<K: Ord, L, F: Fn(&Vitals) -> Vec<(K, L, Load)>>(
    survey: &Survey,
    told: F,
) -> impl Iterator<Item = (K, L, Share)> + use<K, L, F> {
    let of_node = |node: &'_ NodeSummary| {
        Vec::from_iter(node.vitals.iter().flat_map(&told).map(|it| (node.name.clone(), it)))
    };
    let mut parts = Vec::from_iter(survey.nodes.iter().flat_map(of_node));
    parts.sort_by_key(|(_, (.., load))| Reverse(load.weight()));
    let mut shares = BTreeMap::new();
    for (busiest_node, (key, label, load)) in parts {
        let (_, share) = shares.entry(key).or_insert((label, Share { busiest_node, ..Share::default() }));
        share.load += load;
        share.nodes += 1;
    }
    let mut shares = Vec::from_iter(shares.into_iter().map(|(key, (label, share))| (key, label, share)));
    shares.sort_by_key(|(.., share)| Reverse(share.load.weight()));
    shares.into_iter().take(BUSIEST_MAX)
}

fn percentile(buckets: &BTreeMap<usize, u64>, share: f64) -> Option<f64> {
    let rank = (buckets.values().sum::<u64>() as f64 * share).ceil().max(1.0) as u64;
    let mut passed = 0;
    let (&bucket, _) = buckets.iter().find(|&(_, count)| {
        passed += count;
        passed >= rank
    })?;
    Some(Histogram::bound(bucket))
}

fn busiest_files(survey: &Survey) -> Vec<BusyFile> {
    let mut files: BTreeMap<u64, (Option<PathBuf>, u64)> = BTreeMap::new();
    for file in survey.nodes.iter().flat_map(|node| &node.vitals).flat_map(|vitals| &vitals.busy_files) {
        let (path, rate) = files.entry(file.ino).or_default();
        *path = path.take().or_else(|| file.path.clone());
        *rate += file.bytes_per_second;
    }
    let mut files: Vec<_> = files
        .into_iter()
        .map(|(ino, (path, bytes_per_second))| BusyFile { ino, path, bytes_per_second })
        .collect();
    files.sort_by_key(|file| Reverse(file.bytes_per_second));
    files.truncate(BUSIEST_MAX);
    files
}
