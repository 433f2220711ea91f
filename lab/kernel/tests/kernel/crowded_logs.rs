//! N690. Many machines append to one log. What a call costs is counted, so no real clock is needed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Program, Settings};
use larkfs_vfs::{AccessMode, AttrChange, OpenFlags, Result};
use larkfs_world::{Computer, Outcome, Weather, World};

use crate::cluster::{
    LEASE_ENDS, STORES, Workstation, cluster, cluster_of, cluster_with, flags, with_each_seed,
};
use crate::steps::{PAGE, Scene, at_each_step, start, start_as};

const LINE_BYTES: usize = 16;
const CALL_TIME_MAX: Duration = Duration::from_secs(5);

/// How a machine adds a line, and has it saved.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Habit {
    /// As a shell's `>>` does.
    Reopens,
    /// It keeps the log open, and calls `fsync`.
    Syncs,
    OSync,
    RwfAppend,
    /// With `O_RDWR`, to which `fcntl` adds `O_APPEND`, so through the kernel's pages.
    Cached,
}

impl Habit {
    const ALL: [Habit; 5] = [Habit::Reopens, Habit::Syncs, Habit::OSync, Habit::RwfAppend, Habit::Cached];

    async fn add(self, program: &Program, kept: &mut Option<File>, line: String) -> Result<()> {
        let access = if self == Habit::Cached { AccessMode::ReadWrite } else { AccessMode::WriteOnly };
        let append = !matches!(self, Habit::RwfAppend | Habit::Cached);
        let file = match kept.take() {
            Some(file) => file,
            None => {
                program
                    .create("log", OpenFlags { append, sync: self == Habit::OSync, ..flags(access) })
                    .await?
            }
        };
        match self {
            Habit::RwfAppend => file.append_once(line).await?,
            _ => file.append(line).await?,
        }
        match self {
            Habit::Reopens | Habit::RwfAppend | Habit::Cached => return file.close().await,
            Habit::Syncs => file.fsync().await?,
            Habit::OSync => {}
        }
        *kept = Some(file);
        Ok(())
    }
}

struct Call {
    machine: usize,
    number: usize,
    began: Duration,
    took: Duration,
    is_saved: bool,
}

/// The stores make no calls.
struct Crowd {
    world: World,
    stations: Vec<Workstation>,
    calls: Rc<RefCell<Vec<Call>>>,
    is_over: Rc<Cell<bool>>,
}

impl Crowd {
    /// With a round trip of 2 ms.
    fn new(machines: usize, seed: u64) -> Crowd {
        let kernel = larkfs_kernel::Settings { seed, is_recent: seed % 2 == 1, ..Default::default() };
        let (world, stations) = cluster_of(STORES + machines, kernel, Computer::host);
        stations[0].save("log", "");
        for it in &stations {
            it.run(async |it| it.stat("log").await.unwrap());
            it.computer.set_disk_latency(Duration::from_millis(1));
        }
        world.set_weather(Weather { latency: Duration::from_millis(1), ..Weather::default() });
        Crowd { world, stations, calls: Rc::default(), is_over: Rc::default() }
    }

    fn begin(&self, machine: usize, habit: Habit, lines: usize) -> Outcome<()> {
        let (station, calls, is_over) = (&self.stations[machine], self.calls.clone(), self.is_over.clone());
        let (program, now) = (station.linux.program(0), self.world.stopwatch());
        station.computer.spawn(async move {
            let mut kept = None;
            for number in (0..lines).take_while(|_| !is_over.get()) {
                let began = now();
                let is_saved = habit.add(&program, &mut kept, line(machine, number)).await.is_ok();
                let call = Call { machine, number, began, took: now() - began, is_saved };
                calls.borrow_mut().push(call);
            }
        })
    }

    /// As `tail -f` does. It gives all that it has read.
    fn begin_following(&self, machine: usize) -> Outcome<Vec<u8>> {
        let (station, is_over) = (&self.stations[machine], self.is_over.clone());
        let (log, host, mut random) = (station.open("log"), station.computer.host(), self.world.random());
        station.computer.spawn(async move {
            let mut seen = Vec::new();
            while !is_over.get() {
                seen.extend(log.read(seen.len() as u64, 1 << 20).await.unwrap());
                host.sleep(Duration::from_millis(random.u64(..100))).await;
            }
            seen
        })
    }

    fn finish<'a>(&self, jobs: impl IntoIterator<Item = &'a Outcome<()>> + Clone) {
        let are_done = || jobs.clone().into_iter().all(Outcome::is_ready);
        assert!(self.world.run_until(Duration::from_secs(120), are_done), "the crowd stands still");
    }

    /// The log has nothing but whole lines, each machine's once and in order, with all that were begun `since` then and saved.
    fn check_log(&self, reader: &Workstation, since: Duration) -> Vec<u8> {
        let log = reader.on(&reader.open("log"), async |it| it.read(0, 1 << 24).await.unwrap());
        let mut numbers = BTreeMap::<usize, Vec<usize>>::new();
        for bytes in log.chunks(LINE_BYTES) {
            let text = std::str::from_utf8(bytes).unwrap();
            let [machine, number] = [&text[..7], &text[8..15]].map(|it| it.trim().parse().expect(text));
            assert_eq!(text, line(machine, number));
            numbers.entry(machine).or_default().push(number);
        }
        assert!(numbers.values().all(|it| it.is_sorted_by(|one, next| one < next)), "{numbers:?}");
        for call in self.calls.borrow().iter().filter(|it| it.is_saved && it.began >= since) {
            let is_there = numbers.get(&call.machine).is_some_and(|it| it.contains(&call.number));
            assert!(is_there, "the log lacks {:?}", line(call.machine, call.number));
        }
        log
    }
}

fn line(machine: usize, number: usize) -> String {
    format!("{machine:7} {number:7}\n")
}

fn total(stations: &[Workstation], meters: &[&str]) -> u64 {
    let count =
        |it: &Workstation| meters.iter().map(|meter| it.computer.host().meters().count(meter)).sum::<u64>();
    stations.iter().map(count).sum()
}

/// Requests, recalls and entries of the log for each append, and appends a second.
fn costs(machines: usize, habit: Habit) -> ([f64; 3], f64) {
    const LINES: usize = 5;
    let crowd = Crowd::new(machines, 1);
    let meters = [&["manager_queries", "manager_changes"][..], &["manager_recalls"], &["manager_proposals"]];
    let totals = || meters.map(|it| total(&crowd.stations, it));
    let (before, began) = (totals(), crowd.world.now());
    crowd.finish(&Vec::from_iter((STORES..STORES + machines).map(|it| crowd.begin(it, habit, LINES))));
    let (after, calls) = (totals(), (machines * LINES) as f64);
    let costs = [0, 1, 2].map(|it| (after[it] - before[it]) as f64 / calls);
    let rate = calls / (crowd.world.now() - began).as_secs_f64();
    println!("{habit:?} among {machines}: {costs:.1?} for each append, {rate:.0} a second");
    assert!(crowd.calls.borrow().iter().all(|it| it.is_saved && it.took < CALL_TIME_MAX));
    crowd.check_log(&crowd.stations[0], began);
    (costs, rate)
}

fn assert_cost_is_level(habit: Habit, few: usize) {
    let ((among_few, _), (among_many, rate)) = (costs(few, habit), costs(10 * few, habit));
    assert!(among_few.iter().zip(among_many).all(|(few, many)| many < 2.0 * few), "the cost has doubled");
    assert!(rate >= 500.0, "the appends are not served in batches");
}

#[test]
fn an_append_between_open_and_close_costs_no_more_in_a_crowd() {
    assert_cost_is_level(Habit::Reopens, 20);
}

#[test]
fn nor_does_one_with_fsync() {
    assert_cost_is_level(Habit::Syncs, 20);
}

#[test]
fn nor_does_one_with_o_sync() {
    assert_cost_is_level(Habit::OSync, 20);
}

#[larkfs_bugs::open(N910, "the cost has doubled")]
#[test]
fn nor_does_one_with_rwf_append() {
    assert_cost_is_level(Habit::RwfAppend, 4);
}

#[test]
fn a_look_at_a_busy_log_brings_no_map_of_it() {
    const LOOKS: u64 = 100;
    let crowd = Crowd::new(2, 1);
    crowd.finish([&crowd.begin(STORES, Habit::Syncs, 300)]);
    let sent = || crowd.stations.iter().map(|it| it.computer.sent_bytes()).sum::<u64>();
    let before = sent();
    (0..LOOKS).for_each(|_| _ = crowd.stations[STORES + 1].run(async |it| it.stat("log").await.unwrap()));
    let bytes = (sent() - before) / LOOKS;
    assert!(bytes < 2000, "each has taken {bytes} bytes");
}

/// Calls of every kind are under way when `fault` comes. It returns from when on the log must have their lines.
fn assert_no_line_suffers(fault: impl Fn(&Crowd, usize) -> Duration) {
    const MACHINES: usize = 12;
    with_each_seed(|seed| {
        let (crowd, machines) = (Crowd::new(MACHINES, seed), STORES..STORES + MACHINES);
        let mut random = crowd.world.random();
        // Those of the last two take the file for themselves, which breaks the batches up.
        let habits = &Habit::ALL[..if seed % 4 < 2 { 3 } else { 5 }];
        let jobs = machines.clone().map(|it| (it, crowd.begin(it, habits[it % habits.len()], 60)));
        let jobs = Vec::from_iter(jobs);
        crowd.world.run_for(Duration::from_micros(random.u64(100_000..300_000)));
        let since = fault(&crowd, random.usize(machines));
        crowd.world.run_for(Duration::from_millis(200));
        crowd.is_over.set(true);
        let is_alive = |machine: usize| crowd.stations[machine].computer.is_running();
        crowd.finish(jobs.iter().filter(|it| is_alive(it.0)).map(|it| &it.1));
        crowd.check_log(crowd.stations.iter().find(|it| it.computer.is_running()).unwrap(), since);
    })
}

#[test]
fn an_appender_dies_amid_a_batch() {
    assert_no_line_suffers(|crowd, machine| {
        crowd.stations[machine].computer.kill();
        crowd.world.run_for(LEASE_ENDS);
        Duration::ZERO
    })
}

#[test]
fn an_appender_is_cut_off_amid_a_batch() {
    assert_no_line_suffers(|crowd, machine| {
        crowd.world.isolate(&crowd.stations[machine].computer);
        crowd.world.run_for(LEASE_ENDS);
        crowd.world.heal();
        Duration::ZERO
    })
}

#[test]
fn the_manager_dies_amid_a_batch() {
    assert_no_line_suffers(|crowd, _| {
        let changes = |it: &&Workstation| it.computer.host().meters().count("manager_changes");
        crowd.stations.iter().max_by_key(changes).unwrap().computer.kill();
        crowd.world.run_for(LEASE_ENDS);
        assert!(crowd.calls.borrow().iter().all(|it| it.is_saved));
        Duration::ZERO
    })
}

#[test]
fn the_log_is_emptied_amid_a_batch() {
    assert_no_line_suffers(|crowd, machine| {
        let empty = AttrChange { size: Some(0), ..AttrChange::default() };
        crowd.stations[machine].run(async move |it| it.set_attr("log", empty).await.unwrap());
        crowd.world.now()
    })
}

#[test]
fn a_save_that_leaves_the_size_is_no_news_to_those_who_have_it() {
    let (_world, stations) = cluster();
    stations[0].save("table", "old");
    let _open = Vec::from_iter(stations[1..].iter().map(|it| it.open("table")));
    stations[0].overwrite("table", "new");
    let before = total(&stations, &["manager_recalls"]);
    (0..10).for_each(|_| stations[0].overwrite("table", "new"));
    assert_eq!(total(&stations, &["manager_recalls"]), before);
}

#[test]
fn a_notice_leaves_nothing_to_ask() {
    let (_world, stations) = cluster();
    stations[0].save("log", "");
    let _open = Vec::from_iter(stations[1..].iter().map(|it| it.open("log")));
    stations[0].append("log", "first");
    let before = total(&stations[1..], &["client_asks"]);
    (0..10).for_each(|_| stations[0].append("log", "next"));
    let asks = total(&stations[1..], &["client_asks"]) - before;
    assert!(asks < 10, "40 notices have led to {asks} questions");
}

#[test]
fn a_save_that_brings_an_earlier_size_back_is_news() {
    const BYTES: usize = 10_000;
    let (_world, [writer, mapper, ..]) = cluster();
    writer.save("table", [1; BYTES]);
    let mapped = mapper.open("table");
    for fill in 2..5 {
        writer.save("table", [fill; BYTES]);
        assert_eq!(mapper.on(&mapped, async |it| it.load(BYTES as u64 - 1, 1).await), Ok(vec![fill]));
    }
}

/// How many lines 24 machines add in two seconds, while `followers` others keep reading what is new.
fn lines_beside(followers: usize) -> usize {
    let (crowd, appenders) = (Crowd::new(24 + followers, 1), STORES..STORES + 24);
    let jobs = Vec::from_iter(appenders.clone().map(|it| crowd.begin(it, Habit::Reopens, usize::MAX)));
    let followers = Vec::from_iter((0..followers).map(|it| crowd.begin_following(appenders.end + it)));
    crowd.world.run_for(Duration::from_secs(2));
    crowd.is_over.set(true);
    crowd.finish(&jobs);
    assert!(crowd.world.run_until(CALL_TIME_MAX, || followers.iter().all(Outcome::is_ready)));
    let log = crowd.check_log(&crowd.stations[0], Duration::ZERO);
    assert!(followers.iter().flat_map(Outcome::take).all(|seen| !seen.is_empty() && log.starts_with(&seen)));
    log.len() / LINE_BYTES
}

#[test]
fn followers_interrupt_the_appenders_together() {
    let [beside_few, beside_many] = [2, 20].map(lines_beside);
    println!("{beside_few} lines beside 2 followers, and {beside_many} beside 20");
    assert!(3 * beside_many > beside_few);
}

/// A cached append that crosses a page keeps its kernel's size from rising until it has the token, and the line for that is long.
#[test]
fn no_save_stops_waiting_for_a_kernel_whose_append_stands_in_line() {
    const BYTES: usize = 3000;
    let crowd = Crowd::new(12, 1);
    crowd.stations[0].save("log", [0; BYTES]);
    let open = async |it: Program| it.open("log", flags(AccessMode::ReadWrite)).await.unwrap();
    let files = Vec::from_iter(crowd.stations[STORES..].iter().map(|it| (it, it.run(open))));
    crowd.stations.iter().for_each(|it| it.computer.set_disk_latency(Duration::from_millis(150)));
    let jobs = Vec::from_iter(files.into_iter().map(|(station, file)| {
        let reader = station.open("log");
        station.computer.spawn(async move {
            file.append(vec![1; BYTES]).await.and(file.close().await).unwrap();
            drop(reader);
        })
    }));
    crowd.finish(&jobs);
    assert_eq!(total(&crowd.stations, &["mount_growths_barred"]), 0);
}

/// N1044. Each notice that raises a follower's size then waits for the last page, whose fill waits behind the appenders.
#[test]
fn a_fill_that_has_waited_through_many_growths_is_answered() {
    for seed in 0..2 {
        let crowd = Crowd::new(40, seed);
        let machines = STORES..crowd.stations.len();
        let followers = Vec::from_iter(machines.clone().step_by(3).map(|it| crowd.begin_following(it)));
        crowd.finish(&Vec::from_iter(machines.map(|it| crowd.begin(it, Habit::Syncs, 10))));
        crowd.is_over.set(true);
        assert!(crowd.world.run_until(CALL_TIME_MAX, || followers.iter().all(Outcome::is_ready)));
        let longest = crowd.calls.borrow().iter().map(|it| it.took).max();
        assert!(longest < Some(CALL_TIME_MAX), "an append took {longest:?}");
        crowd.check_log(&crowd.stations[0], Duration::ZERO);
    }
}

/// N1021. An append that has aimed at the old end waits for the fill of that page, and the fill for a lower size.
#[test]
fn emptying_a_followed_log_holds_nobody_up() {
    with_each_seed(|seed| {
        let (world, stations) = cluster_with(Settings { seed, is_recent: true, ..Settings::default() });
        let (rotator, troubles) = (&stations[4], Rc::new(RefCell::new(Vec::new())));
        rotator.save("log", "");
        for (station, appends) in stations[..4].iter().flat_map(|it| [true, true, false].map(|way| (it, way)))
        {
            let (program, host) = (station.linux.program(0), station.computer.host());
            let (troubles, mut random) = (troubles.clone(), world.random().fork());
            station.computer.spawn(async move {
                let access = if appends { AccessMode::WriteOnly } else { AccessMode::ReadOnly };
                let log = program.open("log", OpenFlags { append: appends, ..flags(access) }).await.unwrap();
                loop {
                    let began = host.now();
                    // It reads the whole log, or only its end.
                    let end = if appends || seed % 2 == 0 { 0 } else { log.stat().await.unwrap().size };
                    let outcome = match appends {
                        true => log.append(vec![1; random.usize(20..1500)]).await.and(log.fsync().await),
                        false => log.read(end.saturating_sub(100), 1 << 20).await.map(drop),
                    };
                    let took = host.now() - began;
                    if outcome.is_err() || took > CALL_TIME_MAX / 2 {
                        troubles.borrow_mut().push((appends, outcome, took));
                    }
                    host.sleep(Duration::from_millis(random.u64(0..50))).await;
                }
            });
        }
        for _ in 0..10 {
            world.run_for(Duration::from_secs(1));
            let empty = AttrChange { size: Some(0), ..AttrChange::default() };
            rotator.run(async move |it| it.set_attr("log", empty).await.unwrap());
        }
        assert_eq!(*troubles.borrow(), []);
    })
}

/// The append has been answered, and its thread has yet to drop the page and raise the size.
#[larkfs_bugs::open(N1021, "the follower waits")]
#[test]
fn nor_does_it_while_an_append_is_on_its_way_out() {
    at_each_step(|scene @ &Scene { world, here, there, path, .. }| {
        there.save(path, [1; 2 * PAGE + 100]);
        let (follower, log) = (here.open(path), scene.open(flags(AccessMode::WriteOnly)));
        let (stop, appended) = scene.stop(async move |_| (log.append(vec![2; 100]).await, log));
        let empty = AttrChange { size: Some(0), ..AttrChange::default() };
        let emptied = start_as(there, 0, async move |it| it.set_attr(path, empty).await);
        scene.returns(&emptied);
        let read = start(here, async move { follower.send(2 * PAGE as u64, 100).await });
        world.run_for(Duration::from_millis(10));
        drop(stop);
        assert!(
            world.run_until(Duration::from_millis(500), || read.0.borrow().is_some()),
            "the follower waits"
        );
        assert_eq!(
            [scene.finish(read).map(drop), scene.finish(appended).0, scene.finish(emptied)],
            [Ok(()); 3]
        );
    })
}
