//! How fast a reader's link is, however busy the processors are.
//!
//! The rate at which a reader gets its bytes is often set by processors, and chunks that followed it would be smallest just
//! when messages are dearest. But no bytes come faster than the link, and even on a full machine a few flights in a row
//! sometimes meet no wait. So the quickest such run is taken for the link's speed.

use std::collections::VecDeque;

use larkfs_base::{Instant, KIB};

/// What a shaper may let through at once, at any speed.
const BURST_BYTES: usize = 128 * KIB;
const LANDINGS_KEPT: usize = 16;

#[derive(Default)]
pub struct LinkSpeed {
    /// When each of the latest flights to land had left, in rising order, and its bytes.
    landings: VecDeque<(Instant, usize)>,
    bytes_per_second: f64,
}

impl LinkSpeed {
    pub fn landed(&mut self, bytes: usize, began: Instant, now: Instant) {
        self.landings.insert(self.landings.partition_point(|it| it.0 <= began), (began, bytes));
        if self.landings.len() > LANDINGS_KEPT {
            self.landings.pop_front();
        }
        let mut run_bytes = 0;
        for &(began, bytes) in self.landings.iter().rev() {
            run_bytes += bytes;
            if began < now {
                let rate = run_bytes.saturating_sub(BURST_BYTES) as f64 / (now - began).as_secs_f64();
                self.bytes_per_second = self.bytes_per_second.max(rate);
            }
        }
    }

    /// The link is at least this fast. It is zero until something has landed.
    pub fn bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Six flights leave together, and then wait for a processor for `stall` before the link carries them.
    fn round(speed: &mut LinkSpeed, began: Instant, stall: Duration, bytes_per_second: f64) {
        for flights in 1..=6 {
            let shaped_bytes = (flights * 64 * KIB).saturating_sub(BURST_BYTES);
            let on_the_wire = Duration::from_secs_f64(shaped_bytes as f64 / bytes_per_second);
            speed.landed(64 * KIB, began, began + stall + on_the_wire);
        }
    }

    #[test]
    fn one_lucky_round_shows_the_link_and_no_burst_passes_for_it() {
        for link in [12.5e6, 125e6, 1250e6] {
            let mut speed = LinkSpeed::default();
            for second in 0..20 {
                let stall = Duration::from_micros(if second == 10 { 10 } else { 50_000 });
                round(&mut speed, Instant::default() + Duration::from_secs(second), stall, link);
            }
            assert!((0.9 * link..=link).contains(&speed.bytes_per_second()), "{link}");
        }
    }
}
