//! Finding what a path of today led to in each snapshot.

use std::collections::BTreeMap;
use std::path::PathBuf;

use larkfs_base::{Epoch, Ino};
use larkfs_map::Catalog;
use larkfs_meta::{Entry, Kind, Name, Refusal};
use larkfs_shard::Version;

use crate::history::gather;
use crate::{Error, History, Result, child_path};

/// A path from the root, as far as it exists today.
#[derive(Debug, Clone)]
pub struct Trail {
    pub names: Vec<Name>,
    /// The root, and then what each name leads to, until one is missing.
    pub entries: Vec<Entry>,
}

impl Trail {
    /// What the whole path leads to.
    pub fn target(&self) -> Option<Entry> {
        self.entries.get(self.names.len()).copied()
    }

    pub fn path(&self) -> PathBuf {
        self.names.iter().fold(PathBuf::new(), |path, name| child_path(&path, name))
    }

    /// Of the first `len` names.
    pub fn prefix(&self, len: usize) -> Trail {
        Trail {
            names: self.names[..len].to_vec(),
            entries: self.entries.iter().copied().take(len + 1).collect(),
        }
    }
}

/// One version, and the run of snapshots that have it.
#[derive(Debug, Clone)]
pub struct FileVersion {
    pub version: Version,
    pub first: Epoch,
    pub last: Epoch,
}

impl History {
    pub async fn trail(&self, names: Vec<Name>) -> Result<Trail> {
        let entries = self.follow(Epoch::END, Ino::ROOT, &names).await?;
        Ok(Trail { names, entries })
    }

    /// What the snapshot has at the path. Failing that, one of the path's directories may have been moved since, so the
    /// rest is followed from each of those.
    pub async fn locate(&self, snapshot: Epoch, trail: &Trail) -> Result<Option<Version>> {
        Ok(self.locate_with_way(snapshot, trail).await?.map(|(version, _)| version))
    }

    /// The same, and the directories through which it was found, the nearest last.
    pub(crate) async fn locate_with_way(
        &self,
        snapshot: Epoch,
        trail: &Trail,
    ) -> Result<Option<(Version, Vec<Entry>)>> {
        let follow_from = async |depth: usize, dir| -> Result<_> {
            if self.version(snapshot, dir).await?.is_none() {
                return Ok(None);
            }
            let mut way = self.follow(snapshot, dir, &trail.names[depth..]).await?;
            let is_whole = way.len() > trail.names.len() - depth;
            match way.pop().filter(|_| is_whole) {
                Some(found) => Ok(self.version(snapshot, found.ino).await?.map(|it| (it, way))),
                None => Ok(None),
            }
        };
        for (depth, dir) in trail.entries.iter().enumerate().filter(|(_, it)| it.kind == Kind::Directory) {
            if let Some(found) = follow_from(depth, dir.ino).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// A snapshot that is dropped meanwhile is left out, and so is one that a guest may not look into.
    pub(crate) async fn locate_in_all(
        &self,
        catalog: &Catalog,
        trail: &Trail,
    ) -> Result<BTreeMap<Epoch, Version>> {
        let locate = async |&snapshot| match self.locate(snapshot, trail).await {
            Err(Error::Dropped | Error::Refused(Refusal::Denied)) => Ok(Vec::new()),
            found => Ok(Vec::from_iter(found?.map(|version| (snapshot, version)))),
        };
        Ok(gather(catalog.snapshots.keys().map(locate)).await?.into_iter().collect())
    }

    /// Oldest first.
    pub async fn distinct_versions(&self, catalog: &Catalog, trail: &Trail) -> Result<Vec<FileVersion>> {
        let found = self.locate_in_all(catalog, trail).await?.into_iter();
        let mut versions =
            Vec::from_iter(found.map(|(first, version)| FileVersion { version, first, last: first }));
        versions.dedup_by(|next, run| {
            let is_same = next.version.is_same_as(&run.version);
            run.last = if is_same { next.last } else { run.last };
            is_same
        });
        Ok(versions)
    }

    /// `dir`, and then what each name leads to, until one is missing.
    async fn follow(&self, snapshot: Epoch, dir: Ino, names: &[Name]) -> Result<Vec<Entry>> {
        let mut entries = vec![Entry::new(dir, Kind::Directory)];
        for (depth, name) in names.iter().enumerate() {
            match entries.get(depth) {
                Some(&Entry { ino, kind: Kind::Directory, .. }) => {
                    entries.extend(self.lookup(snapshot, ino, name).await?)
                }
                _ => break,
            }
        }
        Ok(entries)
    }
}
