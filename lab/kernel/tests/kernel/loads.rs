//! A load of a byte that is inside its file throughout never gets `SIGBUS`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use larkfs_kernel::File;
use larkfs_vfs::{AccessMode, AllocateMode, Kernel, OpenFlags};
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

/// What one of a file's programs keeps doing.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Role {
    Append,
    Write,
    Save,
    Allocate,
    Zero,
    Store,
    Resize,
    Load,
    Send,
    Read,
}

/// How long a file is certain to be.
#[derive(Default)]
struct Floor {
    size: Cell<u64>,
    resizes_begun: Cell<u64>,
    resizes_ended: Cell<u64>,
}

impl Role {
    const WRITERS: [Role; 7] =
        [Role::Append, Role::Write, Role::Save, Role::Allocate, Role::Zero, Role::Store, Role::Resize];
    const READERS: [Role; 3] = [Role::Load, Role::Send, Role::Read];

    fn flags(self, random: &mut Rng) -> OpenFlags {
        let access = match self {
            Role::Load | Role::Send | Role::Read => AccessMode::ReadOnly,
            _ if self == Role::Store || random.bool() => AccessMode::ReadWrite,
            _ => AccessMode::WriteOnly,
        };
        OpenFlags { append: self == Role::Append, ..flags(access) }
    }

    /// False if the call ends as it could not on a local disk.
    async fn play(self, file: &File, floor: &Floor, random: &mut Rng) -> bool {
        let span = if random.bool() { 3000 } else { 20_000 };
        let (at, len) = (KEPT_BYTES + random.u64(..span), random.u64(1..span / 3));
        let (last, data) = (floor.size.get().max(KEPT_BYTES) - 1, vec![1; len as usize]);
        let (begun, ended) = (floor.resizes_begun.get(), floor.resizes_ended.get());
        let may_be_cut = || floor.resizes_begun.get() != begun;
        let is_whole = |bytes: Vec<u8>| bytes.len() == 1 || may_be_cut();
        match self {
            Role::Append | Role::Write => file.write(at, data).await.is_ok(),
            Role::Save => {
                let is_saved = file.write(at, data).await.is_ok() && file.fsync().await.is_ok();
                if is_saved && floor.resizes_begun.get() == ended {
                    floor.size.update(|size| size.max(at + len));
                }
                is_saved
            }
            Role::Allocate | Role::Zero => {
                let mode = AllocateMode { zero: self == Role::Zero, keep_size: false };
                file.allocate(at..at + len, mode).await.is_ok()
            }
            Role::Resize => {
                floor.resizes_begun.set(begun + 1);
                floor.size.set(0);
                let is_resized = file.truncate(at).await.is_ok();
                floor.resizes_ended.update(|count| count + 1);
                if is_resized && floor.resizes_begun.get() == ended + 1 {
                    floor.size.set(at);
                }
                is_resized
            }
            Role::Store => file.store(last, &[random.u8(1..)]).await.is_ok() || may_be_cut(),
            Role::Load => {
                file.load(KEPT_BYTES - 1, 1).await.is_ok()
                    && (file.load(last, 1).await.is_ok() || may_be_cut())
            }
            Role::Send => file.send(last, 1).await.is_ok_and(is_whole),
            Role::Read => file.read(last, 1).await.is_ok_and(is_whole),
        }
    }
}

#[test]
fn machines_that_resize_one_file_with_no_lock_fail_no_call() {
    for_each_seed_with(STALL_MAX, |world, stations, random| {
        stations[0].save("file", [1; 4000]);
        let (mut programs, floor) = (Programs::new(world), Rc::new(Floor::default()));
        let failed = Rc::new(RefCell::new(BTreeSet::new()));
        let mut any = |roles: &[Role]| roles[random.usize(..roles.len())];
        let mut plan = vec![(1, any(&Role::READERS)), (1, any(&Role::WRITERS)), (2, Role::Resize)];
        let others = [1, 2, 3].map(|it| [(it, any(&Role::WRITERS)), (it, any(&Role::READERS))]);
        plan.extend(others.into_iter().flatten().filter(|_| random.bool()));
        let mut may_overtake = false;
        for &(station, role) in &plan {
            // A truncation cannot wait its turn if its machine may have dirty pages (W10).
            let (flags, abilities) = (role.flags(random), stations[station].linux.abilities());
            may_overtake |= plan.contains(&(station, Role::Resize))
                && (role == Role::Store
                    || abilities.copies_write_backs && flags.access == AccessMode::ReadWrite);
            let (floor, failed) = (floor.clone(), failed.clone());
            let play = async move |file: &File, random: &mut Rng| {
                if !role.play(file, &floor, random).await {
                    tracing::debug!(?role, floor = floor.size.get(), "a call has failed");
                    failed.borrow_mut().insert(format!("{role:?} on {station}"));
                }
            };
            let rest_max = Duration::from_millis(20 << random.u32(..5));
            programs.start(&stations[station], flags, rest_max, play);
        }
        world.run_for(Duration::from_secs(10));
        programs.finish();
        assert!(may_overtake || failed.borrow().is_empty(), "{:?} failed among {plan:?}", failed.borrow());
    });
}
