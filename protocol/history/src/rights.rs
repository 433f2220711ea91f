//! Nobody gains a right through history: a user needs the rights of the snapshot's time, and the latest ones.
//!
//! An inode's latest rights are those of today, or if it has been deleted, those that it had then.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_base::{Epoch, Ino};
use larkfs_meta::{Attr, Caller, Capability, Kind, Refusal};
use larkfs_shard::Version;

use crate::history::unpack;
use crate::questions::Question;
use crate::{Error, History, Result};

pub(crate) const READ: u16 = 0o4;
pub(crate) const WRITE: u16 = 0o2;
pub(crate) const SEARCH: u16 = 0o1;

impl History {
    /// Whether the caller could search every directory that was above `dir`.
    pub(crate) async fn check_way_to(&self, snapshot: Epoch, dir: &Attr, caller: &Caller) -> Result<()> {
        if dir.ino == Ino::ROOT {
            return Ok(());
        }
        let as_it_was = async |_, ino| Ok(self.version(snapshot, ino).await?.map(|it| (snapshot, it)));
        check_way_into(snapshot, dir.parent, caller, as_it_was).await
    }

    /// Whether the caller last owned the inode or had the `wanted` bits of its mode, and had a way to it.
    ///
    /// The directory in which the snapshot has it must have passed this check, or [`History::check_latest_way_to`].
    pub(crate) async fn check_latest_rights(
        &self,
        snapshot: Epoch,
        old: &Attr,
        wanted: u16,
        caller: &Caller,
    ) -> Result<()> {
        loop {
            let (last, latest) = self.latest_version(snapshot, old.ino).await?.ok_or(Refusal::NotFound)?;
            if latest.attr.uid != caller.uid {
                latest.check_access(caller, wanted)?;
            }
            if latest.attr.names_version == old.names_version {
                return Ok(());
            }
            let has_moved = |now: Version| now.attr.names_version != latest.attr.names_version;
            match self.check_latest_way_to(last, &latest.attr, caller).await {
                // It was moved or deleted during the search for its names.
                Err(Error::Refused(Refusal::Denied))
                    if last == Epoch::END && self.version(last, old.ino).await?.is_none_or(has_moved) => {}
                checked => return checked,
            }
        }
    }

    /// Whether the caller could last search all that is above one of the names that the inode has in the snapshot.
    pub(crate) async fn check_latest_way_to(
        &self,
        snapshot: Epoch,
        of: &Attr,
        caller: &Caller,
    ) -> Result<()> {
        // Today's names change during the search, which can then miss the way.
        if caller.capabilities.contains(&Capability::DacOverride) && caller.namespace.is_none() {
            return Ok(());
        }
        let dirs = match of.ino {
            Ino::ROOT => return Ok(()),
            _ if of.parent != Ino::default() => BTreeSet::from([of.parent]),
            _ => {
                let names = self.names(snapshot, [(of.ino, of.nlink)].into(), |_| BTreeSet::new());
                names.await?.values().flatten().map(|link| link.dir).collect()
            }
        };
        for dir in dirs {
            match check_way_into(snapshot, dir, caller, async |since, ino| {
                self.latest_version(since, ino).await
            })
            .await
            {
                Err(Error::Refused(Refusal::Denied)) => {}
                checked => return checked,
            }
        }
        Err(Refusal::Denied.into())
    }

    /// See [`Request::IsWayWider`](crate::Request::IsWayWider). Each directory that kept anybody out needs one today that
    /// shows no more.
    pub(crate) async fn compare_ways(&self, snapshot: Epoch, old: Ino, present: Ino) -> Result<bool> {
        let mut guards = self.way_into(snapshot, old).await?;
        guards.retain(|it| !it.lets_everybody(SEARCH << 3 | SEARCH));
        if guards.is_empty() {
            return Ok(false);
        }
        let way = self.way_into(Epoch::END, present).await?;
        Ok(guards.iter().any(|guard| way.iter().all(|it| it.may_show_more_than(guard))))
    }

    /// `dir`, and the directories above it.
    async fn way_into(&self, snapshot: Epoch, mut dir: Ino) -> Result<Vec<Version>> {
        let mut way = BTreeMap::new();
        while !way.contains_key(&Ino::ROOT) {
            let version = self.version(snapshot, dir).await?.ok_or(Refusal::Stale)?;
            let parent = version.attr.parent;
            if way.insert(std::mem::replace(&mut dir, parent), version).is_some() {
                return Err(Error::Inconsistent);
            }
        }
        Ok(way.into_values().collect())
    }

    /// Of an inode that the snapshot has, together with the snapshot in which it is found.
    ///
    /// A deleted file has a parent if it was moved after that snapshot. A move into a directory that is not known any more
    /// counts as the deletion itself.
    async fn latest_version(&self, snapshot: Epoch, ino: Ino) -> Result<Option<(Epoch, Version)>> {
        let (last, seen) = match self.last_seen(snapshot, ino).await? {
            Some((last, seen)) if last != Epoch::END => (last, seen),
            present => return Ok(present),
        };
        let answer = self.ask(ino.shard(), last, Question::LastRights(ino)).await?;
        let Some(mut latest) = unpack!(answer, Versions).pop().flatten() else {
            return Ok(Some((last, seen)));
        };
        let has_moved = latest.attr.names_version != seen.attr.names_version
            && (seen.attr.kind == Kind::Directory || seen.attr.nlink == 1)
            && self.last_seen(last, latest.attr.parent).await?.is_some();
        if !has_moved {
            (latest.attr.parent, latest.attr.names_version) = (seen.attr.parent, seen.attr.names_version);
        }
        Ok(Some((last, latest)))
    }

    /// Today, or else in the last snapshot that has it.
    async fn last_seen(&self, snapshot: Epoch, ino: Ino) -> Result<Option<(Epoch, Version)>> {
        if let Some(present) = self.version(Epoch::END, ino).await? {
            return Ok(Some((Epoch::END, present)));
        }
        let catalog = self.overview(false).await?.catalog;
        let mut untried = Vec::from_iter(catalog.snapshots.range(snapshot..).map(|(&it, _)| it));
        let mut latest = None;
        while let middle = untried.len() / 2
            && let Some(&tried) = untried.get(middle)
        {
            match self.version(tried, ino).await {
                Ok(Some(version)) => {
                    (latest, untried) = (Some((tried, version)), untried.split_off(middle + 1))
                }
                Ok(None) => untried.truncate(middle),
                Err(Error::Dropped) => _ = untried.remove(middle),
                Err(error) => return Err(error),
            }
        }
        Ok(latest)
    }
}

/// Whether the caller may search `dir`, and every directory above it. `version_of` is as [`History::latest_version`].
///
/// Today's directories move during the walk, which can then lead through one that was never above `dir` with the rights that
/// it has by then. So a refusal counts only if a second walk has met the same directories, unmoved.
async fn check_way_into(
    snapshot: Epoch,
    dir: Ino,
    caller: &Caller,
    version_of: impl AsyncFn(Epoch, Ino) -> Result<Option<(Epoch, Version)>>,
) -> Result<()> {
    let mut last_way = BTreeMap::new();
    loop {
        let (mut since, mut dir, mut way) = (snapshot, dir, BTreeMap::new());
        let refusal = loop {
            if way.contains_key(&dir) {
                break Error::Inconsistent;
            }
            let Some((last, version)) = version_of(since, dir).await? else { break Refusal::Denied.into() };
            way.insert(dir, (version.attr.names_version, version.attr.rights_version));
            match version.check_access(caller, SEARCH) {
                Err(refusal) => break refusal.into(),
                Ok(()) if dir == Ino::ROOT => return Ok(()),
                Ok(()) => (since, dir) = (last, version.attr.parent),
            }
        };
        if way == last_way {
            return Err(refusal);
        }
        last_way = way;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;

    use super::*;

    /// N137. The shot leaves a directory just after it has been looked at, and that is then made private.
    #[test]
    fn a_directory_that_has_been_left_during_the_walk_refuses_nobody() {
        let (shot, private, user) = (Ino(100), Ino(101), Caller { uid: 7, ..Caller::default() });
        for (leaves, expected) in [(true, Ok(())), (false, Err(Refusal::Denied.into()))] {
            let looks = Cell::new(0);
            let version_of = async |since, ino| {
                let has_left = looks.replace(looks.get() + 1) > 0 && leaves;
                let attr = Attr {
                    mode: if ino == private { 0o700 } else { 0o755 },
                    parent: if ino == shot && !has_left { private } else { Ino::ROOT },
                    names_version: u64::from(ino == shot && has_left),
                    ..Attr::blank(ino, Kind::Directory)
                };
                Ok(Some((since, Version { attr, xattrs: Default::default() })))
            };
            assert_eq!(check_way_into(Epoch::END, shot, &user, version_of).now_or_never(), Some(expected));
        }
    }
}
