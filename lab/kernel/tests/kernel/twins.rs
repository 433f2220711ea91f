//! New files whose writes go to a twin.

use std::time::Duration;

use larkfs_kernel::{File, NodeState, Program, Stop};
use larkfs_vfs::{AccessMode, AllocateMode, AttrChange, RenameMode};

use crate::cluster::{LEASE_ENDS, cluster, flags, for_each_seed_with, mode};
use crate::steps::{PAGE, Scene, at_each_step, start, start_as};

async fn create(program: &Program, path: &str) -> File {
    let file = program.create(path, flags(AccessMode::WriteOnly)).await.unwrap();
    assert!(file.has_twin());
    file
}

async fn contents(program: &Program, path: &str) -> Vec<u8> {
    program.open(path, Default::default()).await.unwrap().read(0, 1 << 24).await.unwrap()
}

fn runs(bytes: &[u8]) -> Vec<(u8, usize)> {
    bytes.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect()
}

#[test]
fn a_save_in_small_calls_takes_few_requests() {
    let (_world, [here, there, ..]) = cluster();
    here.linux.allow_twins();
    let linux = here.linux.clone();
    let requests = here.run(async move |it| {
        let (file, before) = (create(&it, "scene.new").await, linux.requests());
        for call in 0..1000 {
            file.write(call * 3000, vec![call as u8; 3000]).await.unwrap();
        }
        let requests = linux.requests() - before;
        assert_eq!((file.stat().await.unwrap().size, file.end().await.unwrap()), (3_000_000, 3_000_000));
        file.set_attr(mode(0o600)).await.unwrap();
        file.close().await.unwrap();
        it.rename("scene.new", "scene", RenameMode::Replace).await.unwrap();
        requests
    });
    assert_eq!(requests, 1);
    let saved = there.run(async |it| contents(&it, "scene").await);
    assert_eq!(runs(&saved), Vec::from_iter((0..1000).map(|call| (call as u8, 3000))));
}

#[test]
fn so_it_does_after_its_size_has_been_set() {
    let (_world, [here, there, ..]) = cluster();
    here.linux.allow_twins();
    let linux = here.linux.clone();
    let requests = here.run(async move |it| {
        let file = create(&it, "scene").await;
        file.write(0, vec![1; 100]).await.unwrap();
        file.set_attr(AttrChange { size: Some(50 * PAGE as u64), ..AttrChange::default() }).await.unwrap();
        file.allocate(0..102 * PAGE as u64, AllocateMode { zero: false, keep_size: false }).await.unwrap();
        let before = linux.requests();
        for page in 1..=100 {
            file.write(page * PAGE as u64, vec![2; PAGE]).await.unwrap();
        }
        let requests = linux.requests() - before;
        file.write(50, vec![3]).await.and(file.close().await).map(|()| requests).unwrap()
    });
    assert_eq!(requests, 1);
    let saved = there.run(async |it| contents(&it, "scene").await);
    assert_eq!(runs(&saved), [(1, 50), (3, 1), (1, 49), (0, PAGE - 100), (2, 100 * PAGE), (0, PAGE)]);
}

/// The twin has a page and a half of ones. A write of 100 twos behind them stands still at each step, and `meanwhile` lets it
/// go on. 100 threes follow. Returns through `check` what is saved, unless a call of the writer has failed.
fn beside_a_write(meanwhile: impl Fn(&Scene, Stop), check: impl Fn(Option<Vec<(u8, usize)>>)) {
    const END: u64 = 3 * PAGE as u64 / 2;
    for (is_saved_first, has_rested) in [(false, false), (true, false), (true, true)] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            here.linux.allow_twins();
            world.run_for(LEASE_ENDS);
            let program = scene.program.clone();
            let file = scene.finish(start(here, async move {
                let file = create(&program, path).await;
                file.write(0, vec![1; END as usize]).await.unwrap();
                if is_saved_first {
                    file.fsync().await.unwrap();
                }
                file
            }));
            // The gate has then expired.
            world.run_for(if has_rested { LEASE_ENDS } else { Duration::ZERO });
            let (stop, written) = scene.stop(async move |_| (file.write(END, vec![2; 100]).await, file));
            meanwhile(scene, stop);
            let (written, file) = scene.finish(written);
            let closed = scene.finish(start(here, async move {
                let written = file.write(END + 100, vec![3; 100]).await;
                file.close().await.and(written)
            }));
            let saved = scene.finish(start_as(there, 0, async move |it| contents(&it, path).await));
            check(written.and(closed).ok().map(|()| runs(&saved)));
        });
    }
}

const ONES: usize = 3 * PAGE / 2;

fn is_as_written(saved: Option<Vec<(u8, usize)>>) {
    assert_eq!(saved, Some(vec![(1, ONES), (2, 100), (3, 100)]));
}

/// `call` is made on this machine or on the other.
fn beside_a_call(
    is_here: bool,
    call: impl AsyncFn(Program, &'static str) + Copy + 'static,
) -> impl Fn(&Scene, Stop) {
    move |scene @ &Scene { here, there, path, .. }, stop| {
        let called = start_as(if is_here { here } else { there }, 0, async move |it| call(it, path).await);
        scene.returns(&called);
        drop(stop);
        scene.finish(called)
    }
}

#[test]
fn a_reader_here_sees_each_write_that_has_returned() {
    let read = async |it: Program, path| assert_eq!(runs(&contents(&it, path).await)[0], (1, ONES));
    beside_a_write(beside_a_call(true, read), is_as_written);
    let stat = async |it: Program, path| assert!(it.stat(path).await.unwrap().size >= ONES as u64);
    beside_a_write(beside_a_call(true, stat), is_as_written);
}

#[test]
fn a_reader_elsewhere_loses_the_writer_nothing() {
    beside_a_write(beside_a_call(false, async |it, path| drop(contents(&it, path).await)), is_as_written)
}

#[test]
fn nor_does_a_change_of_its_mode_or_names() {
    for is_here in [false, true] {
        let chmod = async |it: Program, path| it.set_attr(path, mode(0o600)).await.unwrap();
        beside_a_write(beside_a_call(is_here, chmod), is_as_written);
        let rename = async |it: Program, path| {
            it.link(path, &format!("{path}.link")).await.unwrap();
            it.rename(path, &format!("{path}.new"), RenameMode::Replace).await.unwrap();
            it.rename(&format!("{path}.new"), path, RenameMode::Replace).await.unwrap();
        };
        beside_a_write(beside_a_call(is_here, rename), is_as_written);
    }
}

#[test]
fn a_write_to_other_bytes_of_a_dirty_page_is_kept() {
    let write = async |it: Program, path| {
        let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
        file.write(PAGE as u64, vec![9]).await.and(file.close().await).unwrap()
    };
    for is_here in [false, true] {
        beside_a_write(beside_a_call(is_here, write), |saved| {
            assert_eq!(saved, Some(vec![(1, PAGE), (9, 1), (1, ONES - PAGE - 1), (2, 100), (3, 100)]))
        });
    }
}

#[test]
fn so_it_is_beside_a_growth() {
    let grow = async |it: Program, path| {
        it.set_attr(path, AttrChange { size: Some(3 * PAGE as u64), ..AttrChange::default() }).await.unwrap()
    };
    for is_here in [false, true] {
        beside_a_write(beside_a_call(is_here, grow), |saved| {
            assert_eq!(saved, Some(vec![(1, ONES), (2, 100), (3, 100), (0, ONES - 200)]))
        });
    }
}

#[test]
fn a_truncation_or_a_hole_brings_no_bytes_back() {
    let truncate = async |it: Program, path| {
        it.set_attr(path, AttrChange { size: Some(10), ..AttrChange::default() }).await.unwrap()
    };
    let punch = async |it: Program, path| {
        let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
        file.allocate(10..ONES as u64 + 100, AllocateMode { zero: true, keep_size: true }).await.unwrap()
    };
    let check = |saved: Option<Vec<_>>| {
        let orders =
            [vec![(1, 10), (0, ONES + 90), (3, 100)], vec![(1, 10), (0, ONES - 10), (2, 100), (3, 100)]];
        assert!(orders.contains(&saved.clone().unwrap()), "{saved:?}");
    };
    for is_here in [false, true] {
        beside_a_write(beside_a_call(is_here, truncate), check);
        beside_a_write(beside_a_call(is_here, punch), check);
    }
}

/// The node is paused while `saves` runs.
fn through_an_absence(saves: impl Fn(&Scene)) -> impl Fn(&Scene, Stop) {
    move |scene @ &Scene { world, here, .. }, _stop| {
        here.linux.set_node_state(NodeState::Paused);
        here.computer.pause();
        world.run_for(LEASE_ENDS);
        saves(scene);
        here.computer.resume();
        here.linux.set_node_state(NodeState::Running);
        world.run_for(LEASE_ENDS);
    }
}

#[test]
fn an_absence_loses_nothing() {
    beside_a_write(through_an_absence(|_| ()), is_as_written)
}

/// The other machine saves one byte in the page that is dirty here.
fn save_a_byte(scene: &Scene, offset: usize) {
    scene.finish(scene.write_there(offset, vec![9]));
}

#[test]
fn a_late_page_undoes_no_save() {
    beside_a_write(
        |scene, stop| {
            through_an_absence(|scene| save_a_byte(scene, PAGE))(scene, stop);
            scene.world.run_for(LEASE_ENDS);
            let path = scene.path;
            let saved = scene.finish(start_as(scene.there, 0, async move |it| contents(&it, path).await));
            assert_eq!(saved[PAGE], 9);
        },
        |saved| assert!(saved.is_none_or(|runs| runs.contains(&(9, 1)))),
    )
}

#[test]
fn a_save_past_an_absent_machines_end_loses_it_nothing() {
    beside_a_write(through_an_absence(|scene| save_a_byte(scene, 2 * PAGE - 1)), |saved| {
        assert!(saved.is_some_and(|runs| runs.starts_with(&[(1, ONES), (2, 100), (3, 100)])))
    })
}

/// The absent machine has saved so many ones, and then written 100 twos from the 200th byte on. Another machine then `changes`
/// the file. Returns through `check` what is saved, unless the writes were dropped.
fn beside_a_dirty_page(
    saved_bytes: usize,
    changes: impl Fn(&Scene),
    check: impl Fn(Option<Vec<(u8, usize)>>),
) {
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        here.linux.allow_twins();
        let file = scene.finish(start_as(here, 0, async move |it| {
            let file = create(&it, path).await;
            file.write(0, vec![1; saved_bytes]).await.and(file.fsync().await).unwrap();
            file.write(200, vec![2; 100]).await.map(|()| file).unwrap()
        }));
        through_an_absence(&changes)(scene, scene.program.stop_after(0));
        let closed = scene.finish(start(here, file.close()));
        let saved = scene.finish(start_as(there, 0, async move |it| contents(&it, path).await));
        check(closed.ok().map(|()| runs(&saved)));
    });
}

#[test]
fn nor_does_one_of_other_bytes_in_a_dirty_page() {
    let is = |wanted: Vec<_>| move |saved| assert_eq!(saved, Some(wanted.clone()));
    beside_a_dirty_page(100, |it| save_a_byte(it, 0), is(vec![(9, 1), (1, 99), (0, 100), (2, 100)]));
    beside_a_dirty_page(
        100,
        |it| save_a_byte(it, 150),
        is(vec![(1, 100), (0, 50), (9, 1), (0, 49), (2, 100)]),
    );
    beside_a_dirty_page(PAGE, |it| save_a_byte(it, 0), is(vec![(9, 1), (1, 199), (2, 100), (1, PAGE - 300)]));
    let truncate = |scene @ &Scene { there, path, .. }: &Scene| {
        let cut = AttrChange { size: Some(400), ..AttrChange::default() };
        scene.finish(start_as(there, 0, async move |it| it.set_attr(path, cut).await.unwrap()))
    };
    beside_a_dirty_page(PAGE, truncate, is(vec![(1, 200), (2, 100), (1, 100)]));
}

#[test]
fn one_of_the_same_bytes_is_reported() {
    for saved_bytes in [100, PAGE] {
        beside_a_dirty_page(saved_bytes, |it| save_a_byte(it, 250), |saved| assert_eq!(saved, None));
    }
}

#[test]
fn a_file_that_is_renamed_while_open_keeps_no_mark() {
    let (world, [here, there, ..]) = cluster();
    here.linux.allow_twins();
    let _file = here.run(async |it| {
        let file = create(&it, "draft").await;
        file.write(0, vec![1; 100]).await.unwrap();
        it.rename("draft", "scene", RenameMode::Replace).await.unwrap();
        file
    });
    here.computer.pause();
    world.run_for(LEASE_ENDS);
    there.run(async |it| it.rename("scene", "old", RenameMode::Replace).await.unwrap());
}

/// A program keeps writing a rising number to `count` pages, `stride` apart, while the kernel sends pages as it likes.
/// Its machine then stands still, and another takes what has been committed.
fn check_prefixes(count: u64, stride: u64) {
    for_each_seed_with(Duration::from_millis(5), |world, stations, random| {
        let here = &stations[4];
        here.linux.allow_twins();
        let (linux, host) = (here.linux.clone(), here.computer.host());
        here.computer.spawn(async move {
            loop {
                linux.squeeze_twins(count as usize - 50).await;
                host.sleep(Duration::from_millis(150)).await;
            }
        });
        let host = here.computer.host();
        let file = here.run(async |it| create(&it, "table").await);
        here.computer.spawn(async move {
            for number in 1.. {
                for page in 0..count {
                    file.write(page * stride * PAGE as u64, vec![number; PAGE]).await.unwrap();
                }
                host.sleep(Duration::from_millis(170)).await;
            }
        });
        world.run_for(Duration::from_millis(random.u64(1500..3000)));
        here.computer.pause();
        let saved = stations[0].run(async |it| contents(&it, "table").await);
        let mut numbers = Vec::from_iter(saved.iter().step_by(stride as usize * PAGE).copied());
        numbers.dedup();
        assert!(
            matches!(numbers[..], [_]) || matches!(numbers[..], [new, old] if new == old + 1),
            "{numbers:?}"
        );
    });
}

#[test]
fn what_is_committed_is_a_prefix_of_the_calls() {
    check_prefixes(700, 1)
}

#[test]
fn so_it_is_if_they_are_scattered() {
    check_prefixes(700, 2)
}

/// A crash or an absence could fall between two commits.
#[test]
fn thousands_of_scattered_pieces_are_one_commit() {
    let (_world, [here, ..]) = cluster();
    here.linux.allow_twins();
    let commits = here.run(async |it| {
        let file = create(&it, "table").await;
        let before = file.stat().await.unwrap().version;
        for page in (0..5000).rev() {
            file.write(2 * page * PAGE as u64, vec![1]).await.unwrap();
        }
        file.close().await.unwrap();
        it.stat("table").await.unwrap().version - before
    });
    assert_eq!(commits, 1);
}
