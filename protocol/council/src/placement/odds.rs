//! How likely it is that some set fails when a share of the stores are off, and what a plan costs. See journal/availability.md.

use std::collections::BTreeMap;
use std::time::Instant;

use larkfs_base::Level;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::spread::Spread;
use super::tests::{cluster_of, settled, take_down};
use super::*;

const DRAWS: usize = 40_000;
/// Stores, how many of them are off, and the odds that must not be reached, in percent.
const TARGETS: [(usize, usize, f64); 3] = [(600, 12, 2.0), (2000, 20, 1.0), (2000, 40, 10.0)];

pub fn cluster_at(level: u8, nodes: usize) -> ClusterMap {
    settled(ClusterMap { level: Level(level), ..cluster_of(nodes) })
}

fn voters(map: &ClusterMap) -> Vec<Vec<NodeId>> {
    map.shards.iter().map(|shard| shard.replicas.iter().map(|it| it.node).collect()).collect()
}

/// In how many of a hundred draws some set has more than `spare` of the nodes that are off.
fn percent_failing(sets: &[Vec<NodeId>], spare: usize, nodes: usize, off: usize) -> f64 {
    let (mut random, mut sets_of) = (SmallRng::seed_from_u64(1), vec![Vec::new(); nodes]);
    for (index, set) in sets.iter().enumerate() {
        set.iter().for_each(|node| sets_of[node.0 as usize - 1].push(index));
    }
    let fails = |_: &usize| {
        let mut absent = vec![0u8; sets.len()];
        let mut hit =
            rand::seq::index::sample(&mut random, nodes, off).into_iter().flat_map(|it| &sets_of[it]);
        hit.any(|&set| {
            absent[set] += 1;
            usize::from(absent[set]) > spare
        })
    };
    (0..DRAWS).filter(fails).count() as f64 * 100.0 / DRAWS as f64
}

#[test]
fn every_shard_is_likely_to_keep_its_majority_with_some_stores_in_a_hundred_off() {
    for (nodes, off, percent_max) in TARGETS {
        let percent = percent_failing(&voters(&cluster_at(8, nodes)), 2, nodes, off);
        assert!(percent < percent_max, "{percent}% with {off} of {nodes} off");
    }
}

/// Sets of `width`, drawn as the council draws them, until each node is in `layers` of them.
fn drawn(nodes: usize, width: usize, layers: usize) -> Vec<Vec<NodeId>> {
    let count = (nodes * layers).div_ceil(width);
    let mut spread = Spread::new(&cluster_of(nodes), |_| 1, count * width, std::iter::empty());
    let mut sets = vec![Vec::new(); count];
    for set in &mut sets {
        (0..width).for_each(|_| set.extend(spread.take(set, &[])));
    }
    sets
}

/// Every `width` nodes of a cell are a set, so a cell fails as a set of its size would.
#[test]
#[ignore = "it prints figures"]
fn odds_of_other_shapes() {
    let shapes = [
        ("5 voters", 5, 2, &[20, 4, 3, 2, 1][..]),
        ("5 voters in cells of 6", 6, 2, &[1]),
        ("5 voters in cells of 7", 7, 2, &[1]),
        ("5 voters in cells of 10", 10, 2, &[1]),
        ("5 voters in cells of 24", 24, 2, &[1]),
        ("7 voters", 7, 3, &[28]),
        ("8+2 in 12 slots", 12, 2, &[16, 4, 2, 1]),
        ("8+2 in 10 slots", 10, 2, &[1]),
        ("8+2 in cells of 24", 24, 2, &[1]),
        ("12+3 in 16 slots", 16, 3, &[16, 4, 2]),
        ("12+4 in 16 slots", 16, 4, &[16, 32, 64]),
        ("16+4 in 22 slots", 22, 4, &[16, 29, 4]),
        ("16+4 in 24 slots", 24, 4, &[16, 4]),
        ("16+4 in cells of 48", 48, 4, &[1]),
    ];
    for (name, width, spare, all_layers) in shapes {
        for &layers in all_layers {
            let odds = TARGETS
                .map(|(nodes, off, _)| percent_failing(&drawn(nodes, width, layers), spare, nodes, off));
            let sets = drawn(2000, width, layers);
            let peers =
                BTreeSet::from_iter(sets.iter().filter(|it| it.contains(&NodeId(7))).flatten()).len() - 1;
            println!("{name}, {layers} sets a node, {peers} peers: {odds:.2?}");
        }
    }
    for level in [7, 8] {
        let odds =
            TARGETS.map(|(nodes, off, _)| percent_failing(&voters(&cluster_at(level, nodes)), 2, nodes, off));
        println!("the shards of level {level}: {odds:.2?}");
    }
}

#[test]
#[ignore = "it prints figures"]
fn time_of_planning_after_a_loss() {
    for (level, nodes) in [(7, 2000), (8, 2000), (8, 5000)] {
        let (mut map, absences) = (cluster_at(level, nodes), Absences::default());
        take_down(&mut map, NodeId(77), Standing::Lost);
        let mut times: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for _ in 0..9 {
            let mut time = |part, run: &dyn Fn() -> usize| {
                let began = Instant::now();
                std::hint::black_box(run());
                times.entry(part).or_default().push(began.elapsed());
            };
            time("shards", &|| shards::plan(&map, &absences, Scope::Balance).len());
            time("groups", &|| groups::plan(&map, &absences, Scope::Balance, true).len());
            time("seats", &|| seats::choose(&map, &absences).len());
            time("absences", &|| 2 * missed(&map).len() + idle_caches(&map).len());
            time("progress", &|| {
                crate::health::Progress::of(&map, &BTreeMap::new(), 0, false, Vec::new()).shards_unmanaged
            });
        }
        for (part, mut times) in times {
            times.sort();
            println!("level {level}, {nodes} nodes, {part}: {:.1?}, and at worst {:.1?}", times[4], times[8]);
        }
    }
}
