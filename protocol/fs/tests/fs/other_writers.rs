//! No node vouches for a file whose writer has gone with unsaved writes, and no other file is held back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB, Timestamp};
use larkfs_fs::{Access, Client, Error, Handle, Kind, Lock, LockFamily, LockOwner, Place, SetAttr};
use larkfs_meta::{SaveAbandoned, SaveWrites};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, new, noise};

const ROOT: Ino = Ino::ROOT;
const LOST: Result<(), Error> = Err(Error::WritesLost);
const LOCK: Lock =
    Lock { owner: LockOwner { family: LockFamily::Fcntl, id: 1 }, range: 0..1, exclusive: true, pid: 7 };

/// Node 4 has created "new", which is to replace "scene".
struct Job {
    world: World,
    ws: Vec<Workstation>,
    ino: Ino,
    handle: Handle,
}

impl Job {
    fn new(seed: u64) -> Job {
        Job::with(seed, Access::Write)
    }

    fn with(seed: u64, access: Access) -> Job {
        let (world, ws) = cluster(seed, 5);
        ws[0].save(ROOT, "scene", "old".into());
        let (attr, handle) =
            ws[4].run(async move |fs| fs.create(ROOT, b"new", new(Kind::File), access).await).unwrap();
        Job { world, ws, ino: attr.ino, handle }
    }

    fn write(&self, node: usize, handle: Handle) {
        self.ws[node].run(async move |fs| fs.put(handle, Place::End, "data".into()).await).unwrap();
    }

    fn fsync(&self, node: usize, handle: Handle) -> Result<(), Error> {
        self.ws[node].run(async move |fs| fs.fsync(handle).await)
    }

    /// No time passes, so its lease has yet to end.
    fn lose_writer(&self) {
        self.world.isolate(&self.ws[4].computer);
    }

    /// It writes under a lock, which another node takes while it is away. It then goes for good.
    fn drop_writes(&self) {
        let lock = |node: usize, handle| self.ws[node].run(async move |fs| fs.lock(handle, LOCK, true).await);
        lock(4, self.handle).unwrap();
        self.write(4, self.handle);
        self.lose_writer();
        lock(3, self.ws[3].open(self.ino, Access::Write)).unwrap();
        self.world.heal();
        self.world.run_for(LEASE_ENDS);
        self.lose_writer();
    }

    fn rename(&self, from: &'static str, to: &'static str) -> Result<(), Error> {
        self.ws[1].run(async move |fs| fs.mv(ROOT, from.as_bytes(), ROOT, to.as_bytes(), true).await)
    }

    fn contents(&self) -> Bytes {
        self.ws[2].read_all(self.ws[2].open(self.ino, Access::Read))
    }
}

#[test]
fn a_file_whose_writer_has_just_gone_gets_no_new_name_until_an_fsync_has_said_why() {
    let job = Job::new(1);
    job.write(4, job.handle);
    job.fsync(4, job.handle).unwrap();
    job.write(4, job.handle);
    job.lose_writer();
    let (ino, reader) = (job.ino, job.ws[2].open(job.ino, Access::Read));
    let link = || job.ws[3].run(async move |fs| fs.link(ino, ROOT, b"linked").await.map(drop));
    assert_eq!([(); 2].map(|()| job.rename("new", "scene")), [LOST; 2]);
    assert_eq!([(); 2].map(|()| [job.rename("new", "free"), link()]), [[LOST; 2]; 2]);
    assert_eq!([job.fsync(2, reader), job.fsync(2, reader)], [LOST, Ok(())]);
    assert_eq!([job.rename("new", "free"), link()], [Ok(()); 2]);
    assert_eq!([job.rename("free", "scene"), job.rename("linked", "scene")], [LOST; 2]);
    // N609. Programs copy times as a matter of course, and mean nothing by it.
    for (is_touch, outcome) in [(false, LOST), (true, Ok(()))] {
        let mtime = Some(Timestamp { seconds: is_touch.into(), nanos: 0 });
        job.ws[2]
            .run(async move |fs| fs.setattr(ino, SetAttr { mtime, is_touch, ..SetAttr::default() }).await)
            .unwrap();
        assert_eq!(job.rename("free", "scene"), outcome);
    }
}

#[test]
fn a_rename_that_waits_for_a_writer_also_checks_a_file_that_takes_the_old_name_meanwhile() {
    let job = Job::new(18);
    job.write(4, job.handle);
    job.world.cut(&job.ws[1].computer, &job.ws[4].computer);
    let fs = job.ws[1].node.fs();
    let renamed = job.ws[1].computer.spawn(async move { fs.mv(ROOT, b"new", ROOT, b"scene", true).await });
    job.world.run_for(Duration::from_millis(100));
    job.ws[3].run(async |fs| {
        fs.rm(ROOT, b"new").await.unwrap();
        let (_, handle) = fs.create(ROOT, b"new", new(Kind::File), Access::Write).await.unwrap();
        fs.put(handle, Place::End, "data".into()).await.unwrap();
    });
    job.world.heal();
    job.world.isolate(&job.ws[3].computer);
    job.world.run_for(2 * LEASE_ENDS);
    assert_eq!(renamed.take(), Some(LOST));
}

#[test]
fn nor_does_one_whose_writer_has_dropped_writes() {
    let job = Job::new(1);
    job.drop_writes();
    let (ino, reader) = (job.ino, job.ws[2].open(job.ino, Access::Read));
    let link = || job.ws[3].run(async move |fs| fs.link(ino, ROOT, b"linked").await.map(drop));
    assert_eq!([(); 2].map(|()| job.rename("new", "scene")), [LOST; 2]);
    assert_eq!([(); 2].map(|()| [job.rename("new", "free"), link()]), [[LOST; 2]; 2]);
    assert_eq!([job.fsync(2, reader), job.fsync(2, reader)], [LOST, Ok(())]);
    assert_eq!([job.rename("new", "scene"), link(), job.rename("new", "free")], [LOST, Ok(()), Ok(())]);
}

#[test]
fn a_file_that_was_only_opened_is_not_held_back() {
    let job = Job::new(13);
    job.write(4, job.handle);
    job.fsync(4, job.handle).unwrap();
    job.ws[4].open(job.ino, Access::Write);
    job.lose_writer();
    assert!(job.rename("new", "scene").is_ok(), "it has been refused");
}

#[test]
fn a_file_that_only_could_have_been_mapped_is_not_held_back() {
    let job = Job::new(13);
    job.ws[4].open(job.ws[0].save(ROOT, "draft", "saved".into()), Access::ReadWrite);
    job.lose_writer();
    assert_eq!(job.rename("draft", "scene"), Ok(()));
}

/// Its writer goes before the kernel has released the handle.
#[test]
fn a_file_that_has_been_written_and_closed_is_not_held_back() {
    let job @ Job { handle, .. } = Job::with(26, Access::ReadWrite);
    job.write(4, handle);
    job.ws[4].run(async move |fs| fs.flush(handle, None).await).unwrap();
    job.lose_writer();
    assert_eq!(job.rename("new", "scene"), Ok(()));
}

#[test]
fn a_writer_whose_lease_lapses_during_its_rename_is_not_refused() {
    let job @ Job { handle, .. } = Job::with(27, Access::ReadWrite);
    job.ws[4].run(async move |fs| fs.fill_pages(handle, 0, 4096).await).unwrap();
    job.write(4, handle);
    job.ws[4].run(async move |fs| fs.lookup(ROOT, b"new").await.and(fs.flush(handle, None).await)).unwrap();
    job.lose_writer();
    let fs = job.ws[4].node.fs();
    let renamed = job.ws[4].computer.spawn(async move { fs.mv(ROOT, b"new", ROOT, b"scene", true).await });
    job.world.run_for(LEASE_ENDS);
    job.world.heal();
    job.world.run_for(LEASE_ENDS);
    assert_eq!(renamed.take(), Some(Ok(())));
}

#[test]
fn a_writer_whose_last_write_has_just_been_saved_unasked_is_not_refused() {
    let job = Job::new(19);
    job.write(4, job.handle);
    job.world.run_for(Duration::from_millis(1100));
    job.lose_writer();
    assert_eq!(job.fsync(2, job.ws[2].open(job.ino, Access::Read)), Ok(()));
    assert_eq!((job.rename("new", "scene"), job.contents()), (Ok(()), "data".into()));
}

/// Whenever the writer goes, the file is held back if it lacks a line, and seldom otherwise.
#[test]
fn a_log_is_held_back_only_while_a_line_may_be_unsaved() {
    let mut needless_refusals = 0;
    for wait in (0..60).map(|step| Duration::from_millis(25) * step) {
        let job = Job::new(20);
        job.write(4, job.handle);
        job.world.run_for(Duration::from_millis(1500));
        job.write(4, job.handle);
        job.world.run_for(wait);
        job.lose_writer();
        let (renamed, is_whole) = (job.rename("new", "scene"), job.contents() == "datadata");
        assert!(is_whole || renamed == LOST, "after {wait:?}");
        needless_refusals += usize::from(is_whole && renamed == LOST);
    }
    assert!(needless_refusals <= 1, "{needless_refusals} whole files were held back");
}

#[test]
fn the_first_write_after_a_plain_open_leaves_a_mark_even_if_its_manager_fails_just_then() {
    for delay in [0, 1, 2, 4].map(Duration::from_millis) {
        let job @ Job { ino, handle, .. } = Job::new(24);
        let manager = job.ws[0].node.view().map().shard(ino.shard()).unwrap().replicas[0];
        let manager = job.ws.iter().find(|ws| ws.node.view().replica() == manager).unwrap();
        let mut others = job.ws.iter().filter(|ws| ws.node.view().replica() != manager.node.view().replica());
        let (writer, renamer) = (others.next().unwrap(), others.next().unwrap());
        job.ws[4].run(async move |fs| fs.flush(handle, None).await.map(|()| fs.release(handle))).unwrap();
        let (fs, handle) = (writer.node.fs(), writer.run(async move |fs| fs.open(ino, Access::Write).await));
        let write = writer.computer.spawn(async move { fs.put(handle?, Place::End, "data".into()).await });
        job.world.run_for(delay);
        job.world.isolate(&manager.computer);
        assert!(job.world.run_until(Duration::from_secs(5), || write.is_ready()));
        assert_eq!(write.take(), Some(Ok(())));
        job.world.heal();
        job.world.isolate(&writer.computer);
        assert_eq!(renamer.run(async |fs| fs.mv(ROOT, b"new", ROOT, b"scene", true).await), LOST);
    }
}

/// It can be mapped through the new handle, and a store to it then makes no request.
#[test]
fn a_page_that_was_filled_for_a_reader_counts_as_unsaved_once_the_file_is_opened_for_writing() {
    let job @ Job { handle, .. } = Job::new(21);
    job.write(4, handle);
    job.ws[4].run(async move |fs| fs.flush(handle, None).await.map(|()| fs.release(handle))).unwrap();
    let reader = job.ws[4].open(job.ino, Access::Read);
    job.ws[4].run(async move |fs| fs.fill_pages(reader, 0, 4096).await).unwrap();
    job.ws[4].open(job.ino, Access::ReadWrite);
    job.lose_writer();
    assert_eq!(job.rename("new", "scene"), LOST);
}

/// No request says whether a page has been stored to.
#[larkfs_bugs::open(B9, "it has been refused")]
#[test]
fn a_file_whose_mapping_was_only_read_is_not_held_back() {
    let job @ Job { handle, .. } = Job::with(22, Access::ReadWrite);
    job.write(4, handle);
    job.fsync(4, handle).unwrap();
    job.ws[4].run(async move |fs| fs.fill_pages(handle, 0, 4096).await).unwrap();
    job.lose_writer();
    assert!(job.rename("new", "scene").is_ok(), "it has been refused");
}

/// Its `rename` has no commit to make, with which the writer could leave the list.
#[test]
fn a_file_that_its_writer_has_renamed_since_its_last_write_is_not_held_back() {
    let job = Job::new(15);
    job.write(4, job.handle);
    job.fsync(4, job.handle).unwrap();
    job.ws[4].open(job.ino, Access::Write);
    job.ws[4].run(async |fs| fs.mv(ROOT, b"new", ROOT, b"done", true).await).unwrap();
    job.lose_writer();
    assert_eq!(job.rename("done", "scene"), Ok(()));
}

#[test]
fn a_writer_that_goes_on_after_its_own_rename_still_leaves_a_mark() {
    let ways: [fn(&Job); 3] = [
        |job| {
            job.ws[4].run(async |fs| fs.mv(ROOT, b"new", ROOT, b"done", true).await).unwrap();
            job.write(4, job.handle);
        },
        |&Job { ref ws, ino, .. }| {
            ws[4].map(ino);
            ws[4].run(async |fs| fs.mv(ROOT, b"new", ROOT, b"done", true).await).unwrap();
        },
        |&Job { ref ws, handle, .. }| {
            ws[4].run(async move |fs| {
                let write = || fs.put(handle, Place::End, "more".into());
                let (renamed, written) = futures::join!(fs.mv(ROOT, b"new", ROOT, b"done", true), write());
                renamed.and(written).and(write().await).unwrap()
            })
        },
    ];
    for go_on in ways {
        let job = Job::new(17);
        job.write(4, job.handle);
        job.fsync(4, job.handle).unwrap();
        go_on(&job);
        job.lose_writer();
        assert_eq!(job.rename("done", "scene"), LOST);
    }
}

#[test]
fn a_file_that_was_synced_closed_or_at_rest_has_lost_nothing() {
    let settle: [fn(&Job); 5] = [
        |&Job { ref world, ref ws, handle, .. }| {
            ws[4].run(async move |fs| {
                fs.fill_pages(handle, 0, 4096).await.unwrap();
                fs.flush(handle, None).await.map(|()| fs.release(handle)).unwrap()
            });
            world.run_for(Duration::from_millis(100));
        },
        |job| job.fsync(4, job.handle).unwrap(),
        |&Job { ref ws, handle, .. }| ws[4].run(async move |fs| fs.flush(handle, None).await).unwrap(),
        |job| job.world.run_for(Duration::from_secs(6)),
        |job| {
            job.world.run_for(Duration::from_secs(2));
            job.fsync(4, job.handle).unwrap();
        },
    ];
    for settle in settle {
        let job = Job::new(2);
        job.write(4, job.handle);
        settle(&job);
        job.lose_writer();
        assert_eq!(job.fsync(2, job.ws[2].open(job.ino, Access::Read)), Ok(()));
        assert_eq!((job.rename("new", "scene"), job.contents()), (Ok(()), "data".into()));
    }
}

#[test]
fn the_close_of_a_new_file_returns_only_once_a_crash_would_leave_no_mark() {
    let job @ Job { handle, .. } = Job::new(9);
    job.lose_writer();
    let fs = job.ws[4].node.fs();
    let closed = job.ws[4].computer.spawn(async move { fs.flush(handle, None).await });
    job.world.run_for(LEASE_ENDS);
    assert_eq!(closed.take(), None);
    job.world.heal();
    job.world.run_for(LEASE_ENDS);
    assert_eq!(closed.take(), Some(Ok(())));
}

#[test]
fn an_fsync_does_not_wait_until_the_file_is_idle_if_another_use_begins_just_then() {
    let job @ Job { handle, .. } = Job::new(14);
    job.write(4, handle);
    job.world.run_for(Duration::from_secs(2));
    let fs = job.ws[4].node.fs();
    let both = async move {
        futures::join!(fs.fsync(handle), fs.acquire_write(handle, larkfs_fs::WriteMode::Write))
    };
    let both = job.ws[4].computer.spawn(both);
    job.world.run_for(Duration::from_millis(200));
    assert_eq!(both.take(), Some((Ok(()), Ok(()))));
}

#[test]
fn a_healthy_writers_log_is_saved_as_it_is_rotated() {
    let job = Job::new(3);
    job.write(4, job.handle);
    assert_eq!(job.rename("new", "scene"), Ok(()));
    job.lose_writer();
    assert_eq!(job.contents(), "data");
}

#[test]
fn a_writer_that_returns_with_its_writes_leaves_no_mark() {
    let job = Job::new(4);
    job.write(4, job.handle);
    job.lose_writer();
    assert_eq!(job.rename("new", "scene"), LOST);
    job.world.heal();
    job.world.run_for(LEASE_ENDS);
    assert_eq!((job.rename("new", "scene"), job.contents()), (Ok(()), "data".into()));
}

#[test]
fn a_writer_beside_the_one_that_has_gone_neither_fails_nor_mends_the_file_but_a_later_one_mends_it() {
    let job = Job::new(5);
    let beside = job.ws[2].open(job.ino, Access::Write);
    job.write(4, job.handle);
    job.lose_writer();
    job.world.run_for(LEASE_ENDS);
    job.write(2, beside);
    assert_eq!([job.fsync(2, beside), job.rename("new", "scene")], [Ok(()), LOST]);
    let resumed = job.ws[3].open(job.ino, Access::Write);
    assert_eq!(job.rename("new", "scene"), LOST);
    job.write(3, resumed);
    assert_eq!([job.fsync(3, resumed), job.rename("new", "scene")], [Ok(()); 2]);
}

#[test]
fn a_database_can_sync_the_journal_that_a_crash_has_left() {
    let job = Job::new(6);
    let database = job.ws[2].open(job.ws[0].save(ROOT, "database", "rows".into()), Access::Write);
    job.write(4, job.handle);
    job.lose_writer();
    job.world.run_for(LEASE_ENDS);
    let journal = job.ino;
    job.ws[2].run(async move |fs| fs.as_user(7).lock(database, LOCK, true).await).unwrap();
    let sync = |uid| {
        job.ws[2].run(async move |fs| fs.fsync(fs.as_user(uid).open(journal, Access::ReadWrite).await?).await)
    };
    assert_eq!([sync(7), sync(8)], [Ok(()), LOST]);
}

#[test]
fn a_mapping_counts_as_unsaved_for_as_long_as_it_has_pages() {
    let job @ Job { handle, .. } = Job::with(7, Access::ReadWrite);
    job.write(4, handle);
    job.fsync(4, handle).unwrap();
    job.ws[4].run(async move |fs| fs.fill_pages(handle, 0, 4096).await).unwrap();
    job.fsync(4, handle).unwrap();
    job.world.run_for(Duration::from_secs(20));
    job.lose_writer();
    assert_eq!(job.rename("new", "scene"), LOST);
}

/// Once a page has been filled, a program can store to it without a word to the node.
#[test]
fn a_mapping_counts_as_unsaved_though_it_was_filled_just_as_its_manager_lost_its_majority() {
    let job @ Job { handle, .. } = Job::with(14, Access::ReadWrite);
    job.write(4, handle);
    job.fsync(4, handle).unwrap();
    job.world.run_for(Duration::from_secs(6));
    let manager = job.ws[0].node.view().map().shards[0].replicas[0].node;
    let side = job.ws.iter().enumerate().filter(|(index, it)| *index == 4 || it.node.view().me() == manager);
    job.world.partition(&Vec::from_iter(side.map(|(_, it)| it.computer.clone())));
    let fs = job.ws[4].node.fs();
    let fill = job.ws[4].computer.spawn(async move { fs.fill_pages(handle, 0, 4096).await });
    job.world.run_for(LEASE_ENDS);
    let was_filled = matches!(fill.take(), Some(Ok(_)));
    let other = job.ws[..4].iter().find(|it| it.node.view().me() != manager).unwrap();
    let renamed = other.run(async |fs| fs.mv(ROOT, b"new", ROOT, b"scene", true).await);
    assert!(!was_filled || renamed == LOST, "a page was filled, and the file has replaced another");
}

#[test]
fn a_job_that_is_run_again_at_once_leaves_no_mark() {
    for wait in (0..40).map(|tenths| Duration::from_millis(100) * tenths) {
        let job = Job::new(10);
        job.write(4, job.handle);
        job.lose_writer();
        job.world.run_for(wait);
        let again = job.ws[2].open_emptied(job.ino);
        job.write(2, again);
        job.fsync(2, again).unwrap();
        assert_eq!(job.rename("new", "scene"), Ok(()), "after {wait:?}");
    }
}

#[test]
fn nor_does_one_that_goes_on_in_place() {
    let job = Job::new(29);
    job.write(4, job.handle);
    job.lose_writer();
    let again = job.ws[2].open(job.ino, Access::Write);
    job.write(2, again);
    assert_eq!([job.fsync(2, again), job.rename("new", "scene")], [Ok(()); 2]);
}

/// L28.
#[test]
fn even_if_its_first_machine_was_the_files_manager() {
    let (world, ws) = cluster(30, 7);
    let [ino, _] = ["new", "scene"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let (first, others) = crate::cluster::manager_and_others(&ws, ino);
    first.map(ino);
    world.isolate(&first.computer);
    let again = others[0].open(ino, Access::Write);
    others[0].write(again, Place::At(0), "new").and(others[0].close(again)).unwrap();
    assert_eq!(others[0].rename("new", "scene"), Ok(()));
}

#[test]
fn a_file_can_be_replaced_whatever_has_become_of_its_writer() {
    let job = Job::new(11);
    job.write(4, job.handle);
    job.lose_writer();
    assert_eq!(job.rename("scene", "new"), Ok(()));
}

#[test]
fn a_node_that_stops_cleanly_under_running_programs_leaves_no_mark() {
    let last_calls: [fn(&Job); 2] =
        [|job| job.write(4, job.handle), |job| _ = job.ws[4].open(job.ino, Access::Write)];
    for last_call in last_calls {
        let job = Job::new(12);
        job.write(4, job.handle);
        job.ws[4].run(async |fs| fs.flush_all().await).unwrap();
        last_call(&job);
        job.lose_writer();
        assert_eq!(job.rename("new", "scene"), Ok(()));
    }
}

/// B9.
#[test]
fn a_dead_writer_does_not_keep_its_directory_from_moving() {
    let job @ Job { ino, .. } = Job::new(8);
    let frames = job.ws[0].mkdir(job.ws[0].mkdir(ROOT, "shot.new"), "frames");
    job.ws[0].run(async move |fs| fs.link(ino, frames, b"frame").await).unwrap();
    job.write(4, job.handle);
    job.lose_writer();
    assert_eq!([job.rename("shot.new", "shot"), job.rename("new", "scene")], [Ok(()), LOST]);
}

/// W19. Python's `shutil.move` opens the original, empties the target, and copies.
#[test]
fn a_program_that_copies_when_its_rename_fails_replaces_no_saved_file_with_a_part() {
    let job = Job::new(23);
    job.write(4, job.handle);
    job.fsync(4, job.handle).unwrap();
    job.write(4, job.handle);
    job.lose_writer();
    assert_eq!(job.rename("new", "scene"), LOST);
    let scene = job.ws[1].run(async |fs| fs.lookup(ROOT, b"scene").await).unwrap().unwrap().ino;
    let empty = || job.ws[1].run(async move |fs| fs.open_emptied(scene).await.map(drop));
    let original = job.ws[1].open(job.ino, Access::Read);
    assert_eq!((empty(), job.ws[2].contents(scene)), (LOST, "old".into()));
    job.ws[1].release(original);
    assert_eq!(empty(), Ok(()), "another program may save there");
}

/// W19. The copier is the thread whose `rename` has failed, or another.
#[test]
fn nor_does_it_give_a_part_a_free_name_until_that_is_accepted() {
    for (copier, name, keeps_open) in [(7, "done", true), (7, "done", false), (8, "done", true)] {
        let job @ Job { ino, .. } = Job::new(28);
        job.write(4, job.handle);
        job.lose_writer();
        assert_eq!(
            job.ws[1].run(async |fs| fs.in_thread(7).mv(ROOT, b"new", ROOT, b"done", true).await),
            LOST
        );
        job.world.run_for(Duration::from_secs(60));
        let make = |thread, name: &'static str| {
            job.ws[1].run(async move |fs| {
                fs.in_thread(thread)
                    .create(ROOT, name.as_bytes(), new(Kind::File), Access::Write)
                    .await
                    .map(drop)
            })
        };
        let part = job.ws[1].run(async move |fs| fs.in_thread(copier).open(ino, Access::Read).await).unwrap();
        if !keeps_open {
            job.ws[1].release(part);
        }
        assert_eq!([make(copier, name), make(9, "unrelated")], [LOST, Ok(())]);
        assert_eq!([job.fsync(2, job.ws[2].open(ino, Access::Read)), make(copier, name)], [LOST, Ok(())]);
    }
}

/// W19 and N210. A job that has read the part, and then does the work again, is not in the way.
#[test]
fn nor_does_a_copy_get_that_name_by_way_of_another() {
    let job = Job::new(31);
    job.write(4, job.handle);
    job.fsync(4, job.handle).unwrap();
    job.write(4, job.handle);
    job.lose_writer();
    assert_eq!(job.rename("new", "done"), LOST);
    job.ws[1].save(ROOT, "copy", job.ws[1].contents(job.ino));
    job.ws[1].save(ROOT, "redone", "DATA".into());
    assert_eq!(job.rename("copy", "done"), LOST);
    assert_eq!([job.rename("copy", "salvaged"), job.rename("redone", "done")], [Ok(()); 2]);
}

/// Node 4 keeps its buffer full, and its link takes over ten seconds to save that. Node 1 makes the `call` meanwhile.
fn call_beside_a_steady_writer(call: impl AsyncFnOnce(Client, Ino, Handle) -> Result<(), Error> + 'static) {
    let (world, ws) = cluster(24, 5);
    let dir = ws[0].mkdir(ROOT, "shot");
    let ino = ws[0].save(dir, "take", Bytes::new());
    let (writing, reading) = (ws[4].open(ino, Access::Write), ws[1].open(ino, Access::Read));
    ws[4].computer.set_link_rate(Some(100_000_000));
    let (fs, accepted, data) = (ws[4].node.fs(), Rc::new(Cell::new(0)), noise(0, MIB));
    let end = accepted.clone();
    ws[4].computer.spawn(async move {
        while fs.put(writing, Place::At(end.get()), data.clone()).await.is_ok() {
            end.update(|end| end + MIB as u64);
        }
    });
    world.run_for(Duration::from_secs(1));
    let (fs, earlier) = (ws[1].node.fs(), accepted.get());
    let outcome = ws[1].computer.spawn(async move { call(fs, dir, reading).await });
    assert!(world.run_until(Duration::from_secs(30), || outcome.is_ready()), "the call does not end");
    assert_eq!(outcome.take(), Some(Ok(())));
    world.isolate(&ws[4].computer);
    let saved = ws[2].run(async move |fs| fs.getattr(ino).await).unwrap().size;
    assert!(saved >= earlier && earlier >= 100 * MIB as u64, "{saved} of {earlier} bytes are saved");
}

#[test]
fn an_fsync_beside_a_steady_writer_on_a_slow_link_ends_once_the_earlier_writes_are_saved() {
    call_beside_a_steady_writer(async |fs, _, handle| fs.fsync(handle).await);
}

#[test]
fn a_rename_of_a_steady_writers_file_ends_once_the_earlier_writes_are_saved() {
    call_beside_a_steady_writer(async |fs, dir, _| fs.mv(dir, b"take", dir, b"old", true).await);
}

#[test]
fn a_clean_stop_leaves_no_mark_on_a_mapped_file_unless_its_mapping_is_used_again() {
    for (is_used_again, expected) in [(false, Ok(())), (true, LOST)] {
        let job @ Job { ino, handle, .. } = Job::with(25, Access::ReadWrite);
        job.write(4, handle);
        job.ws[4].fill(ino, handle).unwrap();
        job.ws[4].kernel.store(ino, |bytes| bytes[0] = b'D');
        job.ws[4].run(async |fs| fs.flush_all().await).unwrap();
        if is_used_again {
            job.ws[4].fill(ino, handle).unwrap();
        }
        job.lose_writer();
        assert_eq!((job.rename("new", "scene"), job.contents()), (expected, "Data".into()));
    }
}

/// Unanswered, the first held up each `open` on that machine for ten seconds, and the second each `fsync` without limit.
#[test]
fn a_writer_saves_for_a_machine_that_has_not_been_upgraded() {
    let (_world, ws) = cluster(3, 5);
    let ino = ws[0].save(ROOT, "scene", Bytes::new());
    let (handle, lease) = (ws[4].open(ino, Access::Write), ws[4].node.view().lease().unwrap().id);
    let (size, limit) = (|| ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().size, LEASE_ENDS);

    ws[4].write(handle, Place::At(0), "first").unwrap();
    let rpc = ws[1].node.view().rpc().clone();
    ws[1].run(async move |_| rpc.call(lease.node, &SaveAbandoned(ino), limit).await).unwrap();
    assert_eq!(size(), 5);

    ws[4].write(handle, Place::At(5), "second").unwrap();
    let (rpc, save) = (ws[1].node.view().rpc().clone(), SaveWrites { ino, run: lease.epoch });
    assert!(ws[1].run(async move |_| rpc.call(lease.node, &save, limit).await).unwrap());
    assert_eq!(size(), 11);
}
