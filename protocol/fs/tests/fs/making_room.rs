//! On a full cluster, the room of a file that has just been deleted or emptied serves the next save.

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Error, Handle, Place, Result};
use larkfs_world::World;

use crate::cluster::{Shorthand, Workstation, cluster_with_disks, noise};

const SCENE_MIB: u64 = 12;

/// Node 0 has just been refused room. Returns a scene that was saved before that, and a handle on an empty file.
fn full_cluster() -> (World, Vec<Workstation>, Ino, Handle) {
    let (world, ws) = cluster_with_disks(15, 5, 24 * MIB as u64);
    let scene = ws[0].save(Ino::ROOT, "scene", noise(0, SCENE_MIB as usize * MIB));
    let [filler, empty] =
        ["filler", "empty"].map(|name| ws[0].open(ws[0].save(Ino::ROOT, name, Bytes::new()), Access::Write));
    while save(&ws[0], filler, 1).is_ok() {}
    ws[0].run(async move |fs| fs.release(filler));
    assert_eq!(save(&ws[0], empty, 1), Err(Error::NoSpace));
    (world, ws, scene, empty)
}

fn save(ws: &Workstation, handle: Handle, mib: u64) -> Result<()> {
    ws.run(async move |fs| {
        for _ in 0..mib {
            fs.put(handle, Place::End, noise(1, MIB)).await?;
        }
        fs.flush(handle, None).await
    })
}

#[test]
fn a_save_straight_after_a_delete_gets_its_room() {
    let (_world, ws, _, empty) = full_cluster();
    ws[0].run(async |fs| fs.rm(Ino::ROOT, b"scene").await).unwrap();
    assert_eq!(save(&ws[0], empty, SCENE_MIB / 2), Ok(()));
}

#[test]
fn so_do_writes_that_had_found_none() {
    let (_world, ws, ..) = full_cluster();
    let ino = ws[0].run(async |fs| fs.lookup(Ino::ROOT, b"filler").await).unwrap().unwrap().ino;
    let mapped = ws[0].open(ino, Access::ReadWrite);
    ws[0].run(async move |fs| fs.write_stores(ino, 0, None, noise(2, 4 * MIB)).await).unwrap();
    assert_eq!(save(&ws[0], mapped, 0), Err(Error::NoSpace));
    ws[0].run(async |fs| fs.rm(Ino::ROOT, b"scene").await).unwrap();
    assert_eq!(save(&ws[0], mapped, 1), Ok(()));
}

#[larkfs_bugs::open(B20, "left: Err(NoSpace)")]
#[test]
fn so_it_does_if_another_node_has_deleted() {
    let (_world, ws, _, empty) = full_cluster();
    ws[1].run(async |fs| fs.rm(Ino::ROOT, b"scene").await).unwrap();
    assert_eq!(save(&ws[0], empty, SCENE_MIB / 2), Ok(()));
}

#[test]
fn a_save_in_place_gets_the_room_of_the_old_version() {
    let (_world, ws, scene, _) = full_cluster();
    assert_eq!(save(&ws[0], ws[0].open_emptied(scene), SCENE_MIB / 2), Ok(()));
}

#[larkfs_bugs::limit(K6, "both versions have gone")]
#[test]
fn so_it_does_if_another_node_wants_that_room_too() {
    let (_world, ws, scene, _) = full_cluster();
    let handle = ws[0].open_emptied(scene);
    let render = ws[1].open(ws[1].save(Ino::ROOT, "render", Bytes::new()), Access::Write);
    while save(&ws[1], render, 1).is_ok() {}
    assert_eq!(save(&ws[0], handle, SCENE_MIB / 2), Ok(()), "both versions have gone");
}
