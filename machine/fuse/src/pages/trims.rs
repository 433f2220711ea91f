//! Answers after which the kernel may still clear the end of a page.
//!
//! When an answer changes the kernel's size of a file, the caller goes on to clear the cached bytes past that size. It
//! holds no lock in between, and may wait there for a core or for a fill. If the size were raised meanwhile, the caller
//! would clear real contents, which would then be read as zeroes. So nothing raises the size until it has finished.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use crate::delivery::Delivery;

/// The unfinished answers about one file.
#[derive(Default)]
pub(super) struct Trims {
    /// By thread, with the size that each has given.
    answers: RefCell<BTreeMap<u32, (u64, Delivery)>>,
    /// While there is one, a caller that is blocked may be waiting for it, for however long.
    pub unanswered_fills: Cell<usize>,
}

/// With more than this many, those that have finished are looked for.
const UNCHECKED_MAX: usize = 64;

impl Trims {
    pub fn note(&self, thread: u32, size: u64, delivery: Delivery) {
        if self.answers.borrow().len() >= UNCHECKED_MAX {
            self.first_below(u64::MAX);
        }
        self.answers.borrow_mut().insert(thread, (size, delivery));
    }

    /// The thread has begun another call.
    pub fn heard_from(&self, thread: u32) {
        self.answers.borrow_mut().remove(&thread);
    }

    pub fn is_any_blocked(&self) -> bool {
        self.first_below(u64::MAX);
        self.answers.borrow().values().any(|(_, delivery)| delivery.was_blocked())
    }

    /// The first offset below `size` from which a caller may still clear the file's pages.
    pub fn first_below(&self, size: u64) -> Option<u64> {
        let has_finished = |delivery: &Delivery| delivery.is_done_with_pages(self.unanswered_fills.get() > 0);
        let mut answers = self.answers.borrow_mut();
        answers.retain(|_, (from, delivery)| *from >= size || !has_finished(delivery));
        answers.values().map(|&(from, _)| from).filter(|&from| from < size).min()
    }
}
