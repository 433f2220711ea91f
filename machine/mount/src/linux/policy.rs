//! A thread's scheduling policy. Thread zero is the one that asks.

use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Linux kills a process whose thread runs in real time for longer than its `RLIMIT_RTTIME`, even if that priority is only lent.
pub const REAL_TIME_LIMIT_MIN: Duration = Duration::from_millis(100);

#[expect(unsafe_code)]
pub fn policy_of(thread: u32) -> i32 {
    // SAFETY: this call has no pointer.
    unsafe { libc::sched_getscheduler(thread.cast_signed()) }
}

/// Its niceness stays as it is.
#[expect(unsafe_code)]
pub fn set_policy(thread: u32, policy: i32, sched_priority: i32) -> bool {
    if sched_priority > 0 && !bears_real_time() {
        return false;
    }
    // SAFETY: it only reads its parameter.
    unsafe {
        libc::sched_setscheduler(thread.cast_signed(), policy, &libc::sched_param { sched_priority }) == 0
    }
}

/// Lifts this process's limit if it can.
fn bears_real_time() -> bool {
    getrlimit(Resource::Rttime).current.is_none_or(|micros| {
        setrlimit(Resource::Rttime, Rlimit { current: None, maximum: None }).is_ok()
            || Duration::from_micros(micros) >= REAL_TIME_LIMIT_MIN
    })
}
