//! What the loss of one node costs readers of tiles, whose links are full.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{KIB, MIB};

use crate::studio::{File, Studio};

const NODES: usize = 24;
const VICTIM: usize = 3;
const THREADS: u64 = 4;
const TILE_BYTES: usize = 64 * KIB;
const FILE_BYTES: usize = 4 * MIB;
/// A reader that is further behind the first skips, so that the tiles stay hot.
const LAG_MAX: u64 = 16;
const SETTLING_TIME: Duration = Duration::from_secs(2);
const MEASURED_TIME: Duration = Duration::from_secs(6);

/// The share of all reading that is lost with one node, in times 1/N. Hot tiles are the same on every node.
fn cost_of_a_node(are_hot: bool) -> f64 {
    let studio = Studio::new(5, NODES, 0, |_| 16 * MIB);
    let files: Rc<[File]> = (0..4 * NODES).map(|_| studio.publish(FILE_BYTES)).collect();
    studio.set_links(50);
    let tiles_read = Rc::new(Cell::new(0u32));
    for thread in 0..THREADS {
        let lead = Rc::new(Cell::new(0u64));
        for (index, node) in studio.nodes.iter().enumerate() {
            let (cache, files, lead, tiles_read) =
                (node.cache.clone(), files.clone(), lead.clone(), tiles_read.clone());
            let stream = thread + if are_hot { 0 } else { THREADS * index as u64 };
            let _reads_for_ever = node.computer.spawn(async move {
                let mut turn = 0;
                loop {
                    turn = lead.get().saturating_sub(LAG_MAX).max(turn + 1);
                    lead.update(|lead| lead.max(turn));
                    let mut random = fastrand::Rng::with_seed(stream << 32 | turn);
                    let (file, at) =
                        (&files[random.usize(..files.len())], random.usize(..FILE_BYTES / TILE_BYTES));
                    // The victim's own reads fail.
                    if file.clone().read(cache.clone(), at * TILE_BYTES..(at + 1) * TILE_BYTES).await.is_err()
                    {
                        return;
                    }
                    tiles_read.update(|count| count + 1);
                }
            });
        }
    }
    let rate = || {
        studio.world.run_for(SETTLING_TIME);
        tiles_read.set(0);
        studio.world.run_for(MEASURED_TIME);
        f64::from(tiles_read.get())
    };
    let before = rate();
    studio.nodes[VICTIM].computer.lose_power();
    let cost = (1.0 - rate() / before) * NODES as f64;
    println!("losing one node cost {cost:.1}/N; {} fetches were late", studio.total("cache_late_fetches"));
    cost
}

#[test]
fn losing_a_node_costs_readers_of_hot_tiles_about_its_share() {
    let cost = cost_of_a_node(true);
    assert!(cost <= 2.0, "losing one node cost {cost:.1}/N");
}

#[larkfs_bugs::open(B6, "losing one node cost")]
#[test]
fn losing_a_node_costs_readers_of_cold_tiles_about_its_share() {
    let cost = cost_of_a_node(false);
    assert!(cost <= 2.0, "losing one node cost {cost:.1}/N");
}

#[test]
fn a_crowd_takes_a_dead_holders_tile_from_one_another_and_not_all_from_its_deputy() {
    let studio = Studio::new(4, 10, 400, |_| 16 * MIB);
    let file = studio.publish(FILE_BYTES);
    studio.set_links(1000);
    studio.nodes[0].computer.lose_power();
    let crowd_reads = |at: usize| {
        let readers = studio.nodes[10..].iter();
        let read = |node: &crate::studio::Node| {
            node.computer.spawn(file.clone().read(node.cache.clone(), at..at + TILE_BYTES))
        };
        studio.finish(readers.map(read).collect())
    };
    // The first read teaches them that the holder is silent.
    crowd_reads(0);
    studio.world.run_for(Duration::from_secs(1));
    let sent = || studio.nodes.iter().map(|node| node.count("cache_served_bytes")).collect::<Vec<_>>();
    let before = sent();
    crowd_reads(TILE_BYTES);
    let tiles: Vec<u64> =
        sent().iter().zip(before).map(|(after, before)| (after - before) / TILE_BYTES as u64).collect();
    assert!(tiles.iter().sum::<u64>() <= 2 * 400, "{} tiles were sent", tiles.iter().sum::<u64>());
    assert!(tiles.iter().all(|&sent| sent <= 32), "{tiles:?}");
}

/// Every node that is left reads at once, so deputies are readers too, and two missing tiles of a row meet.
#[test]
fn tiles_of_any_segment_are_read_in_time_whichever_second_node_fails() {
    let lengths = [100, 5 * KIB, 37 * KIB, 245 * 4 * KIB, FILE_BYTES];
    for (seed, second) in (0..27).zip((1..10).cycle()) {
        let studio = Studio::new(seed, 10, 2, |_| 16 * MIB);
        let files = lengths.map(|len| studio.publish(len));
        studio.nodes[0].computer.lose_power();
        let failing = &studio.nodes[second].computer;
        for round in 0..3 {
            // By the second round the readers know of the first failure, and so turn to deputies.
            match (round, seed / 9) {
                (1, 0) => failing.lose_power(),
                (1, 1) => failing.pause(),
                (1, _) => failing.set_disk_latency(Duration::from_secs(60)),
                _ => {}
            }
            let mut reads = Vec::new();
            for node in studio.nodes[1..].iter().filter(|node| node.computer.index() != second) {
                for file in files.iter().flat_map(|file| [file; 4]) {
                    let at = studio.random.borrow_mut().usize(..file.len());
                    let tile = at..file.len().min(at + 4 * KIB);
                    reads.push(node.computer.spawn(file.clone().read(node.cache.clone(), tile)));
                }
            }
            let taken = studio.finish(reads);
            assert!(taken < Duration::from_secs(2), "seed {seed}, round {round}: {taken:?}");
        }
    }
}
