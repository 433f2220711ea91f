//! Lending a thread a higher priority, for the microseconds of kernel work that other machines wait for.
//!
//! A user can keep his own thread from its core for as long as he likes. Giving up on it would leave a wrong size in
//! the kernel, so the node makes it run. That takes `CAP_SYS_NICE`.
//!
//! It is first lent the highest ordinary priority. That counts only within its own session or control group, whose
//! share of the core its user may choose too. So if it is still waited for, it is made real-time for moments.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use zerocopy::{FromBytes, FromZeros};

use crate::caller;

/// A thread that has been waited for so long is hurried.
pub(crate) const STARVED_AFTER: Duration = Duration::from_millis(250);
/// How long a thread is real-time, and how long it is not in between.
const PUSH_TIME: Duration = Duration::from_micros(500);
const PUSH_INTERVAL: Duration = Duration::from_millis(100);
const NICE_MIN: i32 = -20;
const CALLING_THREAD: u32 = 0;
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

/// The threads that one wait is hurrying.
#[derive(Default)]
pub(crate) struct Hurries(BTreeMap<u32, Hurry>);

impl Hurries {
    /// To be called again and again with the threads that are still waited for. It may sleep for a moment.
    pub fn apply_to(&mut self, threads: impl IntoIterator<Item = u32>) {
        let mut earlier = std::mem::take(&mut self.0);
        // Another wait may have been hurrying one of them until now.
        let hurry = |thread| Some((thread, earlier.remove(&thread).or_else(|| Hurry::new(thread))?));
        self.0 = threads.into_iter().filter_map(hurry).collect();
        if let Some(next) = self.0.values_mut().min_by_key(|it| it.pushed)
            && next.pushed.elapsed() > PUSH_INTERVAL
        {
            next.push();
        }
    }
}

/// The thread gets its own priority back when this is dropped.
struct Hurry {
    thread: u32,
    process: u32,
    own: Scheduling,
    lent: Scheduling,
    pushed: Instant,
}

impl Hurry {
    /// `None` if it cannot be done, or the thread comes first already.
    fn new(thread: u32) -> Option<Hurry> {
        let process = caller::process_of(thread)?;
        let mut own = scheduling_of(thread).filter(|own| {
            let is_ordinary =
                matches!(own.policy as i32, libc::SCHED_OTHER | libc::SCHED_BATCH | libc::SCHED_IDLE);
            thread != 0 && is_ordinary && own.nice > NICE_MIN
        })?;
        // It may be what is left of another wait's loan, which must not be given back as its own.
        if own.flags & RESET_ON_FORK != 0 {
            own.nice = own.nice.max(0);
        }
        let lent =
            Scheduling { policy: libc::SCHED_OTHER as u32, flags: RESET_ON_FORK, nice: NICE_MIN, ..own };
        schedule(thread, &lent).then(|| Hurry { thread, process, own, lent, pushed: Instant::now() })
    }

    /// The calling thread outranks the other meanwhile, so that it can end the push on any machine.
    fn push(&mut self) {
        let real_time = |priority| Scheduling { policy: libc::SCHED_FIFO as u32, priority, ..self.lent };
        if let Some(mine) = scheduling_of(CALLING_THREAD)
            && schedule(CALLING_THREAD, &real_time(2))
        {
            if schedule(self.thread, &real_time(1)) {
                std::thread::sleep(PUSH_TIME);
                schedule(self.thread, &self.lent);
                self.take_back_after_exec();
            }
            schedule(CALLING_THREAD, &mine);
        }
        self.pushed = Instant::now();
    }

    /// A thread that calls `exec` goes on under its process's number, and keeps its priority.
    fn take_back_after_exec(&self) {
        if caller::has_ended(self.thread)
            && scheduling_of(self.process).is_some_and(|it| it.flags & RESET_ON_FORK != 0)
        {
            self.take_back_from(self.process);
        }
    }

    fn take_back_from(&self, thread: u32) {
        // Any thread may lower its own priority, so it could keep all of the loan but one step.
        let has_gained = |now: Scheduling| now.nice < self.own.nice || now.policy != self.own.policy;
        if scheduling_of(thread).is_some_and(has_gained) {
            // Linux leaves the nice value of an idle thread as it is, so that is put back first.
            schedule(thread, &Scheduling { policy: libc::SCHED_OTHER as u32, ..self.own });
            schedule(thread, &self.own);
        }
    }
}

impl Drop for Hurry {
    fn drop(&mut self) {
        self.take_back_from(self.thread);
        self.take_back_after_exec();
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
    fn a_thread_cannot_keep_the_loan_by_calling_exec() {
        use std::io::{BufRead, BufReader, Write};
        use std::process::{Command, Stdio};

        const PROGRAM: &str = "import os, threading
def run(): print(threading.get_native_id(), flush=True), input(), os.execvp('sh', ['sh', '-c', 'echo; read it'])
threading.Thread(target=run).start()";
        let mut python = Command::new("python3");
        let mut child =
            python.args(["-c", PROGRAM]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let (thread, process) = (lines.next().unwrap().parse().unwrap(), child.id());
        let now = || scheduling_of(process).map(|it| (it.policy, it.nice, it.flags));
        let (own, loan) = (now(), Hurry::new(thread));
        writeln!(child.stdin.as_ref().unwrap()).unwrap();
        lines.next().unwrap();
        drop(loan);
        let kept = now();
        child.wait().unwrap();
        assert_eq!(kept, own);
    }

    #[test]
    fn nor_by_lowering_it_between_two_waits() {
        let test = || {
            let me = rustix::thread::gettid().as_raw_pid() as u32;
            let own = scheduling_of(me).unwrap();
            let Some(first) = Hurry::new(me) else { return };
            assert!(schedule(me, &Scheduling { nice: NICE_MIN + 1, flags: RESET_ON_FORK, ..own }));
            let second = Hurry::new(me).unwrap();
            drop(first);
            // Each push ends so.
            schedule(me, &second.lent);
            drop(second);
            assert!(scheduling_of(me).unwrap().nice >= own.nice.min(0));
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
