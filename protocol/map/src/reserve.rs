//! The history's reserve: a share of the disks that users cannot fill, whether or not the history takes it yet.
//!
//! A deleted file moves into the history. Since the room for it is there already, a deletion on full disks makes room for
//! saves without the loss of a snapshot. See journal/history-reserve.md.

use std::time::Duration;

use larkfs_base::{Instant, Level};

use crate::{HistorySpace, View};

/// By then the reports show what has followed from the end of a hold or from a drop, also on busy machines.
const RECOUNT_TIME: Duration = Duration::from_secs(10);

/// How much history no operator has pinned. The shards count what a restore holds as pinned, but that is still in the reserve.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unpinned {
    /// `None` until the first figures have been heard.
    bytes: Option<u64>,
    held_at: Option<Instant>,
    shrunk_at: Option<Instant>,
}

impl Unpinned {
    pub fn hearing(self, history: HistorySpace, is_any_held: bool, now: Instant) -> Unpinned {
        let held_at = is_any_held.then_some(now).or(self.held_at.filter(|&at| now - at < RECOUNT_TIME));
        let all_bytes = history.scheduled_bytes.saturating_add(history.pinned_bytes);
        let bytes = match held_at {
            Some(_) => self.bytes.unwrap_or(all_bytes).clamp(history.scheduled_bytes, all_bytes),
            None => history.scheduled_bytes,
        };
        let shrunk_at = self.bytes.is_some_and(|before| bytes < before).then_some(now).or(self.shrunk_at);
        Unpinned { bytes: Some(bytes), held_at, shrunk_at }
    }

    fn is_in_flux(self, now: Instant) -> bool {
        self.held_at.max(self.shrunk_at).is_some_and(|at| now - at < RECOUNT_TIME)
    }
}

impl View {
    /// No snapshot is dropped for a save while the unpinned history is within this. Stores that are down have their share too.
    pub fn history_reserve_bytes(&self) -> u64 {
        let (map, space) = (self.map(), self.cluster_space());
        let percent = if map.allows(Level(8)) { map.catalog.reserve_percent() } else { 0 };
        let all_per_up = match larkfs_base::planted("reboots-shrink-the-reserve") {
            true => 1.0,
            false => (self.totals().configured_bytes / space.configured_bytes.max(1) as f64).max(1.0),
        };
        let bytes = ((space.unstranded_bytes() / 100 * u64::from(percent)) as f64 * all_per_up) as u64;
        bytes.min(map.catalog.head.reserve_bytes_max.filter(|_| !map.allows(Level(9))).unwrap_or(u64::MAX))
    }

    pub fn surplus_history_bytes(&self) -> u64 {
        self.cluster_history().scheduled_bytes.saturating_sub(self.history_reserve_bytes())
    }

    /// Whether room may be on its way out of the history, and in no report. What a restore has held is counted as pinned
    /// for a while yet, and what has been dropped leaves the shards' figures before it leaves the disks.
    pub fn is_history_in_flux(&self) -> bool {
        !self.map().catalog.head.held.is_empty() || self.unpinned().is_in_flux(self.host().now())
    }

    /// The share of the disks that users cannot count on. An older store would not keep its part empty.
    pub fn set_aside_share(&self) -> f64 {
        let map = self.map();
        if map.allows(Level(9)) { f64::from(map.catalog.reserve_percent()) / 100.0 } else { 0.0 }
    }

    /// The part of that share which the history has not taken, and which each store keeps empty.
    pub fn withheld_share(&self) -> f64 {
        let taken = self.unpinned().bytes.unwrap_or(0) as f64 / self.history_reserve_bytes().max(1) as f64;
        match larkfs_base::planted("saves-take-the-empty-reserve") {
            true => 0.0,
            false => self.set_aside_share() * (1.0 - taken).max(0.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_restore_holds_stays_in_the_reserve_and_what_is_pinned_leaves_it() {
        let mut unpinned = Unpinned::default();
        let heard =
            [(0, 30, 9, false), (1, 0, 39, true), (2, 0, 39, false), (3, 30, 9, false), (19, 0, 39, false)];
        let counted = heard.map(|(seconds, scheduled_bytes, pinned_bytes, is_any_held)| {
            let history = HistorySpace { scheduled_bytes, pinned_bytes, ..HistorySpace::default() };
            unpinned =
                unpinned.hearing(history, is_any_held, Instant::default() + Duration::from_secs(seconds));
            unpinned.bytes.unwrap()
        });
        assert_eq!(counted, [30, 30, 30, 30, 0]);
    }
}
