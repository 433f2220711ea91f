//! A thread's scheduling policy. Thread zero is the one that asks.

use std::ptr;
use std::time::Duration;

#[expect(unsafe_code)]
pub fn policy_of(thread: u32) -> i32 {
    // SAFETY: this call has no pointer.
    unsafe { libc::sched_getscheduler(thread.cast_signed()) }
}

/// Its niceness stays as it is.
#[expect(unsafe_code)]
pub fn set_policy(thread: u32, policy: i32, sched_priority: i32) -> bool {
    // SAFETY: it only reads its parameter.
    unsafe {
        libc::sched_setscheduler(thread.cast_signed(), policy, &libc::sched_param { sched_priority }) == 0
    }
}

/// How long it may run with a real-time policy, without sleeping. Zero if that is unknown.
#[expect(unsafe_code)]
pub fn real_time_limit(thread: u32) -> Duration {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the kernel writes only to `limit`.
    unsafe { libc::prlimit(thread.cast_signed(), libc::RLIMIT_RTTIME, ptr::null(), &raw mut limit) };
    Duration::from_micros(limit.rlim_cur)
}
