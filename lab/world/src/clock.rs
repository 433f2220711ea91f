//! One computer's clocks, which start anywhere and may run fast or slow.

use std::time::Duration;

use larkfs_base::{Instant, Timestamp};

const MILLION: u128 = 1_000_000;
/// What the wall clock reads when a world begins.
const WALL_START_SECONDS: i64 = 1_800_000_000;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// A moment of world time, and what this clock read then.
    anchor: (Duration, Instant),
    ticks_per_million: u128,
    pub(crate) wall_error_seconds: i64,
}

impl Clock {
    pub(crate) fn new() -> Clock {
        Clock { anchor: (Duration::ZERO, Instant(0)), ticks_per_million: MILLION, wall_error_seconds: 0 }
    }

    pub(crate) fn set(&mut self, now: Duration, reading: Instant) {
        self.anchor = (now, reading);
    }

    pub(crate) fn set_drift(&mut self, now: Duration, parts_per_million: i32) {
        self.anchor = (now, self.read(now));
        self.ticks_per_million = MILLION.saturating_add_signed(parts_per_million.into()).max(1);
    }

    pub(crate) fn read(&self, now: Duration) -> Instant {
        let mut passed = (now - self.anchor.0).as_nanos();
        if self.ticks_per_million != MILLION {
            passed = passed * self.ticks_per_million / MILLION;
        }
        Instant(self.anchor.1.0 + passed as u64)
    }

    /// The first moment of world time at which this clock reads `deadline` or more.
    pub(crate) fn moment_of(&self, deadline: Instant) -> Duration {
        let nanos = ((deadline - self.anchor.1).as_nanos() * MILLION).div_ceil(self.ticks_per_million);
        self.anchor.0 + Duration::from_nanos(u64::try_from(nanos).unwrap_or(u64::MAX))
    }

    pub(crate) fn wall(&self, now: Duration) -> Timestamp {
        let seconds = WALL_START_SECONDS + now.as_secs() as i64 + self.wall_error_seconds;
        Timestamp { seconds, nanos: now.subsec_nanos() }
    }
}
