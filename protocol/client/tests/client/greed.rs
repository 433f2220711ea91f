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

#[test]
fn a_listing_that_begins_after_thousands_of_uids_have_taken_the_memory_is_whole() {
    let (_world, ws) = cluster(95, 3);
    let dir = ws[0].mkdir(Ino::ROOT, "d");
    ws[0].run(async move |fs| {
        let names: Vec<_> = (0..200).map(|number| Bytes::from(format!("{number:0>250}"))).collect();
        for name in &names {
            fs.make(dir, name, new(Kind::Fifo)).await.unwrap();
        }
        let open =
            async |uid| fs.on_behalf_of(Caller { uid, ..Caller::default() }).opendir(dir).await.unwrap();
        let mut crowd = Vec::new();
        for subordinate in 100_000..102_500 {
            crowd.push(open(subordinate).await);
        }
        let (handle, mut offset, mut listed) = (open(1).await, 2, Vec::new());
        for turn in 0.. {
            for &other in crowd.iter().filter(|_| turn < 3) {
                fs.readdir(other, 2, 200).await.unwrap();
            }
            // As with `rm -r`, and a kernel that takes only the first of the entries.
            let Some(first) = fs.readdir(handle, offset, 70).await.unwrap().into_iter().next() else { break };
            fs.unlink(dir, &first.name).await.unwrap();
            offset = first.next;
            listed.push(first.name);
        }
        assert_eq!(listed, names);
    });
}

#[test]
fn a_user_with_too_many_waiters_that_could_deadlock_is_refused_and_hides_no_deadlock() {
    const FILES: u64 = 50;
    const WAITERS_PER_FILE: u64 = 90;
    let (world, ws) = cluster(96, 5);
    let lock = |id, exclusive| Lock {
        owner: LockOwner { family: LockFamily::Fcntl, id },
        range: 0..u64::MAX,
        exclusive,
        pid: 0,
    };
    let share =
        |handle, id| ws[1].run(async move |fs| fs.lock(handle, lock(id, false), false).await).unwrap();
    let upgrade = |uid, handle, id| {
        let fs = ws[1].node.client().on_behalf_of(Caller { uid, ..Caller::default() });
        ws[1].computer.spawn(async move { fs.lock(handle, lock(id, true), true).await })
    };
    let open = |name: &str| ws[1].open(ws[0].save(Ino::ROOT, name, Bytes::new()), Access::Write);
    let (database, own) = (open("database"), open("own"));
    [0, 1].into_iter().for_each(|id| share(database, id));
    (10..10 + WAITERS_PER_FILE).for_each(|id| share(own, id));
    let handles = Vec::from_iter((0..FILES).map(|number| open(&number.to_string())));
    handles.iter().for_each(|&handle| share(handle, 2));
    let (mut upgrades, mut others) = (Vec::new(), Vec::new());
    for (id, crowd) in (0..).zip(handles.chunks(FILES as usize / 2)) {
        upgrades.push(upgrade(1, database, id));
        for &handle in crowd {
            others.extend((10..10 + WAITERS_PER_FILE).map(|id| upgrade(2, handle, id)));
        }
        world.run_for(Duration::from_millis(100));
    }
    assert!(world.run_until(Duration::from_secs(10), || upgrades.iter().any(|it| it.is_ready())));
    assert!(upgrades.iter().filter_map(|it| it.take()).all(|it| it == Err(Refusal::Deadlock.into())));
    let refused = Vec::from_iter(others.iter().filter_map(|it| it.take()));
    assert!(refused.iter().all(|it| *it == Err(Refusal::LocksFull.into())));
    assert!(!refused.is_empty() && others.len() - refused.len() >= 1000, "{} were refused", refused.len());
}
