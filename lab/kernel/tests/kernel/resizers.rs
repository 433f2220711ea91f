//! A thread that has been given a size clears no later bytes, although it outlasts its node, or that lacks privilege.

use std::cell::Cell;
use std::time::Duration;

use larkfs_kernel::{Program, Stop};
use larkfs_vfs::{AccessMode, AttrChange, OpenFlags};

use crate::cluster::{LEASE_ENDS, flags, mode};
use crate::steps::{PAGE, Running, Scene, at_each_step, kill_node, start, start_as, start_node};

#[derive(Clone, Copy)]
enum Plight {
    Restarts(usize),
    NoPrivilege,
    None,
}

const PLIGHTS: [Plight; 3] = [Plight::Restarts(1), Plight::Restarts(2), Plight::NoPrivilege];

/// `stall` leaves the file with 100 bytes, and a thread here standing still. The file then grows, and a program here stores to it.
fn store_beside(plight: Plight, stall: impl Fn(&Scene) -> Option<(Stop, Running<()>)>) {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        if let Plight::NoPrivilege = plight {
            here.linux.take_privilege_away();
        }
        world.run_for(LEASE_ENDS);
        there.save(path, [1; 300]);
        scene.finish(start_as(here, 0, async move |it| it.stat(path).await.unwrap()));
        let Some((stop, called)) = stall(scene) else { return };
        for _ in 0..if let Plight::Restarts(count) = plight { count } else { 0 } {
            kill_node(scene);
            node.set(Some(start_node(scene)));
        }
        let grown = scene.write_there(100, vec![1; 100]);
        scene.returns(&grown);
        let stored = start_as(here, 0, async move |it| {
            let file = it.open(path, flags(AccessMode::ReadWrite)).await.unwrap();
            while file.stat().await.unwrap().size < 200 {
                it.stat(path).await.unwrap();
            }
            file.store(150, &[2; 50]).await.map(|()| file).unwrap()
        });
        scene.returns(&stored);
        drop(stop);
        [called, grown].into_iter().for_each(|it| scene.finish(it));
        scene.finish(start(here, scene.finish(stored).close())).unwrap();
        let saved = there.on(&there.open(path), async |it| it.read(0, PAGE).await.unwrap());
        assert!(saved == [&[1; 150][..], &[2; 50]].concat(), "bytes were cleared: {saved:?}");
    });
}

fn store_beside_a_call(call: impl AsyncFn(Program, &'static str) + Copy + 'static) {
    for plight in PLIGHTS {
        store_beside(plight, |scene @ &Scene { there, path, .. }| {
            there.save(path, [1; 100]);
            Some(scene.stop(async move |it| call(it, path).await))
        });
    }
}

#[test]
fn a_late_stat_clears_nothing() {
    store_beside_a_call(async |it, path| _ = it.stat(path).await.unwrap())
}

#[test]
fn a_late_chmod_clears_nothing() {
    store_beside_a_call(async |it, path| it.set_attr(path, mode(0o644)).await.unwrap())
}

#[test]
fn a_late_link_clears_nothing() {
    store_beside_a_call(async |it, path| it.link(path, &format!("{path}.link")).await.unwrap())
}

#[test]
fn a_late_truncation_clears_nothing() {
    for (plight, is_open) in PLIGHTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        store_beside(plight, |scene @ &Scene { there, path, .. }| {
            let file = is_open.then(|| scene.open(flags(AccessMode::WriteOnly)));
            let stalled = scene.stop(async move |it| match file {
                Some(file) => file.truncate(100).await.unwrap(),
                None => {
                    it.set_attr(path, AttrChange { size: Some(100), ..AttrChange::default() }).await.unwrap()
                }
            });
            (there.run(async move |it| it.stat(path).await.unwrap().size) == 100).then_some(stalled)
        });
    }
}

/// The node's own thread is the one that stands still.
#[test]
fn a_late_errand_clears_nothing() {
    let plights = PLIGHTS.into_iter().chain([Plight::None]);
    for (plight, opening) in plights.flat_map(|it| ["never", "at first", "throughout"].map(|how| (it, how))) {
        let kept = Cell::new(None);
        store_beside(plight, |scene @ &Scene { world, here, there, path, .. }| {
            let file = (opening != "never").then(|| scene.open(OpenFlags::default()));
            let stop = here.linux.stop_next_resizer();
            let change = AttrChange { size: Some(100), ..AttrChange::default() };
            scene.finish(start_as(there, 0, async move |it| it.set_attr(path, change).await.unwrap()));
            let looked = start_as(here, 0, async move |it| _ = it.stat(path).await.unwrap());
            world.run_for(Duration::from_secs(1));
            assert!(stop.is_reached());
            match file {
                Some(file) if opening == "at first" => scene.finish(start(here, file.close())).unwrap(),
                file => kept.set(file),
            }
            Some((stop, looked))
        });
    }
}

/// N963. The node dies just after a truncation has returned, and the file then grows within its last page.
#[test]
fn a_load_outlasts_a_restart_that_follows_a_truncation() {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 300]);
        let (reader, writer) = (here.open(path), scene.open(flags(AccessMode::ReadWrite)));
        let (stop, cut) = scene.stop(async move |_| writer.truncate(100).await.map(|()| writer));
        kill_node(scene);
        drop(stop);
        world.run_for(Duration::from_millis(100));
        if cut.0.borrow().is_none() {
            node.set(Some(start_node(scene)));
            return drop(scene.finish(cut));
        }
        scene.finish(scene.write_there(100, vec![2; 100]));
        let mapping = reader.clone();
        let loaded = start(here, async move { mapping.load(0, 1).await });
        node.set(Some(start_node(scene)));
        assert_eq!(scene.finish(loaded), Ok(vec![1]), "a fill was refused");
        assert_eq!(here.on(&reader, async |it| it.stat().await.unwrap().size), 200);
        assert_eq!(here.on(&reader, async |it| it.load(99, 2).await), Ok(vec![1, 2]));
    });
}
