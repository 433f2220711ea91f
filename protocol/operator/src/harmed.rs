//! Finding the files that are not safe from the shards' tables of segments, and not by their names.
//!
//! A walk of the tree misses a file that is moved from ahead of it to behind it. No move changes a file's number or its
//! segments, so this list shows whether a walk has met them all.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::identity;
use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::codec::Since;
use larkfs_base::{Ino, Segment, SegmentId, ShardId, Span};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_manager::Manager;
use larkfs_map::Catalog;
use larkfs_meta::{Redirect, Refusal};
use larkfs_shard::{LossKind, State};
use serde::{Deserialize, Serialize};

use crate::check::SECOND_LOOK_AFTER;
use crate::{Condition, Operator, OperatorError};

const SEGMENTS_PER_STEP: usize = 256;
/// One segment may have thousands of pieces.
const SEGMENTS_TRACED_AT_ONCE: usize = 32;

/// For each shard that has more segments, where they go on.
pub type Bookmarks = Vec<(ShardId, SegmentId)>;

/// What one step has found.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Harmed {
    /// Files that have been deleted are left out, even if they are still open.
    pub unreadable: BTreeSet<Ino>,
    /// One of these may have an unreadable part too.
    pub reduced: BTreeSet<Ino>,
    pub shards_silent: u64,
    pub next: Bookmarks,
    /// Files of which a snapshot has an earlier version that cannot be read, unless that loss has been accepted.
    #[serde(default, with = "Since::<7>")]
    pub unreadable_in_snapshots: BTreeSet<Ino>,
    /// Files of which a snapshot has an earlier version with reduced redundancy.
    #[serde(default, with = "Since::<8>")]
    pub reduced_in_snapshots: BTreeSet<Ino>,
    /// Whether anything at all points to a segment that cannot be read, even one whose loss has been accepted.
    #[serde(default, with = "Since::<8>")]
    pub has_unreadable_segments: bool,
}

/// The reply has a page of live segments, each with whether the shard has it on record as lost.
#[derive(Serialize, Deserialize)]
struct ListSegments {
    shard: ShardId,
    from: SegmentId,
    complaint: bool,
}

impl Request for ListSegments {
    const METHOD: Method = Method(Service::Operator, 9);
    type Reply = Result<Result<Vec<(Segment, bool)>, Refusal>, Redirect>;
}

/// The reply has the files that point to any of these, and have a name.
#[derive(Serialize, Deserialize)]
struct TraceSegments {
    shard: ShardId,
    segments: Vec<Segment>,
    complaint: bool,
}

impl Request for TraceSegments {
    const METHOD: Method = Method(Service::Operator, 61);
    type Reply = Result<Result<BTreeSet<Ino>, Refusal>, Redirect>;
}

/// The reply has the files that point to any of these only in snapshots. Accepted losses are left out.
#[derive(Serialize, Deserialize)]
struct TraceIntoSnapshots(TraceSegments);

impl Request for TraceIntoSnapshots {
    const METHOD: Method = Method(Service::Operator, 62);
    type Reply = Result<Result<BTreeSet<Ino>, Refusal>, Redirect>;
}

impl Harmed {
    pub fn add(&mut self, step: Harmed) {
        self.unreadable.extend(step.unreadable);
        self.unreadable_in_snapshots.extend(step.unreadable_in_snapshots);
        self.reduced.extend(step.reduced);
        self.reduced_in_snapshots.extend(step.reduced_in_snapshots);
        self.has_unreadable_segments |= step.has_unreadable_segments;
        self.shards_silent += step.shards_silent;
        self.next.extend(step.next);
    }
}

impl Operator {
    /// Checks one page of segments at each bookmark. With none, it only gives those of the first pages.
    pub async fn harmed(&self, from: Option<Bookmarks>) -> Harmed {
        let mut all = Harmed::default();
        let Some(from) = from else {
            all.next.extend(self.view.map().each_shard().map(|(shard, _)| (shard, SegmentId::default())));
            return all;
        };
        for page in join_all(from.into_iter().map(|(shard, from)| self.harmed_in(shard, from))).await {
            all.add(page.unwrap_or(Harmed { shards_silent: 1, ..Harmed::default() }));
        }
        all
    }

    async fn harmed_in(&self, shard: ShardId, from: SegmentId) -> Result<Harmed, OperatorError> {
        let page = self.inspect(shard, |complaint| ListSegments { shard, from, complaint }).await?;
        let next = page.get(SEGMENTS_PER_STEP - 1).map(|(last, _)| (shard, last.id.successor()));
        let mut conditions = self.conditions(page.iter().filter(|it| !it.1).map(|it| it.0).collect()).await;
        conditions.retain(|_, condition| *condition != Condition::Safe);
        if !conditions.is_empty() {
            self.view.host().sleep(SECOND_LOOK_AFTER).await;
            let again = self.conditions(conditions.keys().copied().collect()).await;
            conditions =
                BTreeMap::from_iter(again.into_iter().map(|(it, again)| (it, again.min(conditions[&it]))));
        }
        conditions.extend(page.iter().filter(|it| it.1).map(|&(segment, _)| (segment, Condition::Lost)));
        let those = |chosen: fn(Condition) -> bool| {
            Vec::from_iter(conditions.iter().filter(|&(_, &it)| chosen(it)).map(|(&segment, _)| segment))
        };
        let unreadable = those(|it| it > Condition::ReducedRedundancy);
        let reduced = those(|it| it == Condition::ReducedRedundancy);
        Ok(Harmed {
            unreadable: self.trace(shard, &unreadable, identity).await?,
            unreadable_in_snapshots: self.trace(shard, &unreadable, TraceIntoSnapshots).await?,
            reduced: self.trace(shard, &reduced, identity).await?,
            reduced_in_snapshots: self.trace(shard, &reduced, TraceIntoSnapshots).await?,
            has_unreadable_segments: !unreadable.is_empty(),
            shards_silent: 0,
            next: Vec::from_iter(next),
        })
    }

    async fn trace<R>(
        &self,
        shard: ShardId,
        segments: &[Segment],
        request: fn(TraceSegments) -> R,
    ) -> Result<BTreeSet<Ino>, OperatorError>
    where
        R: Request<Reply = <TraceSegments as Request>::Reply>,
    {
        let mut files = BTreeSet::new();
        for some in segments.chunks(SEGMENTS_TRACED_AT_ONCE) {
            let ask = |complaint| request(TraceSegments { shard, segments: some.into(), complaint });
            files.extend(self.inspect(shard, ask).await?);
        }
        Ok(files)
    }

    pub(crate) fn serve_segment_tables(&self) {
        self.managers.serve(
            |ask: &ListSegments| (ask.shard, ask.complaint),
            async |manager: Rc<Manager>, ask| {
                // A manager that has been deposed lacks the newer records.
                manager.barrier().await?;
                Ok(Ok(manager.applied(|state| page(state, ask.from)).await))
            },
        );
        self.managers.serve(
            |ask: &TraceSegments| (ask.shard, ask.complaint),
            async |manager: Rc<Manager>, ask| {
                manager.barrier().await?;
                Ok(Ok(manager.applied(|state| files_of(state, &ask.segments)).await))
            },
        );
        let view = self.view.clone();
        self.managers.serve(
            |TraceIntoSnapshots(ask): &TraceIntoSnapshots| (ask.shard, ask.complaint),
            move |manager: Rc<Manager>, TraceIntoSnapshots(ask)| {
                let view = view.clone();
                async move {
                    manager.barrier().await?;
                    Ok(Ok(manager
                        .applied(|state| past_files_of(state, &ask.segments, &view.map().catalog))
                        .await))
                }
            },
        );
    }
}

fn page(state: State<'_>, from: SegmentId) -> Vec<(Segment, bool)> {
    let is_lost = |id| state.loss(id).is_some_and(|loss| loss.kind != LossKind::Unavailable);
    state.usages(from, SEGMENTS_PER_STEP).iter().map(|it| (it.segment, is_lost(it.segment.id))).collect()
}

fn past_files_of(state: State<'_>, segments: &[Segment], catalog: &Catalog) -> BTreeSet<Ino> {
    let is_accepted = |id| state.loss(id).is_some_and(|loss| loss.kind == LossKind::Accepted);
    let segments = segments.iter().take(SEGMENTS_TRACED_AT_ONCE).filter(|it| !is_accepted(it.id));
    let pieces = segments.flat_map(|&segment| state.pieces(Span::whole(segment), usize::MAX));
    pieces.filter(|&it| state.is_only_in_snapshots(it, catalog)).map(|it| it.ino).collect()
}

fn files_of(state: State<'_>, segments: &[Segment]) -> BTreeSet<Ino> {
    let segments = segments.iter().take(SEGMENTS_TRACED_AT_ONCE);
    let pieces = segments.flat_map(|&segment| state.pieces(Span::whole(segment), usize::MAX));
    let mut files = BTreeSet::from_iter(pieces.filter(|it| it.retired_in.is_none()).map(|it| it.ino));
    files.retain(|&ino| state.attr(ino).is_ok_and(|attr| attr.nlink > 0));
    files
}
