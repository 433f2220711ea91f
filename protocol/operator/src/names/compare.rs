//! Finding the inodes that disagree with their names, while users go on changing both.
//!
//! A first reading of all shards yields suspects, among them whatever was moved meanwhile. The suspects' inodes are then read,
//! all names are read again, and the inodes once more. Every change of a name changes its inode's `names_version` in the same
//! transaction. So where that is the same both times, the names that were found are exactly those that the inode had throughout.
//!
//! It takes memory for each directory, for each name whose inode is in another shard, and for every name of the shards that
//! are being read at the moment.

use std::cell::RefCell;
use std::collections::btree_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use larkfs_base::{Ino, ShardId};
use larkfs_host::Work;
use larkfs_host::rpc::Request;
use larkfs_map::Petition;
use larkfs_meta::{Attr, Entry, Generation, Kind, Redirect, Refusal};
use larkfs_shard::Link;

use super::calls::{ListInodes, ListLinks, RECORDS_PER_PAGE, ReadInodes};
use super::{Mismatch, RETRY_PAUSE};
use crate::{Operator, OperatorError};

const SHARDS_AT_ONCE_MAX: usize = 16;
/// An inode whose names have changed during each of so many readings is in use, and is taken to be sound.
const READINGS_MAX: usize = 4;

/// An inode, and all the names that it has.
pub(super) struct Case {
    pub mismatch: Mismatch,
    pub attr: Attr,
    pub last_name: Option<Link>,
    pub names: Vec<Link>,
}

type Inodes = BTreeMap<Ino, (Attr, Option<Link>)>;

/// For each inode and parent, how many more names have been met than the inode counts. A file's parent is zero.
#[derive(Default)]
struct Balances(RefCell<BTreeMap<(Ino, Generation, Ino), i64>>);

impl Balances {
    fn add(&self, Entry { ino, generation, .. }: Entry, parent: Ino, names: i64) {
        match self.0.borrow_mut().entry((ino, generation, parent)) {
            Slot::Occupied(slot) if *slot.get() == -names => drop(slot.remove()),
            Slot::Vacant(_) if names == 0 => {}
            slot => *slot.or_default() += names,
        }
    }
}

impl Operator {
    pub(super) async fn compare_names(&self) -> Result<Vec<Case>, OperatorError> {
        let (mut suspects, mut cases) = (self.find_suspects().await?, Vec::new());
        for _ in 0..READINGS_MAX {
            let before = self.read_inodes(&suspects).await?;
            if before.is_empty() {
                break;
            }
            let names = RefCell::new(BTreeMap::<Ino, Vec<Link>>::new());
            let note = |link, entry: Entry| {
                if before.get(&entry.ino).is_some_and(|(attr, _)| entry.leads_to(attr)) {
                    names.borrow_mut().entry(entry.ino).or_default().push(link);
                }
            };
            self.in_each_shard(async |shard| self.read_links(shard, &note).await).await?;

            let (mut names, mut after) = (names.take(), self.read_inodes(&suspects).await?);
            let is_moving = |ino: &Ino, (attr, _): &mut (Attr, _)| {
                before.get(ino).is_none_or(|(earlier, _)| earlier.names_version != attr.names_version)
            };
            suspects = after.extract_if(.., is_moving).map(|(ino, _)| ino).collect();
            let is_child =
                |attr: &&Attr| attr.kind == Kind::Directory && is_sound(attr, names.get(&attr.ino));
            let children = after.values().map(|(attr, _)| attr).filter(is_child);
            let loops = self.find_loops(children.map(|attr| (attr.ino, attr.parent)).collect()).await;
            for (ino, (attr, last_name)) in after {
                self.step().await;
                let is_sound = is_sound(&attr, names.get(&ino));
                let names = names.remove(&ino).unwrap_or_default();
                let mismatch = match names.len() {
                    _ if loops.iter().any(|members| members[0] == ino) => Mismatch::BelowItself,
                    _ if is_sound => continue,
                    0 => Mismatch::Nameless,
                    2.. if attr.kind == Kind::Directory => Mismatch::InTwoPlaces,
                    _ => Mismatch::Miscounted,
                };
                cases.push(Case { mismatch, attr, last_name, names });
            }
        }
        Ok(cases)
    }

    async fn find_suspects(&self) -> Result<BTreeSet<Ino>, OperatorError> {
        let (balances, parents) = (Balances::default(), RefCell::new(BTreeMap::new()));
        let count = |link: Link, entry: Entry| {
            balances.add(entry, if entry.kind == Kind::Directory { link.dir } else { Ino::default() }, 1);
        };
        let read = async |shard| {
            self.read_links(shard, &count).await?;
            let mut from = Ino::new(shard, 0);
            loop {
                let page = self.read_page(shard, |complaint| ListInodes { from, complaint }).await?;
                self.view.host().charge(Work::Items(page.len()));
                for attr in page.iter().filter(|attr| attr.ino != Ino::ROOT) {
                    balances.add(attr.entry(), attr.parent, -i64::from(names_counted(attr)));
                    if attr.kind == Kind::Directory {
                        parents.borrow_mut().insert(attr.ino, attr.parent);
                    }
                }
                let Some(last) = page.get(RECORDS_PER_PAGE - 1) else { return Ok(()) };
                from = Ino(last.ino.0 + 1);
            }
        };
        self.in_each_shard(read).await?;
        let looping = self.find_loops(parents.take()).await.into_iter().flatten();
        Ok(balances.0.take().into_keys().map(|(ino, ..)| ino).chain(looping).collect())
    }

    /// Each set of directories that are their own ancestors.
    async fn find_loops(&self, mut parents: BTreeMap<Ino, Ino>) -> Vec<Vec<Ino>> {
        let mut loops = Vec::new();
        while let Some(mut dir) = parents.keys().next().copied() {
            let mut path = Vec::new();
            while let Some(parent) = parents.remove(&dir) {
                self.step().await;
                path.push(std::mem::replace(&mut dir, parent));
            }
            loops.extend(path.iter().position(|&it| it == dir).map(|first| path.split_off(first)));
        }
        loops
    }

    async fn step(&self) {
        self.view.host().charge(Work::Items(1));
        self.view.host().give_way().await;
    }

    /// It fails once another node has become the mender.
    pub(super) async fn in_each_shard(
        &self,
        work: impl AsyncFn(ShardId) -> Result<(), OperatorError>,
    ) -> Result<(), OperatorError> {
        // This node's map may lack the latest shards, and a name in one of those must not be missed.
        let count = self.view.map().shards.len();
        self.petition(&Petition::ConfirmShards { count }).await?;
        let work =
            async |shard| if self.is_mender() { work(shard).await } else { Err(OperatorError::NoManager) };
        let shards = stream::iter((0..=u16::MAX).map(ShardId).take(count));
        shards.map(Ok).try_for_each_concurrent(SHARDS_AT_ONCE_MAX, work).await
    }

    /// One late answer must not undo all the reading before it, or a large tree would never be finished.
    pub(super) async fn read_page<R, T>(
        &self,
        shard: ShardId,
        request: impl Fn(bool) -> R,
    ) -> Result<T, OperatorError>
    where
        R: Request<Reply = Result<Result<T, Refusal>, Redirect>>,
    {
        let doubted_at = self.view.map().names_doubted_at;
        let may_go_on = || {
            let map = self.view.map();
            let has_quorum = map.shard(shard).is_some_and(|shard| map.has_quorum(shard));
            self.is_mender() && has_quorum && map.names_doubted_at == doubted_at
        };
        loop {
            match self.inspect(shard, &request).await {
                Err(OperatorError::NoManager) if may_go_on() => self.view.host().sleep(RETRY_PAUSE).await,
                answer => return answer,
            }
        }
    }

    async fn read_links(&self, shard: ShardId, note: &impl Fn(Link, Entry)) -> Result<(), OperatorError> {
        let mut after = None;
        loop {
            let page = self
                .read_page(shard, |complaint| ListLinks { shard, after: after.clone(), complaint })
                .await?;
            self.view.host().charge(Work::Items(page.len()));
            after = page.get(RECORDS_PER_PAGE - 1).map(|(last, _)| last.clone());
            page.into_iter().for_each(|(link, entry)| note(link, entry));
            if after.is_none() {
                return Ok(());
            }
        }
    }

    /// Those that exist.
    pub(super) async fn read_inodes(&self, inos: &BTreeSet<Ino>) -> Result<Inodes, OperatorError> {
        let (inos, mut found) = (Vec::from_iter(inos.iter().copied()), Inodes::new());
        for page in inos.chunk_by(|a, b| a.shard() == b.shard()).flat_map(|it| it.chunks(RECORDS_PER_PAGE)) {
            let shard = page[0].shard();
            let read =
                self.read_page(shard, |complaint| ReadInodes { shard, inos: page.into(), complaint }).await?;
            found.extend(read.into_iter().map(|inode| (inode.0.ino, inode)));
        }
        Ok(found)
    }
}

/// A directory's link count includes its subdirectories, which its own shard always has right.
fn names_counted(attr: &Attr) -> u32 {
    if attr.kind == Kind::Directory { attr.nlink.min(1) } else { attr.nlink }
}

fn is_sound(attr: &Attr, names: Option<&Vec<Link>>) -> bool {
    let names = names.map_or(&[][..], |names| names);
    names.len() == names_counted(attr) as usize
        && (attr.kind != Kind::Directory || names.iter().all(|link| link.dir == attr.parent))
}
