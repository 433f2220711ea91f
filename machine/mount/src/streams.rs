//! Answering a thread that writes in small calls, one after another.
//!
//! Each call wakes two threads. While cores are idle, the reader does best to stay awake, and to reply through a [courier].
//! While they are full, both would queue for a core in every call. The writer then gets an **escort**: the reader becomes a
//! real-time thread, moves to the writer's core, and sleeps between its requests. It thus runs the moment that the writer sleeps,
//! and the writer keeps its place in that core's queue (journal/escorts.md).
//!
//! The writer's own priority is never touched. It must have an ordinary turn before each request, so an escort starves nobody.

mod courier;

use std::time::Duration;

use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use self::courier::Courier;
pub(crate) use self::courier::Parcel;
use crate::linux::callers::core_of;
use crate::linux::policy::{policy_of, set_policy};

const STREAK_MIN: u32 = 8;
const ESCORT_PRIORITY: i32 = 1;
/// While it is bound to one core, the reader cannot escape a real-time program that has that core.
const MOVING_PRIORITY: i32 = 99;
/// Finding the writer's core costs about as much as a write.
const WRITES_PER_LOOK: u32 = 32;
const WRITES_PER_LOOK_AFTER_PARTING: u32 = 4;
/// A writer that has left the reader's core so often in a row has idle cores to go to.
const PARTINGS_MAX: u32 = 3;
/// A few times what a futile escort costs.
const DELAY_PER_TRY: Duration = Duration::from_millis(2);

pub(crate) struct Stream {
    thread: u32,
    /// Rises with each write, and is halved by each other request.
    streak: u32,
    crowding: Crowding,
    is_escorted: bool,
    courier: Courier,
}

impl Stream {
    /// `send` is for the courier, and so must take no lock and allocate nothing.
    pub fn new(send: impl Fn(Parcel) + Send + 'static) -> Stream {
        let (crowding, courier) = (Crowding::default(), Courier::new(send));
        Stream { thread: 0, streak: 0, crowding, is_escorted: false, courier }
    }

    /// Comes before the write is answered.
    pub fn note_write(&mut self, thread: u32) {
        if thread != self.thread {
            (self.thread, self.streak) = (thread, 0);
        }
        self.streak = (self.streak + 1).min(2 * STREAK_MIN);
        // A thread in another process namespace has no number here.
        let is_stream = self.streak >= STREAK_MIN && thread != 0;
        match is_stream && !self.crowding.is_crowded {
            true => self.courier.note_write(thread),
            false => self.courier.dismiss(),
        }
        if is_stream && self.crowding.is_look_due() {
            self.follow_writer();
        }
        self.escort(is_stream && self.crowding.is_crowded);
    }

    /// For the write that has just been noted.
    pub fn answer(&self, unique: u64, answer: impl FnOnce()) {
        self.courier.expect(unique, answer);
    }

    pub fn note_other_request(&mut self) {
        self.streak /= 2;
        self.escort(false);
        if self.streak < STREAK_MIN {
            self.courier.dismiss();
        }
    }

    /// The reader is about to sleep.
    pub fn note_sleep(&mut self) {
        self.courier.dismiss();
    }

    /// The reader has stayed awake for the next write, and has lost its core meanwhile.
    pub fn note_delay(&mut self, delay: Duration) {
        self.crowding.note_delay(delay);
    }

    /// If so, this thread must wait for nothing but by sleeping, since it would keep its core from whoever it waits for.
    pub fn is_escorted(&self) -> bool {
        self.is_escorted
    }

    fn escort(&mut self, is_wanted: bool) {
        if is_wanted && !self.is_escorted {
            self.is_escorted = is_ordinary() && set_priority(ESCORT_PRIORITY);
            if !self.is_escorted {
                self.crowding.give_up();
            }
        } else if !is_wanted && std::mem::take(&mut self.is_escorted) {
            set_priority(0);
        }
    }

    fn follow_writer(&mut self) {
        self.escort(true);
        if self.is_escorted {
            let elsewhere = core_of(self.thread).filter(|&core| core != sched_getcpu());
            self.crowding.note_look(elsewhere.is_none());
            elsewhere.filter(|_| self.crowding.is_crowded).into_iter().for_each(move_to);
        }
    }
}

/// Whether the machine's cores are full, as far as the writes have shown. That outlasts a stream.
#[derive(Default)]
struct Crowding {
    is_crowded: bool,
    partings: u32,
    writes_until_look: u32,
    /// Since the cores were last found idle.
    delay: Duration,
}

impl Crowding {
    fn note_delay(&mut self, delay: Duration) {
        self.delay += delay;
        self.is_crowded = self.delay >= DELAY_PER_TRY;
    }

    /// For each write of a stream.
    fn is_look_due(&mut self) -> bool {
        self.writes_until_look = self.writes_until_look.saturating_sub(1);
        self.is_crowded && self.writes_until_look == 0
    }

    fn note_look(&mut self, are_together: bool) {
        self.partings = if are_together { 0 } else { self.partings + 1 };
        match self.partings {
            0 => self.writes_until_look = WRITES_PER_LOOK,
            1..PARTINGS_MAX => self.writes_until_look = WRITES_PER_LOOK_AFTER_PARTING,
            _ => self.give_up(),
        }
    }

    fn give_up(&mut self) {
        *self = Crowding::default();
    }
}

/// Whether the operator has neither chosen a policy for this thread nor lowered its priority.
fn is_ordinary() -> bool {
    policy_of(0) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_OTHER
        && getpriority_process(None).is_ok_and(|nice| nice <= 0)
}

/// Of this thread, where zero is none in real time. The threads that it starts do not inherit it. A container may forbid it.
fn set_priority(priority: i32) -> bool {
    let policy = if priority == 0 { libc::SCHED_OTHER } else { libc::SCHED_FIFO };
    set_policy(0, policy | libc::SCHED_RESET_ON_FORK, priority)
}

/// The cores that this thread may use, and then `core` alone, if it is among them.
fn only(core: usize) -> Option<(CpuSet, CpuSet)> {
    let allowed = sched_getaffinity(None).ok().filter(|it| core < CpuSet::MAX_CPU && it.is_set(core))?;
    let mut only = CpuSet::new();
    only.set(core);
    Some((allowed, only))
}

/// This thread is not left bound to that core, since the threads that it starts would be too.
fn move_to(core: usize) {
    if let Some((allowed, only)) = only(core)
        && set_priority(MOVING_PRIORITY)
    {
        let _or_it_stays = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, &allowed));
        set_priority(ESCORT_PRIORITY);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use rustix::process::setpriority_process;

    use super::*;
    use crate::linux::callers::this_thread;

    fn is_real_time() -> bool {
        policy_of(0) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_FIFO
    }

    fn bind_to(core: usize) {
        sched_setaffinity(None, &only(core).unwrap().1).unwrap();
    }

    /// Runs `test` as an ordinary thread, with a writer that sleeps on the same core.
    fn beside_a_writer(test: impl FnOnce(u32) + Send) {
        if !thread::spawn(|| set_priority(MOVING_PRIORITY)).join().unwrap() {
            return println!("SKIPPED escorts, which need real-time priority");
        }
        let reader = || {
            assert!(set_priority(0) && setpriority_process(None, 0).is_ok());
            bind_to(sched_getcpu());
            let (tell, told) = mpsc::sync_channel(0);
            thread::spawn(move || (0..2).try_for_each(|_| tell.send(this_thread())));
            test(told.recv().unwrap());
        };
        thread::scope(|scope| scope.spawn(reader).join().unwrap());
    }

    fn write(stream: &mut Stream, writer: u32, count: u32) {
        (0..count).for_each(|_| stream.note_write(writer));
    }

    #[test]
    fn an_escort_needs_a_stream_and_a_delay_and_raises_only_the_reader() {
        beside_a_writer(|writer| {
            let mut stream = Stream::new(drop);
            write(&mut stream, writer, 100);
            assert!(!is_real_time());
            stream.note_delay(DELAY_PER_TRY);
            let ends: [fn(&mut Stream); 2] = [Stream::note_other_request, |it| it.note_write(0)];
            for end in ends {
                write(&mut stream, writer, 100);
                assert!(is_real_time() && stream.is_escorted());
                assert_eq!(policy_of(writer), libc::SCHED_OTHER);
                assert!(!thread::spawn(is_real_time).join().unwrap());
                end(&mut stream);
                assert!(!is_real_time() && !stream.is_escorted());
            }
            for _ in 0..100 {
                write(&mut stream, writer, 2);
                assert!(!is_real_time());
                stream.note_other_request();
            }
        })
    }

    #[test]
    fn a_reader_whose_priority_the_operator_has_lowered_gives_no_escort() {
        let ways: [fn() -> bool; 2] =
            [|| setpriority_process(None, 3).is_ok(), || set_policy(0, libc::SCHED_BATCH, 0)];
        for lower in ways {
            beside_a_writer(|writer| {
                assert!(lower());
                let mut stream = Stream::new(drop);
                stream.note_delay(DELAY_PER_TRY);
                write(&mut stream, writer, 100);
                assert!(!is_real_time() && !stream.is_escorted());
            })
        }
    }

    #[test]
    fn a_writer_that_keeps_leaving_shows_idle_cores_until_a_later_delay() {
        let mut crowding = Crowding::default();
        let write = |crowding: &mut Crowding, count, are_together: fn(u32) -> bool| {
            let mut looks = 0;
            for _ in 0..count {
                if crowding.is_look_due() {
                    looks += 1;
                    crowding.note_look(are_together(looks));
                }
            }
            looks
        };
        crowding.note_delay(DELAY_PER_TRY);
        write(&mut crowding, 1000, |look| look % 2 == 0);
        assert!(crowding.is_crowded);
        assert!(write(&mut crowding, 100, |_| false) <= PARTINGS_MAX);
        crowding.note_delay(DELAY_PER_TRY / 2);
        assert_eq!(write(&mut crowding, 1000, |_| true), 0);
        crowding.note_delay(DELAY_PER_TRY / 2);
        assert!(crowding.is_crowded);
    }

    #[test]
    fn the_reader_goes_to_the_writers_core_and_is_not_bound_to_it() {
        let allowed = sched_getaffinity(None).unwrap();
        beside_a_writer(|_| {
            sched_setaffinity(None, &allowed).unwrap();
            for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2) {
                // Another real-time thread may send it on at once.
                let arrives = |_| {
                    move_to(core);
                    core_of(this_thread()) == Some(core)
                };
                assert!((0..10_000).any(arrives));
                assert_eq!(sched_getaffinity(None).unwrap(), allowed);
            }
        })
    }
}
