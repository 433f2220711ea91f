//! Write-backs that reach the node late, since a caller that holds them back is standing still, or has yet to be answered.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::LockFamily::Flock;
use larkfs_kernel::{File, NodeState, Settings, Stop};
use larkfs_vfs::{AccessMode, AllocateMode};

use crate::cluster::{LEASE_ENDS, Workstation, cluster_with, flags};
use crate::steps::{PAGE, Running, Scene, at_each_step, kill_node, start, start_as, start_node};

const SIZE: usize = 2 * PAGE;
const MOMENT: Duration = Duration::from_millis(100);
const PUNCHING: AllocateMode = AllocateMode { zero: true, keep_size: true };

/// The calls that hold write-backs back.
#[derive(Debug, Clone, Copy)]
enum Bystander {
    Truncation,
    Close,
    Fsync,
}

fn beside_each_bystander(test: impl Fn(&Scene, Bystander)) {
    for bystander in [Bystander::Truncation, Bystander::Close, Bystander::Fsync] {
        eprintln!("{bystander:?}");
        at_each_step(|scene| {
            scene.there.save(scene.path, [0; SIZE]);
            test(scene, bystander)
        });
    }
}

impl Bystander {
    /// Returns what begins the call.
    fn prepare<'a>(self, scene: &'a Scene) -> impl FnOnce() -> (Stop, Running<()>) + 'a {
        let file = scene.open(flags(AccessMode::WriteOnly));
        move || {
            scene.stop(async move |_| {
                let _may_meet_a_fault = match self {
                    Bystander::Truncation => file.truncate(SIZE as u64).await,
                    Bystander::Close => file.close().await,
                    Bystander::Fsync => file.fsync().await,
                };
            })
        }
    }
}

/// A mapping that has its first page.
fn map(station: &Workstation, path: &'static str) -> Rc<File> {
    let file =
        Rc::new(station.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap()));
    station.on(&file, async |it| it.load(0, 1).await.unwrap());
    file
}

fn begin<T: 'static>(
    station: &Workstation,
    file: &Rc<File>,
    calls: impl AsyncFnOnce(&File) -> T + 'static,
) -> Running<T> {
    let file = file.clone();
    start(station, async move { calls(&file).await })
}

async fn store_and_unmap(file: &File) {
    file.store(0, &[1]).await.unwrap();
    file.unmap().await
}

fn saved(&Scene { there, path, .. }: &Scene) -> Vec<u8> {
    there.on(&there.open(path), async |it| it.read(0, SIZE).await.unwrap())
}

/// N675.
#[test]
fn a_late_write_back_undoes_no_other_machines_store() {
    beside_each_bystander(|scene @ &Scene { world, here, there, path, .. }, bystander| {
        let (call, own, other) = (bystander.prepare(scene), map(here, path), map(there, path));
        here.on(&own, async |it| it.store(0, &[1]).await.unwrap());
        there.on(&other, async |it| it.store(100, &[2]).await.unwrap());
        let (stop, called) = call();
        let stored = begin(here, &own, async |it| it.unmap().await);
        world.run_for(MOMENT);
        // So the page can be copied before a truncation's request, and that copy be held back after its answer.
        drop(stop);
        let stop = scene.program.stop_after(0);
        world.run_for(MOMENT);
        // A fill is the sign that all older pages have gone.
        let _loaded = begin(here, &own, async |it| it.load(PAGE as u64, 1).await);
        world.run_for(MOMENT);
        let synced = begin(there, &other, async |it| it.fsync().await);
        scene.returns(&synced);
        drop(stop);
        scene.finish(called);
        scene.finish(stored);
        assert_eq!(scene.finish(synced), Ok(()));
        assert_eq!(here.on(&own, async |it| it.fsync().await), Ok(()));
        assert_eq!([0, 100].map(|at| saved(scene)[at]), [1, 2]);
    });
}

/// N680.
#[test]
fn an_unlock_waits_for_a_late_write_back() {
    beside_each_bystander(|scene @ &Scene { here, there, path, .. }, bystander| {
        let lock_path = format!("{path}.lock").leak();
        there.save(lock_path, []);
        let (call, own, lock) = (bystander.prepare(scene), map(here, path), here.open(lock_path));
        let (reader, next_lock) = (there.open(path), there.open(lock_path));
        here.on(&lock, async |it| it.lock(Flock, 0..u64::MAX, true, true).await.unwrap());
        let (stop, called) = call();
        let unlocked = begin(here, &own, async move |it| {
            it.store(0, &[1]).await.unwrap();
            lock.unlock(Flock, 0..u64::MAX).await
        });
        let seen = begin(there, &reader, async move |it| {
            next_lock.lock(Flock, 0..u64::MAX, true, true).await.unwrap();
            it.read(0, 1).await.unwrap()
        });
        scene.returns(&seen);
        drop(stop);
        scene.finish(called);
        assert_eq!((scene.finish(unlocked), scene.finish(seen)), (Ok(()), vec![1]));
    });
}

#[test]
fn another_machines_open_waits_for_a_late_write_back() {
    beside_each_bystander(|scene @ &Scene { world, here, there, path, .. }, bystander| {
        let (call, own) = (bystander.prepare(scene), map(here, path));
        here.on(&own, async |it| it.close_copy().await.unwrap());
        let (stop, called) = call();
        let stored = begin(here, &own, store_and_unmap);
        world.run_for(MOMENT);
        let has_unmapped = stored.0.borrow().is_some();
        let seen = start_as(there, 0, async move |it| {
            it.open(path, flags(AccessMode::ReadWrite)).await.unwrap().read(0, 1).await.unwrap()
        });
        scene.returns(&seen);
        drop(stop);
        scene.finish(called);
        scene.finish(stored);
        assert!(scene.finish(seen) == [1] || !has_unmapped, "the store is missing");
    });
}

#[test]
fn a_clean_stop_waits_for_a_late_write_back() {
    let restarted = Cell::new(None);
    beside_each_bystander(|scene @ &Scene { world, here, path, step, .. }, bystander| {
        let node = restarted.take().filter(|_| step > 0).unwrap_or_else(|| here.node.clone());
        let (call, own) = (bystander.prepare(scene), map(here, path));
        let (stop, called) = call();
        let stored = begin(here, &own, async |it| it.store(0, &[1]).await.unwrap());
        world.run_for(MOMENT);
        let has_stored = stored.0.borrow().is_some();
        let _unmapped = begin(here, &own, async |it| it.unmap().await);
        world.run_for(MOMENT);
        here.linux.empty_for_stop();
        let stopped = Running(Rc::default());
        let outcome = stopped.0.clone();
        here.computer.host().spawn(async move { _ = outcome.replace(Some(node.save_all().await)) });
        let stop = scene.returns(&stopped).then_some(stop);
        assert!(scene.finish(stopped));
        kill_node(scene);
        assert!(saved(scene)[0] == 1 || !has_stored, "the store is missing");
        drop(stop);
        restarted.set(Some(start_node(scene)));
        scene.finish(called);
    });
}

#[test]
fn a_write_back_that_outlasts_a_lapse_undoes_no_save() {
    beside_each_bystander(|scene @ &Scene { world, here, path, .. }, bystander| {
        let (call, own) = (bystander.prepare(scene), map(here, path));
        let (stop, called) = call();
        let stored = begin(here, &own, store_and_unmap);
        world.run_for(MOMENT);
        pause(here);
        scene.finish(scene.write_there(100, vec![2]));
        resume(here);
        world.run_for(LEASE_ENDS);
        drop(stop);
        scene.finish(called);
        scene.finish(stored);
        let is_confirmed = here.on(&own, async |it| it.fsync().await.is_ok());
        assert_eq!([0, 100].map(|at| saved(scene)[at]), [u8::from(is_confirmed), 2]);
    });
}

fn pause(station: &Workstation) {
    station.linux.set_node_state(NodeState::Paused);
    station.computer.pause();
}

fn resume(station: &Workstation) {
    station.computer.resume();
    station.linux.set_node_state(NodeState::Running);
}

/// The holder of the inode's lock waits for a page that needs the very token that is being given up.
#[test]
fn a_collection_waits_for_no_write_that_is_waiting_for_a_page() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [0; SIZE]);
        let (mut writer, own) = (scene.open(flags(AccessMode::ReadWrite)), map(here, path));
        writer.take_buffers_from(
            here.run(async move |it| it.open(path, flags(AccessMode::ReadOnly)).await.unwrap()),
        );
        here.on(&own, async |it| it.store(0, &[1]).await.unwrap());
        let (stop, written) =
            scene.stop(async move |_| writer.write(PAGE as u64, vec![3]).await.and(writer.fsync().await));
        pause(here);
        world.run_for(LEASE_ENDS);
        drop(stop);
        world.run_for(MOMENT);
        resume(here);
        assert_eq!(scene.finish(written), Ok(()));
        assert_eq!([0, PAGE].map(|at| saved(scene)[at]), [1, 3]);
    });
}

/// A dirty page outlasts another machine's store to it, and then this machine's own truncation. `fault` meets it there.
fn keep_a_page_past_two_commits(fault: impl Fn(&Scene)) {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [0; SIZE]);
        let (file, own, other) =
            (scene.open(flags(AccessMode::ReadWrite)), map(here, path), map(there, path));
        there.on(&other, async |it| it.store(100, &[2]).await.unwrap());
        here.on(&own, async |it| it.store(0, &[1]).await.unwrap());
        let (stop, called) = scene.stop(async move |_| file.truncate(SIZE as u64 + 1).await);
        let synced = begin(there, &other, async |it| it.fsync().await);
        world.run_for(MOMENT);
        fault(scene);
        assert_eq!(scene.finish(synced), Ok(()));
        drop(stop);
        let _may_have_been_refused = scene.finish(called);
        let is_confirmed = scene.finish(begin(here, &own, async |it| it.fsync().await.is_ok()));
        assert_eq!(saved(scene)[100], 2, "a confirmed store is undone");
        assert!(saved(scene)[0] == 1 || !is_confirmed, "a confirmed store is missing");
    });
}

/// N605.
#[test]
fn a_crash_amid_a_truncation_undoes_no_other_machines_store() {
    keep_a_page_past_two_commits(|scene| {
        kill_node(scene);
        scene.world.run_for(LEASE_ENDS);
        std::mem::forget(start_node(scene));
    });
}

#[test]
fn nor_does_a_pause() {
    keep_a_page_past_two_commits(|&Scene { world, here, .. }| {
        pause(here);
        world.run_for(LEASE_ENDS);
        resume(here);
        world.run_for(MOMENT);
    });
}

/// N676.
#[test]
fn a_write_back_brings_no_bytes_of_a_hole_back() {
    for hole in [100..PAGE + 100, 0..PAGE] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [7; SIZE]);
            let (file, own, bytes) =
                (scene.open(flags(AccessMode::ReadWrite)), map(here, path), hole.clone());
            let punch = async move |_| file.allocate(bytes.start as u64..bytes.end as u64, PUNCHING).await;
            let (stop, punched) = scene.stop(punch);
            // The node gets the write-back only once the call has ended.
            here.linux.set_node_state(NodeState::Paused);
            let stored = begin(here, &own, store_and_unmap);
            world.run_for(MOMENT);
            drop(stop);
            world.run_for(MOMENT);
            here.linux.set_node_state(NodeState::Running);
            assert_eq!(scene.finish(punched), Ok(()));
            scene.finish(stored);
            assert_eq!(here.on(&own, async |it| it.fsync().await), Ok(()));
            let saved = saved(scene);
            assert!(!saved[hole.clone()].contains(&7), "old bytes are back");
            assert!(saved[0] == 1 || hole.start == 0, "the store beside the hole is lost");
        });
    }
}

/// They look just like a page that was copied before its hole was cleared.
#[test]
fn the_old_bytes_can_be_stored_into_a_hole_at_once() {
    for hole in [100..PAGE + 100, 0..PAGE] {
        at_each_step(|scene @ &Scene { here, there, path, .. }| {
            there.save(path, [7; SIZE]);
            let (file, bytes) = (scene.open(flags(AccessMode::ReadWrite)), hole.clone());
            let (stop, restored) = scene.stop(async move |_| {
                file.load(0, SIZE).await.unwrap();
                file.allocate(bytes.start as u64..bytes.end as u64, PUNCHING).await?;
                file.store(bytes.start as u64, &vec![7; bytes.len()]).await.unwrap();
                file.unmap().await;
                file.fsync().await
            });
            let late = here.linux.stop_touchers();
            drop(stop);
            scene.returns(&restored);
            drop(late);
            assert_eq!(scene.finish(restored), Ok(()));
            assert!(saved(scene) == [7; SIZE], "stores are lost");
        });
    }
}

/// N629. The program has closed its descriptor, and its pages are written back behind it.
#[test]
fn an_open_does_not_follow_another_machines_program_through_a_mapping() {
    const PAGES: usize = 4096;
    let (world, [here, there, ..]) = cluster_with(Settings { is_recent: true, ..Settings::default() });
    there.save("file", vec![0; PAGES * PAGE]);
    let file = Rc::new(here.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap()));
    here.on(&file, async |it| {
        it.load(0, PAGES * PAGE).await.map(|_| it.close_copy()).unwrap().await.unwrap()
    });
    let (reached, host) = (Rc::new(Cell::new(0)), here.computer.host());
    let progress = reached.clone();
    start(&here, async move {
        for at in (0..PAGES).map(|page| (page * PAGE) as u64) {
            file.store(at, &[1]).await.unwrap();
            file.begin_write_back(at..at + 1).await;
            progress.update(|count| count + 1);
            host.sleep(Duration::from_micros(500)).await;
        }
    });
    assert!(world.run_until(LEASE_ENDS, || reached.get() >= 100));
    let (first, reader) = (reached.get(), there.open("file"));
    assert!(reached.get() < PAGES / 2, "the open has waited until page {}", reached.get());
    assert_eq!(
        there.on(&reader, async move |it| it.read(((first - 1) * PAGE) as u64, 1).await.unwrap()),
        [1]
    );
}
