//! How full the disks are at this moment, by the answers to this node's latest puts.
//!
//! The council's sum is a second or two old, and many writers can fill small disks in less than that.

use std::cell::Cell;

use larkfs_base::{Instant, lease_times};
use larkfs_map::Space;

/// What is left of the earlier answers with each new one. They fade within about a stripe.
const FADING: f64 = 0.85;

#[derive(Default)]
pub(crate) struct Glimpse(Cell<Option<Sums>>);

#[derive(Clone, Copy, Default)]
struct Sums {
    heard_at: Instant,
    used_bytes: f64,
    open_bytes: f64,
    room_bytes: f64,
}

impl Glimpse {
    /// `room_bytes` is all that the store would still take from users.
    pub fn note(&self, now: Instant, space: Space, room_bytes: u64) {
        let earlier = self.sums(now).unwrap_or_default();
        self.0.set(Some(Sums {
            heard_at: now,
            used_bytes: earlier.used_bytes * FADING + space.used_bytes as f64,
            open_bytes: earlier.open_bytes * FADING + space.open_bytes() as f64,
            room_bytes: earlier.room_bytes * FADING + room_bytes as f64,
        }));
    }

    /// The share of the users' room that is taken, garbage included. `None` once the council's sum is as new.
    pub fn fill(&self, now: Instant) -> Option<f64> {
        self.sums(now).map(|it| it.used_bytes / it.open_bytes.max(1.0))
    }

    /// What the stores would still take, with their reserves, as a share of the users' room. Likewise.
    pub fn room(&self, now: Instant) -> Option<f64> {
        self.sums(now).map(|it| it.room_bytes / it.open_bytes.max(1.0))
    }

    fn sums(&self, now: Instant) -> Option<Sums> {
        self.0.get().filter(|it| now - it.heard_at < 2 * lease_times::NEWS_TIME)
    }
}
