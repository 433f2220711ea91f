//! Once a reader on the writer's machine has seen a write, no later read there gives the bytes that it has replaced.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Timestamp;
use larkfs_kernel::{File, NodeState, Settings, Stop};
use larkfs_vfs::{AccessMode, AttrChange, Kernel, OpenFlags, Time, Vnode};

use crate::cluster::{LEASE_ENDS, cluster_with, flags, for_each_seed_with, mode};
use crate::steps::{PAGE, Running, Scene, at_each_step, start, start_as};

const MOMENT: Duration = Duration::from_millis(50);

#[derive(Debug, Clone, Copy)]
enum Look {
    Read,
    Load,
    /// Where the kernel has no direct handle that reads, this is one more `Read`.
    Direct,
}

impl Look {
    fn flags(self) -> OpenFlags {
        match self {
            Look::Direct => OpenFlags { append: true, ..flags(AccessMode::ReadWrite) },
            _ => OpenFlags::default(),
        }
    }

    async fn at(self, file: &File, offset: usize) -> u8 {
        match self {
            Look::Load => file.load(offset as u64, 1).await.unwrap()[0],
            _ => file.read(offset as u64, 1).await.unwrap()[0],
        }
    }
}

/// Looks at the first byte in each way in turn, until it is ended.
struct Watch {
    is_over: Rc<Cell<bool>>,
    seen: Running<Vec<u8>>,
}

impl Watch {
    fn begin(&Scene { here, path, .. }: &Scene, looks: &[Look]) -> Watch {
        let open =
            |&look: &Look| (look, here.run(async move |it| it.open(path, look.flags()).await.unwrap()));
        let (files, is_over) = (Vec::from_iter(looks.iter().map(open)), Rc::new(Cell::new(false)));
        let (host, is_ended) = (here.computer.system(), is_over.clone());
        // No errand of the node is as quick as a direct reader that makes the first look.
        let pause = Duration::from_micros(if matches!(looks[0], Look::Direct) { 5 } else { 200 });
        let seen = start(here, async move {
            let mut seen = Vec::new();
            while !is_ended.get() {
                for (look, file) in &files {
                    seen.push(look.at(file, 0).await);
                }
                seen.dedup();
                host.sleep(pause).await;
            }
            seen
        });
        Watch { is_over, seen }
    }

    #[track_caller]
    fn end(self, scene: &Scene) {
        scene.world.run_for(MOMENT);
        self.is_over.set(true);
        assert_eq!(scene.finish(self.seen), [1, 2], "old bytes after new ones");
    }
}

/// A write here stands still at each step, and `meanwhile` lets it go on. Another machine has the file's pages.
fn watch_a_write(writing: OpenFlags, looks: &[Look], meanwhile: impl Fn(&Scene, Stop)) {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        here.linux.keep_positions(writing.access == AccessMode::WriteOnly && !writing.sync);
        there.save(path, [1; 3 * PAGE]);
        let (far, writer) = (there.open(path), scene.open(writing));
        assert_eq!(writer.has_direct_io(), writing.sync);
        there.on(&far, async |it| it.read(0, PAGE).await.unwrap());
        let watch = Watch::begin(scene, looks);
        world.run_for(MOMENT);
        let (stop, written) =
            scene.stop(async move |_| writer.write(0, vec![2; PAGE]).await.map(|()| writer));
        world.run_for(MOMENT);
        meanwhile(scene, stop);
        let _writer = scene.finish(written).unwrap();
        watch.end(scene);
    });
}

fn watch_a_cached_write(looks: &[Look], meanwhile: impl Fn(&Scene, Stop)) {
    [AccessMode::ReadWrite, AccessMode::WriteOnly]
        .into_iter()
        .for_each(|it| watch_a_write(flags(it), looks, &meanwhile))
}

/// Linux drops the pages by itself for a new modification time, and when a direct handle is mapped.
#[test]
fn a_write_that_waits_for_its_token_outlasts_its_pages() {
    for access in [AccessMode::ReadWrite, AccessMode::WriteOnly] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            here.linux.keep_positions(true);
            there.save(path, [1; 3 * PAGE]);
            let (far, writer) = (there.open(path), scene.open(flags(access)));
            there.on(&far, async |it| it.read(0, PAGE).await.unwrap());
            let vnode = Vnode::new(there.on(&far, async |it| it.stat().await.unwrap().ino), 0);
            let watch = Watch::begin(scene, &[Look::Read, Look::Load]);
            world.run_for(MOMENT);
            there.computer.pause();
            let written = start(here, async move { writer.write(0, vec![2; PAGE]).await.map(|()| writer) });
            world.run_for(MOMENT);
            scene.finish(start(here, here.linux.drop_pages(vnode, 0..u64::MAX)));
            world.run_for(MOMENT);
            there.computer.resume();
            let _writer = scene.finish(written).unwrap();
            watch.end(scene);
        });
    }
}

#[test]
fn a_write_outlasts_another_machines_save_of_other_bytes() {
    watch_a_cached_write(&[Look::Read, Look::Load], |scene, stop| {
        let saved = scene.write_there(2 * PAGE, vec![3]);
        scene.world.run_for(MOMENT);
        drop(stop);
        scene.finish(saved)
    })
}

#[test]
fn a_direct_read_has_what_a_cached_one_has_shown() {
    watch_a_write(flags(AccessMode::ReadWrite), &[Look::Read, Look::Direct], |_, _| ())
}

#[test]
fn a_cached_read_has_what_a_direct_one_has_shown() {
    let direct = OpenFlags { sync: true, ..flags(AccessMode::WriteOnly) };
    [Look::Read, Look::Load]
        .into_iter()
        .for_each(|look| watch_a_write(direct, &[Look::Direct, look], |_, _| ()))
}

fn stand_still_through_a_lapse(&Scene { world, here, .. }: &Scene, _stop: Stop) {
    here.linux.set_node_state(NodeState::Paused);
    here.computer.pause();
    world.run_for(Duration::from_secs(3));
    here.computer.resume();
    here.linux.set_node_state(NodeState::Running);
    world.run_for(Duration::from_secs(2));
}

#[test]
fn a_write_that_stands_still_through_a_lapse_is_still_read() {
    watch_a_cached_write(&[Look::Read], stand_still_through_a_lapse)
}

/// Linux drops the pages by itself when it takes a new modification time in beside new rights.
#[test]
fn a_write_that_stands_still_is_read_beside_another_machines_change_of_mode_and_time() {
    watch_a_cached_write(&[Look::Read], |scene @ &Scene { world, there, path, .. }, stop| {
        let change = AttrChange { mtime: Some(Time::At(Timestamp::default())), ..mode(0o600) };
        let changed = start_as(there, 0, async move |it| it.set_attr(path, change).await.unwrap());
        world.run_for(Duration::from_secs(1));
        drop(stop);
        scene.finish(changed)
    })
}

#[test]
fn and_beside_a_mapping_of_a_direct_handle() {
    for opens_early in [false, true] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [1; 3 * PAGE]);
            let writer = scene.open(flags(AccessMode::ReadWrite));
            let early = opens_early.then(|| scene.open(Look::Direct.flags()));
            let watch = Watch::begin(scene, &[Look::Read]);
            world.run_for(MOMENT);
            let (stop, written) =
                scene.stop(async move |_| writer.write(0, vec![2; PAGE]).await.map(|()| writer));
            world.run_for(MOMENT);
            let mapped = start_as(here, 0, async move |it| {
                let file = match early {
                    Some(file) => file,
                    None => it.open(path, Look::Direct.flags()).await.unwrap(),
                };
                file.load(2 * PAGE as u64, 1).await.unwrap();
            });
            world.run_for(MOMENT);
            drop(stop);
            let _writer = (scene.finish(written).unwrap(), scene.finish(mapped));
            watch.end(scene);
        });
    }
}

/// A fault passes no gate. Its fill cannot wait for the inode's lock, whose holder may be waiting for that page.
#[larkfs_bugs::open(N177, "old bytes after new ones")]
#[test]
fn so_it_is_through_a_mapping() {
    watch_a_cached_write(&[Look::Load], stand_still_through_a_lapse)
}

/// As LMDB's readers and its writer do with their first page. The write waits for the load's fill, with the inode's lock.
#[test]
fn a_load_and_a_write_of_one_page_both_outlast_a_lapse() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; PAGE]);
        let (reader, writer) = (here.open(path), scene.open(flags(AccessMode::ReadWrite)));
        let (stop, written) = scene.stop(async move |_| writer.write(100, vec![2]).await.map(|()| writer));
        here.linux.set_node_state(NodeState::Paused);
        here.computer.pause();
        world.run_for(LEASE_ENDS);
        let loaded = start(here, async move { reader.load(0, 1).await });
        world.run_for(MOMENT);
        drop(stop);
        world.run_for(MOMENT);
        here.computer.resume();
        here.linux.set_node_state(NodeState::Running);
        assert_eq!(scene.finish(loaded), Ok(vec![1]));
        scene.finish(written).unwrap();
    });
}

/// One program writes rising numbers, in calls that the kernel splits, while programs on all machines read them.
#[test]
fn no_reader_sees_a_number_fall() {
    const PLACES: [usize; 3] = [2 * PAGE + 50, PAGE, 100];
    for_each_seed_with(Duration::from_millis(5), |world, stations, random| {
        stations[0].save("table", [0; 4 * PAGE]);
        let (access, sync) =
            ([AccessMode::ReadWrite, AccessMode::WriteOnly][random.usize(..2)], random.bool());
        let (is_over, falls) = (Rc::new(Cell::new(false)), Rc::new(RefCell::new(Vec::new())));
        for (index, look) in [(0, Look::Read), (0, Look::Load), (1, Look::Read), (2, Look::Load)] {
            let (is_over, falls, mut random) = (is_over.clone(), falls.clone(), random.fork());
            let host = stations[index].computer.host();
            start_as(&stations[index], 0, async move |it| {
                let (file, mut least) = (it.open("table", look.flags()).await.unwrap(), [0; PLACES.len()]);
                while !is_over.get() {
                    let place = random.usize(..PLACES.len());
                    let number = look.at(&file, PLACES[place]).await;
                    falls
                        .borrow_mut()
                        .extend((number < least[place]).then_some((index, look, place, number)));
                    // A write shows from its start on, and after the one before.
                    for (other, least) in least.iter_mut().enumerate() {
                        *least = number.saturating_sub(u8::from(other < place)).max(*least);
                    }
                    host.sleep(Duration::from_micros(random.u64(..500))).await;
                }
            });
        }
        let host = stations[0].computer.host();
        stations[0].run(async move |it| {
            let file = it.open("table", OpenFlags { sync, ..flags(access) }).await.unwrap();
            for number in 1..=100 {
                file.write(100, vec![number; 2 * PAGE]).await.unwrap();
                host.sleep(Duration::from_millis(u64::from(number % 4))).await;
            }
            file.close().await.unwrap()
        });
        is_over.set(true);
        world.run_for(MOMENT);
        assert!(falls.borrow().is_empty(), "{falls:?}");
    });
}

/// N400. The writer's kernel learns the size only when the call returns, and that waits for the silent machine's lease.
#[test]
fn a_growth_that_another_machine_has_read_is_read_on_its_writers_machine_too() {
    let ways = [AccessMode::WriteOnly, AccessMode::ReadWrite]
        .map(|access| [false, true].map(|append| OpenFlags { sync: true, append, ..flags(access) }));
    for (is_recent, way) in ways.into_iter().flatten().flat_map(|way| [(false, way), (true, way)]) {
        let (world, stations) = cluster_with(Settings { is_recent, ..Settings::default() });
        let [there, .., silent, here] = &stations;
        there.save("log", "a");
        let [theirs, own, _silents] = [there, here, silent].map(|it| it.open("log"));
        let writer = here.run(async move |it| it.open("log", way).await.unwrap());
        // It takes the token while all can answer.
        let writer = here.run(async |_| writer.write(1, b"b".to_vec()).await.map(|_| writer).unwrap());
        world.isolate(&silent.computer);
        let write = start(here, async move { writer.write(2, b"c".to_vec()).await.unwrap() });
        world.run_for(MOMENT);
        assert_eq!(there.on(&theirs, async |it| it.read(0, 9).await.unwrap()), b"abc");
        assert!(write.0.borrow().is_none(), "the write has not waited");
        assert_eq!(here.on(&own, async |it| it.read(0, 9).await.unwrap()), b"abc", "{way:?}");
        assert!(world.run_until(LEASE_ENDS, || write.0.borrow().is_some()));
    }
}

#[test]
fn so_it_is_at_whichever_step_its_call_stands_still() {
    for (access, sync) in
        [AccessMode::WriteOnly, AccessMode::ReadWrite].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        at_each_step(|scene @ &Scene { here, there, path, .. }| {
            there.save(path, "a");
            let (theirs, own, writer) =
                (there.open(path), here.open(path), scene.open(OpenFlags { sync, ..flags(access) }));
            assert_eq!(here.on(&own, async |it| it.read(0, 9).await.unwrap()), b"a");
            let (stop, write) =
                scene.stop(async move |_| writer.write(1, b"b".to_vec()).await.map(|_| writer));
            let first = start(there, async move { theirs.read(0, 9).await.unwrap() });
            let has_returned = scene.returns(&first);
            let second = start(here, async move { own.read(0, 9).await.unwrap() });
            scene.returns(&second);
            drop(stop);
            let (first, second) = (scene.finish(first), scene.finish(second));
            assert!(!has_returned || second >= first, "{second:?} after {first:?}, {access:?}, {sync}");
            scene.finish(write).unwrap();
        })
    }
}
