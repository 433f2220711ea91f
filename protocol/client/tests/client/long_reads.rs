//! Reads that the kernel splits into several requests.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_client::{Access, Error, Place};

use crate::cluster::{cluster, cluster_with_disks, noise};

#[test]
fn all_parts_show_the_version_at_which_the_read_began() {
    const PART: usize = MIB - 77;
    let (_world, ws) = cluster(1, 5);
    let mut expected = noise(1, 3 * MIB).to_vec();
    let ino = ws[0].save(Ino::ROOT, "f", expected.clone().into());
    let (there, here) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Write));
    expected.resize(3 * MIB + 500, 0);
    let unsaved = [(PART - 100, noise(2, 300)), (3 * MIB + 100, noise(3, 400))];
    unsaved.iter().for_each(|(at, bytes)| expected[*at..][..bytes.len()].copy_from_slice(bytes));
    let read = ws[1].run(async move |fs| {
        for (at, bytes) in unsaved {
            fs.write(here, Place::At(at as u64), bytes).await.unwrap();
        }
        std::rc::Rc::new(fs.begin_long_read(here, 0..5 * MIB as u64).await.unwrap())
    });
    let mut found = Vec::new();
    for turn in 0..4 {
        let (read, offset) = (read.clone(), found.len() as u64);
        found.extend(ws[1].run(async move |fs| fs.read_part(&read, offset, PART).await).unwrap().to_bytes());
        for (node, handle) in [(0, there), (1, here)] {
            let new = noise(10 + turn, 4 * MIB);
            ws[node]
                .run(async move |fs| fs.write(handle, Place::At(0), new).await.and(fs.fsync(handle).await))
                .unwrap();
        }
    }
    assert!(found == expected);
}

/// The last part of a read that began half an hour before, since when the file has been written anew.
fn part_of_a_version_that_has_gone() -> Bytes {
    let (world, ws) = cluster(2, 5);
    let ino = ws[0].save(Ino::ROOT, "f", noise(1, 8 * MIB));
    let (writer, reader) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Read));
    let read = ws[1].run(async move |fs| fs.begin_long_read(reader, 0..8 * MIB as u64).await).unwrap();
    ws[0].run(async move |fs| {
        fs.write(writer, Place::At(0), noise(2, 8 * MIB)).await.and(fs.fsync(writer).await).unwrap()
    });
    world.run_for(Duration::from_secs(1800));
    ws[1].run(async move |fs| fs.read_part(&read, 7 * MIB as u64, MIB).await).unwrap().to_bytes()
}

#[larkfs_bugs::open(W12, "two versions")]
#[test]
fn a_read_whose_version_has_gone_shows_no_other() {
    let part = part_of_a_version_that_has_gone();
    assert!(part.is_empty() || part == noise(1, 8 * MIB).slice(7 * MIB..), "two versions");
}

#[test]
fn a_read_whose_version_has_gone_does_not_end_early() {
    let part = part_of_a_version_that_has_gone();
    assert!([1, 2].iter().any(|&version| part == noise(version, 8 * MIB).slice(7 * MIB..)));
}

/// Another node saves between the two parts of a read, in a file that has had `patches` small writes.
/// Returns the second part, and what the file had there when the read began.
fn second_part_after_a_save(patches: usize) -> (Bytes, Bytes) {
    let (_world, ws) = cluster(3, 5);
    let ino = ws[0].save(Ino::ROOT, "f", noise(1, 2 * MIB));
    let (writer, reader) = (ws[0].open(ino, Access::Write), ws[1].open(ino, Access::Read));
    ws[0].run(async move |fs| {
        for patch in 0..patches {
            fs.write(writer, Place::At((patch * (MIB / patches)) as u64), noise(2, 16)).await.unwrap();
        }
        fs.fsync(writer).await.unwrap();
    });
    let read = ws[1].run(async move |fs| fs.begin_long_read(reader, 0..2 * MIB as u64).await).unwrap();
    ws[0].run(async move |fs| {
        fs.write(writer, Place::At(MIB as u64), noise(3, MIB)).await.and(fs.fsync(writer).await).unwrap()
    });
    let part = ws[1].run(async move |fs| fs.read_part(&read, MIB as u64, MIB).await).unwrap();
    (part.to_bytes(), noise(1, 2 * MIB).slice(MIB..))
}

#[test]
fn a_read_of_thousands_of_pieces_shows_one_version() {
    let (found, expected) = second_part_after_a_save(3000);
    assert!(found == expected);
}

#[test]
fn one_of_more_pieces_than_a_plan_holds_does_not_end_early() {
    assert_eq!(second_part_after_a_save(6000).0.len(), MIB);
}

#[larkfs_bugs::open(W12, "two versions")]
#[test]
fn one_of_more_pieces_than_a_plan_holds_shows_one_version() {
    let (found, expected) = second_part_after_a_save(6000);
    assert!(found == expected, "two versions");
}

/// An append has no place in its file until it is saved.
#[larkfs_bugs::open(W12, "the read fails")]
#[test]
fn a_machine_can_read_its_own_unsaved_appends_on_a_full_cluster() {
    let (_world, ws) = cluster_with_disks(15, 5, 8 * MIB as u64);
    let log = ws[0].open(ws[0].save(Ino::ROOT, "log", Bytes::new()), Access::Write);
    let (last, read) = ws[0].run(async move |fs| {
        let mut count = 0;
        while fs.fsync(log).await.is_ok() {
            fs.write(log, Place::End, noise(count, MIB)).await.unwrap();
            count += 1;
        }
        assert!(fs.read(log, 0, MIB).await.unwrap().to_bytes() == noise(0, MIB));
        (count - 1, fs.read(log, (count - 1) * MIB as u64, MIB).await)
    });
    assert!(read.as_ref().err() != Some(&Error::NoSpace), "the read fails");
    assert!(read.unwrap().to_bytes() == noise(last, MIB));
}
