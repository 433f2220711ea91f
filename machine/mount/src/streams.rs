//! Keeping a thread that writes in small calls, and the thread that answers it, on one core.
//!
//! Linux wakes an ordinary thread on an idle core or behind others, and either takes longer than all the rest of a small write.
//! A real-time thread runs at once, where it last ran. So the writer gets an **escort**: it is [lent](Hurried) that priority,
//! and the reader moves to its core, where they take turns (journal/escorts.md). The reader stays ordinary, and must have a turn
//! for each write, so an escort starves nobody.
//!
//! A writer that goes on to compute would keep that core from everybody, the reader included. So the loans are made by a
//! **watch** of a higher priority, which ends one under which no write has come for a moment. One that computes between
//! its writes cannot be told from any other, so all loans together have an **allowance** of time.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use rustix::process::{Pid, getpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::linux::callers::{core_of, real_time_limit};
use crate::linux::policy::{REAL_TIME_LIMIT_MIN, policy_of};
use crate::linux::{Hurried, outrank_loans};

const STREAK_MIN: u32 = 8;
/// A writer computes under an escort for at most twice as long.
const WATCH_INTERVAL: Duration = Duration::from_micros(500);
/// A loan runs out by itself, in case the node freezes. A longer stream gets one after another.
const LOAN_TIME_MAX: Duration = Duration::from_millis(20);
/// In the long run, a machine lends one part in so many of its time.
const TIME_PER_LENT_TIME: u32 = 2;
/// What it can have saved up. With what it earns meanwhile, that is enough for about 50 MB in calls of 4 KiB.
const ALLOWANCE_MAX: Duration = Duration::from_millis(250);
/// Finding a writer's core costs about as much as a write, and may be futile.
const WRITES_PER_LOOK: u32 = 8;

pub(crate) struct Stream {
    thread: u32,
    /// Rises with each write, and is halved by each gap.
    streak: u32,
    /// It is started for the first stream.
    watch: Option<Thread>,
    watched: Arc<Watched>,
    may_be_apart: bool,
    writes_until_look: u32,
}

/// Zero stands for no thread.
struct Watched {
    note: &'static Hurried,
    /// Whose stream has gone on since the watch last looked.
    writer: AtomicU32,
    borrower: AtomicU32,
}

impl Stream {
    /// The note is in shared memory, so that the keeper can end a loan for a node that cannot.
    pub fn new(note: &'static Hurried) -> Stream {
        note.end_loan();
        let watched = Arc::new(Watched { note, writer: 0.into(), borrower: 0.into() });
        Stream { thread: 0, streak: 0, watch: None, watched, may_be_apart: false, writes_until_look: 0 }
    }

    /// Comes before the write is answered.
    pub fn note_write(&mut self, thread: u32) {
        if thread != self.thread {
            (self.thread, self.streak) = (thread, 0);
        }
        self.streak = (self.streak + 1).min(2 * STREAK_MIN);
        // A thread in another process namespace has no number here.
        if self.streak >= STREAK_MIN && thread != 0 {
            self.watched.writer.store(thread, SeqCst);
            match self.watched.borrower.load(SeqCst) == thread {
                true => self.follow_writer(),
                false => self.call_watch(),
            }
        }
    }

    /// The reader has found no request. On one core, the next write would be there by the time that it runs again.
    pub fn note_wait(&mut self) {
        self.may_be_apart = true;
    }

    /// No write has come in time, or another request has.
    pub fn note_gap(&mut self) {
        self.streak /= 2;
    }

    fn call_watch(&mut self) {
        if self.watch.is_none() {
            let watched = self.watched.clone();
            let started = thread::Builder::new().name("escort".into()).spawn(move || watched.watch());
            self.watch = started.ok().map(|it| it.thread().clone());
        }
        self.watch.iter().for_each(Thread::unpark);
        self.writes_until_look = 0;
    }

    fn follow_writer(&mut self) {
        self.writes_until_look = self.writes_until_look.saturating_sub(1);
        if std::mem::take(&mut self.may_be_apart) && self.writes_until_look == 0 {
            self.writes_until_look = WRITES_PER_LOOK;
            core_of(self.thread).into_iter().for_each(move_to);
        }
    }
}

impl Watched {
    fn watch(&self) {
        if outrank_loans() {
            let mut earned_at = Instant::now();
            loop {
                thread::sleep(
                    (earned_at - Instant::now()).saturating_sub(ALLOWANCE_MAX * TIME_PER_LENT_TIME),
                );
                match self.writer.swap(0, SeqCst) {
                    0 => thread::park(),
                    writer => {
                        earned_at = earned_at.max(Instant::now()) + self.escort(writer) * TIME_PER_LENT_TIME
                    }
                }
            }
        }
    }

    /// Returns for how long it has lent.
    ///
    /// During the loan this takes no lock and allocates nothing, since the borrower could keep a lock's holder from its core.
    fn escort(&self, writer: u32) -> Duration {
        let began = Instant::now();
        let loan = may_borrow(writer).then(|| self.note.begin_loan(writer, LOAN_TIME_MAX)).flatten();
        self.borrower.store(loan.as_ref().map_or(0, |_| writer), SeqCst);
        thread::sleep(WATCH_INTERVAL);
        while began.elapsed() + WATCH_INTERVAL < LOAN_TIME_MAX
            && self.writer.compare_exchange(writer, 0, SeqCst, SeqCst).is_ok()
        {
            thread::sleep(WATCH_INTERVAL);
        }
        self.borrower.store(0, SeqCst);
        loan.map_or(Duration::ZERO, |_| began.elapsed().min(LOAN_TIME_MAX))
    }
}

/// Not if it has chosen a policy or a lower priority, or could be killed for it.
fn may_borrow(writer: u32) -> bool {
    policy_of(writer) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_OTHER
        && getpriority_process(Pid::from_raw(writer.cast_signed())).is_ok_and(|nice| nice <= 0)
        && real_time_limit(writer) >= Some(REAL_TIME_LIMIT_MIN)
}

/// This thread is not left bound to that core, since the threads that it starts would be too.
fn move_to(core: usize) {
    let allowed = Some(core).filter(|&it| it != sched_getcpu()).and_then(|_| sched_getaffinity(None).ok());
    if let Some(allowed) = allowed.filter(|it| core < CpuSet::MAX_CPU && it.is_set(core)) {
        let mut only = CpuSet::new();
        only.set(core);
        let _or_it_stays = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, &allowed));
    }
}
