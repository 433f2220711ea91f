//! Holding a page fill that has found the end of its file, until the kernel knows of that end.
//!
//! The kernel pads a short fill with zeroes, and may ignore what it says of the size. The padding would
//! then pass for contents. But the kernel keeps no answer at all during a call that resizes the file,
//! and that call may be waiting for the fill. Then the fill gives way, and its pages are dropped again.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;

use super::{Copies, HOLD_MAX};
use crate::wire::abi::InHeader;

const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// Far more of the guard's answers than other calls can overtake in a row, with writes held back.
const FUTILE_ANSWERS_MAX: u32 = 16;

pub(super) struct HeldFill {
    pub ino: Ino,
    end: u64,
    /// To the guard, since a call was last known to be resizing the file.
    answers: Cell<u32>,
}

impl Copies {
    /// Waits until the kernel takes the file to end by `end`. Returns false if it gave way instead.
    /// The fill `is_in_the_way` while this node waits for the file's pages to be dropped.
    pub async fn shorten(&self, ino: Ino, end: u64, is_in_the_way: impl Fn() -> bool) -> bool {
        self.count_taken();
        if !self.can_renew || self.entry(ino).is_some_and(|entry| entry.size_max <= end) {
            return true;
        }
        self.host.meters().add("mount_fills_held", 1);
        let fill = Rc::new(HeldFill { ino, end, answers: Cell::new(0) });
        self.fills.borrow_mut().push(fill.clone());
        scopeguard::defer! {
            self.fills.borrow_mut().retain(|other| !Rc::ptr_eq(other, &fill));
            self.renewed.notify();
        }
        let mut shortening = pin!(async {
            self.await_imposed(ino, |entry| entry.size.last_shown > end).await;
            self.outlast_timeout(ino).await;
            self.guard.shorten(ino, end).await;
            self.ledger.borrow_mut().note_end(ino, end);
        });
        let limit = self.host.now() + HOLD_MAX;
        while self.host.timeout(LOOK_INTERVAL, &mut shortening).await.is_err() {
            let is_unanswered = self.resizing.borrow().contains(&ino);
            if is_unanswered
                || self.imposed.borrow().iter().any(|it| it.ino == ino && !it.delivery.is_applied())
            {
                fill.answers.set(0);
            }
            // Before its answer, a call waits through a drop: its own, or another node's that waits for it
            // in turn. After it, the call waits in the kernel, and only the futile answers show that.
            if (is_unanswered && is_in_the_way())
                || fill.answers.get() > FUTILE_ANSWERS_MAX
                || self.host.now() > limit
            {
                self.host.meters().add("mount_fills_given_way", 1);
                return false;
            }
        }
        true
    }

    /// Where the file must be said to end, if this is the guard asking on behalf of a fill.
    pub fn end_for(&self, caller: InHeader) -> Option<u64> {
        let fills = self.fills.borrow();
        let held = || fills.iter().filter(|fill| fill.ino.0 == caller.nodeid);
        let end = held().map(|fill| fill.end).min().filter(|_| self.guard.has_thread(caller.pid))?;
        held().for_each(|fill| fill.answers.update(|answers| answers + 1));
        Some(end)
    }

    /// Lasts until the result is dropped. The kernel lets only one call at a time resize a file.
    pub fn begin_resizing(&self, ino: Ino) -> impl Drop {
        self.resizing.borrow_mut().insert(ino);
        scopeguard::guard((), move |()| _ = self.resizing.borrow_mut().remove(&ino))
    }
}
