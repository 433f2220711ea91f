//! Looks into `/proc` that the node needs at once, but that a program could keep waiting for ever.
//!
//! Reading the `fdinfo` of an epoll descriptor waits while `epoll_wait` copies out its events, and so for a page that may
//! never come, or that the node itself must fill. So each look has a thread of its own, and is given up if that sleeps.
//! So it is if it works for too long, since the `fdinfo` of an epoll or inotify descriptor has a line for each watch.

use std::cell::{Cell, RefCell};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::caller::{Activity, activity, read};

/// How often the node sees what a look is doing.
const TICK: Duration = Duration::from_millis(20);
/// A look is given up when it has so often been found where a program can keep it waiting.
const WAITS_MAX: u32 = 5;
/// Parts of the names of those functions of the kernel: at an `fdinfo`, and at a link or a comparison, which wait for an `exec`.
const PLACES_OF_WAITS: [&str; 3] = ["fdinfo", "get_link", "kcmp"];
/// On a busy machine a look also sleeps at locks of the kernel whose holders are waiting for a core. Giving it up can cost
/// an innocent program an error, so one that is not known to wait for a program must be found asleep so often.
const SLEEPS_MAX: u32 = 30;
/// The same, for [`Glances::patient`].
const PATIENT_SLEEPS_MAX: u32 = 500;
/// Of processor time.
const WORK_MAX: Duration = Duration::from_millis(250);
/// After a look that a program has made slow, the node rests from looks for so many times as long as that was slow.
const REST_FACTOR: u32 = 4;

#[derive(Default)]
pub(crate) struct Glances {
    /// The look that was given up, if there is one. No other begins until it has ended, which bounds their number.
    stuck: RefCell<Option<JoinHandle<()>>>,
    rest_end: Cell<Option<Instant>>,
    /// How many have been followed by a rest.
    pub slow_looks: Cell<u64>,
    is_patient: bool,
}

impl Glances {
    /// For looks that are the last resort before a program is refused. They outlast the sleeps of a busy machine.
    pub fn patient() -> Glances {
        Glances { is_patient: true, ..Glances::default() }
    }

    /// Whether a look that can be done without should be. One slow look after another would cost the node its lease.
    pub fn are_resting(&self) -> bool {
        self.rest_end.get().is_some_and(|end| Instant::now() < end)
            || self.stuck.borrow().as_ref().is_some_and(|it| !it.is_finished())
    }

    /// `None` if this look, or an earlier one, is stuck.
    pub fn take<T: Send + 'static>(&self, look: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let mut stuck = self.stuck.borrow_mut();
        stuck.take_if(|it| it.is_finished());
        if stuck.is_some() {
            return None;
        }
        let ((report, found), looker) = (mpsc::channel(), Arc::new(OnceLock::new()));
        let its_number = looker.clone();
        let run = move || {
            its_number.get_or_init(|| rustix::thread::gettid().as_raw_pid() as u32);
            let _may_be_too_late = report.send(look());
        };
        let running = thread::Builder::new().name("glance".into()).spawn(run).ok()?;
        let (mut waits, mut sleeps, mut work) = (0, 0, Duration::ZERO);
        let sleeps_max = if self.is_patient { PATIENT_SLEEPS_MAX } else { SLEEPS_MAX };
        let is_wait = |place: String| PLACES_OF_WAITS.iter().any(|it| place.contains(it));
        let outcome = loop {
            match found.recv_timeout(TICK) {
                Err(RecvTimeoutError::Timeout) => {}
                outcome => break outcome.ok(),
            }
            let Some(&looker) = looker.get() else { continue };
            match activity(looker) {
                // One that only waits for a core is not stuck, and the node would get none either.
                Activity::Runnable { worked } => work = worked,
                _ if read(looker, "wchan").is_some_and(is_wait) => waits += 1,
                _ => sleeps += 1,
            }
            if waits >= WAITS_MAX || sleeps >= sleeps_max || work > WORK_MAX {
                break found.try_recv().inspect_err(|_| *stuck = Some(running)).ok();
            }
        };
        let cost = work + TICK * waits;
        if cost > TICK / 2 {
            self.slow_looks.update(|count| count + 1);
            self.rest_end.set(Some(Instant::now() + cost * REST_FACTOR));
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_that_only_sleeps_for_a_while_is_not_given_up() {
        assert_eq!(Glances::default().take(|| thread::sleep(Duration::from_millis(150))), Some(()));
    }

    #[test]
    fn nor_is_a_patient_one_that_sleeps_for_much_longer() {
        assert_eq!(Glances::patient().take(|| thread::sleep(TICK * SLEEPS_MAX * 2)), Some(()));
    }

    #[test]
    fn one_that_sleeps_for_ever_is() {
        assert_eq!(Glances::default().take(|| thread::sleep(Duration::MAX)), None);
    }
}
