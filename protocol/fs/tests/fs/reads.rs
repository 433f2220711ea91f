//! Reads of unsaved appends, and of a map of extents that is wrong.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB, codec};
use larkfs_fs::{Access, Error, Place};

use crate::cluster::{Shorthand, cluster, cluster_with_disks, noise};

/// An append has no place in its file until it is saved.
#[larkfs_bugs::open(K53, "the read fails")]
#[test]
fn a_machine_can_read_its_own_unsaved_appends_on_a_full_cluster() {
    let (world, ws) = cluster_with_disks(15, 5, 8 * MIB as u64);
    let log = ws[0].open(ws[0].save(Ino::ROOT, "log", Bytes::new()), Access::Write);
    let count = ws[0].write_beyond_room(&world, log, |_| Place::End);
    let (last, read) = ws[0].run(async move |fs| {
        assert!(fs.read(log, 0, MIB).await.unwrap().to_bytes() == noise(0, MIB));
        (count - 1, fs.read(log, (count - 1) * MIB as u64, MIB).await)
    });
    assert!(read.as_ref().err() != Some(&Error::NoSpace), "the read fails");
    assert!(read.unwrap().to_bytes() == noise(last, MIB));
}

/// Another machine's append may be saved first, once there is room.
#[test]
fn no_read_on_a_full_cluster_shows_an_append_at_a_place_that_it_does_not_get() {
    let (world, ws) = cluster_with_disks(15, 5, 8 * MIB as u64);
    ws[1].save(Ino::ROOT, "ballast", noise(99, 8 * MIB));
    let ino = ws[0].save(Ino::ROOT, "log", Bytes::new());
    let [log, rival] = [0, 1].map(|node| ws[node].open(ino, Access::Write));
    let count = ws[0].write_beyond_room(&world, log, |_| Place::End);
    let (end, early) = ws[0].run(async move |fs| {
        let end = (count - 1) * MIB as u64;
        (end, fs.read(log, end, 5).await)
    });
    ws[1].run(async |fs| fs.rm(Ino::ROOT, b"ballast").await).unwrap();
    while ws[1].run(async move |fs| fs.put(rival, Place::End, Bytes::from("rival")).await).is_err() {
        world.run_for(Duration::from_millis(10));
    }
    let _or_it_is_saved_later = ws[1].run(async move |fs| fs.fsync(rival).await);
    world.run_for(Duration::from_secs(20));
    let late = ws[0].run(async move |fs| fs.read(log, end, 5).await).unwrap().to_bytes();
    if let Ok(early) = early {
        assert_eq!(early.to_bytes(), late);
    }
}

/// Found by the fuzzer: the next window was asked for from where that one ended, and so the plan began before the read.
#[test]
fn a_window_of_extents_that_ends_before_the_read_begins_is_passed_over() {
    let (world, ws) = cluster(1, 5);
    let contents = noise(1, MIB);
    let ino = ws[0].save(Ino::ROOT, "f", contents.clone());
    let manager = ws[0].node.view().map().shard(ino.shard()).unwrap().replicas[0].node;
    let reader = ws[1..].iter().find(|it| it.node.view().me() != manager).unwrap();

    // The file's one window ends at the greatest offset. It is cut short for the opening, and again for the read.
    let (lie_from, index) = (Rc::new(Cell::new(Some(0))), reader.computer.index());
    let next_lie = lie_from.clone();
    world.set_tamperer(move |_, to, message| {
        let Some(from) = next_lie.get().filter(|_| to == index) else { return };
        let sound = codec::encode(&(from..u64::MAX));
        if let Some(at) = message.head.windows(sound.len()).rposition(|bytes| bytes == sound) {
            let (before, after) = (&message.head[..at], &message.head[at + sound.len()..]);
            message.head = [before, &codec::encode(&(from..4096)), after].concat().into();
            next_lie.set(None);
        }
    });
    let handle = reader.open(ino, Access::Read);
    assert_eq!(lie_from.replace(Some(MIB as u64 / 2)), None);
    let read = reader.run(async move |fs| fs.read(handle, MIB as u64 / 2, 100).await);
    assert_eq!(lie_from.get(), None);
    assert_eq!(read.unwrap().to_bytes(), contents[MIB / 2..][..100]);
}
