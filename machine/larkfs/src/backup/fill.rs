//! Putting the missing paths into a generation. Whatever is there already is right, so this can be done twice.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use larkfs_base::{Ino, MIB};
use larkfs_history::{Error, Version, child_path, walk};
use larkfs_meta::{Entry, Kind, Name, Scratch};

use super::destination::{make_private_directory, remove};
use super::plan::{Plan, Stale};
use crate::tree::{Held, Source, Tree, has_time_of};

/// In one directory.
const FILES_AT_ONCE_MAX: usize = 8;
/// For more names than this, a directory is listed.
const LOOKUPS_MAX: usize = 32;
/// How much an interruption may cost. Each batch takes one sync.
const STAGED_FILES_MAX: usize = 8192;
const STAGED_BYTES_MAX: u64 = 256 * MIB as u64;

#[derive(Default)]
pub struct Filled {
    pub files_copied: u64,
    pub has_filled_the_disk: bool,
    pub scratch: Vec<PathBuf>,
    pub lost: Vec<PathBuf>,
    /// What the destination would not take, and why.
    pub failures: BTreeMap<PathBuf, String>,
}

struct Fill<'a> {
    source: Source<'a>,
    plan: &'a Plan,
    stale: &'a Stale,
    routes: BTreeMap<&'a Path, BTreeSet<OsString>>,
    previous: Option<&'a Tree>,
    tree: &'a Tree,
    staging: &'a Path,
    /// It was opened before anything was written, since `syncfs` may report no earlier error.
    disk: File,
    /// What makes a copy last, before it is closed.
    finish: fn(&File) -> io::Result<()>,
    /// Copies that get the first of their names after the next sync.
    staged: RefCell<Vec<(PathBuf, Vec<PathBuf>)>>,
    staged_bytes: Cell<u64>,
    /// Files with several names wait until all of those are known.
    linked: RefCell<BTreeMap<Ino, Vec<Item>>>,
    /// They get their attributes last.
    directories: RefCell<Vec<Item>>,
    filled: RefCell<Filled>,
}

struct Item {
    path: PathBuf,
    version: Version,
    /// Its path in the previous generation.
    origin: Option<PathBuf>,
}

pub async fn run(
    source: Source<'_>,
    plan: &Plan,
    stale: &Stale,
    previous: Option<&Tree>,
    tree: &Tree,
    staging: &Path,
) -> Result<Filled> {
    let (routes, (staged, staged_bytes, linked, directories, filled)) = (stale.routes(), Default::default());
    let disk = File::open(staging)?;
    // Linux does not pass `syncfs` on to the server of a FUSE mount.
    let is_fuse = rustix::fs::fstatfs(&disk)?.f_type == libc::FUSE_SUPER_MAGIC;
    let fill = Fill {
        source,
        plan,
        stale,
        routes,
        previous,
        tree,
        staging,
        disk,
        finish: if is_fuse { File::sync_all } else { |_| Ok(()) },
        staged,
        staged_bytes,
        linked,
        directories,
        filled,
    };
    let version = source.history.version(source.snapshot, Ino::ROOT).await?.ok_or(Error::Inconsistent)?;
    let root = Item { path: PathBuf::new(), version, origin: Some(PathBuf::new()) };
    walk(vec![root], async |dir| fill.directory(dir).await).await?;
    fill.hard_links().await?;
    for dir in fill.directories.take().iter().rev() {
        let set = || {
            let held = Held::open(&tree.place(&dir.path)?)?;
            give_attributes(&held, &dir.version).and_then(|()| check_time(&held.metadata()?, dir))
        };
        fill.note([&dir.path], set())?;
    }
    Ok(fill.filled.take())
}

/// Sets them, and reads all but the time back.
pub fn give_attributes(copy: &Held, version: &Version) -> Result<()> {
    copy.set_attributes(version)?;
    if let Some(wrong) = copy.wrong_attribute(version)? {
        bail!("the destination has not kept its {wrong}");
    }
    Ok(())
}

/// A disk may know only some centuries. The copy is worth having all the same, so it stays, and each run that finds it says so.
fn check_time(found: &Metadata, of: &Item) -> Result<()> {
    ensure!(has_time_of(found, &of.version.attr), "the destination has not kept its modification time");
    Ok(())
}

impl Fill<'_> {
    /// Returns whether all went well. One file's trouble is noted for each of its `paths`, and stops no other file.
    fn note<'p>(&self, paths: impl IntoIterator<Item = &'p PathBuf>, outcome: Result<()>) -> Result<bool> {
        let Err(error) = outcome else { return Ok(true) };
        let (paths, mut filled) = (paths.into_iter().cloned(), self.filled.borrow_mut());
        // An attribute that is too large gives such an error too, but only as a further cause.
        let kind = error.chain().next().and_then(|it| it.downcast_ref()).map(io::Error::kind);
        filled.has_filled_the_disk |=
            matches!(kind, Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded));
        match error.downcast_ref() {
            Some(Error::DataLost) => filled.lost.extend(paths),
            Some(_) => return Err(error),
            None => filled.failures.extend(paths.map(|path| (path, format!("{error:#}")))),
        }
        Ok(false)
    }

    /// Returns the subdirectories that need the same.
    async fn directory(&self, dir: Item) -> Result<Vec<Item>> {
        let made = self.tree.place(&dir.path).and_then(|place| make_private_directory(&place));
        if !self.note([&dir.path], made.map_err(Into::into))? {
            return Ok(Vec::new());
        }
        if dir.version.attr.scratch == Scratch::Top && !larkfs_base::planted("backups-forget-scratch") {
            self.filled.borrow_mut().scratch.push(dir.path.clone());
        }
        let entries = self.stale_entries(&dir).await?;
        let items = self.source.history.with_versions(self.source.snapshot, entries).await?.into_iter().map(
            |(name, version)| {
                let path = child_path(&dir.path, &name);
                Item { origin: self.plan.origin(&path, dir.origin.as_deref()), path, version }
            },
        );
        let (below, files): (Vec<Item>, Vec<Item>) =
            items.partition(|it| it.version.attr.kind == Kind::Directory);
        stream::iter(files)
            .map(Ok)
            .try_for_each_concurrent(FILES_AT_ONCE_MAX, |file| self.file(file))
            .await?;
        self.directories.borrow_mut().push(dir);
        Ok(below)
    }

    async fn stale_entries(&self, dir: &Item) -> Result<Vec<(Name, Entry)>> {
        let (Source { history, snapshot, .. }, ino) = (self.source, dir.version.attr.ino);
        let lookup = async |name: &OsString| {
            let name = Name::new(name.as_bytes())?;
            anyhow::Ok(history.lookup(snapshot, ino, &name).await?.map(|entry| (name, entry)))
        };
        Ok(match self.routes.get(&*dir.path) {
            _ if self.stale.covers(&dir.path) => history.list(snapshot, ino).await?,
            Some(names) if names.len() > LOOKUPS_MAX => {
                let all = history.list(snapshot, ino).await?.into_iter();
                all.filter(|(name, _)| names.contains(OsStr::from_bytes(name.as_bytes()))).collect()
            }
            names => {
                try_join_all(names.into_iter().flatten().map(lookup)).await?.into_iter().flatten().collect()
            }
        })
    }

    async fn file(&self, file: Item) -> Result<()> {
        (self.source.progress)(0);
        let (place, attr) = (self.tree.place(&file.path)?, &file.version.attr);
        let origin = file.origin.as_ref().filter(|origin| self.plan.may_share(attr.ino, origin));
        let share = || fs::hard_link(&*self.previous?.place(origin?).ok()?, &*place).ok();
        let is_shared = share().is_some();
        if attr.nlink > 1 {
            self.linked.borrow_mut().entry(attr.ino).or_default().push(file);
            Ok(())
        } else if is_shared {
            Ok(())
        } else if let Ok(found) = place.symlink_metadata() {
            self.note([&file.path], check_time(&found, &file)).map(drop)
        } else {
            drop(place);
            self.copy(&[file]).await
        }
    }

    /// Gives a file the first of its names.
    async fn copy(&self, names: &[Item]) -> Result<()> {
        let version = &names[0].version;
        let copy = self.staging.join(version.attr.ino.to_string());
        let created = self.source.create(&copy, &version.attr, self.finish).await;
        let found = created.and_then(|it| give_attributes(&it, version).and_then(|()| Ok(it.metadata()?)));
        let paths = || names.iter().map(|it| &it.path);
        match found {
            Ok(found) => self.note(paths(), check_time(&found, &names[0]))?,
            Err(error) => return self.note(paths(), Err(error)).and_then(|_| Ok(remove(&copy)?)),
        };
        self.staged.borrow_mut().push((copy, paths().cloned().collect()));
        self.staged_bytes.update(|bytes| bytes + version.attr.stored_bytes);
        self.filled.borrow_mut().files_copied += 1;
        let is_due =
            self.staged.borrow().len() >= STAGED_FILES_MAX || self.staged_bytes.get() >= STAGED_BYTES_MAX;
        if is_due { self.name_staged_copies() } else { Ok(()) }
    }

    fn name_staged_copies(&self) -> Result<()> {
        rustix::fs::syncfs(&self.disk)?;
        self.staged_bytes.set(0);
        for (copy, paths) in self.staged.take() {
            let named = self.tree.place(&paths[0]).and_then(|place| fs::rename(copy, &*place));
            self.note(&paths, named.map_err(Into::into))?;
        }
        Ok(())
    }

    async fn hard_links(&self) -> Result<()> {
        let groups = self.linked.take();
        let present =
            |it: &Item| self.tree.place(&it.path).ok().filter(|place| place.symlink_metadata().is_ok());
        // The file that some of its names have got may have no room for more links, since every generation has its own.
        for names in groups.values() {
            if let Some(first) = names.iter().find_map(present)
                && let Some(rest) = names.iter().find(|it| present(it).is_none())
                && let Ok(place) = self.tree.place(&rest.path)
                && fs::hard_link(&*first, &*place).is_err_and(|it| it.kind() == io::ErrorKind::TooManyLinks)
            {
                names.iter().filter_map(present).try_for_each(|place| remove(&place))?;
            }
        }
        let absent = groups.values().filter(|names| names.iter().find_map(present).is_none());
        let copies = stream::iter(absent).map(Ok);
        copies.try_for_each_concurrent(FILES_AT_ONCE_MAX, |names| self.copy(names)).await?;
        self.name_staged_copies()?;
        for names in groups.values() {
            let Some(first) = names.iter().find_map(present) else { continue };
            let link = |it: &Item| {
                if larkfs_base::planted("backups-part-links") {
                    return Ok(fs::copy(&*first, &*self.tree.place(&it.path)?).map(drop)?);
                }
                Ok(fs::hard_link(&*first, &*self.tree.place(&it.path)?)?)
            };
            let linked = names.iter().filter(|it| present(it).is_none()).try_for_each(link);
            let checked = linked.and_then(|()| check_time(&first.symlink_metadata()?, &names[0]));
            self.note(names.iter().map(|it| &it.path), checked)?;
        }
        Ok(())
    }
}
