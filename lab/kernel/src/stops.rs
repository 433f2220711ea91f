//! Keeping a program from its core at a chosen step, so that a test can try each step of a call in turn.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_host::Signal;

/// It stands for the thread of every errand that is lent a name.
pub(crate) const BORROWERS: u32 = u32::MAX;
/// And this for that of every errand that is to refresh attributes.
pub(crate) const REFRESHERS: u32 = u32::MAX - 1;
/// And this for that of the next errand that takes another size in, before it clears any page.
pub(crate) const NEXT_RESIZER: u32 = u32::MAX - 2;
/// And this for that of every errand that is to pass the inode's lock.
pub(crate) const TOUCHERS: u32 = u32::MAX - 3;
/// And this for that of every errand that is to raise a size.
pub(crate) const RAISERS: u32 = u32::MAX - 4;
/// And this for that of every errand that is to take an inode's lock by `fsync`.
pub(crate) const LOCK_TAKERS: u32 = u32::MAX - 5;
/// And this for that of every program that has cleared the ends of a hole, and has yet to remove the pages between them.
pub(crate) const CLEARERS: u32 = u32::MAX - 9;

#[derive(Default)]
pub(crate) struct Stops {
    /// For each thread, how many more steps it may take. `None` once it stands still.
    steps_left: RefCell<BTreeMap<u32, Option<usize>>>,
    lifted: Signal,
}

/// The program goes on once this is dropped. No loan of priority helps it before that.
pub struct Stop(Rc<Stops>, u32);

impl Stops {
    pub fn add(self: &Rc<Self>, thread: u32, steps: usize) -> Stop {
        self.steps_left.borrow_mut().insert(thread, Some(steps));
        Stop(self.clone(), thread)
    }

    pub async fn take_step(&self, thread: u32) {
        self.steps_left
            .borrow_mut()
            .entry(thread)
            .and_modify(|left| *left = left.and_then(|it| it.checked_sub(1)));
        self.lifted.wait_until(|| !self.holds(thread)).await
    }

    pub async fn lifted_from(&self, threads: &[u32]) {
        self.lifted.wait_until(|| !threads.iter().any(|&it| self.holds(it))).await
    }

    pub fn holds(&self, thread: u32) -> bool {
        self.steps_left.borrow().get(&thread) == Some(&None)
    }
}

impl Stop {
    pub fn is_reached(&self) -> bool {
        self.0.holds(self.1)
    }
}

impl Drop for Stop {
    fn drop(&mut self) {
        self.0.steps_left.borrow_mut().remove(&self.1);
        self.0.lifted.notify();
    }
}
