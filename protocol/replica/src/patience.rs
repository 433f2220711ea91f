//! How long to wait for a peer that answers probes, but whose mail is late.
//!
//! Elections travel as urgent datagrams, and ordinary mail over connections. On overloaded machines the first can starve
//! the second. With a fixed limit each new leader would then be given up in its turn, and the elections would keep the
//! overload going. So a node whose patience runs out again and again doubles it, until it has been calm for a while.

use std::cell::Cell;
use std::time::Duration;

use larkfs_base::Instant;

/// Such a peer is most likely busy with a crowd of clients, which would only follow its successor.
const PATIENCE_MIN: Duration = Duration::from_secs(3);
const DOUBLINGS_MAX: u32 = 3;
/// Longer than the greatest patience.
const CALM_TIME: Duration = Duration::from_secs(40);

/// Shared by all of a node's groups.
#[derive(Default)]
pub struct Patience {
    /// How many times in a row it has run out, and when it last did.
    ran_out: Cell<(u32, Instant)>,
    /// When an answer last came that the least patience would not have waited for.
    needed_at: Cell<Instant>,
}

impl Patience {
    /// It does not grow the first time, since one bad peer explains that.
    pub fn time(&self, now: Instant) -> Duration {
        PATIENCE_MIN * (1 << self.times_run_out(now).saturating_sub(1).min(DOUBLINGS_MAX))
    }

    /// Waits that overlap count once, because one peer takes part in many groups.
    pub fn note_run_out(&self, now: Instant) {
        let times = self.times_run_out(now);
        if times == 0 || now - self.ran_out.get().1 >= PATIENCE_MIN {
            self.ran_out.set((times.saturating_add(1), now));
        }
    }

    /// It is not calm while answers are still late, even if they are now waited for.
    pub fn note_answer(&self, took: Duration, now: Instant) {
        if took >= PATIENCE_MIN && self.times_run_out(now) > 0 {
            self.needed_at.set(now);
        }
    }

    fn times_run_out(&self, now: Instant) -> u32 {
        let (times, last) = self.ran_out.get();
        if now - last.max(self.needed_at.get()) < CALM_TIME { times } else { 0 }
    }
}
