//! Nodes that keep looking at a directory in which another saves.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_world::World;

use crate::cluster::{Workstation, cluster, manager_and_others, time_of};

const ROOT: Ino = Ino::ROOT;
const SAVE_GAP: Duration = Duration::from_secs(60);
/// Far less than a lease.
const NO_WAIT: Duration = Duration::from_millis(100);

fn save(artist: &Workstation, version: &'static str) {
    artist.save(ROOT, "draft", version.into());
    artist.rename("draft", "scene").unwrap();
}

fn find(ws: &Workstation) -> Ino {
    ws.run(async move |fs| fs.getattr(ROOT).await.and(fs.lookup(ROOT, b"scene").await)).unwrap().unwrap().ino
}

fn browse(ws: &Workstation, _: &str) {
    ws.run(async move |fs| fs.readdir(fs.opendir(ROOT).await.unwrap(), 0, 10).await).unwrap();
    find(ws);
}

fn read(ws: &Workstation, version: &str) {
    assert_eq!(ws.contents(find(ws)), version.as_bytes());
}

fn save_while_watched(world: &World, artist: &Workstation, look: impl Fn(&str)) {
    for version in ["one", "two", "three"] {
        save(artist, version);
        look(version);
        world.run_for(SAVE_GAP);
        look(version);
        world.run_for(NO_WAIT);
    }
}

#[test]
fn a_save_waits_for_no_dead_node_that_had_listed_its_directory_or_read_the_scene() {
    for look in [browse, read] {
        let (world, ws) = cluster(1, 8);
        let [artist, onlooker, ..] = manager_and_others(&ws, ROOT).1[..] else { unreachable!() };
        save_while_watched(&world, artist, |version| look(onlooker, version));
        onlooker.computer.lose_power();
        assert!(time_of(&world, || save(artist, "four")) < NO_WAIT);
    }
}

#[test]
fn a_node_that_looks_without_a_break_soon_needs_no_calls_and_still_sees_the_next_save() {
    let (world, ws) = cluster(2, 8);
    let [artist, onlooker, ..] = manager_and_others(&ws, ROOT).1[..] else { unreachable!() };
    save_while_watched(&world, artist, |version| read(onlooker, version));
    (0..100).for_each(|_| read(onlooker, "three"));
    let calls = onlooker.calls();
    read(onlooker, "three");
    assert_eq!(onlooker.calls(), calls);
    save(artist, "four");
    read(onlooker, "four");
}
