//! Checks snapshots against their promises.
//!
//! Each writer keeps a *diary*: a tree of its own, which it changes by one atomic step at a time. So the tree is known
//! after every step, and what a snapshot shows of it says how many of the steps the snapshot has. Between steps a writer
//! looks at how far another diary has got, which makes that step a cause of its own next ones.

mod diary;
mod rules;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use self::diary::Diary;
use crate::{Fault, Mount, Nanos, Promise, Report};

/// Of those that the checker takes. With more, it drops one.
const PINNED_MAX: usize = 5;
const PINNED_PREFIX: &str = "check-";

/// By their paths: `None` for a directory, and otherwise the [`digest`] of the contents.
pub type Tree = BTreeMap<PathBuf, Option<u64>>;

pub fn digest(of: &(impl Hash + ?Sized)) -> u64 {
    let mut hasher = DefaultHasher::new();
    of.hash(&mut hasher);
    hasher.finish()
}

#[derive(Debug, Clone)]
pub enum Difference {
    Deleted(PathBuf),
    /// Created or modified.
    Written(PathBuf),
    Moved {
        from: PathBuf,
        to: PathBuf,
    },
}

/// One node's access to snapshots. [`Fault::NotFound`] means that one has been dropped, and [`Fault::Disconnected`] that
/// the node or the council is away.
#[expect(async_fn_in_trait, reason = "a worker stays on one thread")]
pub trait Snapshots {
    async fn take(&self, name: &str) -> Result<(), Fault>;
    async fn drop(&self, name: &str) -> Result<(), Fault>;
    /// Oldest first. No name is ever used for a second snapshot.
    async fn list(&self) -> Result<Vec<String>, Fault>;
    async fn read(&self, name: &str) -> Result<Tree, Fault>;
    async fn changes(&self, earlier: &str, later: &str) -> Result<Vec<Difference>, Fault>;
}

/// Shared by all workers.
#[derive(Default)]
pub struct Record(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    diaries: Vec<Diary>,
    /// When each was asked for, and when that returned.
    takes: BTreeMap<String, (Nanos, Nanos)>,
    /// As they were first read.
    trees: BTreeMap<String, Tree>,
    report: Report,
}

impl Record {
    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("no worker has panicked")
    }

    /// Takes, drops, reads and compares snapshots, one about every `pause`.
    pub async fn use_snapshots(
        &self,
        (mount, snapshots): (&impl Mount, &impl Snapshots),
        pause: Duration,
        seed: u64,
        is_over: impl Fn() -> bool,
    ) {
        let random = &mut fastrand::Rng::with_seed(seed);
        while !is_over() {
            mount.sleep(pause.mul_f64(2.0 * random.f64())).await;
            self.note_failure(self.use_one(mount, snapshots, random).await);
        }
    }

    async fn use_one(
        &self,
        mount: &impl Mount,
        snapshots: &impl Snapshots,
        random: &mut fastrand::Rng,
    ) -> Result<(), Fault> {
        let all = snapshots.list().await?;
        let pinned = Vec::from_iter(all.iter().filter(|it| it.starts_with(PINNED_PREFIX)));
        if all.len() >= 2 && random.u8(..3) == 0 {
            let later = random.usize(1..all.len());
            self.compare(snapshots, &all[random.usize(..later)], &all[later]).await
        } else if pinned.len() >= PINNED_MAX {
            snapshots.drop(pinned[random.usize(..pinned.len())]).await
        } else {
            let (name, began) = (format!("{PINNED_PREFIX}{:x}", random.u64(..)), mount.now());
            self.notes().takes.insert(name.clone(), (began, Nanos::MAX));
            snapshots.take(&name).await?;
            self.notes().takes.insert(name.clone(), (began, mount.now()));
            if random.bool() { self.read(snapshots, &name).await } else { Ok(()) }
        }
    }

    /// Reads every snapshot, once all work has stopped.
    pub async fn audit(&self, snapshots: &impl Snapshots) {
        for name in snapshots.list().await.unwrap_or_default() {
            self.note_failure(self.read(snapshots, &name).await);
        }
    }

    /// What the cluster still holds for snapshots, long after the last was dropped.
    pub fn note_bytes_left(&self, bytes: u64) {
        let report = &mut self.notes().report;
        report.count(Promise::SnapshotSpace);
        if bytes > 0 {
            report.fail(
                Promise::SnapshotSpace,
                format!("{bytes} bytes are held for snapshots, and there are none"),
            );
        }
    }

    pub fn check(&self, report: &mut Report) {
        let mut notes = self.notes();
        report.checked.append(&mut notes.report.checked);
        report.violations.append(&mut notes.report.violations);
        for (name, tree) in &notes.trees {
            rules::check_cut(name, tree, notes.takes.get(name).copied(), &notes.diaries, report);
        }
    }

    async fn read(&self, snapshots: &impl Snapshots, name: &str) -> Result<(), Fault> {
        let tree = snapshots.read(name).await?;
        let Notes { trees, report, .. } = &mut *self.notes();
        match trees.get(name) {
            Some(first) => rules::check_is_unchanged(name, first, &tree, report),
            None => drop(trees.insert(name.into(), tree)),
        }
        Ok(())
    }

    async fn compare(&self, snapshots: &impl Snapshots, earlier: &str, later: &str) -> Result<(), Fault> {
        self.read(snapshots, earlier).await?;
        self.read(snapshots, later).await?;
        let changes = snapshots.changes(earlier, later).await?;
        let Notes { trees, report, .. } = &mut *self.notes();
        rules::check_changes(&trees[earlier], &trees[later], &changes, report);
        Ok(())
    }

    fn note_failure(&self, outcome: Result<(), Fault>) {
        if let Err(fault @ (Fault::Other(_) | Fault::Refused(_))) = outcome {
            self.notes()
                .report
                .fail(Promise::SnapshotsLast, format!("a snapshot could not be used: {fault}"));
        }
    }
}
