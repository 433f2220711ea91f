//! Snapshots: what they cost, and how they make way for saves. `larkfs-lab sim --snapshots` checks what is in them.

use larkfs_base::{Epoch, Ino, KIB, MIB};
use larkfs_history::History;
use larkfs_map::{Order, Tier};
use larkfs_meta::Name;

use crate::cleaning::small_studio;
use crate::studio::*;

fn with_history<T: 'static>(
    studio: &Studio,
    index: usize,
    work: impl AsyncFnOnce(History) -> T + 'static,
) -> T {
    studio.finish(studio.computers[index].spawn(work(studio.node(index).history().clone())))
}

fn order(studio: &Studio, order: Order) {
    with_history(studio, 0, async |history| history.order(order).await.unwrap());
}

/// No more are taken either.
pub fn drop_all(studio: &Studio) {
    order(studio, Order::Schedule(Some(Vec::new())));
    order(studio, Order::Drop(studio.map(0).catalog.snapshots.keys().copied().collect()));
}

pub fn take(studio: &Studio, index: usize) -> Epoch {
    with_history(studio, index, async |history| history.take(None, true).await.unwrap())
}

fn read(studio: &Studio, snapshot: Epoch, name: &str) -> Option<Vec<u8>> {
    let name = Name::new(name.as_bytes()).unwrap();
    with_history(studio, 1, async move |history| {
        let ino = history.lookup(snapshot, Ino::ROOT, &name).await.unwrap()?.ino;
        let size = history.version(snapshot, ino).await.unwrap()?.attr.size;
        Some(history.read(snapshot, ino, 0..size).await.unwrap())
    })
}

fn remove(studio: &Studio, index: usize, name: &str) {
    let (client, name) = (studio.node(index).fs(), name.to_owned());
    studio.finish(
        studio.computers[index]
            .spawn(async move { client.unlink(Ino::ROOT, name.as_bytes()).await.unwrap() }),
    );
}

#[test]
fn taking_and_dropping_snapshots_wakes_no_idle_shard() {
    let studio = Studio::up(1, 12);
    studio.save(3, "scene", MIB);
    studio.run_for(seconds(40.0));
    let before = studio.count("manager_proposals");
    for _ in 0..5 {
        order(&studio, Order::Drop(vec![take(&studio, 4)]));
        studio.run_for(seconds(1.0));
    }
    assert_eq!(studio.count("manager_proposals"), before);
    assert!(read(&studio, take(&studio, 4), "scene").is_some());
    assert_eq!(studio.count("manager_proposals"), before + 1);
}

#[test]
fn a_new_cluster_takes_a_snapshot_each_minute_and_thins_them_to_hours() {
    let studio = Studio::up(1, 3);
    for (minutes, kept) in [(10.5, 10), (60.0, 61)] {
        studio.world.run_for(seconds(minutes * 60.0));
        assert_eq!(studio.status(0).history.snapshots, kept);
    }
}

#[test]
fn a_dead_node_delays_a_snapshot_by_no_more_than_its_lease() {
    let studio = Studio::up(2, 12);
    let seats = studio.seats(0);
    studio.lose_power((2..12).find(|it| !seats.contains(it)).unwrap());
    let taken = studio.stopwatch();
    take(&studio, 1);
    assert!(taken() < seconds(2.2), "{:?}", taken());
}

#[test]
fn scheduled_history_makes_way_for_saves_and_pinned_history_does_not() {
    const SCENE_BYTES: usize = 4 * MIB;
    let mut studio = Studio::empty(3);
    studio.capacity_bytes = 64 * MIB as u64;
    (0..6).for_each(|_| drop(studio.add()));
    studio.wait_until_ok(0, seconds(60.0));
    let empty_bytes = studio.status(0).used_bytes;
    order(&studio, Order::Schedule(Some(vec![Tier { interval_seconds: 1, keep: 400 }])));
    studio.save(0, "scene0", SCENE_BYTES);
    let pinned = take(&studio, 0);
    // Twice what the disks hold.
    for round in 1..120 {
        studio.save(round % 6, &format!("scene{round}"), SCENE_BYTES);
        studio.run_for(seconds(1.0));
        remove(&studio, round % 6, &format!("scene{}", round - 1));
    }
    let history = studio.status(0).history;
    assert!(history.shortened_seconds_ago.is_some() && history.snapshots > 10, "{history:?}");
    assert!(history.scheduled_bytes > 10 * history.pinned_bytes && history.pinned_bytes > SCENE_BYTES as u64);
    let client = studio.node(0).fs();
    let free = studio.finish(studio.computers[0].spawn(async move { client.statfs() }));
    assert!(free.free_bytes > free.total_bytes / 10 * 8, "{free:?}");
    assert!(read(&studio, pinned, "scene0").unwrap() == contents("scene0", SCENE_BYTES));

    remove(&studio, 0, "scene119");
    drop_all(&studio);
    studio.run_for(seconds(20.0));
    assert_eq!(studio.status(0).used_bytes, empty_bytes);
}

/// Small files live in their inodes, so their history fills the five disks of one shard while the rest stay empty.
#[test]
fn history_that_is_all_metadata_costs_no_save() {
    const FILES: usize = 200;
    let studio = small_studio(3, 12, 8 * MIB);
    order(&studio, Order::Schedule(Some(vec![Tier { interval_seconds: 1, keep: 400 }])));
    for round in 0..24 {
        (0..FILES).for_each(|number| studio.save(0, &format!("note {number}.{round}"), 4 * KIB));
        studio.run_for(seconds(1.2));
        (0..FILES).for_each(|number| remove(&studio, 0, &format!("note {number}.{round}")));
    }
    let history = studio.status(0).history;
    assert!(history.shortened_seconds_ago.is_some() && history.snapshots > 0, "{history:?}");
}
