//! Waiting for a condition on state that tasks share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

/// A condition variable for tasks: whoever changes the state notifies, and waiters look again.
#[derive(Default)]
pub struct Signal {
    waiters: RefCell<BTreeMap<u64, Waker>>,
    next_waiter: Cell<u64>,
    notifications: Cell<u64>,
}

impl Signal {
    pub fn notify(&self) {
        self.notifications.set(self.notifications.get() + 1);
        self.waiters.take().into_values().for_each(Waker::wake);
    }

    /// Ends at the first notification after this call, even one that comes before it is awaited.
    pub fn notified(&self) -> impl Future<Output = ()> + Unpin + '_ {
        let waiter = self.next_waiter.replace(self.next_waiter.get() + 1);
        Notified { signal: self, waiter, seen: self.notifications.get() }
    }

    pub async fn wait_for<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        loop {
            match look() {
                Some(found) => return found,
                None => self.notified().await,
            }
        }
    }

    pub async fn wait_until(&self, mut holds: impl FnMut() -> bool) {
        self.wait_for(|| holds().then_some(())).await;
    }
}

struct Notified<'a> {
    signal: &'a Signal,
    waiter: u64,
    seen: u64,
}

impl Future for Notified<'_> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.signal.notifications.get() != self.seen {
            return Poll::Ready(());
        }
        self.signal.waiters.borrow_mut().insert(self.waiter, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Notified<'_> {
    fn drop(&mut self) {
        self.signal.waiters.borrow_mut().remove(&self.waiter);
    }
}
