//! Backups: plain trees that each equal one snapshot, and share their unchanged files. See journal/backup.md.
//!
//! | File | Mechanism |
//! |---|---|
//! | `destination` | the generations, and what lets an interrupted run go on |
//! | `trial` | refusing a file system that could not keep a backup |
//! | `plan` | which paths are out of date, and where the last generation has their files |
//! | `fill` | putting those paths in |
//! | `verify` | comparing a generation with its snapshot |
//!
//! Linking a million files takes longer than copying a hundred. So once there are enough generations, the oldest is
//! *recycled*: the paths that have changed since are taken out of it, and then put in as they are now.

mod destination;
mod fill;
mod plan;
mod trial;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use larkfs_history::{History, Overview};
use larkfs_host::Class;
use larkfs_map::Order;

use self::destination::{Destination, Generation};
use self::plan::Plan;
use crate::tree::Source;

pub struct Summary {
    pub generation: PathBuf,
    pub snapshot: String,
    pub is_resumed: bool,
    /// There was no earlier generation to build on.
    pub is_full: bool,
    /// The disk is full, and `latest` has stayed where it was.
    pub is_partial: bool,
    pub files_copied: u64,
    /// Directories that are empty in the backup.
    pub scratch: Vec<PathBuf>,
    /// Files that have lost data in the cluster, and are left out.
    pub lost: Vec<PathBuf>,
    /// What the destination would not take, and why.
    pub failures: BTreeMap<PathBuf, String>,
    pub mismatches: Vec<(PathBuf, &'static str)>,
}

/// Makes one generation, or finishes an interrupted one. `progress` is told of each file, with no bytes, and of all bytes that are read.
pub async fn run(
    history: &History,
    dir: &Path,
    keep: usize,
    verifies: bool,
    progress: &dyn Fn(u64),
) -> Result<Summary> {
    let Overview { catalog, cluster, era, .. } = history.overview(true).await?;
    let mut destination =
        Destination::open(dir, cluster).with_context(|| format!("cannot use {}", dir.display()))?;
    // When a council is founded anew, shards may go back in time, and their snapshots with them.
    let find = |it: &Generation| {
        catalog.find(&it.snapshot).filter(|&found| (it.era, it.epoch) == (era, Some(found)))
    };
    let base = destination.latest().and_then(|latest| Some((find(latest)?, latest.clone())));
    let resumed = destination.unfinished().and_then(find);
    let snapshot = match resumed {
        Some(snapshot) => snapshot,
        None => history.take(Some(destination.begin(era, base.is_some().then_some(keep))?), true).await?,
    };
    let plan = match &base {
        Some((earlier, latest)) => Plan::new(history.changes(*earlier, snapshot).await?, latest),
        None => Plan::from_nothing(),
    };
    let (tree, stale) = destination.prune(snapshot, &plan.stale)?;
    let previous = base.as_ref().map(|(_, latest)| destination.tree(latest)).transpose()?;
    let source = Source { history, snapshot, class: Class::Background, progress };
    let filled = fill::run(source, &plan, &stale, previous.as_ref(), &tree, &destination.staging()?).await?;

    let catalog = history.catalog().await?;
    let taken = catalog.snapshots.get(&snapshot).ok_or(larkfs_history::Error::Dropped)?;
    let inherited =
        base.iter().flat_map(|(_, it)| &it.scratch).map(PathBuf::from).filter(|it| !stale.covers(it));
    let scratch = Vec::from_iter(BTreeSet::from_iter(inherited.chain(filled.scratch)));
    let flawed = Vec::from_iter(filled.lost.iter().chain(filled.failures.keys()).cloned());
    let is_partial = filled.has_filled_the_disk
        && destination.may_show_any_of(filled.failures.keys(), plan.may_drop_names)?;
    let generation = destination.finish(taken.taken, &plan.stale, &scratch, &flawed, is_partial)?;
    let mismatches =
        if verifies && resumed.is_none() { verify::run(source, &tree).await? } else { Vec::new() };
    destination.note_flaws(mismatches.iter().map(|(path, _)| path))?;
    destination.drop_all_but(keep)?;
    if mismatches.is_empty() && flawed.is_empty() && !larkfs_base::planted("backups-have-no-age") {
        history.order(Order::NoteBackup(snapshot)).await?;
    }
    let former =
        catalog.snapshots.iter().filter(|&(&epoch, it)| epoch != snapshot && destination.has_named(&it.name));
    // One that a restore is using is left to the next run. An order to drop it would end a user's hold.
    let held = history.catalog().await?.head.held;
    for (&epoch, _) in former.filter(|(epoch, _)| !held.contains(epoch)) {
        match history.order(Order::Drop(vec![epoch])).await {
            Err(_) if history.catalog().await?.head.held.contains(&epoch) => {}
            dropped => _ = dropped?,
        }
    }
    Ok(Summary {
        generation,
        snapshot: taken.name.clone(),
        is_resumed: resumed.is_some(),
        is_full: base.is_none(),
        is_partial,
        files_copied: filled.files_copied,
        scratch,
        lost: filled.lost,
        failures: filled.failures,
        mismatches,
    })
}
