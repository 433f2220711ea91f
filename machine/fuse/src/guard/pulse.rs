//! Telling a guard that has fallen silent from one that is only slow.
//!
//! Other nodes wait for whatever this node's guard has been ordered to do, and nobody else would drop its pages at a
//! lapse. So a silent guard is killed and replaced. Silence is counted in the node's own looks, and not by the clock,
//! since the whole machine may have stood still.

use std::time::Duration;

use crate::caller::{Activity, activity, siblings};

pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// A guard that sleeps or is stopped has nothing to wait for.
const RESTING_LOOKS_MAX: u32 = 4;
/// One that is blocked may be waiting for its disk. One that has a thread at work may be waiting for that thread's lock.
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
        let is_runnable = |thread| matches!(activity(thread), Activity::Runnable { .. });
        match (!has_answered).then(|| activity(guard)) {
            None => *self = Pulse::default(),
            Some(Activity::Resting) if siblings(guard).into_iter().any(is_runnable) => self.blocked += 1,
            Some(Activity::Resting) => self.resting += 1,
            Some(Activity::Blocked) => self.blocked += 1,
            // Another would get no core either.
            Some(Activity::Runnable { .. }) => {}
        }
        self.resting >= RESTING_LOOKS_MAX || self.blocked >= BLOCKED_LOOKS_MAX
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    /// The thread that looks is the one at work.
    #[test]
    fn a_guard_that_waits_for_a_busy_thread_of_its_own_is_given_longer() {
        let (tell, told) = mpsc::channel();
        thread::spawn(move || {
            tell.send(rustix::thread::gettid().as_raw_pid() as u32).unwrap();
            thread::sleep(Duration::MAX);
        });
        let (sleeper, mut pulse, mut looks) = (told.recv().unwrap(), Pulse::default(), 1);
        while !matches!(activity(sleeper), Activity::Resting) {
            thread::yield_now();
        }
        while !pulse.look(sleeper, false) {
            looks += 1;
        }
        assert!(looks >= BLOCKED_LOOKS_MAX, "it was replaced after {looks} looks");
    }
}
