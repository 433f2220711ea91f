//! Lending a thread the highest ordinary priority, for the microseconds of kernel work that other machines wait for.
//!
//! A user can keep his own thread from its core for as long as he likes. Giving up on it would leave a wrong size in
//! the kernel, so the node makes it run. That takes `CAP_SYS_NICE`.

use std::time::Duration;

use zerocopy::{FromBytes, FromZeros};

/// A thread that has been waited for so long is hurried.
pub(crate) const STARVED_AFTER: Duration = Duration::from_millis(250);
const NICE_MIN: i32 = -20;
/// `SCHED_FLAG_RESET_ON_FORK`, so that no child inherits the loan.
const RESET_ON_FORK: u64 = 1;

/// The first version of `struct sched_attr`.
#[repr(C)]
#[derive(Clone, Copy, FromBytes)]
struct Scheduling {
    size: u32,
    policy: u32,
    flags: u64,
    nice: i32,
    priority: u32,
    periods: [u64; 3],
}

/// The thread gets its own priority back when this is dropped.
pub(crate) struct Hurry {
    thread: u32,
    own: Scheduling,
}

impl Hurry {
    /// `None` if it cannot be done, or the thread comes first already.
    pub fn new(thread: u32) -> Option<Hurry> {
        let own = scheduling_of(thread).filter(|own| {
            let is_ordinary =
                matches!(own.policy as i32, libc::SCHED_OTHER | libc::SCHED_BATCH | libc::SCHED_IDLE);
            thread != 0 && is_ordinary && own.nice > NICE_MIN
        })?;
        let lent =
            Scheduling { policy: libc::SCHED_OTHER as u32, flags: RESET_ON_FORK, nice: NICE_MIN, ..own };
        schedule(thread, &lent).then(|| Hurry { thread, own })
    }
}

impl Drop for Hurry {
    fn drop(&mut self) {
        // Any thread may lower its own priority, so it could keep all of the loan but one step.
        let has_gained = |now: Scheduling| now.nice < self.own.nice || now.policy != self.own.policy;
        if scheduling_of(self.thread).is_some_and(has_gained) {
            // Linux leaves the nice value of an idle thread as it is, so that is put back first.
            schedule(self.thread, &Scheduling { policy: libc::SCHED_OTHER as u32, ..self.own });
            schedule(self.thread, &self.own);
        }
    }
}

#[expect(unsafe_code)]
fn scheduling_of(thread: u32) -> Option<Scheduling> {
    let mut found = Scheduling::new_zeroed();
    // SAFETY: the kernel writes no more than the size that it is given, and any bytes make a `Scheduling`.
    let result =
        unsafe { libc::syscall(libc::SYS_sched_getattr, thread, &raw mut found, size_of_val(&found), 0) };
    // For an ordinary thread the periods are only a wish for a time slice, and zero leaves that to the kernel.
    (result == 0).then_some(Scheduling { periods: [0; 3], ..found })
}

#[expect(unsafe_code)]
fn schedule(thread: u32, scheduling: &Scheduling) -> bool {
    // SAFETY: the kernel only reads the record, which holds its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, thread, scheduling, 0) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_thread_comes_first_for_a_while_and_is_then_as_it_was() {
        let test = || {
            let me = rustix::thread::gettid().as_raw_pid() as u32;
            let now = || scheduling_of(me).map(|it| (it.policy as i32, it.nice, it.flags));
            let nicest = Scheduling { nice: 19, ..scheduling_of(me).unwrap() };
            assert!(
                schedule(me, &nicest)
                    && schedule(me, &Scheduling { policy: libc::SCHED_IDLE as u32, ..nicest })
            );
            if let Some(_loan) = Hurry::new(me) {
                assert_eq!(now(), Some((libc::SCHED_OTHER, NICE_MIN, RESET_ON_FORK)));
            }
            assert_eq!(now(), Some((libc::SCHED_IDLE, 19, 0)));
            // An idle thread could take long to end on a busy host.
            schedule(me, &nicest);
        };
        std::thread::spawn(test).join().unwrap();
    }

    #[test]
    fn a_thread_cannot_keep_a_part_of_the_loan() {
        let test = || {
            let me = rustix::thread::gettid().as_raw_pid() as u32;
            let own = scheduling_of(me).unwrap();
            if let Some(_loan) = Hurry::new(me) {
                assert!(schedule(me, &Scheduling { nice: NICE_MIN + 1, flags: RESET_ON_FORK, ..own }));
            }
            assert_eq!(scheduling_of(me).unwrap().nice, own.nice);
        };
        std::thread::spawn(test).join().unwrap();
    }
}
