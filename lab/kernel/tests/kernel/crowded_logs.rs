//! N690. Many machines append to one log. What a call costs is counted, so no real clock is needed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_kernel::{File, Program};
use larkfs_vfs::{AccessMode, OpenFlags};
use larkfs_world::{Computer, Weather, World};

use crate::cluster::{STORES, Workstation, cluster_of, flags};

const CALL_TIME_MAX: Duration = Duration::from_secs(5);
const LINE_BYTES: usize = 16;

/// How a machine adds a line.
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

/// Of one append.
#[derive(Debug)]
struct Cost {
    requests: f64,
    recalls: f64,
    entries: f64,
    kilobytes: f64,
    per_second: f64,
    longest: Duration,
}

fn crowd(machines: usize) -> (World, Vec<Workstation>) {
    let kernel = larkfs_kernel::Settings { is_recent: true, ..Default::default() };
    let (world, stations) = cluster_of(STORES + machines, kernel, Computer::host);
    stations[0].save("log", "");
    for it in &stations {
        it.run(async |it| it.stat("log").await.unwrap());
        it.computer.set_disk_latency(Duration::from_millis(1));
    }
    world.set_weather(Weather { latency: Duration::from_millis(1), ..Weather::default() });
    (world, stations)
}

fn line(machine: usize, number: usize) -> String {
    format!("{machine:7} {number:7}\n")
}

async fn add_line(program: &Program, kept: &mut Option<File>, habit: Habit, line: String) {
    let access = if habit == Habit::Cached { AccessMode::ReadWrite } else { AccessMode::WriteOnly };
    let how = OpenFlags {
        append: !matches!(habit, Habit::RwfAppend | Habit::Cached),
        sync: habit == Habit::OSync,
        ..flags(access)
    };
    let file = match kept.take() {
        Some(file) => file,
        None => program.create("log", how).await.unwrap(),
    };
    match habit {
        Habit::RwfAppend => file.append_once(line).await.unwrap(),
        _ => file.append(line).await.unwrap(),
    }
    match habit {
        Habit::Reopens | Habit::RwfAppend | Habit::Cached => return file.close().await.unwrap(),
        Habit::Syncs => file.fsync().await.unwrap(),
        Habit::OSync => {}
    }
    *kept = Some(file);
}

/// The numbers of each machine's lines, in their order in the log.
fn lines_in(reader: &Workstation) -> BTreeMap<usize, Vec<usize>> {
    let log = reader.on(&reader.open("log"), async |it| it.read(0, 1 << 24).await.unwrap());
    let mut numbers = BTreeMap::<usize, Vec<usize>>::new();
    for bytes in log.chunks(LINE_BYTES) {
        let text = std::str::from_utf8(bytes).unwrap();
        let [machine, number] = [&text[..7], &text[8..15]].map(|it| it.trim().parse().expect(text));
        assert_eq!(text, line(machine, number));
        numbers.entry(machine).or_default().push(number);
    }
    numbers
}

fn appends(machines: usize, lines: usize, habit: Habit) -> Cost {
    let (world, stations) = crowd(machines);
    let totals = || {
        let total = |meter: &str| {
            let count = |it: &Workstation| it.computer.host().meters().read().counters.get(meter).copied();
            stations.iter().filter_map(count).sum::<u64>()
        };
        let (requests, bytes) = (
            total("manager_queries") + total("manager_changes"),
            stations.iter().map(|it| it.computer.sent_bytes()).sum(),
        );
        [requests, total("manager_recalls"), total("manager_proposals"), bytes]
    };
    let (before, began, longest) = (totals(), world.now(), Rc::new(Cell::new(Duration::ZERO)));
    let jobs = Vec::from_iter(stations[STORES..].iter().enumerate().map(|(machine, it)| {
        let (program, host, longest) = (it.linux.program(0), it.computer.host(), longest.clone());
        it.computer.spawn(async move {
            let mut kept = None;
            for number in 0..lines {
                let began = host.now();
                add_line(&program, &mut kept, habit, line(machine, number)).await;
                longest.update(|it| it.max(host.now() - began));
            }
            kept
        })
    }));
    assert!(world.run_until(Duration::from_secs(300), || jobs.iter().all(|it| it.is_ready())));
    let (after, calls, took) = (totals(), (machines * lines) as f64, world.now() - began);
    let [requests, recalls, entries, bytes] = [0, 1, 2, 3].map(|it| (after[it] - before[it]) as f64 / calls);
    let (kilobytes, per_second) = (bytes / 1000.0, calls / took.as_secs_f64());
    let cost = Cost { requests, recalls, entries, kilobytes, per_second, longest: longest.get() };
    println!("{habit:?} among {machines}: {cost:.1?}");
    assert_eq!(
        lines_in(&stations[0]),
        BTreeMap::from_iter((0..machines).map(|it| (it, Vec::from_iter(0..lines))))
    );
    cost
}

#[test]
fn measure() {
    let var = |name| std::env::var(name).unwrap();
    for habit in [Habit::Reopens, Habit::Syncs, Habit::OSync, Habit::RwfAppend, Habit::Cached] {
        if var("HABITS").contains(&format!("{habit:?}")) {
            for machines in var("MACHINES").split(',') {
                appends(machines.parse().unwrap(), var("LINES").parse().unwrap(), habit);
            }
        }
    }
}
