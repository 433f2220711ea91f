//! N660, N661, N666, N669, N1061. A job has each kind of file open, at two sizes ten times apart. The costs are counted, not timed.

use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::LockFamily;
use larkfs_kernel::{File, NodeState, Program, Settings};
use larkfs_vfs::{AccessMode, RenameMode};
use larkfs_world::{Computer, World};

use crate::cluster::{ARTIST, LEASE_ENDS, STORES, Workstation, cluster_of, config, flags, mode};

const SIZES: [usize; 2] = [200, 2000];
const WHOLE: std::ops::Range<u64> = 0..u64::MAX;
const TIME_MAX: Duration = Duration::from_secs(60);
const ERRANDS_AT_ONCE_MAX: usize = 500;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Read,
    Locked,
    /// With `O_RDWR`, and so perhaps mapped.
    ReadByWriter,
    LockedByWriter,
    /// It has an unsaved store, and no descriptor.
    StoredTo,
}

const KINDS: [Kind; 5] = [Kind::Read, Kind::Locked, Kind::ReadByWriter, Kind::LockedByWriter, Kind::StoredTo];

/// Its machine manages nothing, so all that it does is for its own programs.
struct Job {
    world: World,
    stations: Vec<Workstation>,
    kind: Kind,
    files: Vec<Rc<File>>,
}

#[derive(Debug, Clone, Copy)]
struct Cost {
    work_micros: f64,
    errands: f64,
}

impl Job {
    fn start(kind: Kind, count: usize) -> Job {
        let settings = Settings { is_recent: true, ..Settings::default() };
        let (world, stations) = cluster_of(STORES + 1, settings, Computer::system);
        let mut job = Job { world, stations, kind, files: Vec::new() };
        job.finish(&job.stations[0], 0, async move |it| {
            it.set_attr(".", mode(0o777)).await.unwrap();
            for number in 0..count {
                let file = it.create(&format!("f{number}"), flags(AccessMode::WriteOnly)).await.unwrap();
                file.write(0, vec![1; 64]).await.unwrap();
                file.set_attr(mode(0o666)).await.unwrap();
                file.close().await.unwrap();
            }
        });
        job.files = job.finish(job.here(), ARTIST, async move |it| {
            let mut files = Vec::new();
            for number in 0..count {
                files.push(Rc::new(open(&it, &format!("f{number}"), kind).await));
            }
            files
        });
        job.world.run_for(Duration::from_secs(5));
        job
    }

    fn here(&self) -> &Workstation {
        &self.stations[STORES]
    }

    fn finish<T: 'static>(
        &self,
        at: &Workstation,
        uid: u32,
        calls: impl AsyncFnOnce(Program) -> T + 'static,
    ) -> T {
        let program = at.linux.program(uid);
        let called = at.computer.spawn(async move { calls(program).await });
        assert!(self.world.run_until(TIME_MAX, || called.is_ready()), "{:?}: it stands still", self.kind);
        called.take().unwrap()
    }

    fn cost_so_far(&self) -> Cost {
        let work_micros = self.here().computer.host().work_done().as_secs_f64() * 1e6;
        Cost { work_micros, errands: self.here().linux.errands() as f64 }
    }

    /// Another machine sees each store, and finds each lock `is_held` or not.
    fn check_files(&self, is_held: bool) {
        let (kind, count) = (self.kind, self.files.len());
        self.finish(&self.stations[0], 0, async move |it| {
            for number in (0..count).rev().step_by(count / 20) {
                let file = it.open(&format!("f{number}"), flags(AccessMode::ReadOnly)).await.unwrap();
                assert_eq!(file.read(0, 1).await.unwrap(), [if kind == Kind::StoredTo { 2 } else { 1 }]);
                let is_refused = file.lock(LockFamily::Flock, WHOLE, true, false).await.is_err();
                assert_eq!(is_refused, is_held && matches!(kind, Kind::Locked | Kind::LockedByWriter));
            }
        })
    }
}

async fn open(program: &Program, path: &str, kind: Kind) -> File {
    let access =
        if matches!(kind, Kind::Read | Kind::Locked) { AccessMode::ReadOnly } else { AccessMode::ReadWrite };
    let file = program.open(path, flags(access)).await.unwrap();
    file.read(0, 1).await.unwrap();
    match kind {
        Kind::Locked | Kind::LockedByWriter => {
            file.lock(LockFamily::Flock, WHOLE, true, false).await.unwrap()
        }
        Kind::StoredTo => {
            file.close_copy().await.unwrap();
            file.store(0, &[2]).await.unwrap()
        }
        Kind::Read | Kind::ReadByWriter => {}
    }
    file
}

/// `event` returns the cost from which it counts, and by how much that is to be divided.
fn assert_does_not_double(kinds: &[Kind], event: impl Fn(&mut Job) -> (Cost, usize)) {
    for &kind in kinds {
        let [few, many] = SIZES.map(|count| {
            let mut job = Job::start(kind, count);
            let ((before, parts), after) = (event(&mut job), job.cost_so_far());
            let at_once = job.here().linux.most_errands_at_once();
            assert!(
                at_once <= ERRANDS_AT_ONCE_MAX,
                "{kind:?}: {at_once} errands ran at once for {count} files"
            );
            let work_micros = (after.work_micros - before.work_micros) / parts as f64;
            Cost { work_micros, errands: (after.errands - before.errands) / parts as f64 }
        });
        println!("{kind:?}: {few:?}, {many:?}");
        assert!(
            many.work_micros <= 2.0 * few.work_micros + 1.0 && many.errands <= 2.0 * few.errands + 0.1,
            "{kind:?}: the cost has doubled, from {few:?} to {many:?}"
        );
    }
}

fn by_bystander(calls: impl AsyncFn(&Program, &str) + Copy + 'static) -> impl Fn(&mut Job) -> (Cost, usize) {
    const TURNS: usize = 20;
    move |job| {
        let before = job.cost_so_far();
        job.finish(job.here(), ARTIST + 1, async move |it| {
            for turn in 0..TURNS {
                calls(&it, &format!("own{turn}")).await
            }
        });
        (before, TURNS)
    }
}

async fn save(program: &Program, path: &str) {
    let file = program.create(path, flags(AccessMode::WriteOnly)).await.unwrap();
    for offset in [100, 50, 0] {
        file.write(offset, vec![3; 10]).await.unwrap();
    }
    file.close().await.unwrap();
    program.open(path, flags(AccessMode::WriteOnly)).await.unwrap().fsync().await.unwrap();
    program.rename(path, "scene", RenameMode::Replace).await.unwrap();
    program.unlink("scene").await.unwrap();
}

async fn take_turn(program: &Program, path: &str) {
    let file = program.create(path, flags(AccessMode::WriteOnly)).await.unwrap();
    file.lock(LockFamily::Flock, WHOLE, true, true).await.unwrap();
    file.write(0, vec![3; 10]).await.unwrap();
    file.unlock(LockFamily::Flock, WHOLE).await.unwrap();
}

#[test]
fn a_save_costs_no_more_beside_ten_times_the_files() {
    assert_does_not_double(&KINDS, by_bystander(save));
}

#[test]
fn a_lock_costs_no_more_beside_ten_times_the_files() {
    assert_does_not_double(&[Kind::Read, Kind::Locked], by_bystander(take_turn));
}

#[larkfs_bugs::open(N1060, "the cost has doubled")]
#[test]
fn a_lock_costs_no_more_beside_ten_times_the_files_that_may_be_mapped() {
    assert_does_not_double(&[Kind::ReadByWriter], by_bystander(take_turn));
}

#[test]
fn an_exit_costs_no_more_for_each_of_ten_times_the_locks() {
    assert_does_not_double(&[Kind::Locked, Kind::LockedByWriter], |job| {
        // A mapping that stays has to be looked at by every unlock.
        let _mapped =
            job.finish(job.here(), ARTIST + 1, async |it| open(&it, "f0", Kind::ReadByWriter).await);
        let (before, count) = (job.cost_so_far(), job.files.len());
        job.files.clear();
        job.finish(&job.stations[0], 0, async move |it| {
            let last = it.open(&format!("f{}", count - 1), flags(AccessMode::ReadOnly)).await.unwrap();
            last.lock(LockFamily::Flock, WHOLE, true, true).await.unwrap();
        });
        job.world.run_for(Duration::from_secs(1));
        (before, count)
    });
}

/// A program of the job's user saves as soon as the node is back, and so has to be told from the holder of each lock.
fn recover(job: &Job) {
    job.finish(job.here(), ARTIST, async |it| save(&it, "log").await);
    let files = job.files.clone();
    job.finish(job.here(), ARTIST, async move |_| files.last().unwrap().fsync().await.unwrap());
    job.world.run_for(LEASE_ENDS);
    job.check_files(true);
}

fn pause(job: &Job, meanwhile: impl FnOnce()) {
    let here = job.here();
    here.linux.set_node_state(NodeState::Paused);
    here.computer.pause();
    job.world.run_for(LEASE_ENDS);
    meanwhile();
    here.computer.resume();
    here.linux.set_node_state(NodeState::Running);
}

#[test]
fn a_pause_costs_no_more_for_each_of_ten_times_the_files() {
    assert_does_not_double(&KINDS, |job| {
        let before = job.cost_so_far();
        pause(job, || ());
        recover(job);
        (before, job.files.len())
    });
}

/// Returns the cost so far, of which the new process has had no work.
fn crash(job: &mut Job) -> Cost {
    let (here, errands) = (job.here(), job.cost_so_far().errands);
    here.linux.set_node_state(NodeState::Dead);
    here.computer.kill();
    here.computer.restart();
    let (linux, rpc) = (here.linux.clone(), here.computer.rpc());
    let config = config(STORES, &job.stations[0].computer);
    job.stations[STORES].node =
        here.computer.run(async move { linux.start_node(&rpc, config).await.unwrap() });
    Cost { work_micros: 0.0, errands }
}

#[test]
fn a_crash_costs_no_more_for_each_of_ten_times_the_unsaved_files() {
    assert_does_not_double(&[Kind::ReadByWriter, Kind::LockedByWriter], |job| {
        let files = job.files.clone();
        job.finish(job.here(), ARTIST, async move |_| {
            // The first round gets the tokens, so that the second is over before anything is due to be saved.
            for offset in 0..2 {
                for file in &files {
                    file.write(offset, vec![1]).await.unwrap();
                }
            }
        });
        let before = crash(job);
        job.finish(job.here(), ARTIST + 1, async |it| save(&it, "log").await);
        job.world.run_for(LEASE_ENDS);
        let lost = job.here().computer.host().meters().count("client_writes_failed") as usize;
        assert!(lost >= job.files.len() / 2, "only {lost} files were unsaved");
        (before, job.files.len())
    });
}

#[larkfs_bugs::open(N1062, "the cost has doubled")]
#[test]
fn a_save_costs_no_more_beside_ten_times_the_lost_locks() {
    assert_does_not_double(&[Kind::Locked], |job| {
        let count = job.files.len();
        pause(job, || {
            job.finish(&job.stations[0], 0, async move |it| {
                for number in 0..count {
                    open(&it, &format!("f{number}"), Kind::Locked).await.close().await.unwrap();
                }
            })
        });
        job.world.run_for(LEASE_ENDS);
        by_bystander(save)(job)
    });
}

#[test]
fn a_restart_costs_no_more_for_each_of_ten_times_the_files() {
    assert_does_not_double(&KINDS, |job| {
        let node = job.here().node.clone();
        assert!(job.finish(job.here(), 0, async move |_| node.save_all().await));
        let before = crash(job);
        recover(job);
        (before, job.files.len())
    });
}
