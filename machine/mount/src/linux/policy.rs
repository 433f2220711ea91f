//! A thread's scheduling policy. Thread zero is the one that asks.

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
