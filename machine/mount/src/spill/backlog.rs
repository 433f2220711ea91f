//! Taking writes from the kernel no faster than the disk takes them. Until they are taken, their bytes stay in their programs.
//!
//! The kernel has one queue, so all other requests wait meanwhile. That is why a disk that hangs is given up.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use larkfs_base::{Instant, MIB};

/// Enough that only hundreds of threads can make the mount wait.
const BYTES_MAX: usize = 192 * MIB;
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// The bytes that this process has yet to spill.
#[derive(Clone, Default)]
pub(crate) struct Backlog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    bytes: usize,
    moved_at: Instant,
}

/// One write's part of the backlog, until this is dropped.
pub(crate) struct Unspilled {
    backlog: Backlog,
    len: usize,
}

impl Backlog {
    pub fn add(&self, len: usize) -> Unspilled {
        let mut state = self.state();
        if state.bytes == 0 {
            state.moved_at = larkfs_runtime::now();
        }
        state.bytes += len;
        Unspilled { backlog: self.clone(), len }
    }

    pub fn bytes(&self) -> usize {
        self.state().bytes
    }

    /// Whether further requests should be left in the kernel for now.
    pub fn is_worth_a_wait(&self, now: Instant) -> bool {
        let state = self.state();
        state.bytes > BYTES_MAX && now < state.moved_at + HUNG_AFTER
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Unspilled {
    fn drop(&mut self) {
        let mut state = self.backlog.state();
        state.bytes -= self.len;
        state.moved_at = larkfs_runtime::now();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_waited_for_while_it_is_far_behind_and_moving() {
        let backlog = Backlog::default();
        let (first, second) = (backlog.add(BYTES_MAX), backlog.add(1));
        let third = backlog.add(1);
        let hung_at = larkfs_runtime::now() + HUNG_AFTER;
        let began = backlog.state().moved_at;
        assert!(backlog.is_worth_a_wait(began) && !backlog.is_worth_a_wait(hung_at));
        std::thread::sleep(Duration::from_millis(1));
        drop(third);
        assert!(backlog.is_worth_a_wait(hung_at));
        drop(second);
        assert!(!backlog.is_worth_a_wait(hung_at));
        drop(first);
        assert_eq!(backlog.bytes(), 0);
    }
}
