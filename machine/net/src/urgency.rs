//! Keeping a lease on a machine whose processors are all taken.
//!
//! A fair scheduler gives a thread one share among all that want to run. Beside a few hundred others that is
//! less than a seat of the council needs, and each wake-up waits for most of them. So the threads that
//! leases and commits depend on, which do little, ask to go first. No others may: an ordinary thread that holds a lock
//! would then wait so long for its turn that these would stall behind it.

/// Worth 28 ordinary threads. Not real-time, since a flood of datagrams must not take a core from the user.
const NICE: i32 = -15;
/// A short slice brings a thread's turn forward without enlarging its share. Since Linux 6.12.
const SLICE_NANOS: u64 = 300_000;

/// Without the right to raise its priority, the thread only asks for short slices. Threads that it starts are ordinary.
#[expect(unsafe_code)]
pub fn hasten_this_thread() {
    let ask = |sched_nice| {
        let wanted = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice,
            sched_priority: 0,
            sched_runtime: SLICE_NANOS,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `wanted`, which states its own size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) == 0 }
    };
    let _may_stay_ordinary = ask(NICE) || rustix::process::getpriority_process(None).is_ok_and(ask);
}
