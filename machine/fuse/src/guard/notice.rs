//! A notice or call that may stick at a page which is being filled, on a thread of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use super::threads::Threads;
use crate::caller::{self, Activity};

pub(super) const SLOW_TIME: Duration = Duration::from_millis(2);

/// A notice that has been started.
pub(super) struct Notice {
    thread: Arc<AtomicU32>,
    ended: Receiver<()>,
    began: Instant,
}

impl Notice {
    pub fn start(threads: &Threads, send: impl FnOnce() + Send + 'static) -> Notice {
        let (thread, (running, ended)) = (Arc::new(AtomicU32::new(0)), mpsc::channel());
        let its_thread = thread.clone();
        threads.spawn(move || {
            its_thread.store(rustix::thread::gettid().as_raw_pid() as u32, Ordering::Relaxed);
            send();
            drop(running);
        });
        Notice { thread, ended, began: Instant::now() }
    }

    /// Waits for a moment at most.
    pub fn is_slow(&self) -> bool {
        !self.ends_within(SLOW_TIME.saturating_sub(self.began.elapsed()))
    }

    /// Waits until the notice has ended, or is waiting for a page and not merely for a core.
    pub fn await_end_or_page(&self) {
        let mut was_blocked = false;
        while !self.ends_within(SLOW_TIME / 2) {
            let is_blocked = is_blocked_in_mount(self.thread.load(Ordering::Relaxed));
            if std::mem::replace(&mut was_blocked, is_blocked) && is_blocked {
                return;
            }
        }
    }

    /// Waits until the work has ended, or its thread is asleep in the given system call.
    pub fn await_end_or_sleep_in(&self, call: libc::c_long) {
        while call_asleep_in(self.thread.load(Ordering::Relaxed)) != Some(call) {
            if self.ends_within(SLOW_TIME / 2) {
                return;
            }
        }
    }

    fn ends_within(&self, time: Duration) -> bool {
        self.ended.recv_timeout(time) != Err(RecvTimeoutError::Timeout)
    }
}

/// A new thread can also be blocked while it gets its memory, before it has begun its work.
fn is_blocked_in_mount(thread: u32) -> bool {
    matches!(call_asleep_in(thread), Some(libc::SYS_writev | libc::SYS_statx | libc::SYS_removexattr))
        && matches!(caller::activity(thread), Activity::Blocked)
}

fn call_asleep_in(thread: u32) -> Option<libc::c_long> {
    caller::read(thread, "syscall")?.split(' ').next()?.parse().ok()
}
