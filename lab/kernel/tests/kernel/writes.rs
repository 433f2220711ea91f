//! Writes, stores and holes on one file, from several machines at once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{Program, Settings};
use larkfs_vfs::{AccessMode, AllocateMode, OpenFlags};
use larkfs_world::World;

use crate::cluster::{Workstation, cluster, cluster_with, flags};

const PROGRAMS: usize = 6;
const MACHINES: usize = 3;
const HUNG_AFTER_SECONDS: usize = 300;

/// Old and recent kernels, whose threads lose their cores now and then.
fn on_many_kernels(test: impl Fn(&World, &[Workstation; 5])) {
    for seed in 0..std::env::var("SEEDS").map_or(8, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let stall_max = Duration::from_millis(seed / 2 % 3 * 2);
        let (world, stations) = cluster_with(Settings { seed, is_recent: seed % 2 == 0, stall_max });
        test(&world, &stations);
    }
}

fn together(world: &World, stations: &[Workstation], job: impl AsyncFn(usize, Program) + Clone + 'static) {
    let running = Rc::new(Cell::new(PROGRAMS));
    for me in 0..PROGRAMS {
        let (station, job, running) = (&stations[me % MACHINES], job.clone(), running.clone());
        let program = station.linux.program(0);
        station.computer.host().spawn(async move {
            job(me, program).await;
            running.update(|count| count - 1);
        });
    }
    for _ in (0..HUNG_AFTER_SECONDS).take_while(|_| running.get() > 0) {
        world.run_for(Duration::from_secs(1));
    }
    assert_eq!(running.get(), 0, "so many programs hang");
}

/// Each has a strip of the file, which shares pages with its neighbours'. The last also moves the file's end.
#[test]
fn programs_that_share_pages_keep_their_own_bytes() {
    const STRIP_BYTES: usize = 5000;
    on_many_kernels(|world, stations| {
        stations[4].save("shared", [0; PROGRAMS * STRIP_BYTES]);
        let seed = world.random().u64(..);
        together(world, stations, async move |me, it| {
            let (mut random, mut strip) = (fastrand::Rng::with_seed(seed ^ me as u64), [0; STRIP_BYTES]);
            let start = (me * STRIP_BYTES) as u64;
            let file = it.open("shared", flags(AccessMode::ReadWrite)).await.unwrap();
            let write_only = it.open("shared", flags(AccessMode::WriteOnly)).await.unwrap();
            for step in 1..=60 {
                let from = random.usize(..STRIP_BYTES) * random.usize(..2);
                let (len, way) = (random.usize(1..=STRIP_BYTES - from), random.u8(..7));
                let (at, data) = (start + from as u64, vec![if way == 0 { 0 } else { step }; len]);
                strip[from..][..len].copy_from_slice(&data);
                let punch = AllocateMode { zero: true, keep_size: true };
                match way {
                    0 => file.allocate(at..at + len as u64, punch).await.unwrap(),
                    1 => write_only.write(at, data).await.unwrap(),
                    2 | 3 => file.write(at, data).await.unwrap(),
                    _ => file.store(at, &data).await.unwrap(),
                }
                match random.u8(..6) {
                    0 => file.fsync().await.unwrap(),
                    1 | 2 if me == PROGRAMS - 1 => {
                        file.truncate((PROGRAMS * STRIP_BYTES + random.usize(..9000)) as u64).await.unwrap()
                    }
                    _ => {}
                }
                let seen = match random.bool() {
                    true => file.load(start, STRIP_BYTES).await.unwrap(),
                    false => file.read(start, STRIP_BYTES).await.unwrap(),
                };
                let wrong =
                    (0..STRIP_BYTES).find(|&at| seen[at] != strip[at]).map(|at| (at, seen[at], strip[at]));
                assert_eq!(wrong, None, "program {me}, step {step}, way {way}, {len} bytes at {from}");
            }
            file.close().await.unwrap();
            let expected = it.create(&format!("strip{me}"), flags(AccessMode::WriteOnly)).await.unwrap();
            expected.write(0, strip.to_vec()).await.unwrap();
            expected.close().await.unwrap();
        });
        stations[4].run(async |it| {
            let read = async |path: &str, at| {
                it.open(path, OpenFlags::default()).await.unwrap().read(at as u64, STRIP_BYTES).await.unwrap()
            };
            for me in 0..PROGRAMS {
                assert!(
                    read("shared", me * STRIP_BYTES).await == read(&format!("strip{me}"), 0).await,
                    "{me}"
                );
            }
        })
    })
}

#[test]
fn appends_that_the_kernel_splits_stay_whole() {
    const RECORD_BYTES: usize = 9001;
    const RECORDS: usize = 30;
    on_many_kernels(|world, stations| {
        stations[4].save("log", []);
        together(world, stations, async |me, it| {
            let access = if me % 2 == 0 { AccessMode::ReadWrite } else { AccessMode::WriteOnly };
            let file = it.open("log", OpenFlags { append: true, ..flags(access) }).await.unwrap();
            for number in 0..RECORDS {
                file.write(0, vec![(1 + me * RECORDS + number) as u8; RECORD_BYTES]).await.unwrap();
                if access == AccessMode::ReadWrite && number % 5 == 0 {
                    let seen = file.read(0, 1 << 21).await.unwrap();
                    let runs = Vec::from_iter(seen.chunk_by(u8::eq).map(|run| (run[0], run.len())));
                    // The last may be under way on this machine.
                    let is_whole = |&(byte, len): &(u8, usize)| byte != 0 && len == RECORD_BYTES;
                    assert!(!seen.contains(&0) && runs.iter().rev().skip(1).all(is_whole), "{runs:?}");
                }
            }
            file.close().await.unwrap();
        });
        let log = stations[4].on(&stations[4].open("log"), async |it| it.read(0, 1 << 21).await.unwrap());
        let mut records = Vec::from_iter(log.chunks(RECORD_BYTES));
        records.sort();
        assert!(records.into_iter().eq((1..=PROGRAMS * RECORDS).map(|it| vec![it as u8; RECORD_BYTES])));
    })
}

/// Each counts in a byte of its own, and all those are in one page.
#[test]
fn a_store_is_in_every_mapping_once_it_is_saved() {
    on_many_kernels(|world, stations| {
        stations[4].save("counts", [0; PROGRAMS]);
        let saved = Rc::new([const { Cell::new(0) }; PROGRAMS]);
        together(world, stations, async move |me, it| {
            for count in 1..30 {
                let file = it.open("counts", flags(AccessMode::ReadWrite)).await.unwrap();
                file.store(me as u64, &[count]).await.unwrap();
                for _ in 0..3 {
                    let (floor, seen) =
                        (saved.each_ref().map(Cell::get), file.load(0, PROGRAMS).await.unwrap());
                    assert!(
                        floor.iter().zip(&seen).all(|(floor, seen)| floor <= seen),
                        "{seen:?} after {floor:?}"
                    );
                }
                file.close().await.unwrap();
                saved[me].set(count);
            }
        })
    })
}

#[test]
fn the_pages_that_a_write_only_handle_has_left_are_recalled_too() {
    let (_world, [here, there, ..]) = cluster();
    here.save("scene", []);
    let writer = here.run(async |it| {
        let reader = it.open("scene", OpenFlags::default()).await.unwrap();
        let writer = it.open("scene", flags(AccessMode::WriteOnly)).await.unwrap();
        reader.close().await.unwrap();
        writer.write(0, vec![1; 8192]).await.unwrap();
        writer
    });
    there.overwrite("scene", [2; 8192]);
    assert_eq!(here.on(&here.open("scene"), async |it| it.load(0, 1).await).unwrap(), [2]);
    drop(writer);
}

/// No dirty page can be dropped during a truncation, so two of them can each be in the other's way.
#[test]
fn stores_outlast_truncations_on_every_machine() {
    on_many_kernels(|world, stations| {
        stations[4].save("counts", [0; PROGRAMS]);
        together(world, stations, async move |me, it| {
            let file = it.open("counts", flags(AccessMode::ReadWrite)).await.unwrap();
            for count in 1..=10 {
                file.store(me as u64, &[count]).await.unwrap();
                file.truncate(5000 * (1 + (me as u64 + u64::from(count)) % 4)).await.unwrap();
                assert_eq!(file.load(me as u64, 1).await.unwrap(), [count]);
            }
            file.close().await.unwrap();
        });
        assert_eq!(
            stations[4].on(&stations[4].open("counts"), async |it| it.read(0, PROGRAMS).await),
            Ok(vec![10; PROGRAMS])
        );
    })
}
