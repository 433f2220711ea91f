//! Appends whose requests do not say that they are appends, or that they are whole.

use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::LockFamily;
use larkfs_kernel::{File, Settings};
use larkfs_vfs::{AccessMode, Error, OpenFlags, Result};
use larkfs_world::{Computer, World};

use crate::cluster::{LEASE_ENDS, Workstation, cluster_on, flags, for_each_seed_with};
use crate::steps::{CALL_TIME_MAX, PAGE, Running, Scene, WHILE, at_each_step, start, start_as};

pub fn open(station: &Workstation, path: &'static str, flags: OpenFlags) -> Rc<File> {
    Rc::new(station.run(async move |it| it.create(path, flags).await.unwrap()))
}

pub fn append_and_save(station: &Workstation, path: &'static str, bytes: Vec<u8>) -> Running<()> {
    start_as(station, 0, async move |it| {
        let log = it.open(path, OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }).await.unwrap();
        log.write(0, bytes).await.and(log.close().await).unwrap()
    })
}

pub fn finish<T>(world: &World, running: Running<T>) -> T {
    assert!(world.run_until(CALL_TIME_MAX, || running.0.borrow().is_some()), "a call hangs");
    running.0.take().unwrap()
}

/// Each stretch of equal bytes, with its length.
pub fn runs_in(station: &Workstation, path: &'static str) -> Vec<(u8, usize)> {
    let log = station.on(&station.open(path), async |it| it.read(0, 256 * PAGE).await.unwrap());
    log.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect()
}

/// With `RWF_APPEND`, as a program makes it: again after `EAGAIN`.
async fn append(log: Rc<File>, is_seen: bool, bytes: Vec<u8>) -> Result<()> {
    loop {
        let appended = match is_seen {
            true => log.append_once(bytes.clone()).await,
            false => log.append_once_unseen(bytes.clone()).await,
        };
        if appended != Err(Error::TryAgain) {
            return appended;
        }
    }
}

fn for_each_way(test: impl Fn(&World, &[Workstation; 5], AccessMode, bool)) {
    for (access, is_seen) in
        [AccessMode::WriteOnly, AccessMode::ReadWrite].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (world, stations) =
            cluster_on(Settings { is_recent: true, ..Settings::default() }, Computer::system);
        eprintln!("{access:?}, is_seen {is_seen}");
        stations[0].save("log", [1; 100]);
        test(&world, &stations, access, is_seen);
    }
}

/// N606. The locked file's bytes are slow to leave, and the other machine appends meanwhile.
#[test]
fn an_append_that_waits_for_a_locked_file_overwrites_no_save() {
    for_each_way(|world, [there, .., here], access, is_seen| {
        let (log, locked) =
            (open(here, "log", flags(access)), open(here, "locked", flags(AccessMode::WriteOnly)));
        here.on(&locked, async |it| it.lock(LockFamily::Flock, 0..u64::MAX, true, true).await.unwrap());
        here.on(&locked, async |it| it.write(0, vec![9; 200 * PAGE]).await.unwrap());
        here.computer.set_link_rate(Some(20_000_000));
        let appended = start(here, append(log.clone(), is_seen, vec![3; 100]));
        world.run_for(Duration::from_millis(50));
        finish(world, append_and_save(there, "log", vec![2; 100]));
        finish(world, appended).unwrap();
        assert_eq!(runs_in(there, "log"), [(1, 100), (2, 100), (3, 100)]);
    });
}

/// N606. Its node has the token when the call begins, and is cut off before the commit.
#[test]
fn a_synchronous_append_overwrites_no_save_that_was_made_during_a_cut() {
    for_each_way(|world, [there, .., here], access, is_seen| {
        let log = open(here, "log", OpenFlags { sync: true, ..flags(access) });
        finish(world, start(here, append(log.clone(), is_seen, vec![4; 100]))).unwrap();
        world.isolate(&here.computer);
        let appended = start(here, append(log.clone(), is_seen, vec![3; 100]));
        finish(world, append_and_save(there, "log", vec![2; 100]));
        world.heal();
        finish(world, appended).unwrap();
        assert_eq!(runs_in(there, "log"), [(1, 100), (4, 100), (2, 100), (3, 100)]);
    });
}

/// N760. The first of this machine's appends lands behind the other's, and so where the second has aimed.
#[test]
fn an_append_does_not_overwrite_an_earlier_one_that_an_absence_has_moved() {
    for_each_way(|world, [there, .., here], access, is_seen| {
        let first = open(here, "log", OpenFlags { append: true, ..flags(AccessMode::WriteOnly) });
        let second = open(here, "log", flags(access));
        here.on(&first, async |it| it.write(0, vec![3; 100]).await.unwrap());
        finish(world, start(here, append(second.clone(), is_seen, vec![4; 100]))).unwrap();
        world.isolate(&here.computer);
        finish(world, append_and_save(there, "log", vec![2; 10]));
        world.heal();
        world.run_for(LEASE_ENDS);
        let saved = finish(world, start(here, async move { first.fsync().await.and(second.fsync().await) }));
        let runs = runs_in(there, "log");
        assert!(runs.contains(&(2, 10)), "{runs:?}");
        assert!(saved.is_err() || runs.contains(&(3, 100)) && runs.contains(&(4, 100)), "{runs:?}");
    });
}

/// N682. Two machines append, with threads that are preempted at random.
fn append_from_absent_pages(call: impl AsyncFn(&File, Vec<u8>) -> Result<()> + Copy + 'static) {
    const LEN: usize = 3 * PAGE + 1;
    const RECORDS: usize = 40;
    for_each_seed_with(Duration::from_millis(20), |world, stations, _| {
        stations[0].save("log", []);
        let programs = [1, 2].map(|byte| {
            let (station, log) =
                (&stations[byte], open(&stations[byte], "log", flags(AccessMode::ReadWrite)));
            log.fault_after(PAGE + 100);
            start(station, async move {
                for _ in 0..RECORDS {
                    call(&log, vec![byte as u8; LEN]).await.unwrap();
                }
                log.fsync().await.unwrap()
            })
        });
        programs.into_iter().for_each(|it| finish(world, it));
        let runs = runs_in(&stations[4], "log");
        assert!(runs.iter().all(|it| it.1 % LEN == 0), "torn: {runs:?}");
        assert_eq!(runs.iter().map(|it| it.1).sum::<usize>(), 2 * RECORDS * LEN);
    });
}

/// N682. The append stands still at each step for longer than a write stays unsaved, and then its machine is cut off.
#[test]
fn no_timer_saves_a_part_of_an_append_from_absent_pages() {
    for has_own_flag in [false, true] {
        at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
            there.save(path, [1; PAGE]);
            let file = scene.open(flags(AccessMode::ReadWrite));
            file.fault_after(PAGE + 100);
            let (stop, appended) = scene.stop(async move |_| match has_own_flag {
                true => file.append_once(vec![3; 2 * PAGE]).await,
                false => file.append(vec![3; 2 * PAGE]).await,
            });
            world.run_for(WHILE / 2);
            world.isolate(&here.computer);
            let runs = runs_in(there, path);
            assert!(runs.len() == 1 || runs[1] == (3, 2 * PAGE), "torn: {runs:?}");
            world.heal();
            drop(stop);
            scene.finish(appended).unwrap();
            world.run_for(LEASE_ENDS);
        });
    }
}

#[test]
fn an_append_from_absent_pages_is_whole() {
    append_from_absent_pages(async |it, bytes| it.append(bytes).await)
}

#[test]
fn so_is_one_with_its_own_flag() {
    append_from_absent_pages(async |it, bytes| it.append_once(bytes).await)
}

#[test]
fn and_one_whose_call_cannot_be_seen() {
    append_from_absent_pages(async |it, bytes| it.append_unseen(bytes).await)
}

/// Any write at the end may be the first piece of such an append.
#[test]
fn a_program_that_keeps_writing_at_the_end_holds_up_no_reader() {
    for is_seen in [true, false] {
        let (world, [there, .., here]) = &cluster_on(Settings::default(), Computer::system);
        let (file, wanted) = (open(here, "file", flags(AccessMode::ReadWrite)), Rc::new(()));
        let (is_wanted, host) = (Rc::downgrade(&wanted), here.computer.system());
        let written = start(here, async move {
            for offset in (0..).step_by(100).take_while(|_| is_wanted.strong_count() > 0) {
                match is_seen {
                    true => file.write(offset, vec![1; 100]).await.unwrap(),
                    false => file.write_unseen(offset, vec![1; 100]).await.unwrap(),
                }
                host.sleep(Duration::from_micros(5)).await;
            }
        });
        world.run_for(Duration::from_millis(10));
        let read = start_as(there, 0, async |it| {
            it.open("file", OpenFlags::default()).await.unwrap().read(0, 1).await
        });
        assert!(
            world.run_until(Duration::from_millis(200), || read.0.borrow().is_some()),
            "the reader waits"
        );
        drop(wanted);
        finish(world, written);
    }
}

/// W18. The other machine wants the token back while the first refusal is still giving the kernel its size. The errand
/// that would keep the next call out gets no core.
fn refuse_once(delay: Duration) {
    let (world, [there, .., here]) =
        &cluster_on(Settings { is_recent: true, ..Settings::default() }, Computer::system);
    there.save("log", [1; 100]);
    let log = open(here, "log", flags(AccessMode::WriteOnly));
    let other = open(there, "log", OpenFlags { append: true, ..flags(AccessMode::WriteOnly) });
    there.on(&other, async |it| it.write(0, vec![2; 100]).await.unwrap());
    let (stop, slow_pause) = (here.linux.stop_raisers(), here.linux.stop_lock_takers());
    let tries = start(here, async move {
        [log.append_once_unseen(vec![3; 100]).await, log.append_once_unseen(vec![3; 100]).await]
    });
    assert!(world.run_until(WHILE, || stop.is_reached()), "the kernel is given no size");
    world.run_for(delay);
    let appended = start(there, async move { other.write(0, vec![2; 100]).await.map(|()| other) });
    let _or_its_recall_waits = world.run_until(Duration::from_millis(100), || appended.0.borrow().is_some());
    drop(stop);
    assert_eq!(finish(world, tries), [Err(Error::TryAgain), Ok(())]);
    drop(slow_pause);
    finish(world, appended).unwrap();
}

#[test]
fn the_call_after_a_refusal_is_not_refused() {
    refuse_once(Duration::from_millis(50))
}

#[test]
fn nor_is_it_if_the_refusal_has_taken_longer_than_a_contest_lasts() {
    refuse_once(Duration::from_millis(1500))
}

/// W18. Three machines append, with threads that are preempted at random.
#[test]
fn no_machine_in_a_contest_is_refused_twice() {
    for_each_seed_with(Duration::from_millis(60), |world, stations, _| {
        stations[0].save("log", []);
        let programs = Vec::from_iter(stations[..3].iter().map(|station| {
            let (log, host) = (open(station, "log", flags(AccessMode::WriteOnly)), station.computer.host());
            start(station, async move {
                let mut refusals = 0;
                for _ in 0..50 {
                    refusals += u32::from(log.append_once_unseen(vec![1; 10]).await.is_err());
                    host.sleep(Duration::from_millis(2)).await;
                }
                log.fsync().await.map(|()| refusals).unwrap()
            })
        }));
        let refusals = Vec::from_iter(programs.into_iter().map(|it| finish(world, it)));
        assert!(refusals.iter().all(|&it| it <= 1), "{refusals:?}");
        assert_eq!(runs_in(&stations[4], "log"), [(1, 10 * (150 - refusals.iter().sum::<u32>() as usize))]);
    });
}
