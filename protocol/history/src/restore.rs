//! Putting a file or a tree back as a snapshot has it. Names that are newer than the snapshot are left alone.
//!
//! A file that has been deleted, or replaced by another, is revived by its manager, and no bytes move. One that lives on
//! with other contents or elsewhere is copied through the mount. Either way, only the [`Mount`] takes a name from
//! what has it today.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use futures::lock::Mutex;
use futures::{StreamExt, TryStreamExt, stream};
use larkfs_base::{Epoch, Ino};
use larkfs_manager::{OldName, Revive};
use larkfs_map::{Catalog, Order};
use larkfs_meta::{Entry, Kind, Name, Refusal};
use larkfs_shard::Version;

use crate::history::{gather, unpack};
use crate::{Error, History, Request, Result, Trail, child_path, walk};

/// In one directory.
const REVIVALS_AT_ONCE_MAX: usize = 8;
/// A read-only directory that has been made again has this while it is filled.
const OWNER_MAY_WRITE: u16 = 0o200;
const WAY_IS_WIDER: &str = "the directories above it may be open to more users than they were, who would see its old \
                            contents: put their rights back first, or copy it from .snapshot";

/// What became of one name.
#[derive(Debug, Clone, PartialEq)]
pub enum Outcome {
    Unchanged,
    Revived,
    Copied,
    /// Only its attributes had to be put back.
    Mended,
    Failed(String),
}

/// A name that is to be changed, as the restore has found it.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub path: &'a Path,
    pub dir: Ino,
    pub present: Option<Ino>,
    pub old: &'a Version,
}

/// The file system of today. Paths are from its root, and an error is for a user to read.
#[expect(async_fn_in_trait, reason = "a restore stays on one thread")]
pub trait Mount {
    /// One that no directory has.
    fn spare_name(&self) -> Name;
    /// Has the name lead to a file with the old contents and attributes.
    async fn copy(&self, target: Target<'_>) -> Result<(), String>;
    /// Gives the name to what has been revived as `spare`, in the same directory.
    async fn put_in_place(&self, spare: &Name, target: Target<'_>) -> Result<(), String>;
    /// `is_new` if this restore has made it.
    async fn set_attributes(&self, target: Target<'_>, is_new: bool) -> Result<(), String>;
    fn report(&self, path: &Path, outcome: Outcome);
}

pub struct Restore<'a, M> {
    history: &'a History,
    snapshot: Epoch,
    mount: &'a M,
    /// For each file with several names, whether it is being copied.
    linked: RefCell<BTreeMap<Ino, Rc<Mutex<bool>>>>,
}

/// A directory of the snapshot, and the one of today that is to have its names.
struct Pair {
    old: Version,
    parent: Ino,
    present: Ino,
    is_new: bool,
    path: PathBuf,
}

/// One name, with what the snapshot has there and what is there today.
struct Case {
    name: Name,
    old: Version,
    present: Option<Version>,
}

#[derive(PartialEq)]
enum Remedy {
    None,
    SetAttributes,
    Overwrite,
    Revive,
}

impl Case {
    fn is_directory(&self) -> bool {
        self.old.attr.kind == Kind::Directory
    }

    fn displaces_a_file(&self) -> bool {
        !self.is_directory() && self.present.as_ref().is_some_and(|it| it.attr.kind != Kind::Directory)
    }

    fn has_other_names(&self) -> bool {
        !self.is_directory() && self.old.attr.nlink > 1
    }

    fn remedy(&self) -> Remedy {
        let Some(mut present) = self.present.clone() else { return Remedy::Revive };
        if self.is_directory() && present.attr.kind == Kind::Directory {
            present.attr.mtime = self.old.attr.mtime;
        } else if present.attr.ino != self.old.attr.ino {
            return Remedy::Revive;
        } else if !present.has_contents_of(&self.old) {
            return Remedy::Overwrite;
        }
        if present.has_attributes_of(&self.old) { Remedy::None } else { Remedy::SetAttributes }
    }
}

impl History {
    /// The newest snapshot from which a restore of the path would change anything.
    pub async fn newest_that_differs(&self, catalog: &Catalog, trail: &Trail) -> Result<Option<Epoch>> {
        for &snapshot in catalog.snapshots.keys().rev() {
            match self.differs(snapshot, trail).await {
                Ok(false) | Err(Error::Dropped | Error::Refused(Refusal::Denied)) => {}
                differs => return differs.map(|_| Some(snapshot)),
            }
        }
        Ok(None)
    }

    async fn differs(&self, snapshot: Epoch, trail: &Trail) -> Result<bool> {
        let Some(top) = self.case_of(snapshot, trail).await? else { return Ok(false) };
        // The walk stops at the first difference, as it would at an error.
        let visit = async |case: Case| match &case.present {
            _ if case.remedy() != Remedy::None => Err(None),
            Some(present) if case.is_directory() => {
                match self.cases_in(snapshot, case.old.attr.ino, Some(present.attr.ino)).await {
                    Err(Error::Refused(Refusal::Denied)) => Ok(Vec::new()),
                    cases => cases.map_err(Some),
                }
            }
            _ => Ok(Vec::new()),
        };
        walk(vec![top], visit).await.map_or_else(|stop| stop.map_or(Ok(true), Err), |()| Ok(false))
    }

    async fn case_of(&self, snapshot: Epoch, trail: &Trail) -> Result<Option<Case>> {
        let present = self.versions(Epoch::END, trail.target().map(|it| it.ino)).await?.into_values().next();
        // The root is never revived, so any name will do for it.
        let name = trail.names.last().cloned().map_or_else(|| Name::new(b"root"), Ok)?;
        Ok(self.locate(snapshot, trail).await?.map(|old| Case { name, old, present }))
    }

    /// Whether the directories above the path may let somebody reach what would come back there, who could not reach it then.
    /// Those that are missing will get their old rights.
    async fn is_way_wider(&self, snapshot: Epoch, trail: &Trail) -> Result<bool> {
        let (old, way) = self.locate_with_way(snapshot, trail).await?.ok_or(Refusal::NotFound)?;
        let is_private = old.attr.mode & 0o077 == 0;
        if trail.names.is_empty() || is_private {
            return Ok(false);
        }
        let missing = trail.names.len().saturating_sub(trail.entries.len());
        let old = way.iter().rev().nth(missing).map_or(old.attr.parent, |it| it.ino);
        let present = trail.entries[trail.names.len() - 1 - missing].ino;
        self.is_true(Request::IsWayWider { snapshot, old, present }).await
    }

    async fn cases_in(&self, snapshot: Epoch, old_dir: Ino, new_dir: Option<Ino>) -> Result<Vec<Case>> {
        let entries = self.list(snapshot, old_dir).await?;
        let today = match new_dir.filter(|_| !entries.is_empty()) {
            Some(dir) => BTreeMap::from_iter(self.list(Epoch::END, dir).await?),
            None => BTreeMap::new(),
        };
        let namesakes = Vec::from_iter(entries.iter().filter_map(|(name, _)| Some(today.get(name)?.ino)));
        let (old, present) =
            futures::try_join!(self.with_versions(snapshot, entries), self.versions(Epoch::END, namesakes))?;
        let case = |(name, old)| {
            let present = today.get(&name).and_then(|it| present.get(&it.ino)).cloned();
            Case { name, old, present }
        };
        Ok(old.into_iter().map(case).collect())
    }
}

impl<'a, M: Mount> Restore<'a, M> {
    pub fn new(history: &'a History, snapshot: Epoch, mount: &'a M) -> Self {
        Restore { history, snapshot, mount, linked: RefCell::default() }
    }

    /// Missing directories above the path are made again, with nothing else in them. A name that cannot be restored is
    /// reported, and does not stop the others.
    pub async fn run(&self, mut trail: Trail) -> Result<()> {
        let top = self.history.case_of(self.snapshot, &trail).await?.ok_or(Refusal::NotFound)?;
        let depth = trail.names.len().saturating_sub(1);
        let is_needed = top.is_directory() || top.remedy() != Remedy::None;
        if is_needed && self.history.is_way_wider(self.snapshot, &trail).await? {
            self.mount.report(&trail.path(), Outcome::Failed(WAY_IS_WIDER.into()));
            return Ok(());
        }
        while trail.entries.len() <= depth {
            let missing = trail.prefix(trail.entries.len());
            let case = self.history.case_of(self.snapshot, &missing).await?.ok_or(Refusal::NotFound)?;
            let outcome = self.revive(trail.entries[trail.entries.len() - 1].ino, &[case]).await?.pop_first();
            trail.entries.push(Entry::new(outcome.ok_or(Refusal::Invalid)?.1?, Kind::Directory));
        }
        let below = self
            .treat(trail.entries[depth].ino, &trail.prefix(depth).path(), vec![top], trail.names.is_empty())
            .await?;
        walk(below, async |pair: Pair| match self.fill(&pair).await {
            Err(Error::Refused(refusal)) => {
                self.mount.report(&pair.path, Outcome::Failed(refusal.to_string()));
                Ok(Vec::new())
            }
            filled => filled,
        })
        .await
    }

    /// Returns the subdirectories.
    async fn fill(&self, pair: &Pair) -> Result<Vec<Pair>> {
        let cases = self
            .history
            .cases_in(self.snapshot, pair.old.attr.ino, (!pair.is_new).then_some(pair.present))
            .await?;
        let target =
            Target { path: &pair.path, dir: pair.parent, present: Some(pair.present), old: &pair.old };
        if pair.is_new && pair.old.attr.mode & OWNER_MAY_WRITE == 0 {
            let mut old = pair.old.clone();
            old.attr.mode |= OWNER_MAY_WRITE;
            let _or_its_names_are_refused =
                self.mount.set_attributes(Target { old: &old, ..target }, true).await;
        }
        let below = self.treat(pair.present, &pair.path, cases, false).await;
        if pair.is_new {
            // It lacks only its time and perhaps its mode, which nobody but its owner may set.
            let _ = self.mount.set_attributes(target, true).await;
        } else if pair.present != pair.old.attr.ino {
            self.pass_quota_on(pair.old.attr.ino, pair.present).await?;
        }
        below
    }

    /// To a directory that was made by hand, or by a restore whose node then died. Only root may do that.
    async fn pass_quota_on(&self, from: Ino, to: Ino) -> Result<()> {
        let quotas = self.history.overview(false).await?.quotas;
        if let (Some(quota), None) = (quotas.get(&from), quotas.get(&to))
            && self.history.version(Epoch::END, from).await == Ok(None)
            && let Err(error) = self.history.order(Order::Quota(to, Some(quota.limit_bytes))).await
            && error != Error::NeedsRoot
        {
            return Err(error);
        }
        Ok(())
    }

    /// Treats names in `dir`, or with `is_root` the root itself. Returns the directories among them.
    async fn treat(&self, dir: Ino, dir_path: &Path, cases: Vec<Case>, is_root: bool) -> Result<Vec<Pair>> {
        let (mut gone, staying): (Vec<Case>, Vec<Case>) =
            cases.into_iter().partition(|it| it.remedy() == Remedy::Revive);
        let lost = self.lost_among(&gone).await?;
        for case in gone.extract_if(.., |it| lost.contains(&it.old.attr.ino)) {
            self.mount
                .report(&child_path(dir_path, &case.name), Outcome::Failed(Error::DataLost.to_string()));
        }
        // By the spare names under which they are revived: their own names, and what has those.
        let mut displacing = BTreeMap::new();
        for case in gone.iter_mut().filter(|it| it.displaces_a_file()) {
            let name = std::mem::replace(&mut case.name, self.mount.spare_name());
            displacing.insert(case.name.clone(), (name, case.present.take()));
        }
        let runs = gone.chunk_by(|a, b| !a.has_other_names() && !b.has_other_names());
        let revivals =
            stream::iter(runs.flat_map(|run| run.chunks(Revive::NAMES_MAX))).map(async |cases| match cases {
                [case] if case.has_other_names() => self.revive_one_of_several_names(dir, case).await,
                _ => self.revive(dir, cases).await,
            });
        let revived = revivals.buffer_unordered(REVIVALS_AT_ONCE_MAX).try_concat().await?;
        let mut below = Vec::new();
        for mut case in gone.into_iter().chain(staying) {
            let revived = revived.get(&case.name).copied().unwrap_or(Err(Refusal::Invalid));
            let spare = displacing.remove(&case.name).map(|(name, present)| {
                case.present = present;
                std::mem::replace(&mut case.name, name)
            });
            let path = if is_root { PathBuf::new() } else { child_path(dir_path, &case.name) };
            let target = Target {
                path: &path,
                dir,
                present: case.present.as_ref().map(|it| it.attr.ino),
                old: &case.old,
            };
            let remedy = match case.remedy() {
                Remedy::SetAttributes if self.may_have_new_name(&case).await => Remedy::Overwrite,
                remedy => remedy,
            };
            let outcome = match (&remedy, revived) {
                (Remedy::None, _) => Ok(Outcome::Unchanged),
                (Remedy::SetAttributes, _) => {
                    self.mount.set_attributes(target, false).await.map(|()| Outcome::Mended)
                }
                (Remedy::Overwrite, _) | (Remedy::Revive, Err(Refusal::Exists)) => {
                    self.mount.copy(target).await.map(|()| Outcome::Copied)
                }
                (Remedy::Revive, Ok(_)) => match &spare {
                    Some(spare) => self.mount.put_in_place(spare, target).await.map(|()| Outcome::Revived),
                    None => Ok(Outcome::Revived),
                },
                (Remedy::Revive, Err(Refusal::IsDirectory | Refusal::Changed)) => {
                    Err("something else has that name now: move it away first".into())
                }
                (Remedy::Revive, Err(Refusal::Stale)) => {
                    Err("its snapshot or its directory has gone meanwhile".into())
                }
                (Remedy::Revive, Err(refusal)) => Err(refusal.to_string()),
            };
            // The old files that would come back into it may have relied on its old rights.
            let is_too_open = case.is_directory()
                && remedy == Remedy::SetAttributes
                && case.present.as_ref().is_some_and(|it| it.may_show_more_than(&case.old));
            if is_too_open && let Err(error) = &outcome {
                let why = format!(
                    "{error}; it may be open to more users than it was, so nothing in it is restored"
                );
                self.mount.report(&path, Outcome::Failed(why));
                continue;
            }
            self.mount.report(&path, outcome.unwrap_or_else(Outcome::Failed));
            let is_new = remedy == Remedy::Revive;
            let present = if is_new { revived.ok() } else { case.present.as_ref().map(|it| it.attr.ino) };
            if let Some(present) = present.filter(|_| case.is_directory()) {
                below.push(Pair { old: case.old, parent: dir, present, is_new, path });
            }
        }
        Ok(below)
    }

    /// Of a file that lives on. Its attributes are then those of the new name too, and must stay.
    async fn may_have_new_name(&self, case: &Case) -> bool {
        let is_linked = !case.is_directory() && case.present.as_ref().is_some_and(|it| it.attr.nlink > 1);
        is_linked && self.history.has_new_name(self.snapshot, case.old.attr.ino).await != Ok(false)
    }

    /// A revival reads nothing, so it would not notice a loss. Where none is suspected, only what would displace a file is
    /// looked into.
    async fn lost_among(&self, cases: &[Case]) -> Result<Vec<Ino>> {
        let files = cases.iter().filter(|it| it.old.attr.kind == Kind::File);
        let if_true = async |request: fn(Epoch, Ino) -> Request, ino| {
            match self.history.is_true(request(self.snapshot, ino)).await {
                // The revival will say so.
                Err(
                    Error::Dropped | Error::Refused(Refusal::Denied | Refusal::NotFound | Refusal::Stale),
                ) => Ok(Vec::new()),
                is_true => Ok(Vec::from_iter(is_true?.then_some(ino))),
            }
        };
        let by_shard =
            BTreeMap::from_iter(files.clone().map(|it| (it.old.attr.ino.shard(), it.old.attr.ino)));
        let suspects = gather(by_shard.values().map(|&ino| if_true(Request::SuspectsLoss, ino))).await?;
        let doubted = files
            .filter(|it| it.displaces_a_file() || suspects.contains(&by_shard[&it.old.attr.ino.shard()]));
        gather(doubted.map(|it| if_true(Request::HasLostData, it.old.attr.ino))).await
    }

    /// A changed file may be reaped between two of its names. They must all be copied or all be revived, to stay one file.
    async fn revive_one_of_several_names(
        &self,
        dir: Ino,
        case: &Case,
    ) -> Result<BTreeMap<Name, Result<Ino, Refusal>>> {
        let file = self.linked.borrow_mut().entry(case.old.attr.ino).or_default().clone();
        let mut is_copied = file.lock().await;
        let to_copy = BTreeMap::from([(case.name.clone(), Err(Refusal::Exists))]);
        if *is_copied {
            return Ok(to_copy);
        }
        self.revive(dir, std::slice::from_ref(case)).await.inspect(|outcome| *is_copied = *outcome == to_copy)
    }

    async fn revive(&self, dir: Ino, cases: &[Case]) -> Result<BTreeMap<Name, Result<Ino, Refusal>>> {
        let entry = |it: &Version| it.attr.entry();
        let name = |it: &Case| OldName {
            name: it.name.clone(),
            entry: entry(&it.old),
            replaces: it.present.as_ref().map(entry),
        };
        let names = cases.iter().map(name).collect();
        let revive = Revive { snapshot: self.snapshot, dir, names, caller: None, complaint: false };
        Ok(unpack!(self.history.request(Request::Revive(revive)).await?, Revived).into_iter().collect())
    }
}
