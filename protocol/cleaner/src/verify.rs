//! A manager's verdict on whether some of its segments can be read.
//!
//! The manager asks the stores, and records in its shard each segment that they have too little of. It removes the
//! record once the segment can be read again. Whatever is still readable in a lost segment is copied to a new one,
//! so that only files that have really lost bytes point to the lost segment, and the others have parity again.
//! After a restore, so is whatever the backups still have in the segments from which the cleaner had moved it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Segment, SegmentId, Span};
use larkfs_host::Class;
use larkfs_log::Rewrite;
use larkfs_manager::Manager;
use larkfs_map::{ClusterMap, Readability, Slot};
use larkfs_meta::{Redirect, SegmentState, Verify};
use larkfs_shard::{Fate, Loss, LossKind, LossSummary, Move, State, earlier_places};
use larkfs_store::{Census, Depth, ask_holders, census, slot_of};
use larkfs_stripe::Fragment;

use crate::Cleaner;
use crate::compact::live_spans;
use crate::copy::{Activity, COPY_TIME_MAX, Copy, CopyError};

/// The council hears of a loss with the manager's next report, and writes it into the map in its next round.
const ANNOUNCEMENT_TIME_MAX: Duration = Duration::from_secs(3);

/// Why segments are verified.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Doubt {
    Routine,
    /// Somebody has failed to read them.
    Real,
}

/// What the stores' answers show of one segment.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Readable,
    Unreadable(Loss),
    Undecided,
}

/// Where the cleaner had some spans of a lost segment from.
struct Origins {
    /// For each span whose bytes can still be read there, that move.
    readable: Vec<Move>,
    /// Whether the nodes that are up surely have no more.
    are_all: bool,
    /// Whether a node that is down may have more.
    is_any_awaited: bool,
}

impl Cleaner {
    pub(crate) fn serve_verifications(&self) {
        let cleaner = self.clone();
        self.0.managers.serve(
            |ask: &Verify| (ask.shard, ask.complaint),
            move |manager, ask| cleaner.clone().answer_doubts(manager, ask.segments),
        );
    }

    async fn answer_doubts(
        self,
        manager: Rc<Manager>,
        mut ids: Vec<SegmentId>,
    ) -> Result<Vec<SegmentState>, Redirect> {
        ids.truncate(Verify::SEGMENTS_MAX);
        let fates = self.clone().fates(manager.clone(), ids.clone()).await?;
        let live: Vec<Segment> = manager
            .applied(|state| ids.iter().filter_map(|&id| Some(state.usage(id)?.segment)).collect())
            .await;
        let verified = self.verify(&manager, &live, Doubt::Real).await?;
        let state_of = |(id, fate)| match fate {
            Fate::Open => SegmentState::Uncommitted,
            Fate::Live | Fate::Dead => verified.get(id).copied().unwrap_or(SegmentState::Dead),
        };
        let states: Vec<SegmentState> = ids.iter().zip(fates).map(state_of).collect();

        // The caller is about to fail a read, or to stop counting a fragment as missing. Status must say why by then.
        let (view, summary) = (&self.0.view, manager.applied(|state| state.loss_summary()).await);
        let news = match (summary.lost, summary.unavailable) {
            (0, 0) => Readability::Readable,
            (0, _) => Readability::Unavailable,
            _ => Readability::Lost,
        };
        let announced = view.map_changed().wait_until(|| view.map().readability >= news);
        let _or_the_next_report_tells = view.host().timeout(ANNOUNCEMENT_TIME_MAX, announced).await;
        Ok(states)
    }

    /// Brings the shard's records of `segments` in line with what the stores have, and returns the state of each.
    pub(crate) async fn verify(
        &self,
        manager: &Manager,
        segments: &[Segment],
        doubt: Doubt,
    ) -> Result<BTreeMap<SegmentId, SegmentState>, Redirect> {
        let known: BTreeMap<Segment, Loss> = manager
            .applied(|state| segments.iter().filter_map(|&it| Some((it, state.loss(it.id)?))).collect())
            .await;
        let findings = self.examine(segments, &known, doubt).await;
        // If one that has come back is lost again, other nodes may have it by then.
        for (segment, _) in findings.iter().filter(|&(_, &finding)| finding == Finding::Readable) {
            manager.salvaged().borrow_mut().remove(&segment.id);
        }
        let map = self.0.view.map();
        let is_news = |state: State<'_>, (segment, &finding): (&Segment, &Finding)| {
            record_after(state, &map, segment.id, finding) != state.loss(segment.id)
        };
        // The stores were asked first, so a segment that is still live at this point was not simply deleted.
        if manager.applied(|state| findings.iter().any(|finding| is_news(state, finding))).await {
            manager
                .record(|draft| {
                    for (segment, &finding) in &findings {
                        draft.set_loss(segment.id, record_after(draft.state(), &map, segment.id, finding));
                    }
                })
                .await?;
            let LossSummary { unavailable, lost, .. } = manager.applied(|state| state.loss_summary()).await;
            tracing::warn!(shard = %manager.shard(), unavailable, lost, "the number of unreadable segments has changed");
        }
        Ok(manager
            .applied(|state| {
                findings
                    .iter()
                    .map(|(segment, &finding)| (segment.id, state_of(state, segment.id, finding)))
                    .collect()
            })
            .await)
    }

    /// Asks as few nodes as can settle each case. `known` has the records so far.
    async fn examine(
        &self,
        segments: &[Segment],
        known: &BTreeMap<Segment, Loss>,
        doubt: Doubt,
    ) -> BTreeMap<Segment, Finding> {
        let view = &self.0.view;
        let mut findings = BTreeMap::new();
        let mut note = |census: &Census, segments: &[Segment]| {
            for &segment in segments {
                findings.insert(segment, self.finding(census, segment));
            }
        };
        let at_holders = ask_holders(view, segments).await;
        note(&at_holders, segments);

        // The map already says that a group which waits for nodes is unavailable, so only old records are reviewed.
        let needs_census = |segment: &Segment| {
            let map = view.map();
            let is_waiting = map.group(segment.group).is_none_or(|group| map.waits_for_nodes(group));
            !at_holders.shows_readable(*segment) && (known.contains_key(segment) || !is_waiting)
        };
        let short: Vec<Segment> = segments.iter().copied().filter(needs_census).collect();
        note(&census(view, &short, Depth::Index).await, &short);

        let seems_mended = |loss: &&Loss| loss.has_damage && findings[&loss.segment] == Finding::Readable;
        let rotten: Vec<Segment> = known.values().filter(seems_mended).map(|loss| loss.segment).collect();
        for segment in rotten {
            findings.insert(segment, self.finding(&census(view, &[segment], Depth::Contents).await, segment));
        }

        // The owners of the missing fragments may have given up, when less could be found than now.
        let readable = segments.iter().filter(|segment| findings[segment] == Finding::Readable);
        let fragments = readable.flat_map(|&segment| Fragment::all_of(segment));
        fragments.filter(|&it| !at_holders.is_sound(it)).for_each(|it| self.remind_owner(it, doubt));
        findings
    }

    fn finding(&self, census: &Census, segment: Segment) -> Finding {
        let map = self.0.view.map();
        let is_lost = census.shows_lost(segment) && !self.may_be_on_absent_node(segment);
        let kind = if is_lost { LossKind::Lost } else { LossKind::Unavailable };
        if census.shows_readable(segment) {
            Finding::Readable
        } else if census.shows_unreadable(segment) {
            let (has_damage, may_be_on_missing_disk) =
                (census.shows_damage(segment), map.has_missing_disks());
            Finding::Unreadable(Loss { segment, kind, has_damage, may_be_on_missing_disk })
        } else {
            Finding::Undecided
        }
    }

    /// An owner that is still filling its slot will come to the fragment by itself, unless it has already given up.
    fn remind_owner(&self, fragment: Fragment, doubt: Doubt) {
        let view = &self.0.view;
        let is_worth_it =
            |slot: Slot| (doubt == Doubt::Real || slot.previous.is_none()) && view.is_responsive(slot.node);
        if slot_of(&view.map(), fragment).is_some_and(is_worth_it) {
            self.0.repair.remind_owner(fragment);
        }
    }

    /// Moves the pieces of files that can still be read out of those of `segments` that cannot be read whole.
    /// Returns false if another try may find more, because some node did not answer or a copy failed.
    ///
    /// An operator is told to delete the files of a segment only once it is noted here as [salvaged](Manager::salvaged).
    pub(crate) async fn salvage(&self, manager: &Manager, segments: &[Segment]) -> bool {
        let view = &self.0.view;
        let census = census(view, segments, Depth::Index).await;
        let mut is_done = segments.iter().all(|&it| census.is_conclusive(it));
        for &segment in segments.iter().filter(|&&segment| census.shows_lost(segment)) {
            let live = live_spans(manager, [segment]).await.into_iter();
            let (mut spans, lost): (Vec<Span>, _) = live.partition(|&span| census.shows_span_readable(span));
            let mut sources = spans.clone();
            let Origins { readable: origins, are_all, is_any_awaited } =
                self.readable_origins(manager, segment, lost).await;
            is_done &= are_all;
            let mut is_salvaged = are_all && !is_any_awaited && !self.may_be_on_absent_node(segment);
            for Move { from, to } in origins {
                sources.push(from);
                spans.push(to);
            }
            if !spans.is_empty() {
                // The lost segment stays, so its room is not promised back.
                let rewrite = Rewrite { disk_bytes_max: u64::MAX, ..Rewrite::default() };
                let (shard, class, busiest) = (segment.shard, Class::Background, Activity::Saving);
                let offsets = BTreeSet::from_iter(spans.iter().map(|span| span.offset));
                let _place = self.0.copying.take(1).await;
                let copy = self.copy_from(&sources, Copy { shard, spans, rewrite, class, busiest });
                is_done &= view
                    .host()
                    .timeout(COPY_TIME_MAX, copy)
                    .await
                    .is_ok_and(|it| it != Err(CopyError::Failed));
                // A copy may have found no room, and one that succeeds leaves out what it could not read.
                let left = live_spans(manager, [segment]).await;
                is_salvaged &= left.iter().all(|span| !offsets.contains(&span.offset));
            }
            if is_salvaged {
                manager.salvaged().borrow_mut().insert(segment.id);
            }
        }
        is_done
    }

    fn may_be_on_absent_node(&self, segment: Segment) -> bool {
        self.0.view.map().may_depend_on_absent_node(segment.group)
    }

    async fn readable_origins(&self, manager: &Manager, segment: Segment, spans: Vec<Span>) -> Origins {
        let moves = manager.applied(|state| state.moves_into(segment)).await;
        let origins_of = |to: Span| earlier_places(&moves, to).map(move |from| Move { from, to });
        let mut origins = Vec::from_iter(spans.into_iter().flat_map(origins_of));
        let segments = Vec::from_iter(BTreeSet::from_iter(origins.iter().map(|it| it.from.segment)));
        let (mut are_all, mut is_any_awaited) = (true, false);
        for some in segments.chunks(Verify::SEGMENTS_MAX) {
            let census = census(&self.0.view, some, Depth::Index).await;
            are_all &= some.iter().all(|&it| census.is_conclusive(it));
            is_any_awaited |=
                some.iter().any(|&it| !census.shows_readable(it) && self.may_be_on_absent_node(it));
            origins.retain(|it| !some.contains(&it.from.segment) || census.shows_span_readable(it.from));
        }
        origins.dedup_by_key(|it| it.to);
        Origins { readable: origins, are_all, is_any_awaited }
    }
}

/// The record that the segment should have after `finding`.
fn record_after(state: State<'_>, map: &ClusterMap, segment: SegmentId, finding: Finding) -> Option<Loss> {
    let old = state.loss(segment);
    // Files that were deleted while their disks were only away would have been readable now, so they are no loss.
    let has_returned =
        |loss: &Loss| loss.may_be_on_missing_disk && !loss.has_damage && !map.has_missing_disks();
    match finding {
        _ if state.fate(segment) != Fate::Live => {
            old.filter(|old| old.outlives_segment() && !has_returned(old))
        }
        Finding::Readable => None,
        Finding::Undecided => old,
        Finding::Unreadable(new) => Some(old.map_or(new, |old| Loss {
            kind: old.kind.max(new.kind),
            has_damage: old.has_damage || new.has_damage,
            ..new
        })),
    }
}

fn state_of(state: State<'_>, segment: SegmentId, finding: Finding) -> SegmentState {
    match state.loss(segment).map(|loss| loss.kind) {
        _ if state.fate(segment) != Fate::Live => SegmentState::Dead,
        Some(LossKind::Lost | LossKind::Accepted) => SegmentState::Lost,
        Some(LossKind::Unavailable) => SegmentState::Unavailable,
        None if finding == Finding::Readable => SegmentState::Readable,
        None => SegmentState::Undecided,
    }
}
