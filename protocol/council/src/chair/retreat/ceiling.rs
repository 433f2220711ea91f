//! Stores of level 8 keep no room for the history. So that deleting makes room there, what the history gains on full disks is a
//! surplus. Pins, backups and restores only move bytes between its pinned and its unpinned part, and are no gain.

use std::time::Duration;

use larkfs_base::Instant;
use larkfs_map::HistorySpace;

/// A lower figure that has not lasted so long may lack a shard that is changing hands.
const DIP_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Ceiling {
    /// The least that the whole history has had since the disks filled.
    least_bytes: Option<u64>,
    lower_since: Option<Instant>,
}

impl Ceiling {
    /// Returns the most that the reserve may be. `in_force` may be an earlier chair's.
    pub fn on_full_disks(&mut self, history: HistorySpace, in_force: Option<u64>, now: Instant) -> u64 {
        let HistorySpace { scheduled_bytes, pinned_bytes, .. } = history;
        let bytes = scheduled_bytes.saturating_add(pinned_bytes);
        let first_bytes = in_force.map_or(bytes, |it| it.saturating_add(pinned_bytes));
        let least_bytes = self.least_bytes.get_or_insert(first_bytes);
        self.lower_since = (bytes < *least_bytes).then(|| self.lower_since.unwrap_or(now));
        if self.lower_since.take_if(|since| now - *since >= DIP_TIME).is_some() {
            *least_bytes = bytes;
        }
        least_bytes.saturating_sub(pinned_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_deletion_is_a_surplus() {
        let mut ceiling = Ceiling::default();
        // Filled, pinned, unpinned, a dip and its end, a deletion, a drop that lasts, and another deletion.
        let heard = [
            (0, 4, 0),
            (1, 0, 4),
            (9, 4, 0),
            (10, 1, 0),
            (11, 4, 0),
            (12, 7, 0),
            (13, 2, 0),
            (17, 2, 0),
            (18, 3, 0),
        ];
        let surpluses = heard.map(|(seconds, scheduled_bytes, pinned_bytes)| {
            let history = HistorySpace { scheduled_bytes, pinned_bytes, ..HistorySpace::default() };
            let now = Instant::default() + Duration::from_secs(seconds);
            scheduled_bytes.saturating_sub(ceiling.on_full_disks(history, None, now))
        });
        assert_eq!(surpluses, [0, 0, 0, 0, 0, 3, 0, 0, 1]);
    }
}
