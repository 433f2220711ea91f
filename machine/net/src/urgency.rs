//! Keeping a lease on a machine whose processors are all taken.
//!
//! A fair scheduler gives a thread one share among all that want to run. Beside a few hundred others that is
//! less than a seat of the council needs, and each wake-up waits for most of them. So the threads that
//! leases and commits depend on, which do little, ask to go first. No others may: an ordinary thread that holds a lock
//! would then wait so long for its turn that these would stall behind it.

use std::cell::Cell;

use rustix::process::{Pid, getpriority_process};

/// Worth 28 ordinary threads. Not real-time, since a flood of datagrams must not take a core from the user.
const NICE: i32 = -15;
/// Three times as much again, for the thread of datagrams: on a seat it needs a tenth of a core whatever else is urgent.
const NICE_FOR_LEASES: i32 = -20;
/// A short slice brings a thread's turn forward without enlarging its share. Since Linux 6.12.
const SLICE_NANOS: u64 = 300_000;
const USUAL_SLICE: u64 = 0;

thread_local! {
    static IS_HASTENED: Cell<bool> = const { Cell::new(false) };
}

pub fn is_this_thread_hastened() -> bool {
    IS_HASTENED.get()
}

/// Hastens a thread of this process, until it is dropped.
pub struct Loan {
    thread: Pid,
    own_nice: i32,
}

impl Loan {
    /// `None` if the thread is hastened already, or may not be.
    pub fn to(thread: Pid) -> Option<Loan> {
        let own_nice = getpriority_process(Some(thread)).ok().filter(|&nice| nice > NICE)?;
        schedule(Some(thread), NICE, SLICE_NANOS).then(|| Loan { thread, own_nice })
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let _may_have_ended = schedule(Some(self.thread), self.own_nice, USUAL_SLICE);
    }
}

/// Without the right to raise its priority, the thread only asks for short slices.
pub fn hasten_this_thread() {
    hasten_to(NICE);
}

pub(crate) fn hasten_this_thread_most() {
    hasten_to(NICE_FOR_LEASES);
}

fn hasten_to(nice: i32) {
    IS_HASTENED.set(true);
    let ask = |nice| schedule(None, nice, SLICE_NANOS);
    let _may_stay_ordinary = ask(nice) || getpriority_process(None).is_ok_and(ask);
}

/// `None` is this thread. Threads that it starts do not inherit the priority.
#[expect(unsafe_code)]
fn schedule(thread: Option<Pid>, nice: i32, slice_nanos: u64) -> bool {
    let wanted = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: slice_nanos,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `wanted`, which states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, Pid::as_raw(thread), &raw const wanted, 0) == 0 }
}

/// The switch is a nice value.
pub fn trial_favour(name: &str) {
    thread_local! { static NOW: Cell<(Option<i64>, Option<i64>)> = const { Cell::new((None, None)) }; }
    let wanted = crate::trial::switch(name);
    let both = (wanted, crate::trial::switch("NOSLICE"));
    if NOW.replace(both) != both {
        schedule(
            None,
            wanted.unwrap_or(0) as i32,
            if wanted.is_some_and(|it| it <= 0) && crate::trial::switch("NOSLICE").is_none() {
                SLICE_NANOS
            } else {
                0
            },
        );
    }
}
