//! A bound on how much of something is in use at once: bytes in flight, jobs, calls.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// A semaphore that serves its waiters in order of arrival.
#[derive(Clone)]
pub struct Budget(Rc<RefCell<State>>);

struct State {
    limit: usize,
    in_use: usize,
    line: BTreeMap<u64, Waker>,
    next_ticket: u64,
}

impl State {
    /// More than the whole limit is let through alone, so that it does not wait for ever.
    fn has_room(&self, amount: usize) -> bool {
        self.in_use == 0 || self.in_use + amount <= self.limit
    }

    fn wake_first(&self) {
        if let Some(first) = self.line.values().next() {
            first.wake_by_ref();
        }
    }
}

/// Gives its amount back when dropped.
#[must_use]
pub struct Permit {
    budget: Budget,
    amount: usize,
}

struct PlaceInLine<'a> {
    budget: &'a Budget,
    ticket: u64,
}

impl Budget {
    pub fn new(limit: usize) -> Budget {
        Budget(Rc::new(RefCell::new(State { limit, in_use: 0, line: BTreeMap::new(), next_ticket: 0 })))
    }

    pub fn in_use(&self) -> usize {
        self.0.borrow().in_use
    }

    pub fn set_limit(&self, limit: usize) {
        self.0.borrow_mut().limit = limit;
        self.0.borrow().wake_first();
    }

    pub fn try_take(&self, amount: usize) -> Option<Permit> {
        let mut state = self.0.borrow_mut();
        (state.line.is_empty() && state.has_room(amount)).then(|| self.issue(&mut state, amount))
    }

    pub async fn take(&self, amount: usize) -> Permit {
        let place = PlaceInLine { budget: self, ticket: self.0.borrow().next_ticket };
        self.0.borrow_mut().next_ticket += 1;
        poll_fn(|context| {
            let mut state = self.0.borrow_mut();
            let is_first = state.line.keys().next().is_none_or(|&first| first == place.ticket);
            if is_first && state.has_room(amount) {
                return Poll::Ready(self.issue(&mut state, amount));
            }
            state.line.insert(place.ticket, context.waker().clone());
            Poll::Pending
        })
        .await
    }

    fn issue(&self, state: &mut State, amount: usize) -> Permit {
        state.in_use += amount;
        Permit { budget: self.clone(), amount }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.budget.0.borrow_mut();
        state.in_use -= self.amount;
        state.wake_first();
    }
}

impl Drop for PlaceInLine<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.0.borrow_mut();
        state.line.remove(&self.ticket);
        state.wake_first();
    }
}
