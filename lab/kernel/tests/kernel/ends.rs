//! Races at a file's end that `stress` meets only once in hundreds of seeds.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use larkfs_kernel::File;
use larkfs_vfs::{AccessMode, AllocateMode, OpenFlags};
use larkfs_world::{Outcome, World};

use crate::cluster::{Workstation, flags, for_each_seed_with};

const STALL_MAX: Duration = Duration::from_millis(60);
const CALL_TIME_MAX: Duration = Duration::from_secs(60);
const FILES: usize = 60;
const OLD_END: u64 = 100;

fn saved_files(station: &Workstation) -> Vec<&'static str> {
    let paths = Vec::from_iter((0..FILES).map(|number| &*format!("{number}").leak()));
    paths.iter().for_each(|path| station.save(path, [1; OLD_END as usize]));
    paths
}

fn open(station: &Workstation, path: &'static str, flags: OpenFlags) -> File {
    station.run(async move |it| it.open(path, flags).await.unwrap())
}

/// No look may show a zero, during the change or after it.
fn read_amid(
    station: &Workstation,
    look: impl AsyncFn() -> Option<Vec<u8>> + 'static,
    change: impl Future<Output = ()> + 'static,
) -> Outcome<()> {
    let host = station.computer.host();
    station.computer.spawn(async move {
        let is_changed = Cell::new(false);
        let look = async || assert!(!look().await.unwrap_or_default().contains(&0), "zeroes show");
        let read = async {
            while !is_changed.get() {
                look().await;
                host.sleep(host.jitter(Duration::from_micros(500))).await;
            }
            look().await
        };
        futures::join!(read, async { (change.await, is_changed.set(true)) });
    })
}

fn finish(world: &World, running: &[Outcome<()>]) {
    assert!(world.run_until(CALL_TIME_MAX, || running.iter().all(Outcome::is_ready)), "a call hangs");
}

#[test]
fn a_lengthening_that_begins_in_a_lapse_clears_no_other_machines_save() {
    for_each_seed_with(STALL_MAX, |world, stations, random| {
        let (here, there) = (&stations[4], &stations[0]);
        let paths = saved_files(there);
        let opened = Vec::from_iter(
            paths.iter().map(|it| (here.open(it), open(here, it, flags(AccessMode::WriteOnly)))),
        );
        opened.iter().for_each(|(reader, _)| drop(here.on(reader, async |it| it.load(0, 1).await)));
        world.isolate(&here.computer);
        paths.iter().for_each(|path| there.append(path, [1; OLD_END as usize]));
        let running = Vec::from_iter(opened.into_iter().map(|(reader, writer)| {
            let truncates = random.bool();
            // A fill that has waited out the lapse would raise the size by itself.
            let (host, rest) = (here.computer.host(), STALL_MAX + Duration::from_millis(random.u64(..600)));
            let rested_at = host.now() + rest;
            let look = async move || {
                host.sleep_until(rested_at).await;
                reader.load(0, 2 * OLD_END as usize).await.ok()
            };
            read_amid(here, look, async move {
                match truncates {
                    true => writer.truncate(4000).await.unwrap(),
                    false => writer
                        .allocate(0..4000, AllocateMode { zero: false, keep_size: false })
                        .await
                        .unwrap(),
                }
            })
        }));
        world.run_for(STALL_MAX);
        world.heal();
        finish(world, &running);
    });
}

#[test]
fn an_append_that_aims_past_a_truncation_in_a_lapse_has_no_fill_refused() {
    const LONG: usize = 20_000;
    for_each_seed_with(5 * STALL_MAX, |world, stations, _| {
        let (here, there) = (&stations[4], &stations[0]);
        let paths = saved_files(there);
        paths.iter().for_each(|path| there.save(path, [1; LONG]));
        let log = OpenFlags { append: true, ..flags(AccessMode::WriteOnly) };
        let opened = Vec::from_iter(paths.iter().map(|it| (here.open(it), open(here, it, log))));
        opened.iter().for_each(|(reader, _)| drop(here.on(reader, async |it| it.load(0, LONG).await)));
        world.isolate(&here.computer);
        paths.iter().for_each(|path| there.save(path, [1; OLD_END as usize]));
        let running = Vec::from_iter(opened.into_iter().map(|(reader, log)| {
            let rest = here.computer.host().sleep(2 * STALL_MAX);
            here.computer.spawn(async move {
                let past_end = rest.then(|()| reader.load(LONG as u64 - 1, 1));
                futures::join!(log.write(0, vec![1]), past_end).0.unwrap();
            })
        }));
        world.run_for(20 * STALL_MAX);
        world.heal();
        finish(world, &running);
        assert_eq!(here.computer.host().meters().count("mount_fills_refused"), 0);
    });
}

#[test]
fn a_write_that_begins_after_another_machines_truncation_is_not_refused() {
    for_each_seed_with(10 * STALL_MAX, |_, stations, _| {
        let (here, there) = (&stations[4], &stations[0]);
        for path in saved_files(there) {
            let log = Rc::new(open(here, path, flags(AccessMode::WriteOnly)));
            here.on(&log, async |it| it.write(OLD_END, vec![2]).await.unwrap());
            there.on(&Rc::new(open(there, path, flags(AccessMode::WriteOnly))), async |it| {
                it.truncate(0).await.unwrap()
            });
            here.on(&log, async |it| it.write_unseen(OLD_END + 1, vec![3]).await.unwrap());
        }
    });
}
