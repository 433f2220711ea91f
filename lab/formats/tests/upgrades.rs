//! The disks that each release has left open whole under this one. `examples/record` says what they hold.

#[path = "../examples/record/studio.rs"]
mod studio;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use larkfs_base::{Ino, Level, codec};
use larkfs_fs::{Access, Client, Kind, Lock, LockFamily, LockOwner, SetAttr};
use larkfs_node::Verdict;
use larkfs_replica::{Batch, OldStorage, RaftGroup};
use larkfs_upgrade::{UpgradeError, upgrade};
use larkfs_world::{Computer, World};
use studio::*;

const FORMATS: [u8; 6] = [1, 3, 4, 6, 7, 8];

fn recorded<T: serde::de::DeserializeOwned>(name: &str) -> T {
    codec::decode(&larkfs_formats::recording(name)).unwrap()
}

fn recording(format: u8, ending: &str) -> Recording {
    recorded(&format!("cluster-{format}-{ending}"))
}

fn computers_with(world: &World, disks: &[Files]) -> Vec<Computer> {
    let computers = world.add_computers(disks.len());
    for (computer, files) in computers.iter().zip(disks) {
        let disk = computer.disk().mount();
        for (name, bytes) in files {
            let file = disk.open(name).unwrap();
            file.write_at(0, &[bytes]).and_then(|()| file.sync()).unwrap();
        }
        disk.sync_names().unwrap();
    }
    computers
}

fn boot(world: &World, computers: &[Computer]) -> Vec<larkfs_node::Node> {
    computers.iter().for_each(|computer| upgrade(&*computer.disk().mount()).unwrap());
    start(world, computers)
}

/// Every row, and every entry that is not applied.
fn metadata_of(computer: &Computer) -> Vec<(RaftGroup, Batch)> {
    let all = RefCell::new(Vec::new());
    let storage = OldStorage::read(&*computer.disk().mount()).unwrap().unwrap();
    storage
        .rehearse(&|group, batch, _| {
            all.borrow_mut().push((group, batch));
            Ok(Batch::default())
        })
        .unwrap();
    all.take()
}

/// Deleting everything goes through all counts of links, pieces and live bytes.
async fn empty(fs: &Client, dir: Ino) {
    for (name, ino) in list(fs, dir).await {
        if fs.getattr(ino).await.unwrap().kind == Kind::Directory {
            Box::pin(empty(fs, ino)).await;
            fs.rmdir(dir, name.as_bytes(), None).await.unwrap();
        } else {
            fs.unlink(dir, name.as_bytes()).await.unwrap();
        }
    }
}

async fn check_what_was_changing(fs: &Client) {
    let unsettled = async |name: &str| find(fs, Ino::ROOT, &format!("{UNSETTLED}{name}")).await;
    let mut balls = Vec::new();
    for court in [unsettled("court-1").await, unsettled("court-2").await] {
        for (name, ino) in list(fs, court).await {
            let attr = fs.getattr(ino).await.unwrap();
            assert!(attr.kind == Kind::File || attr.parent == court, "{name} has half moved");
            balls.push(name.parse::<usize>().unwrap());
        }
    }
    balls.sort();
    assert_eq!(balls, Vec::from_iter(0..BALLS));
    let sieve = unsettled("sieve").await;
    fs.setattr(sieve, SetAttr { size: Some(4000), ..SetAttr::default() }).await.unwrap();
    assert!(
        read(fs, sieve).await.unwrap() == [&b"x\0x"[..], &[0; 3997]].concat(),
        "truncated bytes are back"
    );
    let handle = fs.open(unsettled("locked").await, Access::Write).await.unwrap();
    let owner = LockOwner { family: LockFamily::Fcntl, id: 2 };
    fs.lock(handle, Lock { owner, range: 0..10, exclusive: true, pid: 8 }, true).await.unwrap();
    fs.release(handle);
}

/// Nobody asks for it again, so it is the recorded reversion that finishes it.
async fn check_what_was_being_restored(fs: &Client) {
    let restored = read(fs, find(fs, Ino::ROOT, &format!("{UNSETTLED}restored")).await).await.unwrap();
    assert!(restored == vec![&b"x"[..]; SIEVE_EXTENTS].join(&0), "it has {} bytes", restored.len());
}

async fn check_history(node: larkfs_node::Node) {
    let (history, dir) = (node.history(), find(&node.fs(), Ino::ROOT, MONDAY).await);
    let snapshot = history.catalog().await.unwrap().find(MONDAY).unwrap();
    for size in MONDAYS_SIZES {
        let entries = history.list(snapshot, dir).await.unwrap();
        let (_, entry) =
            entries.iter().find(|(name, _)| name.as_bytes() == size.to_string().as_bytes()).unwrap();
        assert!(history.read(snapshot, entry.ino, 0..size as u64).await.unwrap() == contents(size));
    }
    assert!(node.view().map().quotas.contains_key(&dir));
}

fn opens_whole(format: u8, ending: &'static str) {
    let (world, (description, disks)) = (World::new(1), recording(format, ending));
    assert!(description.len() > 20);
    let computers = computers_with(&world, &disks);
    assert!(disks.iter().all(|files| files["identity"][12] == format));
    let assert_whole = |computer: &Computer, node: &larkfs_node::Node| {
        let fs = node.fs();
        assert_eq!(computer.run(async move { describe(&fs).await }), description);
    };
    // Two are away, so this is read through the recorded parity.
    let mut nodes = boot(&world, &computers[..3]);
    assert_whole(&computers[1], &nodes[1]);
    let fs = nodes[2].fs();
    let new_file = computers[2].run(async move {
        if ending == "cut" {
            check_what_was_changing(&fs).await;
        }
        save(&fs, Ino::ROOT, &format!("{UNSETTLED}later"), contents(50_000)).await
    });
    nodes.extend(boot(&world, &computers[3..]));
    let has_damaged_file = ending == "stopped";
    wait_for(if has_damaged_file { Verdict::Lost } else { Verdict::Ok }, &computers[4], &nodes[4]);
    world.run_for(Duration::from_secs(30));
    computers[..2].iter().for_each(Computer::kill);
    assert_whole(&computers[4], &nodes[4]);
    if format >= 6 {
        computers[3].run(check_history(nodes[3].clone()));
    }
    assert_eq!(nodes[3].view().map().catalog.reserve_percent() == RESERVE_PERCENT, format >= 8);
    let fs = nodes[3].fs();
    computers[3].run(async move {
        if format >= 8 && ending == "cut" {
            check_what_was_being_restored(&fs).await;
        }
        assert!(read(&fs, new_file).await.unwrap() == contents(50_000));
        empty(&fs, Ino::ROOT).await;
    });
    world.run_for(Duration::from_secs(700));
    assert!(computers[2..].iter().all(Computer::is_running));
}

#[test]
fn a_cluster_of_7234451_opens_whole() {
    ["stopped", "cut"].into_iter().for_each(|ending| opens_whole(1, ending));
}

#[test]
fn a_cluster_of_d214d2e_opens_whole() {
    ["stopped", "cut"].into_iter().for_each(|ending| opens_whole(3, ending));
}

#[test]
fn a_cluster_of_ea180212_opens_whole() {
    ["stopped", "cut"].into_iter().for_each(|ending| opens_whole(4, ending));
}

#[test]
fn a_cluster_of_release_0_2_opens_whole() {
    ["stopped", "cut"].into_iter().for_each(|ending| opens_whole(6, ending));
}

#[test]
fn a_cluster_of_0b44131a_opens_whole() {
    ["stopped", "cut"].into_iter().for_each(|ending| opens_whole(7, ending));
}

#[test]
fn a_cluster_of_40c8c4e3_opens_whole() {
    ["stopped", "cut"].into_iter().for_each(|ending| opens_whole(8, ending));
}

/// That program takes a directory only with its own level and fingerprint, which are these four bytes of the identity.
fn keeps_its_format_until_the_level_rises(level: u8) {
    let (world, (_, disks)) = (World::new(1), recording(level, "stopped"));
    let computers = computers_with(&world, &disks);
    let format = |files: &Files| files["identity"][12..16].to_vec();
    let formats =
        |computers: &[Computer]| BTreeSet::from_iter(computers.iter().map(|it| format(&files_of(it))));
    let _nodes = boot(&world, &computers[..4]);
    world.run_for(Duration::from_secs(60));
    assert_eq!(formats(&computers), [format(&disks[0])].into());
    let _last = boot(&world, &computers[4..]);
    world.run_for(Duration::from_secs(60));
    assert_eq!(formats(&computers), [vec![Level::NEWEST.0, 0, 0, 0]].into());
}

#[test]
fn a_directory_keeps_the_format_of_0b44131a_until_the_level_rises() {
    keeps_its_format_until_the_level_rises(7);
}

#[test]
fn a_directory_keeps_the_format_of_40c8c4e3_until_the_level_rises() {
    keeps_its_format_until_the_level_rises(8);
}

fn recorded_shard_keys(format: u8) -> BTreeSet<Vec<u8>> {
    let mut keys = BTreeSet::new();
    for ending in ["stopped", "cut"] {
        let world = World::new(1);
        let computers = computers_with(&world, &recording(format, ending).1);
        for (group, batch) in computers.iter().flat_map(metadata_of) {
            let rows = batch.iter().filter(|(_, value)| group != RaftGroup::Council && value.is_some());
            keys.extend(rows.map(|(key, _)| key.to_vec()));
        }
    }
    keys
}

#[test]
fn the_recordings_hold_every_kind_of_record_that_a_shard_had() {
    let latest = String::from_iter(larkfs_shard::record_kinds().iter().map(|&(tag, _)| char::from(tag)));
    for (format, added_later) in [(1, "uUwNWmM"), (3, "NWmM"), (4, "")] {
        let mut missing = BTreeSet::from_iter(latest.chars().filter(|&tag| !added_later.contains(tag)));
        // The recorder has not yet made the disks crowded enough for an open list to be saved.
        missing.remove(&'w');
        for key in recorded_shard_keys(format) {
            missing.remove(&char::from(key[0]));
        }
        assert_eq!(missing, BTreeSet::new(), "format {format}");
    }
}

/// They are a reversion, the resident, and a disclaimer. A quiet time takes a kernel with mapped pages, which the recorder lacks.
#[test]
fn the_recordings_hold_the_kinds_of_record_that_level_8_has_added() {
    let keys = recorded_shard_keys(8);
    for start in ["v", "@o", "@d"] {
        assert!(keys.iter().any(|key| key.starts_with(start.as_bytes())), "{start}");
    }
}

#[test]
fn a_power_cut_at_any_point_of_a_conversion_loses_nothing() {
    for format in [1, 3] {
        let mut files = recording(format, "cut").1.remove(0);
        files.remove("fragments");
        let outcome = |computer: &Computer| (files_of(computer)["identity"].clone(), metadata_of(computer));
        let world = World::new(0);
        let undisturbed = computers_with(&world, std::slice::from_ref(&files)).remove(0);
        upgrade(&*undisturbed.disk().mount()).unwrap();
        let expected = outcome(&undisturbed);
        for changes in 0.. {
            let world = World::new(changes.into());
            let computer = computers_with(&world, std::slice::from_ref(&files)).remove(0);
            computer.disk().lose_power_after(changes);
            if upgrade(&*computer.disk().mount()).is_ok() {
                assert!(changes > 10);
                break;
            }
            let left = files_of(&computer);
            let is_as_it_was = files.iter().all(|(name, bytes)| left.get(name) == Some(bytes));
            assert!(is_as_it_was || left["identity"] == expected.0, "neither release's, after {changes}");
            upgrade(&*computer.disk().mount()).unwrap();
            assert!(outcome(&computer) == expected, "format {format}, after {changes} changes");
            assert!(files_of(&computer).keys().eq(files.keys()));
        }
    }
}

#[test]
fn a_disk_without_room_for_a_conversion_is_left_as_it_was() {
    let (world, disks) = (World::new(1), recording(3, "stopped").1);
    let computer = computers_with(&world, &disks[..1]).remove(0);
    computer.disk().set_capacity(computer.disk().used_bytes() + 20_000);
    assert!(matches!(upgrade(&*computer.disk().mount()), Err(UpgradeError::Disk(_))));
    assert!(files_of(&computer) == disks[0]);
}

#[test]
fn a_node_whose_old_metadata_is_damaged_gets_it_from_the_others() {
    for format in FORMATS {
        let (world, (description, disks)) = (World::new(1), recording(format, "cut"));
        let computers = computers_with(&world, &disks);
        computers[4].disk().truncate("raft.db", 20_000);
        let nodes = boot(&world, &computers);
        wait_for(Verdict::Ok, &computers[4], &nodes[4]);
        computers[..2].iter().for_each(Computer::kill);
        let fs = nodes[4].fs();
        assert_eq!(computers[4].run(async move { describe(&fs).await }), description);
    }
}

/// These are the first and the last build that used the number 4 for another layout.
#[test]
fn the_layouts_of_unreleased_builds_are_refused_and_left_untouched() {
    for commit in ["e8cc530a", "eb110ed5"] {
        let (world, disks) = (World::new(1), recorded::<Vec<Files>>(&format!("unreleased-{commit}")));
        for (computer, files) in computers_with(&world, &disks).iter().zip(&disks) {
            let outcome = upgrade(&*computer.disk().mount());
            assert!(matches!(outcome, Err(UpgradeError::OtherLayout(..))), "{commit}: {outcome:?}");
            assert!(files_of(computer) == *files, "the disk was changed");
        }
    }
}
