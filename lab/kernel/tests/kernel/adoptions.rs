//! A node crashes while a file is open for writing, with all of its writes saved. The file must not be taken to lack any.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Program, Settings};
use larkfs_vfs::{AccessMode, RenameMode};
use larkfs_world::Computer;

use crate::cluster::{LEASE_ENDS, cluster_on, flags};
use crate::steps::{HERE, Scene, at_each_step, kill_node, start, start_as, start_node};

/// With all of its writes saved, and none of its pages in the kernel.
fn open_saved(scene @ &Scene { there, path, .. }: &Scene) -> Rc<File> {
    there.save(path, [1; 100]);
    Rc::new(scene.open(flags(AccessMode::ReadWrite)))
}

fn assert_is_whole(scene @ &Scene { world, here, there, path, .. }: &Scene, file: Rc<File>) {
    world.run_for(LEASE_ENDS);
    assert_eq!(scene.finish(start(here, async move { file.fsync().await })), Ok(()), "a later fsync");
    let moved = start_as(there, 0, async move |it| it.rename(path, "moved", RenameMode::Replace).await);
    assert_eq!(scene.finish(moved), Ok(()), "a rename elsewhere");
}

/// The file's manager goes as the node comes back, so the call and the node's first words race to the next one.
fn call_during_a_failover(call: impl AsyncFn(&Program, &File) -> bool + Copy + 'static) {
    for step in 0..16 {
        let settings = Settings { seed: step as u64, ..Settings::default() };
        let (world, stations) = cluster_on(settings, Computer::system);
        let (world, here, there) = (&world, &stations[HERE], &stations[0]);
        let (program, is_last) = (here.linux.program(0), Cell::default());
        let scene = &Scene { world, here, there, program, path: "file", step, is_last };
        let manager = there.node.view().map().shards[0].replicas[0].node;
        let file = open_saved(scene);
        here.on(&file, async |it| it.read(0, 100).await.unwrap());
        kill_node(scene);
        world.run_for(LEASE_ENDS);
        let managers = stations[..HERE].iter().filter(|it| it.node.view().me() == manager);
        managers.for_each(|it| world.isolate(&it.computer));
        let _node = start_node(scene);
        world.run_for(Duration::from_millis(30) * step as u32);
        let caller = file.clone();
        let called = start_as(here, 0, async move |it| call(&it, &caller).await);
        assert!(scene.finish(called), "the call has failed");
        world.heal();
        assert_is_whole(scene, file);
    }
}

#[test]
fn an_fsync_just_after_a_crash_reports_no_loss_of_saved_writes() {
    call_during_a_failover(async |_, file| file.fsync().await.is_ok())
}

#[test]
fn an_open_just_after_a_crash_makes_no_loss_of_saved_writes() {
    call_during_a_failover(async |it, _| it.open("file", flags(AccessMode::WriteOnly)).await.is_ok())
}

#[test]
fn a_crash_while_a_file_is_being_marked_leaves_it_whole() {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { world, here, step, .. }| {
        let file = open_saved(scene);
        let reader = file.clone();
        let read = start(here, async move { reader.read(0, 100).await });
        let time = Duration::from_micros(200) * step as u32;
        scene.is_last.set(world.run_until(time, || read.0.borrow().is_some()));
        kill_node(scene);
        node.set(Some(start_node(scene)));
        let _may_have_failed = scene.finish(read);
        assert_is_whole(scene, file);
    });
}

/// Returns what a rename elsewhere gives once the node has crashed twice. `between` runs under the second node.
fn rename_after_two_crashes(
    before: impl AsyncFnOnce(&File) + 'static,
    between: impl AsyncFnOnce(&File) + 'static,
) -> bool {
    let (world, stations) = cluster_on(Settings::default(), Computer::system);
    let (world, here, there) = (&world, &stations[HERE], &stations[0]);
    let (program, is_last) = (here.linux.program(0), Cell::default());
    let scene = &Scene { world, here, there, program, path: "file", step: 0, is_last };
    let file = open_saved(scene);
    here.on(&file, before);
    kill_node(scene);
    let _node = start_node(scene);
    world.run_for(LEASE_ENDS);
    here.on(&file, between);
    kill_node(scene);
    world.run_for(LEASE_ENDS);
    scene.finish(start_as(there, 0, async |it| it.rename("file", "moved", RenameMode::Replace).await)).is_ok()
}

#[test]
fn a_file_that_had_no_pages_is_not_marked_by_the_next_node() {
    assert!(rename_after_two_crashes(async |_| {}, async |_| {}));
}

#[test]
fn one_that_has_pages_under_either_node_is() {
    let read = async |file: &File| drop(file.read(0, 100).await.unwrap());
    assert!(!rename_after_two_crashes(read, async |_| {}), "read under the first");
    assert!(!rename_after_two_crashes(async |_| {}, read), "read under the second");
}
