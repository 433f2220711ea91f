//! Going through both trees: making directories, and removing what the source lacks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::Permissions;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use larkfs_base::{Epoch, Ino, ShardId, Timestamp};
use larkfs_history::{History, Version, child_path};
use larkfs_import::{ImportError, Install, Installment, Replacer, WholeInode};
use larkfs_meta::{ACCESS_ACL, Attr, Entry, Kind, Name, Refusal};
use pollster::block_on;

use super::census::Census;
use super::channel::Channel;
use super::files::now;
use super::ledger::Ledger;
use super::links::LinkedFiles;
use super::report::Report;
use super::source::{CHANGED, Fingerprint, Original, hold, list};
use super::{Options, pool};
use crate::history_channel;
use crate::tree::{Held, Tree, is_portable};

pub const MISMATCH: &str = "it differed when it was read back, so it was imported again";
/// Of a name that somebody else keeps changing in the destination.
pub const TRIES_MAX: usize = 4;

pub struct Pass<'a> {
    pub from: &'a Tree,
    pub to: &'a Tree,
    pub options: &'a Options,
    pub census: &'a Census,
    pub ledger: &'a Ledger,
    pub report: &'a Report,
    /// It then compares all bytes, and any difference is a failure.
    pub is_verifying: bool,
}

/// A directory that both trees have.
pub struct Dir {
    pub path: PathBuf,
    pub ino: Ino,
    /// Every change leaves it with the source's times.
    atime: Timestamp,
    mtime: Timestamp,
}

/// A name of the source, with what has it in the destination.
#[derive(Clone)]
pub struct Slot {
    pub name: Name,
    pub present: Option<Entry>,
}

pub enum Job {
    Top(Ino),
    Directory(Arc<Dir>, Slot),
    Files(Arc<Dir>, Vec<Slot>),
    /// One that does not go in a batch.
    LargeFile(Arc<Dir>, Slot),
    /// All the names of one file.
    Links(Vec<(Arc<Dir>, Name)>),
}

/// One thread's means.
pub struct Worker<'a> {
    pub pass: &'a Pass<'a>,
    pub linked: &'a LinkedFiles,
    pub history: History,
    channel: Channel,
    /// The directory to which it has last given the source's times.
    last_changed: Cell<Option<Ino>>,
    /// Whether each shard may have lost data.
    pub suspects: RefCell<BTreeMap<ShardId, bool>>,
}

impl Pass<'_> {
    pub fn run(&self, dest: &Path, top: Ino) -> Result<()> {
        self.report.begin(if self.is_verifying { "verifying" } else { "copying" });
        let linked = LinkedFiles::default();
        let hire = || {
            let (history, channel) = (history_channel::connect(dest)?, Channel::open(dest)?);
            let worker = Worker {
                pass: self,
                linked: &linked,
                history,
                channel,
                last_changed: Cell::new(None),
                suspects: RefCell::default(),
            };
            Ok(move |job| worker.work(job))
        };
        pool::run(vec![Job::Top(top)], hire)?;
        pool::run(linked.take_jobs(), hire)
    }
}

/// Whether the names are no longer what they were seen to be. That is also so if a batch has been sent twice.
pub fn is_outdated(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ImportError::Refused(Refusal::Changed)))
}

impl Worker<'_> {
    fn work(&self, job: Job) -> Result<Vec<Job>> {
        let mut more = Vec::new();
        match job {
            Job::Top(ino) => {
                self.note("".as_ref(), self.enter(PathBuf::new(), |_| self.version(ino), &mut more))?
            }
            Job::Directory(parent, slot) => {
                let path = child_path(&parent.path, &slot.name);
                let entered = self.enter(path.clone(), |like| self.provide(&parent, slot, like), &mut more);
                self.note(&path, entered)?;
            }
            Job::Files(dir, slots) => more = self.settle_files(&dir, slots)?,
            Job::LargeFile(dir, slot) => {
                self.note(&child_path(&dir.path, &slot.name), self.copy_large(&dir, slot))?
            }
            Job::Links(names) => self.settle_links(&names)?,
        }
        Ok(more)
    }

    /// Fails only if no other name could be imported either.
    pub fn note(&self, path: &Path, outcome: Result<()>) -> Result<()> {
        let Err(error) = outcome else { return Ok(()) };
        if matches!(error.downcast_ref(), Some(larkfs_history::Error::NodeGone))
            || matches!(error.downcast_ref(), Some(ImportError::NotUpgraded | ImportError::TooFewNodes))
        {
            return Err(error);
        }
        self.pass.report.fail(path, error);
        Ok(())
    }

    /// For a name that has been put right.
    pub fn note_mended(&self, path: &Path) {
        if self.pass.is_verifying {
            self.pass.report.fail(path, MISMATCH);
        }
    }

    pub fn install(&self, dir: &Dir, names: Vec<Installment>, now: Timestamp) -> Result<Option<Attr>> {
        let &Dir { ino: dir, atime, mtime, .. } = dir;
        let made =
            self.channel.install(&Install { dir, names, atime, mtime, now, stamp: 0, complaint: false })?;
        self.last_changed.set(Some(dir));
        Ok(made)
    }

    pub fn look_up(&self, dir: &Dir, name: &Name) -> Result<Slot> {
        Ok(Slot { name: name.clone(), present: block_on(self.history.lookup(Epoch::END, dir.ino, name))? })
    }

    pub fn version(&self, ino: Ino) -> Result<Version> {
        self.versions([ino])?.remove(&ino).context("it has just been removed from the destination")
    }

    pub fn versions(&self, inos: impl IntoIterator<Item = Ino>) -> Result<BTreeMap<Ino, Version>> {
        let mut versions = block_on(self.history.versions(Epoch::END, inos))?;
        versions.values_mut().for_each(|it| it.xattrs.retain(|name, _| is_portable(name)));
        Ok(versions)
    }

    /// Owners, ACL and mode are set by a call each. In between, the inode is closed to all but its owner, since a mixture of old
    /// and new could admit somebody whom neither does.
    pub fn reach_to_change(&self, path: &Path, present: &Version, like: &Version) -> Result<Held> {
        let held = self.reach(path, present.attr.ino)?;
        let rights = |it: &Version| (it.attr.uid, it.attr.gid, it.xattrs.get(ACCESS_ACL).cloned());
        if present.attr.kind != Kind::Symlink && rights(present) != rights(like) {
            let mode = Permissions::from_mode((present.attr.mode & like.attr.mode & 0o700).into());
            std::fs::set_permissions(&*held, mode).context("cannot set its mode")?;
        }
        Ok(held)
    }

    /// An inode of the destination, by way of the mount.
    pub fn reach(&self, path: &Path, ino: Ino) -> Result<Held> {
        let held = hold(self.pass.to, path).context("cannot reach it in the destination")?;
        ensure!(
            held.metadata()?.ino() == ino.number(),
            "something else has taken its name in the destination"
        );
        Ok(held)
    }

    pub fn open_original(&self, held: std::io::Result<Held>) -> Result<Original> {
        let original = Original::open(held)?;
        if original.has_foreign_acl {
            self.pass.report.summary().has_foreign_acls = true;
        }
        Ok(original)
    }

    fn enter(
        &self,
        path: PathBuf,
        provide: impl FnOnce(&Version) -> Result<Version>,
        jobs: &mut Vec<Job>,
    ) -> Result<()> {
        let Pass { from, options, census, report, .. } = self.pass;
        let original = self.open_original(hold(from, &path))?;
        ensure!(original.found.is_dir(), CHANGED);
        let (names, like) = (list(&original.held).context("cannot list it")?, &original.version);
        let (present, is_own) = (provide(like)?, options.part.has(&path));
        // A file system that is mounted here may be away just now, and back for the last walk.
        let is_as_it_was = census.has(Fingerprint::of(&path, &original.found));
        if !is_as_it_was {
            report.fail(&path, CHANGED);
        }
        let dir =
            Arc::new(Dir { path, ino: present.attr.ino, atime: like.attr.atime, mtime: like.attr.mtime });
        // Every part does this, since each fills the directory.
        let rights = |it: &Attr| (it.mode, it.uid, it.gid);
        if rights(&present.attr) != rights(&like.attr) || present.xattrs != like.xattrs {
            self.reach_to_change(&dir.path, &present, like)?.set_all_but_times(like)?;
            report.summary().attributes_set += 1;
            self.note_mended(&dir.path);
        }
        let is_empty = names.is_empty();
        let mut entries = match present.attr.size {
            0 => BTreeMap::new(),
            _ => BTreeMap::from_iter(block_on(self.history.list(Epoch::END, dir.ino))?),
        };
        let mut files = Vec::new();
        for (name, is_directory) in names {
            match Name::new(name.as_bytes()) {
                Ok(name) if name.as_bytes() != Name::HISTORY => {
                    match (Slot { present: entries.remove(&name), name }) {
                        slot if is_directory => jobs.push(Job::Directory(dir.clone(), slot)),
                        slot => files.push(slot),
                    }
                }
                _ if is_own => report.fail(&dir.path.join(name), "larkfs allows no such name"),
                _ => {}
            }
        }
        files.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        jobs.extend(files.chunks(Install::NAMES_MAX).rev().map(|it| Job::Files(dir.clone(), it.to_vec())));
        if !is_own {
            return Ok(());
        } else if options.deletes && !entries.is_empty() {
            // A listing that has overlapped a rename may lack a name.
            original.check_is_unchanged()?;
            ensure!(!is_empty || is_as_it_was, CHANGED);
            entries.keys().for_each(|name| self.note_mended(&child_path(&dir.path, name)));
            self.remove(&dir, entries.into_iter().collect())?;
        } else if !self.pass.is_verifying {
            report.summary().extra_names += entries.len() as u64;
        }
        // That spares most small directories a change for their times alone.
        if let [Job::Files(_, slots)] = &mut jobs[..] {
            self.last_changed.set(None);
            *jobs = self.settle_files(&dir, std::mem::take(slots))?;
            if self.last_changed.get() == Some(dir.ino) {
                return Ok(());
            }
        }
        // For the top, this also shows that the cluster can import.
        if present.attr.mtime != dir.mtime || dir.path.as_os_str().is_empty() {
            self.install(&dir, Vec::new(), now())?;
        }
        Ok(())
    }

    /// The directory that has the name, which is made if there is none. Other parts may be making it too.
    fn provide(&self, parent: &Dir, mut slot: Slot, like: &Version) -> Result<Version> {
        for _ in 0..TRIES_MAX {
            let with = match slot.present {
                Some(present) if present.kind == Kind::Directory => return self.version(present.ino),
                Some(_) => Replacer::Nothing,
                None => Replacer::New(Box::new(WholeInode { like: like.clone(), contents: None })),
            };
            match self.install(
                parent,
                vec![Installment { name: slot.name.clone(), replaces: slot.present, with }],
                now(),
            ) {
                Ok(Some(attr)) => {
                    self.note_mended(&child_path(&parent.path, &slot.name));
                    return Ok(Version { attr, xattrs: like.xattrs.clone() });
                }
                Err(error) if !is_outdated(&error) => return Err(error),
                _ => slot = self.look_up(parent, &slot.name)?,
            }
        }
        bail!("it keeps changing in the destination")
    }

    /// Before anything but a directory takes the name.
    pub fn clear_for_file(&self, dir: &Dir, slot: &mut Slot) -> Result<()> {
        if let Some(present) = slot.present.filter(|it| it.kind == Kind::Directory) {
            ensure!(self.pass.options.deletes, "a directory has its name in the destination: add --delete");
            self.remove(dir, vec![(slot.name.clone(), present)])?;
            *slot = self.look_up(dir, &slot.name)?;
        }
        Ok(())
    }

    /// With all that is below them. Only the mount tells other kernels of a directory's removal.
    fn remove(&self, top: &Dir, entries: Vec<(Name, Entry)>) -> Result<()> {
        let (mut due, mut emptied) = (Vec::new(), Vec::new());
        self.remove_files(top, entries, &mut due)?;
        while let Some((parent, dir)) = due.pop() {
            let entries = block_on(self.history.list(Epoch::END, dir.ino))?;
            self.note(&dir.path, self.remove_files(&dir, entries, &mut due))?;
            emptied.push((parent, dir));
        }
        for (parent, Dir { path, .. }) in emptied.iter().rev() {
            let remove = |parent: Held| {
                std::fs::remove_dir(parent.join(path.file_name().unwrap_or_default()))
                    .context("cannot remove it")
            };
            let removed = self.reach(path.parent().unwrap_or(path), *parent).and_then(remove);
            self.note(path, removed.map(|()| self.pass.report.summary().removed += 1))?;
        }
        if !emptied.is_empty() {
            self.install(top, Vec::new(), now())?;
        }
        Ok(())
    }

    /// The directories among `entries` are added to `due`, each with its parent.
    fn remove_files(
        &self,
        dir: &Dir,
        mut entries: Vec<(Name, Entry)>,
        due: &mut Vec<(Ino, Dir)>,
    ) -> Result<()> {
        let directories = entries.extract_if(.., |(_, entry)| entry.kind == Kind::Directory);
        due.extend(
            directories
                .map(|(name, it)| (dir.ino, Dir { path: child_path(&dir.path, &name), ino: it.ino, ..*dir })),
        );
        for some in entries.chunks(Install::NAMES_MAX) {
            let removal = |(name, entry): &(Name, Entry)| Installment {
                name: name.clone(),
                replaces: Some(*entry),
                with: Replacer::Nothing,
            };
            match self.install(dir, some.iter().map(removal).collect(), now()) {
                Err(error) if is_outdated(&error) => {
                    for (name, _) in some {
                        if let Some(entry) = self.look_up(dir, name)?.present {
                            self.install(dir, vec![removal(&(name.clone(), entry))], now())?;
                        }
                    }
                }
                removed => _ = removed?,
            }
            self.pass.report.summary().removed += some.len() as u64;
        }
        Ok(())
    }
}
