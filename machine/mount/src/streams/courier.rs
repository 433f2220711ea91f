//! Sending a stream's replies from the writer's own core, while that has nothing else to do.
//!
//! Waking a halted core takes longer than all the rest of a small write. Linux takes a core that runs only a `SCHED_IDLE` thread
//! for an idle one, so a reply that such a **courier** sends wakes the writer right there. The reader stays awake elsewhere.
//!
//! Any other thread can keep the courier from running, so it takes no lock and allocates nothing. The reader sends a reply itself
//! unless the courier takes it at once, and makes the courier an ordinary thread before it sleeps or turns to others.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{hint, mem};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use super::{is_ordinary, only};
use crate::linux::callers::{core_of, this_thread};
use crate::linux::policy::{count_preemptions, set_policy};

/// About what the reader's own reply would cost beyond the courier's.
const TAKING_TIME_MAX: Duration = Duration::from_micros(10);
/// Enough for the courier's core to wake.
const MISSES_MAX: u32 = 8;
/// Calling and dismissing a courier costs as much as it saves on four writes.
const WRITES_BETWEEN_CALLS: u32 = 16;
const WRITES_AFTER_MISSES: u32 = 128;

thread_local! {
    /// The request whose reply this thread may give to a courier. Only the reader has one, so there is one offer at a time.
    static EXPECTED: Cell<Option<(u64, &'static Desk)>> = const { Cell::new(None) };
}

/// The reply to a write that has succeeded.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Parcel {
    pub unique: u64,
    pub size: u32,
    pub slot: usize,
}

impl Parcel {
    /// Returns whether a courier has taken it.
    pub fn hand_over(self) -> bool {
        EXPECTED.get().is_some_and(|(unique, desk)| unique == self.unique && desk.offer(self))
    }
}

/// What the two threads share.
#[derive(Default)]
struct Desk {
    /// The courier, once it has found that it may become an ordinary thread again.
    thread: AtomicU32,
    is_wanted: AtomicBool,
    /// The number of the request whose reply is on offer. Whoever makes it zero sends that.
    unique: AtomicU64,
    size: AtomicU32,
    slot: AtomicUsize,
    /// Offers in a row that have been taken back.
    misses: AtomicU32,
    may_be_apart: AtomicBool,
}

impl Desk {
    fn offer(&self, Parcel { unique, size, slot }: Parcel) -> bool {
        self.size.store(size, SeqCst);
        self.slot.store(slot, SeqCst);
        self.unique.store(unique, SeqCst);
        let began = Instant::now();
        while self.unique.load(SeqCst) != 0 && began.elapsed() < TAKING_TIME_MAX {
            hint::spin_loop();
        }
        let is_taken = self.unique.swap(0, SeqCst) == 0;
        self.misses.store(if is_taken { 0 } else { self.misses.load(SeqCst) + 1 }, SeqCst);
        is_taken
    }

    fn take(&self) -> Option<Parcel> {
        let unique = Some(self.unique.load(SeqCst)).filter(|&it| it != 0)?;
        let parcel = Parcel { unique, size: self.size.load(SeqCst), slot: self.slot.load(SeqCst) };
        self.unique.compare_exchange(unique, 0, SeqCst, SeqCst).is_ok().then_some(parcel)
    }

    fn serve(&self, send: impl Fn(Parcel)) {
        if !(set_policy(0, libc::SCHED_IDLE, 0) && set_policy(0, libc::SCHED_OTHER, 0)) {
            return;
        }
        self.thread.store(this_thread(), SeqCst);
        let mut preemptions = 0;
        loop {
            if let Some(parcel) = self.take() {
                send(parcel);
                // A writer of another control group does not always get the core by itself.
                thread::yield_now();
                // If it has kept the core, the writer has been woken elsewhere.
                let earlier = mem::replace(&mut preemptions, count_preemptions());
                self.may_be_apart.store(earlier == preemptions, SeqCst);
            } else if self.is_wanted.load(SeqCst) {
                hint::spin_loop();
            } else {
                thread::park();
            }
        }
    }
}

pub(super) struct Courier {
    desk: &'static Desk,
    /// Starts the thread, for the first stream.
    start: Option<Box<dyn FnOnce() -> Option<Thread> + Send>>,
    thread: Option<Thread>,
    /// To which it is bound, while it is at work.
    core: Option<usize>,
    writes_until_call: u32,
}

impl Courier {
    pub fn new(send: impl Fn(Parcel) + Send + 'static) -> Courier {
        let desk: &Desk = Box::leak(Box::default());
        let start = move || {
            let started = thread::Builder::new().name("courier".into()).spawn(move || desk.serve(send));
            started.ok().map(|it| it.thread().clone())
        };
        Courier { desk, start: Some(Box::new(start)), thread: None, core: None, writes_until_call: 0 }
    }

    /// For each write of a stream, before it is answered.
    pub fn note_write(&mut self, writer: u32) {
        self.writes_until_call = self.writes_until_call.saturating_sub(1);
        let is_due = match (self.core, self.desk.misses.load(SeqCst)) {
            (None, _) => self.writes_until_call == 0,
            (_, 0) => self.desk.may_be_apart.swap(false, SeqCst),
            (_, misses) => misses % 2 == 1,
        };
        if self.desk.misses.load(SeqCst) >= MISSES_MAX || is_due && self.follow(writer).is_none() {
            self.dismiss();
            self.writes_until_call = WRITES_AFTER_MISSES;
        }
    }

    /// The reply to that request may be handed over, if it is made within `answer` and on this thread.
    pub fn expect(&self, unique: u64, answer: impl FnOnce()) {
        EXPECTED.set(self.core.map(|_| (unique, self.desk)));
        answer();
        EXPECTED.set(None);
    }

    /// It still sends a reply that it has taken, on any core.
    pub fn dismiss(&mut self) {
        if self.core.take().is_some() {
            self.desk.is_wanted.store(false, SeqCst);
            set_policy(self.desk.thread.load(SeqCst), libc::SCHED_OTHER, 0);
            let _or_it_stays = sched_getaffinity(None).map(|allowed| self.bind(&allowed));
            self.desk.misses.store(0, SeqCst);
            self.writes_until_call = WRITES_BETWEEN_CALLS;
        }
    }

    fn follow(&mut self, writer: u32) -> Option<()> {
        if let Some(start) = self.start.take() {
            self.thread = start();
        }
        let courier = Some(self.desk.thread.load(SeqCst)).filter(|&it| it != 0)?;
        let core = core_of(writer).filter(|&it| it != sched_getcpu())?;
        if self.core == Some(core) {
            return Some(());
        }
        let (_, only) = only(core).filter(|_| self.core.is_some() || is_ordinary())?;
        if self.core.replace(core).is_none() {
            set_policy(courier, libc::SCHED_IDLE, 0);
            self.desk.is_wanted.store(true, SeqCst);
        }
        self.bind(&only).then(|| self.thread.iter().for_each(Thread::unpark))
    }

    fn bind(&self, cores: &CpuSet) -> bool {
        sched_setaffinity(Pid::from_raw(self.desk.thread.load(SeqCst).cast_signed()), cores).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::linux::policy::policy_of;

    fn parcel(unique: u64) -> Parcel {
        Parcel { unique, size: unique as u32 + 1, slot: unique as usize + 2 }
    }

    #[test]
    fn each_reply_is_sent_once_and_whole_by_one_thread_or_the_other() {
        let (desk, is_over) = (Desk::default(), AtomicBool::new(false));
        thread::scope(|scope| {
            let courier = scope.spawn(|| {
                let mut taken = Vec::new();
                while !is_over.load(SeqCst) {
                    taken.extend(desk.take());
                }
                taken
            });
            let handed_over = Vec::from_iter((1..50_000).map(parcel).filter(|&it| desk.offer(it)));
            is_over.store(true, SeqCst);
            assert!(courier.join().unwrap() == handed_over);
        });
    }

    #[test]
    fn only_the_expected_reply_is_offered_and_only_by_its_reader() {
        let mut courier = Courier::new(drop);
        courier.core = Some(0);
        let offers = || courier.desk.misses.load(SeqCst);
        courier.expect(7, || {
            assert!(!parcel(8).hand_over() && !thread::spawn(|| parcel(7).hand_over()).join().unwrap());
            assert_eq!(offers(), 0);
            assert!(!parcel(7).hand_over());
        });
        assert!(!parcel(7).hand_over());
        assert_eq!((offers(), courier.desk.take()), (1, None));
    }

    #[test]
    fn a_courier_that_stands_still_is_dismissed_as_an_ordinary_thread() {
        let may_return = || set_policy(0, libc::SCHED_IDLE, 0) && set_policy(0, libc::SCHED_OTHER, 0);
        let allowed = sched_getaffinity(None).unwrap();
        if allowed.count() < 2 || !thread::spawn(may_return).join().unwrap() {
            return println!("SKIPPED couriers, which need root and two cores");
        }
        rustix::process::setpriority_process(None, 0).unwrap();
        let (_keeps_it_waiting, stall) = mpsc::channel::<()>();
        let mut courier = Courier::new(move |_| _ = stall.recv());
        // One of these sleeps on another core than the reader's.
        let (tell, told) = mpsc::sync_channel(0);
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2);
        let writers = Vec::from_iter(cores.map(|core| {
            let (tell, (keeps_it_asleep, end)) = (tell.clone(), mpsc::channel::<()>());
            thread::spawn(move || {
                sched_setaffinity(None, &only(core).unwrap().1).unwrap();
                (tell.send(this_thread()), end.recv())
            });
            (told.recv().unwrap(), keeps_it_asleep)
        }));
        while writers.iter().all(|(writer, _)| courier.follow(*writer).is_none()) {
            thread::yield_now();
        }
        let thread = courier.desk.thread.load(SeqCst);
        let terms = || (policy_of(thread), sched_getaffinity(Pid::from_raw(thread.cast_signed())).unwrap());
        assert_eq!(terms(), (libc::SCHED_IDLE, only(courier.core.unwrap()).unwrap().1));

        while courier.desk.misses.load(SeqCst) < MISSES_MAX {
            courier.desk.offer(parcel(1));
        }
        courier.note_write(writers[0].0);
        assert_eq!((courier.core, terms()), (None, (libc::SCHED_OTHER, allowed)));
    }
}
