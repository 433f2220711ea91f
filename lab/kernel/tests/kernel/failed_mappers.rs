//! A program keeps a descriptor that has failed, and others then store to its file. A reader keeps the vnode from being retired.

use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::LockFamily::Flock;
use larkfs_kernel::File;
use larkfs_vfs::AccessMode;

use crate::cluster::{ARTIST, LEASE_ENDS, flags, mode};
use crate::steps::{PAGE, Scene, at_each_step, kill_node, start, start_as, start_node};

fn store(scene: &Scene, file: &Rc<File>, offset: u64) {
    let file = file.clone();
    scene.finish(start(scene.here, async move { file.store(offset, &[1]).await.unwrap() }))
}

fn is_saved(scene: &Scene, file: &Rc<File>) -> bool {
    let file = file.clone();
    scene.finish(start(scene.here, async move { file.fsync().await.is_ok() }))
}

fn open_as_artist(scene @ &Scene { here, path, .. }: &Scene) -> Rc<File> {
    let open = start_as(here, ARTIST, async move |it| it.open(path, flags(AccessMode::ReadWrite)).await);
    Rc::new(scene.finish(open).unwrap())
}

/// Returns a reader's descriptor, and a mapper's.
fn begin(scene @ &Scene { there, path, .. }: &Scene) -> (File, Rc<File>) {
    there.save(path, [0; 2 * PAGE]);
    there.run(async move |it| it.set_attr(path, mode(0o666)).await.unwrap());
    (scene.open(flags(AccessMode::ReadOnly)), Rc::new(scene.open(flags(AccessMode::ReadWrite))))
}

fn saved(&Scene { there, path, .. }: &Scene) -> Vec<u8> {
    there.on(&there.open(path), async |it| it.read(0, 2 * PAGE).await.unwrap())
}

/// N600. A write-back names the handle that was mapped last, which may be the failed one.
#[test]
fn a_new_jobs_stores_are_saved_beside_a_descriptor_that_a_crash_has_failed() {
    for is_mapped_later in [false, true] {
        at_each_step(|scene @ &Scene { world, here, .. }| {
            let (_reader, failed) = begin(scene);
            here.on(&failed, async |it| it.write(0, vec![9]).await.unwrap());
            kill_node(scene);
            let _node = start_node(scene);
            assert!(!is_saved(scene, &failed), "the case is not set up");
            world.run_for(LEASE_ENDS);
            let (began, job) = (world.now(), open_as_artist(scene));
            assert!(world.now() - began < Duration::from_secs(1), "the open has waited");
            store(scene, &job, 1);
            if is_mapped_later {
                here.on(&failed, async |it| it.store(0, &[]).await.unwrap());
            }
            assert!(is_saved(scene, &job), "the store is dropped");
            assert_eq!(saved(scene)[..2], [0, 1]);
        });
    }
}

#[larkfs_bugs::open(N814, "the failed mapping works")]
#[test]
fn a_failed_mapping_cannot_use_the_page_that_a_reader_brings_in() {
    at_each_step(|scene @ &Scene { world, here, .. }| {
        let (reader, failed) = begin(scene);
        store(scene, &failed, 1);
        here.on(&failed, async |it| it.fence());
        world.run_for(LEASE_ENDS);
        assert!(!is_saved(scene, &failed), "the case is not set up");
        here.on(&Rc::new(reader), async |it| drop(it.read(0, 1).await.unwrap()));
        assert!(here.on(&failed, async |it| it.load(0, 1).await.is_err()), "the failed mapping works");
    });
}

#[test]
fn nor_one_that_a_reader_has_left_behind() {
    at_each_step(|scene @ &Scene { world, here, path, .. }| {
        let (reader, failed) = begin(scene);
        store(scene, &failed, 1);
        here.on(&failed, async |it| it.fence());
        world.run_for(LEASE_ENDS);
        assert!(!is_saved(scene, &failed), "the case is not set up");
        scene.finish(start(here, async move { reader.read(0, 1).await.and(reader.close().await) })).unwrap();
        world.run_for(Duration::from_secs(1));
        let works = || here.on(&failed, async |it| it.load(0, 1).await.is_ok());
        assert!(!works(), "the failed mapping works");
        assert_eq!(here.on(&here.open(path), async |it| it.read(0, 2).await.unwrap()), [0, 0]);
        assert!(!works(), "the failed mapping works beside a later reader");
    });
}

/// The failed program's page still shows its lost write, and is written back only after the new job's `open` has come.
#[test]
fn a_new_job_brings_no_lost_write_back() {
    at_each_step(|scene @ &Scene { world, here, path, .. }| {
        let (_reader, failed) = begin(scene);
        here.on(&failed, async |it| it.load(0, 1).await.unwrap());
        here.on(&failed, async |it| it.write(0, vec![9]).await.unwrap());
        store(scene, &failed, 1);
        let (stop, opened) = scene.stop(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await);
        here.linux.delay_drops(Duration::from_millis(200));
        here.on(&failed, async |it| it.fence());
        drop(stop);
        let job = Rc::new(scene.finish(opened).unwrap());
        here.linux.delay_drops(Duration::ZERO);
        let storer = job.clone();
        let _or_its_handle_has_failed =
            scene.finish(start(here, async move { storer.store(2, &[1]).await.is_ok() }));
        world.run_for(Duration::from_secs(1));
        let is_confirmed = is_saved(scene, &job);
        assert_eq!(saved(scene)[..3], [0, 0, u8::from(is_confirmed)]);
        assert!(is_confirmed || scene.step > 0, "a job that came after the loss has failed");
    });
}

/// Its lock is on another file.
#[test]
fn the_holder_of_a_lost_lock_cannot_store_beside_a_healthy_descriptor() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        let (_reader, lock_path) = (begin(scene).0, &*format!("{path}.lock").leak());
        there.save(lock_path, []);
        let (holder, _lock) = here.run_as(ARTIST + 1, async move |it| {
            let lock = it.open(lock_path, flags(AccessMode::ReadOnly)).await.unwrap();
            lock.lock(Flock, 0..u64::MAX, true, true).await.unwrap();
            let file = it.open(path, flags(AccessMode::ReadWrite)).await.unwrap();
            file.write(1, vec![9]).await.unwrap();
            (Rc::new(file), lock)
        });
        world.isolate(&here.computer);
        world.run_for(LEASE_ENDS);
        let rival = there.open(lock_path);
        there.on(&rival, async |it| it.lock(Flock, 0..u64::MAX, true, true).await.unwrap());
        world.heal();
        world.run_for(LEASE_ENDS);
        assert!(!is_saved(scene, &holder), "the case is not set up");
        let other = open_as_artist(scene);
        here.on(&other, async |it| it.load(0, 1).await.unwrap());
        store(scene, &holder, 0);
        is_saved(scene, &other);
        assert_eq!(saved(scene)[0], 0, "it has changed the file");
    });
}
