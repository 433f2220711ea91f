//! Writes that no `close` may follow. An exit would not wait for them, so each is saved before it is answered.
//!
//! io_uring can write to a file that has no descriptor. And one thread can close a descriptor while another is writing to it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

use super::REQUEST_PAGES_MIN;
use crate::ids::Fh;
use crate::kernel::SystemCall;
use crate::pages::{FilePages, PAGE_BYTES};
use crate::types::Origin;
use crate::vfs::Vfs;

/// The handles that may have no descriptor, each with the thread that has last closed one, or has opened it without.
#[derive(Default)]
pub(crate) struct Closes(RefCell<BTreeMap<Fh, u32>>);

impl Closes {
    pub fn note(&self, fh: Fh, thread: u32) {
        self.0.borrow_mut().insert(fh, thread);
    }

    pub fn forget(&self, fh: Fh) {
        self.0.borrow_mut().remove(&fh);
    }

    pub fn closer(&self, fh: Fh) -> Option<u32> {
        self.0.borrow().get(&fh).copied()
    }
}

impl Vfs {
    /// For a new handle.
    pub(crate) async fn note_opener(&self, origin: Origin, pages: &FilePages, fh: Fh) {
        if self.kernel.system_call(origin).await == (SystemCall::Unknown { is_asynchronous: true }) {
            pages.writing.closes.note(fh, origin.thread);
        }
    }

    pub(super) async fn may_lack_descriptor(
        &self,
        origin: Origin,
        pages: &FilePages,
        fh: Fh,
        aim: &Range<u64>,
    ) -> bool {
        let Some(closer) = pages.writing.closes.closer(fh) else { return false };
        if !matches!(self.kernel.system_call(origin).await, SystemCall::Write { .. }) {
            return true;
        }
        let may_be_older = closer != origin.thread
            && self.kernel.process_of(closer) == self.kernel.process_of(origin.thread);
        let len = aim.end - aim.start;
        let may_go_on = len > (REQUEST_PAGES_MIN - 1) * PAGE_BYTES
            || len < PAGE_BYTES && aim.end.is_multiple_of(PAGE_BYTES);
        if !(may_be_older && may_go_on) && pages.writing.closes.closer(fh) == Some(closer) {
            pages.writing.closes.forget(fh);
        }
        may_be_older
    }
}
