//! Putting off a thread's first stop while that would cut a call short.
//!
//! A traced thread reports its calls only after it has been stopped once. Linux ends a `write` to a full pipe or socket at
//! any stop, with a short count that few programs look at. A right path is not worth lost output, so a thread that is held
//! only for `getcwd` is looked at again and again, and stopped when it is in no such call.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::caller::{is_seen_outside, read};
use crate::system_call::as_native;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// `/proc` does not show the call of a running thread. One that has run this long without a sleep is unlikely to be filling
/// a pipe. The second time is for a thread that has been seen in a long call, and may be making one after another.
const RUNNING_TIMES_MIN: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(100)];
/// No hold waits longer than this for a thread that gets no core.
const DOUBTING_TIME_MAX: Duration = Duration::from_millis(250);

/// Traced threads that have not been stopped yet.
#[derive(Default)]
pub(super) struct Spared {
    threads: BTreeMap<u32, Watch>,
    last_look: Option<Instant>,
}

struct Watch {
    /// `None` once it has been seen in a call that must not be cut short.
    doubted_since: Option<Instant>,
    /// How often it had slept when it was last seen running, and how long it had run when that count was first seen.
    run: Option<(u64, Duration)>,
}

impl Spared {
    pub fn add(&mut self, thread: u32) {
        self.threads.insert(thread, Watch { doubted_since: Some(Instant::now()), run: None });
        self.last_look = None;
    }

    pub fn remove(&mut self, thread: u32) {
        self.threads.remove(&thread);
    }

    pub fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    /// Whether a thread is still spared only because nothing is known of it.
    pub fn has_doubts(&self) -> bool {
        self.threads.values().filter_map(|it| it.doubted_since).any(|it| it.elapsed() < DOUBTING_TIME_MAX)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = u32> + use<> {
        std::mem::take(&mut self.threads).into_keys()
    }

    /// Gives each thread that can be stopped to `stop`, straight after the look that showed it.
    pub fn take_ready(&mut self, stop: impl FnMut(u32)) {
        if !self.is_empty() && self.last_look.is_none_or(|it| it.elapsed() >= LOOK_INTERVAL) {
            self.threads.extract_if(.., |&thread, it| it.is_ready(thread)).map(|it| it.0).for_each(stop);
            self.last_look = Some(Instant::now());
        }
    }
}

impl Watch {
    fn is_ready(&mut self, thread: u32) -> bool {
        let Some(call) = read(thread, "syscall") else { return true };
        if call.starts_with("running") {
            // One that is waiting for a core could call `getcwd` as soon as it got one.
            if self.doubted_since.is_some() && is_seen_outside(thread, &["write", "send", "recv"]) {
                return true;
            }
            let Some((sleeps, time)) = sleeps_and_running_time(thread) else { return true };
            let (_, began) = *self.run.insert(self.run.filter(|it| it.0 == sleeps).unwrap_or((sleeps, time)));
            return time.saturating_sub(began)
                >= RUNNING_TIMES_MIN[usize::from(self.doubted_since.is_none())];
        }
        self.doubted_since = None;
        // A write to a file is not cut short. One to the mount ends when the node is back, just when paths are still old.
        !descriptor_of_long_call(&call).is_some_and(|descriptor| is_stream(thread, descriptor))
    }
}

/// `None` if the kernel does not count them.
fn sleeps_and_running_time(thread: u32) -> Option<(u64, Duration)> {
    let time = read(thread, "schedstat")?.split(' ').next()?.parse().ok()?;
    let status = read(thread, "status")?;
    let sleeps = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
    Some((sleeps.trim().parse().ok()?, Duration::from_nanos(time)))
}

/// For a line of `/proc/TID/syscall` that shows a call which waits until it has moved all that it was asked to.
fn descriptor_of_long_call(line: &str) -> Option<u64> {
    let mut words = line.split_whitespace();
    let number = as_native(words.next()?.parse().ok()?);
    let values = words.map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    let [descriptor, _, third, fourth, ..] = values.collect::<Option<Vec<_>>>()?[..] else { return None };
    let waits_for_all = |flags: u64| flags & libc::MSG_WAITALL as u64 != 0;
    let is_long = match number {
        libc::SYS_write | libc::SYS_writev | libc::SYS_pwritev2 | libc::SYS_sendfile => true,
        libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg | libc::SYS_recvmmsg => true,
        libc::SYS_recvfrom => waits_for_all(fourth),
        libc::SYS_recvmsg => waits_for_all(third),
        _ => false,
    };
    is_long.then_some(descriptor)
}

/// A pipe, a socket or a terminal. No file system is asked.
fn is_stream(thread: u32, descriptor: u64) -> bool {
    let link = format!("/proc/{thread}/fd/{descriptor}");
    statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).is_ok_and(|it| {
        let kind = FileType::from_raw_mode(it.stx_mode.into());
        matches!(kind, FileType::Fifo | FileType::Socket | FileType::CharacterDevice)
    })
}
