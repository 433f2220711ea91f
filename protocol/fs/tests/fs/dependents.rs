//! Once writes are dropped, nothing goes on that had to be saved after them, and other jobs of their user notice nothing.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{
    Access, Client, Error, Handle, Lineage, Lock, LockFamily, LockOwner, Place, Refusal, Result,
};
use larkfs_world::World;

use crate::cluster::{Shorthand, Workstation, cluster};

const USER: u32 = 7;
const JOB: u32 = 10;
const OTHER_JOB: u32 = 20;
const WHOLE: std::ops::Range<u64> = 0..u64::MAX;

/// A program on the last node. It has opened a file of its own, and a journal.
struct Job<'a> {
    ws: &'a Workstation,
    pid: u32,
    files: [Ino; 2],
    handles: [Handle; 2],
}

impl Job<'_> {
    fn start(ws: &[Workstation], pid: u32, contents: Bytes) -> Job<'_> {
        let files =
            ["file", "journal"].map(|it| ws[0].save(Ino::ROOT, &format!("{it}-{pid}"), contents.clone()));
        let open = |ino| {
            ws[4].run(async move |fs| fs.as_user(USER).in_thread(pid).open(ino, Access::ReadWrite).await)
        };
        let handles = files.map(|ino| open(ino).unwrap());
        let lineage =
            Lineage { processes: vec![pid], handles: handles.into(), is_whole: true, ..Lineage::default() };
        ws[4].kernel.lineages.borrow_mut().insert(pid, lineage);
        Job { ws: &ws[4], pid, files, handles }
    }

    fn run<T: 'static>(&self, calls: impl AsyncFnOnce(Client, [Handle; 2]) -> T + 'static) -> T {
        let (pid, handles) = (self.pid, self.handles);
        self.ws.run(async move |fs| calls(fs.as_user(USER).in_thread(pid), handles).await)
    }

    fn owner(&self) -> LockOwner {
        LockOwner { family: LockFamily::Fcntl, id: self.pid.into() }
    }

    fn lock(&self, range: std::ops::Range<u64>, exclusive: bool) -> Result<()> {
        let lock = Lock { owner: self.owner(), range, exclusive, pid: self.pid };
        self.run(async move |fs, [file, _]| fs.lock(file, lock, false).await)
    }

    fn unlock(&self) -> Result<()> {
        let owner = self.owner();
        self.run(async move |fs, [file, _]| fs.unlock(file, owner, WHOLE).await)
    }

    fn write(&self, which: usize) -> Result<()> {
        let pid = self.pid;
        self.run(async move |fs, handles| {
            fs.note_author(handles[which], pid).await;
            fs.put(handles[which], Place::At(0), "new".into()).await
        })
    }

    fn lose_writes(&self, which: usize) {
        let ino = self.files[which];
        self.run(async move |fs, _| fs.lose_stores(ino))
    }

    fn remove_journal(&self) -> Result<()> {
        let name = format!("journal-{}", self.pid);
        self.run(async move |fs, _| fs.rm(Ino::ROOT, name.as_bytes()).await)
    }
}

const FILE: usize = 0;
const JOURNAL: usize = 1;

fn two_transactions(ws: &[Workstation]) -> [Job<'_>; 2] {
    let jobs = [JOB, OTHER_JOB].map(|pid| Job::start(ws, pid, "old".into()));
    for job in &jobs {
        job.lock(WHOLE, true).and(job.write(JOURNAL)).unwrap();
    }
    jobs
}

fn let_all_be_saved(world: &World) {
    world.run_for(Duration::from_secs(5));
}

#[test]
fn a_locked_file_is_not_saved_without_its_journal() {
    let (world, ws) = cluster(0, 5);
    let [job, other] = two_transactions(&ws);
    other.write(FILE).and(job.write(FILE)).unwrap();
    job.lose_writes(JOURNAL);
    let_all_be_saved(&world);
    assert_eq!([&job, &other].map(|it| ws[1].contents(it.files[FILE])), ["old", "new"]);
    assert_eq!([&job, &other].map(Job::unlock), [Err(Error::LockLost), Ok(())]);
}

#[test]
fn nor_is_it_written_until_it_has_been_locked_anew() {
    let (world, ws) = cluster(1, 5);
    let [job, other] = two_transactions(&ws);
    job.lose_writes(JOURNAL);
    let_all_be_saved(&world);
    job.lock(WHOLE, true).unwrap();
    assert_eq!([&job, &other].map(|it| it.write(FILE)), [Err(Error::LockLost), Ok(())]);
    assert_eq!(job.unlock(), Err(Error::LockLost));
    assert_eq!(job.lock(WHOLE, true).and(job.write(FILE)).and(job.unlock()), Ok(()));
}

#[test]
fn only_those_who_write_the_halted_file_are_looked_at() {
    let (world, ws) = cluster(6, 5);
    let [job, other] = two_transactions(&ws);
    job.lose_writes(JOURNAL);
    let_all_be_saved(&world);
    let looks = ws[4].kernel.looks.get();
    other.write(FILE).and(other.remove_journal()).unwrap();
    assert_eq!(ws[4].kernel.looks.get(), looks);

    let halted = job.files[FILE];
    let handle = other.run(async move |fs, _| fs.open(halted, Access::Write).await).unwrap();
    let stranger = Job { handles: [handle; 2], ..other };
    assert_eq!([&job, &stranger].map(|it| it.write(FILE)), [Err(Error::LockLost), Ok(())]);
}

#[test]
fn a_journal_is_not_ended_once_its_locked_file_has_lost_writes() {
    let (_world, ws) = cluster(2, 5);
    let [job, other] = two_transactions(&ws);
    job.write(FILE).unwrap();
    job.lose_writes(FILE);
    assert_eq!([&job, &other].map(|it| it.write(JOURNAL)), [Err(Error::LockLost), Ok(())]);
    assert_eq!([&job, &other].map(Job::remove_journal), [Err(Error::LockLost), Ok(())]);
    assert_eq!((job.unlock(), job.remove_journal()), (Err(Error::LockLost), Ok(())));
}

#[test]
fn shared_memory_grants_no_lock_once_its_programs_have_lost_writes() {
    let (_world, ws) = cluster(3, 5);
    let jobs = [JOB, OTHER_JOB].map(|pid| Job::start(&ws, pid, vec![0; 32 << 10].into()));
    for job in &jobs {
        job.lock(128..129, false).and(job.write(JOURNAL)).unwrap();
    }
    jobs[0].lose_writes(JOURNAL);
    assert_eq!(jobs.map(|it| it.lock(120..121, true)), [Err(Refusal::LocksFull.into()), Ok(())]);
}

#[test]
fn a_reader_in_that_database_is_not_shown_the_file_that_has_lost_them() {
    let (_world, ws) = cluster(4, 5);
    let writer = Job::start(&ws, JOB, vec![0; 32 << 10].into());
    let [memory, rows] = writer.files;
    let open = |pid: u32, is_member: bool| {
        let handle = ws[4].run(async move |fs| {
            let fs = fs.as_user(USER).in_thread(pid);
            if is_member {
                let owner = LockOwner { family: LockFamily::Fcntl, id: pid.into() };
                let presence = Lock { owner, range: 128..129, exclusive: false, pid };
                fs.lock(fs.open(memory, Access::ReadWrite).await.unwrap(), presence, false).await.unwrap();
            }
            fs.open(rows, Access::Read).await.unwrap()
        });
        let lineage =
            Lineage { processes: vec![pid], handles: vec![handle], is_whole: true, ..Lineage::default() };
        ws[4].kernel.lineages.borrow_mut().insert(pid, lineage);
        handle
    };
    let readers = [open(JOB + 1, true), open(OTHER_JOB, false)];
    writer.lock(128..129, false).and(writer.write(JOURNAL)).unwrap();
    writer.lose_writes(JOURNAL);
    let fill = |handle| ws[4].run(async move |fs| fs.fill_pages(handle, 0, 4).await.map(drop));
    assert_eq!(readers.map(fill), [Err(Error::WritesLost), Ok(())]);
}

#[test]
fn writes_of_a_thread_that_has_ended_stop_only_the_job_that_has_their_file() {
    const ENDED: u32 = 11;
    let (world, ws) = cluster(5, 5);
    let jobs = [JOB, OTHER_JOB].map(|pid| Job::start(&ws, pid, "old".into()));
    jobs.iter().for_each(|it| it.lock(WHOLE, true).unwrap());
    Job { pid: ENDED, ..jobs[0] }.write(JOURNAL).unwrap();
    world.isolate(&ws[4].computer);
    let rival = ws[1].open(jobs[0].files[JOURNAL], Access::Write);
    ws[1].write(rival, Place::At(0), "own").and(ws[1].close(rival)).unwrap();
    world.heal();
    let_all_be_saved(&world);
    assert_eq!(jobs.map(|it| it.write(FILE)), [Err(Error::LockLost), Ok(())]);
}

#[test]
fn programs_that_come_together_are_all_refused_a_spoilt_region() {
    let (world, ws) = cluster(6, 5);
    let job = Job::start(&ws, JOB, "old".into());
    let region = job.files[FILE];
    job.run(async |fs, [file, _]| fs.join_region(file, false).await).and(job.write(JOURNAL)).unwrap();
    job.lose_writes(JOURNAL);
    let_all_be_saved(&world);
    job.run(async |fs, [file, _]| fs.release(file));
    let_all_be_saved(&world);
    let joined = ws[4].run(async move |fs| {
        let join = async |_| fs.join_region(fs.open(region, Access::ReadWrite).await?, false).await;
        futures::future::join_all((0..4).map(join)).await
    });
    assert_eq!(joined, [Err(Refusal::LocksFull.into()); 4]);
}
