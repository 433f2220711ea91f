//! The checker of snapshots, on simulated nodes.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Epoch, Ino};
use larkfs_check::Fault;
use larkfs_check::snapshots::{Difference, Record, Snapshots, Tree, digest};
use larkfs_history::{Change, ChangeKind, Error, History, child_path, walk};
use larkfs_host::Task;
use larkfs_map::{Order, Retention, Tier};
use larkfs_meta::Kind;
use larkfs_node::Node;

use crate::mount::SimulatedMount;
use crate::run::STAGE_LIMIT;
use crate::studio::{State, Studio};

const STEP_PAUSE: Duration = Duration::from_millis(40);
const SNAPSHOT_PAUSE: Duration = Duration::from_secs(3);
/// Snapshots are so dropped from the middle as well as from the end.
const SCHEDULE: [Tier; 2] = [Tier { interval_seconds: 1, keep: 5 }, Tier { interval_seconds: 4, keep: 4 }];
const REPORTING_TIME: Duration = Duration::from_secs(2);

struct SimulatedSnapshots(History);

fn fault(error: Error) -> Fault {
    match error {
        Error::Dropped => Fault::NotFound,
        Error::Council(_) => Fault::Disconnected,
        error => Fault::Other(error.to_string()),
    }
}

impl SimulatedSnapshots {
    /// A wall clock that jumps back may give a scheduled snapshot the name of one that has been dropped.
    async fn all(&self) -> Result<Vec<(String, Epoch)>, Fault> {
        let snapshots = self.0.overview(false).await.map_err(fault)?.catalog.snapshots.into_iter();
        let named = snapshots.map(|(epoch, it)| {
            (if it.retention == Retention::Pinned { it.name } else { epoch.to_string() }, epoch)
        });
        Ok(named.collect())
    }

    async fn find(&self, name: &str) -> Result<Epoch, Fault> {
        Ok(self.all().await?.iter().find(|it| it.0 == name).ok_or(Fault::NotFound)?.1)
    }
}

impl Snapshots for SimulatedSnapshots {
    async fn take(&self, name: &str) -> Result<(), Fault> {
        self.0.take(Some(name.into()), true).await.map(drop).map_err(fault)
    }

    async fn drop(&self, name: &str) -> Result<(), Fault> {
        self.0.order(Order::Drop(vec![self.find(name).await?])).await.map(drop).map_err(fault)
    }

    async fn list(&self) -> Result<Vec<String>, Fault> {
        Ok(self.all().await?.into_iter().map(|(name, _)| name).collect())
    }

    async fn read(&self, name: &str) -> Result<Tree, Fault> {
        let (history, snapshot, tree) = (&self.0, self.find(name).await?, RefCell::new(Tree::new()));
        let visit = async |(path, ino): (PathBuf, Ino)| {
            let attr = history.version(snapshot, ino).await?.ok_or(Error::Inconsistent)?.attr;
            let (entries, contents) = match attr.kind {
                Kind::Directory => (history.list(snapshot, ino).await?, None),
                _ => (Vec::new(), Some(digest(&history.read(snapshot, ino, 0..attr.size).await?[..]))),
            };
            tree.borrow_mut().insert(path.clone(), contents);
            Ok(entries.iter().map(|(name, entry)| (child_path(&path, name), entry.ino)).collect())
        };
        walk(vec![(PathBuf::new(), Ino::ROOT)], visit).await.map_err(fault)?;
        Ok(tree.into_inner())
    }

    async fn changes(&self, earlier: &str, later: &str) -> Result<Vec<Difference>, Fault> {
        let changes =
            self.0.changes(self.find(earlier).await?, self.find(later).await?).await.map_err(fault)?;
        let difference = |Change { kind, path, from, .. }| match kind {
            ChangeKind::Deleted => Some(Difference::Deleted(path)),
            ChangeKind::Created | ChangeKind::Modified => Some(Difference::Written(path)),
            ChangeKind::Moved => Some(Difference::Moved { from: from?, to: path }),
            ChangeKind::Attributes | ChangeKind::Touched => None,
        };
        Ok(changes.into_iter().filter_map(difference).collect())
    }
}

/// One node's share of the work, and whether it is done.
pub(crate) fn start(
    record: Rc<Record>,
    node: &Node,
    mount: &SimulatedMount,
    seed: u64,
    is_working: Rc<Cell<bool>>,
) -> (Task, Rc<Cell<bool>>) {
    let (snapshots, mount, is_done) =
        (SimulatedSnapshots(node.history().clone()), mount.clone(), Rc::new(Cell::new(false)));
    let done = is_done.clone();
    let task = node.view().host().spawn_scoped(async move {
        let is_over = || !is_working.get();
        let diaries = record.keep_diaries(&mount, STEP_PAUSE, seed, is_over);
        futures::join!(diaries, record.use_snapshots((&mount, &snapshots), SNAPSHOT_PAUSE, !seed, is_over));
        done.set(true);
    });
    (task, is_done)
}

pub(crate) fn begin(studio: &mut Studio) -> Result<(), String> {
    on_one_node(studio, None, "the schedule could not be set", async |history| {
        while history.order(Order::Schedule(Some(SCHEDULE.into()))).await.is_err() {}
    })
}

/// Reads all snapshots once more, and drops them. The `victim` has a damaged disk, and may halt at any time.
pub(crate) fn finish(studio: &mut Studio, victim: Option<usize>) -> Result<(), String> {
    let record = studio.snapshots.clone();
    on_one_node(studio, victim, "the snapshots could not be read and dropped", async move |history| {
        while history.order(Order::Schedule(Some(Vec::new()))).await.is_err() {}
        record.audit(&SimulatedSnapshots(history.clone())).await;
        let drop_all = async || {
            history.order(Order::Drop(history.catalog().await?.snapshots.into_keys().collect())).await
        };
        while drop_all().await.is_err() {}
    })?;
    if studio.scenario.snapshots {
        studio.tick_until(REPORTING_TIME, |_| false);
        studio.tick_until(STAGE_LIMIT, |studio| held_bytes(studio) == 0);
        studio.snapshots.note_bytes_left(held_bytes(studio));
    }
    Ok(())
}

fn held_bytes(studio: &Studio) -> u64 {
    let reports = studio.stations.iter().filter_map(|station| match &station.state {
        State::Up { node, .. } => Some(node.view().report().history),
        _ => None,
    });
    reports.map(|it| it.scheduled_bytes + it.pinned_bytes).sum()
}

fn on_one_node(
    studio: &mut Studio,
    victim: Option<usize>,
    failure: &str,
    work: impl AsyncFnOnce(History) + 'static,
) -> Result<(), String> {
    if !studio.scenario.snapshots {
        return Ok(());
    }
    let station =
        &studio.stations[studio.up().into_iter().find(|&it| Some(it) != victim).ok_or("no node is up")?];
    let State::Up { node, .. } = &station.state else {
        unreachable!("it was chosen among those that are up")
    };
    let done = station.computer.spawn(work(node.history().clone()));
    studio.tick_until(STAGE_LIMIT, |_| done.is_ready()).then_some(()).ok_or(failure.into())
}
