//! A mutex that does not keep a lease waiting on a machine whose processors are all taken.
//!
//! There an ordinary thread may wait a second for its turn. A plain mutex would pass that wait on to a hastened
//! thread: once for the holder, and once more for each sleeper that is woken first. So a hastened thread does not
//! queue but keeps trying, and lends its priority to a holder that makes no headway.

use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::{Mutex, MutexGuard, TryLockError};
use std::time::Duration;
use std::{hint, thread};

use larkfs_base::Backoff;
use larkfs_net::{Loan, is_this_thread_hastened};
use rustix::process::Pid;

const SPINS: u32 = 200;
const FIRST_PAUSE: Duration = Duration::from_micros(50);
/// The pause doubles up to this, and from then on priority is lent.
const PAUSE_MAX: Duration = Duration::from_millis(3);
const POISONED: &str = "a panic in the logic ends the node";

thread_local! {
    static THIS_THREAD: Pid = rustix::thread::gettid();
}

pub(crate) struct Lock<T> {
    mutex: Mutex<T>,
    /// The thread that took it last.
    holder: AtomicI32,
}

impl<T> Lock<T> {
    pub(crate) fn new(value: T) -> Lock<T> {
        Lock { mutex: Mutex::new(value), holder: AtomicI32::new(0) }
    }

    pub(crate) fn take(&self) -> MutexGuard<'_, T> {
        match is_this_thread_hastened() {
            true => self.insist_unless(|| false).expect("it does not give up"),
            false => self.own(self.mutex.lock().expect(POISONED)),
        }
    }

    pub(crate) fn try_take(&self) -> Option<MutexGuard<'_, T>> {
        match self.mutex.try_lock() {
            Ok(guard) => Some(self.own(guard)),
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Poisoned(_)) => panic!("{POISONED}"),
        }
    }

    fn own<'a>(&self, guard: MutexGuard<'a, T>) -> MutexGuard<'a, T> {
        self.holder.store(THIS_THREAD.with(|thread| thread.as_raw_nonzero().get()), Ordering::Relaxed);
        guard
    }

    /// For a hastened thread. `None` once it no longer needs the lock.
    pub(crate) fn insist_unless(&self, is_needless: impl Fn() -> bool) -> Option<MutexGuard<'_, T>> {
        let (mut spins, mut backoff, mut loans) = (0, Backoff::new(FIRST_PAUSE, PAUSE_MAX), Vec::new());
        while !is_needless() {
            if let Some(guard) = self.try_take() {
                return Some(guard);
            } else if spins < SPINS {
                spins += 1;
                hint::spin_loop();
            } else {
                if backoff.is_at_max() {
                    loans.extend(Pid::from_raw(self.holder.load(Ordering::Relaxed)).and_then(Loan::to));
                }
                thread::sleep(backoff.next_pause());
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn a_holder_that_keeps_a_hastened_thread_waiting_has_its_priority_until_it_lets_go() {
        let _alone = crate::PRIORITIES.lock();
        let (lock, nice) = (Lock::new(()), || getpriority_process(None).unwrap());
        let own = nice();
        let may_hasten = thread::spawn(move || setpriority_process(None, -15).is_ok()).join().unwrap();
        thread::scope(|scope| {
            let _held = lock.take();
            scope.spawn(|| {
                larkfs_net::hasten_this_thread();
                drop(lock.take());
            });
            while may_hasten && nice() > -15 {
                thread::sleep(PAUSE_MAX);
            }
        });
        assert_eq!(nice(), own);
    }
}
