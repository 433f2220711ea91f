//! N693, N695, N452. A file is saved in place on a slow machine, while a crowd keeps reading it or loading from it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{KIB, MIB};
use larkfs_host::Host;
use larkfs_kernel::{File, Program, Settings};
use larkfs_vfs::{AccessMode, OpenFlags, RenameMode};
use larkfs_world::{Computer, Weather, World};

use crate::cluster::{STORES, Workstation, cluster_of, flags, for_each_seed_with};
use crate::steps::{CALL_TIME_MAX, PAGE, start, start_as};

const CROWDS: [usize; 2] = [4, 40];
const SCENE_BYTES: usize = MIB;
const CALL_BYTES: usize = 16 * KIB;
const CALLS: usize = SCENE_BYTES / CALL_BYTES;
/// The saver lacks a core for this long before its first write, and again in the middle.
const STALL: Duration = Duration::from_millis(300);
const CALL_GAP: Duration = Duration::from_millis(8);
const SAVES: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Way {
    Renamed,
    Over(AccessMode),
    Emptied(AccessMode),
    /// Emptied, and then given its whole size.
    Sized,
    /// Emptied, and its first page is written last.
    Patched,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Reading {
    /// Opens it, reads it all, and closes it.
    Whole,
    Mapped,
}

/// What the readers have met.
#[derive(Default)]
struct Record {
    gap: Duration,
    /// The version whose writer has its token, or has saved.
    begun: Cell<u8>,
    saved: Cell<u8>,
    is_over: Cell<bool>,
    /// Of reads that began and ended between the beginnings of two saves.
    partial_reads: Cell<usize>,
    waits: RefCell<Vec<Duration>>,
}

/// For one save, on average.
#[derive(Debug)]
struct Costs {
    time: Duration,
    tokens: f64,
    commits: f64,
    recalls_per_reader: f64,
    longest_wait: Duration,
    partial_reads: usize,
}

struct Studio {
    world: World,
    stations: Vec<Workstation>,
    scenes: Cell<usize>,
    /// Between a saver's calls.
    gap: Duration,
}

impl Studio {
    /// The last store saves, and the readers follow it. A round trip takes 2 ms or more.
    fn new(readers: usize) -> Studio {
        let kernel = Settings { seed: readers as u64, is_recent: true, stall_max: Duration::ZERO };
        let (world, stations) = cluster_of(STORES + readers, kernel, Computer::host);
        let latency = Duration::from_millis(1);
        world.set_weather(Weather { latency, jitter: latency, ..Weather::default() });
        Studio { world, stations, scenes: Cell::new(0), gap: CALL_GAP }
    }

    fn saver(&self) -> &Workstation {
        &self.stations[STORES - 1]
    }

    fn readers(&self) -> &[Workstation] {
        &self.stations[STORES..]
    }

    fn new_scene(&self, bytes: usize) -> &'static str {
        let path = format!("scene{}", self.scenes.replace(self.scenes.get() + 1)).leak();
        self.stations[0].save(path, vec![1; bytes]);
        path
    }

    fn count(&self, meter: &str) -> u64 {
        let count = |it: &Workstation| it.computer.host().meters().read().counters.get(meter).copied();
        self.stations.iter().filter_map(count).sum()
    }

    fn costs(&self, way: Way, reading: Reading) -> Costs {
        let (path, record) =
            (self.new_scene(SCENE_BYTES), Rc::new(Record { gap: self.gap, ..Record::default() }));
        record.begun.set(1);
        record.saved.set(1);
        let readers = Vec::from_iter(self.readers().iter().map(|station| {
            let (host, record) = (station.computer.host(), record.clone());
            start_as(station, 0, async move |it| keep_reading(&it, &host, path, reading, &record).await)
        }));
        self.world.run_for(Duration::from_secs(1));
        let counts =
            || ["manager_write_tokens", "client_commits", "manager_recalls"].map(|it| self.count(it));
        let (before, mut time) = (counts(), Duration::ZERO);
        for version in 2..2 + SAVES {
            let (began, host, record) = (self.world.now(), self.saver().computer.host(), record.clone());
            self.saver().run(async move |it| save(&it, &host, path, way, version, &record).await);
            time += self.world.now() - began;
            self.world.run_for(Duration::from_millis(500));
        }
        let after = counts();
        let [tokens, commits, recalls] =
            [0, 1, 2].map(|it| (after[it] - before[it]) as f64 / f64::from(SAVES));
        record.is_over.set(true);
        assert!(self.world.run_until(CALL_TIME_MAX, || readers.iter().all(|it| it.0.borrow().is_some())));
        let costs = Costs {
            time: time / SAVES.into(),
            tokens,
            commits,
            recalls_per_reader: recalls / readers.len() as f64,
            longest_wait: record.waits.borrow().iter().copied().max().expect("they have read"),
            partial_reads: record.partial_reads.get(),
        };
        eprintln!("{} readers, {reading:?}, {way:?}: {costs:.2?}", readers.len());
        costs
    }

    /// How long another machine takes to open a file and read its first page.
    fn time_to_read(&self, path: &'static str) -> Duration {
        let began = self.world.now();
        self.readers()[0].run(async move |it| {
            let file = it.open(path, OpenFlags::default()).await.unwrap();
            file.read(0, PAGE).await.and(file.close().await).unwrap()
        });
        self.world.now() - began
    }

    /// The saver writes `bytes` after each `gap`, from the start of the file on, for ever.
    fn keep_writing(&self, station: &Workstation, path: &'static str, bytes: usize, gap: Duration) {
        let host = station.computer.host();
        start_as(station, 0, async move |it| {
            let file = it.open(path, flags(AccessMode::WriteOnly)).await.unwrap();
            for offset in (0..).step_by(bytes) {
                file.write(offset, vec![2; bytes]).await.unwrap();
                host.sleep(gap).await;
            }
        });
    }
}

async fn save(program: &Program, host: &Host, path: &str, way: Way, version: u8, record: &Record) {
    let (name, access) = match way {
        Way::Renamed => ("new", AccessMode::WriteOnly),
        Way::Over(access) | Way::Emptied(access) => (path, access),
        Way::Sized | Way::Patched => (path, AccessMode::ReadWrite),
    };
    let truncate = !matches!(way, Way::Over(_));
    // Until its first change has returned, a reader may find either version, or both.
    record.begun.set(0);
    let file = program.create(name, OpenFlags { truncate, ..flags(access) }).await.unwrap();
    if truncate {
        record.begun.set(version);
    }
    for call in 0..CALLS {
        if call == usize::from(!truncate) || call == CALLS / 2 {
            host.sleep(STALL).await;
        }
        if way == Way::Sized && call == 0 {
            file.truncate(SCENE_BYTES as u64).await.unwrap();
        }
        let filling = if way == Way::Patched && call == 0 { 0 } else { version };
        file.write((call * CALL_BYTES) as u64, vec![filling; CALL_BYTES]).await.unwrap();
        record.begun.set(version);
        host.sleep(record.gap).await;
    }
    if way == Way::Patched {
        file.write(0, vec![version; CALL_BYTES]).await.unwrap();
    }
    file.close().await.unwrap();
    if way == Way::Renamed {
        program.rename(name, path, RenameMode::Replace).await.unwrap();
    }
    record.saved.set(version);
}

async fn keep_reading(program: &Program, host: &Host, path: &str, reading: Reading, record: &Record) {
    let mut random = fastrand::Rng::with_seed(host.jitter(Duration::from_secs(1)).as_nanos() as u64);
    let open = async || program.open(path, OpenFlags::default()).await.unwrap();
    let mapped: Option<File> = if reading == Reading::Mapped { Some(open().await) } else { None };
    while !record.is_over.get() {
        let (began, begun, saved) = (host.now(), record.begun.get(), record.saved.get());
        let (bytes, wanted) = match &mapped {
            Some(file) => {
                let page = random.usize(..SCENE_BYTES / PAGE);
                (file.load((page * PAGE) as u64, 1).await.unwrap(), 1)
            }
            None => {
                let file = open().await;
                let bytes = file.read(0, SCENE_BYTES).await.unwrap();
                file.close().await.unwrap();
                (bytes, SCENE_BYTES)
            }
        };
        assert!(bytes.iter().all(|&it| it >= saved || it == 0), "a read is older than a save");
        let is_whole = bytes.len() == wanted && bytes[0] > 0 && bytes.iter().all(|&it| it == bytes[0]);
        if !is_whole && begun > 0 && record.begun.get() == begun {
            record.partial_reads.update(|count| count + 1);
        }
        record.waits.borrow_mut().push(host.now() - began);
        host.sleep(host.jitter(Duration::from_millis(if mapped.is_some() { 40 } else { 200 }))).await;
    }
}

/// A save gets its token once, commits its emptying, its writes and perhaps its size, and calls on each reader a few times.
fn check(ways: &[Way], reading: Reading) {
    for readers in CROWDS {
        let studio = Studio::new(readers);
        let by_rename = studio.costs(Way::Renamed, Reading::Whole).time;
        let all = Vec::from_iter(ways.iter().map(|&way| (way, studio.costs(way, reading))));
        for (way, costs) in all {
            let is_cheap = costs.tokens <= 1.0 && costs.commits <= 4.0 && costs.recalls_per_reader <= 4.0;
            let is_quick = costs.time < by_rename * 5 / 4 && costs.longest_wait < by_rename * 3 / 2;
            assert!(
                is_cheap && is_quick && costs.partial_reads == 0,
                "{way:?}, {readers} readers: {costs:?}"
            );
        }
    }
}

#[test]
fn readers_do_not_slice_a_save_over_old_bytes() {
    check(&[Way::Over(AccessMode::WriteOnly), Way::Over(AccessMode::ReadWrite)], Reading::Whole);
}

#[test]
fn readers_wait_for_an_emptied_file_to_be_whole() {
    check(&[Way::Emptied(AccessMode::WriteOnly), Way::Patched], Reading::Whole);
}

/// The truncation stands in line behind the readers.
#[test]
fn a_save_that_sets_its_size_first_takes_one_more_token() {
    for readers in CROWDS {
        let costs = Studio::new(readers).costs(Way::Sized, Reading::Whole);
        assert!(costs.tokens <= 2.0 && costs.commits <= 4.0 && costs.recalls_per_reader <= 5.0, "{costs:?}");
    }
}

/// N961, N962. The other kernels cannot take the size while their writers wait for a page, and its fill for the token.
#[test]
fn a_lengthening_amid_a_save_keeps_no_token_from_other_writers() {
    for_each_seed_with(Duration::from_millis(1), |world, stations, _| {
        stations[0].save("file", vec![1; 8 * PAGE]);
        for (index, station) in (1..).zip(&stations[1..3]) {
            for access in [AccessMode::ReadWrite, AccessMode::ReadOnly] {
                let host = station.computer.host();
                start_as(station, 0, async move |it| {
                    let file = it.open("file", flags(access)).await.unwrap();
                    loop {
                        if access == AccessMode::ReadWrite {
                            file.write(5000 * index, vec![2; 8]).await.and(file.fsync().await).unwrap();
                        } else {
                            file.read(5000 * index, 8).await.unwrap();
                        }
                        host.sleep(host.jitter(Duration::from_millis(5))).await;
                    }
                });
            }
        }
        let (here, mapped) = (&stations[0], stations[1].open("file"));
        let file = Rc::new(here.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap()));
        for size in (9..40).map(|pages| pages * PAGE as u64) {
            let began = world.now();
            here.on(&file, async move |it| {
                it.write(0, vec![3; 8]).await.and(it.truncate(size).await).and(it.fsync().await).unwrap()
            });
            assert!(world.now() - began < Duration::from_secs(2), "the truncation has stood still");
            assert!(stations[1].on(&mapped, async move |it| it.load(size - 1, 1).await.is_ok()));
        }
    });
}

#[test]
fn mappers_do_not_slice_a_save() {
    check(&[Way::Over(AccessMode::WriteOnly), Way::Over(AccessMode::ReadWrite)], Reading::Mapped);
}

/// The writer's recalls take longer than readers would wait for a silent one, and its notices longer than for an appender.
#[test]
fn no_reader_passes_a_writer_that_waits_for_a_slow_crowd() {
    let studio = Studio::new(8);
    let (quick, slow) = studio.readers().split_first().unwrap();
    for truncate in [false, true] {
        let path = studio.new_scene(SCENE_BYTES);
        let _viewers = Vec::from_iter((1..).zip(slow).map(|(index, station)| {
            station.computer.set_connection_delay(Duration::from_millis(12) * index);
            station.open(path)
        }));
        slow.iter().for_each(|it| it.computer.pause());
        let saved = start_as(studio.saver(), 0, async move |it| {
            let file = it.open(path, OpenFlags { truncate, ..flags(AccessMode::WriteOnly) }).await.unwrap();
            file.write(0, vec![2; SCENE_BYTES]).await.and(file.close().await).unwrap()
        });
        studio.world.run_for(Duration::from_millis(30));
        let read = start_as(quick, 0, async move |it| {
            it.open(path, OpenFlags::default()).await.unwrap().read(0, SCENE_BYTES).await.unwrap()
        });
        for station in slow {
            studio.world.run_for(Duration::from_millis(80));
            station.computer.resume();
        }
        assert!(
            studio.world.run_until(CALL_TIME_MAX, || saved.0.borrow().is_some() && read.0.borrow().is_some())
        );
        assert!(read.0.take() == Some(vec![2; SCENE_BYTES]), "it has passed, with truncate: {truncate}");
    }
}

#[test]
fn a_save_that_outlasts_a_turn_is_cut_once_for_each() {
    for readers in CROWDS {
        let studio = Studio { gap: Duration::from_millis(53), ..Studio::new(readers) };
        let by_rename = studio.costs(Way::Renamed, Reading::Whole).time;
        for way in [Way::Over(AccessMode::WriteOnly), Way::Emptied(AccessMode::WriteOnly)] {
            let costs = studio.costs(way, Reading::Whole);
            assert!(costs.tokens <= 2.0 && costs.time < by_rename * 5 / 4, "{way:?}: {costs:?}");
        }
    }
}

/// N953.
#[test]
fn a_read_whose_pages_are_on_their_way_gets_the_whole_old_scene() {
    let (studio, bytes) = (Studio::new(1), 7 * PAGE + 1);
    let (path, reader) = (studio.new_scene(bytes), &studio.readers()[0]);
    let file = reader.open(path);
    studio.world.run_for(Duration::from_millis(100));
    let _has_asked_once = studio.saver().open(path);
    studio.stations[..STORES].iter().for_each(|it| it.computer.set_disk_latency(Duration::from_millis(60)));
    let read = start(reader, async move { file.read(0, bytes).await.unwrap() });
    studio.world.run_for(Duration::from_millis(1));
    studio.saver().save(path, vec![2; bytes + PAGE]);
    assert!(studio.world.run_until(CALL_TIME_MAX, || read.0.borrow().is_some()));
    assert!(read.0.take() == Some(vec![1; bytes]));
}

/// N954.
#[test]
fn a_log_that_has_replaced_a_long_one_soon_keeps_no_reader_waiting() {
    let studio = Studio::new(1);
    let (path, host) = (studio.new_scene(8 * MIB), studio.saver().computer.host());
    start_as(studio.saver(), 0, async move |it| {
        let file = it.open(path, OpenFlags { truncate: true, ..flags(AccessMode::WriteOnly) }).await.unwrap();
        for offset in (0..).step_by(80) {
            file.write(offset, vec![2; 80]).await.unwrap();
            host.sleep(Duration::from_micros(500)).await;
        }
    });
    studio.world.run_for(Duration::from_secs(11));
    assert!(studio.time_to_read(path) < Duration::from_millis(100));
}

/// P17.
#[test]
fn a_death_at_the_end_of_a_turn_keeps_no_reader_for_five_seconds() {
    for doomed in 0..STORES {
        let studio = Studio::new(1);
        let path = studio.new_scene(8 * MIB);
        studio.keep_writing(studio.saver(), path, CALL_BYTES, CALL_GAP);
        studio.world.run_for(Duration::from_millis(100));
        let read = start_as(&studio.readers()[0], 0, async move |it| {
            it.open(path, OpenFlags::default()).await.unwrap().read(0, PAGE).await.unwrap()
        });
        let turn = Duration::from_millis(2200);
        assert!(!studio.world.run_until(turn, || read.0.borrow().is_some()), "the writer has had no turn");
        studio.stations[doomed].computer.lose_power();
        let has_ended = studio.world.run_until(Duration::from_secs(5) - turn, || read.0.borrow().is_some());
        assert!(has_ended, "the reader waits after the death of machine {doomed}");
        assert!(read.0.take() == Some(vec![2; PAGE]));
    }
}

#[test]
#[ignore = "a measurement of some minutes"]
fn saves_of_several_lengths_beside_a_farm() {
    let mut studio = Studio::new(std::env::var("CROWD").map_or(200, |it| it.parse().unwrap()));
    for gap_millis in [0, 20, 53] {
        studio.gap = Duration::from_millis(gap_millis);
        studio.costs(Way::Renamed, Reading::Whole);
        studio.costs(Way::Over(AccessMode::WriteOnly), Reading::Whole);
        studio.costs(Way::Emptied(AccessMode::WriteOnly), Reading::Whole);
        studio.costs(Way::Over(AccessMode::WriteOnly), Reading::Mapped);
    }
}

#[test]
fn a_log_that_trickles_keeps_no_reader_waiting() {
    let studio = Studio::new(1);
    let path = studio.new_scene(0);
    studio.keep_writing(studio.saver(), path, 100, Duration::from_millis(10));
    for _ in 0..20 {
        studio.world.run_for(Duration::from_millis(70));
        assert!(studio.time_to_read(path) < Duration::from_millis(100));
    }
}

#[test]
fn a_writer_that_has_saved_or_rests_keeps_no_reader_waiting() {
    let (studio, quick) = (Studio::new(1), Duration::from_millis(60));
    let (path, saver) = (studio.new_scene(SCENE_BYTES), studio.saver());
    let file = Rc::new(saver.run(async move |it| it.open(path, flags(AccessMode::ReadWrite)).await.unwrap()));
    let write = || saver.on(&file, async |it| it.write(0, vec![2; SCENE_BYTES]).await.unwrap());
    write();
    saver.on(&file, async |it| it.fsync().await.unwrap());
    assert!(studio.time_to_read(path) < quick);
    write();
    assert!(studio.time_to_read(path) < Duration::from_millis(500) + quick);
}

#[test]
fn a_reader_gets_on_beside_an_endless_writer() {
    let studio = Studio::new(1);
    let path = studio.new_scene(8 * MIB);
    studio.keep_writing(studio.saver(), path, 64 * KIB, Duration::from_millis(10));
    studio.world.run_for(Duration::from_secs(4));
    let began = studio.world.now();
    studio.readers()[0].run(async move |it| {
        let file = it.open(path, OpenFlags::default()).await.unwrap();
        for offset in (0..4 * MIB).step_by(128 * KIB) {
            assert!(file.read(offset as u64, 128 * KIB).await.unwrap() == vec![2; 128 * KIB]);
        }
    });
    assert!(studio.world.now() - began < Duration::from_millis(1500));
}

#[test]
fn a_writer_that_reads_first_gets_on_beside_an_endless_one() {
    let studio = Studio::new(1);
    let path = studio.new_scene(PAGE);
    studio.keep_writing(studio.saver(), path, 64 * KIB, Duration::from_millis(10));
    studio.world.run_for(Duration::from_millis(100));
    let (began, host) = (studio.world.now(), studio.readers()[0].computer.host());
    studio.readers()[0].run(async move |it| {
        let file = it.open(path, flags(AccessMode::ReadWrite)).await.unwrap();
        for _ in 0..20 {
            let count = file.read(0, 1).await.unwrap()[0];
            file.write(0, vec![count + 1]).await.and(file.fsync().await).unwrap();
            host.sleep(Duration::from_millis(30)).await;
        }
        assert_eq!(file.read(0, 1).await.unwrap(), [22]);
    });
    let took = studio.world.now() - began;
    assert!(took < Duration::from_secs(5), "{took:?}");
}

#[test]
fn readers_in_line_between_writers_sit_out_one_turn() {
    let studio = Studio::new(8);
    let path = studio.new_scene(0);
    for station in &studio.stations[..STORES] {
        studio.keep_writing(station, path, 64 * KIB, Duration::from_millis(10));
    }
    let waits = Vec::from_iter(studio.readers().iter().map(|station| {
        studio.world.run_for(Duration::from_millis(7));
        let host = station.computer.host();
        start_as(station, 0, async move |it| {
            let mut longest = Duration::ZERO;
            for _ in 0..5 {
                host.sleep(host.jitter(Duration::from_millis(50))).await;
                let began = host.now();
                it.open(path, OpenFlags::default()).await.unwrap().close().await.unwrap();
                longest = longest.max(host.now() - began);
            }
            longest
        })
    }));
    assert!(studio.world.run_until(CALL_TIME_MAX, || waits.iter().all(|it| it.0.borrow().is_some())));
    let longest = waits.iter().filter_map(|it| it.0.take()).max();
    assert!(longest < Some(Duration::from_secs(2)), "{longest:?}");
}

/// N1020. It rests for longer than readers keep a file.
#[test]
fn a_reader_that_computes_gets_on_beside_an_endless_writer() {
    let studio = Studio::new(1);
    let (path, host) = (studio.new_scene(PAGE), studio.readers()[0].computer.host());
    studio.keep_writing(studio.saver(), path, 64 * KIB, Duration::from_millis(30));
    studio.world.run_for(Duration::from_secs(2));
    let began = studio.world.now();
    studio.readers()[0].run(async move |it| {
        let file = it.open(path, OpenFlags::default()).await.unwrap();
        for offset in (0..2 * MIB).step_by(64 * KIB) {
            assert!(file.read(offset as u64, 64 * KIB).await.unwrap() == vec![2; 64 * KIB]);
            host.sleep(Duration::from_millis(30)).await;
        }
    });
    let took = studio.world.now() - began;
    assert!(took < Duration::from_secs(6), "32 reads took {took:?}");
}
