//! Walks of the source alone. The first finds how much there is, and which files have several names in it. The last finds
//! what has changed since the first.

use std::ffi::OsString;
use std::fs::Metadata;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Result, bail};
use larkfs_base::Timestamp;
use larkfs_meta::Name;

use super::report::Report;
use super::source::{CHANGED, change_time, hold, list};
use super::{Part, pool};
use crate::tree::Tree;

const NAMES_PER_JOB_MAX: usize = 256;
/// A change time that is further ahead comes from a wrong clock, and would hide all real changes.
const FUTURE_SECONDS_MAX: i64 = 600;

#[derive(Default)]
pub struct Census {
    /// A hash for each name of a file that has several, in order. Every file of a backup has, so this must be small.
    linked: Vec<u64>,
    /// By the source's own clock.
    last_change: Timestamp,
    horizon_seconds: i64,
}

fn hash_of_links(found: &Metadata) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((found.dev(), found.ino(), found.nlink()))
}

impl Census {
    pub fn take(tree: &Tree, part: Part, report: &Report) -> Result<Census> {
        let horizon_seconds = super::files::now().seconds + FUTURE_SECONDS_MAX;
        let census = Mutex::new(Census { horizon_seconds, ..Census::default() });
        visit_all(tree, |path, found| {
            let size = if found.is_file() { found.len() } else { 0 };
            if !found.is_dir() && part.has_file(path, size) {
                report.expect(1, size);
            }
            let mut census = census.lock().unwrap_or_else(PoisonError::into_inner);
            census.linked.extend((found.nlink() > 1 && !found.is_dir()).then(|| hash_of_links(found)));
            if found.ctime() < horizon_seconds {
                census.last_change = census.last_change.max(change_time(found));
            }
        })?;
        let mut census = census.into_inner().unwrap_or_else(PoisonError::into_inner);
        census.linked.sort_unstable();
        Ok(census)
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
        let horizon_seconds = self.horizon_seconds.max(super::files::now().seconds + FUTURE_SECONDS_MAX);
        visit_all(tree, |path, found| {
            let is_own = if found.is_dir() { part.has(path) } else { part.has_file(path, found.len()) };
            if is_own && change_time(found) > self.last_change && found.ctime() < horizon_seconds {
                report.fail(path, CHANGED);
            }
        })
    }
}

/// What cannot be read is passed over, since the copy names it.
fn visit_all(tree: &Tree, visit: impl Fn(&Path, &Metadata) + Sync) -> Result<()> {
    // A job lists a directory, or looks at some of its names.
    let work = |(path, names): (PathBuf, Option<Vec<OsString>>)| {
        let Ok(dir) = hold(tree, &path) else { return Ok(Vec::new()) };
        let Some(names) = names else {
            dir.metadata().into_iter().for_each(|found| visit(&path, &found));
            let names = list(&dir).into_iter().flatten().map(|(name, _)| name);
            let names = Vec::from_iter(names.filter(|it| it.as_bytes() != Name::HISTORY));
            return Ok(names.chunks(NAMES_PER_JOB_MAX).map(|it| (path.clone(), Some(it.to_vec()))).collect());
        };
        let mut subdirectories = Vec::new();
        for name in names {
            match dir.join(&name).symlink_metadata() {
                Ok(found) if found.is_dir() => subdirectories.push((path.join(name), None)),
                Ok(found) => visit(&path.join(name), &found),
                Err(_) => {}
            }
        }
        Ok(subdirectories)
    };
    pool::run(vec![(PathBuf::new(), None)], || Ok(&work))
}
