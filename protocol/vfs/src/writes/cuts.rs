//! Keeping cached writes from a cut.
//!
//! The errand that lowers a size goes on to clear the rest of the last page, under no lock but the page's. A cached write lets
//! go of its pages before its request has taken the bytes from them, so it could arrive with zeroes there. Writes are therefore
//! paused during a cut, and a writer's `open` waits for its end. If a call has begun all the same, such zeroes are not believed.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use larkfs_host::Signal;

use super::pauses::PAUSE_TIME_MAX;
use crate::error::{Error, Result};
use crate::ids::ErrandId;
use crate::pages::{FilePages, PAGE_BYTES};
use crate::settling::PEEK_INTERVAL;
use crate::vfs::Vfs;

/// The sizes of the cuts that may have met a write whose request has yet to arrive.
#[derive(Default)]
pub(crate) struct Cuts {
    sizes: RefCell<Vec<u64>>,
    changed: Signal,
}

impl Cuts {
    pub fn begin(&self, size: u64) {
        self.sizes.borrow_mut().push(size);
    }

    pub async fn ended(&self) {
        self.changed.wait_until(|| self.sizes.borrow().is_empty()).await
    }

    /// For a cached write that has just arrived. Returns the check of its bytes.
    pub(super) fn vet(&self, offset: u64) -> impl FnOnce(&[u8]) -> Result<()> + use<> {
        let sizes = self.sizes.borrow().clone();
        move |data| {
            let index = |at: u64| at.saturating_sub(offset).min(data.len() as u64) as usize;
            let cleared =
                |size: u64| -> Range<usize> { index(size)..index(size.next_multiple_of(PAGE_BYTES)) };
            match sizes.into_iter().any(|size| data[cleared(size)].contains(&0)) {
                true => Err(Error::Interrupted),
                false => Ok(()),
            }
        }
    }
}

impl Vfs {
    /// For an announced write. Once that has gone on, it may keep the size from falling, and wait for a fill that needs it to.
    pub(super) async fn lower_before_write(&self, pages: &FilePages) {
        let (vnode, _idle) = (pages.vnode(), pages.writing.pauses.idle());
        while let Ok(attr) = self.client.peek(vnode.ino()).await
            && (*self.find_size_in_turn(vnode).await.end() > attr.size || self.settling.is_cutting(vnode))
            && let Some(fh) = pages.any_handle()
        {
            let _may_have_been_closed = self.client.acquire_map(fh.handle()).await;
            self.settle_size(vnode, &attr).await;
            self.host.sleep(PEEK_INTERVAL).await;
        }
    }

    /// For a direct append, if another machine has shortened the file. Its caller will wait for the fills of the pages that it
    /// has aimed at, and then raise the size too far. From then on neither they nor those that a cut waits for could be answered.
    pub(super) async fn lower_before_append(&self, pages: &FilePages, aim: &Range<u64>) {
        self.lapses.in_time().await;
        let vnode = pages.vnode();
        let is_in_doubt =
            !self.has_caught_up(pages) || self.settling.is_cutting(vnode) || pages.is_filling(aim);
        if is_in_doubt && self.client.peek(vnode.ino()).await.is_ok_and(|it| it.size < aim.start) {
            self.clear_way_for_append(pages, aim).await
        }
    }

    /// The append's token may go meanwhile.
    pub(super) async fn clear_way_for_append(&self, pages: &FilePages, aim: &Range<u64>) {
        self.lower_before_write(pages).await;
        let _idle = pages.writing.pauses.idle();
        while pages.is_filling(aim) {
            self.host.sleep(PEEK_INTERVAL).await;
        }
    }

    /// The last step of a direct write at the end. Its caller would wait for these fills anyway, and only then raise the size. If
    /// the file is cut before they have their token, that rise can be put off only while this request is unanswered.
    pub(super) async fn outwait_fills(&self, pages: &Rc<FilePages>, thread: u32, aim: &Range<u64>) {
        let (vnode, give_up_at) = (pages.vnode(), self.host.now() + PAUSE_TIME_MAX);
        let is_cut = async || {
            pages.failed_settling.get().is_some_and(|(_, size)| size < aim.end)
                && self.client.peek(vnode.ino()).await.is_ok_and(|it| it.size < aim.end)
        };
        // The client has its bytes, and another machine may replace them meanwhile.
        pages.writing.order.withdraw();
        while pages.is_filling(aim) && self.lapses.deadline().is_some() && self.host.now() < give_up_at {
            if self.host.until(give_up_at, is_cut()).await.ok() != Some(true) {
                self.host.sleep(PEEK_INTERVAL).await;
                continue;
            }
            self.forget_writer(vnode);
            self.vnodes.get(vnode, |known| known.may_have_size(0));
            let _or_a_fill_is_refused =
                self.host.until(give_up_at, self.clear_way_for_append(pages, aim)).await;
            let _growing = pages.padding.begin_growth();
            self.forget_pages(pages, aim.clone(), true).await;
            pages.padding.released().await;
            pages.writing.strays.until_size_has_risen().await;
            self.note_aim(pages, thread, aim.clone());
            self.note_growth(vnode, aim.end);
            self.settle_after_lock(vnode);
        }
        pages.writing.strays.until_size_has_risen().await
    }

    /// The cut's errand has ended.
    pub(crate) async fn end_cut(&self, pages: &FilePages, size: u64) {
        if !pages.writing.pauses.lock.is_still() && self.may_have_cached_writer(pages) {
            self.kernel.touch(ErrandId::OTHER, pages.vnode()).await;
        }
        let Cuts { sizes, changed } = &pages.writing.cuts;
        sizes.borrow_mut().extract_if(.., |it| *it == size).next();
        changed.notify();
    }
}
