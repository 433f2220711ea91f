//! A truncation is under way as its machine goes away, and holds dirty pages back.

use std::rc::Rc;

use larkfs_kernel::{File, NodeState, Settings};
use larkfs_vfs::{AccessMode, OpenFlags, Result};
use larkfs_world::{Computer, World};

use crate::cluster::{LEASE_ENDS, Workstation, cluster_on, flags};
use crate::steps::{CALL_TIME_MAX, HERE, PAGE, Running, start, start_as};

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
fn truncate_amid_absence(
    size: usize,
    may_save: bool,
    call: fn(&Workstation, Rc<File>, u64) -> Running<Result<()>>,
) {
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
        let truncated = call(here, file.clone(), size as u64);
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

fn ftruncate(here: &Workstation, file: Rc<File>, size: u64) -> Running<Result<()>> {
    start(here, async move { file.truncate(size).await })
}

const SIZES: [usize; 4] = [PAGE, PAGE + 50, SIZE + 50, SIZE + 2 * PAGE];

#[test]
fn a_truncation_waits_out_an_absence_and_keeps_the_stores() {
    SIZES.into_iter().for_each(|size| truncate_amid_absence(size, false, ftruncate))
}

#[test]
fn the_pages_that_it_has_held_back_undo_no_later_save() {
    SIZES.into_iter().for_each(|size| truncate_amid_absence(size, true, ftruncate))
}

#[test]
fn so_does_an_open_that_empties_the_file() {
    truncate_amid_absence(0, false, |here, _, _| {
        let emptying = OpenFlags { truncate: true, ..flags(AccessMode::WriteOnly) };
        start_as(here, 0, async move |it| it.open("file", emptying).await.map(drop))
    })
}
