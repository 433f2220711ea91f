//! One user's programs that hold as much of a node as they can get.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_client::{Access, Caller, Kind, Lock, LockFamily, LockOwner, Refusal};

use crate::cluster::{cluster, new};

#[test]
fn a_listing_goes_on_after_other_handles_have_taken_its_memory() {
    let (_world, ws) = cluster(91, 3);
    let dir = ws[0].mkdir(Ino::ROOT, "d");
    ws[0].run(async move |fs| {
        let names: Vec<_> = (0..300).map(|number| Bytes::from(format!("{number:0>250}"))).collect();
        for name in &names {
            fs.make(dir, name, new(Kind::Fifo)).await.unwrap();
        }
        let (handle, mut offset, mut listed) = (fs.opendir(dir).await.unwrap(), 2, Vec::new());
        while let entries @ [.., last] = &fs.readdir(handle, offset, 70).await.unwrap()[..] {
            listed.extend(entries.iter().map(|entry| entry.name.clone()));
            offset = last.next;
            for _ in 0..400 {
                fs.readdir(fs.opendir(dir).await.unwrap(), 0, 3).await.unwrap();
            }
        }
        assert_eq!(listed, names);
    });
}

#[test]
fn waiters_for_a_lock_keep_nobody_from_a_lookup_or_another_lock() {
    const FILES: u64 = 200;
    const WAITERS_PER_FILE: u64 = 90;
    let (world, ws) = cluster(92, 5);
    let lock = |id| Lock {
        owner: LockOwner { family: LockFamily::Flock, id },
        range: 0..u64::MAX,
        exclusive: true,
        pid: 0,
    };
    let files: Vec<_> =
        (0..FILES).map(|number| ws[0].save(Ino::ROOT, &number.to_string(), Bytes::new())).collect();
    let handles =
        files.iter().map(|&file| (ws[0].open(file, Access::Write), ws[1].open(file, Access::Write)));
    for (holder, waiter) in Vec::from_iter(handles) {
        ws[0].run(async move |fs| fs.lock(holder, lock(0), false).await).unwrap();
        for id in 1..=WAITERS_PER_FILE {
            let fs = ws[1].node.client();
            ws[1].computer.host().spawn(async move { fs.lock(waiter, lock(id), true).await.unwrap() });
        }
    }
    world.run_for(Duration::from_secs(1));
    for number in 0..2 {
        let began = world.now();
        ws[2].run(async move |fs| fs.lookup(Ino::ROOT, format!("absent {number}").as_bytes()).await).unwrap();
        assert!(world.now() - began < Duration::from_millis(50), "{:?}", world.now() - began);
    }
    // Another machine's wait for another lock is as quick as ever. One on the same machine at least ends.
    for (node, limit) in [(2, Duration::from_millis(100)), (1, Duration::from_secs(4))] {
        let file = ws[0].save(Ino::ROOT, &format!("other {node}"), Bytes::new());
        let (holder, waiter) = (ws[3].open(file, Access::Write), ws[node].open(file, Access::Write));
        ws[3].run(async move |fs| fs.lock(holder, lock(0), false).await).unwrap();
        let fs = ws[node].node.client();
        let wait = ws[node].computer.spawn(async move { fs.lock(waiter, lock(1), true).await.unwrap() });
        world.run_for(Duration::from_millis(300));
        ws[3].run(async move |fs| fs.unlock(holder, lock(0).owner, 0..u64::MAX).await).unwrap();
        assert!(world.run_until(limit, || wait.is_ready()), "a free lock has not reached node {node}");
    }
}

#[test]
fn the_user_whose_listings_take_the_memory_is_the_one_who_gets_the_error() {
    let (_world, ws) = cluster(93, 3);
    let dir = ws[0].mkdir(Ino::ROOT, "d");
    ws[0].run(async move |fs| {
        for number in 0..200 {
            fs.make(dir, format!("{number:0>250}").as_bytes(), new(Kind::Fifo)).await.unwrap();
        }
        let begin = async |uid, limit| {
            let handle = fs.on_behalf_of(Caller { uid, ..Caller::default() }).opendir(dir).await.unwrap();
            (handle, fs.readdir(handle, 2, limit).await.unwrap().last().unwrap().next)
        };
        let (modest, greedy) = (begin(1, 100).await, begin(2, 100).await);
        for _ in 0..2500 {
            begin(2, 200).await;
        }
        assert_eq!(fs.readdir(greedy.0, greedy.1, 1).await.err(), Some(Refusal::Invalid.into()));
        assert_eq!(fs.readdir(modest.0, modest.1, 200).await.map(|entries| entries.len()), Ok(100));
    });
}

#[larkfs_bugs::open(S5, "a modest listing has lost its place")]
#[test]
fn and_so_is_one_who_has_thousands_of_uids() {
    let (_world, ws) = cluster(93, 3);
    let dir = ws[0].mkdir(Ino::ROOT, "d");
    ws[0].run(async move |fs| {
        for number in 0..200 {
            fs.make(dir, format!("{number:0>250}").as_bytes(), new(Kind::Fifo)).await.unwrap();
        }
        let begin = async |uid, limit| {
            let handle = fs.on_behalf_of(Caller { uid, ..Caller::default() }).opendir(dir).await.unwrap();
            (handle, fs.readdir(handle, 2, limit).await.unwrap().last().unwrap().next)
        };
        let modest = begin(1, 200).await;
        for subordinate in 100_000..102_500 {
            begin(subordinate, 199).await;
        }
        assert!(fs.readdir(modest.0, modest.1, 1).await.is_ok(), "a modest listing has lost its place");
    });
}

#[larkfs_bugs::race(S5, "the deadlock is not reported")]
#[test]
fn a_deadlock_is_reported_on_a_machine_with_thousands_of_waiters() {
    const CROWDS: u64 = 2;
    const FILES_PER_CROWD: u64 = 25;
    const WAITERS_PER_FILE: u64 = 90;
    let (world, ws) = cluster(94, 5);
    let lock = |family, id, exclusive| Lock {
        owner: LockOwner { family, id },
        range: 0..u64::MAX,
        exclusive,
        pid: 0,
    };
    let wait = |handle, lock| {
        let fs = ws[1].node.client();
        ws[1].computer.spawn(async move { fs.lock(handle, lock, true).await })
    };
    let database = ws[1].open(ws[0].save(Ino::ROOT, "database", Bytes::new()), Access::Write);
    for id in 0..CROWDS {
        ws[1]
            .run(async move |fs| fs.lock(database, lock(LockFamily::Fcntl, id, false), false).await)
            .unwrap();
    }
    let handles = Vec::from_iter((0..CROWDS * FILES_PER_CROWD).map(|number| {
        let file = ws[0].save(Ino::ROOT, &number.to_string(), Bytes::new());
        let holder = ws[0].open(file, Access::Write);
        ws[0].run(async move |fs| fs.lock(holder, lock(LockFamily::Flock, 0, true), false).await).unwrap();
        ws[1].open(file, Access::Write)
    }));
    // Two programs upgrade their shared locks, with a crowd between them in the queue.
    let (mut upgrades, mut others) = (Vec::new(), Vec::new());
    for (id, crowd) in (0..).zip(handles.chunks(FILES_PER_CROWD as usize)) {
        upgrades.push(wait(database, lock(LockFamily::Fcntl, id, true)));
        for &handle in crowd {
            others.extend((1..=WAITERS_PER_FILE).map(|id| wait(handle, lock(LockFamily::Flock, id, true))));
        }
        world.run_for(Duration::from_millis(100));
    }
    let has_ended = || upgrades.iter().any(|upgrade| upgrade.is_ready());
    assert!(world.run_until(Duration::from_secs(20), has_ended), "the deadlock is not reported");
}
