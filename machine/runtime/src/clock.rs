//! The clock that leases are timed on, and an alarm on it. Both count suspend, so a laptop that
//! wakes up knows at once that its lease has run out.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use larkfs_base::{Instant, Timestamp};
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// `CLOCK_BOOTTIME`: what [`Host::now`](larkfs_host::Host::now) says, for those without the baton.
pub fn now() -> Instant {
    let time = time::clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * NANOS_PER_SECOND + time.tv_nsec as u64)
}

/// What [`Host::wall_clock`](larkfs_host::Host::wall_clock) says, for those without the baton.
pub fn wall_clock() -> Timestamp {
    let time = time::clock_gettime(ClockId::Realtime);
    Timestamp { seconds: time.tv_sec, nanos: time.tv_nsec as u32 }
}

/// One thread waits for it, and any thread may set it without waking that one.
pub struct Alarm(OwnedFd);

/// It is readable from its time until it is set again.
impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        Ok(Alarm(time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?))
    }

    pub fn set(&self, at: Instant) {
        // Zero would switch it off.
        let at = at.0.max(1);
        let it_value =
            Timespec { tv_sec: (at / NANOS_PER_SECOND) as _, tv_nsec: (at % NANOS_PER_SECOND) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &once).expect("the time is well formed");
    }

    /// May return early.
    pub(crate) fn wait(&self) {
        let _interrupted = rustix::io::read(&self.0, &mut [0; 8]);
    }
}
