//! Workers on a real mount, with their record in a file of JSON lines.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use futures::executor::block_on;
use nix::unistd::{Uid, setfsuid};
use rustix::thread::{capabilities, set_capabilities};

use crate::workload::Sight;
use crate::{Fault, Line, Mount, Part, Plan, PosixMount, Worker};

const FILL_INTERVAL: Duration = Duration::from_millis(250);

impl Part {
    /// A lost lock stops the changes of its user and of root. So the calling thread, and those that it starts, become a
    /// user of this part's own, who keeps root's capabilities. Without root this does nothing.
    pub fn become_its_user(self) -> io::Result<()> {
        const FIRST_USER: u32 = 60_001;
        let powers = capabilities(None)?;
        setfsuid(Uid::from_raw(FIRST_USER + self as u32));
        Ok(set_capabilities(None, powers)?)
    }
}

/// Each line goes to the kernel at once, so it outlives the recorder.
pub struct Recording(Mutex<File>);

impl Recording {
    pub fn append_to(path: &Path) -> io::Result<Recording> {
        Ok(Recording(Mutex::new(File::options().create(true).append(true).open(path)?)))
    }

    pub fn read(path: &Path) -> io::Result<Vec<Line>> {
        fs::read_to_string(path)?.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
    }

    pub fn note(&self, line: Line) {
        let line = serde_json::to_string(&line).expect("a line is plain data") + "\n";
        let written = self.0.lock().map(|mut file| file.write_all(line.as_bytes()));
        written.expect("no worker panics").expect("a record with a gap would prove nothing");
    }

    fn worker(&self, dir: &Path, plan: Plan, node: usize) -> Worker<PosixMount, impl Fn(Line)> {
        let seed = fastrand::u64(..);
        Worker::new(PosixMount::new(PathBuf::from(dir)), |line| self.note(line), plan, node, seed)
    }

    /// Lays out the workload's files in `dir`, which must be empty. Once for the whole cluster.
    pub fn prepare(&self, dir: &Path, plan: Plan) -> Result<(), Fault> {
        let worker = self.worker(dir, plan, 0);
        block_on(async {
            worker.prepare().await?;
            worker.prepare_canvas().await?;
            worker.prepare_doors().await
        })
    }

    /// Runs one node's workers until `is_over`.
    pub fn work(&self, dir: &Path, plan: Plan, node: usize, part: Part, is_over: impl Fn() -> bool + Sync) {
        thread::scope(|scope| {
            for rank in 0..plan.workers_per_node {
                let (is_over, seed) = (&is_over, fastrand::u64(..));
                scope.spawn(move || {
                    fastrand::seed(seed);
                    let mut worker = self.worker(dir, plan, node);
                    worker.part = part;
                    block_on(worker.work(rank, is_over))
                });
            }
        });
    }

    /// Watches and uses the kernel's caches on one node until `is_over`.
    pub fn watch(&self, dir: &Path, plan: Plan, node: usize, is_over: impl Fn() -> bool + Sync) {
        thread::scope(|scope| {
            scope.spawn(|| block_on(self.worker(dir, plan, node).meddle(&is_over)));
            for sight in Sight::ALL {
                let is_over = &is_over;
                scope.spawn(move || block_on(self.worker(dir, plan, node).watch(sight, is_over)));
            }
        });
    }

    /// Notes how full the file system is during `work`.
    pub fn noting_fills<T>(&self, dir: &Path, plan: Plan, work: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let (_at_work, end) = mpsc::channel::<()>();
            scope.spawn(move || {
                let clock = PosixMount::new(PathBuf::from(dir));
                loop {
                    if let Ok(space) = rustix::fs::statvfs(dir) {
                        let blocks = space.f_blocks - space.f_bavail + plan.file_bytes_max / space.f_frsize;
                        self.note(Line::Fill {
                            at: clock.now(),
                            percent: blocks * 100 / space.f_blocks.max(1),
                        });
                    }
                    if end.recv_timeout(FILL_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                        return;
                    }
                }
            });
            work()
        })
    }

    /// Deletes what is kept, and then tries to save until that works. Nothing else may be running.
    pub fn make_room(&self, dir: &Path, plan: Plan, node: usize) -> Result<(), Fault> {
        self.noting_fills(dir, plan, || block_on(self.worker(dir, plan, node).make_room()))
    }

    /// Deletes a fifth of what is kept. Other workers may be running.
    pub fn thin_out(&self, dir: &Path, plan: Plan, node: usize) -> Result<(), Fault> {
        block_on(self.worker(dir, plan, node).thin_out())
    }

    pub fn audit(&self, dir: &Path, plan: Plan, node: usize) {
        let worker = self.worker(dir, plan, node);
        block_on(async {
            worker.audit().await;
            // A failure of either is in the record.
            drop(worker.audit_canvas().await);
            drop(worker.audit_doors().await);
        });
    }

    pub fn save_once_more(&self, dir: &Path, plan: Plan, node: usize) {
        let worker = self.worker(dir, plan, node);
        // If this fails, so does the save, and that is recorded.
        drop(block_on(worker.attach()));
        self.noting_fills(dir, plan, || block_on(worker.save_once_more()));
    }
}
