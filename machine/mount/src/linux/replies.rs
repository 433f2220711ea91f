//! Waiting for replies that the node's logic has given, and that other threads have yet to write.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, Sender, channel};

/// Nothing is ever sent. A channel is closed once all the replies of its time have been written.
#[derive(Clone)]
pub(crate) struct Replies(Rc<RefCell<(Sender<()>, Receiver<()>)>>);

impl Replies {
    pub fn new() -> Replies {
        Replies(Rc::new(RefCell::new(channel())))
    }

    /// To be dropped once the reply has been written.
    pub fn begin(&self) -> Sender<()> {
        self.0.borrow().0.clone()
    }

    /// The result blocks until all that have begun are written.
    pub fn barrier(&self) -> impl FnOnce() + Send + use<> {
        let (_, earlier) = self.0.replace(channel());
        let holds_later_barriers = self.begin();
        move || drop((earlier.recv(), holds_later_barriers))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::TryRecvError;

    use super::*;

    #[test]
    fn a_barrier_waits_for_earlier_replies_and_for_no_later_one() {
        let replies = Replies::new();
        let (earlier, first) = (replies.begin(), replies.barrier());
        let (_, second) = replies.0.replace(channel());
        let _later = replies.begin();
        assert_eq!(second.try_recv(), Err(TryRecvError::Empty));
        drop(earlier);
        first();
        assert_eq!(second.try_recv(), Err(TryRecvError::Disconnected));
    }
}
