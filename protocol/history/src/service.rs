//! A node's answers to requests. Each takes a bounded amount of its memory, and waits for as long as the cluster needs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join_all, try_join_all};
use larkfs_base::{Backoff, Bytes, ClusterId, Epoch, Ino, Level, MIB, Segment, ShardId, lease_times};
use larkfs_cache::{Cache, Location};
use larkfs_host::Class;
use larkfs_manager::{Exchange, Managers, Revert, Revive, Tally};
use larkfs_map::{Catalog, Hold, Order, PetitionError, Quota, Readability, View};
use larkfs_meta::{Data, Entry, Extent, Name, Redirect, Refusal, SegmentState, Verify, WhichOpen};
use larkfs_shard::{Changed, Link, Page, Version};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::History;
use crate::history::unpack;
use crate::questions::{self, AskPast, AskTallies, MarkAsScratch, Question};

const READ_BYTES_MAX: u64 = 2 * MIB as u64;
const READ_RETRY_PAUSE_MIN: Duration = Duration::from_millis(2);
const READ_RETRY_PAUSE_MAX: Duration = Duration::from_millis(500);
const HOLD_RENEWAL_PAUSE: Duration = Duration::from_secs(5);
const OPEN_ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
/// A node hears of the last `close` only after that has returned, and the restore has just had the file open itself.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(2);
const CLOSING_PAUSE: Duration = Duration::from_millis(20);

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
    #[error("that must wait until every node has been upgraded")]
    NotUpgraded,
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
    /// Is never answered. The node renews the hold until the asker has gone, and then ends it.
    KeepHolding(Hold),
    Exchange(Exchange),
    /// No longer asked.
    Room,
    /// Whether the file has a name today that it lacks in the snapshot.
    HasNewName(Epoch, Ino),
    /// Whether part of the file is lost, as the snapshot has it.
    HasLostData(Epoch, Ino),
    /// Whether the cluster has lost data, or has ever lost so many disks that it may have. Only the file's shard knows of a loss
    /// that has been accepted.
    SuspectsLoss(Epoch, Ino),
    /// The node sets its stamp.
    Revert(Revert),
    /// Whether the way into `present` may be open today to somebody who had none into `old`.
    IsWayWider {
        snapshot: Epoch,
        old: Ino,
        present: Ino,
    },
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
    Room(u64),
    Truth(bool),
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
            Request::KeepHolding(hold) => {
                let (_is_asking, asker_gone) = oneshot::channel();
                view.host().spawn(keep_holding(view.clone(), hold, asker_gone));
                std::future::pending().await
            }
            Request::Exchange(it) => {
                router.call(it.dir.shard(), |complaint| Exchange { complaint, ..it.clone() }).await??;
                Answer::Done
            }
            Request::Revert(it) => {
                self.check_savers_can_be_told(it.ino).await?;
                let revert = |complaint| Revert { stamp: view.map().version, complaint, ..it.clone() };
                router.call(it.ino.shard(), revert).await??;
                Answer::Done
            }
            Request::Room => return Err(Refusal::Invalid.into()),
            Request::HasNewName(snapshot, ino) => {
                let node = self.clone();
                let history = History::new(move |request| node.clone().answer(request));
                Answer::Truth(history.search_for_new_name(snapshot, ino).await?)
            }
            Request::IsWayWider { snapshot, old, present } => {
                let node = self.clone();
                let history = History::new(move |request| node.clone().answer(request));
                Answer::Truth(history.compare_ways(snapshot, old, present).await?)
            }
            Request::HasLostData(snapshot, ino) => Answer::Truth(self.has_lost_data(snapshot, ino).await?),
            Request::SuspectsLoss(snapshot, ino) => {
                let map = view.map();
                let has_lost_disks = map.groups.iter().any(|group| group.suspected_at > 0);
                match has_lost_disks || map.readability == Readability::Lost {
                    true => Answer::Truth(true),
                    false => self.ask(ino.shard(), snapshot, Question::HasLosses, false).await?,
                }
            }
            Request::Order(Order::Reserve(_)) if !view.map().allows(Level(8)) => {
                return Err(Error::NotUpgraded);
            }
            Request::Order(mut order) => {
                if let Order::Take { tag, .. } = &mut order {
                    *tag = view.host().random(|random| random.random());
                }
                Answer::Snapshot(view.order(&order).await?)
            }
            Request::Ask(_, snapshot, Question::Extents(ino, after)) => {
                Answer::Extents(self.extents(snapshot, ino, after, false).await?)
            }
            Request::Ask(_, _, Question::IsBeingSaved(ino)) if !view.map().allows(Level(9)) => {
                self.check_savers_can_be_told(ino).await?;
                Answer::Truth(false)
            }
            Request::Ask(shard, snapshot, question) => self.ask(shard, snapshot, question, false).await?,
            Request::Read { snapshot, ino, range, class } => {
                Answer::Pieces(self.read(snapshot, ino, range, class).await?)
            }
            Request::Revive(revive) => {
                // Its quotas must follow even if the asker hangs up.
                let (node, (answer, answered)) = (self.clone(), oneshot::channel());
                view.host().spawn(async move { drop(answer.send(node.revive(revive).await)) });
                Answer::Revived(answered.await.map_err(|_| Error::NodeGone)??)
            }
            Request::Tallies(shard, of) => Answer::Tallies(
                router.call(shard, |complaint| AskTallies { shard, of: of.clone(), complaint }).await?,
            ),
            Request::MarkAsScratch(dir) => {
                router.call(dir.shard(), |complaint| MarkAsScratch { dir, complaint }).await??;
                Answer::Done
            }
        })
    }

    /// Below level 9, no node says whether it is amid a save, and one that is away would never learn of the restore. So each
    /// must answer that it does not have the file open at all.
    async fn check_savers_can_be_told(&self, ino: Ino) -> Result<()> {
        let (map, host) = (self.view.map(), self.view.host());
        if map.allows(Level(9)) {
            return Ok(());
        }
        let (mut nodes, deadline) =
            (Vec::from_iter(map.members.keys().copied()), host.now() + CLOSING_TIME_MAX);
        if !nodes.iter().all(|&node| map.holds_lease(node)) {
            return Err(Error::NotUpgraded);
        }
        loop {
            let ask = async |node| {
                let open = self.view.rpc().call(node, &WhichOpen(vec![ino]), OPEN_ANSWER_TIME_MAX).await;
                (!open.is_ok_and(|it| it.is_empty())).then_some(node)
            };
            nodes = join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect();
            if nodes.is_empty() {
                return Ok(());
            } else if host.now() >= deadline {
                return Err(Error::NotUpgraded);
            }
            host.sleep(CLOSING_PAUSE).await;
        }
    }

    /// A directory comes back under a new number, to which its quota is passed on.
    async fn revive(&self, revive: Revive) -> Result<Vec<(Name, Result<Ino, Refusal>)>> {
        let mut limits = BTreeMap::new();
        for old in revive.names.iter().take(Revive::NAMES_MAX) {
            let Some(quota) = self.view.map().quotas.get(&old.entry.ino).copied() else { continue };
            // A directory that has the name already would count as revived, and may be another user's.
            let lookup = Question::Lookup(revive.dir, old.name.clone());
            if let Ok(Answer::Entry(None)) = self.ask(revive.dir.shard(), Epoch::END, lookup, false).await {
                limits.insert(&old.name, quota.limit_bytes);
            }
        }
        let request = |complaint| Revive { complaint, ..revive.clone() };
        let outcomes = self.managers.router().call(revive.dir.shard(), request).await?;
        for (name, outcome) in &outcomes {
            if let (Some(&limit), &Ok(dir)) = (limits.get(name), outcome) {
                self.view.order(&Order::Quota(dir, Some(limit))).await?;
            }
        }
        Ok(outcomes)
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
                Err(segment) if backoff.is_at_max() && self.is_any_lost(&[segment]).await? => {
                    return Err(Error::DataLost);
                }
                Err(_) => host.sleep(host.jitter(backoff.next_pause())).await,
            }
            has_failed = true;
        }
    }

    /// The first extents that end above `after`, with none left out between them. The page is empty only if it is the last.
    ///
    /// A write may split an extent between two questions, so that its first parts end where the search has already been.
    /// The next search finds those. So a hole that took several questions is believed only when it is found twice.
    async fn extents(
        &self,
        snapshot: Epoch,
        ino: Ino,
        after: u64,
        needs_quorum: bool,
    ) -> Result<Page<Extent, u64>> {
        let (mut from, mut last_start) = (after, None);
        loop {
            let answer = self.ask(ino.shard(), snapshot, Question::Extents(ino, from), needs_quorum).await?;
            let Page { items, next } = unpack!(answer, Extents);
            let start = items.first().map_or(u64::MAX, |first| first.offset);
            match next {
                Some(next) if items.is_empty() => from = next,
                _ if from == after || start <= after || last_start == Some(start) => {
                    return Ok(Page { next: next.and(items.last()).map(Extent::end), items });
                }
                _ => (from, last_start) = (after, Some(start)),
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

    async fn has_lost_data(&self, snapshot: Epoch, ino: Ino) -> Result<bool> {
        let mut next = Some(0);
        while let Some(after) = next {
            let page = self.extents(snapshot, ino, after, false).await?;
            let segment =
                |it: &Extent| if let Data::Stored(span) = it.data { Some(span.segment) } else { None };
            let segments = BTreeSet::from_iter(page.items.iter().filter_map(segment));
            if self.is_any_lost(&Vec::from_iter(segments)).await? {
                return Ok(true);
            }
            next = page.next;
        }
        Ok(false)
    }

    async fn is_any_lost(&self, segments: &[Segment]) -> Result<bool> {
        for some in
            segments.chunk_by(|a, b| a.shard == b.shard).flat_map(|it| it.chunks(Verify::SEGMENTS_MAX))
        {
            let shard = some[0].shard;
            let verify =
                |complaint| Verify { shard, segments: some.iter().map(|it| it.id).collect(), complaint };
            if self.managers.router().call(shard, verify).await?.contains(&SegmentState::Lost) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

async fn keep_holding(view: View, hold: Hold, mut asker_gone: oneshot::Receiver<()>) {
    while view.host().timeout(HOLD_RENEWAL_PAUSE, &mut asker_gone).await.is_err() {
        let _or_the_next_time = view.order(&Order::Hold(hold)).await;
    }
    let _or_it_runs_out = view.order(&Order::Hold(Hold { is_over: true, ..hold })).await;
}

/// As much of `range` as the page covers and one answer may hold, and where that ends.
fn first_part(page: &Page<Extent, u64>, range: Range<u64>) -> (Vec<Extent>, u64) {
    let known_end = page.next.unwrap_or(u64::MAX);
    let data_start = page.items.first().map_or(u64::MAX, |first| first.offset.max(range.start));
    let end = range.end.min(known_end).min(data_start.saturating_add(READ_BYTES_MAX));
    (page.items.iter().filter_map(|extent| extent.clip(range.start..end)).collect(), end)
}
