//! This machine's own writes, after which the kernel raises its size of the file by itself.
//!
//! The writer does that some time after it has been answered. It may first wait for a core, and newer kernels make it
//! wait for every fill of the pages that it has written. Until then, nothing may rely on a smaller size.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;

use super::{Copies, RETRY_PAUSE};
use crate::delivery::Delivery;
use crate::wire::Reply;

/// Soon enough that a thread which is blocked for another reason is rarely still taken for the writer.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A caller that stays blocked for this long while a fill is held is waiting for that fill.
pub(super) const BLOCKED_LOOKS_MAX: u32 = 5;

/// The last call that may have extended an open file. The kernel lets only one such call run at a time.
pub(super) struct Extension {
    end: u64,
    delivery: Delivery,
    /// A task looks at the writer for as long as this lives.
    watched: Rc<()>,
}

impl Copies {
    /// Before a call that reaches to `end`, and that will be answered with `reply`.
    pub async fn begin_extending(self: &Rc<Self>, ino: Ino, end: u64, thread: u32, reply: &mut Reply) {
        self.note_locked_call(ino);
        self.pages.await_trims(ino, end).await;
        let watched = self.extensions.borrow_mut().remove(&ino).map(|earlier| earlier.watched);
        let watched = watched.unwrap_or_else(|| self.watch_extensions(ino));
        let delivery = Delivery::new(thread, reply);
        self.extensions.borrow_mut().insert(ino, Extension { end, delivery, watched });
        self.allow_size(ino, end);
        self.pages.drop_padding(ino, end).await;
    }

    fn watch_extensions(self: &Rc<Self>, ino: Ino) -> Rc<()> {
        let (copies, watched) = (self.clone(), Rc::new(()));
        let is_wanted = Rc::downgrade(&watched);
        self.host.spawn(async move {
            while is_wanted.strong_count() > 0 {
                copies.host.sleep(LOOK_INTERVAL).await;
                copies.is_extending(ino, 0);
            }
        });
        watched
    }

    /// A caller holds the inode's lock, so every earlier write or change has been taken in.
    pub fn note_locked_call(&self, ino: Ino) {
        self.pages.note_locked_call(ino);
        self.extensions.borrow().get(&ino).inspect(|it| it.delivery.note_taken(self.host.now()));
        for earlier in self.imposed.borrow().iter().filter(|it| it.ino == ino) {
            earlier.delivery.note_taken(self.host.now());
        }
        self.count_taken();
    }

    /// The thread has begun a call that is no part of a write.
    pub fn heard_from(&self, ino: Ino, thread: u32) {
        self.pages.heard_from(ino, thread);
        if let Some(extension) =
            self.extensions.borrow().get(&ino).filter(|it| it.delivery.is_written_to(thread))
        {
            extension.delivery.note_taken(self.host.now());
        }
    }

    /// Whether a writer has yet to raise the kernel's size past `size`.
    pub(super) fn is_extending(&self, ino: Ino, size: u64) -> bool {
        let mut extensions = self.extensions.borrow_mut();
        let Some(Extension { delivery, .. }) = extensions.get(&ino).filter(|it| it.end > size) else {
            return false;
        };
        let has_finished = delivery.is_done_with_pages(self.pages.unanswered_fills(ino) > 0);
        if has_finished {
            extensions.remove(&ino);
        }
        !has_finished
    }

    /// Whether a writer that has been answered is waiting for a page.
    pub(super) fn is_extension_blocked(&self, ino: Ino) -> bool {
        self.is_extending(ino, 0)
            && self.extensions.borrow().get(&ino).is_some_and(|it| it.delivery.was_blocked())
    }

    pub(super) async fn await_extension(&self, ino: Ino) {
        while self.is_extending(ino, 0) {
            self.host.sleep(RETRY_PAUSE).await;
        }
    }

    /// For a held fill that ends at `end`. Returns false if a writer that goes past that is waiting for the fill.
    pub(super) async fn outlast_extension(&self, ino: Ino, end: u64) -> bool {
        let mut blocked_looks = 0;
        while self.is_extending(ino, end) && blocked_looks < BLOCKED_LOOKS_MAX {
            blocked_looks = if self.is_extension_blocked(ino) { blocked_looks + 1 } else { 0 };
            self.host.sleep(RETRY_PAUSE).await;
        }
        !self.is_extending(ino, end)
    }
}
