//! The last resort of a lease whose threads are stuck behind an ordinary one.
//!
//! [`lock`](crate::lock) deals with the node's own lock. There are many more, in queues, in the heap and in
//! the kernel, and on a full machine the holder of any may wait seconds for a processor. Whichever it is, it is
//! held by a thread of this process. So when no datagram has been heard for too long, they all go first for a moment.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

use larkfs_base::{Instant, lease_times};
use larkfs_net::{Loan, hasten_this_thread};
use rustix::process::Pid;

use crate::clock::{self, Alarm};

const SILENCE_MAX: Duration = lease_times::RENEWAL_OVERDUE;
/// The alarm is put off no more often than this.
const RESOLUTION: Duration = Duration::from_millis(50);
/// If that has not helped, the silence is the network's.
const LOAN_TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Rescue {
    alarm: Arc<Alarm>,
    heard_at: AtomicU64,
}

impl Rescue {
    /// Its thread does not wake while all is well.
    pub(crate) fn start() -> io::Result<Arc<Rescue>> {
        let rescue = Arc::new(Rescue { alarm: Arc::new(Alarm::new()?), heard_at: AtomicU64::new(0) });
        let (alarm, weak) = (rescue.alarm.clone(), Arc::downgrade(&rescue));
        thread::Builder::new().name("rescue".into()).spawn(move || {
            hasten_this_thread();
            while weak.strong_count() > 0 {
                alarm.wait();
                weak.upgrade().inspect(|rescue| rescue.hasten_all());
            }
        })?;
        Ok(rescue)
    }

    /// The logic has dealt with some datagrams.
    pub(crate) fn note_heard(&self) {
        let now = clock::now();
        if now - self.heard_at() >= RESOLUTION {
            self.heard_at.store(now.0, Ordering::Relaxed);
            self.alarm.set(now + SILENCE_MAX);
        }
    }

    fn heard_at(&self) -> Instant {
        Instant(self.heard_at.load(Ordering::Relaxed))
    }

    fn hasten_all(&self) {
        let (began, threads) =
            (clock::now(), fs::read_dir("/proc/self/task").into_iter().flatten().flatten());
        let after = began - self.heard_at();
        let threads = threads.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        let loans: Vec<Loan> = threads.filter_map(Loan::to).collect();
        while clock::now() - self.heard_at() >= SILENCE_MAX && clock::now() - began < LOAN_TIME_MAX {
            thread::sleep(RESOLUTION);
        }
        drop(loans);
        tracing::debug!(?after, took = ?(clock::now() - began), "heard no datagrams, and hastened every thread");
    }
}

impl Drop for Rescue {
    fn drop(&mut self) {
        // Lets its thread see that it is no longer needed.
        self.alarm.set(Instant(0));
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    #[test]
    fn a_silence_hastens_an_ordinary_thread_until_datagrams_are_heard_again() {
        let _alone = crate::PRIORITIES.lock();
        let nice = || getpriority_process(None).unwrap();
        let may_hasten = thread::spawn(move || setpriority_process(None, -15).is_ok()).join().unwrap();
        let (own, rescue) = (nice(), Rescue::start().unwrap());
        rescue.note_heard();
        while may_hasten && nice() > -15 {
            thread::sleep(RESOLUTION);
        }
        while nice() != own {
            rescue.note_heard();
            thread::sleep(RESOLUTION);
        }
    }
}
