//! Sleeping and deadlines, on the time that the machine passes in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_base::Instant;

use crate::Host;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

#[derive(Default)]
pub(crate) struct Timers {
    waiting: RefCell<BTreeMap<(Instant, u64), Waker>>,
    next_serial: Cell<u64>,
}

impl Timers {
    pub(crate) fn fire(&self, now: Instant) {
        let mut waiting = self.waiting.borrow_mut();
        while let Some(due) = waiting.first_entry().filter(|first| first.key().0 <= now) {
            due.remove().wake();
        }
    }

    pub(crate) fn next_deadline(&self) -> Option<Instant> {
        self.waiting.borrow().keys().next().map(|&(deadline, _)| deadline)
    }
}

struct Sleep {
    host: Host,
    key: (Instant, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.host.now() >= self.key.0 {
            return Poll::Ready(());
        }
        self.host.timers().waiting.borrow_mut().insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.host.timers().waiting.borrow_mut().remove(&self.key);
    }
}

impl Host {
    pub fn sleep_until(&self, deadline: Instant) -> impl Future<Output = ()> + Unpin + use<> {
        let serials = &self.timers().next_serial;
        Sleep { host: self.clone(), key: (deadline, serials.replace(serials.get() + 1)) }
    }

    pub fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Unpin + use<> {
        self.sleep_until(self.now() + span)
    }

    /// For a wait that looks at something once in each `period`. All such waits then wake the node together. Each by itself would
    /// cost a wake-up, and a crowd of them would take the time that their answers need.
    pub fn next_tick(&self, period: Duration) -> Instant {
        Instant((self.now() + period / 2).0.next_multiple_of(period.as_nanos() as u64))
    }

    /// Gives up on `future` at `deadline`. A result that is ready counts, however late.
    pub async fn until<T>(&self, deadline: Instant, future: impl Future<Output = T>) -> Result<T, TimedOut> {
        match select(pin!(future), self.sleep_until(deadline)).await {
            Either::Left((result, _)) => Ok(result),
            Either::Right(_) => Err(TimedOut),
        }
    }

    pub async fn timeout<T>(&self, span: Duration, future: impl Future<Output = T>) -> Result<T, TimedOut> {
        self.until(self.now() + span, future).await
    }
}
