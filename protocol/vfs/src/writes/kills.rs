//! Ending a cached write whose caller is killed while the node has its request.
//!
//! Its bytes are in the pages, so it is refused as any other is: those pages go first, and only then is it answered. But it may have
//! overwritten stores there, which nothing can bring back. So if one of the pages was dirty, the write is taken as stores,
//! as far as the file goes.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{AbortHandle, AbortRegistration, Abortable};
use larkfs_base::Bytes;
use scopeguard::ScopeGuard;

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, overlap};
use crate::settling::{PATIENCE, STARVATION_TIME_MAX};
use crate::vfs::Vfs;

pub(super) const KILLED: Error = Error::Fs(larkfs_fs::Error::Killed);

/// The cached write that is in hand. It has the inode's lock, so there is only one.
#[derive(Default)]
pub(crate) struct Kill {
    abort: Cell<Option<AbortHandle>>,
    aim: RefCell<Range<u64>>,
    has_met_stores: Cell<bool>,
    /// The count of lapses when it came under the Map token, unless the pages have been recalled since.
    undisturbed_since: Cell<Option<u64>>,
}

impl Kill {
    /// The result is for [`unless_killed`].
    pub(super) fn begin(&self, aim: Range<u64>, lapses_under_map: Option<u64>) -> AbortRegistration {
        let (abort, registration) = AbortHandle::new_pair();
        self.abort.set(Some(abort));
        self.aim.replace(aim);
        self.has_met_stores.set(false);
        self.undisturbed_since.set(lapses_under_map);
        registration
    }

    pub(super) fn note_write_back(&self, bytes: &Range<u64>) {
        self.has_met_stores.update(|has| has || overlap(&self.aim.borrow(), bytes));
    }

    pub(super) fn note_recall(&self) {
        self.undisturbed_since.set(None);
    }
}

pub(super) fn unless_killed(
    kill: Option<AbortRegistration>,
    work: impl Future<Output = Result<()>>,
) -> impl Future<Output = Result<()>> {
    Abortable::new(work, kill.unwrap_or_else(|| AbortHandle::new_pair().1))
        .map(|it| it.unwrap_or(Err(KILLED)))
}

impl Vfs {
    /// `write` serves a cached write, whose caller has been killed. `None` if that must be answered before it has ended.
    pub async fn end_killed_write<T>(
        &self,
        vnode: Vnode,
        mut write: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        let (pages, began) = (self.pages.of(vnode)?, self.host.now());
        pages.writing.kill.abort.take().inspect(AbortHandle::abort);
        loop {
            if let Ok(answer) = self.host.timeout(STUCK_AFTER, &mut write).await {
                return Some(answer);
            }
            // A killed program waits for no other machine, and a dirty page may.
            let lacks_only_core = pages.is_being_swept()
                && self.lapses.deadline().is_some()
                && !pages.writing.stores.are_waiting()
                && pages.writing.stores.unanswered().is_empty();
            if self.host.now() - began >= if lacks_only_core { STARVATION_TIME_MAX } else { PATIENCE } {
                drop(write);
                self.purge(&pages);
                return None;
            }
        }
    }

    pub(super) fn lapses_under_map(&self, vnode: Vnode) -> Option<u64> {
        self.client.holds_map(vnode.ino()).then(|| self.lapses.count())
    }

    /// For a write that is no append. Its bytes do not count as stores for as long as `ignoring` is kept.
    pub(super) async fn forget_killed_write(
        &self,
        pages: &Rc<FilePages>,
        fh: Fh,
        offset: u64,
        data: Bytes,
        ignoring: &mut Option<impl Sized>,
    ) {
        let (kill, aim) = (&pages.writing.kill, offset..offset + data.len() as u64);
        let (_no_fill_begins, is_as_written) = (pages.sweep(0..0), !pages.may_have_refilled(&aim));
        // This sweep passes over any store under the write. So that is reported, unless the write takes its place.
        let untaken = scopeguard::guard(kill.has_met_stores.get(), |had_met_stores| {
            if kill.has_met_stores.get() && !had_met_stores {
                self.client.lose_stores(pages.vnode().ino())
            }
        });
        self.forget_pages(pages, aim.clone(), false).await;
        // No other machine has saved anything since the write came, so this lands on no later save.
        let may_land = || {
            kill.undisturbed_since.get().is_some_and(|it| Some(it) == self.lapses_under_map(pages.vnode()))
        };
        let (start, skipped) = (offset - offset % PAGE_BYTES, (offset % PAGE_BYTES) as usize);
        let whole = start..aim.end.next_multiple_of(PAGE_BYTES);
        if is_as_written
            && kill.has_met_stores.get()
            && may_land()
            && let Ok(saved) = self.client.read_pages(fh.handle(), start, (whole.end - start) as usize).await
            && let mut bytes = saved.pieces().concat()
            && let Some(part) = bytes.get_mut(skipped..)
            && may_land()
        {
            part.iter_mut().zip(&data).for_each(|(byte, written)| *byte = *written);
            ScopeGuard::into_inner(untaken);
            *ignoring = None;
            // The kernel does not have these pages, and has never had them as they are now.
            pages.writing.witnesses.note_fill(&whole);
            scopeguard::defer!(pages.writing.copies.forget(&whole));
            scopeguard::defer!(pages.writing.witnesses.note_fill(&whole));
            let _its_handles_report_that = self.write_back(pages.vnode(), fh, start, bytes.into()).await;
        }
    }
}
