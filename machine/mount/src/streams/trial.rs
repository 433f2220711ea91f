//! A trial of ways to answer a stream. The file that `LARKFS_TRIAL` names has a letter for each, and is read between streams.
//!
//! | Letter | Way |
//! |---|---|
//! | `n`, `e` | The writer is lent nice -10; and an escort. |
//! | `s`, `Y` | The reader sleeps between writes; or watches without yielding. |
//! | `f` | It follows the writer. |
//! | `r`, `h`, `t`, `i` | It is real-time; at nice -15 with a short slice; only has that slice; or is `SCHED_IDLE`. |
//! | `w` | It sleeps for the baton. |
//! | `a` | It sleeps and follows only while the writer stays. |

use std::time::{Duration, Instant};

use rustix::thread::sched_getcpu;

use super::escort::move_to;
use crate::linux::callers::core_of;

#[derive(Default)]
pub(crate) struct Trial {
    ways: String,
    read_at: Option<Instant>,
    writes: u32,
    is_raised: bool,
    partings: u32,
    apart_until: u32,
}

impl Trial {
    pub fn has(&self, way: char) -> bool {
        self.ways.contains(way)
    }

    pub fn sleeps(&self) -> bool {
        self.is_raised && self.has('s')
    }

    pub fn note_write(&mut self, thread: u32) {
        self.writes += 1;
        if self.writes < self.apart_until {
            return;
        }
        if !std::mem::replace(&mut self.is_raised, true) {
            match () {
                _ if self.has('r') => schedule(libc::SCHED_FIFO, -5, 1, 0),
                _ if self.has('h') => schedule(libc::SCHED_OTHER, -15, 0, 100_000),
                _ if self.has('t') => schedule(libc::SCHED_OTHER, -5, 0, 100_000),
                _ if self.has('i') => schedule(libc::SCHED_IDLE, -5, 0, 0),
                _ => {}
            }
        }
        let interval = if self.partings > 0 { 4 } else { 16 };
        if self.has('f')
            && self.writes.is_multiple_of(interval)
            && let Some(core) = core_of(thread)
        {
            self.partings = if core == sched_getcpu() { 0 } else { self.partings + 1 };
            if self.has('a') && self.partings >= 3 {
                self.lower();
                (self.partings, self.apart_until) = (0, self.writes + 256);
            } else {
                move_to(core);
            }
        }
    }

    fn lower(&mut self) {
        if std::mem::take(&mut self.is_raised) && "rhti".chars().any(|it| self.has(it)) {
            schedule(libc::SCHED_OTHER, -5, 0, 0);
        }
    }

    pub fn end(&mut self) {
        self.lower();
        self.apart_until = 0;
        if self.read_at.is_none_or(|it| it.elapsed() > Duration::from_millis(5)) {
            self.read_at = Some(Instant::now());
            let ways = std::env::var("LARKFS_TRIAL").ok().and_then(|path| std::fs::read_to_string(path).ok());
            self.ways = ways.unwrap_or("ne".into());
        }
    }
}

#[expect(unsafe_code)]
fn schedule(policy: i32, sched_nice: i32, sched_priority: u32, sched_runtime: u64) {
    let wanted = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice,
        sched_priority,
        sched_runtime,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `wanted`, which states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
}
