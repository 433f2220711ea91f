//! Walks of the source alone. The first finds how much there is, and which files have several names in it. The last finds
//! what has changed since the first.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use larkfs_meta::Name;
use rustix::fs::{AtFlags, CWD, StatxFlags};

use super::report::Report;
use super::source::{CHANGED, Fingerprint, hash, hold, list};
use super::{Part, pool};
use crate::tree::Tree;

const NAMES_PER_JOB_MAX: usize = 256;
const COARSE_NANOS: i64 = 10_000_000;
/// Changes that are closer together may leave the same change time: on most file systems, and on those that keep whole seconds.
const TICK_MAX: Duration = Duration::from_millis(20);
const COARSE_TICK_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Census {
    /// Of every name on a file system that keeps change times, in order.
    dated: Vec<Fingerprint>,
    /// Of the others.
    undated: Vec<Fingerprint>,
    /// A hash for each name of a file that has several, in order. Every file of a backup has, so this must be small.
    linked: Vec<u64>,
    has_whole_seconds: bool,
}

/// What the first walk has seen of one file system.
struct Volume {
    fingerprints: Vec<Fingerprint>,
    /// One that keeps none shows modification times in their place, as FAT, SquashFS and SSHFS do.
    has_change_times: bool,
    /// Linux's own such file systems have coarse times, but a FUSE server can show any.
    may_be_fuse: bool,
}

impl Volume {
    fn at(tree: &Tree, path: &Path) -> Volume {
        let kind = tree.place(path).ok().and_then(|it| rustix::fs::statfs(&*it).ok());
        let may_be_fuse = kind.is_none_or(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
        Volume { fingerprints: Vec::new(), has_change_times: false, may_be_fuse }
    }
}

fn hash_of_links(found: &Metadata) -> u64 {
    hash((found.dev(), found.ino(), found.nlink()))
}

impl Census {
    /// Any change that is made after this has returned gives its name a fingerprint that is not in it.
    pub fn take(tree: &Tree, part: Part, report: &Report) -> Result<Census> {
        let census = Mutex::new((Census::default(), BTreeMap::<u64, Volume>::new()));
        visit_all(
            tree,
            |it| it.symlink_metadata(),
            |path, found| {
                // The copy names what cannot be read.
                let Ok(found) = &found else { return };
                let size = if found.is_file() { found.len() } else { 0 };
                if !found.is_dir() && part.has_file(path, size) {
                    report.expect(1, size);
                }
                let fingerprint = Fingerprint::of(path, found);
                let (census, volumes) = &mut *census.lock().unwrap_or_else(PoisonError::into_inner);
                let volume = volumes.entry(found.dev()).or_insert_with(|| Volume::at(tree, path));
                volume.fingerprints.push(fingerprint);
                census.linked.extend((found.nlink() > 1 && !found.is_dir()).then(|| hash_of_links(found)));
                census.has_whole_seconds |= found.ctime_nsec() == 0;
                volume.has_change_times |= !volume.may_be_fuse && found.ctime_nsec() % COARSE_NANOS != 0
                    || (found.ctime(), found.ctime_nsec()) != (found.mtime(), found.mtime_nsec());
            },
        )?;
        let (mut census, volumes) = census.into_inner().unwrap_or_else(PoisonError::into_inner);
        for Volume { mut fingerprints, has_change_times, .. } in volumes.into_values() {
            let all = if has_change_times { &mut census.dated } else { &mut census.undated };
            // The longer list takes the shorter in, so that no large one is ever there twice.
            if all.len() < fingerprints.len() {
                std::mem::swap(all, &mut fingerprints);
            }
            all.extend(fingerprints);
        }
        census.dated.sort_unstable();
        census.undated.sort_unstable();
        census.linked.sort_unstable();
        std::thread::sleep(if census.has_whole_seconds { COARSE_TICK_MAX } else { TICK_MAX });
        Ok(census)
    }

    /// Whether a name still is as it was.
    pub fn has(&self, fingerprint: Fingerprint) -> bool {
        self.is_dated(fingerprint) || self.undated.binary_search(&fingerprint).is_ok()
    }

    /// Whether any later change of that name's file would give it another fingerprint.
    pub fn is_dated(&self, fingerprint: Fingerprint) -> bool {
        self.dated.binary_search(&fingerprint).is_ok()
    }

    /// Whether a file may have further names in the tree. Fails if that can no longer be told.
    pub fn has_other_names(&self, found: &Metadata) -> Result<bool> {
        let hash = hash_of_links(found);
        match &self.linked[self.linked.partition_point(|&it| it < hash)..] {
            _ if found.nlink() <= 1 => Ok(false),
            [first, rest @ ..] if *first == hash => Ok(rest.first() == Some(&hash)),
            _ => bail!(CHANGED),
        }
    }

    /// A name that has come or gone shows in its directory.
    pub fn name_later_changes(&self, tree: &Tree, part: Part, report: &Report) -> Result<()> {
        report.begin("looking for changes");
        visit_all(tree, look_afresh, |path, found| {
            let found = &match found {
                Ok(found) => found,
                Err(error) if error.kind() == io::ErrorKind::NotFound => return,
                Err(error) => return report.fail(path, format!("cannot read it: {error}")),
            };
            // Which part has a file with several names depends on all of them.
            let may_be_own = match found.is_dir() {
                true => part.has(path),
                false => found.nlink() > 1 || part.has_file(path, found.len()),
            };
            if may_be_own && !self.has(Fingerprint::of(path, found)) {
                report.fail(path, CHANGED);
            }
        })
    }
}

/// Linux would otherwise answer with what a server has said up to a minute ago.
fn look_afresh(path: &Path) -> io::Result<Metadata> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC;
    rustix::fs::statx(CWD, path, flags, StatxFlags::BASIC_STATS)?;
    path.symlink_metadata()
}

fn visit_all(
    tree: &Tree,
    look: fn(&Path) -> io::Result<Metadata>,
    visit: impl Fn(&Path, io::Result<Metadata>) + Sync,
) -> Result<()> {
    // A job lists a directory, or looks at some of its names.
    let try_job = |path: &Path, names: Option<Vec<OsString>>| {
        let dir = hold(tree, path)?;
        let Some(names) = names else {
            visit(path, look(&dir.join(".")));
            let names = list(&dir)?.into_iter().map(|(name, _)| name);
            let names = Vec::from_iter(names.filter(|it| it.as_bytes() != Name::HISTORY));
            return Ok(names.chunks(NAMES_PER_JOB_MAX).map(|it| (path.into(), Some(it.to_vec()))).collect());
        };
        let mut subdirectories = Vec::new();
        for name in names {
            match look(&dir.join(&name)) {
                Ok(found) if found.is_dir() => subdirectories.push((path.join(name), None)),
                found => visit(&path.join(name), found),
            }
        }
        Ok(subdirectories)
    };
    let work = |(path, names): (PathBuf, _)| {
        Ok(try_job(&path, names).unwrap_or_else(|error| {
            visit(&path, Err(error));
            Vec::new()
        }))
    };
    pool::run(vec![(PathBuf::new(), None)], || Ok(&work))
}
