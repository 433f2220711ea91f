//! Which handles are cached, and which are direct.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::Settings;
use larkfs_vfs::{AccessMode, OpenFlags};

use crate::cluster::{Workstation, cluster_with, flags};
use crate::steps::{Scene, at_each_step, kill_node, start, start_node};

/// For `O_RDONLY`, `O_WRONLY` and `O_RDWR`, first without `O_APPEND` and then with it. Each is opened beside those before it.
fn are_direct(station: &Workstation, path: &'static str) -> [bool; 6] {
    let modes = [AccessMode::ReadOnly, AccessMode::WriteOnly, AccessMode::ReadWrite];
    let files: [_; 6] = std::array::from_fn(|index| {
        let flags = OpenFlags { append: index >= 3, ..flags(modes[index % 3]) };
        station.run(async move |it| it.open(path, flags).await.unwrap())
    });
    files.each_ref().map(|it| it.has_direct_io())
}

#[test]
fn a_handle_that_can_read_is_cached_whoever_is_writing_the_file() {
    for is_recent in [false, true] {
        let (_world, [there, here, ..]) = cluster_with(Settings { is_recent, ..Settings::default() });
        let expected = [false, true, false, false, true, is_recent];
        there.save("scene", "old");
        assert_eq!(are_direct(&here, "scene"), expected);
        let writer = there.run(async |it| it.open("scene", flags(AccessMode::WriteOnly)).await.unwrap());
        let writer = Rc::new(writer);
        there.on(&writer, async |it| it.write(0, "new").await.unwrap());
        assert_eq!([&here, &there].map(|it| are_direct(it, "scene")), [expected; 2]);
    }
}

#[test]
fn only_a_log_is_direct_where_io_uring_would_not_advance_a_position() {
    let (_world, [here, ..]) = cluster_with(Settings { is_recent: true, ..Settings::default() });
    here.linux.keep_positions(true);
    here.save("scene", "old");
    assert_eq!(are_direct(&here, "scene"), [false, false, false, false, true, false]);
}

/// Linux would take the padded last page by force, and the size could rise only a tenth of a second later.
#[test]
fn a_follower_on_its_machine_does_not_hold_up_a_direct_writer() {
    let (world, [here, ..]) = cluster_with(Settings { is_recent: true, ..Settings::default() });
    here.save("log", "line");
    let writer = Rc::new(here.run(async |it| it.open("log", flags(AccessMode::WriteOnly)).await.unwrap()));
    let follower = here.open("log");
    for end in (4..40).step_by(4) {
        assert_eq!(here.on(&follower, async move |it| it.read(end - 4, 100).await.unwrap()), b"line");
        world.run_for(Duration::from_millis(10));
        let began = world.now();
        here.on(&writer, async move |it| it.write(end, "line").await.unwrap());
        assert!(world.now() - began < Duration::from_millis(50), "the write has waited");
    }
}

/// N1003. Such a write leaves no strays, so the size need not wait for the inode's lock, nor the last page for the size.
#[test]
fn a_direct_handle_is_still_known_for_one_after_a_restart() {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        there.save(path, [1; 100]);
        let (reader, writer) = (here.open(path), scene.open(flags(AccessMode::WriteOnly)));
        let (stop, written) = scene.stop(async move |_| (writer.append_once(vec![3; 100]).await, writer));
        for _ in 0..2 {
            kill_node(scene);
            there.append(path, [2; 100]);
            node.set(Some(start_node(scene)));
        }
        assert_eq!(scene.finish(start(here, async move { reader.load(0, 1).await })), Ok(vec![1]));
        drop(stop);
        let _may_have_failed = scene.finish(written);
    })
}
