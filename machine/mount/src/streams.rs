//! Lending priority to a thread while it writes in small calls, one straight after another.
//!
//! On a local disk it would keep its core. Here it sleeps in every call, and on a busy machine it then spends half its time
//! queueing for a core (journal/new-mount-at-the-peak.md). Only one thread has a loan at a time, and only while its next
//! write is awaited. The keeper ends a loan for a node that cannot.
//!
//! Where Linux allows it, the borrower also gets an [escort].

mod escort;
mod trial;

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use self::escort::Escort;
use self::trial::Trial;
use crate::linux::callers::lock_loans;

/// Worth nine ordinary threads, and less than those that leases depend on.
const NICE: i32 = -10;
/// The shortest that Linux allows. Since 6.12 it lets a thread that wakes go first.
const SLICE_NANOS: u64 = 100_000;
const STREAK_MIN: u32 = 8;

pub(crate) struct Stream {
    borrower: &'static AtomicU32,
    thread: u32,
    /// Rises with each write, and is halved by each gap.
    streak: u32,
    /// Whether the thread has got its loan, once that has been tried.
    has_loan: Option<bool>,
    escort: Escort,
    pub trial: Trial,
}

impl Stream {
    pub fn new(borrower: &'static AtomicU32) -> Stream {
        Stream {
            borrower,
            thread: 0,
            streak: 0,
            has_loan: None,
            escort: Escort::default(),
            trial: Trial::default(),
        }
    }

    /// Comes before the write is answered.
    pub fn note_write(&mut self, thread: u32) {
        if thread != self.thread {
            self.note_gap();
            (self.thread, self.streak) = (thread, 0);
        }
        self.streak = (self.streak + 1).min(2 * STREAK_MIN);
        // A thread in another process namespace has no number here.
        if self.streak >= STREAK_MIN && thread != 0 {
            let lend =
                || reschedule(thread, Terms::ORDINARY, Terms::LENT, || self.borrower.store(thread, SeqCst));
            if self.trial.has('n') && *self.has_loan.get_or_insert_with(lend) && self.trial.has('e') {
                self.escort.note_write(thread);
            }
            self.trial.note_write(thread);
        }
    }

    /// No request was there when the reader looked for the next.
    pub fn note_wait(&mut self) {
        self.escort.note_wait();
    }

    /// No write has come in time, or another request has.
    pub fn note_gap(&mut self) {
        self.streak /= 2;
        self.trial.end();
        if let Some(has_loan) = self.has_loan.take() {
            self.escort.end();
            // The keeper may have cleared the note just before the loan was made.
            if has_loan {
                self.borrower.store(self.thread, SeqCst);
            }
            end_loan(self.borrower);
        }
    }
}

pub(crate) fn end_loan(borrower: &AtomicU32) {
    if let thread @ 1.. = borrower.load(SeqCst) {
        escort::demote(thread);
        reschedule(thread, Terms::LENT, Terms::ORDINARY, || ());
        let _or_there_is_another = borrower.compare_exchange(thread, 0, SeqCst, SeqCst);
    }
}

#[derive(Clone, Copy)]
struct Terms {
    nice: i32,
    flags: u64,
    slice_nanos: u64,
}

impl Terms {
    const ORDINARY: Terms = Terms { nice: 0, flags: 0, slice_nanos: 0 };
    /// What the thread starts does not inherit them.
    const LENT: Terms =
        Terms { nice: NICE, flags: libc::SCHED_FLAG_RESET_ON_FORK as u64, slice_nanos: SLICE_NANOS };
}

/// False if the thread has gone, if somebody has given it other terms than `from`, or if the node lacks the right.
/// `before` is called only for a thread that has those terms.
#[expect(unsafe_code)]
fn reschedule(thread: u32, from: Terms, to: Terms, before: impl FnOnce()) -> bool {
    let (_turn, size) = (lock_loans(), size_of::<libc::sched_attr>() as u32);
    // SAFETY: it is only integers.
    let mut attr: libc::sched_attr = unsafe { std::mem::zeroed() };
    // SAFETY: the kernel writes at most `size` bytes.
    if unsafe { libc::syscall(libc::SYS_sched_getattr, thread, &raw mut attr, size, 0) } != 0
        || (attr.sched_policy, attr.sched_nice, attr.sched_flags)
            != (libc::SCHED_OTHER as u32, from.nice, from.flags)
    {
        return false;
    }
    before();
    (attr.sched_nice, attr.sched_flags, attr.sched_runtime) = (to.nice, to.flags, to.slice_nanos);
    // SAFETY: the kernel only reads `attr`, which states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, thread, &raw const attr, 0) == 0 }
}

#[cfg(test)]
mod tests {
    use rustix::process::{geteuid, getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn a_loan_lasts_as_long_as_its_stream_and_overrides_nobodys_choice() {
        static BORROWER: AtomicU32 = AtomicU32::new(0);
        if !geteuid().is_root() || setpriority_process(None, NICE).is_err() {
            return;
        }
        let (mut stream, me) = (Stream::new(&BORROWER), rustix::thread::gettid().as_raw_pid() as u32);
        let write = |stream: &mut Stream, count| (0..count).for_each(|_| stream.note_write(me));
        let (nice, renice) =
            (|| getpriority_process(None).unwrap(), |to| setpriority_process(None, to).unwrap());

        renice(0);
        for _ in 0..100 {
            write(&mut stream, 2);
            assert_eq!(nice(), 0);
            stream.note_gap();
        }
        let end_with_no_note = |stream: &mut Stream| {
            BORROWER.store(0, SeqCst);
            stream.note_gap()
        };
        let ends: [fn(&mut Stream); 4] =
            [Stream::note_gap, end_with_no_note, |it| it.note_write(0), |_| end_loan(&BORROWER)];
        for end in ends {
            write(&mut stream, STREAK_MIN);
            assert_eq!((nice(), std::thread::spawn(nice).join().unwrap()), (NICE, 0));
            end(&mut stream);
            assert_eq!(nice(), 0);
        }
        stream.note_gap();

        write(&mut stream, STREAK_MIN);
        renice(5);
        stream.note_gap();
        write(&mut stream, STREAK_MIN);
        assert_eq!(nice(), 5);
    }
}
