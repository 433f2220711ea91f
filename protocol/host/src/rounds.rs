//! Work that many callers need to have done after they have asked, and that serves them all alike.

use std::cell::RefCell;
use std::rc::Rc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;

use crate::{Budget, Host};

/// So many callers have a round each, and wait for no other.
const ROUNDS_AT_ONCE_MAX: usize = 4;

pub struct Rounds<T> {
    host: Host,
    places: Budget,
    /// It has yet to begin.
    next: Rc<RefCell<Option<Shared<oneshot::Receiver<T>>>>>,
}

impl<T: Clone + 'static> Rounds<T> {
    pub fn new(host: &Host) -> Rounds<T> {
        Rounds { host: host.clone(), places: Budget::new(ROUNDS_AT_ONCE_MAX), next: Rc::default() }
    }

    /// Returns the result of a round that begins after this call. That is this caller's `work`, or another's.
    pub async fn join<F: Future<Output = T> + 'static>(&self, work: impl FnOnce() -> F) -> T {
        let next = self.next.borrow().clone();
        let next = match next {
            Some(next) => next,
            None => match self.places.try_take(1) {
                Some(_place) => return Box::pin(work()).await,
                None => self.plan(work()),
            },
        };
        match next.await {
            Ok(result) => result,
            Err(oneshot::Canceled) => std::future::pending().await, // The node has crashed.
        }
    }

    fn plan(&self, work: impl Future<Output = T> + 'static) -> Shared<oneshot::Receiver<T>> {
        let ((sender, result), places, next) = (oneshot::channel(), self.places.clone(), self.next.clone());
        self.host.spawn(async move {
            let _place = places.take(1).await;
            next.take();
            let _all_may_have_gone = sender.send(work.await);
        });
        self.next.borrow_mut().insert(result.shared()).clone()
    }
}
