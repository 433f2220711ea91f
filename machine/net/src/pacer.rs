//! Keeping the queue for this machine's link short, without knowing the link's speed.
//!
//! The queue below the sockets is first in, first out, and TCP would fill it: a save would get one
//! share among all flows, and every acknowledgement and request would wait behind it. The kernel
//! says how many of a socket's bytes are in that queue. Bulk bytes are written only while the sum
//! is under a target, so the real queue is ours, where [`Shares`](crate::shares::Shares) orders it.
//! A slow or dead peer's bytes are not in that sum, and so hold up nobody else.

use std::time::Duration;

/// How often a full queue is looked at again.
const PAUSE: Duration = Duration::from_millis(1);

const TARGET_BYTES_MIN: usize = 24 << 10;
const TARGET_BYTES_MAX: usize = 4 << 20;
const QUANTUM_BYTES_MIN: usize = 16 << 10;
/// Each write wakes the peer and is acknowledged, so a reader's chunk should leave whole.
const QUANTUM_BYTES_USUAL: usize = 66 << 10;
const QUANTUM_BYTES_MAX: usize = 252 << 10;
/// A full link that needs longer for one write gets shorter ones, since a commit cannot overtake them.
const PAUSES_PER_QUANTUM_MAX: u32 = 2;

pub(crate) struct Pacer {
    target_bytes: usize,
    /// Since the link last had room.
    pauses: u32,
    quantum_bytes: usize,
}

impl Pacer {
    pub(crate) fn new() -> Pacer {
        Pacer { target_bytes: TARGET_BYTES_MIN, pauses: 0, quantum_bytes: QUANTUM_BYTES_USUAL }
    }

    /// How much to write to one peer at a time.
    pub(crate) fn quantum_bytes(&self) -> usize {
        self.quantum_bytes
    }

    /// Whether the link has lately taken all that it was given.
    pub(crate) fn link_keeps_up(&self) -> bool {
        self.quantum_bytes == QUANTUM_BYTES_MAX
    }

    /// How long to leave a full link alone.
    pub(crate) fn pause(&self) -> Duration {
        PAUSE * self.pauses_at_once()
    }

    /// Only a slow link gets such short writes, and it has little to show after one pause.
    fn pauses_at_once(&self) -> u32 {
        if self.quantum_bytes < 2 * QUANTUM_BYTES_MIN { 2 } else { 1 }
    }

    /// How much may be written now, by a sender that has something to write.
    pub(crate) fn allowance_bytes(&mut self, at_link_bytes: usize) -> usize {
        let is_dry = at_link_bytes == 0;
        if self.pauses > 0 {
            self.adjust_target(is_dry);
        }
        if at_link_bytes >= self.target_bytes {
            self.pauses += self.pauses_at_once();
            return 0;
        }
        self.adjust_quantum(is_dry);
        self.pauses = 0;
        self.target_bytes - at_link_bytes
    }

    /// A link that ran dry during a pause needed a longer queue.
    fn adjust_target(&mut self, is_dry: bool) {
        let target = self.target_bytes;
        let target = if is_dry { target + target / 4 } else { target - target / 128 };
        self.target_bytes = target.clamp(TARGET_BYTES_MIN, TARGET_BYTES_MAX);
    }

    /// Large writes cost less, so they grow to the most while the link takes all that it is given.
    fn adjust_quantum(&mut self, is_dry: bool) {
        let quantum = self.quantum_bytes;
        let quantum = if self.pauses > PAUSES_PER_QUANTUM_MAX { quantum / 2 } else { quantum + quantum / 8 };
        self.quantum_bytes = if is_dry && self.pauses == 0 {
            quantum.clamp(QUANTUM_BYTES_USUAL, QUANTUM_BYTES_MAX)
        } else {
            quantum.clamp(
                QUANTUM_BYTES_MIN,
                (self.target_bytes / 4).clamp(QUANTUM_BYTES_USUAL, QUANTUM_BYTES_MAX),
            )
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds a link for ten seconds. Returns the share of it that was used, and its longest queue in the last.
    fn feed(bytes_per_pause: usize) -> (f64, Duration) {
        let (mut pacer, mut queue, mut carried, mut longest) = (Pacer::new(), 0, 0, 0);
        let mut next_look = Duration::ZERO;
        for pause in 0..10_000 {
            if PAUSE * pause >= next_look {
                while pacer.allowance_bytes(queue) > 0 {
                    queue += pacer.quantum_bytes();
                }
                next_look += pacer.pause();
            }
            longest = if pause < 9000 { 0 } else { longest.max(queue) };
            carried += queue.min(bytes_per_pause);
            queue = queue.saturating_sub(bytes_per_pause);
        }
        (
            carried as f64 / (10_000 * bytes_per_pause) as f64,
            PAUSE.mul_f64(longest as f64 / bytes_per_pause as f64),
        )
    }

    #[test]
    fn a_link_of_any_speed_is_kept_full_with_a_short_queue() {
        for (mbit_s, queue_ms_max) in [(20, 20), (100, 5), (1000, 3), (10_000, 2)] {
            let (used, queue) = feed(mbit_s * 125);
            assert!(used > 0.98 && queue.as_millis() <= queue_ms_max, "{mbit_s} Mbit/s: {used}, {queue:?}");
        }
    }
}
