//! Locks that are lost, upgraded, or waited for in a cycle.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{
    Access, Allocate, Error, Handle, Kind, Lock, LockFamily, LockOwner, Place, Refusal, SetAttr, XattrMode,
};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, cluster_with_disks, new, noise};

const LOST: Result<(), Error> = Err(Error::LockLost);

fn whole(family: LockFamily, id: u64, exclusive: bool) -> Lock {
    Lock { owner: LockOwner { family, id }, range: 0..u64::MAX, exclusive, pid: 1 }
}

fn locked(ws: &Workstation, ino: Ino, lock: Lock) -> Handle {
    let handle = ws.open(ino, Access::Write);
    ws.run(async move |fs| fs.lock(handle, lock, true).await).unwrap();
    handle
}

fn write(ws: &Workstation, handle: Handle, text: &'static str) -> Result<(), Error> {
    ws.run(async move |fs| fs.put(handle, Place::At(0), text.into()).await.and(fs.fsync(handle).await))
}

/// Node 4 locks a file and is cut off. Node 1 then takes the lock, saves "fresh", and gives the lock up.
fn lose_lock(seed: u64, lock: &Lock) -> (World, Vec<Workstation>, Ino, Handle) {
    let (world, ws) = cluster(seed, 5);
    let ino = ws[0].save(Ino::ROOT, "db", Bytes::new());
    let handle = locked(&ws[4], ino, lock.clone());
    world.isolate(&ws[4].computer);
    let successor = locked(&ws[1], ino, lock.clone());
    write(&ws[1], successor, "fresh").unwrap();
    ws[1].run(async move |fs| fs.release(successor));
    world.heal();
    world.run_for(LEASE_ENDS);
    (world, ws, ino, handle)
}

#[test]
fn no_new_handle_can_change_a_file_until_its_lost_lock_is_given_up() {
    for (seed, family) in [(1, LockFamily::Fcntl), (2, LockFamily::Flock)] {
        let lock = whole(family, 1, true);
        let (_world, ws, ino, handle) = lose_lock(seed, &lock);
        let other = ws[4].open(ino, Access::ReadWrite);
        assert_eq!(write(&ws[4], other, "stale"), LOST);
        ws[4].run(async move |fs| {
            let empty = SetAttr { size: Some(0), ..SetAttr::default() };
            assert_eq!(fs.open_emptied(ino).await.map(drop), LOST);
            assert_eq!(fs.setattr(ino, empty).await.map(drop), LOST);
            assert_eq!(fs.setattr_through(other, empty).await.map(drop), LOST);
            assert_eq!(
                fs.fallocate(other, 0..5, Allocate { zero: true, grow: false, revoke: Default::default() })
                    .await,
                LOST
            );
            assert_eq!(fs.lock(other, lock, false).await, LOST);
            assert_eq!(fs.write_stores(ino, 0, None, "stale".into()).await, LOST);
        });
        assert_eq!(ws[4].read_all(ws[4].open(ino, Access::Read)), "fresh");

        ws[4].run(async move |fs| fs.release(handle));
        assert_eq!(write(&ws[4], ws[4].open_emptied(ino), "anew"), Ok(()));
    }
}

#[test]
fn a_program_that_locks_another_range_can_write_beside_one_that_has_lost_its_lock() {
    let part = |id, range| Lock { range, ..whole(LockFamily::Fcntl, id, true) };
    let (_world, ws, ino, _) = lose_lock(3, &part(1, 100..200));
    let unlocked = ws[4].open(ino, Access::Write);
    assert_eq!(write(&ws[4], locked(&ws[4], ino, part(2, 0..100)), "third"), Ok(()));
    assert_eq!(write(&ws[4], unlocked, "stale"), LOST);
}

#[test]
fn a_lost_lock_keeps_out_the_other_programs_of_its_machine_until_it_is_given_up() {
    for (seed, family) in [(7, LockFamily::Fcntl), (8, LockFamily::Flock)] {
        let (world, ws, ino, handle) = lose_lock(seed, &whole(family, 1, true));
        let (other, fs, wanted) =
            (ws[4].open(ino, Access::Write), ws[4].node.fs(), move || whole(family, 2, false));
        assert_eq!(
            ws[4].run(async move |fs| fs.lock(other, wanted(), false).await),
            Err(Refusal::Locked.into())
        );
        assert!(ws[4].run(async move |fs| fs.test_lock(other, wanted()).await).unwrap().is_some());
        let waiter = ws[4].computer.spawn(async move { fs.lock(other, wanted(), true).await });
        assert!(!world.run_until(LEASE_ENDS, || waiter.is_ready()));
        ws[4].run(async move |fs| fs.release(handle));
        assert!(world.run_until(Duration::from_secs(1), || waiter.is_ready()));
        assert_eq!(waiter.take(), Some(Ok(())));
    }
}

/// Two nodes hold shared locks, and both wait for an exclusive one. Each unlocks once it has an answer.
fn upgrade_twice(family: LockFamily, apart: Duration) -> Vec<Result<(), Error>> {
    let (world, ws) = cluster(4, 5);
    let ino = ws[0].save(Ino::ROOT, "db", Bytes::new());
    let handles = [1, 2].map(|node| (node, locked(&ws[node], ino, whole(family, 1, false))));
    let upgrades = handles.map(|(node, handle)| {
        let (fs, lock) = (ws[node].node.fs(), whole(family, 1, true));
        let upgrade = ws[node].computer.spawn(async move {
            let outcome = fs.lock(handle, lock.clone(), true).await;
            fs.unlock(handle, lock.owner, lock.range).await.and(outcome)
        });
        world.run_for(apart);
        upgrade
    });
    assert!(world.run_until(Duration::from_secs(5), || upgrades.iter().all(|upgrade| upgrade.is_ready())));
    upgrades.iter().map(|upgrade| upgrade.take().unwrap()).collect()
}

#[test]
fn two_upgrades_end_as_they_would_on_a_local_disk() {
    for apart in [0, 1, 1000, 1999, 2001, 7000].map(Duration::from_millis) {
        assert_eq!(upgrade_twice(LockFamily::Flock, apart), [Ok(()), Ok(())]);
        let outcomes = upgrade_twice(LockFamily::Fcntl, apart);
        assert!(
            outcomes.contains(&Ok(())) && outcomes.contains(&Err(Refusal::Deadlock.into())),
            "{outcomes:?}"
        );
    }
}

#[test]
fn a_wait_that_was_interrupted_is_part_of_no_deadlock() {
    let (world, ws) = cluster(5, 5);
    let ino = ws[0].save(Ino::ROOT, "db", Bytes::new());
    let [first, second] = [1, 2].map(|node| locked(&ws[node], ino, whole(LockFamily::Fcntl, 1, false)));
    let (host, upgrade) = (ws[1].computer.host(), || whole(LockFamily::Fcntl, 1, true));
    let briefly = Duration::from_millis(100);
    assert!(ws[1].run(async move |fs| host.timeout(briefly, fs.lock(first, upgrade(), true)).await).is_err());
    let fs = ws[2].node.fs();
    let waiter = ws[2].computer.spawn(async move { fs.lock(second, upgrade(), true).await });
    world.run_for(Duration::from_secs(10));
    ws[1].run(async move |fs| fs.release(first));
    assert!(world.run_until(briefly, || waiter.is_ready()));
    assert_eq!(waiter.take(), Some(Ok(())));
}

#[test]
fn a_lock_cannot_be_split_past_the_limit_and_still_goes_with_its_handle() {
    let (world, ws) = cluster(6, 5);
    let (ino, lock) = (ws[0].save(Ino::ROOT, "db", Bytes::new()), whole(LockFamily::Fcntl, 1, true));
    let (handle, owner) = (locked(&ws[1], ino, lock.clone()), lock.owner);
    ws[1].run(async move |fs| {
        for hole in 1..4096 {
            fs.unlock(handle, owner, 2 * hole..2 * hole + 1).await.unwrap();
        }
        assert_eq!(fs.unlock(handle, owner, 9000..9001).await, Err(Refusal::LocksFull.into()));
        fs.release(handle);
    });
    world.run_for(Duration::from_secs(1));
    let other = ws[2].open(ino, Access::Write);
    assert_eq!(ws[2].run(async move |fs| fs.lock(other, lock, false).await), Ok(()));
}

/// Node 4 renames its open file over "scene". That may fail, but "scene" must then be one whole version or the other.
fn assert_renamed_whole_or_not_at_all(ws: &[Workstation], old: Bytes, new: Bytes) {
    let renamed = ws[4].run(async |fs| fs.mv(Ino::ROOT, b"scene.new", Ino::ROOT, b"scene", true).await);
    let ino = ws[1].run(async |fs| fs.lookup(Ino::ROOT, b"scene").await).unwrap().map(|it| it.ino).unwrap();
    let found = ws[1].read_all(ws[1].open(ino, Access::Read));
    assert!(
        found == if renamed.is_ok() { new } else { old },
        "the rename gave {renamed:?}, and the scene has {} bytes",
        found.len()
    );
}

#[test]
fn a_file_whose_writes_went_with_its_lock_is_not_renamed_into_place() {
    let (world, ws) = cluster(7, 5);
    ws[0].save(Ino::ROOT, "scene", "yesterday".into());
    let handle =
        locked(&ws[4], ws[4].save(Ino::ROOT, "scene.new", Bytes::new()), whole(LockFamily::Flock, 1, true));
    ws[4].run(async move |fs| fs.put(handle, Place::At(0), "today".into()).await).unwrap();
    world.isolate(&ws[4].computer);
    world.run_for(LEASE_ENDS);
    world.heal();
    world.run_for(LEASE_ENDS);
    assert_renamed_whole_or_not_at_all(&ws, "yesterday".into(), "today".into());
}

#[test]
fn a_file_whose_commit_found_no_room_is_not_renamed_into_place() {
    let (world, ws) = cluster_with_disks(15, 5, 24 * MIB as u64);
    ws[0].save(Ino::ROOT, "scene", "yesterday".into());
    let (_, handle) = ws[4]
        .run(async |fs| fs.create(Ino::ROOT, b"scene.new", new(Kind::File), Access::Write).await)
        .unwrap();
    // Until a pause no longer makes room for more metadata.
    let mut has_paused = false;
    for number in 1.. {
        let added = ws[1].run(async move |fs| {
            let file = fs.make(Ino::ROOT, format!("{number}").as_bytes(), new(Kind::File)).await?;
            let notes = noise(number, if number < 60 { 60_000 } else { 3000 });
            fs.setxattr(file.ino, b"user.a", &notes, XattrMode::Either).await
        });
        match (added.is_err(), std::mem::replace(&mut has_paused, added.is_err())) {
            (true, true) => break,
            (true, false) => world.run_for(Duration::from_secs(30)),
            (false, _) => {}
        }
    }
    if ws[4].run(async move |fs| fs.put(handle, Place::At(0), noise(1, 4000)).await).is_ok() {
        world.run_for(Duration::from_secs(5));
        assert_renamed_whole_or_not_at_all(&ws, "yesterday".into(), noise(1, 4000));
    }
}

/// Two programs of node 4 wait for a lock that a third has there, which then loses it. One more comes later.
#[test]
fn those_who_only_wait_for_a_lock_do_not_fail_when_their_neighbour_loses_it() {
    for (seed, family) in [(11, LockFamily::Flock), (12, LockFamily::Fcntl)] {
        let (world, ws) = cluster(seed, 5);
        let ino = ws[0].save(Ino::ROOT, "lock", Bytes::new());
        let (holder, fs) = (locked(&ws[4], ino, whole(family, 1, true)), ws[4].node.fs());
        let wait = |handle, id| {
            let fs = fs.clone();
            ws[4].computer.spawn(async move { fs.lock(handle, whole(family, id, false), true).await })
        };
        let [early, late] = [(); 2].map(|()| ws[4].open(ino, Access::Write));
        let mut waiters = vec![wait(early, 2)];
        world.run_for(Duration::from_secs(1));
        ws[4].write(holder, Place::At(0), "its number").unwrap();
        world.isolate(&ws[4].computer);
        waiters.push(wait(late, 3));
        ws[1].contest_lock(ino, family);
        world.heal();
        world.run_for(LEASE_ENDS);
        // As a shell does for `9>lock`.
        waiters.push(wait(ws[4].open_emptied(ino), 4));
        assert!(!world.run_until(LEASE_ENDS, || waiters.iter().any(|it| it.is_ready())), "a wait has ended");
        assert_eq!(write(&ws[4], early, "stale"), LOST);
        assert_eq!(write(&ws[4], holder, "stale"), LOST);
        ws[4].run(async move |fs| fs.release(holder));
        world.run_for(LEASE_ENDS);
        assert_eq!(Vec::from_iter(waiters.iter().map(|it| it.take())), [Some(Ok(())); 3]);
        assert_eq!(ws[4].run(async move |fs| fs.put(early, Place::At(0), "own".into()).await), Ok(()));
    }
}

/// The lock goes only after its `close` has returned, and the node is cut off in between.
#[test]
fn a_lock_that_is_lost_after_its_close_fails_only_descriptors_that_were_open_under_it() {
    for (has_neighbour, opens_at_once) in [(false, false), (true, false), (false, true), (true, true)] {
        let (world, ws) = cluster(13, 5);
        let ino = ws[0].save(Ino::ROOT, "counter", "one".into());
        let (holder, neighbour) = (ws[4].map(ino), has_neighbour.then(|| ws[4].map(ino)));
        ws[4].run(async move |fs| fs.lock(holder, whole(LockFamily::Flock, 1, true), true).await).unwrap();
        ws[4].fill(ino, holder).unwrap();
        let log = ws[4].open(ws[0].save(Ino::ROOT, "log", Bytes::new()), Access::Write);
        ws[4].write(log, Place::At(0), "the unlock waits for this").unwrap();
        // An `open` that waits for the lease may come after the loss. A longer save leaves time for one before the cut.
        match opens_at_once {
            true => (0..32).for_each(|_| ws[4].write(log, Place::End, vec![1; 1 << 19]).unwrap()),
            false => world.isolate(&ws[4].computer),
        }
        ws[4].release(holder);
        let opened = opens_at_once.then(|| ws[4].open(ino, Access::ReadWrite));
        world.isolate(&ws[4].computer);
        ws[1].contest_lock(ino, LockFamily::Flock);
        let fs = ws[4].node.fs();
        let next = ws[4].computer.spawn(async move {
            let handle = match opened {
                Some(handle) => handle,
                None => fs.open(ino, Access::ReadWrite).await?,
            };
            fs.lock(handle, whole(LockFamily::Flock, 2, true), true).await?;
            fs.put(handle, Place::At(0), "two".into()).await.and(fs.fsync(handle).await)
        });
        world.heal();
        world.run_for(LEASE_ENDS);
        assert_eq!(ws[4].count("client_locks_lost"), 1);
        match neighbour {
            Some(neighbour) => assert_eq!(write(&ws[4], neighbour, "stale"), LOST),
            None => assert_eq!(next.take(), Some(Ok(()))),
        }
    }
}

/// N1155. A crash can come after any note, and a successor that asks for more than the manager has is refused all.
#[test]
fn an_unlock_never_notes_the_range_that_it_has_given_up() {
    let (_world, ws) = cluster(1, 3);
    let ino = ws[0].save(Ino::ROOT, "db", Bytes::new());
    let byte = |at: u64| Lock { range: at..at + 1, ..whole(LockFamily::Fcntl, 1, true) };
    let (handle, second) = (locked(&ws[1], ino, byte(1000)), byte(5));
    ws[1].run(async move |fs| fs.lock(handle, second, true).await).unwrap();
    let has_noted_it = || {
        ws[1].kernel.notes.take().iter().any(|it| matches!(it, larkfs_fs::Note::Lock { range: (5, 6), .. }))
    };
    assert!(has_noted_it());
    ws[1].run(async move |fs| fs.unlock(handle, byte(5).owner, 5..6).await).unwrap();
    assert!(!has_noted_it());
}
