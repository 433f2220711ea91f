//! Which write-backs of a file are held until their stores have been saved.
//!
//! `munmap` and `exit` send all of a file's dirty pages, and then wait for all that are being written. So it is enough to
//! hold one write-back until the later ones have been saved too. Holding each would cost a commit for each, and would
//! take all of the kernel's room for background requests, which the drop of another file's pages may need.

use std::cell::Cell;

use larkfs_host::{Budget, Permit};

pub(super) struct Holds {
    /// Taken by the write-back whose save is under way.
    saving: Budget,
    /// The earliest request that is held and has yet to begin its save, which will include whatever is buffered now.
    next: Cell<Option<u64>>,
}

impl Default for Holds {
    fn default() -> Holds {
        Holds { saving: Budget::new(1), next: Cell::new(None) }
    }
}

impl Holds {
    /// For a write-back whose stores have just been buffered. `None` if it can be answered at once. A later request
    /// cannot stand for it, since a program that is already waiting may have passed that request's pages.
    pub async fn await_turn(&self, request: u64) -> Option<Permit> {
        if self.next.get().is_some_and(|next| next < request) {
            return None;
        }
        self.next.set(Some(request));
        scopeguard::defer!(self.next.update(|next| next.filter(|&next| next != request)));
        Some(self.saving.take(1).await)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_waiting_write_back_stands_for_later_ones_until_its_save_begins() {
        let holds = Holds::default();
        let first = holds.await_turn(1).now_or_never().unwrap().unwrap();
        let mut third = Box::pin(holds.await_turn(3));
        assert!((&mut third).now_or_never().is_none());
        assert!(holds.await_turn(4).now_or_never().unwrap().is_none());
        assert!(holds.await_turn(2).now_or_never().is_none());
        drop(first);
        let _saving = third.now_or_never().unwrap().unwrap();
        assert!(holds.await_turn(5).now_or_never().is_none());
    }
}
