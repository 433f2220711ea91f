//! Whose ends the writers of a slow file wait for.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_fs::Access;
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, manager_and_others, time_of};

const SWEEP_TIME: Duration = Duration::from_secs(20);
/// Far less than a lease.
const NO_WAIT: Duration = Duration::from_millis(500);

/// The second node of those that do not manage the file has its pages, and nobody's sweep is under way.
fn with_slow_file(seed: u64) -> (World, Vec<Workstation>, Ino) {
    let (world, ws) = cluster(seed, 9);
    let pack = ws[0].save(Ino::ROOT, "pack", "old".into());
    let render = manager_and_others(&ws, pack).1[1];
    map(render, pack);
    render.run(async move |fs| fs.mark_slow(pack, SWEEP_TIME).await).unwrap();
    world.run_for(SWEEP_TIME + LEASE_ENDS);
    (world, ws, pack)
}

fn map(ws: &Workstation, ino: Ino) {
    ws.fill(ino, ws.open(ino, Access::Read)).unwrap();
}

/// It is then on the roll, and holds nothing of the file.
fn look_beside(ws: &Workstation) {
    ws.run(async |fs| fs.lookup(Ino::ROOT, b"absent").await).unwrap();
}

fn stop(ws: &Workstation) {
    let node = ws.node.clone();
    ws.computer.run(async move { node.stop().await });
    ws.computer.pause();
}

#[test]
fn a_clean_stop_delays_no_writer() {
    let (world, ws, pack) = with_slow_file(1);
    let [writer, render, ..] = manager_and_others(&ws, pack).1[..] else { unreachable!() };
    stop(render);
    world.run_for(Duration::from_secs(2));
    assert!(time_of(&world, || _ = writer.open_emptied(pack)) < NO_WAIT);
}

#[test]
fn nor_does_that_of_the_files_manager() {
    let (world, ws, pack) = with_slow_file(2);
    let (manager, others) = manager_and_others(&ws, pack);
    stop(manager);
    world.run_for(Duration::from_secs(2));
    assert!(time_of(&world, || _ = others[0].open_emptied(pack)) < NO_WAIT);
}

#[test]
fn a_new_manager_waits_for_a_holder_that_its_predecessor_has_struck_off() {
    let (world, ws, pack) = with_slow_file(3);
    let (manager, others) = manager_and_others(&ws, pack);
    others[1].computer.pause();
    world.run_for(LEASE_ENDS);
    stop(manager);
    assert!(LEASE_ENDS + time_of(&world, || _ = others[0].open_emptied(pack)) > SWEEP_TIME);
}

/// Returns how long a save takes that begins as the render dies, if another machine dies half-way through its wait.
fn save_beside_second_death(prepare: impl FnOnce(&Workstation, Ino)) -> Duration {
    let (world, ws, pack) = with_slow_file(4);
    let [writer, render, .., other] = manager_and_others(&ws, pack).1[..] else { unreachable!() };
    render.computer.pause();
    let (began, fs) = (world.now(), writer.node.fs());
    let saved = writer.computer.spawn(async move { fs.open_emptied(pack).await.map(drop) });
    world.run_for(SWEEP_TIME / 2);
    prepare(other, pack);
    other.computer.pause();
    assert!(world.run_until(3 * SWEEP_TIME, || saved.is_ready()));
    assert_eq!(saved.take(), Some(Ok(())));
    world.now() - began
}

#[test]
fn the_death_of_a_machine_that_lacks_the_file_does_not_start_the_wait_again() {
    let time = save_beside_second_death(|other, _| look_beside(other));
    assert!((SWEEP_TIME..SWEEP_TIME + LEASE_ENDS).contains(&time), "{time:?}");
}

#[test]
fn one_that_has_mapped_the_file_during_the_wait_is_waited_for_too() {
    assert!(save_beside_second_death(map) > SWEEP_TIME / 2 + SWEEP_TIME);
}

/// Returns how long a save takes that begins once another machine's lease has ended.
fn save_after_death(prepare: impl FnOnce(&Workstation, Ino)) -> Duration {
    let (world, ws, pack) = with_slow_file(5);
    let [writer, .., other] = manager_and_others(&ws, pack).1[..] else { unreachable!() };
    prepare(other, pack);
    other.computer.pause();
    world.run_for(LEASE_ENDS);
    time_of(&world, || _ = writer.open_emptied(pack))
}

/// N700.
#[test]
fn no_save_waits_for_a_dead_machine_that_never_had_the_file() {
    assert!(save_after_death(|other, _| look_beside(other)) < NO_WAIT);
}

#[test]
fn a_holder_is_waited_for_after_its_tokens_have_left_the_table() {
    assert!(LEASE_ENDS + save_after_death(map) > SWEEP_TIME);
}
