//! Keeping a writer and the thread that answers it on one core.
//!
//! Linux wakes an ordinary thread on an idle core if there is one, and waking that core takes longer than all the rest of a
//! small write. A real-time thread wakes where it last ran. So the writer is made one, and the reader moves to its core, where
//! they take turns (journal/escorts.md).
//!
//! A writer that goes on to compute would keep that core from everybody, the reader included. So a **watch** of a higher
//! priority ends an escort under which no write has come for a moment.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, Thread};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::linux::callers::{core_of, lock_loans, real_time_limit};
use crate::linux::policy::{policy_of, set_policy};

/// Of a thread that has the stream's loan, and no escort.
const LENT_POLICY: i32 = libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK;
/// Not that of a hurried thread, so that neither loan is taken for the other.
const ESCORTED_POLICY: i32 = libc::SCHED_RR | libc::SCHED_RESET_ON_FORK;
/// A writer computes under an escort for at most twice as long.
const WATCH_INTERVAL: Duration = Duration::from_micros(500);
/// Linux kills a real-time thread that runs for longer than its process allows.
const REAL_TIME_LIMIT_MIN: Duration = Duration::from_millis(100);
/// Beginning an escort or finding a writer's core costs about as much as a write, and may be futile.
const WRITES_PER_TRY: u32 = 8;

#[derive(Default)]
pub(super) struct Escort {
    /// It is started for the first writer.
    watch: Option<Thread>,
    watched: Arc<Watched>,
    may_be_apart: bool,
    writes_until_try: u32,
}

#[derive(Default)]
struct Watched {
    /// Whether the watch has got its priority. A container may forbid that.
    is_ready: AtomicBool,
    /// Zero for none.
    writer: AtomicU32,
    has_written: AtomicBool,
    /// For a change of `writer`. The reader has it only while no escorted writer can take its core, so the watch waits for none.
    turn: Mutex<()>,
}

impl Escort {
    /// For each write of a thread that has the stream's loan, before it is answered.
    pub fn note_write(&mut self, writer: u32) {
        self.watched.has_written.store(true, SeqCst);
        self.writes_until_try = self.writes_until_try.saturating_sub(1);
        let (may_be_apart, is_on) = (std::mem::take(&mut self.may_be_apart), self.watched.writer() != 0);
        if self.writes_until_try == 0 && (may_be_apart || !is_on) {
            self.writes_until_try = WRITES_PER_TRY;
            if is_on || self.begin(writer) {
                core_of(writer).inspect(|&core| move_to(core));
            }
        }
    }

    /// The reader has found no request. On one core, the next write would be there by the time that it runs again.
    pub fn note_wait(&mut self) {
        self.may_be_apart = true;
    }

    /// The writer is left with the stream's loan, and the watch touches it no more.
    pub fn end(&mut self) {
        demote(self.watched.writer());
        let _turn = self.watched.take_turn();
        self.watched.writer.store(0, SeqCst);
        self.writes_until_try = 0;
    }

    fn begin(&mut self, writer: u32) -> bool {
        if self.watch.is_none() {
            let watched = self.watched.clone();
            let started = thread::Builder::new().name("escort".into()).spawn(move || watched.watch());
            self.watch = started.ok().map(|it| it.thread().clone());
        }
        let Some(watch) = self.watch.as_ref().filter(|_| self.watched.is_ready.load(SeqCst)) else {
            return false;
        };
        let _turns = (lock_loans(), self.watched.take_turn());
        // The writer cannot run before it is answered, and is watched by then.
        let has_begun = policy_of(writer) == LENT_POLICY
            && real_time_limit(writer) >= Some(REAL_TIME_LIMIT_MIN)
            && set_policy(writer, ESCORTED_POLICY, 1);
        if has_begun {
            self.watched.writer.store(writer, SeqCst);
            watch.unpark();
        }
        has_begun
    }
}

impl Watched {
    fn writer(&self) -> u32 {
        self.writer.load(SeqCst)
    }

    fn take_turn(&self) -> impl Drop {
        self.turn.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn watch(&self) {
        self.is_ready.store(set_policy(0, libc::SCHED_FIFO, 2), SeqCst);
        while self.is_ready.load(SeqCst) {
            if self.writer() == 0 {
                thread::park();
            } else if self.has_written.swap(false, SeqCst) {
                thread::sleep(WATCH_INTERVAL);
            } else {
                let _turn = self.take_turn();
                demote(self.writer.swap(0, SeqCst));
            }
        }
    }
}

/// Takes a borrower of the stream's loan out of real time. Zero is nobody.
pub(super) fn demote(writer: u32) {
    if writer != 0 && policy_of(writer) == ESCORTED_POLICY {
        set_policy(writer, LENT_POLICY, 0);
    }
}

/// This thread is not bound to that core, since the threads that it starts would be too.
pub(super) fn move_to(core: usize) {
    let allowed = Some(core).filter(|&it| it != sched_getcpu()).and_then(|_| sched_getaffinity(None).ok());
    if let Some(allowed) = allowed.filter(|it| core < CpuSet::MAX_CPU && it.is_set(core)) {
        let mut only = CpuSet::new();
        only.set(core);
        let _or_it_stays = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, &allowed));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::CommandExt;
    use std::process::{Child, Command};
    use std::time::Instant;

    use rustix::process::{Pid, Resource, Rlimit, getuid, prlimit};
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    /// A process that sleeps, as a writer does until it is answered. `None` without the right to real time.
    fn writer() -> Option<impl std::ops::Deref<Target = Child>> {
        writer_as(getuid().as_raw())
    }

    fn writer_as(user: u32) -> Option<impl std::ops::Deref<Target = Child>> {
        if !thread::spawn(|| set_policy(0, libc::SCHED_FIFO, 2)).join().unwrap() {
            println!("SKIPPED escorts, which need real-time priority");
            return None;
        }
        let job = Command::new("sleep").arg("1000").uid(user).spawn().unwrap();
        assert!(set_policy(job.id(), LENT_POLICY, 0));
        Some(scopeguard::guard(job, |mut job| drop(job.kill().and_then(|()| job.wait()))))
    }

    fn eventually(mut holds: impl FnMut() -> bool) {
        let began = Instant::now();
        while !holds() {
            assert!(began.elapsed() < Duration::from_secs(30), "it never happened");
            thread::yield_now();
        }
    }

    fn write_until_escorted(escort: &mut Escort, writer: u32) {
        eventually(|| {
            escort.note_write(writer);
            policy_of(writer) == ESCORTED_POLICY
        })
    }

    #[test]
    fn an_escort_ends_when_it_is_told_to_and_when_no_write_comes() {
        let (Some(writer), mut escort) = (writer(), Escort::default()) else { return };
        write_until_escorted(&mut escort, writer.id());
        escort.end();
        assert_eq!(policy_of(writer.id()), LENT_POLICY);
        for _ in 0..2 {
            write_until_escorted(&mut escort, writer.id());
            eventually(|| policy_of(writer.id()) == LENT_POLICY);
        }
    }

    #[test]
    fn a_writer_that_has_chosen_its_policy_or_would_be_killed_gets_none() {
        let (Some(writer), mut escort) = (writer(), Escort::default()) else { return };
        write_until_escorted(&mut escort, writer.id());
        escort.end();
        assert!(set_policy(writer.id(), libc::SCHED_BATCH, 0) && !escort.begin(writer.id()));
        let limit = Rlimit { current: Some(1000), maximum: Some(1000) };
        prlimit(Some(Pid::from_child(&writer)), Resource::Rttime, limit).unwrap();
        assert!(set_policy(writer.id(), LENT_POLICY, 0) && !escort.begin(writer.id()));
    }

    #[test]
    fn another_users_writer_gets_one_from_a_node_that_may_not_change_its_limits() {
        const NOBODY: u32 = 65_534;
        let Some(writer) = getuid().is_root().then(|| writer_as(NOBODY)).flatten() else { return };
        let (writer, mut own) = (writer.id(), capabilities(None).unwrap());
        own.effective.remove(CapabilitySet::SYS_RESOURCE);
        let node = thread::spawn(move || {
            set_capabilities(None, own).unwrap();
            write_until_escorted(&mut Escort::default(), writer)
        });
        node.join().unwrap();
    }

    #[test]
    fn the_reader_goes_to_the_writers_core_and_is_not_bound_to_it() {
        let (allowed, me) = (sched_getaffinity(None).unwrap(), crate::linux::callers::this_thread());
        for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2) {
            eventually(|| {
                move_to(core);
                core_of(me) == Some(core)
            });
            assert_eq!(sched_getaffinity(None).unwrap(), allowed);
        }
    }
}
