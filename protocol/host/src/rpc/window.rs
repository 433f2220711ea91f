//! Keeping calls at their sender while their peer has enough of them.
//!
//! A call that waits here costs the peer nothing, while one that is refused, or sent again after a silence, costs it nearly as
//! much as one that it answers. So only so many are under way at once, and fewer after each that has failed or been late. They are shared out
//! as [the peer's memory](super::admission) is, so no subject or kind of call shuts out the others.

use std::cell::Cell;
use std::time::Duration;

use super::Method;
use super::admission::{Admission, Claim, Place};
use crate::Host;

/// Longer than an answer waits for a node that has died, and shorter than a call waits before it is [asked after](super::in_hand).
const LATE_AFTER: Duration = Duration::from_secs(3);
/// Each timely answer widens the window by one step, and each late one narrows it by a call.
const STEPS_PER_CALL: usize = 2;
/// The calls about one subject get half of the window.
const STEPS_MAX: usize = 768 * STEPS_PER_CALL;
const STEPS_MIN: usize = 12 * STEPS_PER_CALL;

pub struct Window {
    calls: Admission,
    steps: Cell<usize>,
}

impl Window {
    pub fn new(host: &Host) -> Window {
        Window { calls: Admission::of_own_calls(host, STEPS_MAX), steps: STEPS_MAX.into() }
    }

    /// The call may be under way until the result is dropped.
    pub async fn enter(&self, method: Method, claim: Claim) -> Place {
        self.calls.admit_own(method, Claim { bytes: STEPS_PER_CALL, ..claim }).place().await
    }

    pub fn note_answer(&self, took: Duration) {
        self.resize(if took < LATE_AFTER { self.steps.get() + 1 } else { self.steps.get() - STEPS_PER_CALL });
    }

    pub fn note_failure(&self) {
        self.resize(self.steps.get() * 3 / 4);
    }

    fn resize(&self, steps: usize) {
        self.steps.set(steps.clamp(STEPS_MIN, STEPS_MAX));
        self.calls.set_bound(self.steps.get());
    }
}
