//! Programs on several machines keep using one file, with no fault. Each call must get its turn, and none may have to wait
//! for a time limit. `LARKFS_SEEDS=100..200` runs other seeds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use larkfs_kernel::{File, Program};
use larkfs_vfs::{AccessMode, AllocateMode, AttrChange, OpenFlags, Result, Time};
use larkfs_world::World;

use crate::cluster::{ARTIST, Workstation, cluster, flags, for_each_seed_with, mode};
use crate::steps::{Scene, at_each_step, start, start_as};

const STALL_MAX: Duration = Duration::from_millis(2);
const RUN_TIME: Duration = Duration::from_secs(10);
const HANG_TIME: Duration = Duration::from_secs(30);
/// A truncation beside dirty pages can wait this long for another kernel, whose growth is then barred (K52).
const BARRING_TIME: Duration = Duration::from_secs(3);
const KEPT_BYTES: u64 = 4096;

/// What a program keeps doing.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Role {
    /// Appends a line, and saves it.
    Log,
    /// The same through the pages. Every other record ends with a page.
    CachedLog,
    /// Without saving, and from a mapping of the other file.
    MappedLog,
    Write,
    /// Opens the file, writes it, truncates it, and closes it.
    Update,
    /// Stores, truncates, writes and saves.
    Edit,
    Zero,
    /// Stores to a mapping whose descriptor has been closed.
    Paint,
    Link,
    Chmod,
    Tag,
    Seek,
    Read,
    Send,
    Load,
    /// Only keeps the file open.
    View,
}

use Role::*;

impl Role {
    const WRITERS: [Role; 7] = [Log, CachedLog, Write, Update, Edit, Zero, Paint];
    const OTHERS: [Role; 8] = [Link, Chmod, Tag, Seek, Read, Send, Load, View];

    fn flags(self) -> OpenFlags {
        match self {
            Log => OpenFlags { append: true, ..flags(AccessMode::WriteOnly) },
            Write | Zero => flags(AccessMode::WriteOnly),
            CachedLog | MappedLog | Edit | Paint => flags(AccessMode::ReadWrite),
            _ => flags(AccessMode::ReadOnly),
        }
    }

    async fn play(self, program: &Program, path: &str, file: &File, random: &mut Rng) -> Result<()> {
        let at = KEPT_BYTES + random.u64(..5000);
        match self {
            Log => file.write(0, vec![1; 90]).await.and(file.fsync().await),
            CachedLog => file.append(vec![1; 2048]).await.and(file.fsync().await),
            MappedLog => file.append(vec![1; 3000]).await,
            Write => file.write(at, vec![1; 3000]).await,
            Update => {
                let file = program.open(path, flags(AccessMode::ReadWrite)).await?;
                file.write(0, vec![1; 22_000]).await.and(file.truncate(22_000).await).and(file.close().await)
            }
            Edit => {
                let _may_be_refused = file.store(random.u64(..KEPT_BYTES), &[random.u8(1..)]).await;
                file.truncate(at).await.and(file.write(5000, vec![1]).await).and(file.fsync().await)
            }
            Zero => file.allocate(at..at + 100, AllocateMode { zero: true, keep_size: random.bool() }).await,
            Paint => {
                file.close_copy().await?;
                Ok(_ = file.store(random.u64(..KEPT_BYTES), &[random.u8(1..)]).await)
            }
            Link => {
                let name = format!("link{}", random.u64(..));
                program.link(path, &name).await.and(program.unlink(&name).await)
            }
            Chmod => file.set_attr(mode(if random.bool() { 0o644 } else { 0o666 })).await,
            Tag => file.set_xattr(b"user.tag", b"1").await,
            Seek => file.end().await.map(drop),
            Read => file.read(file.stat().await?.size.saturating_sub(500), 8192).await.map(drop),
            Send => file.send(file.stat().await?.size.saturating_sub(500), 8192).await.map(drop),
            Load => Ok(_ = file.load(file.stat().await?.size.saturating_sub(1), 1).await),
            View => Ok(()),
        }
    }
}

/// How one program has fared.
#[derive(Debug, Clone, Copy)]
struct Tally {
    machine: usize,
    role: Role,
    rounds: usize,
    failures: usize,
    longest: Duration,
    /// A round in which a growth was barred counts without its [`BARRING_TIME`].
    longest_but_for_bars: Duration,
    barred_rounds: usize,
}

/// Each program has a machine, a file and a role, and rests for up to `rest_max` between its rounds.
fn run(
    world: &World,
    stations: &[Workstation],
    plan: &[(usize, &'static str, Role)],
    rest_max: Duration,
) -> Vec<Tally> {
    ["a", "b"].into_iter().for_each(|path| stations[4].save(path, [1; 6 * KEPT_BYTES as usize]));
    world.run_for(Duration::from_secs(4));
    let (is_over, tallies) = (Rc::new(Cell::new(false)), Rc::new(RefCell::new(Vec::new())));
    let opened = Vec::from_iter(plan.iter().map(|&(machine, path, role)| {
        stations[machine].run(async move |program| {
            let mut file = program.open(path, role.flags()).await.unwrap();
            if role == MappedLog {
                let other = if path == "a" { "b" } else { "a" };
                file.take_buffers_from(program.open(other, OpenFlags::default()).await.unwrap());
            }
            (program, file)
        })
    }));
    let hosts = Vec::from_iter(stations.iter().map(|it| it.computer.host()));
    let barred = move || hosts.iter().map(|it| it.meters().count("mount_growths_barred")).sum::<u64>();
    for (&(machine, path, role), (program, file)) in plan.iter().zip(opened) {
        let (host, mut random) = (stations[machine].computer.host(), world.random());
        let (is_over, tallies, barred) = (is_over.clone(), tallies.clone(), barred.clone());
        stations[machine].computer.host().spawn(async move {
            let (longest, longest_but_for_bars) = Default::default();
            let mut tally = Tally {
                machine,
                role,
                rounds: 0,
                failures: 0,
                longest,
                longest_but_for_bars,
                barred_rounds: 0,
            };
            while !is_over.get() {
                host.sleep(rest_max.mul_f64(random.f64())).await;
                let (began, barred_before) = (host.now(), barred());
                tracing::debug!(machine, ?role, "a round begins");
                let played = role.play(&program, path, &file, &mut random).await;
                tally.failures += usize::from(played.is_err());
                tracing::debug!(machine, ?role, ?played, took = ?(host.now() - began), "a round ends");
                (tally.rounds, tally.longest) = (tally.rounds + 1, tally.longest.max(host.now() - began));
                let was_barred = barred() > barred_before;
                tally.barred_rounds += usize::from(was_barred);
                let excused = BARRING_TIME * u32::from(was_barred);
                tally.longest_but_for_bars =
                    tally.longest_but_for_bars.max((host.now() - began).saturating_sub(excused));
            }
            tallies.borrow_mut().push(tally);
        });
    }
    world.run_for(RUN_TIME);
    is_over.set(true);
    assert!(world.run_until(HANG_TIME, || tallies.borrow().len() == plan.len()), "a call hangs in {plan:?}");
    let mut tallies = tallies.take();
    tallies.sort_by_key(|it| it.machine);
    let rows = tallies.iter().map(|it| {
        format!(
            "{:?} on {}: {}/{} {} ms",
            it.role,
            it.machine,
            it.rounds,
            it.failures,
            it.longest.as_millis()
        )
    });
    eprintln!("{}, barred {}", Vec::from_iter(rows).join(", "), barred());
    tallies
}

#[track_caller]
fn assert_none_waits(tallies: &[Tally], limit: Duration) {
    assert_eq!(Vec::from_iter(tallies.iter().filter(|it| it.longest > limit)).len(), 0, "a call waits");
}

#[track_caller]
fn assert_none_fails(tallies: &[Tally]) {
    assert!(tallies.iter().all(|it| it.failures == 0), "a call fails");
}

fn on_machines(count: usize, roles: &[Role]) -> Vec<(usize, &'static str, Role)> {
    (0..count).flat_map(|machine| roles.iter().map(move |&role| (machine, "a", role))).collect()
}

#[test]
fn followers_of_a_shared_log_hold_up_no_append() {
    for_each_seed_with(STALL_MAX, |world, stations, random| {
        let plan = on_machines(4, &[Log, random.choice([Read, Read, Send, Load]).unwrap()]);
        let tallies = run(world, stations, &plan, Duration::from_millis(100));
        assert_none_waits(&tallies, Duration::from_secs(1));
        assert_none_fails(&tallies);
    });
}

#[test]
fn each_machine_gets_its_turn_between_truncations() {
    for_each_seed_with(STALL_MAX, |world, stations, _| {
        let tallies = run(world, stations, &on_machines(3, &[View, Update, Update]), STALL_MAX);
        assert_none_waits(&tallies, Duration::from_secs(2));
        assert_none_fails(&tallies);
    });
}

#[test]
fn links_hold_up_no_machine_that_edits_the_file() {
    for_each_seed_with(STALL_MAX, |world, stations, _| {
        let tallies = run(world, stations, &on_machines(4, &[Edit, Link]), Duration::from_millis(40));
        assert!(tallies.iter().all(|it| it.longest_but_for_bars <= Duration::from_secs(3)), "a call waits");
        assert!(tallies.iter().all(|it| it.barred_rounds <= 1), "growths are often barred");
    });
}

#[test]
fn appends_that_end_with_a_page_wait_for_no_further_piece() {
    for_each_seed_with(STALL_MAX, |world, stations, _| {
        let tallies = run(world, stations, &on_machines(2, &[CachedLog, Chmod]), Duration::from_millis(4));
        assert_none_waits(&tallies, Duration::from_secs(1));
        assert_none_fails(&tallies);
    });
}

#[test]
fn machines_append_from_mappings_of_each_others_logs() {
    for_each_seed_with(STALL_MAX, |world, stations, _| {
        let plan = [(0, "a", MappedLog), (1, "b", MappedLog)];
        let tallies = run(world, stations, &plan, Duration::from_millis(4));
        assert_none_waits(&tallies, Duration::from_secs(1));
        assert_none_fails(&tallies);
    });
}

/// Linux writes no page back during a truncation, so one beside dirty pages cannot wait its turn (W10).
fn may_overtake(plan: &[(usize, &str, Role)]) -> bool {
    plan.iter().any(|&(machine, path, role)| {
        role == Edit || role == Update && plan.contains(&(machine, path, Paint))
    })
}

#[test]
fn no_mix_of_calls_makes_a_circle() {
    for_each_seed_with(STALL_MAX, |world, stations, random| {
        let mut plan = Vec::new();
        for machine in 0..3 {
            for roles in [&Role::WRITERS[..], &Role::WRITERS, &Role::OTHERS, &Role::OTHERS] {
                plan.extend(
                    random.choice(roles).map(|&it| (machine, "a", it)).filter(|_| random.u8(..4) > 0),
                );
            }
        }
        let tallies = run(world, stations, &plan, Duration::from_millis(10 << random.u32(..5)));
        if !may_overtake(&plan) {
            assert_none_waits(&tallies, Duration::from_secs(5));
        }
    });
}

/// The `lseek` asks for the attributes under the inode's lock, as `fsetxattr` does.
#[test]
fn a_call_that_has_the_lock_does_not_wait_for_an_earlier_chown() {
    let (_world, [here, ..]) = cluster();
    here.save("file", "bytes");
    let (file, host) = (here.open("file"), here.computer.host());
    here.run(async |it| {
        it.set_attr("file", AttrChange { uid: Some(ARTIST), ..AttrChange::default() }).await.unwrap()
    });
    let began = host.now();
    assert_eq!(here.on(&file, async |it| it.end().await), Ok(5));
    assert!(host.now() - began < Duration::from_millis(10), "it has waited for a time limit");
}

/// Otherwise it would wait for their fills under the inode's lock.
#[test]
fn a_link_drops_no_page_for_a_new_mtime() {
    at_each_step(|scene @ &Scene { here, there, path, .. }| {
        there.save(path, [1; 100]);
        let file = here.open(path);
        here.on(&file, async |it| it.load(0, 1).await.unwrap());
        let (stop, linked) =
            scene.stop(async move |it| it.link(path, &format!("{path}.link")).await.unwrap());
        let touch = AttrChange { mtime: Some(Time::Now), ..AttrChange::default() };
        there.run(async move |it| it.set_attr(path, touch).await.unwrap());
        drop(stop);
        scene.finish(linked);
        let requests = here.linux.requests();
        here.on(&file, async |it| it.load(0, 1).await.unwrap());
        assert_eq!(here.linux.requests(), requests, "the page has been dropped");
    });
}

/// A write in place that the kernel splits stands still for six seconds.
#[test]
fn no_reader_elsewhere_sees_half_a_write_that_stands_still() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 8192]);
        let (reader, writer) = (there.open(path), scene.open(flags(AccessMode::ReadWrite)));
        let (stop, written) =
            scene.stop(async move |_| writer.write(4000, vec![2; 200]).await.map(|()| writer));
        let seen = start(there, async move { reader.read(4000, 200).await.unwrap() });
        world.run_for(Duration::from_secs(6));
        drop(stop);
        let (seen, writer) = (scene.finish(seen), scene.finish(written).unwrap());
        assert!(seen == [1; 200] || seen == [2; 200], "half a write");
        scene.finish(start(here, writer.close())).unwrap();
    });
}

/// The truncation keeps a dirty page, that the token, and an append there waits for the token with the inode's lock in hand.
#[larkfs_bugs::open(K52, "an early end")]
#[test]
fn a_mapping_reaches_a_truncation_that_was_made_beside_dirty_pages() {
    at_each_step(|scene @ &Scene { world, there, path, .. }| {
        there.save(path, [1; 3000]);
        let file = Rc::new(scene.open(flags(AccessMode::ReadWrite)));
        let reader = there.open(path);
        let log = there.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap());
        // Those opens would have had an earlier store saved.
        scene.here.on(&file, async |it| it.store(0, &[2]).await.unwrap());
        let (stop, truncated) = scene.stop(async move |_| file.truncate(20_000).await.unwrap());
        let appended = start(there, async move { log.append(vec![3; 3000]).await });
        world.run_for(Duration::from_secs(1));
        drop(stop);
        scene.finish(truncated);
        assert_eq!(
            scene.finish(start(there, async move { reader.load(19_999, 1).await })),
            Ok(vec![0]),
            "an early end"
        );
        scene.finish(appended).unwrap();
    });
}

/// It aims at the true end, so the node has had no reason to look at its flags.
#[test]
fn a_long_direct_write_with_rwf_append_stays_whole() {
    const LONG: usize = 1_100_000;
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 100]);
        let file = scene.open(flags(AccessMode::WriteOnly));
        let (stop, appended) =
            scene.stop(async move |_| file.append_once(vec![3; LONG]).await.and(file.close().await));
        let saved = start_as(there, 0, async move |it| {
            let log = it.open(path, Log.flags()).await.unwrap();
            log.write(0, vec![2; 100]).await.and(log.close().await)
        });
        world.run_for(Duration::from_secs(1));
        drop(stop);
        assert_eq!([scene.finish(appended), scene.finish(saved)], [Ok(()); 2]);
        let log = here.on(&here.open(path), async |it| it.read(0, 2 * LONG).await.unwrap());
        let runs = Vec::from_iter(log.chunk_by(u8::eq).map(|run| (run[0], run.len())));
        assert!(runs.contains(&(2, 100)) && runs.contains(&(3, LONG)), "torn: {runs:?}");
    });
}

/// The reader stands still with the last page locked, so the errand that has lowered the size has yet to clear that page.
#[test]
fn a_write_waits_for_a_cut_that_would_have_a_fill_refused() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 2000]);
        let reader = scene.open(OpenFlags::default());
        let writer = here.run(async move |it| it.open(path, flags(AccessMode::WriteOnly)).await.unwrap());
        // The notice of this leaves a page that has not been filled.
        there.append(path, [1; 1000]);
        let (stop, seen) = scene.stop(async move |_| reader.send(0, 1).await);
        let cut = AttrChange { size: Some(1000), ..AttrChange::default() };
        let truncated = start_as(there, 0, async move |it| it.set_attr(path, cut).await.unwrap());
        world.run_for(Duration::from_millis(500));
        let written = start(here, async move { writer.write(8192, vec![2]).await.and(writer.close().await) });
        world.run_for(Duration::from_secs(6));
        drop(stop);
        assert_eq!(scene.finish(seen), Ok(vec![1]), "a fill was refused");
        scene.finish(truncated);
        scene.finish(written).unwrap();
    });
}
