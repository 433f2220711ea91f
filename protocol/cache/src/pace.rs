//! What a reader has learned of its link, and the window and the patience that follow from it.

use std::time::Duration;

use larkfs_base::{Instant, MIB};

use crate::chunk::CHUNK_BYTES_MAX;

/// The window holds what the link carries in this long, beyond what covers the bare round trip.
const QUEUE_TIME: Duration = Duration::from_millis(8);
const ROUND_TRIP_MAX: Duration = Duration::from_millis(50);
const WINDOW_BYTES_MIN: usize = 3 * CHUNK_BYTES_MAX;
const WINDOW_BYTES_MAX: usize = 8 * MIB;
/// A rate is measured over at least this long and this much, so that one burst does not pass for it.
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(10);
const SAMPLE_BYTES_MIN: usize = 8 * CHUNK_BYTES_MAX;
const SAMPLES_PER_ERA: u32 = 64;
/// Assumed until a rate has been measured.
const CHUNK_TIME_AT_FIRST: Duration = Duration::from_millis(1);
const LATENCY_AT_FIRST: Duration = Duration::from_millis(25);
const PATIENCE_MIN: Duration = Duration::from_millis(20);
const PATIENCE_PER_LATENCY: u32 = 4;
/// Going round a late flight adds load, which must stay a small part of all when everything is slow.
const FLIGHTS_PER_HEDGE: u32 = 8;
const HEDGES_SAVED_MAX: u32 = 16;

pub struct Pace {
    /// The best seen in this era and in the one before, so that an old best is forgotten.
    eras: [Era; 2],
    sample_began: Instant,
    sample_bytes: usize,
    last_landing: Instant,
    latency: Duration,
    hedge_credit: u32,
}

#[derive(Clone, Copy)]
struct Era {
    samples: u32,
    bytes_per_second: f64,
    round_trip: Duration,
}

impl Era {
    const NEW: Era = Era { samples: 0, bytes_per_second: 0.0, round_trip: ROUND_TRIP_MAX };
}

impl Default for Pace {
    fn default() -> Pace {
        Pace {
            eras: [Era::NEW; 2],
            sample_began: Instant::default(),
            sample_bytes: 0,
            last_landing: Instant::default(),
            latency: LATENCY_AT_FIRST,
            hedge_credit: HEDGES_SAVED_MAX * FLIGHTS_PER_HEDGE,
        }
    }
}

impl Pace {
    pub fn landed(&mut self, bytes: usize, began: Instant, now: Instant) {
        self.latency = (self.latency * 15 + (now - began).min(self.patience())) / 16;
        self.hedge_credit = (self.hedge_credit + 1).min(HEDGES_SAVED_MAX * FLIGHTS_PER_HEDGE);
        self.eras[0].round_trip = self.eras[0].round_trip.min(now - began);

        if began - self.last_landing > SAMPLE_TIME_MIN {
            // The link has been idle, which says nothing of its rate.
            (self.sample_began, self.sample_bytes) = (began, 0);
        }
        self.last_landing = now;
        self.sample_bytes += bytes;
        let sample_time = now - self.sample_began;
        if sample_time >= SAMPLE_TIME_MIN && self.sample_bytes >= SAMPLE_BYTES_MIN {
            let era = &mut self.eras[0];
            era.bytes_per_second =
                era.bytes_per_second.max(self.sample_bytes as f64 / sample_time.as_secs_f64());
            era.samples += 1;
            if era.samples == SAMPLES_PER_ERA {
                self.eras = [Era::NEW, *era];
            }
            (self.sample_began, self.sample_bytes) = (now, 0);
        }
    }

    fn bytes_per_second(&self) -> Option<f64> {
        Some(self.eras[0].bytes_per_second.max(self.eras[1].bytes_per_second)).filter(|&rate| rate > 0.0)
    }

    pub fn window_bytes(&self) -> usize {
        let round_trip = self.eras[0].round_trip.min(self.eras[1].round_trip);
        let bytes = self.bytes_per_second().unwrap_or(0.0) * (round_trip + QUEUE_TIME).as_secs_f64();
        (bytes as usize).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }

    pub fn chunk_time(&self) -> Duration {
        let time = |rate| Duration::from_secs_f64(CHUNK_BYTES_MAX as f64 / rate);
        self.bytes_per_second().map_or(CHUNK_TIME_AT_FIRST, time)
    }

    /// How long a flight may take before it counts as late.
    pub fn patience(&self) -> Duration {
        PATIENCE_MIN.max(self.latency * PATIENCE_PER_LATENCY)
    }

    /// Uses up the right to go round one late flight, if that has been earned.
    pub fn may_hedge(&mut self) -> bool {
        self.hedge_credit.checked_sub(FLIGHTS_PER_HEDGE).map(|left| self.hedge_credit = left).is_some()
    }
}
