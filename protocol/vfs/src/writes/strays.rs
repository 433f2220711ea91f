//! Keeping the bytes of a cached append out of sight.
//!
//! Linux copies an append into the pages at its own end before it sends the request. If another machine has moved that end,
//! the bytes are **strays**, and nothing but the kernel's size hides them. Handles that are opened to append have direct I/O
//! where that can be mapped. For all others, the size rises only once the call has no further piece and its pages have gone.
//!
//! A cached write that begins past the kernel's end makes strays too: it zeroes the rest of that end's page.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use futures::FutureExt;

use crate::kernel::SystemCall;
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER};
use crate::settling::{PATIENCE, PEEK_INTERVAL};
use crate::types::Origin;
use crate::vfs::Vfs;

#[derive(Clone, PartialEq)]
pub(super) struct CachedWrite {
    pub origin: Origin,
    pub aim: Range<u64>,
    pub has_o_append: bool,
}

#[derive(Default)]
pub(crate) struct Strays {
    /// Until its pages have been swept.
    unanswered: RefCell<Option<CachedWrite>>,
    /// A cached write has been known to append.
    pub are_likely: Cell<bool>,
    /// A plain write has the inode's lock, and has yet to look at the size.
    awaits_size: Cell<bool>,
    /// The kernel may have taken no attributes in since the last cached write, so the next would come unannounced.
    pub may_not_ask: Cell<bool>,
    /// A call that may be waiting for the page of this old end would put strays there, in sight of mappings.
    awaited_end: Cell<Option<u64>>,
    /// The size has stayed for a call that may be waiting for another machine's save.
    hold_size: Cell<bool>,
}

impl Strays {
    /// An append has further pieces, and this one has no answer yet.
    pub fn are_coming(&self) -> bool {
        self.hold_size.get() && self.unanswered.borrow().is_some()
    }

    pub fn would_meet(&self, filled: &Range<u64>) -> bool {
        self.awaited_end.get().is_some_and(|end| filled.contains(&end))
    }

    pub(super) fn begin(&self, write: CachedWrite) -> impl Drop {
        self.unanswered.replace(Some(write));
        self.hold_size.set(false);
        self.may_not_ask.set(true);
        self.awaited_end.set(None);
        scopeguard::guard((), |()| _ = (self.unanswered.take(), self.hold_size.take()))
    }
}

impl Vfs {
    /// The kernel's size may rise to `size` while the result is kept. `None` if it may not yet.
    pub(crate) async fn clear_of_strays(&self, pages: &Rc<FilePages>, size: u64) -> Option<Box<dyn Any>> {
        let (vnode, strays) = (pages.vnode(), &pages.writing.strays);
        if !self.may_have_cached_writer(pages) || self.has_caught_up(pages) && !self.is_watched(pages) {
            strays.awaited_end.set(None);
            return Some(Box::new(()));
        }
        let (old_end, began) = (*self.kernel_sizes(vnode).start(), self.host.now());
        let pause = self.shared().pause_for_resizing(pages.clone()).map(Rc::new).boxed_local().shared();
        while pause.clone().now_or_never().is_none() && !pages.is_changing() && !strays.awaits_size.get() {
            // Whoever has the inode's lock may be an appender that waits for this fill, which then goes first if it can.
            let awaits_fill = pages.is_filling(&(old_end..old_end + 1));
            if self.host.now() - began >= if awaits_fill { STUCK_AFTER } else { PATIENCE } {
                let (is_behind, are_likely) = (!self.has_caught_up(pages), strays.are_likely.get());
                if awaits_fill && (are_likely || is_behind && strays.may_not_ask.get()) {
                    strays.hold_size.set(true);
                    strays.awaited_end.set(is_behind.then_some(old_end));
                    return None;
                }
                tracing::debug!(?vnode, awaits_fill, "the size rises with no pause");
                break;
            }
            let _or_a_request_has_come = self.host.timeout(PEEK_INTERVAL, pause.clone()).await;
        }
        strays.awaited_end.set(None);
        let unanswered = || strays.unanswered.borrow().clone();
        if let Some(write) = unanswered().filter(|it| it.aim.end > old_end) {
            let goes_on = write.aim.start < size
                && write.aim.end.is_multiple_of(PAGE_BYTES)
                && self.appends(&write).await;
            strays.hold_size.set(goes_on && unanswered().is_some());
            if goes_on {
                return None;
            }
            let _or_one_is_dirty =
                self.host.timeout(PATIENCE, self.detach(pages.sweep(old_end..write.aim.end))).await;
            strays.unanswered.borrow_mut().take_if(|it| *it == write)?;
        }
        strays.hold_size.set(false);
        Some(Box::new(pause))
    }

    /// Linux asks for a file's capabilities after it has placed an append, but before a plain write looks at the size. It does
    /// so whenever it has taken attributes in since the last write.
    pub(crate) async fn catch_up_for_write(&self, origin: Origin, pages: Rc<FilePages>) {
        let (vnode, strays) = (pages.vnode(), &pages.writing.strays);
        let SystemCall::Write { appends, .. } = self.kernel.system_call(origin).await else { return };
        strays.are_likely.update(|are| are || appends == Some(true));
        if !appends.unwrap_or(strays.are_likely.get())
            && self.client.peek(vnode.ino()).await.is_ok_and(|it| it.size > *self.kernel_sizes(vnode).start())
        {
            strays.awaits_size.set(true);
            scopeguard::defer!(strays.awaits_size.set(false));
            let _or_its_write_sweeps = self.host.timeout(4 * PATIENCE, self.settle_unasked(vnode)).await;
        }
    }

    /// For a writer that comes to rest. Its next write will ask first.
    pub(super) fn have_next_write_ask(&self, pages: &FilePages) {
        if pages.writing.strays.may_not_ask.get() && self.is_watched(pages) {
            self.show_times(pages.vnode());
        }
    }

    /// If so, another machine's save must not wait for the size.
    pub(crate) fn is_size_held(&self, pages: &FilePages) -> bool {
        let (strays, end) = (&pages.writing.strays, *self.kernel_sizes(pages.vnode()).start());
        let is_suspect = strays.are_likely.get() || !self.has_caught_up(pages);
        strays.are_coming() || strays.hold_size.get() && is_suspect && pages.is_filling(&(end..end + 1))
    }

    fn is_watched(&self, pages: &FilePages) -> bool {
        pages.has_been_read() || self.handles.has_reader(pages.vnode())
    }

    async fn appends(&self, write: &CachedWrite) -> bool {
        match self.kernel.system_call(write.origin).await {
            SystemCall::Write { appends: Some(appends), .. } => appends,
            _ => write.has_o_append,
        }
    }
}
