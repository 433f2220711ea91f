//! Keeping the queue for this machine's link short, without knowing the link's speed.
//!
//! The queue below the sockets is first in, first out, and TCP would fill it: a save would get one
//! share among all flows, and every acknowledgement and request would wait behind it. The kernel
//! says how many of a socket's bytes are in that queue. Bulk bytes are written only while the sum
//! is under a target, so the real queue is ours, where [`Shares`](crate::shares::Shares) orders it.
//! A slow or dead peer's bytes are not in that sum, and so hold up nobody else.

use std::time::Duration;

/// How often a full queue is looked at again.
pub(crate) const PAUSE: Duration = Duration::from_millis(1);

const TARGET_BYTES_MIN: usize = 24 << 10;
const TARGET_BYTES_MAX: usize = 4 << 20;
const QUANTUM_BYTES_MIN: usize = 16 << 10;
const QUANTUM_BYTES_MAX: usize = 252 << 10;

pub(crate) struct Pacer {
    target_bytes: usize,
    paused: bool,
    /// Rises while the link takes all that it is given, since large writes cost less.
    quantum_bytes: usize,
}

impl Pacer {
    pub(crate) fn new() -> Pacer {
        Pacer { target_bytes: TARGET_BYTES_MIN, paused: false, quantum_bytes: QUANTUM_BYTES_MIN }
    }

    /// How much to write to one peer at a time.
    pub(crate) fn quantum_bytes(&self) -> usize {
        self.quantum_bytes
    }

    /// How much may be written now, by a sender that has something to write.
    pub(crate) fn allowance_bytes(&mut self, at_link_bytes: usize) -> usize {
        if self.paused {
            // A link that ran dry during a pause needed a longer queue.
            let target = self.target_bytes;
            let target = if at_link_bytes == 0 { target + target / 4 } else { target - target / 128 };
            self.target_bytes = target.clamp(TARGET_BYTES_MIN, TARGET_BYTES_MAX);
        }
        let quantum = if at_link_bytes == 0 { self.quantum_bytes * 9 / 8 } else { self.target_bytes / 4 };
        self.quantum_bytes = quantum.clamp(QUANTUM_BYTES_MIN, QUANTUM_BYTES_MAX);
        self.paused = at_link_bytes >= self.target_bytes;
        self.target_bytes.saturating_sub(at_link_bytes)
    }
}
