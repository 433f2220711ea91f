//! How the keeper gets its cores, and how long a sweep takes on them. The figures are in journal/sweep-times.md.

use std::time::Duration;

use larkfs_vfs::Cached;
use rustix::process::Pid;
use rustix::thread::sched_getaffinity;

/// Some of them may be waiting for a page.
const THREADS_MIN: usize = 4;
const THREADS_MAX: usize = 8;
/// Each is half as much again as was measured on a virtual machine whose cores were all busy.
const TIME_PER_FILE: Duration = Duration::from_micros(36);
const TIME_PER_GIB: Duration = Duration::from_millis(640);
const TIME_PER_GIB_AND_MAPPING: Duration = Duration::from_millis(32);
/// Linux takes one lock of the file for each page that it removes, so that further threads gain little.
const SHARERS_OF_REMOVAL_MAX: u32 = 2;

/// A thread's scheduling class. The threads that it starts inherit it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Precedence {
    /// It has the keeper's niceness, which counts only within the keeper's control group.
    Ordinary = 0,
    /// Ahead of every ordinary program, and of any that the node has hurried.
    Sweeping = 3,
    /// The sweep waits for its answers.
    Directing = 4,
}

impl Precedence {
    /// A container may forbid it.
    pub fn take(self) {
        let policy = if self == Precedence::Ordinary { libc::SCHED_OTHER } else { libc::SCHED_FIFO };
        crate::linux::policy::set_policy(0, policy, self as i32);
    }
}

/// The cores that a keeper may use.
#[derive(Clone, Copy)]
pub(crate) struct Cores(usize);

impl Cores {
    pub fn of(keeper: u32) -> Cores {
        let allowed = sched_getaffinity(Pid::from_raw(keeper.cast_signed()));
        Cores(allowed.map_or(1, |cores| cores.count() as usize))
    }

    /// On all but a small machine, one core is left for the node to renew its lease on.
    pub(super) fn threads(self) -> usize {
        (self.0 - 1).clamp(THREADS_MIN, THREADS_MAX)
    }

    pub fn sweep_time(self, Cached { bytes, mappings }: Cached) -> Duration {
        let sharers = self.threads().min(self.0) as u32;
        let per_gib = TIME_PER_GIB / sharers.min(SHARERS_OF_REMOVAL_MAX)
            + TIME_PER_GIB_AND_MAPPING * mappings / sharers;
        TIME_PER_FILE + per_gib.mul_f64(bytes as f64 / f64::from(1 << 30))
    }
}
