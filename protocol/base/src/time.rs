//! Two kinds of time. Neither reads a clock: values are passed in.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Nanoseconds on one node's own clock, which never goes back and which counts suspend.
/// It means nothing to another node, or after a restart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Wall-clock time, for people to read. It may jump, so no promise depends on it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanos: u32,
}

impl Timestamp {
    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Timestamp) -> Duration {
        self.since_1970().saturating_sub(earlier.since_1970())
    }

    /// It goes back no further than 1970.
    pub fn earlier_by(self, duration: Duration) -> Timestamp {
        Timestamp::after_1970(self.since_1970().saturating_sub(duration))
    }

    pub fn later_by(self, duration: Duration) -> Timestamp {
        Timestamp::after_1970(self.since_1970().saturating_add(duration))
    }

    fn after_1970(time: Duration) -> Timestamp {
        Timestamp { seconds: time.as_secs().try_into().unwrap_or(i64::MAX), nanos: time.subsec_nanos() }
    }

    fn since_1970(self) -> Duration {
        Duration::new(self.seconds.try_into().unwrap_or(0), self.nanos)
    }
}
