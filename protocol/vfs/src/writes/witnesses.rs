//! Noticing direct input that has gone into a dropped page.
//!
//! A direct read pins its buffer, which may be a mapping. Linux drops such a page like any other, and the input then lands in
//! memory that is no part of the file. Pinning a page makes it dirty. So those that have been written back are kept for a
//! while after a sweep, as **witnesses**. If one of them changes, the file is fenced.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use crc_fast::crc32_iscsi;
use futures::future::{Either, select};

use super::Turns;
use crate::kernel::KeptPages;
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE};
use crate::vfs::Vfs;

/// Of each sweep, the last so many. A read goes from the start of its buffer to the end.
const PAGES_MAX: usize = 4096;
const SWEEPS_MAX: usize = 4;
const KEPT_FOR: Duration = Duration::from_secs(5);

/// The length and checksum of each page's last write-back, by its offset.
type Checksums = BTreeMap<u64, (usize, u32)>;

#[derive(Default)]
pub(crate) struct Witnesses {
    /// Since the last sweep.
    written: RefCell<Checksums>,
    /// Those of the sweep that is under way.
    called: RefCell<Option<Rc<dyn KeptPages>>>,
    /// Their offsets. One that gets another page before the sweep has ended is left out, since later write-backs are of that page.
    offsets: RefCell<BTreeSet<u64>>,
    dropped: RefCell<VecDeque<(Rc<dyn KeptPages>, Checksums)>>,
    are_being_called: Cell<bool>,
    sweeps: Cell<u64>,
    turn: Turns,
}

impl Witnesses {
    pub(super) fn note_write_back(&self, offset: u64, data: &[u8]) {
        let (mut written, page) = (self.written.borrow_mut(), PAGE_BYTES as usize);
        written.extend((offset..).step_by(page).zip(data.chunks(page).map(|it| (it.len(), crc32_iscsi(it)))));
        while written.len() > PAGES_MAX {
            written.pop_first();
        }
    }

    pub fn are_being_called(&self) -> bool {
        self.are_being_called.get()
    }

    pub fn note_fill(&self, bytes: &Range<u64>) {
        self.written.borrow_mut().extract_if(bytes.clone(), |_, _| true).for_each(drop);
        self.offsets.borrow_mut().extract_if(bytes.clone(), |_| true).for_each(drop);
    }

    /// Those of the pages that have been called, at the end of their sweep.
    fn take_checksums(&self) -> Checksums {
        let (mut checksums, offsets) = (self.written.take(), self.offsets.take());
        checksums.retain(|at, _| offsets.contains(at));
        checksums
    }

    pub(super) fn forget(&self, bytes: &Range<u64>) {
        let pages = bytes.start - bytes.start % PAGE_BYTES..bytes.end;
        self.note_fill(&pages);
        for (_, checksums) in self.dropped.borrow_mut().iter_mut() {
            checksums.extract_if(pages.clone(), |_, _| true).for_each(drop);
        }
    }
}

impl Vfs {
    /// `sweep` drops all of the file's pages, and collects their write-backs.
    pub(super) async fn with_witnesses(&self, pages: &Rc<FilePages>, sweep: impl Future<Output = ()>) {
        let (witnesses, vnode) = (&pages.writing.witnesses, pages.vnode());
        let (turn, sweeps) = (witnesses.turn.take().await, witnesses.sweeps.get());
        // The keeper drops the pages then, and its bar could hold the splice until this sweep had ended.
        let is_too_late = || self.lapses.deadline().is_none() || self.lapses.keeper.is_holding_copies();
        let call = async {
            // Or the sweep would write them one at a time.
            self.kernel.write_pages(vnode, false).await;
            self.kernel.catch_up().await;
            if witnesses.called.borrow().is_none() && !is_too_late() {
                let kept = self.call_witnesses(pages).await;
                witnesses.called.replace(kept.filter(|_| witnesses.sweeps.get() == sweeps));
            }
        };
        // No page is written back during a truncation, which may be waiting for this sweep, and which dismisses all witnesses.
        // An unfilled page can be locked by a request that waits for this sweep too.
        let is_in_vain = || {
            is_too_late()
                || pages.writing.stores.are_held_back()
                || pages.writing.remnants.may_be_locked()
                    && (pages.is_changing() || pages.is_filling(&WHOLE_FILE))
        };
        select(pin!(call), pin!(self.look_until(is_in_vain))).await;
        drop(turn);
        sweep.await;
        if witnesses.sweeps.get() != sweeps {
            return;
        }
        witnesses.sweeps.set(sweeps + 1);
        let checksums = witnesses.take_checksums();
        // Pages that have outlasted another machine's truncation may have been cleared.
        if let Some(kept) = witnesses.called.take().filter(|_| !pages.writing.originals.are_pinned()) {
            let (vfs, pages, mut dropped) = (self.shared(), pages.clone(), witnesses.dropped.borrow_mut());
            let this = Rc::downgrade(&kept);
            dropped.push_front((kept, checksums));
            dropped.truncate(SWEEPS_MAX);
            self.host.spawn(async move {
                vfs.host.sleep(KEPT_FOR).await;
                if let Some(this) = this.upgrade() {
                    vfs.hear_witnesses(&pages).await;
                    pages.writing.witnesses.dropped.borrow_mut().retain(|(it, _)| !Rc::ptr_eq(it, &this));
                }
            });
        }
    }

    /// Leaves out the pages that Linux has reclaimed, and that a request has locked anew. That may be waiting for this sweep.
    async fn call_witnesses(&self, pages: &FilePages) -> Option<Rc<dyn KeptPages>> {
        let witnesses = &pages.writing.witnesses;
        let is_free =
            |&at: &u64| witnesses.written.borrow().contains_key(&at) && !pages.is_filling(&(at..at + 1));
        witnesses.are_being_called.set(true);
        scopeguard::defer!(witnesses.are_being_called.set(false));
        loop {
            let offsets = Vec::from_iter(witnesses.written.borrow().keys().copied().filter(is_free));
            if offsets.is_empty() {
                return None;
            }
            witnesses.offsets.replace(offsets.iter().copied().collect());
            let one_is_locked = pin!(self.look_until(|| !offsets.iter().all(is_free)));
            if let Either::Left((kept, _)) =
                select(self.kernel.keep_pages(pages.vnode(), offsets.clone()), one_is_locked).await
            {
                return kept;
            }
        }
    }

    pub(super) async fn look_until(&self, is_so: impl Fn() -> bool) {
        loop {
            self.host.sleep(STUCK_AFTER).await;
            if is_so() {
                return;
            }
        }
    }

    /// Comes before a program is told that its stores are saved.
    pub(super) async fn hear_witnesses(&self, pages: &FilePages) {
        let dropped = &pages.writing.witnesses.dropped;
        let all = Vec::from_iter(dropped.borrow().iter().map(|(kept, _)| kept.clone()));
        for kept in all {
            let present = kept.read().await;
            let has_changed = |checksums: &Checksums| {
                present.iter().any(|(offset, page)| {
                    checksums
                        .get(offset)
                        .is_some_and(|&(len, sum)| page.get(..len).is_some_and(|it| crc32_iscsi(it) != sum))
                })
            };
            if dropped.borrow().iter().any(|(it, checksums)| Rc::ptr_eq(it, &kept) && has_changed(checksums))
            {
                tracing::warn!(ino = %pages.vnode().ino(), "a direct read has gone into pages of a mapping that had been dropped");
                dropped.take();
                return self.client.lose_stores(pages.vnode().ino());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_is_not_held_to_the_write_back_of_its_successor() {
        let (witnesses, pages) = (Witnesses::default(), [0, PAGE_BYTES, 2 * PAGE_BYTES]);
        witnesses.note_write_back(0, &[1; 3 * PAGE_BYTES as usize]);
        witnesses.offsets.replace(pages.into());
        witnesses.note_fill(&(0..PAGE_BYTES));
        witnesses.forget(&(PAGE_BYTES..2 * PAGE_BYTES));
        witnesses.note_write_back(0, &[2; 3 * PAGE_BYTES as usize]);
        assert_eq!(Vec::from_iter(witnesses.take_checksums().into_keys()), [pages[2]]);
    }
}
