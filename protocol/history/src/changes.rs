//! What differs between two snapshots.
//!
//! Each shard's index of old records gives the names and inodes that have changed. New directories are listed, names that
//! have come and gone are paired up as moves, and last of all the paths are worked out. Times play no part.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use larkfs_base::{Epoch, Ino, ShardId};
use larkfs_meta::{Entry, Kind, Refusal};
use larkfs_shard::{Changed, Link, Version};
use serde::Serialize;

use crate::history::{all_pages, by_shard, gather, unpack};
use crate::questions::{INODES_PER_QUESTION_MAX, Question};
use crate::{Error, History, Result, Trail, child_path, walk};

const INODES_PER_SEARCH_MAX: usize = 16_384;

#[derive(Debug, Clone, PartialEq)]
pub struct Change {
    pub kind: ChangeKind,
    pub entry: Entry,
    /// From the root: in the later snapshot, unless it was deleted.
    pub path: PathBuf,
    /// Where the earlier snapshot has the inode, if it was moved here or this is a new hard link to it.
    pub from: Option<PathBuf>,
}

/// A file that was moved and also modified has a change of each kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Deleted,
    Created,
    Moved,
    /// Its bytes or its size, and perhaps its attributes.
    Modified,
    /// Its owner, mode or extended attributes, or a file's time.
    Attributes,
    /// Nothing but a directory's time.
    Touched,
}

/// The names that one inode has lost and gained.
struct Renaming {
    kind: Kind,
    lost: BTreeSet<Link>,
    gained: BTreeSet<Link>,
}

type Renamings = BTreeMap<Ino, Renaming>;
type Names = BTreeMap<Ino, BTreeSet<Link>>;

fn renaming_of(all: &mut Renamings, Entry { ino, kind, .. }: Entry) -> &mut Renaming {
    all.entry(ino).or_insert(Renaming { kind, lost: BTreeSet::new(), gained: BTreeSet::new() })
}

impl History {
    /// In the order of their paths. What is in a directory that was only moved is left out.
    pub async fn changes(&self, earlier: Epoch, later: Epoch) -> Result<Vec<Change>> {
        let (inodes, renamings) = self.changed_records(earlier, later).await?;
        let renamings = self.with_new_directories(later, renamings).await?;
        let (before, after) =
            futures::try_join!(self.versions(earlier, inodes.clone()), self.versions(later, inodes.clone()))?;
        let kind_of = |ino: &Ino| kind_of_change(before.get(ino)?, after.get(ino)?);
        let is_newly_linked = |ino: &Ino| renamings.get(ino).is_some_and(|it| it.lost.is_empty());
        let sought = after.iter().filter(|(ino, _)| kind_of(ino).is_some() || is_newly_linked(ino));
        let counts =
            sought.map(|(&ino, it)| (ino, if it.attr.kind == Kind::Directory { 1 } else { it.attr.nlink }));
        let gained = |ino: Ino| renamings.get(&ino).map(|it| it.gained.clone()).unwrap_or_default();
        let names = self.names(later, counts.collect(), gained).await?;

        // Each with the name that it has and the one that it had.
        let mut found: Vec<(ChangeKind, Entry, Option<&Link>, Option<&Link>)> = Vec::new();
        for (&ino, Renaming { kind, lost, gained }) in &renamings {
            let (entry, moves) = (Entry::new(ino, *kind), lost.len().min(gained.len()));
            let former = lost.first().or_else(|| names.get(&ino)?.difference(gained).next());
            found.extend(
                gained.iter().zip(lost).map(|(to, from)| (ChangeKind::Moved, entry, Some(to), Some(from))),
            );
            found.extend(gained.iter().skip(moves).map(|to| (ChangeKind::Created, entry, Some(to), former)));
            found.extend(lost.iter().skip(moves).map(|from| (ChangeKind::Deleted, entry, None, Some(from))));
        }
        for (&ino, links) in &names {
            let entry = after[&ino].attr.entry();
            let links = links.iter().map(Some).chain((ino == Ino::ROOT).then_some(None));
            found.extend(links.filter_map(|link| Some((kind_of(&ino)?, entry, link, None))));
        }
        let (old_dirs, new_dirs) = futures::try_join!(
            self.ancestry(earlier, found.iter().filter_map(|it| Some(it.3?.dir)).collect()),
            self.ancestry(later, found.iter().filter_map(|it| Some(it.2?.dir)).collect())
        )?;
        let with_paths = found.into_iter().map(|(kind, entry, to, from)| match kind {
            ChangeKind::Deleted => Ok(Change { kind, entry, path: path_of(from, &old_dirs)?, from: None }),
            _ => {
                let from = from.map(|_| path_of(from, &old_dirs)).transpose()?;
                Ok(Change { kind, entry, path: path_of(to, &new_dirs)?, from })
            }
        });
        let mut changes = with_paths.collect::<Result<Vec<Change>>>()?;
        changes.sort_by(|a, b| (&a.path, a.kind).cmp(&(&b.path, b.kind)));
        Ok(changes)
    }

    async fn changed_records(&self, earlier: Epoch, later: Epoch) -> Result<(BTreeSet<Ino>, Renamings)> {
        let of_shard = |shard| {
            all_pages(move |from| async move {
                Ok(unpack!(self.ask(shard, later, Question::ChangesSince(earlier, from)).await?, Changes))
            })
        };
        let shards = (0..=u16::MAX).map(ShardId).take(self.overview(true).await?.shards);
        let (mut inodes, mut renamings) = (BTreeSet::new(), Renamings::new());
        for changed in gather(shards.map(of_shard)).await? {
            match changed {
                Changed::Inode(ino) => _ = inodes.insert(ino),
                Changed::Name { link, before, after } => {
                    before.inspect(|&it| _ = renaming_of(&mut renamings, it).lost.insert(link.clone()));
                    after.inspect(|&it| _ = renaming_of(&mut renamings, it).gained.insert(link));
                }
            }
        }
        Ok((inodes, renamings))
    }

    /// Shards keep no old records for a new directory, since all of its names are new.
    async fn with_new_directories(&self, later: Epoch, renamings: Renamings) -> Result<Renamings> {
        let is_new_directory = |it: &Renaming| {
            it.kind == Kind::Directory
                && it.lost.is_empty()
                && !larkfs_base::planted("changes-skip-new-directories")
        };
        let new = renamings.iter().filter(|(_, it)| is_new_directory(it)).map(|(&ino, _)| ino).collect();
        let renamings = RefCell::new(renamings);
        let visit = async |dir| {
            let (entries, mut new) = (self.list(later, dir).await?, Vec::new());
            let mut renamings = renamings.borrow_mut();
            for (name, entry) in entries {
                let renaming = renaming_of(&mut renamings, entry);
                if renaming.gained.insert(Link { dir, name }) && is_new_directory(renaming) {
                    new.push(entry.ino);
                }
            }
            Ok::<_, Error>(new)
        };
        walk(new, visit).await?;
        Ok(renamings.into_inner())
    }

    /// Finds so many names for each inode, starting from the `known` ones. An inode records only its last name, and only
    /// if that is in another shard or it is a directory. The rest are searched for: in its own shard, and then in all.
    pub(crate) async fn names(
        &self,
        snapshot: Epoch,
        counts: BTreeMap<Ino, u32>,
        known: impl Fn(Ino) -> BTreeSet<Link>,
    ) -> Result<Names> {
        let mut names = Names::from_iter(counts.keys().map(|&ino| (ino, known(ino))));
        let lacking = |names: &Names| {
            let is_short = |ino: &Ino| *ino != Ino::ROOT && names[ino].len() < counts[ino] as usize;
            Vec::from_iter(counts.keys().copied().filter(is_short))
        };
        let add = |names: &mut Names, found: Vec<(Link, Entry)>| {
            for (link, entry) in found {
                names.entry(entry.ino).and_modify(|links| _ = links.insert(link));
            }
        };
        let hints = async |(shard, inos)| {
            Ok(unpack!(self.ask(shard, snapshot, Question::LastNames(inos)).await?, LastNames))
        };
        let confirm = async |link: Link| match self.lookup(snapshot, link.dir, &link.name).await {
            Err(Error::Refused(Refusal::NotFound)) => Ok(Vec::new()),
            looked_up => Ok(Vec::from_iter(looked_up?.map(|entry| (link, entry)))),
        };
        let search = async |(shard, inos): (ShardId, Vec<Ino>)| {
            let page = async |from| {
                Ok(unpack!(
                    self.ask(shard, snapshot, Question::SearchNames(inos.clone(), from)).await?,
                    Links
                ))
            };
            all_pages(page).await
        };
        let hints = gather(by_shard(lacking(&names), INODES_PER_QUESTION_MAX).into_iter().map(hints)).await?;
        add(&mut names, gather(hints.into_iter().map(confirm)).await?);
        let at_home =
            gather(by_shard(lacking(&names), INODES_PER_SEARCH_MAX).into_iter().map(search)).await?;
        add(&mut names, at_home);
        for inos in lacking(&names).chunks(INODES_PER_SEARCH_MAX) {
            let shards = (0..=u16::MAX).map(ShardId).take(self.overview(false).await?.shards);
            add(&mut names, gather(shards.map(|shard| search((shard, inos.to_vec())))).await?);
        }
        Ok(names)
    }

    /// Answers [`Request::HasNewName`](crate::Request::HasNewName).
    pub(crate) async fn search_for_new_name(&self, snapshot: Epoch, ino: Ino) -> Result<bool> {
        let versions = futures::try_join!(self.version(snapshot, ino), self.version(Epoch::END, ino))?;
        let (Some(old), Some(present)) = versions else { return Err(Refusal::NotFound.into()) };
        if old.attr.names_version == present.attr.names_version {
            return Ok(false);
        } else if present.attr.nlink > old.attr.nlink {
            return Ok(true);
        }
        let names = self.names(Epoch::END, [(ino, present.attr.nlink)].into(), |_| BTreeSet::new()).await?;
        for Link { dir, name } in &names[&ino] {
            match self.lookup(snapshot, *dir, name).await {
                Ok(Some(entry)) if entry.ino == ino => {}
                Ok(_) | Err(Error::Refused(Refusal::NotFound | Refusal::Stale)) => return Ok(true),
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// Where a directory is today.
    pub async fn trail_to(&self, dir: Ino) -> Result<Trail> {
        // Otherwise every shard would be searched for its name.
        self.version(Epoch::END, dir).await?.ok_or(Refusal::NotFound)?;
        let dirs = self.ancestry(Epoch::END, [dir].into()).await?;
        let links = links_down_to(dirs[&dir].first(), &dirs)?;
        let entries = links.iter().map(|it| it.dir).chain([dir]).map(|ino| Entry::new(ino, Kind::Directory));
        Ok(Trail { entries: entries.collect(), names: links.iter().map(|it| it.name.clone()).collect() })
    }

    /// The names of `dirs`, and of all directories above them.
    async fn ancestry(&self, snapshot: Epoch, mut dirs: BTreeSet<Ino>) -> Result<Names> {
        let mut all = Names::new();
        while !dirs.is_empty() {
            let names =
                self.names(snapshot, dirs.iter().map(|&dir| (dir, 1)).collect(), |_| BTreeSet::new()).await?;
            dirs = names.values().flatten().map(|link| link.dir).collect();
            all.extend(names);
            dirs.retain(|dir| !all.contains_key(dir));
        }
        Ok(all)
    }
}

/// `None` stands for the root. This fails only if shards have gone on from copies of different ages.
fn links_down_to<'a>(link: Option<&'a Link>, dirs: &'a Names) -> Result<Vec<&'a Link>> {
    let mut links =
        Vec::from_iter(std::iter::successors(link, |link| dirs.get(&link.dir)?.first()).take(dirs.len()));
    links.reverse();
    links.first().is_none_or(|top| top.dir == Ino::ROOT).then_some(links).ok_or(Error::Inconsistent)
}

fn path_of(link: Option<&Link>, dirs: &Names) -> Result<PathBuf> {
    Ok(links_down_to(link, dirs)?.iter().fold(PathBuf::new(), |path, link| child_path(&path, &link.name)))
}

fn kind_of_change(before: &Version, after: &Version) -> Option<ChangeKind> {
    let mut retimed = before.clone();
    retimed.attr.mtime = after.attr.mtime;
    if !before.has_contents_of(after) {
        Some(ChangeKind::Modified)
    } else if before.has_attributes_of(after) {
        None
    } else if after.attr.kind == Kind::Directory && retimed.has_attributes_of(after) {
        Some(ChangeKind::Touched)
    } else {
        Some(ChangeKind::Attributes)
    }
}
