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
    /// The cut's errand has ended.
    pub(crate) async fn end_cut(&self, pages: &FilePages, size: u64) {
        if !pages.writing.pauses.is_on() && self.may_have_cached_writer(pages) {
            self.kernel.touch(ErrandId::OTHER, pages.vnode()).await;
        }
        let Cuts { sizes, changed } = &pages.writing.cuts;
        sizes.borrow_mut().extract_if(.., |it| *it == size).next();
        changed.notify();
    }

    pub(crate) fn may_have_cached_writer(&self, pages: &FilePages) -> bool {
        pages.padding.has_cached_handle() && self.client.is_open_for_writing(pages.vnode().ino())
    }
}
