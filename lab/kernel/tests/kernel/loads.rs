//! A load of a byte that is inside its file throughout never gets `SIGBUS`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use larkfs_kernel::File;
use larkfs_vfs::{AccessMode, AllocateMode, OpenFlags};
use larkfs_world::{Outcome, World};

use crate::cluster::{LEASE_ENDS, Workstation, flags, for_each_seed_with};

const STALL_MAX: Duration = Duration::from_millis(40);
/// Longer than any step of the node waits for a thread.
const LONG_STALL_MAX: Duration = Duration::from_millis(1500);
const CALL_TIME_MAX: Duration = Duration::from_secs(60);
const KEPT_BYTES: u64 = 100;

/// Programs that each repeat a call on the file, with rests of all lengths.
struct Programs<'a> {
    world: &'a World,
    is_over: Rc<Cell<bool>>,
    running: Vec<Outcome<()>>,
}

impl Programs<'_> {
    fn new(world: &World) -> Programs<'_> {
        Programs { world, is_over: Rc::default(), running: Vec::new() }
    }

    fn start(
        &mut self,
        station: &Workstation,
        flags: OpenFlags,
        rest_max: Duration,
        call: impl AsyncFn(&File, &mut Rng) + 'static,
    ) {
        let file = station.run(async move |it| it.open("file", flags).await.unwrap());
        let (host, is_over, mut random) =
            (station.computer.host(), self.is_over.clone(), self.world.random());
        self.running.push(station.computer.spawn(async move {
            while !is_over.get() {
                call(&file, &mut random).await;
                host.sleep(rest_max / (1 << random.u32(..10))).await;
            }
        }));
    }

    fn finish(self) {
        self.is_over.set(true);
        let have_ended = || self.running.iter().all(Outcome::is_ready);
        assert!(self.world.run_until(CALL_TIME_MAX, have_ended), "a call hangs");
    }
}

fn load_while_saved_anew(access: AccessMode) {
    for_each_seed_with(LONG_STALL_MAX, |world, stations, random| {
        stations[0].save("file", [1]);
        // The number of saves that have begun, and the size once the last has returned.
        let (saved, mut programs) = (Rc::new(Cell::new((0, 1))), Programs::new(world));
        for (station, rest_max) in [(2, 20), (3, 4000), (3, 4000)] {
            let saved = saved.clone();
            let load = async move |file: &File, random: &mut Rng| {
                let (before @ (_, size), at) = (saved.get(), random.u64(..20_000));
                let is_loaded = file.load(at, 1).await.is_ok();
                assert!(is_loaded || at >= size || saved.get() != before, "SIGBUS at {at} of {size}");
            };
            programs.start(&stations[station], flags(access), Duration::from_millis(rest_max), load);
        }
        let readers = [2, 3].map(|it| (&stations[it], stations[it].open("file")));
        for save in 1..60 {
            let size = random.u64(1..20_000);
            saved.set((save, 0));
            stations[random.usize(..2)].save("file", vec![1; size as usize]);
            saved.set((save, size));
            for (station, file) in readers.iter().filter(|_| random.bool()) {
                assert_eq!(station.on(file, async move |it| it.load(size - 1, 1).await), Ok(vec![1]));
            }
            world.run_for(Duration::from_millis(3 << random.u32(..11)));
        }
        programs.finish();
    });
}

#[test]
fn a_mapping_reaches_the_end_of_a_file_that_is_emptied_and_saved_again() {
    load_while_saved_anew(AccessMode::ReadOnly);
}

#[test]
fn a_writable_mapping_reaches_the_end_of_a_file_that_is_emptied_and_saved_again() {
    load_while_saved_anew(AccessMode::ReadWrite);
}

async fn load_last_byte(file: &File, _: &mut Rng) {
    let size = file.stat().await.unwrap().size;
    assert!(file.load(size - 1, 1).await.is_ok(), "SIGBUS at the last of {size}");
}

async fn append(file: &File, random: &mut Rng) {
    file.write(0, vec![1; random.usize(1..6000)]).await.unwrap()
}

#[test]
fn a_mapping_reaches_as_far_as_stat_has_said_after_a_lapse() {
    for_each_seed_with(LONG_STALL_MAX, |world, stations, _| {
        stations[0].save("file", [1]);
        let mut programs = Programs::new(world);
        programs.start(&stations[4], flags(AccessMode::ReadOnly), Duration::from_millis(50), load_last_byte);
        for _ in 0..5 {
            world.isolate(&stations[4].computer);
            stations[0].append("file", [1; 5000]);
            world.heal();
            world.run_for(LEASE_ENDS / 2);
        }
        programs.finish();
    });
}

#[test]
fn a_mapping_reaches_as_far_as_stat_has_said_amid_appends_on_its_machine() {
    for_each_seed_with(STALL_MAX, |world, stations, random| {
        stations[0].save("file", [1]);
        let (mut programs, rest_max) = (Programs::new(world), Duration::from_millis(20));
        let access = if random.bool() { AccessMode::WriteOnly } else { AccessMode::ReadWrite };
        programs.start(&stations[2], flags(AccessMode::ReadOnly), rest_max, load_last_byte);
        programs.start(&stations[2], OpenFlags { append: true, ..flags(access) }, rest_max, append);
        world.run_for(Duration::from_secs(10));
        programs.finish();
    });
}

/// The reader's machine makes calls that go by its kernel's size, while another cuts the file within its first page.
fn load_amid_truncations(flags_of_call: OpenFlags, call: impl AsyncFn(&File, &mut Rng) + Copy + 'static) {
    for_each_seed_with(STALL_MAX, |world, stations, random| {
        stations[0].save("file", [1; 4000]);
        let (mut programs, here, there) = (Programs::new(world), &stations[2], &stations[1]);
        let mut rest_max = || Duration::from_millis(5 << random.u32(..7));
        programs.start(here, flags(AccessMode::ReadOnly), rest_max(), async |file, _| {
            assert_eq!(file.load(KEPT_BYTES - 1, 1).await, Ok(vec![1]))
        });
        programs.start(here, flags(AccessMode::ReadOnly), rest_max(), async |file, _| {
            assert_eq!(file.send(KEPT_BYTES - 1, 1).await, Ok(vec![1]))
        });
        programs.start(here, flags_of_call, rest_max(), call);
        programs.start(there, flags(AccessMode::WriteOnly), rest_max(), async |file, random| {
            file.truncate(random.u64(KEPT_BYTES..4000)).await.unwrap()
        });
        world.run_for(Duration::from_secs(20));
        programs.finish();
    });
}

#[test]
fn a_truncation_elsewhere_fails_no_reader_beside_cached_writes() {
    load_amid_truncations(flags(AccessMode::ReadWrite), async |file, random| {
        file.write(random.u64(..4000), vec![1; random.usize(1..5000)]).await.unwrap()
    });
}

#[test]
fn a_truncation_elsewhere_fails_no_reader_beside_appends() {
    load_amid_truncations(
        OpenFlags { append: true, ..flags(AccessMode::WriteOnly) },
        async |file, random| file.write(0, vec![1; random.usize(1..900)]).await.unwrap(),
    );
}

#[test]
fn a_truncation_elsewhere_fails_neither_a_zeroing_nor_a_reader_beside_it() {
    load_amid_truncations(flags(AccessMode::WriteOnly), async |file, random| {
        let bytes = KEPT_BYTES..KEPT_BYTES + random.u64(1..3000);
        file.allocate(bytes, AllocateMode { zero: true, keep_size: false }).await.unwrap()
    });
}
