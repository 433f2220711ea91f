//! How hard to clean, which follows from how much room is left in the whole cluster.
//!
//! Garbage is cheapest to collect at the last moment, when most has gathered in the fewest segments. So the
//! cleaner does only what is nearly free until the disks are within a few percent of the users' limit.

use larkfs_host::Class;
use larkfs_map::View;

use larkfs_store::Purpose;
use serde::{Deserialize, Serialize};

/// Room for users, in thousandths of the capacity.
const SHORT_BELOW_PERMILLE: u64 = 30;
const DIRE_BELOW_PERMILLE: u64 = 15;
/// In a small cluster, a few segments are more than those shares.
const SEGMENTS_OF_SLACK_BYTES: u64 = 48 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pressure {
    /// Only segments that are mostly dead and no longer young, and only gently.
    Easy,
    /// The best segments in the cluster.
    Short,
    /// Writers are about to wait: more at once, and with a fair share of the links.
    Dire,
}

impl Pressure {
    pub fn now(view: &View) -> Pressure {
        let space = view.cluster_space();
        let room = space.usable_bytes.saturating_sub(space.used_bytes);
        let slack = SEGMENTS_OF_SLACK_BYTES.min(space.capacity_bytes / 8);
        let is_below = |permille| room < space.capacity_bytes / 1000 * permille + slack;
        // A stripe can leave out a sixth of its group, so writers may be stuck though the mean has room.
        if is_below(DIRE_BELOW_PERMILLE) || space.crowded_bytes > space.capacity_bytes / 6 {
            Pressure::Dire
        } else if is_below(SHORT_BELOW_PERMILLE) {
            Pressure::Short
        } else {
            Pressure::Easy
        }
    }

    pub fn class(self) -> Class {
        if self == Pressure::Dire { Class::Read } else { Class::Background }
    }

    pub fn jobs_per_shard_max(self) -> usize {
        match self {
            Pressure::Easy => 1,
            Pressure::Short => 4,
            Pressure::Dire => 24,
        }
    }
}

/// The data that one shard's jobs may have under way: a part of all that is free, reserve included.
pub fn copying_room_bytes(view: &View) -> usize {
    let space = view.cluster_space();
    (Purpose::Upkeep.limit_bytes(space).saturating_sub(space.used_bytes) / 4) as usize
}
