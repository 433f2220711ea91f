//! Appenders share a turn at their file.
//!
//! A writer keeps its turn while its mark is committed, so that no rival gets a token before it has its own. But appenders are
//! not each other's rivals. So one that has recalled its rivals passes the turn on, and the marks of all who were waiting enter the
//! log together. Whoever else comes to the head of the line waits there until they have been answered, and so holds up any later ones.

use std::cell::Cell;
use std::rc::Rc;

use larkfs_host::Signal;

/// Those that have passed their turns on, and have not been answered.
#[derive(Default)]
pub(crate) struct Appenders {
    count: Cell<usize>,
    all_answered: Signal,
}

/// One of them, until this is dropped.
pub(crate) struct Share(Rc<Appenders>);

impl Appenders {
    pub fn join(self: &Rc<Self>) -> Share {
        self.count.update(|count| count + 1);
        Share(self.clone())
    }

    pub fn are_on_their_way(&self) -> bool {
        self.count.get() > 0
    }

    pub async fn answered(&self) {
        self.all_answered.wait_until(|| !self.are_on_their_way()).await
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.count.update(|count| count - 1);
        if !self.0.are_on_their_way() {
            self.0.all_answered.notify();
        }
    }
}
