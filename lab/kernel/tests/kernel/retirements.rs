//! A file's stores have once been dropped. Its later stores must be saved like any others, even if the node is then killed.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Settings};
use larkfs_vfs::AccessMode;
use larkfs_world::Computer;

use crate::cluster::{LEASE_ENDS, cluster_on, flags};
use crate::steps::{HERE, Scene, kill_node, start, start_node};

fn store(scene @ &Scene { here, .. }: &Scene, file: &Rc<File>, byte: u8) {
    let file = file.clone();
    scene.finish(start(here, async move { file.store(0, &[byte]).await.unwrap() }));
}

fn is_saved(scene @ &Scene { here, .. }: &Scene, file: &Rc<File>) -> bool {
    let file = file.clone();
    scene.finish(start(here, async move { file.fsync().await.is_ok() }))
}

/// N431. The sweep that follows the loss is still under way when the file is closed, forgotten and opened again.
#[test]
fn a_store_outlasts_a_kill_although_an_earlier_one_was_dropped() {
    for is_recent in [false, true] {
        let (world, stations) = cluster_on(Settings { is_recent, ..Settings::default() }, Computer::system);
        let (world, here, there) = (&world, &stations[HERE], &stations[0]);
        let (program, is_last) = (here.linux.program(0), Cell::default());
        let scene = &Scene { world, here, there, program, path: "file", step: 0, is_last };
        there.save("file", [0; 100]);

        let failed = Rc::new(scene.open(flags(AccessMode::ReadWrite)));
        store(scene, &failed, 1);
        world.isolate(&here.computer);
        world.run_for(LEASE_ENDS);
        there.overwrite("file", [2]);
        here.linux.delay_drops(Duration::from_millis(200));
        world.heal();
        assert!(!is_saved(scene, &failed), "the case is not set up");
        drop(failed);
        world.run_for(Duration::from_millis(10));
        here.linux.reclaim();

        let file = Rc::new(scene.open(flags(AccessMode::ReadWrite)));
        here.linux.delay_drops(Duration::ZERO);
        world.run_for(LEASE_ENDS);
        store(scene, &file, 3);
        kill_node(scene);
        let _node = start_node(scene);
        let is_confirmed = is_saved(scene, &file);
        let found = there.on(&there.open("file"), async |it| it.read(0, 1).await.unwrap());
        assert!(found == [3] || !is_confirmed, "a confirmed store is lost");
        assert!(is_confirmed, "the store is refused");
    }
}
