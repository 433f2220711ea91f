//! A truncation is under way as its machine goes away, and holds dirty pages back.

use std::rc::Rc;

use larkfs_kernel::{NodeState, Settings};
use larkfs_vfs::{AccessMode, OpenFlags};
use larkfs_world::{Computer, World};

use crate::cluster::{LEASE_ENDS, cluster_on, flags};
use crate::steps::{CALL_TIME_MAX, HERE, PAGE, Running, Scene, at_each_step, start, start_as};

const SIZE: usize = 3 * PAGE + 100;

fn finish<T>(world: &World, running: Running<T>) -> T {
    assert!(world.run_until(CALL_TIME_MAX, || running.0.borrow().is_some()), "a call hangs");
    running.0.take().unwrap()
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Absence {
    /// The request has yet to arrive.
    Pause,
    /// The node has taken it, and its manager has not.
    Cut,
    /// The manager makes the change, and its answer is lost.
    Deafness,
}

/// Each page has a store at byte 1. Another machine `may_save` byte 2 of the first meanwhile.
fn truncate_amid_absence(size: usize, may_save: bool) {
    for (is_recent, absence) in [false, true]
        .into_iter()
        .flat_map(|it| [Absence::Pause, Absence::Cut, Absence::Deafness].map(|absence| (it, absence)))
    {
        eprintln!("size {size}, is_recent {is_recent}, {absence:?}");
        let (world, stations) = cluster_on(Settings { is_recent, ..Settings::default() }, Computer::system);
        let (here, there) = (&stations[HERE], &stations[0]);
        let mut expected = vec![9; SIZE];
        there.save("file", expected.clone());
        let mapped = start_as(here, 0, async |it| {
            let file = it.open("file", flags(AccessMode::ReadWrite)).await.unwrap();
            for page in 0..SIZE.div_ceil(PAGE) {
                file.store((page * PAGE + 1) as u64, &[1]).await.unwrap();
            }
            Rc::new(file)
        });
        let file = finish(&world, mapped);
        expected.chunks_mut(PAGE).for_each(|page| page[1] = 1);
        match absence {
            Absence::Pause => _ = (here.linux.set_node_state(NodeState::Paused), here.computer.pause()),
            Absence::Cut => world.isolate(&here.computer),
            Absence::Deafness => {
                stations[..HERE].iter().for_each(|it| world.cut_one_way(&it.computer, &here.computer))
            }
        }
        let trimmed = file.clone();
        let truncated = start(here, async move { trimmed.truncate(size as u64).await });
        world.run_for(LEASE_ENDS);
        assert_eq!(*truncated.0.borrow(), None, "the call has not waited");
        if may_save {
            there.run(async |it| {
                let file = it.open("file", flags(AccessMode::WriteOnly)).await.unwrap();
                file.write(2, vec![2]).await.and(file.close().await).unwrap()
            });
            expected[2] = 2;
        }
        match absence {
            Absence::Cut | Absence::Deafness => world.heal(),
            Absence::Pause => _ = (here.computer.resume(), here.linux.set_node_state(NodeState::Running)),
        }
        assert_eq!(finish(&world, truncated), Ok(()));
        expected.resize(size, 0);
        let synced = start(here, async move { (file.fsync().await, file.load(0, size).await) });
        let (synced, loaded) = finish(&world, synced);
        assert_eq!(synced, Ok(()), "stores are dropped");
        assert!(there.on(&there.open("file"), async |it| it.read(0, 9 * PAGE).await.unwrap()) == expected);
        assert!(loaded == Ok(expected));
    }
}

const SIZES: [usize; 4] = [PAGE, PAGE + 50, SIZE + 50, SIZE + 2 * PAGE];

#[test]
fn a_truncation_waits_out_an_absence_and_keeps_the_stores() {
    SIZES.into_iter().for_each(|size| truncate_amid_absence(size, false))
}

#[test]
fn the_pages_that_it_has_held_back_undo_no_later_save() {
    SIZES.into_iter().for_each(|size| truncate_amid_absence(size, true))
}

#[test]
fn an_open_that_empties_the_file_waits_too() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [9; SIZE]);
        let file = scene.open(flags(AccessMode::ReadWrite));
        let file = scene.finish(start(here, async { file.store(1, &[1]).await.map(|()| file).unwrap() }));
        let emptying = OpenFlags { truncate: true, ..flags(AccessMode::WriteOnly) };
        let (stop, opened) = scene.stop(async move |it| it.open(path, emptying).await.map(drop));
        world.isolate(&here.computer);
        drop(stop);
        world.run_for(LEASE_ENDS);
        world.heal();
        assert_eq!(scene.finish(opened), Ok(()));
        assert_eq!(scene.finish(start(here, file.close())), Ok(()));
        assert_eq!(there.run(async move |it| it.stat(path).await.unwrap().size), 0);
    })
}
