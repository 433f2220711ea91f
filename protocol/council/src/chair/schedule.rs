//! Scheduled snapshots: when they are taken, which are kept, and how they make way for saves.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Epoch, Instant, MIB, lease_times};
use larkfs_map::{Catalog, CatalogHead, Edit, Report, Retention, Snapshot, Tier};
use rand::Rng;

use super::Chair;

const ROUND_PAUSE: Duration = Duration::from_millis(250);
const TIERS_MAX: usize = 8;
/// Of what users may fill. With less than this free, the oldest snapshots go. The cleaner is pressed only below 3%.
const CROWDED_FREE_PERCENT: u64 = 10;
/// With less than this, all go at once.
const DIRE_FREE_PERCENT: u64 = 5;
/// With less than this, so do they if a repair lacks room. With more, the cause is one machine's full disk,
/// which must not cost everybody's history.
const SHORTAGE_FREE_PERCENT: u64 = 25;
/// In a small cluster, a few segments are more than those shares.
const SLACK_BYTES: u64 = 48 * MIB as u64;

#[derive(PartialEq)]
enum Room {
    Ample,
    Crowded,
    Dire,
}

/// Drops twice as many snapshots each time that the last ones have not made room enough.
#[derive(Default)]
struct Retreat {
    last: Option<(Instant, usize)>,
}

impl Retreat {
    fn count_to_drop(&mut self, room: &Room, is_trimming: bool, now: Instant) -> usize {
        let count = match (room, self.last) {
            (Room::Dire, _) => return usize::MAX,
            (Room::Crowded, Some((at, _))) if is_trimming || now - at < 2 * lease_times::NEWS_TIME => {
                return 0;
            }
            (Room::Crowded, last) => last.map_or(1, |(_, count)| count.saturating_mul(2)),
            (Room::Ample, _) => 0,
        };
        self.last = (count > 0).then_some((now, count));
        count
    }
}

impl Chair {
    pub(super) async fn follow_schedule(self: Rc<Self>) {
        let (host, view) = (self.local.host(), &self.local.view);
        let (mut retreat, mut counted_from) = (Retreat::default(), host.now());
        // Only the wall clock can tell a new chair how long ago the last one took a snapshot.
        let newest =
            view.map().catalog.snapshots.values().rfind(|it| beat_of(it).is_some()).map(|it| it.taken);
        let age = newest.map_or(0, |taken| host.wall_clock().seconds.saturating_sub(taken.seconds));
        let mut head_start = Duration::from_secs(age.clamp(0, u32::MAX.into()) as u64);
        loop {
            host.sleep(ROUND_PAUSE).await;
            let (room, now) = (self.room_for_history(), host.now());
            let count = retreat.count_to_drop(&room, view.cluster_history().shards_trimming > 0, now);
            let has_dropped = self.drop_oldest(count);
            let interval = view.map().catalog.schedule().first().map(|it| u64::from(it.interval_seconds));
            let due = interval.filter(|&it| (now - counted_from + head_start).as_secs() >= it);
            if let Some(interval) = due {
                (counted_from, head_start) = (now, Duration::ZERO);
                self.beat(interval, room == Room::Ample);
            }
            if has_dropped || due.is_some() {
                self.commit().await;
            }
            if has_dropped {
                self.news.notify();
            }
        }
    }

    fn beat(&self, interval_seconds: u64, has_room: bool) {
        let draft = &mut *self.draft.borrow_mut();
        let mut head = draft.map().catalog.head.clone();
        head.beat = head.beat.saturating_add(interval_seconds);
        head.crowded_at = if has_room { head.crowded_at } else { Some(head.beat) };
        let retention = Retention::Scheduled(head.beat);
        draft.edit(Edit::Catalog(head));
        if has_room {
            self.take_snapshot(draft, None, retention, self.local.host().random(|random| random.random()));
        }
    }

    /// Returns whether there were any.
    fn drop_oldest(&self, count: usize) -> bool {
        let draft = &mut *self.draft.borrow_mut();
        let Catalog { head, snapshots } = &draft.map().catalog;
        let unpinned = snapshots.iter().filter(|(_, it)| it.retention != Retention::Pinned);
        let mut edits = Vec::from_iter(unpinned.take(count).map(|(&epoch, _)| Edit::Snapshot(epoch, None)));
        if edits.is_empty() {
            return false;
        }
        tracing::warn!(count = edits.len(), "dropping the oldest snapshots, because the disks are crowded");
        edits.push(Edit::Catalog(CatalogHead { crowded_at: Some(head.beat), ..head.clone() }));
        edits.into_iter().for_each(|edit| draft.edit(edit));
        true
    }

    fn room_for_history(&self) -> Room {
        let (view, map) = (&self.local.view, self.local.view.map());
        let (space, reports) = (view.cluster_space(), self.local.seat.reports());
        let mut of_those_up = reports.iter().filter(|&(&node, _)| map.is_up(node)).map(|(_, it)| it.report);
        let free_bytes = space.fillable_bytes().saturating_sub(view.cluster_live_bytes());
        let slack_bytes = SLACK_BYTES.min(space.fillable_bytes() / 16);
        let is_below = |percent| free_bytes < space.fillable_bytes() / 100 * percent + slack_bytes;
        // A shard's old records lie on a few disks, which they can fill however empty the rest are.
        let lacks_room = |it: Report| {
            it.shards_without_room > 0 || it.repair_lacks_room && is_below(SHORTAGE_FREE_PERCENT)
        };
        if is_below(DIRE_FREE_PERCENT) || of_those_up.any(lacks_room) {
            Room::Dire
        } else if is_below(CROWDED_FREE_PERCENT) {
            Room::Crowded
        } else {
            Room::Ample
        }
    }
}

fn beat_of(snapshot: &Snapshot) -> Option<u64> {
    if let Retention::Scheduled(beat) = snapshot.retention { Some(beat) } else { None }
}

/// The snapshots whose time is up. Each tier keeps the first snapshot of each of its last intervals. While the schedule is
/// off, it drops nothing.
pub fn surplus(catalog: &Catalog) -> Vec<Epoch> {
    let scheduled = || catalog.snapshots.iter().rev().filter_map(|(&epoch, it)| Some((beat_of(it)?, epoch)));
    let kept_by = |tier: &Tier| {
        let interval = u64::from(tier.interval_seconds.max(1));
        let firsts = BTreeMap::from_iter(scheduled().map(|(beat, epoch)| (beat / interval, epoch)));
        firsts.into_values().rev().take(tier.keep.into())
    };
    let kept = BTreeSet::from_iter(catalog.schedule().iter().flat_map(kept_by));
    let thinned = scheduled().map(|(_, epoch)| epoch).filter(|it| !kept.is_empty() && !kept.contains(it));
    let undos = catalog.snapshots.iter().rev().filter(|(_, it)| it.retention == Retention::Undo);
    thinned.chain(undos.skip(Catalog::UNDO_MAX).map(|(&epoch, _)| epoch)).collect()
}

pub fn checked(mut tiers: Vec<Tier>) -> Result<Vec<Tier>, String> {
    tiers.sort();
    if tiers.len() > TIERS_MAX {
        Err(format!("a schedule may have at most {TIERS_MAX} parts"))
    } else if tiers.iter().any(|it| it.interval_seconds == 0 || it.keep == 0) {
        Err("each part of a schedule must keep at least one snapshot, at least a second apart".into())
    } else if tiers.iter().map(|it| usize::from(it.keep)).sum::<usize>() > Catalog::SCHEDULED_MAX {
        Err(format!("a schedule may keep at most {} snapshots", Catalog::SCHEDULED_MAX))
    } else {
        Ok(tiers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minutes_thin_out_to_hours_and_pinned_snapshots_stay() {
        let mut catalog = Catalog::default();
        let tiers = [(60, 3), (3600, 2)].map(|(interval_seconds, keep)| Tier { interval_seconds, keep });
        catalog.head.schedule = Some(tiers.into());
        for minute in 1..=200 {
            let retention = if minute == 7 { Retention::Pinned } else { Retention::Scheduled(minute * 60) };
            let snapshot = Snapshot { name: String::new(), taken: Default::default(), retention, tag: 0 };
            catalog.snapshots.insert(Epoch(minute), snapshot);
            surplus(&catalog).iter().for_each(|epoch| drop(catalog.snapshots.remove(epoch)));
        }
        assert_eq!(Vec::from_iter(catalog.snapshots.keys().map(|it| it.0)), [7, 120, 180, 198, 199, 200]);
        catalog.head.schedule = Some(Vec::new());
        assert_eq!(surplus(&catalog), []);
    }
}
