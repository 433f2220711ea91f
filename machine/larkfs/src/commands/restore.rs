//! `larkfs versions`, `restore` and `scratch`: the commands that take a path, which need not exist any more.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::lock::Mutex;
use larkfs_base::{Epoch, Ino};
use larkfs_history::{Error, History, Mount, Outcome, Restore, Trail, Version};
use larkfs_host::Class;
use larkfs_map::time_as_text;
use larkfs_meta::{Entry, Kind, Name, Refusal};
use larkfs_mount::table as mount_table;
use serde::Serialize;

use super::{Exit, Via, printable, snapshots, spinner, table};
use crate::tree::{Source, Tree, set_attributes};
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
    let undo = history.take(None, false).await?;
    let mount = Mounted {
        history: &history,
        tree: Tree::open(&mount.dir)?,
        mount,
        progress: &progress,
        restored: RefCell::default(),
        firsts: Mutex::default(),
    };
    let restore = Restore::new(&history, snapshot, &mount);
    restore.run(trail).await.with_context(|| format!("cannot restore {shown}"))?;
    let undo = history.overview(false).await?.catalog.snapshots.remove(&undo).map(|it| it.name);
    let restored = Restored { snapshot: name.clone(), undo, ..mount.restored.take() };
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

/// Makes changes through the mount, and so with the rights of the user who runs the command.
struct Mounted<'a> {
    history: &'a History,
    mount: mount_table::Entry,
    tree: Tree,
    progress: &'a dyn Fn(u64),
    restored: RefCell<Restored>,
    /// For each file with several names, the first of those that has been copied or given its attributes.
    firsts: Mutex<BTreeMap<Ino, PathBuf>>,
}

impl Mounted<'_> {
    /// A bind mount may show only a part of the file system.
    fn within_mount(&self, path: &Path) -> PathBuf {
        path.iter().skip(self.mount.root.iter().count() - 1).collect()
    }

    /// Only a file's first name is mended. The others become links to that, so that they stay one file.
    async fn mend_or_link(
        &self,
        old: &Version,
        path: &Path,
        mend: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if old.attr.nlink == 1 || old.attr.kind == Kind::Directory {
            return mend.await;
        }
        let mut firsts = self.firsts.lock().await;
        if let Some(first) = firsts.get(&old.attr.ino) {
            let link = async |new: &Path| Ok(fs::hard_link(&*self.tree.place(first)?, new)?);
            return replace(&self.tree.place(&self.within_mount(path))?, link).await;
        }
        mend.await?;
        firsts.insert(old.attr.ino, self.within_mount(path));
        Ok(())
    }

    async fn try_copy(&self, source: Source<'_>, old: &Version, path: &Path, exists: bool) -> Result<()> {
        let place = self.tree.place(&self.within_mount(path))?;
        if exists {
            // The file must not be emptied for a version that the user may not read.
            self.history.read(source.snapshot, old.attr.ino, 0..old.attr.size.min(1)).await?;
            source.overwrite(&place, &old.attr).await?.sync_all()?;
            return set_permitted_attributes(&place, old);
        }
        let copy = async |new: &Path| {
            source.create(new, &old.attr).await?.map_or(Ok(()), |file| file.sync_all())?;
            set_permitted_attributes(new, old)
        };
        replace(&place, copy).await
    }
}

/// Gives the name to what `make` has made under another.
async fn replace(path: &Path, make: impl AsyncFnOnce(&Path) -> Result<()>) -> Result<()> {
    let new = path.with_file_name(format!(".larkfs-restore-{:x}", fastrand::u64(..)));
    let replaced = make(&new).await.and_then(|()| Ok(fs::rename(&new, path)?));
    // A rename between two names of one file leaves both.
    let _usually_gone = fs::remove_file(&new);
    replaced
}

/// As with `cp -p`, a user who is not root gives no file away, and changes nothing but the contents of another's.
fn set_permitted_attributes(path: &Path, old: &Version) -> Result<()> {
    let (found, user, mut old) = (path.symlink_metadata()?, rustix::process::geteuid(), old.clone());
    if !user.is_root() && found.uid() != old.attr.uid {
        (old.attr.uid, old.attr.gid, old.attr.mode) = (found.uid(), found.gid(), old.attr.mode & 0o777);
    }
    if user.is_root() || found.uid() == user.as_raw() { set_attributes(path, &old) } else { Ok(()) }
}

impl Mount for Mounted<'_> {
    async fn copy(&self, snapshot: Epoch, old: &Version, path: &Path, exists: bool) -> Result<(), String> {
        let source = Source { history: self.history, snapshot, class: Class::Read, progress: self.progress };
        self.mend_or_link(old, path, self.try_copy(source, old, path, exists))
            .await
            .map_err(|error| format!("{error:#}"))
    }

    async fn set_attributes(&self, old: &Version, path: &Path) -> Result<(), String> {
        let set = async { set_attributes(&self.tree.place(&self.within_mount(path))?, old) };
        self.mend_or_link(old, path, set).await.map_err(|error| format!("{error:#}"))
    }

    fn report(&self, path: &Path, outcome: Outcome) {
        (self.progress)(0);
        let restored = &mut *self.restored.borrow_mut();
        match outcome {
            Outcome::Unchanged => restored.unchanged += 1,
            Outcome::Revived => restored.revived += 1,
            Outcome::Copied => restored.copied += 1,
            Outcome::Mended => restored.attributes_set += 1,
            Outcome::Failed(error) => {
                let path = self.mount.dir.join(self.within_mount(path)).to_string_lossy().into_owned();
                restored.failures.push(Failure { path, error })
            }
        }
    }
}
