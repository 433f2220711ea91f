//! A store that was set aside is all that is left of a group.

use larkfs_replica::{Copies, OpenError, Read, Storage};
use larkfs_world::DiskImage;

use crate::cluster::{Cluster, SHARD, batch};

const SECTOR_BYTES: u64 = 512;

/// A lone replica, which has lost its power. Its last ten keys are only in its log.
fn stopped_replica() -> (Cluster, DiskImage) {
    let mut cluster = Cluster::with_shard(1, 1);
    (0..500).for_each(|number| cluster.write(SHARD, batch(format!("key {number}"), [7; 100])));
    cluster.restart(0);
    (500..510).for_each(|number| cluster.write(SHARD, batch(format!("key {number}"), [7; 100])));
    cluster.computers[0].lose_power();
    let image = cluster.computers[0].disk().copy();
    (cluster, image)
}

fn set_aside(cluster: &Cluster) {
    cluster.computers[0].restart();
    let host = cluster.computers[0].host();
    cluster.computers[0].run(async move { Storage::set_aside(&host).await }).unwrap();
}

fn copies_aside(cluster: &Cluster) -> Copies {
    let host = cluster.computers[0].host();
    cluster.computers[0].run(async move { Storage::copies_aside(&host).await }).unwrap()
}

/// How many keys the group has once it has begun anew. They must be the first ones.
fn salvage(cluster: &Cluster) -> usize {
    set_aside(cluster);
    let (host, me, copies) = (cluster.computers[0].host(), cluster.ids[0], copies_aside(cluster));
    cluster.computers[0].run(async move {
        let storage = Storage::open(&host).await.unwrap();
        storage.salvage(me, 100, &copies, true).await.unwrap();
        let Some((state, _)) = storage.committed_state(SHARD) else { return 0 };
        let has = |number: &usize| {
            state.get(format!("key {number}").as_bytes()).is_some_and(|it| it[..] == [7; 100])
        };
        let count = (0..510).take_while(has).count();
        assert_eq!((0..510).filter(has).count(), count);
        count
    })
}

fn garble(cluster: &Cluster, name: &str, offset: u64, is_unreadable: bool) {
    let disk = cluster.computers[0].disk();
    match is_unreadable {
        true => disk.spoil_sector(name, offset),
        false => {
            disk.mount().open(name).unwrap().write_at(offset, &[&[0xa5; SECTOR_BYTES as usize]]).unwrap()
        }
    }
}

/// Those are the checksums of the database's first pages, its header, and the header of each log.
#[test]
fn a_garbled_sector_that_is_written_in_place_costs_nothing() {
    let (cluster, image) = stopped_replica();
    for (name, offset) in [("raft.db", 0), ("raft.db", 4096), ("raft.log.0", 0), ("raft.log.1", 0)] {
        // A whole page is unreadable at once, and a log's first has frames too.
        for is_unreadable in [false, name == "raft.db"] {
            cluster.computers[0].disk().restore(&image);
            set_aside(&cluster);
            garble(&cluster, &format!("aside.1.{name}"), offset, is_unreadable);
            assert_eq!(salvage(&cluster), 510, "at {offset} of {name}");
        }
    }
}

#[test]
fn a_garbled_frame_costs_only_what_was_logged_from_there_on() {
    let (mut cluster, image) = stopped_replica();
    let mut counts = Vec::new();
    for name in ["raft.log.0", "raft.log.1"] {
        for sector in 1..30 {
            cluster.computers[0].disk().restore(&image);
            garble(&cluster, name, sector * SECTOR_BYTES, false);
            let is_damaged = matches!(cluster.open(0), Some(Err(OpenError::Damaged(_))));
            counts.extend(is_damaged.then(|| salvage(&cluster)));
        }
    }
    assert!(counts.iter().all(|&count| count >= 500) && counts.contains(&509), "{counts:?}");
}

#[test]
fn reading_a_store_that_was_set_aside_writes_nothing() {
    let (cluster, _) = stopped_replica();
    set_aside(&cluster);
    let files = || {
        let disk = cluster.computers[0].disk();
        let read = |name: String| {
            let mut bytes = vec![0; disk.size_of(&name) as usize];
            disk.mount().open(&name).unwrap().read_at(0, &mut bytes).unwrap();
            (name, bytes)
        };
        let files = Vec::from_iter(disk.mount().list().unwrap().into_iter().map(read));
        cluster.computers[0].restart();
        files
    };
    let before = files();
    assert_eq!(copies_aside(&cluster).len(), 1);
    assert!(files() == before, "its files have changed");
}
