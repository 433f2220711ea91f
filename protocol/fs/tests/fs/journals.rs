//! A cut leaves a locked file and its journal as a killed program could have, although it never calls `fsync`.

use std::time::Duration;

use larkfs_base::{Ino, MIB};
use larkfs_fs::{
    Access, Client, Error, Handle, Lineage, Lock, LockFamily, LockOwner, Place, Result, SetAttr,
};
use larkfs_world::World;

use crate::cluster::{Shorthand, Workstation, cluster, noise};
use crate::lost_writes::{fill, make_room, small_cluster};

const USER: u32 = 7;
const OWNER: LockOwner = LockOwner { family: LockFamily::Fcntl, id: 1 };
const WHOLE: Lock = Lock { owner: OWNER, range: 0..1, exclusive: true, pid: 1 };
const SQLITES: Lock = Lock { range: (1 << 30) + 2..(1 << 30) + 512, ..WHOLE };

/// The job on node 4 has locked the first of the two files.
fn transaction() -> (World, Vec<Workstation>, [Ino; 2], [Handle; 2]) {
    transaction_under(WHOLE)
}

fn transaction_under(lock: Lock) -> (World, Vec<Workstation>, [Ino; 2], [Handle; 2]) {
    let (world, ws) = cluster(1, 5);
    let files = ["database", "journal"].map(|name| ws[0].save(Ino::ROOT, name, "old".into()));
    let handles =
        files.map(|ino| ws[4].run(async move |fs| fs.as_user(USER).open(ino, Access::Write).await).unwrap());
    ws[4].run(async move |fs| fs.as_user(USER).lock(handles[0], lock, false).await).unwrap();
    (world, ws, files, handles)
}

/// What another node reads of the database, once the job has ended its journal and been cut off.
fn database_after(end: impl AsyncFnOnce(Client, Handle) -> Result<()> + 'static) -> larkfs_base::Bytes {
    let (world, ws, [ino, _], [database, journal]) = transaction();
    ws[4].run(async move |fs| {
        let fs = fs.as_user(USER);
        fs.put(journal, Place::At(0), "hot".into()).await.unwrap();
        fs.put(database, Place::At(0), "new".into()).await.unwrap();
        end(fs, journal).await.unwrap();
    });
    world.isolate(&ws[4].computer);
    ws[1].read_all(ws[1].open(ino, Access::Read))
}

#[test]
fn a_journal_is_ended_only_once_its_database_is_saved() {
    let empty = SetAttr { size: Some(0), ..SetAttr::default() };
    let found = [
        database_after(async |fs, _| fs.unlink(Ino::ROOT, b"journal").await.map(drop)),
        database_after(async move |fs, journal| fs.setattr_through(journal, empty).await.map(drop)),
        database_after(async |fs, _| fs.mv(Ino::ROOT, b"journal", Ino::ROOT, b"done", true).await),
    ];
    assert_eq!(found, ["new"; 3]);
}

#[test]
fn a_database_is_saved_only_after_its_journal() {
    let (world, ws, [database_ino, journal_ino], [database, journal]) = transaction();
    ws[4].computer.set_link_rate(Some(8_000_000));
    ws[4].run(async move |fs| {
        fs.as_user(USER).put(journal, Place::At(0), noise(0, MIB)).await.unwrap();
        fs.as_user(USER).put(database, Place::At(0), "new".into()).await.unwrap();
    });
    let reader = ws[1].open(database_ino, Access::Read);
    while ws[1].read_all(reader) != "new" {
        world.run_for(Duration::from_millis(20));
    }
    assert_eq!(ws[1].read_all(ws[1].open(journal_ino, Access::Read)).len(), MIB);
}

const WRITER: u32 = 10;
const ITS_THREAD: u32 = 11;
const ITS_CHILD: u32 = 12;
const ENDED: u32 = 13;
const OTHER_JOB: u32 = 20;

/// `WRITER` has locked the database. The journal, which another thread has opened, can be mapped.
fn transaction_with(thread: u32) -> (World, Vec<Workstation>, [Ino; 2], [Handle; 2]) {
    let (world, ws) = cluster(1, 5);
    let lineages = [vec![WRITER], vec![WRITER], vec![ITS_CHILD, WRITER], vec![OTHER_JOB]]
        .map(|own| Lineage { processes: [own, vec![1]].concat(), is_whole: true, ..Lineage::default() });
    ws[4]
        .kernel
        .lineages
        .borrow_mut()
        .extend([WRITER, ITS_THREAD, ITS_CHILD, OTHER_JOB].into_iter().zip(lineages));
    let files = ["database", "journal"].map(|name| ws[0].save(Ino::ROOT, name, vec![0; MIB].into()));
    let open = |ino, thread, access| {
        ws[4].run(async move |fs| fs.as_user(USER).in_thread(thread).open(ino, access).await).unwrap()
    };
    let handles = [open(files[0], WRITER, Access::Write), open(files[1], thread, Access::ReadWrite)];
    ws[4].run(async move |fs| fs.as_user(USER).lock(handles[0], WHOLE, false).await).unwrap();
    (world, ws, files, handles)
}

/// N701. The journal is slow to save, and the node is cut off as soon as the database has been read elsewhere.
#[test]
fn a_locked_file_follows_what_its_writers_kin_have_written_or_stored_and_no_other_jobs_files() {
    for thread in [WRITER, ITS_THREAD, ITS_CHILD, ENDED, OTHER_JOB] {
        for is_mapped in [false, true] {
            let (world, ws, [database_ino, journal_ino], [database, journal]) = transaction_with(thread);
            ws[4].fill(journal_ino, journal).unwrap();
            ws[4].run(async move |fs| {
                fs.put(database, Place::At(0), "new".into()).await.unwrap();
                match is_mapped {
                    true => fs.write_stores(journal_ino, 0, None, noise(0, MIB)).await.unwrap(),
                    false => fs.put(journal, Place::At(3), noise(0, MIB)).await.unwrap(),
                }
                fs.put(database, Place::At(3), "est".into()).await.unwrap();
            });
            ws[4].computer.set_link_rate(Some(8_000_000));
            while !ws[1].contents(database_ino).starts_with(b"newest") {
                world.run_for(Duration::from_millis(20));
            }
            world.isolate(&ws[4].computer);
            let is_saved = ws[1].contents(journal_ino).ends_with(&noise(0, MIB));
            assert_eq!(is_saved, thread != OTHER_JOB, "thread {thread}, is_mapped {is_mapped}");
        }
    }
}

#[test]
fn only_its_writers_kin_have_it_saved_before_they_go_back_in_another_file() {
    for thread in [WRITER, ITS_THREAD, ITS_CHILD, ENDED, OTHER_JOB] {
        let (world, ws, [ino, _], [database, journal]) = transaction_with(thread);
        ws[4].run(async move |fs| {
            fs.put(database, Place::At(0), "new".into()).await.unwrap();
            fs.put_now(journal, Place::At(0), "end".into()).await.unwrap();
        });
        world.isolate(&ws[4].computer);
        assert_eq!(ws[1].contents(ino).starts_with(b"new"), thread != OTHER_JOB, "thread {thread}");
    }
}

/// As SQLite does with `journal_mode=PERSIST`.
#[test]
fn so_it_is_if_its_header_is_overwritten() {
    let end = async |fs: Client, journal| fs.put_now(journal, Place::At(0), "\0".into()).await;
    assert!(database_after(end) == "new", "the journal has been ended too early");
}

/// In WAL mode, SQLite copies the log into the database under a shared lock, and then begins the log again.
#[test]
fn a_write_ahead_log_is_reused_only_once_its_checkpoint_is_saved() {
    let (world, ws, [ino, _], [database, log]) = transaction_under(Lock { exclusive: false, ..SQLITES });
    ws[4].run(async move |fs| {
        fs.put_now(log, Place::At(0), "frames".into()).await.unwrap();
        fs.put(database, Place::At(0), "new".into()).await.unwrap();
        fs.put_now(log, Place::At(0), "header".into()).await.unwrap();
    });
    world.isolate(&ws[4].computer);
    assert_eq!(ws[1].contents(ino), "new");
}

/// The job has SQLite's lock, on a full cluster. Returns the database, its journal and the filler, and handles on the first two.
fn transaction_without_room() -> (World, Vec<Workstation>, [Ino; 3], [Handle; 2]) {
    let (world, ws) = small_cluster();
    let [database, journal, _] =
        ["db", "db-journal", "scratch"].map(|name| ws[0].save(Ino::ROOT, name, noise(0, 4 * MIB)));
    let open = |ino| ws[4].run(async move |fs| fs.as_user(USER).open(ino, Access::ReadWrite).await).unwrap();
    let handles = [database, journal].map(open);
    ws[4].run(async move |fs| fs.as_user(USER).lock(handles[0], SQLITES, false).await).unwrap();
    let filler = fill(&world, &ws);
    (world, ws, [database, journal, filler], handles)
}

/// Only stores to a mapping are taken without room.
#[test]
fn sqlite_cannot_end_its_journal_while_the_database_lacks_room_but_can_delete_other_files() {
    let (_world, ws, [database, ..], [_, journal]) = transaction_without_room();
    let outcomes = ws[4].run(async move |fs| {
        let (fs, empty) = (fs.as_user(USER), SetAttr { size: Some(0), ..SetAttr::default() });
        fs.setattr_through(journal, SetAttr { size: Some(5 * MIB as u64), ..empty }).await.unwrap();
        fs.write_stores(database, 0, None, noise(1, 4 * MIB)).await.unwrap();
        [
            fs.put(journal, Place::At(0), "\0".into()).await,
            fs.setattr_through(journal, empty).await.map(drop),
            fs.rm(Ino::ROOT, b"db-journal").await,
            fs.rm(Ino::ROOT, b"scratch").await,
        ]
    });
    assert_eq!(outcomes, [Err(Error::NoSpace), Err(Error::NoSpace), Err(Error::NoSpace), Ok(())]);
}

#[test]
fn nor_is_its_database_saved_without_a_journal_that_was_closed_for_want_of_room() {
    let (world, ws, [database, journal, filler], [_, closed]) = transaction_without_room();
    for ino in [journal, database] {
        ws[4].run(async move |fs| fs.write_stores(ino, 0, None, noise(1, 4 * MIB)).await).unwrap();
    }
    assert_eq!(ws[4].close(closed), Err(Error::NoSpace));
    world.run_for(Duration::from_secs(5));
    make_room(&world, &ws, filler);
    assert_eq!([database, journal].map(|ino| ws[1].contents(ino) == noise(1, 4 * MIB)), [true; 2]);
}
