//! A manager's side of compaction: deciding when, and handing jobs to other nodes.

use std::collections::{BTreeSet, VecDeque};
use std::iter::repeat_n;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use larkfs_base::{Instant, NodeId, SEGMENT_BYTES_MAX, Segment, SegmentId, Span};
use larkfs_log::{Rewrite, full_width};
use larkfs_manager::Manager;
use larkfs_map::{Garbage, Standing};
use larkfs_shard::PIECES_PER_RELOCATION_MAX;
use rand::seq::IteratorRandom;

use crate::Cleaner;
use crate::copy::{Activity, COPY_TIME_MAX, Copy, CopyError};
use crate::pressure::{Pressure, copying_room_bytes};
use crate::quota::{Quota, SCORE_UNITS};
use crate::survey::{Survey, Victim, disk_bytes};

const PRESSED_POLL: Duration = Duration::from_millis(200);
const EASY_POLL: Duration = Duration::from_secs(1);
/// The pause between surveys grows with the table, so that they take a small share of a core.
const SURVEY_PAUSE_PER_SEGMENT: Duration = Duration::from_micros(200);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// Victims whose copy fits nowhere stand back for this long, or the best would bar the way for all the rest.
const REST_WITHOUT_ROOM: Duration = Duration::from_secs(2);
/// Jobs shrink when one finds no room, since only a lone victim is sure to be lent room by its own disks. Each that
/// succeeds lets the next be this much larger.
const JOB_GROWTH_BYTES: usize = SEGMENT_BYTES_MAX / 32;
/// How many nodes are offered a job, on ever easier terms.
const WORKERS_TRIED: [(Activity, usize); 3] =
    [(Activity::Idle, 10), (Activity::Loading, 4), (Activity::Saving, 4)];

impl Cleaner {
    pub(crate) async fn compact(self, manager: Rc<Manager>) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let (mut survey, mut next_survey, mut is_stale) = (Survey::default(), Instant::default(), true);
        let mut changed = manager.segments_changed().notified();
        let mut jobs = FuturesUnordered::new();
        let mut busy: BTreeSet<SegmentId> = BTreeSet::new();
        let mut resting: VecDeque<(Instant, Vec<SegmentId>)> = VecDeque::new();
        let (mut quota, mut running, mut job_bytes_max) = (Quota::new(view), 0, SEGMENT_BYTES_MAX);
        loop {
            let pressure = Pressure::now(view);
            let poll = if pressure.is_easy() { EASY_POLL } else { PRESSED_POLL };
            if futures::poll!(&mut changed).is_ready() {
                (changed, is_stale) = (manager.segments_changed().notified(), true);
            }
            if is_stale && host.now() >= next_survey {
                (survey, is_stale) = (Survey::take(host, &manager, full_width(&view.map())).await, false);
                manager.note_segment_bytes(survey.disk_bytes - survey.garbage_bytes);
                next_survey = host.now() + poll + SURVEY_PAUSE_PER_SEGMENT * survey.segments as u32;
            }

            while let Some((_, rested)) = resting.pop_front_if(|(until, _)| *until <= host.now()) {
                busy.retain(|id| !rested.contains(id));
            }

            // Copies take room before they free any, so those under way must fit in what there is.
            let room = copying_room_bytes(view);
            let share_bytes = (room / 4).min(SEGMENT_BYTES_MAX);
            survey.job_bytes = share_bytes.min(job_bytes_max);
            let bar = quota.bar(pressure);
            let is_contending = running > 0 || self.next_job(&survey, &busy, pressure, bar).is_some();
            let allowed = quota.jobs(pressure, running, is_contending);
            while jobs.len() < allowed.min((room / share_bytes.max(1)).max(1))
                && let Some(job) = self.next_job(&survey, &busy, pressure, bar)
            {
                busy.extend(job.iter().map(|victim| victim.usage.segment.id));
                jobs.push(self.run_job(&manager, job, pressure));
                quota.note_job();
            }
            running = jobs.len();
            let best = survey.score_to_win(quota.bytes_worth_a_wait(pressure), &busy, host.wall_clock());
            let garbage = Garbage {
                bytes: survey.garbage_bytes,
                best_score: (best * SCORE_UNITS) as u32,
                contenders: is_contending.into(),
                shards: 1,
            };
            self.report_garbage(|all| _ = all.insert(manager.shard(), garbage));

            if !jobs.is_empty() {
                if let Ok(Some((done, lacks_room))) = host.timeout(poll, jobs.next()).await {
                    match lacks_room {
                        true => resting.push_back((host.now() + REST_WITHOUT_ROOM, done.clone())),
                        false => busy.retain(|id| !done.contains(id)),
                    }
                    job_bytes_max = match lacks_room {
                        true => survey.job_bytes / 4,
                        false => (job_bytes_max + JOB_GROWTH_BYTES).min(SEGMENT_BYTES_MAX),
                    };
                    survey.forget(&done);
                    is_stale = true;
                }
            } else if survey.is_barren() && !is_stale && !is_contending {
                (&mut changed).await;
            } else {
                host.sleep(poll).await;
            }
        }
    }

    fn next_job(
        &self,
        survey: &Survey,
        busy: &BTreeSet<SegmentId>,
        pressure: Pressure,
        bar: f64,
    ) -> Option<Vec<Victim>> {
        let now = self.0.view.host().wall_clock();
        if pressure.is_easy() {
            return survey.easy_job(busy, now);
        }
        // A good victim that cannot pay alone, such as a scrap, takes worse ones along.
        let good_ones = survey.job(busy, |victim| victim.score(now) >= bar);
        good_ones.or_else(|| survey.job(busy, |_| true).filter(|job| job[0].score(now) >= bar))
    }

    /// Returns the victims, and whether their copy found no room.
    async fn run_job(
        &self,
        manager: &Manager,
        job: Vec<Victim>,
        pressure: Pressure,
    ) -> (Vec<SegmentId>, bool) {
        let (view, host) = (&self.0.view, self.0.view.host());
        let spans = live_spans(manager, job.iter().map(|it| it.usage.segment)).await;
        // The spans may have left some out.
        let victims: BTreeSet<Segment> = spans.iter().map(|span| span.segment).collect();
        let disk_bytes_max = job.iter().map(|victim| disk_bytes(victim.usage.segment)).sum::<u64>() - 1;
        let rewrite = Rewrite {
            victims: victims.into_iter().collect(),
            disk_bytes_max,
            avoid: None,
            is_urgent: Pressure::of_room(view).is_dire(),
            may_take_margin: false,
        };
        let mut copy =
            Copy { shard: manager.shard(), spans, rewrite, class: pressure.class(), busiest: Activity::Idle };
        let mut outcome = Err(CopyError::Busy);
        for busiest in WORKERS_TRIED.into_iter().flat_map(|(busiest, count)| repeat_n(busiest, count)) {
            copy.busiest = busiest;
            if outcome == Err(CopyError::Busy) && !copy.spans.is_empty() {
                let reply = view.rpc().call(self.draw_worker(), &copy, COPY_TIME_MAX * 2).await;
                outcome = reply.unwrap_or(Err(CopyError::Busy));
            }
        }
        tracing::debug!(shard = %copy.shard, victims = job.len(), ?pressure, ?outcome, "compacted");
        match outcome {
            Ok(_) => host.meters().add("cleaner_segments_compacted", job.len() as u64),
            Err(CopyError::Busy | CopyError::NoRoom) => host.sleep(PRESSED_POLL).await,
            Err(CopyError::Failed) => host.sleep(PAUSE_AFTER_FAILURE).await,
        }
        (job.iter().map(|victim| victim.usage.segment.id).collect(), outcome == Err(CopyError::NoRoom))
    }

    fn draw_worker(&self) -> NodeId {
        let (view, map) = (&self.0.view, self.0.view.map());
        let serving = map.members.iter().filter(|(_, member)| member.standing == Standing::Serving);
        let drawn = view.host().random(|random| serving.map(|(&node, _)| node).choose(random));
        drawn.filter(|&node| view.is_responsive(node)).unwrap_or(view.me())
    }
}

/// What is live in the victims now, in the order of its files, so that they read well afterwards.
pub async fn live_spans(manager: &Manager, victims: impl IntoIterator<Item = Segment>) -> Vec<Span> {
    let mut pieces = Vec::new();
    for whole in victims.into_iter().map(Span::whole) {
        if let room @ 1.. = PIECES_PER_RELOCATION_MAX - pieces.len() {
            let live = manager.applied(|state| state.pieces(whole, room)).await;
            let spans = live
                .into_iter()
                .map(|it| ((it.ino, it.file_offset), Span { offset: it.offset, len: it.len, ..whole }));
            // A victim's length is only another node's word.
            pieces.extend(spans.filter(|(_, span)| span.is_within_segment()));
        }
    }
    pieces.sort();
    pieces.into_iter().map(|(_, span)| span).collect()
}
