//! A manager is cut off together with its own client, whose lease lasts for two seconds more.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{Access, Client, Place};

use crate::cluster::{LEASE_ENDS, Workstation, cluster, manager_and_others, time_of};

const ROOT: Ino = Ino::ROOT;
/// Longer than an election, and shorter than a lease.
const NO_LEASE: Duration = Duration::from_secs(1);

/// The scene's bytes, and how many names the directory has.
async fn look(fs: Client) -> (Bytes, usize) {
    let scene = fs.lookup(ROOT, b"scene").await.unwrap().unwrap();
    let (handle, dir) = (fs.open(scene.ino, Access::Read).await.unwrap(), fs.opendir(ROOT).await.unwrap());
    let seen =
        (fs.read(handle, 0, 99).await.unwrap().to_bytes(), fs.readdir(dir, 0, 99).await.unwrap().len() - 2);
    fs.release(handle);
    fs.releasedir(dir);
    seen
}

fn change(artist: &Workstation, scene: Ino, way: usize) -> (Bytes, usize) {
    match way {
        0 => {
            artist.save(ROOT, "draft", "new".into());
            artist.rename("draft", "scene").unwrap();
        }
        1 => {
            let handle = artist.open(scene, Access::Write);
            artist.write(handle, Place::At(0), "new").and(artist.close(handle)).unwrap();
        }
        _ => {
            artist.save(ROOT, "notes", "".into());
            return ("old".into(), 2);
        }
    }
    ("new".into(), 1)
}

#[test]
fn a_change_waits_only_for_what_the_resident_has_used_and_it_sees_nothing_old() {
    for (way, has_looked) in (0..3).flat_map(|way| [(way, false), (way, true)]) {
        let (world, ws) = cluster(1, 8);
        let (resident, others) = manager_and_others(&ws, ROOT);
        let scene = others[0].save(ROOT, "scene", "old".into());
        if has_looked {
            resident.run(look);
        }
        world.isolate(&resident.computer);
        let mut expected = None;
        let time = time_of(&world, || expected = Some(change(others[0], scene, way)));
        let seen = resident.computer.spawn(look(resident.node.fs()));
        world.run_for(LEASE_ENDS);
        world.heal();
        world.run_for(LEASE_ENDS);
        assert_eq!((seen.take(), time > NO_LEASE), (expected, has_looked), "{way}, {time:?}");
    }
}

#[test]
fn a_directory_in_use_stays_disclaimed_beside_more_files_than_a_shard_remembers() {
    let (world, ws) = cluster(3, 8);
    let (resident, others) = manager_and_others(&ws, ROOT);
    (0..4500).for_each(|frame| _ = others[0].save(ROOT, &format!("frame{frame}"), "".into()));
    world.isolate(&resident.computer);
    assert!(time_of(&world, || _ = others[0].save(ROOT, "last", "".into())) < NO_LEASE);
}

#[test]
fn one_look_by_the_resident_counts_only_until_the_next_save() {
    let (world, ws) = cluster(1, 8);
    let (resident, others) = manager_and_others(&ws, ROOT);
    let scene = others[0].save(ROOT, "scene", "old".into());
    resident.run(look);
    change(others[0], scene, 0);
    world.isolate(&resident.computer);
    assert!(time_of(&world, || _ = change(others[0], scene, 0)) < NO_LEASE);
}

#[test]
fn a_file_that_the_resident_keeps_reading_soon_costs_it_no_more_entries() {
    let (_world, ws) = cluster(1, 8);
    let (resident, others) = manager_and_others(&ws, ROOT);
    let scene = others[0].save(ROOT, "scene", "old".into());
    for _ in 0..100 {
        change(others[0], scene, 1);
        assert_eq!(resident.contents(scene), "new");
    }
    assert!(resident.count("manager_resident_confirmations") < 20);
}

#[test]
fn a_large_directory_is_disclaimed_although_a_third_node_holds_its_names() {
    let (world, ws) = cluster(1, 8);
    let (resident, others) = manager_and_others(&ws, ROOT);
    (0..300).for_each(|frame| _ = resident.save(ROOT, &format!("frame{frame}"), "".into()));
    // With its lease go its tokens.
    world.isolate(&resident.computer);
    world.run_for(LEASE_ENDS);
    world.heal();
    world.run_for(LEASE_ENDS * 10);
    others[1].run(async |fs| {
        for frame in 0..300 {
            fs.lookup(ROOT, format!("frame{frame}").as_bytes()).await.unwrap();
        }
    });
    resident.run(async |fs| fs.lookup(ROOT, b"frame0").await.unwrap());
    others[0].save(ROOT, "first", "".into());
    world.isolate(&resident.computer);
    assert!(time_of(&world, || _ = others[0].save(ROOT, "second", "".into())) < NO_LEASE);
}

#[test]
fn the_residents_own_saves_beside_others_seldom_cost_an_entry_more() {
    let (world, ws) = cluster(1, 8);
    let (resident, others) = manager_and_others(&ws, ROOT);
    for turn in 0..10 {
        others[0].save(ROOT, &format!("theirs{turn}"), "".into());
        resident.save(ROOT, &format!("mine{turn}"), "".into());
        world.run_for(NO_LEASE * 2);
    }
    assert!(resident.count("manager_resident_confirmations") < 5);
}
