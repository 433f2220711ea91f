//! A worker's side of compaction: read the live bytes, save them as one segment, and have the pointers moved.
//!
//! The worker takes no lock. The manager moves only those pointers that still point where they did, so a
//! user's write always wins. If the worker dies, its segment is an orphan like any other.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use larkfs_base::{Rope, SEGMENT_BYTES_MAX, Segment, ShardId, Span};
use larkfs_host::Class;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_log::Rewrite;
use larkfs_manager::{Failure, Manager};
use larkfs_meta::{Redirect, Refusal};
use larkfs_repair::{Chore, Pace, fetch_at, fetch_urgently, slices};
use larkfs_shard::{Move, Obstacle};
use larkfs_stripe::{Blocks, Fragment, locate};
use serde::{Deserialize, Serialize};

use crate::Cleaner;

/// Each holds up to a few segments' worth of memory.
pub const JOBS_PER_NODE_MAX: usize = 2;
pub const COPY_TIME_MAX: Duration = Duration::from_secs(60);
const READS_AT_ONCE: usize = 8;
/// What a worker takes of its incoming link even if its user wants all of it; and when writers are about to wait.
const LINK_SHARE: f64 = 1.0 / 8.0;
const URGENT_LINK_SHARE: f64 = 1.0 / 4.0;
/// Live runs with no more than this between them are read together.
const GAP_BLOCKS_MAX: u32 = 4;

/// Asks a node to move `spans` into one new segment, which is the reply.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Copy {
    pub shard: ShardId,
    pub spans: Vec<Span>,
    pub rewrite: Rewrite,
    pub class: Class,
    /// A node whose user is busier than this declines.
    pub busiest: Activity,
}

/// What a worker's own user is doing, by how much a job would cost others. A reader that is slowed holds up those
/// who draw on it. The little that a saving node can send besides is what all readers wait for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Activity {
    Idle,
    Loading,
    Saving,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyError {
    Busy,
    NoRoom,
    Failed,
}

impl Request for Copy {
    const METHOD: Method = Method(Service::Cleaner, 0);
    type Reply = Result<Segment, CopyError>;
}

/// The reply is false if the new segment was refused.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Relocate {
    shard: ShardId,
    moves: Vec<Move>,
    complaint: bool,
}

impl Request for Relocate {
    const METHOD: Method = Method(Service::Cleaner, 1);
    type Reply = Result<bool, Redirect>;
}

impl Cleaner {
    pub(crate) fn serve_copies(&self) {
        let cleaner = self.clone();
        self.0.view.rpc().serve(move |_, copy: Copy| {
            let cleaner = cleaner.clone();
            async move {
                let is_free = cleaner.activity() <= copy.busiest;
                let _place = cleaner.0.copying.try_take(1).filter(|_| is_free).ok_or(CopyError::Busy)?;
                let copied = cleaner.0.view.host().timeout(COPY_TIME_MAX, cleaner.copy(copy)).await;
                copied.unwrap_or(Err(CopyError::Failed))
            }
        });
        let host = self.0.view.host().clone();
        self.0.managers.serve(
            |relocate: &Relocate| (relocate.shard, relocate.complaint),
            move |manager, request| relocate(manager, request.moves, host.wall_clock()),
        );
    }

    fn activity(&self) -> Activity {
        match (self.0.log.is_saving(), self.0.store.is_loading()) {
            (true, _) => Activity::Saving,
            (false, true) => Activity::Loading,
            (false, false) => Activity::Idle,
        }
    }

    pub(crate) async fn copy(&self, copy: Copy) -> Result<Segment, CopyError> {
        self.copy_from(&copy.spans.clone(), copy).await
    }

    /// Each of `sources` is read in place of the span at its index, and has the same bytes.
    pub(crate) async fn copy_from(
        &self,
        sources: &[Span],
        Copy { shard, spans, mut rewrite, class, .. }: Copy,
    ) -> Result<Segment, CopyError> {
        let bytes: usize = spans.iter().map(|span| span.len as usize).sum();
        let is_valid =
            |span: &Span| span.is_within_segment() && Fragment { segment: span.segment, index: 0 }.is_valid();
        if !(1..=SEGMENT_BYTES_MAX).contains(&bytes) || !spans.iter().chain(sources).all(is_valid) {
            return Err(CopyError::Failed);
        }
        if !self.0.log.can_place(bytes, &rewrite) {
            return Err(CopyError::NoRoom);
        }
        self.0.store.pay_for_upkeep(2 * bytes).await;
        // A victim that cannot be read, most likely because it has just died, does not hold up the others.
        let runs = self.read_runs(sources, class).await;
        let (mut data, mut copied) = (Rope::new(), Vec::new());
        for (span, &source) in spans.into_iter().zip(sources) {
            if let Some(bytes) = bytes_of(source, &runs) {
                copied.push((span, data.len() as u32));
                data.append(bytes);
            } else {
                rewrite.victims.retain(|&victim| victim != span.segment);
            }
        }
        if data.is_empty() {
            return Err(CopyError::Failed);
        }

        let saved =
            self.0.log.save_copy(shard, data, &rewrite, class).await.map_err(|_| CopyError::NoRoom)?;
        let whole = Span::whole(saved.segment());
        let moves: Vec<Move> =
            copied.iter().map(|&(from, at)| Move { from, to: whole.slice(at, from.len) }).collect();
        let request = |complaint| Relocate { shard, moves: moves.clone(), complaint };
        match self.0.managers.router().call(shard, request).await {
            Ok(true) => Ok(saved.segment()),
            _ => Err(CopyError::Failed),
        }
    }

    async fn read_runs(&self, spans: &[Span], class: Class) -> BTreeMap<(Fragment, u32), Blocks> {
        let mut wanted: Vec<_> =
            spans.iter().flat_map(|&span| locate(span)).map(|it| (it.fragment, it.blocks())).collect();
        wanted.sort_by_key(|(fragment, blocks)| (*fragment, blocks.start));
        let mut runs: Vec<(Fragment, Range<u32>)> = Vec::new();
        for (fragment, blocks) in wanted {
            match runs.last_mut() {
                Some((of, run)) if *of == fragment && blocks.start <= run.end + GAP_BLOCKS_MAX => {
                    run.end = run.end.max(blocks.end);
                }
                _ => runs.push((fragment, blocks)),
            }
        }
        let mut slices: Vec<_> =
            runs.into_iter().flat_map(|(fragment, run)| slices(run).map(move |it| (fragment, it))).collect();
        // Row by row, so that those in the air come from different nodes.
        slices.sort_by_key(|(fragment, blocks)| (fragment.segment.id, blocks.start));
        let share = if class == Class::Background { LINK_SHARE } else { URGENT_LINK_SHARE };
        let pace = Some(Pace { intake: self.0.repair.intake(), chore: Chore::Cleaning, share });
        stream::iter(slices)
            .map(async |(fragment, blocks)| match class {
                Class::Background => fetch_at(&self.0.view, fragment, blocks, class, pace).await,
                _ => fetch_urgently(&self.0.view, fragment, blocks, class, pace).await,
            })
            .buffer_unordered(READS_AT_ONCE)
            .map_ok(|blocks| ((blocks.fragment(), blocks.range().start), blocks))
            .filter_map(async |run| run.ok())
            .collect()
            .await
    }
}

fn bytes_of(span: Span, runs: &BTreeMap<(Fragment, u32), Blocks>) -> Option<Rope> {
    let mut bytes = Rope::new();
    for piece in locate(span) {
        let blocks = piece.blocks();
        let (&first, _) = runs.range((piece.fragment, 0)..=(piece.fragment, blocks.start)).next_back()?;
        for (_, run) in runs.range(first..(piece.fragment, blocks.end)) {
            bytes.append(run.bytes(piece.bytes.clone()));
        }
    }
    (bytes.len() == span.len as usize).then_some(bytes)
}

async fn relocate(
    manager: Rc<Manager>,
    moves: Vec<Move>,
    now: larkfs_base::Timestamp,
) -> Result<bool, Redirect> {
    loop {
        match manager.commit(now, |draft| Ok(draft.relocate(&moves)?)).await {
            // An earlier try has admitted the segment.
            Ok(()) | Err(Failure::Obstacle(Obstacle::Refused(Refusal::Invalid))) => return Ok(true),
            Err(Failure::Obstacle(Obstacle::Retry)) => {}
            Err(Failure::Obstacle(_)) => return Ok(false),
            Err(Failure::Redirect(redirect)) => return Err(redirect),
        }
    }
}
