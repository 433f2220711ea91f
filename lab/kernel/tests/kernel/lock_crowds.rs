//! N692. Many machines take turns at one lock, with a round trip of 2 ms.

use std::time::Duration;

use larkfs_fs::LockFamily;
use larkfs_kernel::{Program, Settings};
use larkfs_vfs::AccessMode;
use larkfs_world::{Computer, Weather};

use crate::cluster::{STORES, Workstation, cluster_of, flags};

const TURNS_EACH: usize = 3;
const TIME_MAX: Duration = Duration::from_secs(300);

/// Of one turn, but for the longest.
#[derive(Debug)]
struct Cost {
    entries: f64,
    requests: f64,
    recalls: f64,
    time: Duration,
    longest: Duration,
}

async fn count(program: &Program, family: LockFamily) {
    let file = program.open("counter", flags(AccessMode::ReadWrite)).await.unwrap();
    file.lock(family, 0..u64::MAX, true, true).await.unwrap();
    let value = u64::from_le_bytes(file.read(0, 8).await.unwrap().try_into().unwrap());
    file.write(0, (value + 1).to_le_bytes().to_vec()).await.unwrap();
    file.fsync().await.unwrap();
    file.close().await.unwrap();
}

fn total(ws: &[Workstation], meter: &str) -> u64 {
    ws.iter().filter_map(|it| it.computer.host().meters().read().counters.get(meter).copied()).sum()
}

/// The machines begin at even times within one `pause`, and rest for that long after each turn.
fn cost_of_turn(machines: usize, pause: Duration, family: LockFamily) -> Cost {
    let (world, ws) = cluster_of(STORES + machines, Settings::default(), Computer::host);
    ws[0].save("counter", [0; 8]);
    ws.iter().for_each(|it| drop(it.open("counter")));
    world.set_weather(Weather { latency: Duration::from_millis(1), ..Weather::default() });
    ws.iter().for_each(|it| it.computer.set_disk_latency(Duration::from_millis(1)));
    let totals = || {
        let requests = total(&ws, "manager_queries") + total(&ws, "manager_changes");
        [total(&ws, "manager_proposals"), requests, total(&ws, "manager_recalls")]
    };
    let (before, began, turns) = (totals(), world.now(), machines * TURNS_EACH);
    let jobs = Vec::from_iter((0..).zip(&ws[STORES..]).map(|(index, it)| {
        let (program, host) = (it.linux.program(0), it.computer.host());
        it.computer.spawn(async move {
            let mut longest = Duration::ZERO;
            for turn in 0..TURNS_EACH {
                host.sleep(if turn == 0 { pause * index / machines as u32 } else { pause }).await;
                let began = host.now();
                count(&program, family).await;
                longest = longest.max(host.now() - began);
            }
            longest
        })
    }));
    assert!(world.run_until(TIME_MAX, || jobs.iter().all(|it| it.is_ready())), "the crowd stood still");
    let longest = jobs.iter().filter_map(|it| it.take()).max().unwrap();
    let (after, time) = (totals(), (world.now() - began) / turns as u32);
    let [entries, requests, recalls] = [0, 1, 2].map(|it| (after[it] - before[it]) as f64 / turns as f64);
    let counter = ws[0].on(&ws[0].open("counter"), async |it| it.read(0, 8).await.unwrap());
    assert_eq!(counter, (turns as u64).to_le_bytes());
    Cost { entries, requests, recalls, time, longest }
}

#[test]
fn a_turn_costs_no_more_in_a_crowd_ten_times_as_large() {
    for family in [LockFamily::Flock, LockFamily::Fcntl] {
        let [few, many] = [20, 200].map(|machines| cost_of_turn(machines, Duration::ZERO, family));
        println!("{few:?}, {many:?}");
        // The first refusal, the lock, the mark, the save, the unlock and the end of the mark.
        assert!(many.entries <= few.entries + 0.5 && many.entries <= 6.0, "{few:?}, {many:?}");
        // Each waiter asks again every two seconds.
        assert!(
            many.requests <= few.requests + 3.0 && many.recalls <= few.recalls + 1.0,
            "{few:?}, {many:?}"
        );
        assert!(many.time < Duration::from_millis(25), "{many:?}");
    }
}

#[test]
fn four_hundred_machines_can_each_take_a_turn_every_ten_seconds() {
    let cost = cost_of_turn(400, Duration::from_secs(9), LockFamily::Flock);
    println!("{cost:?}");
    assert!(cost.longest < Duration::from_secs(5), "{cost:?}");
}
