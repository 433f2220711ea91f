//! Once writes are dropped, nothing goes on that had to be saved after them, and other jobs of their user notice nothing.

use std::time::Duration;

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{
    Access, Client, Error, Handle, Kind, Lineage, Lock, LockFamily, LockOwner, Place, Refusal, Result,
    SetAttr,
};
use larkfs_world::World;

use crate::cluster::{Shorthand, Workstation, cluster, new};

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
        let lineage = Lineage {
            processes: vec![pid],
            handles: handles.iter().copied().collect(),
            is_whole: true,
            ..Lineage::default()
        };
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

/// N854.
#[test]
fn its_holders_can_still_append_and_use_new_files() {
    let (_world, ws) = cluster(2, 5);
    let [job, _] = two_transactions(&ws);
    job.write(FILE).unwrap();
    job.lose_writes(FILE);
    let outcomes = job.run(async |fs, [_, journal]| {
        let (made, frame) = fs.create(Ino::ROOT, b"part", new(Kind::File), Access::Write).await?;
        fs.put(frame, Place::At(0), "pixels".into()).await?;
        fs.put(frame, Place::At(0), "header".into()).await?;
        fs.setattr(made.ino, SetAttr { size: Some(3), ..SetAttr::default() }).await?;
        fs.mv(Ino::ROOT, b"part", Ino::ROOT, b"frame", true).await?;
        fs.put(journal, Place::At(3), "more".into()).await?;
        fs.put(journal, Place::End, "more".into()).await?;
        let onto_journal = fs.mv(Ino::ROOT, b"frame", Ino::ROOT, b"journal-10", true).await;
        let of_journal = fs.mv(Ino::ROOT, b"journal-10", Ino::ROOT, b"done", true).await;
        fs.rm(Ino::ROOT, b"frame").await.map(|()| [onto_journal, of_journal])
    });
    assert_eq!(outcomes, Ok([Err(Error::LockLost); 2]));
}

#[test]
fn a_file_that_is_newer_than_one_loss_may_be_the_journal_of_the_next() {
    let (_world, ws) = cluster(2, 5);
    let [job, other] = two_transactions(&ws);
    job.lose_writes(FILE);
    other.run(async |fs, _| fs.create(Ino::ROOT, b"undo", new(Kind::File), Access::Write).await).unwrap();
    other.lose_writes(FILE);
    assert_eq!(other.run(async |fs, _| fs.rm(Ino::ROOT, b"undo").await), Err(Error::LockLost));
}

const CHILD: u32 = 11;

impl<'a> Job<'a> {
    /// A child or a thread opens the journal, of which the job has no descriptor, and writes it.
    fn leave_journal_to(&self, helper: u32, lineage: Option<Vec<u32>>) -> Job<'a> {
        let ino = self.files[JOURNAL];
        self.run(async |fs, [_, journal]| fs.release(journal));
        let open = async move |fs: Client| fs.as_user(USER).in_thread(helper).open(ino, Access::Write).await;
        let helper = Job { pid: helper, handles: [self.ws.run(open).unwrap(); 2], ..*self };
        let seen = lineage.map(|processes| Lineage { processes, is_whole: true, ..Lineage::default() });
        self.ws.kernel.lineages.borrow_mut().extend(seen.map(|it| (helper.pid, it)));
        helper.write(JOURNAL).unwrap();
        helper
    }

    /// Its unsaved writes to the journal are overtaken, and dropped once its node is back.
    fn be_overtaken(&self, world: &World, rival: &Workstation) {
        world.isolate(&self.ws.computer);
        let handle = rival.open(self.files[JOURNAL], Access::Write);
        rival.write(handle, Place::At(0), "own").and(rival.close(handle)).unwrap();
        world.heal();
    }
}

/// N796.
#[test]
fn the_journal_of_a_child_that_has_ended_stops_its_parent() {
    let (world, ws) = cluster(5, 5);
    let job = Job::start(&ws, JOB, "old".into());
    job.lock(WHOLE, true).unwrap();
    job.leave_journal_to(CHILD, None).be_overtaken(&world, &ws[1]);
    let_all_be_saved(&world);
    assert_eq!(job.write(FILE), Err(Error::LockLost));
}

#[test]
fn a_child_cannot_exit_before_it_has_been_told_from_other_jobs() {
    let (world, ws) = cluster(5, 5);
    let jobs = [JOB, OTHER_JOB].map(|pid| Job::start(&ws, pid, "old".into()));
    jobs.iter().for_each(|it| it.lock(WHOLE, true).unwrap());
    let child = jobs[0].leave_journal_to(CHILD, Some(vec![CHILD, JOB]));
    ws[4].kernel.look_time.set(Duration::from_secs(1));
    child.be_overtaken(&world, &ws[1]);
    assert_eq!(child.run(async |fs, [_, journal]| fs.flush(journal, None).await), Err(Error::WritesLost));
    ws[4].kernel.lineages.borrow_mut().remove(&CHILD);
    let_all_be_saved(&world);
    assert_eq!(jobs.map(|it| it.write(FILE)), [Err(Error::LockLost), Ok(())]);
}

/// N797. The thread that has joined the region is the last to be seen, and has no descriptors left.
#[test]
fn a_region_is_refused_though_its_program_was_ending_as_its_writes_were_dropped() {
    let (world, ws) = cluster(5, 5);
    let job = Job::start(&ws, JOB, "old".into());
    let region = job.files[FILE];
    job.run(async |fs, [file, _]| fs.join_region(file, false).await).unwrap();
    let writer = job.leave_journal_to(CHILD, None);
    let ending = Lineage { processes: vec![CHILD], is_whole: true, ..Lineage::default() };
    ws[4].kernel.lineages.borrow_mut().insert(JOB, ending);
    writer.be_overtaken(&world, &ws[1]);
    let_all_be_saved(&world);
    job.run(async |fs, [file, _]| fs.release(file));
    let_all_be_saved(&world);
    let joined =
        ws[4].run(async move |fs| fs.join_region(fs.open(region, Access::ReadWrite).await?, false).await);
    assert_eq!(joined, Err(Refusal::LocksFull.into()));
}

#[test]
#[larkfs_bugs::open(N815, "a stranger was refused")]
fn a_stranger_that_cannot_be_looked_at_does_not_share_a_halt() {
    let (_world, ws) = cluster(2, 5);
    let [job, other] = two_transactions(&ws);
    job.lose_writes(FILE);
    ws[4].kernel.lineages.borrow_mut().insert(OTHER_JOB, Lineage { has_failed: true, ..Lineage::default() });
    assert!(other.remove_journal().is_ok(), "a stranger was refused");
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
            Lineage { processes: vec![pid], handles: [handle].into(), is_whole: true, ..Lineage::default() };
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
