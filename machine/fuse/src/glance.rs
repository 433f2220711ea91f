//! Looks into `/proc` that the node needs at once, but that a program could keep waiting for ever.
//!
//! Reading the `fdinfo` of an epoll descriptor waits while `epoll_wait` copies out its events, and so for a page that may
//! never come, or that the node itself must fill. So each look has a thread of its own, and is given up if that sleeps.

use std::cell::RefCell;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::caller::{Activity, activity, read};

const PATIENCE: Duration = Duration::from_millis(100);
/// On a busy machine a look also sleeps at locks of the kernel whose holders are waiting for a core. Giving it up can cost
/// an innocent program an error, so one that is not known to wait for an `fdinfo` must be found asleep so often.
const SLEEPS_MAX: u32 = 6;

/// Holds the look that was given up, if there is one. No other begins until it has ended, which bounds their number.
#[derive(Default)]
pub(crate) struct Glances(RefCell<Option<JoinHandle<()>>>);

impl Glances {
    /// `None` if this look, or an earlier one, is stuck.
    pub fn take<T: Send + 'static>(&self, look: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let mut stuck = self.0.borrow_mut();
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
        // One that only waits for a core is not stuck, and the node would get none either.
        let is_asleep = || looker.get().is_some_and(|&it| !matches!(activity(it), Activity::Runnable { .. }));
        let is_at_fdinfo =
            || looker.get().and_then(|&it| read(it, "wchan")).is_some_and(|it| it.contains("fdinfo"));
        let mut sleeps = 0;
        while sleeps < SLEEPS_MAX {
            match found.recv_timeout(PATIENCE) {
                Err(RecvTimeoutError::Timeout) if is_at_fdinfo() => break,
                Err(RecvTimeoutError::Timeout) if is_asleep() => sleeps += 1,
                Err(RecvTimeoutError::Timeout) => {}
                outcome => return outcome.ok(),
            }
        }
        found.try_recv().inspect_err(|_| *stuck = Some(running)).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_that_only_sleeps_for_a_while_is_not_given_up() {
        assert_eq!(Glances::default().take(|| thread::sleep(PATIENCE * 3 / 2)), Some(()));
    }

    #[test]
    fn one_that_sleeps_for_ever_is() {
        assert_eq!(Glances::default().take(|| thread::sleep(Duration::MAX)), None);
    }
}
