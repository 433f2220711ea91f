//! Leaving a fragment in the file for a while after its bytes have moved elsewhere.
//!
//! If disks are backed up one by one, bytes that move from a later one to an earlier one are in neither copy. No node can
//! see that it is being copied. So such a fragment leaves the index, but its cell and its range are not used again yet.
//!
//! This *remnant* cannot be read and counts as free room, so nothing ever relies on it or is refused for its sake. A store
//! that opens the file, or a copy of it, takes it for an ordinary fragment, which is swept unless a restored shard needs it.

use std::collections::VecDeque;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_map::Space;
use larkfs_stripe::Fragment;

use crate::Store;
use crate::index::{Claim, Index};

/// The longest round of backups that is covered.
const KEPT_TIME: Duration = Duration::from_secs(3600);
/// Of the room for users. After a restart the remnants count as used until they are swept, and must not fill the disk then.
const SHARE_PERCENT_MAX: u64 = 12;
const FILLED_PERCENT_MAX: u64 = 80;
/// Bounds their memory, and the steps that go through them.
const COUNT_MAX: usize = 32_768;

#[derive(Default)]
pub struct Remnants {
    /// Oldest first, each with the time at which it was left.
    all: VecDeque<(Instant, Fragment, Claim)>,
    bytes: u64,
}

impl Remnants {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = (Fragment, Claim)> {
        self.all.iter().map(|&(_, fragment, claim)| (fragment, claim))
    }

    /// Whether the oldest must go, on a disk that has this `space` without them.
    pub fn has_excess(&self, space: Space, now: Instant) -> bool {
        let share = |percent| space.usable_bytes / 100 * percent;
        self.all.front().is_some_and(|&(left_at, ..)| {
            now - left_at >= KEPT_TIME
                || self.all.len() > COUNT_MAX
                || self.bytes > share(SHARE_PERCENT_MAX)
                || self.bytes + space.used_bytes > share(FILLED_PERCENT_MAX)
        })
    }

    /// The caller must erase them.
    pub fn take_excess(&mut self, space: Space, now: Instant) -> Vec<Claim> {
        let mut excess = Vec::new();
        while self.has_excess(space, now)
            && let Some((.., claim)) = self.all.pop_front()
        {
            self.bytes -= claim.bytes;
            excess.push(claim);
        }
        excess
    }
}

impl Store {
    /// Like [`Store::delete`], for fragments whose bytes are now stored elsewhere. They are back if the node soon restarts.
    pub fn delete_moved(&self, fragments: &[Fragment]) {
        let now = self.0.view.host().now();
        for &fragment in fragments {
            let index: &mut Index = &mut self.0.index.borrow_mut();
            if let Some(claim) = index.remove(fragment) {
                index.remnants.all.push_back((now, fragment, claim));
                index.remnants.bytes += claim.bytes;
                self.0.room.note_freed(claim.bytes);
            }
        }
        self.report_space();
        self.give_back_freed_space();
    }
}
