//! The requests as typed calls. Where a node answers in pages, these collect them all.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use larkfs_base::{Epoch, Ino, ShardId};
use larkfs_host::Class;
use larkfs_manager::{Exchange, Revert};
use larkfs_map::{Catalog, Order};
use larkfs_meta::{Attr, Entry, Name};
use larkfs_shard::{Page, Version};

use crate::questions::{INODES_PER_QUESTION_MAX, Question};
use crate::{Answer, Request, Result};

const CALLS_AT_ONCE_MAX: usize = 32;

/// Takes apart an answer that must be of one kind.
macro_rules! unpack {
    ($answer:expr, $kind:ident) => {
        match $answer {
            crate::Answer::$kind(contents) => contents,
            _ => return Err(crate::Error::Refused(larkfs_meta::Refusal::Invalid).into()),
        }
    };
}
pub(crate) use unpack;

/// Wherever a call takes a snapshot, [`Epoch::END`] stands for the present.
#[derive(Clone)]
pub struct History(Rc<dyn Fn(Request) -> LocalBoxFuture<'static, Result<Answer>>>);

impl History {
    pub fn new<F: Future<Output = Result<Answer>> + 'static>(
        answer: impl Fn(Request) -> F + 'static,
    ) -> History {
        History(Rc::new(move |request| answer(request).boxed_local()))
    }

    pub async fn request(&self, request: Request) -> Result<Answer> {
        self.0(request).await
    }

    /// It shows every order that has returned, on any node.
    pub async fn catalog(&self) -> Result<Catalog> {
        Ok(self.overview(true).await?.catalog)
    }

    /// Unless `is_exact`, it may be half a second old, and costs the council nothing.
    pub async fn overview(&self, is_exact: bool) -> Result<crate::Overview> {
        Ok(unpack!(self.request(Request::Overview { is_exact }).await?, Overview))
    }

    pub async fn order(&self, order: Order) -> Result<Epoch> {
        Ok(unpack!(self.request(Request::Order(order)).await?, Snapshot))
    }

    pub async fn take(&self, name: Option<String>, is_pinned: bool) -> Result<Epoch> {
        self.order(Order::Take { name, is_pinned, tag: 0 }).await
    }

    pub async fn mark_as_scratch(&self, dir: Ino) -> Result<()> {
        self.request(Request::MarkAsScratch(dir)).await.map(drop)
    }

    /// See [`Exchange`].
    pub async fn exchange(&self, dir: Ino, names: [(Name, Ino); 2]) -> Result<()> {
        self.request(Request::Exchange(Exchange { dir, names, caller: None, complaint: false }))
            .await
            .map(drop)
    }

    /// See [`Revert`]. `seen` is what the file was last seen to be.
    pub async fn revert(&self, snapshot: Epoch, seen: &Attr) -> Result<()> {
        let &Attr { ino, version, .. } = seen;
        let revert = Revert { snapshot, ino, version, stamp: 0, caller: None, complaint: false };
        self.request(Request::Revert(revert)).await.map(drop)
    }

    /// See [`Request::HasNewName`].
    pub async fn has_new_name(&self, snapshot: Epoch, ino: Ino) -> Result<bool> {
        self.is_true(Request::HasNewName(snapshot, ino)).await
    }

    /// See [`Question::IsBeingSaved`].
    pub async fn is_being_saved(&self, ino: Ino) -> Result<bool> {
        self.is_true(Request::Ask(ino.shard(), Epoch::END, Question::IsBeingSaved(ino))).await
    }

    pub(crate) async fn is_true(&self, request: Request) -> Result<bool> {
        Ok(unpack!(self.request(request).await?, Truth))
    }

    pub(crate) async fn ask(&self, shard: ShardId, snapshot: Epoch, question: Question) -> Result<Answer> {
        self.request(Request::Ask(shard, snapshot, question)).await
    }

    pub async fn version(&self, snapshot: Epoch, ino: Ino) -> Result<Option<Version>> {
        Ok(self.versions(snapshot, [ino]).await?.remove(&ino))
    }

    /// Of those that the snapshot has.
    pub async fn versions(
        &self,
        snapshot: Epoch,
        inos: impl IntoIterator<Item = Ino>,
    ) -> Result<BTreeMap<Ino, Version>> {
        let ask = async |(shard, mut inos): (ShardId, Vec<Ino>)| {
            let mut found = Vec::new();
            while !inos.is_empty() {
                let first =
                    unpack!(self.ask(shard, snapshot, Question::Versions(inos.clone())).await?, Versions);
                inos.drain(..first.len().clamp(1, inos.len()));
                found.extend(first.into_iter().flatten().map(|version| (version.attr.ino, version)));
            }
            Ok(found)
        };
        Ok(gather(by_shard(inos, INODES_PER_QUESTION_MAX).into_iter().map(ask)).await?.into_iter().collect())
    }

    pub async fn with_versions(
        &self,
        snapshot: Epoch,
        entries: Vec<(Name, Entry)>,
    ) -> Result<Vec<(Name, Version)>> {
        let versions = self.versions(snapshot, entries.iter().map(|(_, entry)| entry.ino)).await?;
        let version_of = |entry: Entry| versions.get(&entry.ino).cloned().ok_or(crate::Error::Inconsistent);
        entries.into_iter().map(|(name, entry)| Ok((name, version_of(entry)?))).collect()
    }

    pub async fn lookup(&self, snapshot: Epoch, dir: Ino, name: &Name) -> Result<Option<Entry>> {
        let found =
            unpack!(self.ask(dir.shard(), snapshot, Question::Lookup(dir, name.clone())).await?, Entry);
        let mut names = Vec::from_iter(found.map(|entry| (name.clone(), entry)));
        self.drop_false_names(snapshot, dir, &mut names).await?;
        Ok(names.pop().map(|(_, entry)| entry))
    }

    pub async fn list_page(
        &self,
        snapshot: Epoch,
        dir: Ino,
        from: Option<Name>,
    ) -> Result<Page<(Name, Entry), Name>> {
        let mut page = unpack!(self.ask(dir.shard(), snapshot, Question::List(dir, from)).await?, Entries);
        self.drop_false_names(snapshot, dir, &mut page.items).await?;
        Ok(page)
    }

    /// Those whose numbers are other inodes', because the two shards are of different histories.
    async fn drop_false_names(
        &self,
        snapshot: Epoch,
        dir: Ino,
        names: &mut Vec<(Name, Entry)>,
    ) -> Result<()> {
        let elsewhere = names.iter().map(|(_, entry)| entry.ino).filter(|ino| ino.shard() != dir.shard());
        let versions = self.versions(snapshot, elsewhere).await?;
        names.retain(|(_, entry)| versions.get(&entry.ino).is_none_or(|it| entry.leads_to(&it.attr)));
        Ok(())
    }

    pub async fn list(&self, snapshot: Epoch, dir: Ino) -> Result<Vec<(Name, Entry)>> {
        all_pages(|from| self.list_page(snapshot, dir, from)).await
    }

    pub async fn read_some(
        &self,
        snapshot: Epoch,
        ino: Ino,
        range: Range<u64>,
        class: Class,
    ) -> Result<crate::Pieces> {
        Ok(unpack!(self.request(Request::Read { snapshot, ino, range, class }).await?, Pieces))
    }

    /// With zeroes for holes. The range must lie within the file.
    pub async fn read(&self, snapshot: Epoch, ino: Ino, range: Range<u64>) -> Result<Vec<u8>> {
        let (mut bytes, mut at) = (Vec::new(), range.start);
        let len_until = |offset: u64| (offset.clamp(range.start, range.end) - range.start) as usize;
        while at < range.end {
            let pieces = self.read_some(snapshot, ino, at..range.end, Class::Read).await?;
            for (offset, piece) in pieces.data {
                bytes.resize(len_until(offset), 0);
                bytes.extend_from_slice(&piece);
            }
            at = pieces.end;
            bytes.resize(len_until(at), 0);
        }
        Ok(bytes)
    }
}

pub fn child_path(dir: &Path, name: &Name) -> PathBuf {
    dir.join(OsStr::from_bytes(name.as_bytes()))
}

/// Does the `jobs`, and all further ones that those return, several at once and the latest first.
pub async fn walk<J, E>(mut jobs: Vec<J>, visit: impl AsyncFn(J) -> Result<Vec<J>, E>) -> Result<(), E> {
    let mut running = FuturesUnordered::new();
    loop {
        let room = CALLS_AT_ONCE_MAX - running.len();
        running.extend(jobs.drain(jobs.len().saturating_sub(room)..).map(|job| visit(job)));
        match running.try_next().await? {
            Some(more) => jobs.extend(more),
            None => return Ok(()),
        }
    }
}

pub(crate) async fn gather<T>(
    calls: impl IntoIterator<Item: Future<Output = Result<Vec<T>>>>,
) -> Result<Vec<T>> {
    stream::iter(calls).buffer_unordered(CALLS_AT_ONCE_MAX).try_concat().await
}

pub(crate) async fn all_pages<T, Place, F: Future<Output = Result<Page<T, Place>>>>(
    page: impl Fn(Option<Place>) -> F,
) -> Result<Vec<T>> {
    let mut all = page(None).await?;
    while let Some(next) = all.next {
        let more = page(Some(next)).await?;
        all.items.extend(more.items);
        all.next = more.next;
    }
    Ok(all.items)
}

/// Sorted groups of at most `limit`, without repeats.
pub(crate) fn by_shard(inos: impl IntoIterator<Item = Ino>, limit: usize) -> Vec<(ShardId, Vec<Ino>)> {
    let inos = inos.into_iter().sorted().dedup().collect_vec();
    let groups = inos.chunk_by(|a, b| a.shard() == b.shard()).flat_map(|of_shard| of_shard.chunks(limit));
    groups.map(|group| (group[0].shard(), group.to_vec())).collect()
}
