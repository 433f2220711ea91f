//! A lock on one file protects the other files that its holder changes.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use larkfs_base::{Bytes, Ino, MIB};
use larkfs_client::{
    Access, Error, Handle, Kind, Lock, LockFamily, LockOwner, Place, Refusal, SetAttr, XattrMode,
};
use larkfs_map::Petition;
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Workstation, cluster, new, noise, open};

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
        let open = |ino| ws[4].run(async move |fs| open(&fs.by(HOLDER), ino, Access::Write).await);
        let (locked, data) = (open(lock_file), open(data_file));
        ws[4].run(async move |fs| fs.by(HOLDER).lock(locked, lock, false).await).unwrap();
        Job { world, ws, lock_file, locked, data_file, data }
    }

    fn write(&self, bytes: Bytes) -> Result<(), Error> {
        let data = self.data;
        self.ws[4].run(async move |fs| fs.by(HOLDER).write(data, Place::At(0), bytes).await)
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

#[test]
fn every_way_of_giving_up_a_lock_first_saves_the_holders_other_files() {
    for way in 0..4 {
        let job = Job::new(way, WHOLE);
        job.write(noise(1, MIB)).unwrap();
        let (fs, locked) = (job.ws[4].node.client().by(HOLDER), job.locked);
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
        let fs = fs.by(HOLDER);
        assert!(host.timeout(Duration::from_millis(100), fs.unlink(dir, b"journal")).await.is_err());
        fs.flush(locked, Some(OWNER)).now_or_never();
    });
    job.world.run_for(Duration::from_millis(300));
    assert_eq!(job.try_elsewhere(WHOLE), Err(Refusal::Locked.into()));
    job.contest();
}

#[test]
fn a_dead_owners_close_leaves_the_lock_of_its_successor_alone() {
    let job = Job::new(6, WHOLE);
    let (fs, locked) = (job.ws[4].node.client(), job.locked);
    job.ws[4].run(async move |fs| {
        fs.unlock(locked, OWNER, WHOLE.range).await.unwrap();
        fs.write(locked, Place::At(0), noise(1, MIB)).await.unwrap();
    });
    let _close = job.ws[4].computer.spawn(async move { fs.flush(locked, Some(OWNER)).await });
    job.ws[4].run(async move |fs| fs.lock(locked, WHOLE, false).await).unwrap();
    job.world.run_for(Duration::from_secs(1));
    assert_eq!(job.try_elsewhere(WHOLE), Err(Refusal::Locked.into()));
}

#[test]
fn the_holder_of_a_lost_lock_changes_nothing_until_it_gives_the_lock_up() {
    let job = Job::new(7, WHOLE);
    let (fs, data_file, locked) = (job.ws[4].node.client(), job.data_file, job.locked);
    let strangers = job.ws[4].open(job.ws[0].save(ROOT, "other", Bytes::new()), Access::Write);
    job.cut_off();
    job.write("stale".into()).unwrap();
    job.ws[4]
        .run(async move |fs| fs.by(STRANGER).write(strangers, Place::At(0), "own".into()).await)
        .unwrap();
    let in_flight = job.ws[4].computer.spawn(async move { fs.by(HOLDER).unlink(ROOT, b"data").await });
    job.contest();
    job.heal();
    assert_eq!(in_flight.take(), Some(LOST));
    job.ws[4].run(async move |node| {
        let (fs, empty) = (node.by(HOLDER), SetAttr { size: Some(0), ..SetAttr::default() });
        let again = fs.open(data_file, Access::Write).await.unwrap();
        assert_eq!(fs.write(again, Place::At(0), "stale".into()).await, LOST);
        assert_eq!(fs.setattr(data_file, empty).await.map(drop), LOST);
        assert_eq!(fs.setxattr(data_file, b"user.a", b"", XattrMode::Either).await, LOST);
        assert_eq!(fs.unlink(ROOT, b"data").await, LOST);
        assert_eq!(fs.rename(ROOT, b"other", ROOT, b"data", true).await, LOST);
        assert_eq!(fs.create(ROOT, b"new", new(Kind::File)).await.map(drop), LOST);
        assert_eq!(node.by(STRANGER).fsync(strangers).await, Ok(()));
        node.by(STRANGER).create(ROOT, b"new", new(Kind::File)).await.unwrap();
        assert_eq!(fs.unlock(locked, OWNER, WHOLE.range).await, LOST);
        assert_eq!(fs.unlink(ROOT, b"new").await, Ok(()));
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
        let (locked, data) = (holder.open(lock_file, Access::Write), holder.open(data_file, Access::Write));
        let (rival, reader) = (next.open(lock_file, Access::Write), next.open(data_file, Access::Read));
        holder
            .run(async move |fs| {
                fs.write_and_save(data, Place::At(0), "one".into(), Default::default()).await
            })
            .unwrap();
        holder.run(async move |fs| fs.by(HOLDER).lock(locked, WHOLE, false).await).unwrap();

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
        let fs = holder.node.client().by(HOLDER);
        let _save = holder.computer.spawn(async move {
            fs.write_and_save(data, Place::At(0), "new".into(), Default::default()).await
        });
        next.run(async move |fs| fs.lock(rival, WHOLE, true).await).unwrap();
        let fs = next.node.client();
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
    ws[4].run(async move |fs| fs.by(HOLDER).lock(held, WHOLE, false).await).unwrap();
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
        job.write("???".into()).unwrap();
        job.cut_off();
        job.write(text.into()).unwrap();
        job.ws[4].run(async move |fs| fs.write_back(locked, 0, text.into()).await).unwrap();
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

#[larkfs_bugs::open(L30, "later unlocks of a stranger")]
#[test]
fn a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_opener_but_at_most_one_of_a_strangers() {
    for (opener, later) in [(HOLDER, LOST), (STRANGER, Ok(()))] {
        let job = Job::new(19, WHOLE);
        let (ino, locked) = (job.ws[0].save(ROOT, "array", "old".into()), job.locked);
        let mapped = job.ws[4].run(async move |fs| open(&fs.by(opener), ino, Access::Write).await);
        job.ws[4].kernel.ended.borrow_mut().insert(STRANGER);
        let round = || {
            job.ws[4].run(async move |fs| {
                fs.by(HOLDER).lock(locked, WHOLE, false).await.unwrap();
                fs.write_stores(mapped, 0, None, "new".into()).await.unwrap_err();
                fs.by(HOLDER).unlock(locked, OWNER, WHOLE.range).await
            })
        };
        assert_eq!(round(), LOST, "the first unlock");
        let whose = if opener == HOLDER { "unlocks of the opener" } else { "later unlocks of a stranger" };
        assert_eq!([round(), round()], [later, later], "{whose}");
    }
}

/// The outcomes of three unlocks of `range`, beside an orphan's mapping that loses stores under each lock.
fn unlocks_beside_an_orphan(range: Range<u64>) -> [Result<(), Error>; 3] {
    let job = Job::new(20, WHOLE);
    let (ino, locked) = (job.ws[0].save(ROOT, "array", "old".into()), job.locked);
    let mapped = job.ws[4].run(async move |fs| open(&fs.by(STRANGER), ino, Access::Write).await);
    job.ws[4].kernel.ended.borrow_mut().insert(STRANGER);
    [(); 3].map(|()| {
        let range = range.clone();
        job.ws[4].run(async move |fs| {
            fs.by(HOLDER).lock(locked, WHOLE, false).await.unwrap();
            fs.write_stores(mapped, 0, None, "new".into()).await.unwrap_err();
            fs.by(HOLDER).unlock(locked, OWNER, range).await
        })
    })
}

#[test]
fn a_holder_that_may_have_inherited_such_a_mapping_is_told_each_time() {
    for range in [WHOLE.range, 0..1] {
        assert_eq!(unlocks_beside_an_orphan(range), [LOST; 3]);
    }
}

#[test]
fn a_mapping_that_has_lost_stores_is_not_filled_again() {
    let job = Job::new(10, WHOLE);
    let data = job.data;
    job.cut_off();
    job.ws[4].run(async move |fs| fs.write_back(data, 0, "new".into()).await).unwrap();
    job.contest();
    job.heal();
    let other = job.ws[4].open(job.data_file, Access::Read);
    for handle in [data, other] {
        assert_eq!(job.ws[4].run(async move |fs| fs.fill_pages(handle, 0, 3).await).map(drop), LOST);
    }
    job.ws[4].run(async move |fs| fs.release(data));
    assert_eq!(job.ws[4].run(async move |fs| fs.fill_pages(other, 0, 3).await).unwrap().to_bytes(), "old");
}

/// The other machine has taken no lock, so it has not waited for the map in which the holder's lease is over.
#[larkfs_bugs::race(W24, "the holder was shown the change")]
#[test]
fn a_holder_is_not_shown_what_was_changed_just_after_its_lock_was_found_free() {
    let job = Job::new(2, WHOLE);
    let (tester, data) = (&job.ws[2], job.data);
    let [lock, changed] = [job.lock_file, job.data_file].map(|ino| tester.open(ino, Access::Write));
    let save = async move |fs: larkfs_client::Client, text: &'static str| {
        fs.write_and_save(changed, Place::At(0), text.into(), Default::default()).await.unwrap();
    };
    tester.run(async move |fs| save(fs, "old").await);
    job.cut_off();
    job.world.run_for(Duration::from_secs(1));
    // Without that link, the tester hears of the new map late.
    job.world.cut(&tester.computer, &job.ws[0].computer);
    let host = tester.computer.host();
    tester.run(async move |fs| {
        while fs.test_lock(lock, WHOLE).await.unwrap().is_some() {
            host.sleep(Duration::from_millis(5)).await;
        }
        save(fs, "new").await;
    });
    job.heal();
    let read = job.ws[4].run(async move |fs| fs.by(HOLDER).read(data, 0, 3).await);
    assert!(!read.is_ok_and(|it| it.to_bytes() == "new"), "the holder was shown the change");
}

#[test]
fn the_holder_of_a_lost_lock_is_shown_nothing_that_has_changed_since_and_all_else() {
    // The second time it asks while the lock is still in doubt.
    for (seed, is_early) in [(15, false), (16, true)] {
        let (world, ws) = cluster(seed, 5);
        let [tools, work] = ["tools", "work"].map(|name| ws[0].mkdir(ROOT, name));
        let tool = ws[0].save(tools, "tool", "old".into());
        let [lock_file, data, _] = ["lock", "data", "gone"].map(|name| ws[0].save(work, name, "old".into()));
        let locked = ws[4].open(lock_file, Access::Write);
        ws[4].run(async move |fs| fs.by(HOLDER).lock(locked, WHOLE, false).await).unwrap();
        let looks = move |thread, dir, name: &'static [u8], ino| {
            async move |fs: larkfs_client::Client| {
                let fs = fs.by(thread);
                let (handle, listing) =
                    (fs.open(ino, Access::Read).await.unwrap(), fs.opendir(dir).await.unwrap());
                let outcomes = [
                    fs.read(handle, 0, 3).await.map(drop),
                    fs.fill_pages(handle, 0, 3).await.map(drop),
                    fs.seek(handle, 0, larkfs_client::Seek::Data).await.map(drop),
                    fs.check_attributes(&fs.getattr(ino).await.unwrap().attr).await,
                    fs.listxattr(ino).await.map(drop),
                    match fs.lookup(dir, name).await {
                        Ok(larkfs_client::Lookup::Found(named)) => fs.check_names(&named.stat.attr).await,
                        other => other.map(drop),
                    },
                    fs.lookup(dir, b"gone").await.map(drop),
                    fs.readdir(listing, 0, 10).await.map(drop),
                ];
                fs.release(handle);
                outcomes
            }
        };
        world.isolate(&ws[4].computer);
        let next = ws[1].open(lock_file, Access::Write);
        ws[1].run(async move |fs| {
            fs.lock(next, WHOLE, true).await.unwrap();
            let handle = fs.open(data, Access::Write).await.unwrap();
            fs.write_and_save(handle, Place::At(0), "new".into(), Default::default()).await.unwrap();
            fs.rename(work, b"gone", work, b"moved", true).await.unwrap();
            // This changes none of its bytes, and must not stop the programs that run from it.
            fs.link(tool, work, b"alias").await.unwrap();
        });
        world.heal();
        if !is_early {
            world.run_for(LEASE_ENDS);
        }
        assert_eq!(ws[4].run(looks(HOLDER, work, b"moved", data)), [LOST; 8]);
        assert_eq!(ws[4].run(looks(STRANGER, work, b"moved", data)), [Ok(()); 8]);
        let of_tool = ws[4].run(looks(HOLDER, tools, b"absent", tool));
        assert_eq!([&of_tool[..3], &of_tool[5..]], [[Ok(()); 3]; 2]);
        assert!(ws[4].run(async move |fs| fs.by(HOLDER).lookup(ROOT, b"work").await).is_ok());
        ws[4].run(async move |fs| fs.release(locked));
        world.run_for(Duration::from_secs(1));
        assert_eq!(ws[4].run(looks(HOLDER, work, b"moved", data)), [Ok(()); 8]);
    }
}

#[test]
fn a_lock_that_is_granted_as_its_lease_ends_hides_no_file_that_was_made_before_it() {
    let (world, ws) = cluster(18, 5);
    // The end of another node's lease gives the files a stamp that is later than the start of the holder's.
    let view = ws[4].node.view();
    let lease = view.lease().unwrap().id;
    let other = ws[3].node.view().lease().unwrap().id;
    let end = |lease| {
        let view = ws[0].node.view().clone();
        ws[0].run(async move |_| view.petition(&Petition::EndLease(lease)).await).unwrap()
    };
    end(other);
    world.run_for(LEASE_ENDS);
    let [lock_file, tool, data] = ["lock", "tool", "data"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let locked = ws[4].open(lock_file, Access::Write);
    end(lease);
    while !view.map().is_ending(lease) {
        world.run_for(Duration::from_millis(1));
    }
    ws[4].run(async move |fs| fs.by(HOLDER).lock(locked, WHOLE, false).await).unwrap();
    assert_eq!(view.lease().map(|it| it.id), Some(lease));
    world.isolate(&ws[4].computer);
    let (next, handle) = (ws[1].open(lock_file, Access::Write), ws[1].open(data, Access::Write));
    ws[1].run(async move |fs| {
        fs.lock(next, WHOLE, true).await.unwrap();
        fs.write_and_save(handle, Place::At(0), "new".into(), Default::default()).await.unwrap();
    });
    world.heal();
    world.run_for(LEASE_ENDS);
    let look = |ino| {
        ws[4].run(async move |fs| fs.by(HOLDER).check_attributes(&fs.getattr(ino).await.unwrap().attr).await)
    };
    assert_eq!([tool, data].map(look), [Ok(()), LOST]);
}

#[test]
fn a_lock_that_has_gone_with_its_handle_refuses_nobody_while_its_holders_files_are_saved() {
    let job = Job::new(17, WHOLE);
    let (locked, next) = (job.locked, job.ws[1].open(job.lock_file, Access::Write));
    let is_in_the_way = || job.ws[1].run(async move |fs| fs.await_closes(next, &WHOLE).await);
    assert_eq!(is_in_the_way(), Ok(true));
    // The save has to wait for the lease of a node that has seen the file.
    job.seen_elsewhere();
    job.world.isolate(&job.ws[2].computer);
    job.write("new".into()).unwrap();
    job.ws[4].run(async move |fs| fs.release(locked));
    assert_eq!(job.try_elsewhere(WHOLE), Err(Refusal::Locked.into()));
    assert_eq!(is_in_the_way(), Ok(false));
}
