//! N692. Many machines take turns at one lock, with a round trip of 2 ms.

use std::time::Duration;

use larkfs_fs::LockFamily;
use larkfs_kernel::{Program, Settings};
use larkfs_vfs::AccessMode;
use larkfs_world::{Computer, Weather};

use crate::cluster::{STORES, Workstation, cluster_of, flags};

/// Of one turn.
#[derive(Debug)]
struct Cost {
    entries: f64,
    requests: f64,
    recalls: f64,
    time: Duration,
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

/// All machines begin at once, and take their turns without a pause.
fn cost_of_turn(machines: usize, turns_each: usize, family: LockFamily) -> Cost {
    let (world, ws) = cluster_of(STORES + machines, Settings::default(), Computer::host);
    ws[0].save("counter", [0; 8]);
    ws.iter().for_each(|it| drop(it.open("counter")));
    world.set_weather(Weather { latency: Duration::from_millis(1), ..Weather::default() });
    ws.iter().for_each(|it| it.computer.set_disk_latency(Duration::from_millis(1)));
    let totals = || {
        let requests = total(&ws, "manager_queries") + total(&ws, "manager_changes");
        [total(&ws, "manager_proposals"), requests, total(&ws, "manager_recalls")]
    };
    let (before, began, turns) = (totals(), world.now(), machines * turns_each);
    let jobs = Vec::from_iter(ws[STORES..].iter().map(|it| {
        let program = it.linux.program(0);
        it.computer.spawn(async move {
            for _ in 0..turns_each {
                count(&program, family).await;
            }
        })
    }));
    assert!(world.run_until(Duration::from_secs(300), || jobs.iter().all(|it| it.is_ready())));
    let (after, time) = (totals(), (world.now() - began) / turns as u32);
    let [entries, requests, recalls] = [0, 1, 2].map(|it| (after[it] - before[it]) as f64 / turns as f64);
    let counter = ws[0].on(&ws[0].open("counter"), async |it| it.read(0, 8).await.unwrap());
    assert_eq!(counter, (turns as u64).to_le_bytes());
    Cost { entries, requests, recalls, time }
}

#[test]
fn a_turn_costs_no_more_in_a_crowd_ten_times_as_large() {
    for family in [LockFamily::Flock, LockFamily::Fcntl] {
        let [few, many] = [10, 100].map(|machines| cost_of_turn(machines, 2, family));
        println!("{few:?}, {many:?}");
        // The first refusal, the lock, the mark, the save, the unlock and the end of the mark.
        assert!(many.entries <= few.entries + 0.5 && many.entries <= 6.0, "{few:?}, {many:?}");
        // Each opener answers a notice with one question.
        assert!(many.requests - many.recalls <= 12.0, "{many:?}");
        assert!(many.time < Duration::from_millis(28), "{many:?}");
    }
}
