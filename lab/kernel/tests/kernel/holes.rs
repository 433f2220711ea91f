//! Calls that clear pages after their answer, and that stand still for longer than any wait for them used to last.

use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{NodeState, Settings};
use larkfs_vfs::{AccessMode, AllocateMode, AttrChange};

use crate::cluster::{cluster, cluster_with, flags};
use crate::steps::{PAGE, Scene, WHILE, at_each_step, start, start_as};

const ZEROING: AllocateMode = AllocateMode { zero: true, keep_size: false };

#[test]
fn a_store_into_a_hole_that_stat_has_shown_is_kept() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; PAGE]);
        let file = scene.open(flags(AccessMode::ReadWrite));
        let mapper = here.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap());
        let hole = PAGE as u64..4 * PAGE as u64;
        let (stop, zeroed) = scene.stop(async move |_| file.allocate(hole, ZEROING).await.map(|()| file));
        let host = here.computer.system();
        let stored = start(here, async move {
            while mapper.stat().await.unwrap().size == PAGE as u64 {
                host.sleep(Duration::from_millis(10)).await;
            }
            mapper.store(2 * PAGE as u64, &[2]).await.map(|()| mapper).unwrap()
        });
        world.run_for(WHILE);
        drop(stop);
        let _file = scene.finish(zeroed).unwrap();
        scene.finish(start(here, scene.finish(stored).close())).unwrap();
        assert_eq!(there.on(&there.open(path), async |it| it.read(2 * PAGE as u64, 1).await.unwrap()), [2]);
    });
}

/// It has the inode's lock before the errand that would tell the node of the hole's end.
#[test]
fn a_seek_to_the_end_waits_for_no_hole() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; PAGE]);
        let (file, reader) = (Rc::new(scene.open(flags(AccessMode::ReadWrite))), here.open(path));
        let (stop, zeroed) = scene.stop(async move |_| file.allocate(0..2 * PAGE as u64, ZEROING).await);
        let end = start_as(here, 0, async move |_| reader.end().await.unwrap());
        world.run_for(Duration::from_millis(10));
        drop(stop);
        assert_eq!((scene.finish(zeroed), scene.finish(end)), (Ok(()), 2 * PAGE as u64));
    });
}

/// Its caller would clear the rest of that page, which a pipe may have.
#[test]
fn a_truncation_waits_for_the_drop_of_its_last_page() {
    let (world, [here, ..]) = cluster();
    here.save("scene", [1; 300]);
    let sender = here.open("scene");
    here.on(&sender, async |it| it.send(0, 300).await.unwrap());
    here.linux.delay_drops(WHILE);
    let (began, change) = (world.now(), AttrChange { size: Some(100), ..AttrChange::default() });
    here.run(async move |it| it.set_attr("scene", change).await.unwrap());
    assert!(world.now() - began >= WHILE, "it has returned first");
}

/// Its file has a dirty page, which can go only once it has been answered.
#[test]
fn a_lengthening_across_a_lapse_clears_no_other_machines_save() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 9 * PAGE + 100]);
        let (file, reader) = (Rc::new(scene.open(flags(AccessMode::ReadWrite))), here.open(path));
        here.on(&file, async |it| it.store(0, &[3]).await.unwrap());
        let (stop, lengthened) = scene.stop(async move |_| file.truncate(12 * PAGE as u64).await);
        here.linux.set_node_state(NodeState::Paused);
        here.computer.pause();
        scene.finish(scene.write_there(9 * PAGE + 100, vec![2; 100]));
        here.computer.resume();
        here.linux.set_node_state(NodeState::Running);
        let seen = start(here, async move { reader.read(9 * PAGE as u64 + 100, 100).await.unwrap() });
        world.run_for(Duration::from_millis(100));
        drop(stop);
        let _may_have_been_refused = scene.finish(lengthened);
        assert_eq!(scene.finish(seen), [2; 100]);
        let saved =
            there.on(&there.open(path), async |it| it.read(9 * PAGE as u64 + 100, 100).await.unwrap());
        assert_eq!(saved, [2; 100]);
    });
}

/// The other machine writes as soon as it sees the new size, which can be before the caller has its answer.
#[test]
fn a_lengthening_beside_a_dirty_last_page_clears_no_save_that_follows_it() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 100]);
        let file = Rc::new(scene.open(flags(AccessMode::ReadWrite)));
        let mapper = here.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap());
        let (mapper, host) = (Rc::new(mapper), there.computer.system());
        here.on(&mapper, async |it| it.store(0, &[3]).await.unwrap());
        let saved = start_as(there, 0, async move |it| {
            let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
            while file.stat().await.unwrap().size == 100 {
                host.sleep(Duration::from_micros(100)).await;
            }
            file.write(100, vec![2; 100]).await.unwrap();
            file.close().await.unwrap()
        });
        let (stop, lengthened) = scene.stop(async move |_| file.truncate(200).await);
        scene.returns(&saved);
        let storer = mapper.clone();
        let stored = start(here, async move { storer.store(1, &[3]).await });
        world.run_for(Duration::from_millis(100));
        drop(stop);
        scene.finish(lengthened).unwrap();
        scene.finish(stored).unwrap();
        scene.finish(saved);
        assert_eq!(here.on(&mapper, async |it| it.load(100, 100).await.unwrap()), [2; 100]);
        here.on(&mapper, async |it| it.store(2, &[3]).await.unwrap());
        let seen = there.on(&there.open(path), async |it| it.read(100, 100).await.unwrap());
        assert_eq!(seen, [2; 100]);
    });
}

/// A program sees the start of a hole, and stores there while its caller is held up. Returns what the file then has, unless that fails.
fn store_into_cleared_end(is_recent: bool, stored: &'static [u8]) -> Option<Vec<u8>> {
    const START: usize = PAGE - 4;
    let (world, [here, there, ..]) = cluster_with(Settings { is_recent, ..Settings::default() });
    there.save("file", [7; 3 * PAGE]);
    let open = || Rc::new(here.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap()));
    let (mapper, puncher, stop) = (open(), open(), here.linux.stop_clearers());
    let punched = start(&here, async move { puncher.allocate(START as u64..2 * PAGE as u64, ZEROING).await });
    assert!(world.run_until(WHILE, || stop.is_reached()));
    here.on(&mapper, async move |it| {
        assert_eq!(it.load(START as u64, 4).await.unwrap(), [0; 4]);
        it.store(START as u64, stored).await.unwrap();
        it.unmap().await
    });
    world.run_for(Duration::from_millis(100));
    drop(stop);
    assert!(world.run_until(WHILE, || punched.0.borrow().is_some()));
    here.on(&mapper, async |it| it.fsync().await).ok()?;
    Some(there.on(&there.open("file"), async |it| it.read(START as u64, 4).await.unwrap()))
}

#[test]
fn new_bytes_can_be_stored_into_a_hole_whose_caller_is_held_up() {
    for is_recent in [false, true] {
        assert_eq!(store_into_cleared_end(is_recent, &[1, 2]), Some(vec![1, 2, 0, 0]));
    }
}

#[larkfs_bugs::open(L33, "the stores are lost")]
#[test]
fn an_old_byte_among_them_is_not_lost_in_silence() {
    for is_recent in [false, true] {
        assert!(
            store_into_cleared_end(is_recent, &[7]).is_none_or(|it| it == [7, 0, 0, 0]),
            "the stores are lost"
        );
        assert!(
            store_into_cleared_end(is_recent, &[1, 7, 2, 3]).is_none_or(|it| it == [1, 7, 2, 3]),
            "the stores are lost"
        );
    }
}

#[larkfs_bugs::open(L33, "the stores are lost")]
#[test]
fn nor_are_all_of_the_old_bytes() {
    assert!(store_into_cleared_end(true, &[7; 4]).is_none_or(|it| it == [7; 4]), "the stores are lost");
}
