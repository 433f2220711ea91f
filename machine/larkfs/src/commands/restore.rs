//! `larkfs versions`, `restore` and `scratch`: the commands that take a path, which need not exist any more.

mod mounted;

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use larkfs_base::Epoch;
use larkfs_history::{Error, History, Restore, Trail};
use larkfs_host::Class;
use larkfs_map::time_as_text;
use larkfs_meta::{Entry, Name, Refusal};
use larkfs_mount::table as mount_table;
use serde::Serialize;

use self::mounted::Mounted;
use super::{Exit, Via, printable, snapshots, spinner, table};
use crate::tree::{Source, Tree};
use crate::units::{counted, size};

/// A path on a mount, and the way to that mount's node.
pub struct Located {
    pub via: Via,
    pub history: History,
    pub trail: Trail,
    mount: mount_table::Entry,
}

impl Located {
    pub async fn find_existing(path: &Path, json: bool) -> Result<(Located, Entry)> {
        let missing = || format!("cannot find {}", printable(path));
        let located = Located::find(&path.canonicalize().with_context(missing)?, json).await?;
        located.trail.target().map(|target| (located, target)).with_context(missing)
    }

    /// Symbolic links are followed, except in the last name.
    pub async fn find(path: &Path, json: bool) -> Result<Located> {
        let absolute = std::path::absolute(path).with_context(|| format!("cannot find {path:?}"))?;
        let whole = absolute.file_name().is_none() || path.as_os_str().as_bytes().ends_with(b"/");
        let resolve = |dir: &Path| Some(dir.canonicalize().ok()?.join(absolute.strip_prefix(dir).ok()?));
        let real = absolute.ancestors().skip(usize::from(!whole)).find_map(resolve).unwrap_or_default();
        let mounts = mount_table::read()?.into_iter().rev().filter(|it| real.starts_with(&it.dir));
        let mount = mounts.max_by_key(|it| it.dir.as_os_str().len()).filter(mount_table::Entry::is_larkfs);
        let mount = mount.with_context(|| format!("{} is not on a larkfs mount", printable(path)))?;
        let inside = mount.root.strip_prefix("/")?.join(real.strip_prefix(&mount.dir)?);
        let names = inside.iter().map(|name| Name::new(name.as_bytes())).collect::<Result<_, _>>();
        let via = Via { json, mount: Some(mount.dir.clone()) };
        let history = via.history()?;
        let trail = async { history.trail(names?).await }
            .await
            .with_context(|| format!("cannot find {}", printable(path)))?;
        Ok(Located { via, history, trail, mount })
    }
}

#[derive(Serialize)]
struct ListedVersion {
    /// The newest that has it.
    snapshot: String,
    first_snapshot: String,
    modified: String,
    size: u64,
    mode: String,
    uid: u32,
    gid: u32,
    is_current: bool,
}

pub async fn list_versions(path: &Path, json: bool) -> Result<()> {
    let Located { via, history, trail, .. } = Located::find(path, json).await?;
    let catalog = history.catalog().await?;
    let present = history.versions(Epoch::END, trail.target().map(|it| it.ino)).await?;
    let versions = history.distinct_versions(&catalog, &trail).await?;
    ensure!(
        !versions.is_empty() || path.symlink_metadata().is_ok(),
        "{} does not exist, and no snapshot has it",
        printable(path)
    );
    let listed = Vec::from_iter(versions.iter().map(|it| ListedVersion {
        snapshot: catalog.snapshots[&it.last].name.clone(),
        first_snapshot: catalog.snapshots[&it.first].name.clone(),
        modified: time_as_text(it.version.attr.mtime),
        size: it.version.attr.size,
        mode: format!("{:04o}", it.version.attr.mode),
        uid: it.version.attr.uid,
        gid: it.version.attr.gid,
        is_current: present.values().any(|present| present.is_same_as(&it.version)),
    }));
    let row = |it: &ListedVersion| {
        let (owner, note) = (format!("{}:{}", it.uid, it.gid), if it.is_current { "current" } else { "" });
        [it.snapshot.clone(), it.modified.clone(), size(it.size), it.mode.clone(), owner, note.into()]
    };
    via.print(&listed, |all| match all.len() {
        0 => format!("no snapshot has {}", printable(path)),
        _ => table(["SNAPSHOT", "MODIFIED", "SIZE", "MODE", "OWNER", ""], all.iter().map(row)),
    })
}

pub async fn mark_as_scratch(dir: &Path, json: bool) -> Result<()> {
    let (Located { via, history, trail, .. }, found) = Located::find_existing(dir, json).await?;
    ensure!(!trail.names.is_empty(), "the root cannot be scratch: use `larkfs snapshot schedule off`");
    match history.mark_as_scratch(found.ino).await {
        Err(Error::Refused(Refusal::NotEmpty)) => {
            bail!("{} is not empty: mark a new directory, and move the files into it", printable(dir))
        }
        marked => marked.with_context(|| format!("cannot mark {}", printable(dir)))?,
    }
    via.print(&serde_json::json!({ "scratch": dir.to_string_lossy() }), |_| {
        format!("nothing below {} has a history", printable(dir))
    })
}

#[derive(Default, Serialize)]
struct Restored {
    snapshot: String,
    /// The snapshot that was taken first.
    undo: Option<String>,
    /// Without copying.
    revived: u64,
    copied: u64,
    attributes_set: u64,
    unchanged: u64,
    failures: Vec<Failure>,
}

#[derive(Serialize)]
struct Failure {
    path: String,
    error: String,
}

pub async fn restore(path: &Path, from: Option<String>, json: bool) -> Result<Exit> {
    let Located { via, history, trail, mount } = Located::find(path, json).await?;
    let (catalog, shown, progress) = (history.catalog().await?, printable(path), spinner());
    let snapshot = match from {
        Some(name) => snapshots::find(&catalog, &name)?,
        None => (history.newest_that_differs(&catalog, &trail).await?)
            .with_context(|| format!("no snapshot has a version of {shown} that differs from the present"))?,
    };
    let name = &catalog.snapshots[&snapshot].name;
    ensure!(
        history.locate(snapshot, &trail).await?.is_some(),
        "snapshot {name} does not have {shown}: see `larkfs versions`"
    );
    let source = Source { history: &history, snapshot, class: Class::Read, progress: &progress };
    let tree = Tree::open(&mount.dir)?;
    let run = async |undo| {
        let (restored, firsts, mended) = Default::default();
        let mount = Mounted { source, undo, tree, mount, restored, firsts, mended };
        Restore::new(&history, snapshot, &mount).run(trail).await?;
        let undo = history.overview(false).await?.catalog.snapshots.remove(&undo).map(|it| it.name);
        Ok(Restored { snapshot: name.clone(), undo, ..mount.restored.take() })
    };
    let restored = history.with_undo(snapshot, fastrand::u64(..), run).await;
    let restored = restored.with_context(|| format!("cannot restore {shown}"))?;
    drop(progress);
    via.print(&restored, describe)?;
    Ok(if restored.failures.is_empty() { Exit::Ok } else { Exit::Critical })
}

fn describe(restored: &Restored) -> String {
    let Restored { snapshot, revived, copied, attributes_set, .. } = restored;
    let names = counted(revived + copied + attributes_set, "name");
    let failures = restored
        .failures
        .iter()
        .map(|it| format!("cannot restore {}: {}", printable(it.path.as_ref()), it.error));
    let summary = format!("restored {names} from {snapshot}, of which {copied} had to be copied");
    let undo = restored.undo.iter().map(|undo| format!("whatever they have replaced is in snapshot {undo}"));
    Vec::from_iter(failures.chain([summary]).chain(undo)).join("\n")
}
