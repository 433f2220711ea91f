//! Keeping cached writes from a cut.
//!
//! The errand that lowers a size goes on to clear the rest of the last page, under no lock but the page's. A cached write lets
//! go of its pages before its request has taken the bytes from them, so it could arrive with zeroes there. Writes are therefore
//! paused during a cut, and a writer's `open` waits for its end. If a call has begun all the same, such zeroes are not believed.

use std::cell::RefCell;
use std::ops::Range;

use larkfs_host::Signal;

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
            self.lower_before_write(pages).await;
            let _idle = pages.writing.pauses.idle();
            while pages.is_filling(aim) {
                self.host.sleep(PEEK_INTERVAL).await;
            }
        }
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
