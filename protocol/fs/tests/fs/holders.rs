//! A lock on one file protects the other files that its holder changes.

use std::time::Duration;

use futures::FutureExt;
use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{
    Access, Error, Handle, Kind, Lock, LockFamily, LockOwner, Place, Refusal, SetAttr, XattrMode,
};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, new, noise, open_with_token};

const ROOT: Ino = Ino::ROOT;
const HOLDER: u32 = 10;
const STRANGER: u32 = 20;
const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: HOLDER };
const SHARED: Lock = Lock { exclusive: false, ..WHOLE };
const LOST: Result<(), Error> = Err(Error::LockLost);

/// On node 4, `HOLDER` has a lock on one file, and another file open.
struct Job {
    world: World,
    ws: Vec<Workstation>,
    lock_file: Ino,
    locked: Handle,
    data_file: Ino,
    data: Handle,
}

impl Job {
    fn new(seed: u64, lock: Lock) -> Job {
        let (world, ws) = cluster(seed, 5);
        let [lock_file, data_file] = ["lock", "data"].map(|name| ws[0].save(ROOT, name, "old".into()));
        let open = |ino| ws[4].run(async move |fs| open_with_token(&fs.as_user(HOLDER), ino).await);
        let (locked, data) = (open(lock_file), open(data_file));
        ws[4].run(async move |fs| fs.as_user(HOLDER).lock(locked, lock, false).await).unwrap();
        Job { world, ws, lock_file, locked, data_file, data }
    }

    fn write(&self, bytes: Bytes) -> Result<(), Error> {
        let data = self.data;
        self.ws[4].run(async move |fs| fs.as_user(HOLDER).put(data, Place::At(0), bytes).await)
    }

    fn seen_elsewhere(&self) -> Bytes {
        self.ws[2].read_all(self.ws[2].open(self.data_file, Access::Read))
    }

    fn cut_off(&self) {
        self.world.isolate(&self.ws[4].computer);
    }

    fn heal(&self) {
        self.world.run_for(LEASE_ENDS);
        self.world.heal();
        self.world.run_for(LEASE_ENDS);
    }

    fn contest(&self) {
        self.ws[1].contest_lock(self.lock_file, OWNER.family);
    }

    fn try_elsewhere(&self, lock: Lock) -> Result<(), Error> {
        let handle = self.ws[1].open(self.lock_file, Access::Write);
        self.ws[1].run(async move |fs| fs.lock(handle, lock, false).await)
    }
}

/// N262. Nothing says whose child a writer was once its parent has ended.
#[test]
fn an_unlock_first_saves_the_writes_and_stores_of_another_user() {
    let job @ Job { data_file, locked, .. } = Job::new(22, WHOLE);
    let array = job.ws[0].save(ROOT, "array", "old".into());
    let open =
        |ino, access| job.ws[4].run(async move |fs| fs.as_user(STRANGER).open(ino, access).await).unwrap();
    let (written, mapped) = (open(data_file, Access::Write), open(array, Access::ReadWrite));
    job.ws[4].fill(array, mapped).unwrap();
    job.ws[4].kernel.store(array, |bytes| bytes.copy_from_slice(b"new"));
    job.ws[4].write(written, Place::At(0), "new").unwrap();
    job.ws[4].run(async move |fs| fs.unlock(locked, OWNER, WHOLE.range).await).unwrap();
    job.cut_off();
    assert_eq!([job.seen_elsewhere(), job.ws[2].read_all(job.ws[2].open(array, Access::Read))], ["new"; 2]);
}

#[test]
fn every_way_of_giving_up_a_lock_first_saves_the_holders_other_files() {
    for way in 0..4 {
        let job = Job::new(way, WHOLE);
        job.write(noise(1, MIB)).unwrap();
        let (fs, locked) = (job.ws[4].node.fs().as_user(HOLDER), job.locked);
        let _giving_up = job.ws[4].computer.spawn(async move {
            match way {
                0 => fs.unlock(locked, OWNER, WHOLE.range).await.unwrap(),
                1 => fs.flush(locked, Some(OWNER)).await.unwrap(),
                2 => fs.lock(locked, SHARED, false).await.unwrap(),
                _ => fs.release(locked),
            }
        });
        let next = job.ws[1].open(job.lock_file, Access::Write);
        job.ws[1].run(async move |fs| fs.lock(next, SHARED, true).await).unwrap();
        assert!(job.seen_elsewhere() == noise(1, MIB), "way {way}");
    }
}

#[test]
fn a_killed_holders_change_of_names_does_not_land_under_the_next_holder() {
    let job = Job::new(5, WHOLE);
    let dir = job.ws[0].mkdir(ROOT, "dir");
    job.ws[0].save(dir, "journal", "old".into());
    // The removal has to wait for the lease of a node that has seen the name.
    job.ws[3].run(async move |fs| fs.lookup(dir, b"journal").await).unwrap();
    job.world.isolate(&job.ws[3].computer);
    let (host, locked) = (job.ws[4].computer.host(), job.locked);
    job.ws[4].run(async move |fs| {
        let fs = fs.as_user(HOLDER);
        assert!(host.timeout(Duration::from_millis(100), fs.rm(dir, b"journal")).await.is_err());
        fs.flush(locked, Some(OWNER)).now_or_never();
    });
    job.world.run_for(Duration::from_millis(300));
    assert_eq!(job.try_elsewhere(WHOLE), Err(Refusal::Locked.into()));
    job.contest();
}

#[test]
fn a_dead_owners_close_leaves_the_lock_of_its_successor_alone() {
    let job = Job::new(6, WHOLE);
    let (fs, locked) = (job.ws[4].node.fs(), job.locked);
    job.ws[4].run(async move |fs| {
        fs.unlock(locked, OWNER, WHOLE.range).await.unwrap();
        fs.put(locked, Place::At(0), noise(1, MIB)).await.unwrap();
    });
    let _close = job.ws[4].computer.spawn(async move { fs.flush(locked, Some(OWNER)).await });
    job.ws[4].run(async move |fs| fs.lock(locked, WHOLE, false).await).unwrap();
    job.world.run_for(Duration::from_secs(1));
    assert_eq!(job.try_elsewhere(WHOLE), Err(Refusal::Locked.into()));
}

#[test]
fn the_holder_of_a_lost_lock_changes_nothing_until_it_gives_the_lock_up() {
    let job = Job::new(7, WHOLE);
    let (fs, data_file, locked) = (job.ws[4].node.fs(), job.data_file, job.locked);
    let other = job.ws[0].save(ROOT, "other", Bytes::new());
    let strangers = job.ws[4].run(async move |fs| open_with_token(&fs.as_user(STRANGER), other).await);
    job.cut_off();
    job.write("stale".into()).unwrap();
    job.ws[4]
        .run(async move |fs| fs.as_user(STRANGER).put(strangers, Place::At(0), "own".into()).await)
        .unwrap();
    let in_flight = job.ws[4].computer.spawn(async move { fs.as_user(HOLDER).rm(ROOT, b"data").await });
    job.contest();
    job.heal();
    assert_eq!(in_flight.take(), Some(LOST));
    job.ws[4].run(async move |node| {
        let (fs, empty) = (node.as_user(HOLDER), SetAttr { size: Some(0), ..SetAttr::default() });
        let again = fs.open(data_file, Access::Write).await.unwrap();
        assert_eq!(fs.put(again, Place::At(0), "stale".into()).await, LOST);
        assert_eq!(fs.setattr(data_file, empty).await.map(drop), LOST);
        assert_eq!(fs.setxattr(data_file, b"user.a", b"", XattrMode::Either).await, LOST);
        assert_eq!(fs.rm(ROOT, b"data").await, LOST);
        assert_eq!(fs.mv(ROOT, b"other", ROOT, b"data", true).await, LOST);
        assert_eq!(fs.create(ROOT, b"new", new(Kind::File), Access::Write).await.map(drop), LOST);
        assert_eq!(node.as_user(STRANGER).fsync(strangers).await, Ok(()));
        node.as_user(STRANGER).create(ROOT, b"new", new(Kind::File), Access::Write).await.unwrap();
        assert_eq!(fs.unlock(locked, OWNER, WHOLE.range).await, LOST);
        assert_eq!(fs.rm(ROOT, b"new").await, Ok(()));
    });
    assert_eq!(job.seen_elsewhere(), "old");
}

#[test]
fn a_delayed_commit_does_not_land_under_the_next_holder_at_a_manager_that_is_late_with_the_news() {
    for (seed, is_cached) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (world, ws) = cluster(seed, 8);
        let chair = ws.iter().find(|it| it.node.is_council_leader()).unwrap();
        let council = chair.node.view().map().council.clone();
        let (seats, others): (Vec<_>, Vec<_>) =
            ws.iter().partition(|it| council.seats.iter().any(|seat| seat.node == it.node.view().me()));
        let [holder, next, late, prompt] = [others[0], others[1], others[2], chair];
        let lock_file = prompt.save(prompt.mkdir(ROOT, "a"), "lock", Bytes::new());
        let data_file = late.save(late.mkdir(ROOT, "b"), "data", "old".into());
        let (locked, data) = (
            holder.open(lock_file, Access::Write),
            holder.run(async move |fs| open_with_token(&fs.as_user(HOLDER), data_file).await),
        );
        let (rival, reader) = (next.open(lock_file, Access::Write), next.open(data_file, Access::Read));
        holder.run(async move |fs| fs.put_now(data, Place::At(0), "one".into()).await).unwrap();
        holder.run(async move |fs| fs.as_user(HOLDER).lock(locked, WHOLE, false).await).unwrap();

        if is_cached {
            next.read_all(reader);
        }
        // The holder sends its commit in the last moment of its lease, and the network holds it up.
        seats.iter().for_each(|seat| world.cut_one_way(&holder.computer, &seat.computer));
        let (view, host) = (holder.node.view(), holder.computer.host());
        let is_ending = || view.lease().unwrap().valid_until <= host.now() + Duration::from_millis(20);
        while !is_ending() {
            world.run_for(Duration::from_millis(5));
        }
        world.cut_one_way(&holder.computer, &late.computer);
        seats.iter().for_each(|seat| world.cut_one_way(&seat.computer, &late.computer));
        let fs = holder.node.fs().as_user(HOLDER);
        let _save = holder.computer.spawn(async move { fs.put_now(data, Place::At(0), "new".into()).await });
        next.run(async move |fs| fs.lock(rival, WHOLE, true).await).unwrap();
        let fs = next.node.fs();
        let first = next.computer.spawn(async move { fs.read(reader, 0, 3).await.unwrap().to_bytes() });
        world.run_for(Duration::from_millis(20));
        world.reconnect(&holder.computer);
        world.run_for(LEASE_ENDS);
        world.heal();
        world.run_for(LEASE_ENDS);
        assert_eq!(first.take(), Some(next.read_all(reader)), "seed {seed}");
    }
}

#[test]
fn a_new_manager_still_names_the_holder_that_a_lock_has_displaced() {
    let (world, ws) = cluster(12, 7);
    let lock_file = ws[3].save(ws[3].mkdir(ROOT, "a"), "lock", Bytes::new());
    let [held, next] = [4, 5].map(|index| ws[index].open(lock_file, Access::Write));
    ws[4].run(async move |fs| fs.as_user(HOLDER).lock(held, WHOLE, false).await).unwrap();
    world.isolate(&ws[4].computer);
    ws[6].contest_lock(lock_file, OWNER.family);
    world.isolate(&ws[3].computer);
    world.run_for(LEASE_ENDS);
    ws[5].run(async move |fs| fs.lock(next, WHOLE, true).await).unwrap();
    world.run_for(Duration::from_secs(1));
    // It has the lease struck off before it asks another shard anything.
    let before = ws[5].count("client_submits");
    ws[5].run(async move |fs| fs.lookup(ROOT, b"absent").await).unwrap();
    assert_eq!(ws[5].count("client_submits"), before + 1);
}

#[test]
fn a_lock_that_another_node_has_been_told_is_free_is_not_given_back() {
    let job = Job::new(13, WHOLE);
    job.cut_off();
    job.world.run_for(LEASE_ENDS);
    let watcher = job.ws[1].open(job.lock_file, Access::Write);
    assert_eq!(job.ws[1].run(async move |fs| fs.test_lock(watcher, WHOLE).await), Ok(None));
    job.heal();
    assert_eq!(job.write("new".into()), LOST);
}

#[test]
fn sharing_a_byte_of_an_ordinary_file_costs_an_absent_sharer_nothing() {
    let first_byte = Lock { range: 0..1, ..SHARED };
    let job = Job::new(14, first_byte.clone());
    job.cut_off();
    job.world.run_for(LEASE_ENDS);
    assert_eq!(job.try_elsewhere(first_byte), Ok(()));
    job.heal();
    assert_eq!(job.write("new".into()), Ok(()));
}

#[test]
fn an_unlock_tells_of_a_loss_that_no_other_call_has() {
    let job = Job::new(11, WHOLE);
    job.cut_off();
    job.contest();
    job.heal();
    let locked = job.locked;
    let unlock = || job.ws[4].run(async move |fs| fs.unlock(locked, OWNER, WHOLE.range).await);
    assert_eq!([unlock(), unlock()], [LOST, Ok(())]);
}

#[test]
fn a_lock_that_nobody_else_has_taken_outlasts_its_lease() {
    let job = Job::new(8, WHOLE);
    let (locked, data) = (job.locked, job.data);
    for text in ["one", "two"] {
        // The first write after an `fsync` waits for the file's manager.
        job.write(text[..1].into()).unwrap();
        job.ws[4].write(locked, Place::At(0), text).unwrap();
        job.cut_off();
        job.ws[4]
            .run(async move |fs| fs.as_user(HOLDER).put(data, Place::At(1), text[1..].into()).await)
            .unwrap();
        job.heal();
        job.ws[4].run(async move |fs| fs.fsync(locked).await.and(fs.fsync(data).await)).unwrap();
        assert_eq!([job.seen_elsewhere(), job.ws[4].read_all(locked)], [text; 2]);
        assert_eq!(job.try_elsewhere(SHARED), Err(Refusal::Locked.into()));
    }
}

#[test]
fn a_shared_lock_is_lost_to_a_writer_but_not_to_a_reader() {
    for (exclusive, expected) in [(false, Ok(())), (true, LOST)] {
        let job = Job::new(9, SHARED);
        job.cut_off();
        job.world.run_for(LEASE_ENDS);
        let rival = job.ws[1].open(job.lock_file, Access::Write);
        let lock = Lock { exclusive, range: 5..6, ..WHOLE };
        job.ws[1].run(async move |fs| fs.lock(rival, lock, false).await.map(|()| fs.release(rival))).unwrap();
        job.heal();
        assert_eq!(job.write("new".into()), expected);
    }
}

/// L30. A mapping belongs to the user who has opened its file.
#[test]
fn a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_user_and_none_of_a_strangers() {
    for (opener, expected, range) in
        [(HOLDER, LOST, WHOLE.range), (HOLDER, LOST, 0..1), (STRANGER, Ok(()), WHOLE.range)]
    {
        let job = Job::new(19, WHOLE);
        let (ino, locked) = (job.ws[0].save(ROOT, "array", "old".into()), job.locked);
        job.ws[4].run(async move |fs| fs.as_user(opener).open(ino, Access::ReadWrite).await).unwrap();
        for round in 0..3 {
            let range = range.clone();
            let unlocked = job.ws[4].run(async move |fs| {
                fs.as_user(HOLDER).lock(locked, WHOLE, false).await.unwrap();
                fs.write_stores(ino, u64::MAX, None, "new".into()).await.unwrap_err();
                fs.unlock(locked, OWNER, range).await
            });
            assert_eq!(unlocked, expected, "in round {round}");
        }
    }
}

#[test]
fn a_mapping_that_has_lost_stores_with_a_lock_fails_and_a_later_one_does_not() {
    let job @ Job { data_file, .. } = Job::new(10, WHOLE);
    let mapped =
        job.ws[4].run(async move |fs| fs.as_user(HOLDER).open(data_file, Access::ReadWrite).await).unwrap();
    job.ws[4].fill(data_file, mapped).unwrap();
    job.cut_off();
    job.ws[4].kernel.store(data_file, |bytes| bytes.copy_from_slice(b"new"));
    job.contest();
    job.heal();
    assert_eq!(job.ws[4].run(async move |fs| fs.check(mapped)), LOST);
    assert_eq!(job.ws[4].fill(data_file, job.ws[4].open(data_file, Access::Read)), Ok("old".into()));
}

#[test]
fn the_holder_of_a_lost_lock_reads_the_latest_save_and_none_of_its_own_writes() {
    // The second time it asks while the lock is still in doubt.
    for (seed, pause) in [(15, LEASE_ENDS), (16, Duration::ZERO)] {
        let job @ Job { data_file, .. } = Job::new(seed, WHOLE);
        let reader =
            job.ws[4].run(async move |fs| fs.as_user(HOLDER).open(data_file, Access::Read).await).unwrap();
        job.write("stale".into()).unwrap();
        job.cut_off();
        job.contest();
        let next = job.ws[1].open(data_file, Access::Write);
        job.ws[1].write(next, Place::At(0), "new").and(job.ws[1].close(next)).unwrap();
        job.world.heal();
        job.world.run_for(pause);
        assert_eq!(job.ws[4].read_all(reader), "new");
    }
}

#[test]
fn a_lock_that_has_gone_with_its_handle_refuses_nobody_while_its_holders_files_are_saved() {
    let job = Job::new(17, WHOLE);
    let next = job.ws[1].open(job.lock_file, Access::Write);
    assert_eq!(job.try_elsewhere(WHOLE), Err(Refusal::Locked.into()));
    job.ws[4].computer.set_link_rate(Some(20_000_000));
    job.write(noise(1, MIB)).unwrap();
    job.ws[4].release(job.locked);
    assert_eq!(job.ws[1].run(async move |fs| fs.try_lock(next, WHOLE).await), Err(Refusal::Locked.into()));
    assert_eq!(job.try_elsewhere(WHOLE), Ok(()));
}

#[test]
fn an_unlock_fails_for_a_store_to_a_mapping_that_had_failed_before_the_lock_was_taken() {
    let job @ Job { data_file, locked, .. } = Job::new(21, WHOLE);
    let mapped =
        job.ws[4].run(async move |fs| fs.as_user(HOLDER).open(data_file, Access::ReadWrite).await).unwrap();
    job.ws[4].fill(data_file, mapped).unwrap();
    let unlock = || job.ws[4].run(async move |fs| fs.unlock(locked, OWNER, WHOLE.range).await);
    unlock().unwrap();
    job.ws[4].run(async move |fs| {
        fs.lose_stores(data_file);
        fs.as_user(HOLDER).lock(locked, WHOLE, false).await.unwrap();
    });
    job.ws[4].kernel.store(data_file, |bytes| bytes[0] = b'1');
    assert_eq!(unlock(), LOST);
}
