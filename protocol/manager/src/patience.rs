//! How long a transaction may keep others waiting, and which of two that meet gives way.
//!
//! An intent holds up every look at what it would change, and that may be the root directory. So a transaction that has
//! one waits only briefly for its next step. Then it lets go of its intents, waits for that step with nothing held, and
//! starts again.
//!
//! Two transactions may each have an intent that the other needs. The younger then starts again almost at once, while
//! the older waits. A change keeps its age through all its attempts, so each becomes the oldest in the end.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::{ShardId, Timestamp};

/// With the abort that follows, this is within the half second for which a fault may delay a bystander.
const STEP_TIME_MIN: Duration = Duration::from_millis(200);
/// A step may take this many times as long as the transaction's first, which shows how slow disks and links are.
const FIRST_STEPS_PER_STEP: u32 = 3;
/// A first step that took longer has probably waited for a fault, and shows nothing about the others.
const FIRST_STEP_TIME_MAX: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 10;

const YOUNGER_WAIT_MAX: Duration = Duration::from_millis(50);
/// Less than a caller waits for a manager's answer, so that its copies of a request do not pile up.
const OLDER_WAIT_MAX: Duration = Duration::from_secs(2);

/// Of one change, through all its attempts.
#[derive(Default)]
pub(crate) struct Patience {
    doublings: Cell<u32>,
}

impl Patience {
    pub fn step_time(&self, first_step: Duration) -> Duration {
        let measured = if first_step <= FIRST_STEP_TIME_MAX { first_step } else { Duration::ZERO };
        (STEP_TIME_MIN + measured * FIRST_STEPS_PER_STEP) * (1 << self.doublings.get())
    }

    /// The next attempt waits twice as long, so that a step that is always slow gets its time in the end.
    pub fn note_run_out(&self) {
        self.doublings.update(|doublings| DOUBLINGS_MAX.min(doublings + 1));
    }
}

/// When a change was first sent, and the shard that it was sent to. The lesser is the older. Two changes that one shard
/// coordinates visit the others in the same order, so they need not be told apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seniority(pub Timestamp, pub ShardId);

impl Seniority {
    /// How long the change waits for the intents of `others` before it starts again.
    pub fn wait_max(self, mut others: impl Iterator<Item = Seniority>) -> Duration {
        if others.all(|other| self < other) { OLDER_WAIT_MAX } else { YOUNGER_WAIT_MAX }
    }
}
