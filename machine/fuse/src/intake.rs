//! Telling when the requests that the kernel has queued so far have all been handed to the logic.
//!
//! An empty queue does not show that, since a thread may have taken a request out and then lost its core.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use larkfs_host::Host;

use crate::caller::{Activity, activity};
use crate::wire::Device;

const LOOK_INTERVAL: Duration = Duration::from_micros(200);
/// For each request, a thread is in turn empty-handed, reading, and handing over.
const STAGES: u64 = 3;
const READING: u64 = 1;

/// The threads that take requests from the kernel.
#[derive(Default)]
pub(crate) struct Intake(Mutex<Vec<Arc<Progress>>>);

pub(crate) struct Progress {
    thread: u32,
    stages: AtomicU64,
}

impl Progress {
    pub fn begin_next_stage(&self) {
        self.stages.fetch_add(1, Ordering::SeqCst);
    }

    /// Whether it has handed over whatever it had when it had been through `earlier` stages.
    fn has_nothing_from(&self, earlier: u64) -> bool {
        let is_asleep = || matches!(activity(self.thread), Activity::Resting);
        self.stages() >= earlier.next_multiple_of(STAGES)
            || earlier % STAGES == READING && is_asleep() && self.stages() == earlier
    }

    fn stages(&self) -> u64 {
        self.stages.load(Ordering::SeqCst)
    }
}

impl Intake {
    /// Before the calling thread first reads a request.
    pub fn add_this_thread(&self) -> Arc<Progress> {
        let thread = rustix::thread::gettid().as_raw_pid() as u32;
        let progress = Arc::new(Progress { thread, stages: AtomicU64::new(0) });
        self.0.lock().unwrap_or_else(PoisonError::into_inner).push(progress.clone());
        progress
    }

    pub async fn await_earlier_requests(&self, host: &Host, device: &Device) {
        while device.has_request() {
            host.sleep(LOOK_INTERVAL).await;
        }
        let threads = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        for (earlier, progress) in Vec::from_iter(threads.iter().map(|it| (it.stages(), it))) {
            while !progress.has_nothing_from(earlier) {
                host.sleep(LOOK_INTERVAL).await;
            }
        }
    }
}
