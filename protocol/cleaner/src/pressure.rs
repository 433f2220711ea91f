//! How hard to clean, which follows from how much room is left in the whole cluster.
//!
//! Garbage is cheapest to collect at the last moment, when most has gathered in the fewest segments. So the
//! cleaner does only what is nearly free until the disks are within a few percent of the users' limit. From
//! there its effort rises smoothly, and the room settles where it just keeps up with the writers.

use larkfs_host::Class;
use larkfs_map::View;
use larkfs_store::room_for_upkeep;

/// Room for users, in thousandths of the capacity, at which the pressure begins and at which it is whole.
const BEGINS_AT_PERMILLE: u64 = 30;
const WHOLE_AT_PERMILLE: u64 = 5;
/// In a small cluster, a few segments are more than those shares.
const SEGMENTS_OF_SLACK_BYTES: u64 = 48 << 20;
const DIRE_FROM: f64 = 0.75;
const EASY_JOBS_PER_NODE: f64 = 1.0 / 16.0;

/// From 0, with room to spare, to 1, when writers are about to wait.
#[derive(Debug, Clone, Copy)]
pub struct Pressure(f64);

impl Pressure {
    pub fn now(view: &View) -> Pressure {
        let space = view.cluster_space();
        // A stripe can leave out a sixth of its group, so writers may be stuck though the mean has room.
        if space.crowded_bytes > space.capacity_bytes / 6 { Pressure(1.0) } else { Pressure::of_room(view) }
    }

    /// By the room that is left in all, wherever it is.
    pub fn of_room(view: &View) -> Pressure {
        let space = view.cluster_space();
        let room = space.fillable_bytes().saturating_sub(space.used_bytes);
        let capacity_bytes = space.capacity_bytes.saturating_sub(space.stranded_bytes);
        let slack = SEGMENTS_OF_SLACK_BYTES.min(capacity_bytes / 8);
        let [begins, whole] =
            [BEGINS_AT_PERMILLE, WHOLE_AT_PERMILLE].map(|it| capacity_bytes / 1000 * it + slack);
        Pressure((begins.saturating_sub(room) as f64 / (begins - whole).max(1) as f64).min(1.0))
    }

    /// Only segments that are mostly dead and no longer young are worth copying.
    pub fn is_easy(self) -> bool {
        self.0 == 0.0
    }

    /// The cleaner stops yielding to readers.
    pub fn is_dire(self) -> bool {
        self.0 >= DIRE_FROM
    }

    pub fn class(self) -> Class {
        if self.is_dire() { Class::Read } else { Class::Background }
    }

    /// How many jobs the cluster should have under way for each of its nodes, on average.
    pub fn jobs_per_node(self) -> f64 {
        EASY_JOBS_PER_NODE + (1.0 - EASY_JOBS_PER_NODE) * self.0 * self.0 * self.0
    }
}

/// The data that one shard's jobs may have under way: a part of all that is free, reserve included.
pub fn copying_room_bytes(view: &View) -> usize {
    let space = view.cluster_space();
    let with_its_reserve =
        space.stranded_bytes as f64 * space.capacity_bytes as f64 / space.usable_bytes.max(1) as f64;
    (room_for_upkeep(space).saturating_sub(with_its_reserve as u64) / 4) as usize
}
