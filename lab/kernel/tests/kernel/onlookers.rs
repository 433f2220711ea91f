//! K49. A machine goes silent that has had little to do with an artist's scene.

use std::time::Duration;

use larkfs_kernel::Program;
use larkfs_vfs::{OpenFlags, RenameMode};

use crate::cluster::{LEASE_ENDS, Workstation, cluster};

const SAVE_GAP: Duration = Duration::from_secs(45);

fn save(artist: &Workstation, version: &str) {
    artist.save("shot/draft", version);
    artist.run(async |it| it.rename("shot/draft", "shot/scene", RenameMode::Replace).await.unwrap());
}

fn save_in_place(artist: &Workstation, version: &str) {
    artist.save("shot/scene", version);
}

async fn browse(program: Program) {
    for name in program.list("shot").await.unwrap().iter().filter(|it| !it.starts_with('.')) {
        program.stat(&format!("shot/{name}")).await.unwrap();
    }
}

async fn read(program: Program) -> Vec<u8> {
    let file = program.open("shot/scene", OpenFlags::default()).await.unwrap();
    let bytes = file.read(0, 99).await.unwrap();
    file.close().await.map(|()| bytes).unwrap()
}

/// How long the save after the silence takes. The silent machine must not see the older scene once it has returned.
fn time_of_save(
    save: fn(&Workstation, &str),
    has_victim_made_directory: bool,
    look: impl Fn(&Workstation),
) -> Duration {
    let (world, [.., artist, victim]) = cluster();
    (if has_victim_made_directory { &victim } else { &artist })
        .run(async |it| it.mkdir("shot").await.unwrap());
    for version in ["one", "two", "three"] {
        save(&artist, version);
        for pause in [SAVE_GAP, Duration::from_millis(100)] {
            look(&victim);
            world.run_for(pause);
        }
    }
    world.isolate(&victim.computer);
    let began = world.now();
    save(&artist, "four");
    let time = world.now() - began;
    let seen = victim.computer.spawn(read(victim.linux.program(0)));
    world.run_for(LEASE_ENDS);
    world.heal();
    world.run_for(LEASE_ENDS);
    assert_eq!(seen.take().map(String::from_utf8), Some(Ok("four".into())));
    time
}

#[test]
fn a_save_does_not_wait_for_a_machine_that_had_listed_its_directory() {
    assert!(time_of_save(save, false, |it| it.run(browse)) < Duration::from_millis(100));
}

#[test]
fn nor_does_a_save_in_place() {
    assert!(time_of_save(save_in_place, false, |it| it.run(browse)) < Duration::from_millis(100));
}

#[test]
fn nor_for_one_that_had_read_the_scene() {
    assert!(time_of_save(save, false, |it| drop(it.run(read))) < Duration::from_millis(100));
}

#[test]
fn nor_for_the_lease_of_one_that_had_managed_the_directory() {
    assert!(time_of_save(save, true, |_| ()) < Duration::from_secs(1));
    assert!(time_of_save(save, true, |it| it.run(browse)) < Duration::from_secs(1));
}

#[test]
fn nor_for_a_lister_just_after_the_directory_has_changed_managers() {
    let (world, [.., maker, artist, victim]) = cluster();
    maker.run(async |it| it.mkdir("shot").await.unwrap());
    world.isolate(&maker.computer);
    for version in ["one", "two", "three"] {
        save(&artist, version);
        victim.run(browse);
        world.run_for(LEASE_ENDS);
    }
    world.heal();
    world.run_for(SAVE_GAP);
    victim.run(browse);
    world.isolate(&victim.computer);
    let began = world.now();
    save(&artist, "four");
    assert!(world.now() - began < Duration::from_millis(100));
}

#[test]
fn nor_for_one_that_had_just_walked_through_the_directory() {
    let (world, [.., walker, artist, browser]) = cluster();
    artist.run(async |it| it.mkdir("shot").await.unwrap());
    for version in ["one", "two", "three"] {
        save(&artist, version);
        browser.run(browse);
        world.run_for(SAVE_GAP);
    }
    walker.run(read);
    world.run_for(Duration::from_millis(100));
    world.isolate(&walker.computer);
    let began = world.now();
    save(&artist, "four");
    assert!(world.now() - began < Duration::from_millis(100));
}
