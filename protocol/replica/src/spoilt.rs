//! Readings that have met a record which passed its checksum but makes no sense, as if bad memory had spoilt it.
//!
//! To take such a record for absent would give a wrong answer, and to panic would stop each replica in its turn. So the
//! reading never returns, and whatever waits for it can be called off.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use larkfs_host::Signal;

/// Those of one term.
#[derive(Default)]
pub struct SpoiltReadings {
    count: Cell<u64>,
    noted: Signal,
}

impl SpoiltReadings {
    pub(crate) async fn note<T>(&self) -> T {
        self.count.update(|count| count + 1);
        self.noted.notify();
        std::future::pending().await
    }

    pub fn is_empty(&self) -> bool {
        self.count.get() == 0
    }

    pub async fn first(&self) {
        self.noted.wait_until(|| !self.is_empty()).await;
    }

    /// Drops `work` once a reading of its own is spoilt. Tasks run one at a time, so one that is noted during a poll is its own.
    pub async fn guard<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        let poll = poll_fn(|context| {
            let before = self.count.get();
            match work.as_mut().poll(context) {
                Poll::Pending if self.count.get() > before => Poll::Ready(None),
                poll => poll.map(Some),
            }
        });
        poll.await
    }
}
