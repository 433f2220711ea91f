//! Keeping a lease, and saving ahead of reading, on a machine whose processors are all taken.
//!
//! A fair scheduler gives a thread one share among all that want to run. Beside a few hundred others that is
//! less than a seat of the council needs, and each wake-up waits for most of them. So the threads that
//! leases and commits depend on, which do little, are **hastened**. No others may be: an ordinary thread that holds
//! a lock would then wait so long for its turn that these would stall behind it.
//!
//! Readers take all the time that they can get, so the threads that work on a save's bytes are **favoured**, which is far
//! weaker. Those that receive are not, since they also run for reads (journal/saves-before-reads.md).

use std::cell::Cell;

use rustix::process::{Pid, getpriority_process};

/// Worth 28 ordinary threads. Not real-time, since a flood of datagrams must not take a core from the user.
const NICE: i32 = -15;
/// Three times as much again, for the thread of datagrams: on a seat it needs a tenth of a core whatever else is urgent.
const NICE_FOR_LEASES: i32 = -20;
/// Worth three ordinary threads.
const NICE_FOR_SAVES: i32 = -5;
/// A short slice brings a thread's turn forward without enlarging its share. Since Linux 6.12.
const SLICE_NANOS: u64 = 300_000;
const USUAL_SLICE: u64 = 0;

thread_local! {
    static IS_HASTENED: Cell<bool> = const { Cell::new(false) };
    static WANTS_FAVOUR: Cell<bool> = const { Cell::new(false) };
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

/// It costs nothing unless the wish has changed. A thread whose priority the operator has chosen stays as it is, and so does
/// one that may not raise it.
pub fn favour_this_thread(is_wanted: bool) {
    if WANTS_FAVOUR.get() == is_wanted {
        return;
    }
    let (from, to) = if is_wanted { (0, NICE_FOR_SAVES) } else { (NICE_FOR_SAVES, 0) };
    match getpriority_process(None) {
        // It has a loan, which must not end early. The next call tries again.
        Ok(NICE) => return,
        Ok(nice) if nice == from => _ = schedule(None, to, USUAL_SLICE),
        _ => {}
    }
    WANTS_FAVOUR.set(is_wanted);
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

#[cfg(test)]
mod tests {
    use std::thread;

    use rustix::process::setpriority_process;
    use rustix::thread::gettid;

    use super::*;

    #[test]
    fn favour_is_not_inherited_and_overrides_neither_a_loan_nor_the_operator() {
        let nice = || getpriority_process(None).unwrap();
        if setpriority_process(None, NICE).and_then(|()| setpriority_process(None, 0)).is_err() {
            return println!("SKIPPED favouring a thread, which needs root");
        }
        favour_this_thread(true);
        assert_eq!((nice(), thread::spawn(nice).join().unwrap()), (NICE_FOR_SAVES, 0));

        let loan = Loan::to(gettid());
        favour_this_thread(false);
        assert_eq!(nice(), NICE);
        drop(loan);
        favour_this_thread(false);
        assert_eq!(nice(), 0);

        setpriority_process(None, 3).unwrap();
        for is_wanted in [true, false] {
            favour_this_thread(is_wanted);
            assert_eq!(nice(), 3);
        }
    }
}
