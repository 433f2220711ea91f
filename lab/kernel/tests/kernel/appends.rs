//! Appends that stand still at each of their steps, or that other calls follow.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Bytes;
use larkfs_vfs::{AccessMode, AttrChange, OpenFlags};

use crate::cluster::{ARTIST, cluster, flags};
use crate::steps::{PAGE, Running, Scene, WHILE, at_each_step, start, start_as};

fn log() -> OpenFlags {
    OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }
}

fn append_there(&Scene { there, path, .. }: &Scene, bytes: Vec<u8>) -> Running<()> {
    start_as(there, 0, async move |it| {
        let log = it.open(path, log()).await.unwrap();
        log.write(0, bytes).await.and(log.close().await).unwrap()
    })
}

/// The node's own `fchownat` has had the inode's lock before that append.
#[test]
fn a_stalled_direct_append_holds_up_no_other_machines() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, "");
        let file = Rc::new(scene.open(log()));
        here.on(&file, async |it| it.write(0, "one ").await.and(it.fsync().await).unwrap());
        let reader = here.open(path);
        here.on(&reader, async |it| it.stat().await.unwrap());
        world.run_for(Duration::from_millis(100));
        let (stop, appended) = scene.stop(async move |_| file.write(0, "three").await.map(|()| file));
        let saved = append_there(scene, b"and two ".into());
        assert!(scene.returns(&saved), "the other machine's append waits");
        drop(stop);
        let _file = scene.finish(appended).unwrap();
        let copy = scene.finish(start(here, async move { reader.send(0, PAGE).await.unwrap() }));
        assert!(copy == b"one and two three" || copy == b"one threeand two ", "{copy:?}");
    });
}

/// Such an append looks like the first piece of a longer one, until somebody else has the inode's lock.
#[test]
fn a_change_of_owner_ends_an_append_that_ends_with_a_page() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; PAGE - 100]);
        let file = Rc::new(scene.open(flags(AccessMode::ReadWrite)));
        let other = there.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap());
        here.on(&file, async |it| it.append(vec![2; 100]).await.unwrap());
        let (changer, change) = (file.clone(), AttrChange { uid: Some(ARTIST), ..AttrChange::default() });
        let (stop, changed) = scene.stop(async move |_| changer.set_attr(change).await.unwrap());
        let saved = start(there, async move { other.append(vec![3; 100]).await.and(other.fsync().await) });
        world.run_for(Duration::from_millis(50));
        drop(stop);
        assert!(scene.returns(&changed) && scene.returns(&saved), "each call waits for the other");
        assert_eq!(scene.finish(start(here, async move { file.append(vec![2; 100]).await })), Ok(()));
    });
}

/// A direct append that the kernel splits stands still while another machine appends. Returns whether it has succeeded at each
/// step.
fn append_beside_a_long_one(stall: Duration) -> bool {
    const LEN: usize = 256 * PAGE + 100;
    let has_succeeded = Cell::new(true);
    for sync in [false, true] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [1; 100]);
            let (reader, file) = (here.open(path), scene.open(OpenFlags { sync, ..log() }));
            let (stop, appended) = scene.stop(async move |_| (file.write(0, vec![3; LEN]).await, file));
            let saved = append_there(scene, vec![2; 100]);
            world.run_for(Duration::from_millis(50));
            let followed = start(here, async move { reader.read(0, PAGE).await.unwrap() });
            world.run_for(stall);
            drop(stop);
            assert!(scene.returns(&appended) && scene.returns(&saved) && scene.returns(&followed));
            let (appended, file) = scene.finish(appended);
            scene.finish(start(here, file.close())).unwrap();
            has_succeeded.update(|has| has && appended.is_ok());
            let log = there.on(&there.open(path), async |it| it.read(0, 2 * LEN).await.unwrap());
            let runs = Vec::from_iter(log.chunk_by(u8::eq).map(|run| (run[0], run.len())));
            let whole = if appended.is_ok() { LEN } else { 256 * PAGE };
            assert!(
                runs.len() == 3 && runs.contains(&(2, 100)) && runs.contains(&(3, whole)),
                "torn: {runs:?}"
            );
        });
    }
    has_succeeded.get()
}

#[test]
fn a_recall_waits_for_the_rest_of_a_direct_append() {
    assert!(append_beside_a_long_one(WHILE));
}

#[test]
fn a_direct_append_that_stalls_for_too_long_does_not_succeed_in_two_parts() {
    append_beside_a_long_one(4 * WHILE);
}

/// Their first pieces fill the node's buffer, so no rest has room until one of those has been saved.
#[test]
fn appends_that_wait_for_memory_are_whole() {
    const LEN: usize = 256 * PAGE + 100;
    let (world, [here, there, ..]) = &cluster();
    let data = Bytes::from(vec![3; LEN]);
    let create = |number| here.run(async move |it| it.create(&format!("log{number}"), log()).await.unwrap());
    let files = Vec::from_iter((0..140).map(create));
    here.linux.suspend_node();
    let whole = Rc::new(Cell::new(0));
    for file in files {
        let (data, whole) = (data.clone(), whole.clone());
        start(here, async move {
            file.write(0, data).await.expect("the append is short");
            file.close().await.unwrap();
            whole.update(|count| count + 1);
        });
    }
    world.run_for(Duration::from_millis(100));
    here.linux.wake_node();
    for _ in (0..60).take_while(|_| whole.get() < 140) {
        world.run_for(Duration::from_secs(1));
    }
    assert_eq!(whole.get(), 140);
    for path in ["log0", "log127", "log139"] {
        assert!(there.on(&there.open(path), async |it| it.read(0, 2 * LEN).await.unwrap()) == data);
    }
}
