//! One call is stopped at each of its steps in turn, while something else happens. No other thread is preempted, so no
//! outcome depends on a seed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::{LockFamily, Refusal};
use larkfs_kernel::{File, NodeState, Program, Settings, Stop};
use larkfs_node::Node;
use larkfs_vfs::{AccessMode, AllocateMode, AttrChange, Kernel, OpenFlags, RenameMode, Result, Vnode};
use larkfs_world::{Computer, World};

use crate::cluster::{ARTIST, LEASE_ENDS, Workstation, cluster_on, config, flags, mode};

pub const PAGE: usize = 4096;
pub const HERE: usize = 4;
pub const CALL_TIME_MAX: Duration = Duration::from_secs(60);
/// Longer than the mount's own waits for a call, and shorter than a manager's for a node.
pub const WHILE: Duration = Duration::from_secs(5);

/// A call that may not have returned.
pub struct Running<T>(pub Rc<RefCell<Option<T>>>);

pub struct Scene<'a> {
    pub world: &'a World,
    /// The machine whose call is stopped.
    pub here: &'a Workstation,
    pub there: &'a Workstation,
    /// The program that makes it.
    pub program: Program,
    /// A name that no earlier step has used.
    pub path: &'static str,
    pub step: usize,
    pub is_last: Cell<bool>,
}

pub fn start<T: 'static>(station: &Workstation, call: impl Future<Output = T> + 'static) -> Running<T> {
    let outcome = Rc::new(RefCell::new(None));
    let running = Running(outcome.clone());
    station.computer.system().spawn(async move { drop(outcome.replace(Some(call.await))) });
    running
}

pub fn start_as<T: 'static>(
    station: &Workstation,
    uid: u32,
    call: impl AsyncFnOnce(Program) -> T + 'static,
) -> Running<T> {
    let program = station.linux.program(uid);
    start(station, async move { call(program).await })
}

impl Scene<'_> {
    pub fn stop<T: 'static>(&self, call: impl AsyncFnOnce(Program) -> T + 'static) -> (Stop, Running<T>) {
        let (stop, program) = (self.program.stop_after(self.step), self.program.clone());
        let running = start(self.here, async move { call(program).await });
        assert!(self.world.run_until(CALL_TIME_MAX, || stop.is_reached() || running.0.borrow().is_some()));
        self.is_last.set(!stop.is_reached());
        (stop, running)
    }

    /// It may also wait for the call that is stopped.
    pub fn returns<T>(&self, running: &Running<T>) -> bool {
        self.world.run_until(WHILE, || running.0.borrow().is_some())
    }

    pub fn finish<T>(&self, running: Running<T>) -> T {
        assert!(self.world.run_until(CALL_TIME_MAX, || running.0.borrow().is_some()), "a call hangs");
        running.0.take().unwrap()
    }

    pub fn open(&self, flags: OpenFlags) -> File {
        let (program, path) = (self.program.clone(), self.path);
        self.finish(start(self.here, async move { program.open(path, flags).await.unwrap() }))
    }

    pub fn write_there(&self, offset: usize, bytes: Vec<u8>) -> Running<()> {
        let path = self.path;
        start_as(self.there, 0, async move |it| {
            let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
            file.write(offset as u64, bytes).await.unwrap();
            file.close().await.unwrap()
        })
    }

    pub fn below(&self, name: &str) -> &'static str {
        format!("{}/{name}", self.path).leak()
    }

    pub fn make_directories(&self, names: &[&str]) {
        for dir in [""].iter().chain(names).map(|it| self.below(it)) {
            self.there.run(async move |it| it.mkdir(dir).await.unwrap());
        }
    }

    pub fn move_there(&self, from: &'static str, to: &'static str) -> Running<()> {
        start_as(self.there, 0, async move |it| it.rename(from, to, RenameMode::Replace).await.unwrap())
    }
}

pub fn at_each_step(test: impl Fn(&Scene)) {
    for is_recent in [false, true] {
        let (world, stations) = cluster_on(Settings { is_recent, ..Settings::default() }, Computer::system);
        let (world, here, there) = (&world, &stations[HERE], &stations[0]);
        for step in 0.. {
            eprintln!("step {step}, is_recent {is_recent}");
            let (program, path) = (here.linux.program(0), format!("{step}").leak());
            let scene = Scene { world, here, there, program, path, step, is_last: Cell::new(true) };
            test(&scene);
            if scene.is_last.get() {
                break;
            }
        }
    }
}

#[test]
fn a_change_of_attributes_here_hides_no_later_change_of_rights() {
    for (before, own) in
        [(0o700, mode(0o755)), (0o755, mode(0o755)), (0o755, mode(0o744)), (0o755, AttrChange::default())]
    {
        at_each_step(|scene @ &Scene { here, there, path, .. }| {
            there.save(path, "secret");
            there.run(async move |it| it.set_attr(path, mode(before)).await.unwrap());
            let open =
                || start_as(here, ARTIST, async move |it| it.open(path, OpenFlags::default()).await.is_ok());
            scene.finish(open());
            let (stop, changed) = scene.stop(async move |it| it.set_attr(path, own).await.unwrap());
            there.run(async move |it| it.set_attr(path, mode(0o700)).await.unwrap());
            let during = open();
            scene.returns(&during);
            drop(stop);
            let just_after = open();
            scene.finish(changed);
            let opened = [during, just_after, open()].map(|it| scene.finish(it));
            match there.run(async move |it| it.stat(path).await.unwrap().mode) {
                0o700 => assert_eq!(opened, [false; 3]),
                _ => assert!(opened[2]),
            }
        });
    }
}

/// A program changes a directory's mode, and so does another machine. A `mkdir` here then asks for the attributes, under the
/// directory's lock, and the program's next change waits behind it.
fn change_a_mode_twice(between: impl AsyncFn(&Program) + Copy + 'static) {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        scene.make_directories(&[]);
        let changer = here.run(async move |it| {
            let inside = it.chdir(path).await.unwrap();
            inside.set_attr(".", mode(0o755)).await.unwrap();
            between(&inside).await;
            inside
        });
        let new = scene.below("new");
        let (stop, made) = scene.stop(async move |it| it.mkdir(new).await);
        there.run(async move |it| it.set_attr(path, mode(0o700)).await.unwrap());
        let changed = start(here, async move { changer.set_attr(".", mode(0o750)).await });
        world.run_for(Duration::from_millis(50));
        drop(stop);
        assert!(scene.returns(&made), "each call waits for the other");
        assert_eq!([scene.finish(made), scene.finish(changed)], [Ok(()); 2]);
    });
}

#[test]
fn a_second_change_of_mode_is_not_taken_for_the_first() {
    change_a_mode_twice(async |it| drop(it.list(".").await.unwrap()));
}

#[test]
fn a_second_change_of_mode_is_not_taken_for_the_first_with_no_request_between() {
    change_a_mode_twice(async |_| ());
}

/// Linux lets an owner change a mode without asking who that is.
#[test]
fn a_change_of_owner_returns_only_once_each_kernel_has_it() {
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        there.save(path, "bytes");
        let vnode = Vnode::new(here.run(async move |it| it.stat(path).await.unwrap().ino), 0);
        let _open = here.open(path);
        let (stop, changed) = scene.stop(async move |it| it.set_attr(path, mode(0o644)).await.unwrap());
        let change = AttrChange { uid: Some(ARTIST), ..AttrChange::default() };
        let given = start_as(there, 0, async move |it| it.set_attr(path, change).await.unwrap());
        if scene.returns(&given) {
            assert_eq!(scene.finish(start(here, here.linux.peek(vnode))).unwrap().uid, ARTIST);
        }
        drop(stop);
        [changed, given].into_iter().for_each(|it| scene.finish(it));
    });
}

/// The `rename` here has the kernel's one lock on moves between directories.
fn move_beside_a_rename(of_directory: bool) {
    at_each_step(|scene @ &Scene { here, there, .. }| {
        scene.make_directories(&["old", "new", "old/shot", "tmp", "out"]);
        let [old, new, from, to] =
            ["old/shot", "new/shot", "tmp/frame", "out/frame"].map(|it| scene.below(it));
        match of_directory {
            true => there.run(async move |it| it.mkdir(from).await.unwrap()),
            false => there.save(from, "pixels"),
        }
        let worker = here.run(async move |it| it.chdir(old).await.unwrap());
        let (stop, renamed) =
            scene.stop(async move |it| it.rename(from, to, RenameMode::Replace).await.unwrap());
        let moved = scene.move_there(old, new);
        if scene.returns(&moved) {
            assert_eq!(worker.getcwd(), Ok(format!("/{new}")), "an old path");
        }
        drop(stop);
        [moved, renamed].into_iter().for_each(|it| scene.finish(it));
        assert_eq!(worker.getcwd(), Ok(format!("/{new}")));
    });
}

#[test]
fn a_move_returns_only_once_each_kernel_has_followed_it() {
    move_beside_a_rename(false)
}

#[test]
fn so_does_one_beside_a_move_of_another_directory() {
    move_beside_a_rename(true)
}

/// N28.
#[test]
fn the_loser_of_two_equal_renames_finds_no_source() {
    at_each_step(|scene @ &Scene { there, .. }| {
        scene.make_directories(&[]);
        let [from, to] = ["job", "taken"].map(|it| scene.below(it));
        there.save(from, "frame");
        let claim = async move |it: Program| it.rename(from, to, RenameMode::NoReplace).await.err();
        let (stop, first) = scene.stop(claim);
        let second = start_as(there, 0, claim);
        scene.returns(&second);
        drop(stop);
        let refusal = scene.finish(first).xor(scene.finish(second));
        assert_eq!(refusal, Some(Refusal::NotFound.into()), "the loser's error");
    });
}

/// The call meets a move that its kernel has had no lock to follow.
fn use_the_new_name(call: impl AsyncFn(Program, &str) -> Result<()> + Copy + 'static, expected: Result<()>) {
    at_each_step(|scene @ &Scene { world, here, there, .. }| {
        scene.make_directories(&["old", "new", "old/shot", "tmp", "out"]);
        let [old, new, from, to] =
            ["old/shot", "new/shot", "tmp/frame", "out/frame"].map(|it| scene.below(it));
        [from, scene.below("asset")].into_iter().for_each(|it| there.save(it, "pixels"));
        let worker = here.run(async move |it| it.chdir(old).await.unwrap());
        let (stop, renamed) =
            scene.stop(async move |it| it.rename(from, to, RenameMode::Replace).await.unwrap());
        let moved = scene.move_there(old, new);
        scene.returns(&moved);
        let made = start_as(here, 0, async move |it| call(it, new).await);
        _ = world.run_until(CALL_TIME_MAX, || made.0.borrow().is_some());
        drop(stop);
        [moved, renamed].into_iter().for_each(|it| scene.finish(it));
        assert_eq!(scene.finish(made), expected, "a stale name");
        assert_eq!(worker.getcwd(), Ok(format!("/{new}")));
    });
}

#[test]
fn a_name_to_which_a_directory_has_been_moved_is_not_stale() {
    let exists = Err(Refusal::Exists.into());
    use_the_new_name(async |it, new| it.symlink("target", new).await, exists);
    use_the_new_name(async |it, new| it.link(&new.replace("new/shot", "asset"), new).await, exists);
    use_the_new_name(async |it, new| it.mkdir(&format!("{new}/cache")).await, Ok(()))
}

#[larkfs_bugs::open(N51, "a stale name")]
#[test]
fn nor_is_it_for_a_second_try() {
    use_the_new_name(async |it, new| it.unlink(new).await, Err(Refusal::IsDirectory.into()))
}

/// A write here has the inode's lock as another machine lengthens the file.
fn look_past_the_old_end(can_bar: bool, look: impl AsyncFn(&File) -> Option<Vec<u8>> + Copy + 'static) {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        here.linux.allow_bar(can_bar);
        there.save(path, [1; PAGE]);
        let (reader, writer) = (here.open(path), scene.open(flags(AccessMode::ReadWrite)));
        let (stop, written) = scene.stop(async move |_| writer.write(0, vec![3]).await.map(|()| writer));
        let saved = scene.write_there(PAGE, vec![2]);
        let has_returned = world.run_until(3 * WHILE, || saved.0.borrow().is_some());
        let seen = has_returned.then(|| start(here, async move { look(&reader).await }));
        seen.iter().for_each(|it| _ = scene.returns(it));
        drop(stop);
        seen.into_iter().for_each(|it| assert_eq!(scene.finish(it), Some(vec![2]), "an early end"));
        scene.finish(saved);
        scene.finish(written).unwrap();
    });
}

#[test]
fn a_save_waits_for_the_size_where_the_bar_cannot_be_set() {
    for can_bar in [true, false] {
        look_past_the_old_end(can_bar, async |it| it.send(PAGE as u64, 1).await.ok())
    }
}

#[test]
fn a_mapping_reaches_a_save_that_has_returned() {
    look_past_the_old_end(true, async |it| it.load(PAGE as u64, 1).await.ok())
}

/// A call here stands still for longer than a manager waits for a silent node. Meanwhile a write to another file here may
/// be waiting for another machine.
fn load_beside_a_long_stall(
    has_waiting_write: bool,
    call: impl AsyncFn(&File) -> Result<()> + Copy + 'static,
) {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 100]);
        let (reader, writer) = (here.open(path), scene.open(flags(AccessMode::ReadWrite)));
        let _stop_there = has_waiting_write.then(|| keep_a_write_waiting(scene));
        let (stop, called) = scene.stop(async move |_| call(&writer).await.map(|()| writer));
        let (lease, saved) = (here.node.view().lease().map(|it| it.id), scene.write_there(PAGE, vec![2]));
        let has_returned = world.run_until(5 * WHILE, || saved.0.borrow().is_some());
        let seen = has_returned.then(|| start(here, async move { reader.load(PAGE as u64, 1).await.ok() }));
        seen.iter().for_each(|it| _ = scene.returns(it));
        drop(stop);
        seen.into_iter().for_each(|it| assert_eq!(scene.finish(it), Some(vec![2]), "an early end"));
        scene.finish(saved);
        scene.finish(start(here, scene.finish(called).unwrap().close())).unwrap();
        assert_eq!(here.node.view().lease().map(|it| it.id), lease);
    });
}

/// A synchronous write here lengthens another file, whose lock a call there keeps until the result is dropped.
fn keep_a_write_waiting(scene @ &Scene { world, here, there, path, .. }: &Scene) -> Stop {
    let (other, program): (&str, _) = (format!("{path}.other").leak(), there.linux.program(0));
    there.save(other, [1; 100]);
    let opener = program.clone();
    let file =
        scene.finish(start(there, async move { opener.open(other, flags(AccessMode::ReadWrite)).await }));
    let stop = program.stop_after(0);
    start(there, async move { file?.write(0, vec![3]).await });
    assert!(world.run_until(WHILE, || stop.is_reached()));
    let host = here.computer.system();
    start_as(here, 0, async move |it| {
        host.sleep(WHILE).await;
        it.open(other, OpenFlags { sync: true, ..flags(AccessMode::WriteOnly) })
            .await?
            .write(100, vec![2])
            .await
    });
    stop
}

#[test]
fn a_save_outwaits_a_long_stall_which_costs_no_lease() {
    load_beside_a_long_stall(false, async |it| it.write(100, vec![3]).await);
    load_beside_a_long_stall(false, async |it| it.set_attr(mode(0o644)).await)
}

#[test]
fn so_it_does_beside_a_write_that_waits() {
    load_beside_a_long_stall(true, async |it| it.write(100, vec![3]).await)
}

#[test]
fn a_mapping_reaches_a_save_from_before_its_open() {
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        there.save(path, [1; PAGE]);
        let (stop, changed) = scene.stop(async move |it| it.set_attr(path, mode(0o644)).await.unwrap());
        scene.finish(scene.write_there(PAGE, vec![2]));
        let seen = start_as(here, 0, async move |it| {
            it.open(path, OpenFlags::default()).await.unwrap().load(PAGE as u64, 1).await.ok()
        });
        scene.returns(&seen);
        drop(stop);
        scene.finish(changed);
        assert_eq!(scene.finish(seen), Some(vec![2]), "an early end");
    });
}

#[larkfs_bugs::limit(K11, "two versions")]
#[test]
fn a_read_shows_one_version() {
    at_each_step(|scene @ &Scene { there, path, .. }| {
        there.save(path, [1; 2 * PAGE]);
        let reader = scene.open(OpenFlags::default());
        let (stop, read) = scene.stop(async move |_| reader.read(0, 2 * PAGE).await.unwrap());
        let saved = scene.write_there(0, vec![2; 2 * PAGE]);
        scene.returns(&saved);
        drop(stop);
        let (bytes, ()) = (scene.finish(read), scene.finish(saved));
        assert!(bytes == [1; 2 * PAGE] || bytes == [2; 2 * PAGE], "two versions");
    });
}

/// What another machine's save does while a call here stands still.
#[derive(Clone, Copy)]
enum Growth {
    MustEnd,
    MayWait,
}

/// The kernel last saw `old_size` bytes. The file has 100 for the call, and grows while that stands still.
fn store_beside_a_resizing(
    old_size: usize,
    growth: Growth,
    call: impl AsyncFn(Program, &'static str) + Copy + 'static,
) {
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        there.save(path, vec![1; old_size]);
        here.run(async move |it| it.stat(path).await.unwrap());
        there.save(path, [1; 100]);
        let (stop, called) = scene.stop(async move |it| call(it, path).await);
        grow_and_store(scene, stop, called, growth)
    });
}

fn grow_and_store(
    scene @ &Scene { here, there, path, .. }: &Scene,
    stop: Stop,
    called: Running<()>,
    growth: Growth,
) {
    let mut grown = Some(scene.write_there(100, vec![1; 100]));
    match growth {
        Growth::MustEnd => grown.take().into_iter().for_each(|it| scene.finish(it)),
        Growth::MayWait => grown.iter().for_each(|it| _ = scene.returns(it)),
    }
    let stored = start_as(here, 0, async move |it| {
        let file = it.open(path, flags(AccessMode::ReadWrite)).await.unwrap();
        file.store(150, &[2; 50]).await.map(|()| file).unwrap()
    });
    scene.returns(&stored);
    drop(stop);
    [called].into_iter().chain(grown).for_each(|it| scene.finish(it));
    scene.finish(start(here, scene.finish(stored).close())).unwrap();
    let saved = there.on(&there.open(path), async |it| it.read(0, PAGE).await.unwrap());
    assert!(saved == [&[1; 150][..], &[2; 50]].concat(), "bytes were cleared: {saved:?}");
}

#[test]
fn a_stat_of_a_file_that_has_shrunk_clears_no_later_bytes() {
    store_beside_a_resizing(300, Growth::MustEnd, async |it, path| _ = it.stat(path).await.unwrap())
}

#[test]
fn a_stat_of_a_file_that_has_grown_clears_no_later_bytes() {
    store_beside_a_resizing(50, Growth::MustEnd, async |it, path| _ = it.stat(path).await.unwrap())
}

#[test]
fn a_chmod_or_a_link_clears_no_later_bytes() {
    store_beside_a_resizing(300, Growth::MayWait, async |it, path| {
        it.set_attr(path, mode(0o644)).await.unwrap()
    });
    store_beside_a_resizing(300, Growth::MayWait, async |it, path| {
        it.link(path, &format!("{path}.link")).await.unwrap()
    })
}

#[test]
fn a_truncation_by_name_clears_no_later_bytes() {
    at_each_step(|scene @ &Scene { there, path, .. }| {
        there.save(path, [1; 300]);
        let change = AttrChange { size: Some(100), ..AttrChange::default() };
        let (stop, called) = scene.stop(async move |it| it.set_attr(path, change).await.unwrap());
        if there.run(async move |it| it.stat(path).await.unwrap().size) == 100 {
            grow_and_store(scene, stop, called, Growth::MayWait)
        }
    });
}

#[test]
fn a_truncation_of_an_open_file_clears_no_later_bytes() {
    for access in [AccessMode::WriteOnly, AccessMode::ReadWrite] {
        at_each_step(|scene @ &Scene { there, path, .. }| {
            there.save(path, [1; 300]);
            let file = scene.open(flags(access));
            let (stop, called) = scene.stop(async move |_| file.truncate(100).await.unwrap());
            if there.run(async move |it| it.stat(path).await.unwrap().size) == 100 {
                grow_and_store(scene, stop, called, Growth::MayWait)
            }
        });
    }
}

/// The file shrinks, and gets a second name, after the call has looked its name up.
fn store_beside_an_overtaken(call: impl AsyncFn(Program, &'static str, &'static str) + Copy + 'static) {
    for early_step in 0..6 {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            let second: &str = format!("{path}.second").leak();
            there.save(path, [1; 300]);
            here.run(async move |it| it.stat(path).await.unwrap());
            let (early, program) = (scene.program.stop_after(early_step), scene.program.clone());
            let called = start(here, async move { call(program, path, second).await });
            let reach = |stop: &Stop| {
                assert!(world.run_until(CALL_TIME_MAX, || stop.is_reached() || called.0.borrow().is_some()))
            };
            reach(&early);
            there.save(path, [1; 100]);
            let _may_exist = there.run(async move |it| it.link(path, second).await);
            drop(early);
            let stop = scene.program.stop_after(scene.step);
            reach(&stop);
            scene.is_last.set(!stop.is_reached());
            grow_and_store(scene, stop, called, Growth::MayWait)
        });
    }
}

#[test]
fn an_overtaken_chmod_clears_no_later_bytes() {
    store_beside_an_overtaken(async |it, path, _| it.set_attr(path, mode(0o644)).await.unwrap())
}

#[test]
fn an_overtaken_creation_clears_no_later_bytes() {
    store_beside_an_overtaken(async |it, _, second| {
        _ = it.create(second, OpenFlags::default()).await.unwrap()
    })
}

#[test]
fn a_cached_append_shows_only_where_it_lands() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 100]);
        let (reader, writer) = (here.open(path), scene.open(flags(AccessMode::ReadWrite)));
        let (stop, appended) = scene.stop(async move |_| writer.append(vec![3; 100]).await.map(|()| writer));
        let saved = start_as(there, 0, async move |it| {
            let log =
                it.open(path, OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }).await.unwrap();
            log.write(0, vec![2; 100]).await.and(log.close().await).unwrap()
        });
        let is_first = world.run_until(3 * WHILE, || saved.0.borrow().is_some());
        let (host, outcome) = (here.computer.system(), appended.0.clone());
        let seen = start(here, async move {
            let mut seen = Vec::new();
            while outcome.borrow().is_none() {
                seen.extend(reader.load(100, 1).await.unwrap_or_default());
                host.sleep(Duration::from_micros(100)).await;
            }
            seen
        });
        world.run_for(Duration::from_millis(100));
        drop(stop);
        let (mut seen, ()) = (scene.finish(seen), scene.finish(saved));
        scene.finish(start(here, scene.finish(appended).unwrap().close())).unwrap();
        let landed = there.on(&there.open(path), async |it| it.read(100, 1).await.unwrap());
        seen.dedup();
        assert!(!is_first || seen.iter().all(|&it| it == landed[0]), "bytes at the old end: {seen:?}");
    });
}

/// An append that the kernel splits stands still while another machine appends. `meanwhile` ends the stall. Returns whether
/// the call has succeeded at each step.
fn append_beside_a_split_one(meanwhile: impl Fn(&Scene, &Rc<File>, Stop)) -> bool {
    let has_succeeded = Cell::new(true);
    for access in [AccessMode::WriteOnly, AccessMode::ReadWrite] {
        for has_o_append in [false, true] {
            at_each_step(|scene @ &Scene { here, there, path, .. }| {
                there.save(path, [1; 3000]);
                let (_reader, file) = (here.open(path), Rc::new(scene.open(flags(access))));
                let writer = file.clone();
                let (stop, appended) = scene.stop(async move |_| match has_o_append {
                    true => writer.append(vec![3; 3000]).await,
                    false => writer.append_once(vec![3; 3000]).await,
                });
                let saved = start_as(there, 0, async move |it| {
                    let flags = OpenFlags { append: true, ..flags(AccessMode::WriteOnly) };
                    let log = it.open(path, flags).await.unwrap();
                    log.write(0, vec![2; 100]).await.and(log.close().await).unwrap()
                });
                meanwhile(scene, &file, stop);
                let (appended, ()) = (scene.finish(appended), scene.finish(saved));
                let closed = scene.finish(start(here, async move { file.close_copy().await }));
                let is_saved = appended.and(closed).is_ok();
                has_succeeded.update(|has| has && is_saved);
                let log = there.on(&there.open(path), async |it| it.read(0, 2 * PAGE).await.unwrap());
                let runs = Vec::from_iter(log.chunk_by(u8::eq).map(|run| (run[0], run.len())));
                assert!(
                    runs.contains(&(2, 100)) && (runs.contains(&(3, 3000)) || !is_saved),
                    "torn: {runs:?}"
                );
            });
        }
    }
    has_succeeded.get()
}

#[test]
fn a_recall_waits_for_the_rest_of_an_append() {
    assert!(append_beside_a_split_one(|scene, _, _stop| scene.world.run_for(WHILE)));
}

#[test]
fn so_it_does_while_that_waits_out_a_short_lapse() {
    assert!(append_beside_a_split_one(|&Scene { world, here, .. }, _, stop| {
        let linux = here.linux.clone();
        here.computer.run(async move { linux.suspend_node() });
        drop(stop);
        world.run_for(Duration::from_millis(200));
        let linux = here.linux.clone();
        here.computer.run(async move { linux.wake_node() });
    }));
}

#[test]
fn the_close_of_a_copy_of_its_descriptor_does_not_split_an_append() {
    assert!(append_beside_a_split_one(|&Scene { world, here, .. }, file, _stop| {
        let file = file.clone();
        start(here, async move { file.close_copy().await.unwrap() });
        world.run_for(Duration::from_millis(200));
    }));
}

/// J18. Linux counts the first piece as written, so the record is whole only if the call succeeds.
#[test]
fn an_append_that_stalls_for_long_is_whole() {
    let is_whole = append_beside_a_split_one(|scene, _, _stop| scene.world.run_for(4 * WHILE));
    assert!(is_whole, "the log keeps part of a record");
}

#[test]
fn it_does_not_keep_its_machines_other_files_locked() {
    assert!(append_beside_a_split_one(|scene @ &Scene { world, here, path, .. }, _, _stop| {
        let unlocked = start_as(here, 0, async move |it| {
            let other = it.create(&format!("{path}.other"), flags(AccessMode::WriteOnly)).await.unwrap();
            other.lock(LockFamily::Flock, 0..u64::MAX, true, true).await.unwrap();
            other.unlock(LockFamily::Flock, 0..u64::MAX).await.unwrap()
        });
        world.run_for(2 * WHILE);
        assert!(scene.returns(&unlocked), "a bystander's unlock waits");
    }));
}

/// Its first piece has been saved by then, for the sake of the writes before it.
#[larkfs_bugs::open(J18, "the log keeps part of a record")]
#[test]
fn so_is_one_whose_node_is_then_cut_off() {
    let is_whole = append_beside_a_split_one(|&Scene { world, here, .. }, _, _stop| {
        world.run_for(3 * WHILE);
        world.isolate(&here.computer);
        world.run_for(LEASE_ENDS);
        world.heal();
    });
    assert!(is_whole, "the log keeps part of a record");
}

/// The `link` has the inode's lock, and has the other machine save. That needs the lock here once the file is open.
#[test]
fn a_link_whose_file_is_opened_meanwhile_holds_up_no_save() {
    for access in [AccessMode::WriteOnly, AccessMode::ReadWrite] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [1; 100]);
            let (stop, opened) = scene.stop(async move |it| it.open(path, flags(access)).await.unwrap());
            let _unsaved = there.run(async move |it| {
                let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
                file.write(PAGE as u64, vec![2]).await.map(|()| file).unwrap()
            });
            there.computer.pause();
            let linked =
                start_as(here, 0, async move |it| it.link(path, &format!("{path}.link")).await.unwrap());
            world.run_for(Duration::from_millis(100));
            drop(stop);
            world.run_for(Duration::from_millis(100));
            there.computer.resume();
            assert!(scene.returns(&linked) && scene.returns(&opened), "the link waits");
        });
    }
}

pub fn kill_node(Scene { here, .. }: &Scene) {
    here.linux.set_node_state(NodeState::Dead);
    here.computer.kill();
}

pub fn start_node(Scene { here, there, .. }: &Scene) -> Node {
    here.computer.restart();
    let (linux, rpc, config) = (here.linux.clone(), here.computer.rpc(), config(HERE, &there.computer));
    here.computer.run(async move { linux.start_node(&rpc, config).await.unwrap() })
}

/// The node dies and comes back at each step of a call and its `fsync`, while another machine appends.
fn restart_amid(flags: OpenFlags, call: impl AsyncFn(&File) -> bool + Copy + 'static, own_bytes: usize) {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 100]);
        let (reader, file) = (here.open(path), scene.open(flags));
        here.on(&reader, async |it| it.read(0, PAGE).await.unwrap());
        let (stop, called) =
            scene.stop(async move |_| (call(&file).await && file.fsync().await.is_ok(), file));
        kill_node(scene);
        there.append(path, [2; 100]);
        node.set(Some(start_node(scene)));
        let read = || {
            let reader = reader.clone();
            start(here, async move { reader.read(0, 3 * PAGE).await })
        };
        let early = read();
        scene.returns(&early);
        drop(stop);
        let meanwhile = read();
        let (is_saved, file) = scene.finish(called);
        let _may_have_failed = scene.finish(start(here, file.close()));
        world.run_for(LEASE_ENDS);
        let saved = there.on(&there.open(path), async |it| it.read(0, 3 * PAGE).await.unwrap());
        let count = |bytes: &[u8], byte| bytes.iter().filter(|&&it| it == byte).count();
        assert_eq!(count(&saved, 2), 100, "the other machine's append");
        assert!(!is_saved || count(&saved, 3) == own_bytes, "its own bytes");
        assert!(scene.finish(read()) == Ok(saved.clone()), "the last read");
        for seen in [early, meanwhile].into_iter().filter_map(|it| scene.finish(it).ok()) {
            assert!(
                count(&seen, 2) == 100 && saved[100..].starts_with(&seen[100..]),
                "wrong bytes: {seen:?}"
            );
        }
    });
}

#[test]
fn a_restart_amid_a_direct_append_shows_no_wrong_byte() {
    let log = OpenFlags { append: true, ..flags(AccessMode::WriteOnly) };
    restart_amid(log, async |it| it.write(0, vec![3; PAGE]).await.is_ok(), PAGE)
}

#[test]
fn a_restart_amid_a_cached_append_shows_no_wrong_byte() {
    restart_amid(flags(AccessMode::ReadWrite), async |it| it.append(vec![3; PAGE]).await.is_ok(), PAGE)
}

#[test]
fn a_restart_amid_an_overwrite_or_a_store_shows_no_wrong_byte() {
    restart_amid(flags(AccessMode::ReadWrite), async |it| it.write(0, vec![3; 50]).await.is_ok(), 50);
    restart_amid(flags(AccessMode::ReadWrite), async |it| it.store(0, &[3; 50]).await.is_ok(), 50)
}

#[test]
fn a_restart_amid_a_punch_a_chmod_or_a_read_shows_no_wrong_byte() {
    let (both, punch) = (flags(AccessMode::ReadWrite), AllocateMode { zero: true, keep_size: true });
    restart_amid(both, async move |it| it.allocate(0..50, punch).await.is_ok(), 0);
    restart_amid(both, async |it| it.set_attr(mode(0o644)).await.is_ok(), 0);
    restart_amid(both, async |it| it.read(0, PAGE).await.is_ok() && it.end().await.is_ok(), 0)
}

/// The `rename` has the other machine save, which needs the inode's lock here. The node that has answered its lookups is gone.
#[test]
fn a_rename_that_spans_a_restart_holds_up_no_save() {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { world, there, path, .. }| {
        there.save(path, [1; 100]);
        let _open = scene.open(flags(AccessMode::ReadWrite));
        let (stop, renamed) =
            scene.stop(async move |it| it.rename(path, &format!("{path}.new"), RenameMode::Replace).await);
        if !stop.is_reached() {
            return;
        }
        kill_node(scene);
        node.set(Some(start_node(scene)));
        world.run_for(LEASE_ENDS);
        let _unsaved = there.run(async move |it| {
            let file = it.open(path, flags(AccessMode::WriteOnly)).await?;
            file.write(PAGE as u64, vec![2]).await.map(|()| file)
        });
        drop(stop);
        assert!(scene.returns(&renamed), "the rename waits");
    });
}

/// The node dies at each step of a `rename`, and another machine makes the same move before it is back.
fn claim_across_restarts(names: [&str; 2], restarts: usize, prepare: impl Fn(&Scene, &'static str)) {
    let node = Cell::new(None);
    at_each_step(|scene @ &Scene { there, .. }| {
        scene.make_directories(&[]);
        let [from, to] = names.map(|it| scene.below(it));
        prepare(scene, from);
        let claim = async move |it: Program| it.rename(from, to, RenameMode::Replace).await.is_ok();
        let (stop, first) = scene.stop(claim);
        if !stop.is_reached() {
            return;
        }
        kill_node(scene);
        let has_second_won = scene.finish(start_as(there, 0, claim));
        node.set(Some(start_node(scene)));
        for _ in 1..restarts {
            kill_node(scene);
            node.set(Some(start_node(scene)));
        }
        drop(stop);
        assert!(!(scene.finish(first) && has_second_won), "both have succeeded");
    });
}

#[test]
fn only_one_of_two_equal_renames_succeeds_although_one_spans_a_restart() {
    claim_across_restarts(["job", "taken"], 1, |scene, from| scene.there.save(from, "frame"));
}

#[test]
fn only_one_of_two_equal_renames_of_long_names_succeeds_although_one_spans_two_restarts() {
    let [from, to] = ["job", "taken"].map(|it| format!("{it:_>200}"));
    claim_across_restarts([&from, &to], 2, |scene, from| scene.there.save(from, "frame"));
}

/// The kernel finds the old name without asking.
#[test]
fn only_one_of_two_equal_renames_of_a_lent_name_succeeds_although_one_spans_restarts() {
    for restarts in [1, 2] {
        claim_across_restarts(
            ["job", "taken"],
            restarts,
            |scene @ &Scene { world, here, there, .. }, from| {
                world.run_for(LEASE_ENDS);
                there.save(from, "frame");
                for _ in 0..3 {
                    scene.finish(start_as(here, 0, async move |it| it.stat(from).await.unwrap()));
                }
                world.run_for(Duration::from_millis(100));
            },
        );
    }
}

#[test]
fn only_one_of_two_equal_renames_of_a_directory_succeeds_although_one_spans_a_restart() {
    claim_across_restarts(["job", "taken"], 1, |scene, from| {
        scene.there.run(async move |it| it.mkdir(from).await.unwrap());
    });
}

#[test]
fn a_fill_that_a_stop_overtakes_leaves_no_mark() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        let last_version: &str = format!("{path}.last").leak();
        [path, last_version].into_iter().for_each(|it| there.save(it, [1; 100]));
        let file = scene.open(flags(AccessMode::ReadWrite));
        let writer = there.run(async move |it| {
            let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
            file.write(0, vec![2]).await.map(|()| file).unwrap()
        });
        there.computer.pause();
        start(here, async move { file.load(0, 1).await });
        world.run_for(Duration::from_millis(100));
        let (linux, client) = (here.linux.clone(), here.node.fs());
        let stopped = here.computer.spawn(async move {
            linux.suspend_node();
            client.flush_all().await.unwrap()
        });
        world.run_for(Duration::from_millis(100));
        there.computer.resume();
        world.run_for(WHILE);
        assert!(stopped.is_ready());
        scene.finish(start(there, writer.close())).unwrap();
        kill_node(scene);
        let renamed = there.run(async move |it| it.rename(path, last_version, RenameMode::Replace).await);
        assert_eq!(renamed, Ok(()));
    });
}
