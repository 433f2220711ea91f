//! Finding a shard's segments that are worth compacting, and putting them into jobs.
//!
//! One measure covers dead bytes, mirrored scraps and narrow stripes alike: the *need* of a segment is the
//! share of its disk space that its live bytes would take in a full stripe. Victims are ranked as RAMCloud
//! ranks them, by (1 - need) / need times the segment's age.

use std::collections::BTreeSet;
use std::time::Duration;

use larkfs_base::{SEGMENT_BYTES_MAX, Segment, SegmentId, Timestamp};
use larkfs_host::Host;
use larkfs_log::{FRAGMENT_BYTES_MIN, disk_bytes_for};
use larkfs_manager::Manager;
use larkfs_shard::{PIECES_PER_RELOCATION_MAX, Usage};
use larkfs_store::footprint;
use larkfs_stripe::Fragment;

/// Above this, a segment would cost more than 20 bytes copied for each byte won.
const NEED_MAX: f64 = 0.955;
/// With room to spare, only segments below this are touched,
const EASY_NEED_MAX: f64 = 0.45;
/// and those that would be below this even if all their bytes were live: mirrors and narrow stripes.
const WASTEFUL_SHAPE_NEED_MAX: f64 = 0.85;
const EASY_AGE_MIN: Duration = Duration::from_secs(20);
const VICTIMS_KEPT_MAX: usize = 512;
const VICTIMS_PER_JOB_MAX: usize = 128;
const USAGES_PER_STEP: usize = 512;
const PAUSE_BETWEEN_STEPS: Duration = Duration::from_millis(2);

#[derive(Debug, Clone, Copy)]
pub struct Victim {
    pub usage: Usage,
    need: f64,
}

#[derive(Default)]
pub struct Survey {
    /// Best first.
    victims: Vec<Victim>,
    full_width: usize,
    /// A job has more live bytes than this only if it cannot pay otherwise, or is made of scraps.
    pub job_bytes: usize,
    pub garbage_bytes: u64,
    /// What all the shard's segments take of the disks, garbage included.
    pub disk_bytes: u64,
    pub segments: usize,
}

pub fn disk_bytes(segment: Segment) -> u64 {
    segment.layout.fragments() as u64 * footprint(Fragment { segment, index: 0 }.blocks())
}

/// What a segment's live bytes would take of the largest segment that one job can make of such pieces.
fn least_disk_bytes(usage: Usage, full_width: usize) -> f64 {
    let live_bytes = usage.live_bytes as usize;
    let movable_bytes = live_bytes * PIECES_PER_RELOCATION_MAX / (usage.live_pieces as usize).max(1);
    let segment_bytes = movable_bytes.clamp(1, SEGMENT_BYTES_MAX);
    live_bytes as f64 * disk_bytes_for(segment_bytes, full_width) as f64 / segment_bytes as f64
}

impl Victim {
    /// Wall clocks differ and jump, which at worst makes a poor choice.
    fn age_seconds(&self, now: Timestamp) -> f64 {
        let nanos = f64::from(now.nanos) - f64::from(self.usage.admitted.nanos);
        (now.seconds.saturating_sub(self.usage.admitted.seconds) as f64 + nanos / 1e9).abs()
    }

    pub fn score(&self, now: Timestamp) -> f64 {
        (1.0 - self.need) / self.need.max(0.01) * (self.age_seconds(now) + 1.0)
    }

    fn garbage_bytes(&self) -> u64 {
        (disk_bytes(self.usage.segment) as f64 * (1.0 - self.need)) as u64
    }

    fn is_settled(&self, now: Timestamp) -> bool {
        self.age_seconds(now) >= EASY_AGE_MIN.as_secs_f64()
    }

    fn has_wasteful_shape(&self) -> bool {
        self.need * f64::from(self.usage.segment.len) / f64::from(self.usage.live_bytes)
            <= WASTEFUL_SHAPE_NEED_MAX
    }
}

impl Survey {
    /// Reads the whole segment table, in steps that keep no client waiting.
    pub async fn take(host: &Host, manager: &Manager, full_width: usize) -> Survey {
        let mut survey = Survey { full_width, job_bytes: SEGMENT_BYTES_MAX, ..Survey::default() };
        let (mut from, now) = (SegmentId::default(), host.wall_clock());
        loop {
            let usages = manager.applied(|state| state.usages(from, USAGES_PER_STEP)).await;
            survey.segments += usages.len();
            // A job with an unreadable victim would copy the other victims again and again, and never pay.
            let readable = manager.applied(|state| {
                let has_losses = state.loss_summary().has_records();
                Vec::from_iter(usages.iter().filter(|it| !has_losses || state.loss(it.segment.id).is_none()))
            });
            for &usage in readable.await {
                survey.disk_bytes += disk_bytes(usage.segment);
                let need = least_disk_bytes(usage, full_width) / disk_bytes(usage.segment) as f64;
                if need <= NEED_MAX {
                    let victim = Victim { usage, need };
                    survey.garbage_bytes += victim.garbage_bytes();
                    survey.victims.push(victim);
                }
            }
            survey.victims.sort_by(|a, b| b.score(now).total_cmp(&a.score(now)));
            survey.victims.truncate(VICTIMS_KEPT_MAX);
            let Some(last) = usages.get(USAGES_PER_STEP - 1) else { break };
            from = last.segment.id.successor();
            host.sleep(PAUSE_BETWEEN_STEPS).await;
        }
        if survey.job(&BTreeSet::new(), |_| true).is_none() {
            (survey.victims, survey.garbage_bytes) = (Vec::new(), 0);
        }
        survey
    }

    pub fn is_barren(&self) -> bool {
        self.victims.is_empty()
    }

    /// The best victims that are `eligible`, are not `busy`, and whose live bytes fit in one segment that
    /// takes less room than they do. A victim with more pieces than one job can move goes alone, and takes several.
    pub fn job(&self, busy: &BTreeSet<SegmentId>, eligible: impl Fn(&Victim) -> bool) -> Option<Vec<Victim>> {
        let free = |victim: &&Victim| eligible(victim) && !busy.contains(&victim.usage.segment.id);
        let (mut job, mut live_bytes, mut taken, mut pays) = (Vec::new(), 0, 0, false);
        let mut pieces = 0;
        for victim in self.victims.iter().filter(free) {
            let pieces_with_it = pieces + victim.usage.live_pieces as usize;
            let with_it = live_bytes + victim.usage.live_bytes as usize;
            // A full disk lends a copy only what it has of the victims. Scraps lie on different disks, so a narrow copy of
            // a few fits nowhere, while a wide one of many asks each disk for less than it gets back.
            let bytes_max = match (pays, job.len()) {
                (false, _) => SEGMENT_BYTES_MAX,
                (true, 1) => self.job_bytes,
                (true, _) => self.job_bytes.max(2 * self.full_width * FRAGMENT_BYTES_MIN),
            };
            if with_it <= bytes_max
                && job.len() < VICTIMS_PER_JOB_MAX
                && (pieces_with_it <= PIECES_PER_RELOCATION_MAX || job.is_empty())
            {
                (live_bytes, pieces, taken) =
                    (with_it, pieces_with_it, taken + disk_bytes(victim.usage.segment));
                job.push(*victim);
                let copies = pieces.div_ceil(PIECES_PER_RELOCATION_MAX).max(1);
                let needed = copies as u64 * disk_bytes_for(live_bytes.div_ceil(copies), self.full_width);
                pays = (needed as f64) < taken as f64 * 0.97;
            }
        }
        pays.then_some(job)
    }

    /// The score down to which victims must be taken to win `bytes`, or 0 if all of them would not.
    pub fn score_to_win(&self, bytes: u64, busy: &BTreeSet<SegmentId>, now: Timestamp) -> f64 {
        let mut won = 0;
        let last = self.victims.iter().filter(|it| !busy.contains(&it.usage.segment.id)).find(|victim| {
            won += victim.garbage_bytes();
            won >= bytes
        });
        last.filter(|_| self.job(busy, |_| true).is_some()).map_or(0.0, |victim| victim.score(now))
    }

    /// A job that is worth doing even with room to spare. Old scraps take young ones along, for a wider stripe.
    pub fn easy_job(&self, busy: &BTreeSet<SegmentId>, now: Timestamp) -> Option<Vec<Victim>> {
        let has_old_scraps = self.victims.iter().any(|it| it.has_wasteful_shape() && it.is_settled(now));
        self.job(busy, |it| {
            has_old_scraps && it.has_wasteful_shape() || it.need <= EASY_NEED_MAX && it.is_settled(now)
        })
    }

    pub fn forget(&mut self, done: &[SegmentId]) {
        self.victims.retain(|victim| !done.contains(&victim.usage.segment.id));
    }
}

#[cfg(test)]
mod tests {
    use larkfs_base::{KIB, Layout, MIB};

    use super::*;

    fn survey(segments: &[(u16, usize, usize)]) -> Survey {
        let victim = |(counter, &(fragments, len, live)): (u64, &(u16, usize, usize))| {
            let (shard, group, admitted) = Default::default();
            let (id, layout) =
                (SegmentId { counter, ..Default::default() }, Layout::new((1 << fragments) - 1, 0));
            let segment = Segment { id, shard, group, layout: layout.unwrap(), len: len as u32 };
            Victim { usage: Usage { segment, live_bytes: live as u32, live_pieces: 1, admitted }, need: 0.5 }
        };
        Survey {
            victims: (0..).zip(segments).map(victim).collect(),
            full_width: 8,
            job_bytes: SEGMENT_BYTES_MAX,
            ..Survey::default()
        }
    }

    #[test]
    fn scraps_are_left_alone_until_there_are_enough_for_a_wider_stripe() {
        let scrap = (3, 20 * KIB, 20 * KIB);
        assert!(survey(&[scrap]).job(&BTreeSet::new(), |_| true).is_none());
        assert_eq!(survey(&[scrap; 30]).job(&BTreeSet::new(), |_| true).unwrap().len(), 30);
    }

    /// Found by the simulator: saves waited for seconds while the cleaner did nothing but a few scraps.
    #[test]
    fn scraps_that_win_next_to_nothing_do_not_set_the_score_that_others_must_match() {
        let mut survey = survey(&[(3, 20 * KIB, 100), (3, 20 * KIB, 100), (10, 8 * MIB, 4 * MIB)]);
        survey.victims[..2].iter_mut().for_each(|scrap| scrap.need = 0.01);
        let score = |bytes| survey.score_to_win(bytes as u64, &BTreeSet::new(), Timestamp::default());
        assert_eq!([KIB, 2 * MIB, 8 * MIB].map(score), [99.0, 1.0, 0.0]);
    }

    /// Found by the simulator: for four seconds the cleaner tried nothing but pairs of scraps, and none fitted.
    #[test]
    fn jobs_shrink_to_a_lone_victim_but_not_to_a_narrow_copy_of_scraps() {
        let job = |victim| {
            let survey = Survey { job_bytes: 0, ..survey(&[victim; 30]) };
            survey.job(&BTreeSet::new(), |_| true).unwrap().len()
        };
        assert_eq!([(10, MIB, 100 * KIB), (3, 30 * KIB, 30 * KIB)].map(job), [1, 30]);
    }

    #[test]
    fn a_job_passes_over_what_would_not_fit_in_one_segment() {
        let survey = survey(&[(10, 8 * MIB, 5 * MIB), (10, 8 * MIB, 4 * MIB), (10, 8 * MIB, 3 * MIB)]);
        let job = survey.job(&BTreeSet::new(), |_| true).unwrap();
        assert_eq!(job.iter().map(|it| it.usage.segment.id.counter).collect::<Vec<_>>(), [0, 2]);
    }
}
