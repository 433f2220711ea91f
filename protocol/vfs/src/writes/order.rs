//! Keeping a write in sight once a reader here has seen it.
//!
//! A cached write is in the kernel's pages before the client has taken it, which may take a recall. If those pages are dropped
//! meanwhile, the client's bytes are older than what readers have seen. So the write is **laid over** each fill until it is
//! answered. A fill cannot wait for it instead, since the write may be waiting for whoever needs that fill's page.
//!
//! Its request may not even have been sent. So after any drop that took no pause, and while one can come, `read` waits at the
//! gate until some request has the inode's lock.
//!
//! A direct write is the reverse: the client has it while the pages do not. So they go first, and it is then laid over fills too.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use futures::future::select;
use larkfs_base::{Bytes, Rope};
use larkfs_host::Signal;

use crate::ids::Vnode;
use crate::pages::{FilePages, overlap};
use crate::types::{AccessMode, OpenFlags, Origin};
use crate::vfs::Vfs;

#[derive(Default)]
pub(crate) struct Order {
    /// Where the unanswered write aims, and its bytes unless they are still waiting for their user's share of memory.
    write: RefCell<Option<(Range<u64>, Option<Bytes>)>>,
    /// The count of lapses when every write that was in the pages had last arrived.
    complete_at_lapse: Cell<Option<u64>>,
    /// How often that has been so.
    completions: Cell<u64>,
    changed: Signal,
}

impl Order {
    /// For each write. Nothing of it is laid over a fill once the result has been dropped.
    pub(super) fn begin(&self, cached: Option<Range<u64>>) -> impl Drop {
        self.write.replace(cached.map(|aim| (aim, None)));
        scopeguard::guard((), |()| _ = self.withdraw())
    }

    pub(super) fn show(&self, offset: u64, bytes: &Bytes) {
        self.write.replace(Some((offset..offset + bytes.len() as u64, Some(bytes.clone()))));
        self.changed.notify();
    }

    /// The write has failed, or may land elsewhere. Returns its bytes, if they were being shown.
    pub(super) fn withdraw(&self) -> Option<Bytes> {
        self.write.take().inspect(|_| self.changed.notify())?.1
    }

    fn is_in(&self, bytes: &Range<u64>) -> bool {
        self.write.borrow().as_ref().is_some_and(|(aim, _)| overlap(aim, bytes))
    }

    /// What a fill gives, for which the client has `filled`. `None` if it must wait [for the bytes](Order::until_known).
    pub fn lay_over(&self, offset: u64, filled: Rope) -> Option<Rope> {
        if larkfs_base::planted("fills-lack-a-waiting-write") {
            return Some(filled);
        }
        let (write, end) = (self.write.borrow(), offset + filled.len() as u64);
        let Some((aim, bytes)) = write.as_ref().filter(|(aim, _)| overlap(aim, &(offset..end))) else {
            return Some(filled);
        };
        let (from, to) = (aim.start.max(offset), aim.end.min(end));
        let mut shown = filled.slice(0..(from - offset) as usize);
        shown.push(bytes.as_ref()?.slice((from - aim.start) as usize..(to - aim.start) as usize));
        shown.append(filled.slice((to - offset) as usize..filled.len()));
        Some(shown)
    }

    pub async fn until_known(&self) {
        self.changed.wait_until(|| !matches!(*self.write.borrow(), Some((_, None)))).await
    }

    /// Changes whenever a request has the inode's lock.
    pub(super) fn completions(&self) -> u64 {
        self.completions.get()
    }

    /// No call is between its pages and its request, as when some request has the inode's lock.
    pub fn note_complete(&self, lapses: u64) {
        self.complete_at_lapse.set(Some(lapses));
        self.completions.update(|count| count + 1);
        self.changed.notify();
    }
}

impl FilePages {
    /// Pages may have been dropped until now.
    pub(crate) fn note_drop(&self) {
        if !self.is_lock_in_hand() {
            self.writing.order.complete_at_lapse.take();
        }
    }

    fn is_lock_in_hand(&self) -> bool {
        self.is_changing() || self.writing.pauses.lock.is_still()
    }
}

impl Vfs {
    /// From its end on, no page shows the bytes that this write replaces.
    pub(super) async fn show_direct_write(&self, pages: &Rc<FilePages>, offset: u64, data: &Bytes) {
        let size = self.client.size(pages.vnode().ino()).unwrap_or(u64::MAX);
        let replaced = offset..size.min(offset + data.len() as u64);
        if !replaced.is_empty() {
            let _no_fill_begins = pages.sweep(0..0);
            self.forget_pages(pages, replaced, false).await;
            pages.writing.order.show(offset, data);
        }
    }

    /// For a direct read, which goes by the client alone.
    pub(crate) async fn await_shown_write(&self, vnode: Vnode, bytes: Range<u64>) {
        let Some(pages) = self.pages.of(vnode) else { return };
        let may_be_in_pages =
            self.may_have_cached_writer(&pages) && (pages.has_had_pages() || self.handles.has_reader(vnode));
        if may_be_in_pages || pages.writing.order.is_in(&bytes) {
            self.pass_lock(vnode).await;
        }
    }

    /// Whether the pages of a write whose request has yet to be sent may have been dropped, or may be at any moment.
    pub(crate) fn may_hide_write(&self, vnode: Vnode) -> bool {
        self.pages.of(vnode).is_some_and(|pages| {
            self.may_have_cached_writer(&pages)
                && (pages.writing.order.complete_at_lapse.get() != Some(self.lapses.count())
                    || pages.has_dropper()
                    || !self.handles.inherited_of(vnode).is_empty()
                    || self.handles.has_any(vnode, |flags| self.drops_when_mapped(flags)))
        })
    }

    pub(crate) fn drops_when_mapped(&self, flags: OpenFlags) -> bool {
        flags.access != AccessMode::WriteOnly && flags.is_direct(self.kernel.abilities())
    }

    /// For a `read` at its gate. Returns whether it may have waited.
    pub(crate) async fn await_swept_write(&self, origin: Origin, vnode: Vnode) -> bool {
        let Some(pages) = self.pages.of(vnode).filter(|_| self.may_hide_write(vnode)) else { return false };
        if !self.kernel.system_call(origin).await.may_be_seek() {
            self.await_unsent_write(&pages).await;
        }
        true
    }

    /// Ends once the request of each write that is in the pages now has arrived. The caller must not have the inode's lock.
    pub(crate) async fn await_unsent_write(&self, pages: &FilePages) {
        let (order, before) = (&pages.writing.order, pages.writing.order.completions.get());
        if !pages.is_lock_in_hand() {
            let has_arrived = order.changed.wait_until(|| order.completions.get() != before);
            select(self.pass_lock(pages.vnode()), pin!(has_arrived)).await;
        }
    }
}
