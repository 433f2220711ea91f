//! What happened between two surveys, as rates.

use std::collections::BTreeMap;
use std::path::PathBuf;

use larkfs_base::{Ino, NodeId};
use serde::Serialize;

use crate::{BusyFile, Survey, Vitals};

const BUSIEST_MAX: usize = 10;

/// Rates are for the whole cluster, in bytes a second unless named otherwise.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Activity {
    pub read: f64,
    pub written: f64,
    pub saves_per_second: f64,
    /// Upper bounds, each within a factor of two.
    pub save_p50_seconds: Option<f64>,
    pub save_p99_seconds: Option<f64>,
    /// The share of users' reads that found their bytes already in their node's memory.
    pub hit_ratio: Option<f64>,
    pub from_holders: f64,
    pub from_peers: f64,
    pub from_parity: f64,
    pub disk_read: f64,
    pub cleaned: f64,
    pub fragments_missing: u64,
    pub fragments_restored_per_second: f64,
    pub repair_seconds_left: Option<f64>,
    pub busiest_nodes: Vec<BusyNode>,
    pub busiest_files: Vec<BusyFile>,
}

#[derive(Debug, Clone, Serialize)]
pub struct BusyNode {
    pub id: NodeId,
    pub name: String,
    pub read: f64,
    pub written: f64,
}

impl Activity {
    /// A node that missed either survey, or restarted between them, adds nothing to the rates.
    pub fn between(earlier: &Survey, later: &Survey) -> Activity {
        let seconds = (later.at_seconds - earlier.at_seconds).max(1e-3);
        let before: BTreeMap<_, _> =
            earlier.nodes.iter().filter_map(|node| Some((node.id, node.vitals.as_ref()?))).collect();
        let pairs: Vec<_> = later
            .nodes
            .iter()
            .filter_map(|node| Some((node, *before.get(&node.id)?, node.vitals.as_ref()?)))
            .collect();
        let rate_of = |old: u64, new: u64| new.saturating_sub(old) as f64 / seconds;
        let rate = |counter: fn(&Vitals) -> u64| {
            pairs.iter().fold(0.0, |sum, (_, old, new)| sum + rate_of(counter(old), counter(new)))
        };

        let mut saves: BTreeMap<usize, u64> = BTreeMap::new();
        for (_, old, new) in &pairs {
            for (bucket, count) in new.save_buckets.iter().enumerate() {
                *saves.entry(bucket).or_default() +=
                    count.saturating_sub(old.save_buckets.get(bucket).copied().unwrap_or(0));
            }
        }
        let mut busiest_nodes: Vec<_> = (pairs.iter())
            .map(|(node, old, new)| BusyNode {
                id: node.id,
                name: node.name.clone(),
                read: rate_of(old.read_bytes, new.read_bytes),
                written: rate_of(old.written_bytes, new.written_bytes),
            })
            .filter(|node| node.read + node.written > 0.0)
            .collect();
        busiest_nodes.sort_by(|a, b| (b.read + b.written).total_cmp(&(a.read + a.written)));
        busiest_nodes.truncate(BUSIEST_MAX);

        let (hits, misses, restored) =
            (rate(|it| it.hit_bytes), rate(|it| it.miss_bytes), rate(|it| it.fragments_restored));
        let fragments_missing =
            later.nodes.iter().flat_map(|node| &node.vitals).map(|it| it.fragments_missing).sum();
        Activity {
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
            fragments_missing,
            fragments_restored_per_second: restored,
            repair_seconds_left: (fragments_missing > 0 && restored > 0.0)
                .then(|| fragments_missing as f64 / restored),
            busiest_nodes,
            busiest_files: busiest_files(later),
        }
    }
}

fn percentile(buckets: &BTreeMap<usize, u64>, share: f64) -> Option<f64> {
    let rank = (buckets.values().sum::<u64>() as f64 * share).ceil().max(1.0) as u64;
    let mut passed = 0;
    let (&bucket, _) = buckets.iter().find(|&(_, count)| {
        passed += count;
        passed >= rank
    })?;
    Some(2f64.powi(bucket as i32) / 1e6)
}

fn busiest_files(survey: &Survey) -> Vec<BusyFile> {
    let mut files: BTreeMap<Ino, (Option<PathBuf>, u64)> = BTreeMap::new();
    for file in survey.nodes.iter().flat_map(|node| &node.vitals).flat_map(|vitals| &vitals.busy_files) {
        let (path, rate) = files.entry(file.ino).or_default();
        *path = path.take().or_else(|| file.path.clone());
        *rate += file.bytes_per_second;
    }
    let mut files: Vec<_> = files
        .into_iter()
        .map(|(ino, (path, bytes_per_second))| BusyFile { ino, path, bytes_per_second })
        .collect();
    files.sort_by_key(|file| std::cmp::Reverse(file.bytes_per_second));
    files.truncate(BUSIEST_MAX);
    files
}
