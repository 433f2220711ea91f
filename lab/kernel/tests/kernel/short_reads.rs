//! Reads with `O_DIRECT` through a cached handle, beside a save that rewrites the file and lengthens it.

use std::time::Duration;

use larkfs_vfs::{AccessMode, OpenFlags};

use crate::cluster::flags;
use crate::steps::{PAGE, Scene, WHILE, at_each_step, start, start_as};

fn assert_one_version(bytes: &[u8]) {
    let runs = Vec::from_iter(bytes.chunk_by(u8::eq).map(|run| (run[0], run.len())));
    assert!(runs.len() == 1, "the read has two versions: {runs:?}");
}

/// N813.
#[test]
fn a_read_that_stands_still_has_one_version() {
    for is_saved_here in [false, true] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [1; 100]);
            let file = scene.open(OpenFlags::default());
            let (stop, read) = scene.stop(async move |_| file.read_with_added_flag(0, PAGE).await.unwrap());
            let saved = start_as(if is_saved_here { here } else { there }, 0, async move |it| {
                let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
                file.write(0, vec![2; 200]).await.and(file.close().await).unwrap()
            });
            world.run_for(WHILE);
            drop(stop);
            assert_one_version(&scene.finish(read));
            scene.finish(saved);
        });
    }
}

#[test]
fn so_has_one_whose_bytes_are_slow_to_come() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 200 * PAGE]);
        let file = scene.open(OpenFlags::default());
        here.computer.set_link_rate(Some(2_000_000));
        let read = start(here, async move { file.read_with_added_flag(0, 250 * PAGE).await.unwrap() });
        world.run_for(Duration::from_millis(20));
        let saved = start_as(here, 0, async move |it| {
            let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
            file.write(0, vec![2; 201 * PAGE]).await.and(file.close().await).unwrap()
        });
        assert_one_version(&scene.finish(read));
        scene.finish(saved);
    });
}

#[test]
fn a_reader_that_has_gone_on_holds_up_no_save() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 100]);
        let file = scene.open(OpenFlags::default());
        let read = start(here, async move { file.read_with_added_flag(0, PAGE).await.map(|_| file) });
        let _file = scene.finish(read).unwrap();
        let saved = scene.write_there(0, vec![2; 200]);
        assert!(world.run_until(Duration::from_millis(50), || saved.0.borrow().is_some()), "the save waits");
    });
}
