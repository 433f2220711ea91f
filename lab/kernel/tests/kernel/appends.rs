//! Appends that stand still at each of their steps, or that other calls follow.

use std::rc::Rc;
use std::time::Duration;

use larkfs_vfs::{AccessMode, OpenFlags};

use crate::cluster::{flags, mode};
use crate::steps::{PAGE, Scene, at_each_step, start, start_as};

fn log() -> OpenFlags {
    OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }
}

fn append_there(&Scene { there, path, .. }: &Scene, bytes: Vec<u8>) -> crate::steps::Running<()> {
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
fn a_change_of_mode_ends_an_append_that_ends_with_a_page() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; PAGE - 100]);
        let file = Rc::new(scene.open(flags(AccessMode::ReadWrite)));
        let other = Rc::new(there.run(async move |it| it.open(path, log()).await.unwrap()));
        here.on(&file, async |it| it.append(vec![2; 100]).await.unwrap());
        let changer = file.clone();
        let (stop, changed) = scene.stop(async move |_| changer.set_attr(mode(0o600)).await.unwrap());
        let saved = start(there, async move { other.write(0, vec![3; 100]).await.and(other.fsync().await) });
        world.run_for(Duration::from_millis(50));
        drop(stop);
        assert!(scene.returns(&changed) && scene.returns(&saved), "each call waits for the other");
        assert_eq!(scene.finish(start(here, async move { file.append(vec![2; 100]).await })), Ok(()));
    });
}
