//! Reusing large buffers while busy, and giving them back when idle.
//!
//! Left alone, the C library maps each large buffer afresh and unmaps it when freed, and touching
//! fresh memory is several times slower than encrypting it. So freed memory is kept, until a
//! [`Trimmer`] finds that the node has gone quiet, or the machine runs short.

#![expect(unsafe_code)]

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A node that uses less than this share of a core is quiet.
const QUIET_LOAD_MAX: f64 = 0.02;
const LOOK_INTERVAL_MIN: Duration = Duration::from_secs(2);

/// Call it before starting any thread.
pub fn keep_freed_buffers() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        // The most that it allows, and more than any segment.
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, i32::MAX),
        // What one thread frees, another can use: buffers pass from thread to thread all the time.
        (libc::M_ARENA_MAX, 1),
    ] {
        // SAFETY: it only sets a number in the allocator.
        unsafe { libc::mallopt(setting, value) };
    }
}

#[derive(Default)]
pub struct Trimmer {
    /// When it last looked, and the CPU time that the process had used by then.
    looked: Option<(Instant, Duration)>,
}

impl Trimmer {
    /// Call it every few seconds.
    pub fn trim_if_quiet(&mut self) {
        let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let (then, used_then) = *self.looked.get_or_insert((Instant::now(), used));
        if then.elapsed() >= LOOK_INTERVAL_MIN {
            if used.saturating_sub(used_then) < then.elapsed().mul_f64(QUIET_LOAD_MAX) {
                trim();
            }
            self.looked = Some((Instant::now(), used));
        }
    }
}

/// How much memory the machine can spare and still leave its users a tenth. Negative if it is short.
pub fn spare_bytes() -> Option<isize> {
    let table = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes = |name| {
        table
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_suffix("kB")?.trim().parse::<isize>().ok())
    };
    Some((kibibytes("MemAvailable:")? - kibibytes("MemTotal:")? / 10).saturating_mul(1024))
}

/// Returns free pages to the kernel.
pub fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes the allocator's own lock, and releases only pages that are free.
    unsafe {
        libc::malloc_trim(0);
    }
}
