//! A node's answers to requests. Each takes a bounded amount of its memory, and waits for as long as the cluster needs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use larkfs_base::{Backoff, Bytes, ClusterId, Epoch, Ino, MIB, Segment, ShardId, lease_times};
use larkfs_cache::{Cache, Location};
use larkfs_host::Class;
use larkfs_manager::{Managers, Revive, Tally};
use larkfs_map::{Catalog, Order, PetitionError, Quota, View};
use larkfs_meta::{Data, Entry, Extent, Name, Redirect, Refusal, SegmentState, Verify};
use larkfs_shard::{Changed, Link, Page, Version};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::History;
use crate::questions::{self, AskPast, AskTallies, MarkAsScratch, Question};

const READ_BYTES_MAX: u64 = 2 * MIB as u64;
const READ_RETRY_PAUSE_MIN: Duration = Duration::from_millis(2);
const READ_RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the snapshot has been dropped")]
    Dropped,
    #[error("part of the file is lost")]
    DataLost,
    #[error(
        "the snapshot's names and files disagree, because disks were lost or put back after it was taken"
    )]
    Inconsistent,
    #[error("only root and the node's user may do that")]
    NeedsRoot,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{0}")]
    Council(String),
    #[error("the node has stopped, or is of another version than this command")]
    NodeGone,
}

impl From<Redirect> for Error {
    fn from(_: Redirect) -> Error {
        Refusal::Unanswerable.into()
    }
}

impl From<PetitionError> for Error {
    fn from(error: PetitionError) -> Error {
        Error::Council(error.to_string())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    Overview {
        is_exact: bool,
    },
    /// The node draws the tag of an [`Order::Take`].
    Order(Order),
    Ask(ShardId, Epoch, Question),
    Read {
        snapshot: Epoch,
        ino: Ino,
        range: Range<u64>,
        class: Class,
    },
    Revive(Revive),
    MarkAsScratch(Ino),
    Tallies(ShardId, Vec<(Ino, Option<Name>)>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Overview(Overview),
    Snapshot(Epoch),
    Versions(Vec<Option<Version>>),
    Entry(Option<Entry>),
    Entries(Page<(Name, Entry), Name>),
    Extents(Page<Extent, u64>),
    Changes(Page<Changed, Bytes>),
    LastNames(Vec<Link>),
    Links(Page<(Link, Entry), Link>),
    Pieces(Pieces),
    Tallies(Vec<Tally>),
    Revived(Vec<(Name, Result<Ino, Refusal>)>),
}

/// The part of the map that history needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Overview {
    pub catalog: Catalog,
    pub quotas: BTreeMap<Ino, Quota>,
    pub shards: usize,
    pub cluster: ClusterId,
    pub era: u64,
}

/// The first part of a range of a file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pieces {
    /// Each with its offset, in order. Between them are holes.
    pub data: Vec<(u64, Bytes)>,
    pub end: u64,
}

struct Node {
    view: View,
    managers: Managers,
    cache: Cache,
}

impl History {
    pub fn start(view: &View, managers: &Managers, cache: &Cache) -> History {
        questions::serve(managers);
        let node = Rc::new(Node { view: view.clone(), managers: managers.clone(), cache: cache.clone() });
        let history = History::new(move |request| node.clone().answer(request));
        view.host().spawn(history.clone().watch_quotas(view.clone(), managers.clone()));
        history
    }
}

impl Node {
    async fn answer(self: Rc<Self>, request: Request) -> Result<Answer> {
        let (view, router) = (&self.view, self.managers.router());
        Ok(match request {
            Request::Overview { is_exact } => {
                if is_exact {
                    view.order(&Order::Drop(Vec::new())).await?;
                }
                // A snapshot that has been taken has been announced to every node, though perhaps not yet its name.
                let heard = view.rpc().epoch();
                let caught_up = view.fetch_map_until(|map| map.catalog.head.latest >= heard);
                let _or_is_cut_off = view.host().timeout(lease_times::TERM, caught_up).await;
                let map = view.map();
                Answer::Overview(Overview {
                    catalog: map.catalog.clone(),
                    quotas: map.quotas.clone(),
                    shards: map.shards.len(),
                    cluster: map.cluster,
                    era: map.lineage.era(),
                })
            }
            Request::Order(mut order) => {
                if let Order::Take { tag, .. } = &mut order {
                    *tag = view.host().random(|random| random.random());
                }
                Answer::Snapshot(view.order(&order).await?)
            }
            Request::Ask(shard, snapshot, question) => self.ask(shard, snapshot, question, false).await?,
            Request::Read { snapshot, ino, range, class } => {
                Answer::Pieces(self.read(snapshot, ino, range, class).await?)
            }
            Request::Revive(revive) => Answer::Revived(
                router.call(revive.dir.shard(), |complaint| Revive { complaint, ..revive.clone() }).await?,
            ),
            Request::Tallies(shard, of) => Answer::Tallies(
                router.call(shard, |complaint| AskTallies { shard, of: of.clone(), complaint }).await?,
            ),
            Request::MarkAsScratch(dir) => {
                router.call(dir.shard(), |complaint| MarkAsScratch { dir, complaint }).await??;
                Answer::Done
            }
        })
    }

    async fn ask(
        &self,
        shard: ShardId,
        snapshot: Epoch,
        question: Question,
        needs_quorum: bool,
    ) -> Result<Answer> {
        let ask =
            |complaint| AskPast { shard, snapshot, question: question.clone(), needs_quorum, complaint };
        self.managers.router().call(shard, ask).await?
    }

    /// Most often a failure means that the cleaner was quicker, and that the manager now points elsewhere.
    async fn read(&self, snapshot: Epoch, ino: Ino, range: Range<u64>, class: Class) -> Result<Pieces> {
        let (host, mut has_failed) = (self.view.host(), false);
        let mut backoff = Backoff::eager(READ_RETRY_PAUSE_MIN, READ_RETRY_PAUSE_MAX);
        loop {
            let page = self.extents(snapshot, ino, range.start, has_failed).await?;
            let (extents, end) = first_part(&page, range.clone());
            let location = if has_failed { Location::Trusted } else { Location::MayBeOld };
            match try_join_all(extents.into_iter().map(|extent| self.fetch(extent, class, location))).await {
                Ok(data) => return Ok(Pieces { data: data.concat(), end }),
                Err(segment) if backoff.is_at_max() && self.is_lost(segment).await? => {
                    return Err(Error::DataLost);
                }
                Err(_) => host.sleep(host.jitter(backoff.next_pause())).await,
            }
            has_failed = true;
        }
    }

    /// The page is empty only if it is the last.
    async fn extents(
        &self,
        snapshot: Epoch,
        ino: Ino,
        mut after: u64,
        needs_quorum: bool,
    ) -> Result<Page<Extent, u64>> {
        loop {
            match self.ask(ino.shard(), snapshot, Question::Extents(ino, after), needs_quorum).await? {
                Answer::Extents(Page { items, next: Some(next) }) if items.is_empty() => after = next,
                Answer::Extents(page) => return Ok(page),
                _ => return Err(Refusal::Invalid.into()),
            }
        }
    }

    async fn fetch(
        &self,
        extent: Extent,
        class: Class,
        location: Location,
    ) -> Result<Vec<(u64, Bytes)>, Segment> {
        let span = match extent.data {
            Data::Inline(bytes) => return Ok(vec![(extent.offset, bytes)]),
            Data::Stored(span) => span,
        };
        let rope = self.cache.read_at(span, class, location).await.map_err(|_| span.segment)?;
        let place = |at: &mut u64, piece: &Bytes| {
            Some((std::mem::replace(at, *at + piece.len() as u64), piece.clone()))
        };
        Ok(rope.pieces().iter().scan(extent.offset, place).collect())
    }

    async fn is_lost(&self, Segment { id, shard, .. }: Segment) -> Result<bool> {
        let verify = |complaint| Verify { shard, segments: vec![id], complaint };
        Ok(self.managers.router().call(shard, verify).await? == [SegmentState::Lost])
    }
}

/// As much of `range` as the page covers and one answer may hold, and where that ends.
fn first_part(page: &Page<Extent, u64>, range: Range<u64>) -> (Vec<Extent>, u64) {
    let known_end = page.next.and(page.items.last()).map_or(u64::MAX, Extent::end);
    let data_start = page.items.first().map_or(u64::MAX, |first| first.offset.max(range.start));
    let end = range.end.min(known_end).min(data_start.saturating_add(READ_BYTES_MAX));
    (page.items.iter().filter_map(|extent| extent.clip(range.start..end)).collect(), end)
}
