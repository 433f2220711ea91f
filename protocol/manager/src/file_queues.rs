//! A fair lock for each file, which takes memory only while it is in use.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use larkfs_base::Ino;
use larkfs_host::{Budget, Permit};

/// No real bound: it makes a budget into a lock for many sharers or one owner.
const SHARERS_MAX: usize = 1 << 20;

/// The requests for one shard's files. Those for one file get their turns in the order of their arrival.
#[derive(Default)]
pub(crate) struct FileQueues(RefCell<BTreeMap<Ino, Rc<Budget>>>);

/// A place in a file's queue, which is given up when this is dropped.
pub(crate) struct Turn<'a> {
    queues: &'a FileQueues,
    ino: Ino,
    queue: Rc<Budget>,
    permit: Option<Permit>,
}

impl FileQueues {
    /// Waits for a turn that other callers of this method may share.
    pub async fn shared(&self, ino: Ino) -> Turn<'_> {
        self.take(ino, 1).await
    }

    pub async fn exclusive(&self, ino: Ino) -> Turn<'_> {
        self.take(ino, SHARERS_MAX).await
    }

    async fn take(&self, ino: Ino, shares: usize) -> Turn<'_> {
        let queue =
            self.0.borrow_mut().entry(ino).or_insert_with(|| Rc::new(Budget::new(SHARERS_MAX))).clone();
        let mut turn = Turn { queues: self, ino, queue, permit: None };
        turn.permit = Some(turn.queue.take(shares).await);
        turn
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // Only the table and this turn are left.
        if Rc::strong_count(&self.queue) == 2 {
            self.queues.0.borrow_mut().remove(&self.ino);
        }
    }
}
