//! Telling a guard that has fallen silent from one that is only slow.
//!
//! Other nodes wait for whatever this node's guard has been ordered to do, and nobody else would drop its pages at a
//! lapse. So a silent guard is killed and replaced. Silence is counted in the node's own looks, and not by the clock,
//! since the whole machine may have stood still.

use std::time::Duration;

use crate::caller::{Activity, activity};

pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// A guard that sleeps or is stopped has nothing to wait for.
const RESTING_LOOKS_MAX: u32 = 4;
/// One that is blocked may be waiting for its disk.
const BLOCKED_LOOKS_MAX: u32 = 20;

/// The looks at which a guard has not answered, in a row.
#[derive(Default)]
pub(super) struct Pulse {
    resting: u32,
    blocked: u32,
}

impl Pulse {
    /// Returns whether the guard must be replaced.
    pub fn look(&mut self, guard: u32, has_answered: bool) -> bool {
        match (!has_answered).then(|| activity(guard)) {
            None => *self = Pulse::default(),
            Some(Activity::Resting) => self.resting += 1,
            Some(Activity::Blocked) => self.blocked += 1,
            // Another would get no core either.
            Some(Activity::Runnable { .. }) => {}
        }
        self.resting >= RESTING_LOOKS_MAX || self.blocked >= BLOCKED_LOOKS_MAX
    }
}
