//! Readers on three machines against a series of changes, with threads that are preempted at random.
//!
//! Each answer must be true of some state between the last change that had returned when it was asked for, and the last
//! that had begun when it came. `LARKFS_SEEDS=100..200` runs other seeds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use larkfs_fs::Refusal;
use larkfs_kernel::{File, Program};
use larkfs_vfs::{AccessMode, Error, OpenFlags, RenameMode};
use larkfs_world::World;

use crate::cluster::{ARTIST, LEASE_ENDS, Workstation, flags, for_each_seed_with, mode};

const CHANGES: usize = 60;
const READERS: usize = 6;
const STALL_MAX: Duration = Duration::from_millis(40);
const CALL_TIME_MAX: Duration = Duration::from_secs(20);
const FILE_BYTES_MAX: usize = 40_000;

fn for_each_seed(test: impl Fn(&World, &[Workstation], &mut Rng)) {
    for_each_seed_with(STALL_MAX, test)
}

/// The states that the changes have led to, in order.
struct History<S> {
    states: RefCell<Vec<S>>,
    last_returned: Cell<usize>,
    /// The state at which a machine was cut off, until it is back.
    last_before_cut: Cell<Option<usize>>,
    is_over: Cell<bool>,
}

impl<S: Clone> History<S> {
    /// Returns the answer, and the states that it may show.
    async fn during<T>(&self, call: impl Future<Output = T>) -> (T, Vec<S>) {
        let first = self.last_returned.get();
        (call.await, self.states.borrow()[first..].to_vec())
    }
}

/// `plan` chooses the next state, and `change` brings it about, on any machine. One reader's machine is sometimes cut off.
fn race<S: Clone + 'static, R: 'static>(
    (world, stations, random): (&World, &[Workstation], &mut Rng),
    first: S,
    plan: impl Fn(&S, &mut Rng) -> S,
    change: impl AsyncFn(Program, S, S, Rng) + Copy + 'static,
    prepare: impl AsyncFn(Program) -> R + Copy + 'static,
    look: impl AsyncFn(&mut R, &History<S>, &mut Rng) + Copy + 'static,
) {
    let history = Rc::new(History {
        states: vec![first].into(),
        last_returned: 0.into(),
        last_before_cut: None.into(),
        is_over: false.into(),
    });
    let readers = Vec::from_iter(stations[2..].iter().cycle().take(READERS).map(|station| {
        let (history, mut random, host) = (history.clone(), random.fork(), station.computer.host());
        let mut prepared = station.run_as(ARTIST, prepare);
        station.computer.spawn(async move {
            while !history.is_over.get() {
                let looked = host.timeout(CALL_TIME_MAX, look(&mut prepared, &history, &mut random)).await;
                looked.expect("a reader hangs");
                host.sleep(Duration::from_micros(10 << random.u32(..12))).await;
            }
        })
    }));
    for _ in 0..CHANGES {
        let is_cut = random.usize(..20) == 0;
        if is_cut {
            history.last_before_cut.set(Some(history.last_returned.get()));
            world.isolate(&stations[4].computer);
        } else if random.usize(..10) == 0 {
            stations[random.usize(..5)].linux.reclaim();
        }
        let old = history.states.borrow().last().unwrap().clone();
        let (new, station, its_random) = (plan(&old, random), &stations[random.usize(..4)], random.fork());
        history.states.borrow_mut().push(new.clone());
        let (program, its_history) = (station.linux.program(0), history.clone());
        let changed = station.computer.run_within(CALL_TIME_MAX, async move {
            change(program, old, new, its_random).await;
            its_history.last_returned.update(|last| last + 1);
        });
        changed.expect("a change hangs");
        world.run_for(Duration::from_micros(10 << random.u32(..14)));
        if is_cut {
            world.heal();
            world.run_for(LEASE_ENDS / 2);
            history.last_before_cut.set(None);
        }
    }
    history.is_over.set(true);
    assert!(world.run_until(2 * CALL_TIME_MAX, || readers.iter().all(|it| it.is_ready())));
}

/// No byte is ever zero, so padding shows.
fn edit(old: &[u8], random: &mut Rng, may_shrink: bool) -> Vec<u8> {
    let (mut new, byte) = (old.to_vec(), random.u8(1..));
    match random.usize(..3) {
        0 if may_shrink => new.truncate(random.usize(..=old.len())),
        1 => new[random.usize(..=old.len())..].iter_mut().take(5000).for_each(|it| *it = byte),
        _ => new.resize(FILE_BYTES_MAX.min(old.len() + (3 << random.u32(..12))), byte),
    }
    new
}

async fn rewrite(program: Program, old: Vec<u8>, new: Vec<u8>, mut random: Rng) {
    let same = old.iter().zip(&new).take_while(|(a, b)| a == b).count();
    let access = if random.bool() { AccessMode::WriteOnly } else { AccessMode::ReadWrite };
    let append = same == old.len() && random.bool();
    let file = program.open("file", OpenFlags { append, ..flags(access) }).await.unwrap();
    match new.len() {
        len if len < old.len() => file.truncate(len as u64).await.unwrap(),
        len if len == old.len() && access == AccessMode::ReadWrite && random.bool() => {
            file.store(same as u64, &new[same..]).await.unwrap()
        }
        _ => file.write(same as u64, new[same..].to_vec()).await.unwrap(),
    }
    file.close().await.unwrap();
}

async fn open_file(program: Program) -> (File, Program) {
    (program.open("file", OpenFlags::default()).await.unwrap(), program)
}

async fn read_file((file, program): &mut (File, Program), history: &History<Vec<u8>>, random: &mut Rng) {
    let size = history.states.borrow()[history.last_returned.get()].len();
    let (at, mut len) = (size.saturating_sub((1 << random.u32(..16)) - 1), 1 << random.u32(..16));
    let how =
        random.choice(["read", "read", "send", "send", "load", "load", "stat", "end", "reopen"]).unwrap();
    let (bytes, states) = match how {
        "read" => history.during(async { file.read(at as u64, len).await.unwrap() }).await,
        "send" => history.during(async { file.send(at as u64, len).await.unwrap() }).await,
        "load" => {
            len = len.min(size - at);
            match history.during(file.load(at as u64, len)).await {
                (Ok(bytes), states) => (bytes, states),
                (Err(_), states) => {
                    // A machine that is away refuses a load from past the end that it has last heard of.
                    let last_heard =
                        history.last_before_cut.get().map(|it| history.states.borrow()[it].len());
                    let mut sizes = states.iter().map(Vec::len).chain(last_heard);
                    return assert!(sizes.any(|size| size < at + len), "SIGBUS at {at}");
                }
            }
        }
        "reopen" => return *file = program.open("file", OpenFlags::default()).await.unwrap(),
        _ => {
            let size = async { if how == "end" { file.end().await } else { Ok(file.stat().await?.size) } };
            let (size, states) = history.during(size).await;
            let sizes = Vec::from_iter(states.iter().map(|it| it.len() as u64));
            let is_right =
                size.is_ok_and(|size| sizes.iter().min() <= Some(&size) && Some(&size) <= sizes.iter().max());
            return assert!(is_right, "{how} gave {size:?} for {sizes:?}");
        }
    };
    let sizes = Vec::from_iter(states.iter().map(Vec::len));
    let call = format!("{how} of {len} at {at} (direct: {}), with sizes {sizes:?}", file.has_direct_io());
    assert!(
        bytes.len() == len || sizes.iter().any(|&it| it <= at + bytes.len()),
        "{call} gave {}",
        bytes.len()
    );
    for (offset, byte) in (at..).zip(bytes) {
        // On any file system, a truncation can clear a page that a reader has taken.
        let is_cut_off = || byte == 0 && sizes.windows(2).any(|it| it[1] <= offset && offset < it[0]);
        assert!(
            states.iter().any(|it| it.get(offset) == Some(&byte)) || is_cut_off(),
            "{call} gave {byte} at {offset}"
        );
    }
}

fn race_on_contents(may_shrink: bool) {
    for_each_seed(|world, stations, random| {
        stations[0].save("file", [1; 100]);
        let plan = |old: &Vec<u8>, random: &mut _| edit(old, random, may_shrink);
        race((world, stations, random), vec![1; 100], plan, rewrite, open_file, read_file);
    });
}

#[test]
fn readers_of_a_growing_file_see_no_old_byte_and_no_padding() {
    race_on_contents(false);
}

#[test]
fn readers_amid_appends_and_truncations_see_no_old_byte_and_no_padding() {
    race_on_contents(true);
}

/// One machine keeps cutting a file, and another keeps writing all of it. No order of those makes a hole.
fn cut_and_write_over(is_racing: bool) {
    const BYTES: usize = 9000;
    for_each_seed(|world, stations, random| {
        let [cutter, writer, judge, ..] = stations else { unreachable!() };
        cutter.save("file", [1; BYTES]);
        let (mapped, host, is_read) = (writer.open("file"), writer.computer.host(), random.usize(..4) > 0);
        let _reader = writer.computer.spawn(async move {
            for _ in (0..).take_while(|_| is_read) {
                let _may_be_past_the_end = mapped.load(0, 1).await;
                host.sleep(Duration::from_millis(2)).await;
            }
        });
        for _ in 0..10 * CHANGES {
            let (size, program) = (random.u64(1..4096), cutter.linux.program(0));
            let cut = cutter.computer.spawn(async move {
                let file = program.open("file", flags(AccessMode::WriteOnly)).await.unwrap();
                (file.truncate(size).await.unwrap(), file.close().await.unwrap())
            });
            match is_racing {
                true => world.run_for(Duration::from_micros(10 << random.u32(..14))),
                false => assert!(world.run_until(CALL_TIME_MAX, || cut.is_ready())),
            }
            writer.run(async move |program| {
                let file = program.open("file", flags(AccessMode::ReadWrite)).await.unwrap();
                let written = file.write(0, vec![1; BYTES]).await;
                assert!(written.is_ok() || is_racing && written == Err(Error::Interrupted), "{written:?}");
                file.close().await.unwrap()
            });
            assert!(world.run_until(CALL_TIME_MAX, || cut.is_ready()));
            let saved = judge.on(&judge.open("file"), async |it| it.read(0, BYTES).await.unwrap());
            assert!(!saved.contains(&0), "zeroes have been saved");
        }
    });
}

#[test]
fn a_write_over_the_place_of_another_machines_truncation_keeps_its_bytes() {
    cut_and_write_over(false);
}

#[test]
fn a_write_that_races_with_another_machines_truncation_saves_no_zeroes() {
    cut_and_write_over(true);
}

/// A file in a directory. Both are moved and replaced, and either may be closed to the readers.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Tree {
    dir: &'static str,
    name: &'static str,
    size: u64,
    modes: [u16; 2],
}

const DIRS: [&str; 3] = ["a/x", "a/y", "b/x"];
const NAMES: [&str; 2] = ["f", "g"];

fn rearrange(&(mut tree): &Tree, random: &mut Rng) -> Tree {
    match random.usize(..5) {
        0 => tree.dir = random.choice(DIRS).unwrap(),
        1 => tree.name = random.choice(NAMES).unwrap(),
        2 => (tree.size, tree.modes[1]) = (tree.size + 1, 0o755),
        _ => tree.modes[random.usize(..2)] = random.choice([0o700, 0o755, 0o775]).unwrap(),
    }
    tree
}

async fn move_tree(program: Program, old: Tree, new: Tree, _: Rng) {
    let path = |tree: Tree| format!("{}/{}", tree.dir, tree.name);
    if old.dir != new.dir {
        program.rename(old.dir, new.dir, RenameMode::NoReplace).await
    } else if old.name != new.name {
        program.rename(&path(old), &path(new), RenameMode::Replace).await
    } else if old.size != new.size {
        let file = program.create("new", flags(AccessMode::WriteOnly)).await.unwrap();
        file.write(0, vec![1; new.size as usize]).await.unwrap();
        file.close().await.unwrap();
        program.rename("new", &path(new), RenameMode::Replace).await
    } else if old.modes[0] != new.modes[0] {
        program.set_attr(new.dir, mode(new.modes[0])).await
    } else {
        program.set_attr(&path(new), mode(new.modes[1])).await
    }
    .unwrap_or_else(|error| panic!("{old:?} to {new:?}: {error}"))
}

async fn walk_tree(program: &mut Program, history: &History<Tree>, random: &mut Rng) {
    let latest = history.states.borrow()[history.last_returned.get()];
    let (dir, name) = match random.usize(..4) {
        0 => (random.choice(DIRS).unwrap(), random.choice(NAMES).unwrap()),
        _ => (latest.dir, latest.name),
    };
    let (path, opens) = (format!("{dir}/{name}"), random.bool());
    let (found, states) = match opens {
        true => history.during(async { program.open(&path, OpenFlags::default()).await?.stat().await }).await,
        false => history.during(program.stat(&path)).await,
    };
    // Each step of a walk has an instant of its own.
    let ever = |holds: &dyn Fn(&Tree) -> bool| states.iter().any(holds);
    let is_right = match found {
        Ok(attr) => {
            ever(&|it| it.dir == dir)
                && ever(&|it| it.modes[0] != 0o700)
                && ever(&|it| it.name == name)
                && ever(&|it| (it.size, it.modes[1]) == (attr.size, attr.mode))
                && ever(&|it| !opens || it.modes[1] != 0o700)
        }
        Err(error) if error == Refusal::NotFound.into() => ever(&|it| (it.dir, it.name) != (dir, name)),
        Err(error) if error == Refusal::Denied.into() => {
            ever(&|it| it.modes[..=opens.into()].contains(&0o700))
        }
        Err(_) => false,
    };
    assert!(is_right, "{path} (opened: {opens}) gave {:?} in {states:?}", found.map(|it| (it.size, it.mode)));
}

#[test]
fn walks_see_no_old_name_and_no_old_right() {
    for_each_seed(|world, stations, random| {
        for dir in ["a", "b", "a/x"] {
            stations[0].run(async move |it| it.mkdir(dir).await.unwrap());
        }
        stations[0].save("a/x/f", [1]);
        let first = Tree { dir: "a/x", name: "f", size: 1, modes: [0o755; 2] };
        race((world, stations, random), first, rearrange, move_tree, async |it| it, walk_tree);
    });
}

/// The size of each file in a directory that is large and busy enough to be browsed by glances. Zero is for none.
type Frames = [u64; FRAMES];
const FRAMES: usize = 36;

fn rerender(&(mut frames): &Frames, random: &mut Rng) -> Frames {
    let (largest, size) = (frames.iter().max().copied().unwrap(), &mut frames[random.usize(..8) * 5]);
    *size = if *size > 0 && random.usize(..3) == 0 { 0 } else { largest + 1 };
    frames
}

async fn change_frame(program: Program, old: Frames, new: Frames, mut random: Rng) {
    let index = old.iter().zip(&new).position(|(old, new)| old != new).unwrap();
    let (path, bytes) = (format!("frames/{index:02}"), vec![1; new[index] as usize]);
    if bytes.is_empty() {
        return program.unlink(&path).await.unwrap();
    }
    let is_in_place = old[index] > 0 && random.bool();
    // The root may be in another shard.
    let draft = if index % 10 == 0 && random.bool() { "draft" } else { "frames/draft" };
    let file =
        program.create(if is_in_place { &path } else { draft }, flags(AccessMode::WriteOnly)).await.unwrap();
    file.write(0, bytes).await.and(file.close().await).unwrap();
    if !is_in_place {
        program.rename(draft, &path, RenameMode::Replace).await.unwrap()
    }
}

/// It dawdles, so that lulls end while it is at work.
async fn browse_frames(program: &mut Program, history: &History<Frames>, random: &mut Rng) {
    program.list("frames").await.unwrap();
    for index in 0..FRAMES {
        if index % 5 == 0 && random.usize(..4) == 0 {
            program.sleep(Duration::from_micros(100 << random.u32(..11))).await;
            let (dir, states) = history.during(program.stat("frames")).await;
            let counts =
                Vec::from_iter(states.iter().map(|it| it.iter().filter(|&&size| size > 0).count() as u64));
            let size = dir.unwrap().size;
            let has_draft = states.len() > 1 && counts.contains(&(size - 1));
            assert!(counts.contains(&size) || has_draft, "the directory has {size} names, for {counts:?}");
        }
        let (found, states) = history.during(program.stat(&format!("frames/{index:02}"))).await;
        let size = if found == Err(Refusal::NotFound.into()) { 0 } else { found.unwrap().size };
        let sizes = Vec::from_iter(states.iter().map(|it| it[index]));
        assert!(sizes.contains(&size), "frame {index} has {size} bytes, for {sizes:?}");
    }
}

#[test]
fn browsers_of_a_busy_directory_see_nothing_old() {
    let lulls = Cell::new(0);
    for_each_seed(|world, stations, random| {
        let (maker, first) = (&stations[random.usize(..5)], [1; FRAMES]);
        maker.run(async |it| it.mkdir("frames").await.unwrap());
        // With one, the browsers begin with tokens.
        let writers = random.usize(1..=3);
        for index in 0..FRAMES {
            let mut old = first;
            old[index] = 0;
            stations[index % writers]
                .run(async move |it| change_frame(it, old, first, Rng::with_seed(0)).await);
        }
        race((world, stations, random), first, rerender, change_frame, async |it| it, browse_frames);
        lulls.update(|sum| {
            stations.iter().fold(sum, |sum, it| sum + it.computer.host().meters().count("manager_lulls"))
        });
    });
    assert!(lulls.get() > 0, "no browser has had a lull");
}

#[test]
fn only_one_machine_claims_a_job_by_renaming_it() {
    for_each_seed(|world, stations, random| {
        for _ in 0..CHANGES / 2 {
            stations[0].save("job", "frame");
            let claims = Vec::from_iter(stations.iter().map(|station| {
                let (program, looks) = (station.linux.program(0), random.usize(..5));
                station.computer.spawn(async move {
                    for path in ["job", "claimed"].repeat(looks) {
                        let _may_be_absent = program.stat(path).await;
                    }
                    program.rename("job", "claimed", RenameMode::Replace).await
                })
            }));
            assert!(world.run_until(CALL_TIME_MAX, || claims.iter().all(|it| it.is_ready())));
            let refusals = Vec::from_iter(claims.iter().filter_map(|it| it.take()?.err()));
            assert_eq!(refusals, [Refusal::NotFound.into(); 4]);
        }
    });
}

/// The first 6,000 bytes exist throughout.
#[test]
fn appends_here_and_truncations_elsewhere_fail_no_reader() {
    const KEPT_BYTES: usize = 6000;
    for_each_seed(|world, stations, random| {
        stations[0].save("log", [1; KEPT_BYTES]);
        let programs = [(2, "append"), (1, "truncate"), (2, "load"), (2, "send")].map(|(index, role)| {
            let Workstation { computer, linux, .. } = &stations[index];
            let (program, host, mut random) = (linux.program(0), computer.host(), random.fork());
            computer.spawn(async move {
                let access = if matches!(role, "load" | "send") {
                    AccessMode::ReadOnly
                } else {
                    AccessMode::WriteOnly
                };
                let file = program
                    .open("log", OpenFlags { append: role == "append", ..flags(access) })
                    .await
                    .unwrap();
                let end = host.now() + Duration::from_secs(3);
                while host.now() < end {
                    match role {
                        "append" => file.write(0, vec![1; random.usize(1..9000)]).await.unwrap(),
                        "truncate" => file.truncate(KEPT_BYTES as u64).await.unwrap(),
                        "load" => assert_eq!(file.load(KEPT_BYTES as u64 - 1, 1).await, Ok(vec![1])),
                        _ => {
                            let sent = file.send(0, 1 << 20).await.unwrap();
                            assert_eq!(
                                (sent.len() >= KEPT_BYTES, sent.iter().position(|&it| it == 0)),
                                (true, None)
                            );
                        }
                    }
                    host.sleep(Duration::from_micros(random.u64(200..3000))).await;
                }
            })
        });
        assert!(world.run_until(CALL_TIME_MAX, || programs.iter().all(|it| it.is_ready())));
    });
}

#[test]
fn a_name_that_all_move_back_and_forth_is_moved_by_one_at_a_time() {
    for_each_seed(|world, stations, random| {
        match random.bool() {
            true => stations[0].save("0", "job"),
            false => stations[0].run(async |it| it.mkdir("0").await.unwrap()),
        }
        let balance = Rc::new(Cell::new(0));
        let movers = Vec::from_iter(stations.iter().chain(stations).map(|station| {
            let (program, balance) = (station.linux.program(0), balance.clone());
            station.computer.spawn(async move {
                for (from, to, step) in [("0", "1", 1), ("1", "0", -1)].repeat(CHANGES) {
                    match program.rename(from, to, RenameMode::Replace).await {
                        Ok(()) => balance.update(|balance| balance + step),
                        Err(error) => assert_eq!(error, Refusal::NotFound.into()),
                    }
                }
            })
        }));
        assert!(world.run_until(10 * CALL_TIME_MAX, || movers.iter().all(|it| it.is_ready())));
        assert_eq!(balance.get(), i32::from(stations[0].run(async |it| it.stat("1").await.is_ok())));
    });
}

#[test]
fn a_right_changes_while_this_machine_links_and_unlinks_the_file() {
    for_each_seed(|world, stations, _| {
        let [owner, user, ..] = stations else { unreachable!() };
        owner.save("file", "bytes");
        let linker = user.linux.program(0);
        let links = user.computer.spawn(async move {
            while linker.link("file", "link").await.and(linker.unlink("link").await).is_ok() {}
        });
        for bits in [0o700, 0o755].repeat(CHANGES) {
            owner.run(async move |it| it.set_attr("file", mode(bits)).await.unwrap());
            for _ in 0..3 {
                let opened =
                    user.run_as(ARTIST, async |it| it.open("file", OpenFlags::default()).await.map(drop));
                assert_eq!(opened, if bits == 0o755 { Ok(()) } else { Err(Refusal::Denied.into()) });
                world.run_for(STALL_MAX / 4);
            }
        }
        assert!(!links.is_ready(), "a link has failed");
    });
}

/// A lookup can find the new name while the kernel's locks are too busy to move the directory there.
#[test]
fn a_directory_can_be_moved_on_while_its_last_move_is_being_followed() {
    for_each_seed(|world, stations, random| {
        let [mover, .., worker] = stations else { unreachable!() };
        for dir in ["wip", "done", "tmp", "out", "wip/shot"] {
            worker.run(async move |it| it.mkdir(dir).await.unwrap());
        }
        worker.save("tmp/frame", "pixels");
        for _ in 0..10 {
            world.isolate(&worker.computer);
            mover.run(async |it| it.rename("wip/shot", "done/shot", RenameMode::Replace).await.unwrap());
            world.heal();
            let (host, delay) = (worker.computer.host(), Duration::from_micros(random.u64(..3000)));
            worker.run(async move |it| {
                let rename = async |from, to| it.rename(from, to, RenameMode::Replace).await.unwrap();
                let keep_locks_busy = async {
                    rename("tmp/frame", "out/frame").await;
                    rename("out/frame", "tmp/frame").await;
                };
                let move_back = async {
                    it.stat("done").await.unwrap();
                    host.sleep(delay).await;
                    rename("done/shot", "wip/shot").await;
                };
                let (seen, ..) =
                    futures::future::join3(it.stat("done/shot"), keep_locks_busy, move_back).await;
                assert!(seen.is_ok() || seen == Err(Refusal::NotFound.into()), "{seen:?}");
            });
        }
    });
}
