//! Noticing direct input that has gone into a dropped page.
//!
//! A direct read pins its buffer, which may be a mapping. Linux drops such a page like any other, and the input then lands in
//! memory that is no part of the file. Pinning a page makes it dirty. So those that have been written back are **called** as
//! **witnesses** before a drop: they are kept where they can be read afterwards. If one changes once it has gone, the file is fenced.
//!
//! Linux also drops pages by itself, after a truncation and before a direct write. But it first waits for the write-backs of the
//! dirty ones. So while it may, those are answered only once their pages have been called.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use crc_fast::crc32_iscsi;
use futures::future::{Either, select};
use larkfs_base::Bytes;
use larkfs_host::{Budget, Permit};

use super::partings::without;
use super::{Turns, Writing};
use crate::ids::Vnode;
use crate::kernel::KeptPages;
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE, overlap};
use crate::vfs::Vfs;

/// Of each call, the last so many. A read goes from the start of its buffer to the end.
const PAGES_MAX: usize = 4096;
/// Of those that have a page which has gone, and as many of the others.
const CALLS_MAX: usize = 4;
const KEPT_FOR: Duration = Duration::from_secs(5);
/// Those that have gone then stay until a program's next `fsync` or `close`, if there is [room](WitnessRoom).
const KEPT_LATE_FOR: Duration = Duration::from_secs(600);
/// For all of a node's files. A call takes a descriptor too, and so counts as no fewer than [`LATE_PAGES_MIN`].
const LATE_PAGES_MAX: usize = 16384;
const LATE_PAGES_MIN: usize = 64;
/// For a call that a program is waiting for.
const CALLING_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct WitnessRoom(Budget);

impl Default for WitnessRoom {
    fn default() -> WitnessRoom {
        WitnessRoom(Budget::new(LATE_PAGES_MAX))
    }
}

/// Of a page's last write-back.
#[derive(Clone, Copy)]
struct Checksum {
    len: usize,
    sum: u32,
}

impl Checksum {
    fn is_whole(self) -> bool {
        self.len == PAGE_BYTES as usize
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Present,
    Dropped,
    /// Later write-backs are of another page.
    Replaced,
}

struct Call {
    kept: Rc<dyn KeptPages>,
    pages: BTreeMap<u64, (Checksum, Fate)>,
    /// From [`KEPT_FOR`] on.
    late: Option<Permit>,
}

impl Call {
    fn has_gone_page(&self) -> bool {
        self.pages.values().any(|it| it.1 != Fate::Present)
    }
}

/// One that is under way, or about to begin.
struct Dropping {
    bytes: Range<u64>,
    /// Where the kernel has got other pages since, which it may miss.
    spared: RefCell<Vec<Range<u64>>>,
    /// The dirty pages could not be called beforehand.
    holds_write_backs: bool,
}

#[derive(Default)]
pub(crate) struct Witnesses {
    /// The pages that have been written back and not been called, by their offsets.
    written: RefCell<BTreeMap<u64, Checksum>>,
    /// Those of them that are being called.
    offsets: RefCell<BTreeSet<u64>>,
    /// The oldest first.
    calls: RefCell<Vec<Call>>,
    drops: RefCell<Vec<Weak<Dropping>>>,
    /// That of a truncation's caller, which has the inode's lock until it has ended.
    drop_under_lock: Cell<Option<Rc<Dropping>>>,
    are_being_called: Cell<bool>,
    turn: Turns,
}

fn from_start_of_page(bytes: &Range<u64>) -> Range<u64> {
    bytes.start - bytes.start % PAGE_BYTES..bytes.end.max(bytes.start)
}

impl Witnesses {
    pub(super) fn note_write_back(&self, offset: u64, data: &[u8]) {
        let (mut written, mut calls, page) =
            (self.written.borrow_mut(), self.calls.borrow_mut(), PAGE_BYTES as usize);
        for (at, bytes) in (offset..).step_by(page).zip(data.chunks(page)) {
            let checksum = Checksum { len: bytes.len(), sum: crc32_iscsi(bytes) };
            match calls.iter_mut().filter_map(|it| it.pages.get_mut(&at)).find(|it| it.1 != Fate::Replaced) {
                Some(called) => called.0 = checksum,
                None => _ = written.insert(at, checksum),
            }
        }
        while written.len() > PAGES_MAX {
            written.pop_first();
        }
    }

    /// Of those that have yet to be called. A file cannot grow while anybody holds its last page, so only a recall calls that.
    fn whole_pages_in(&self, bytes: &Range<u64>) -> Vec<u64> {
        self.written.borrow().range(bytes.clone()).filter(|it| it.1.is_whole()).map(|it| *it.0).collect()
    }

    fn has_whole_page_in(&self, bytes: &Range<u64>) -> bool {
        self.written.borrow().range(bytes.clone()).any(|it| it.1.is_whole())
    }

    pub fn are_being_called(&self) -> bool {
        self.are_being_called.get()
    }

    /// The kernel is getting other pages for these bytes.
    pub fn note_fill(&self, bytes: &Range<u64>) {
        self.written.borrow_mut().extract_if(bytes.clone(), |_, _| true).for_each(drop);
        self.offsets.borrow_mut().extract_if(bytes.clone(), |_| true).for_each(drop);
        self.drops().iter().for_each(|it| it.spared.borrow_mut().push(bytes.clone()));
        self.raise_fates(bytes, Fate::Replaced);
    }

    /// The kernel changes these bytes without making their pages dirty.
    pub fn forget(&self, bytes: &Range<u64>) {
        self.note_fill(&from_start_of_page(bytes));
        self.dismiss(from_start_of_page(bytes), |_| true)
    }

    /// It may have done so anywhere, but only since the last drop.
    pub(super) fn forget_present(&self) {
        self.offsets.take();
        self.dismiss(WHOLE_FILE, |fate| fate == Fate::Present)
    }

    fn dismiss(&self, bytes: Range<u64>, is_meant: impl Fn(Fate) -> bool) {
        self.calls.borrow_mut().retain_mut(|call| {
            call.pages.extract_if(bytes.clone(), |_, it| is_meant(it.1)).for_each(drop);
            !call.pages.is_empty()
        });
    }

    fn raise_fates(&self, bytes: &Range<u64>, fate: Fate) {
        for call in self.calls.borrow_mut().iter_mut() {
            call.pages.range_mut(bytes.clone()).for_each(|(_, it)| it.1 = it.1.max(fate));
        }
    }

    fn drops(&self) -> Vec<Rc<Dropping>> {
        self.drops.borrow_mut().retain(|it| it.strong_count() > 0);
        self.drops.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn begin_drop(&self, bytes: &Range<u64>, holds_write_backs: bool) -> Rc<Dropping> {
        let dropping = Rc::new(Dropping {
            bytes: from_start_of_page(bytes),
            spared: RefCell::default(),
            holds_write_backs,
        });
        self.drops.replace(self.drops().iter().chain([&dropping]).map(Rc::downgrade).collect());
        dropping
    }

    fn end_drop(&self, dropping: &Dropping) {
        for bytes in without(vec![dropping.bytes.clone()], dropping.spared.take()) {
            self.written.borrow_mut().extract_if(bytes.clone(), |_, _| true).for_each(drop);
            self.raise_fates(&bytes, Fate::Dropped);
        }
    }

    /// A request has the inode's lock.
    pub fn note_locked(&self) {
        self.drop_under_lock.take().inspect(|it| self.end_drop(it));
    }

    /// `kept` has the pages that are being called.
    fn add(&self, kept: Rc<dyn KeptPages>) {
        let (mut written, mut calls) = (self.written.borrow_mut(), self.calls.borrow_mut());
        let take = |at| Some((at, (written.remove(&at)?, Fate::Present)));
        let pages = BTreeMap::from_iter(self.offsets.take().into_iter().filter_map(take));
        for has_gone_page in [false, true] {
            let alike =
                Vec::from_iter((0..calls.len()).filter(|&it| calls[it].has_gone_page() == has_gone_page));
            for &index in alike.iter().rev().skip(CALLS_MAX - 1) {
                written.extend(take_present(&mut calls.remove(index)));
            }
        }
        calls.extend((!pages.is_empty()).then_some(Call { kept, pages, late: None }));
    }

    /// For a call that has been kept for [`KEPT_FOR`]. Returns whether any of it stays.
    fn grow_old(&self, kept: &Weak<dyn KeptPages>, room: &WitnessRoom) -> bool {
        let mut calls = self.calls.borrow_mut();
        let Some(index) = calls.iter().position(|it| is_same(&it.kept, kept)) else { return false };
        let call = &mut calls[index];
        let count = call.pages.len().max(LATE_PAGES_MIN);
        self.written.borrow_mut().extend(take_present(call));
        call.late = room.0.try_take(count).filter(|_| !call.pages.is_empty());
        let stays = call.late.is_some();
        if !stays {
            calls.remove(index);
        }
        stays
    }

    /// The offset of a page among those `read` that has gone, and has changed.
    fn find_changed(&self, kept: &Weak<dyn KeptPages>, read: &[(u64, Bytes)]) -> Option<u64> {
        let calls = self.calls.borrow();
        let call = calls.iter().find(|it| is_same(&it.kept, kept))?;
        read.iter().find_map(|(at, bytes)| {
            let &(Checksum { len, sum }, _) = call.pages.get(at).filter(|it| it.1 != Fate::Present)?;
            (crc32_iscsi(bytes.get(..len)?) != sum).then_some(*at)
        })
    }
}

fn is_same(kept: &Rc<dyn KeptPages>, other: &Weak<dyn KeptPages>) -> bool {
    std::ptr::addr_eq(Rc::as_ptr(kept), other.as_ptr())
}

fn take_present(call: &mut Call) -> Vec<(u64, Checksum)> {
    call.pages.extract_if(.., |_, it| it.1 == Fate::Present).map(|(at, it)| (at, it.0)).collect()
}

impl Vfs {
    /// `sweep` drops the pages that overlap `bytes`, and collects their write-backs.
    pub(super) async fn with_witnesses(
        &self,
        pages: &Rc<FilePages>,
        bytes: Range<u64>,
        sweep: impl Future<Output = ()>,
    ) {
        let (witnesses, is_whole) = (&pages.writing.witnesses, bytes == WHOLE_FILE);
        let dropping = witnesses.begin_drop(&bytes, !is_whole);
        if is_whole {
            let call = async {
                self.bring_dirty_pages(pages).await;
                self.call_witnesses(pages, || Vec::from_iter(witnesses.written.borrow().keys().copied()))
                    .await
            };
            // No page is written back during a truncation, which may be waiting for this sweep.
            let is_in_vain = || self.is_calling_in_vain(pages) || pages.writing.stores.are_held_back();
            select(pin!(call), pin!(self.look_until(is_in_vain))).await;
        } else {
            self.call_briefly(pages, dropping.bytes.clone(), || vec![dropping.bytes.clone()]).await;
        }
        sweep.await;
        // Pages that have outlasted another machine's truncation may have been cleared.
        if pages.writing.originals.are_pinned() {
            witnesses.forget_present();
        }
        witnesses.end_drop(&dropping);
    }

    /// For a drop that Linux may make by itself. This calls the pages that are clean, and [`Vfs::call_written_page`] the rest.
    pub(crate) async fn call_clean_pages(&self, pages: &Rc<FilePages>) {
        self.call_briefly(pages, WHOLE_FILE, || vec![WHOLE_FILE]).await
    }

    /// A truncation is about to be answered with this size. If the kernel has another, its caller will drop all pages.
    pub(crate) fn expect_drop_by_truncation(&self, vnode: Vnode, size: u64) {
        let Some(pages) = self.pages.of(vnode) else { return };
        let witnesses = &pages.writing.witnesses;
        if size > 0 && pages.may_have_stores() && !self.kernel_sizes(vnode).contains(&size) {
            witnesses.drop_under_lock.set(Some(witnesses.begin_drop(&(0..size), true)));
            drop(self.pass_lock(vnode));
        }
    }

    /// The last step of a write-back of these bytes.
    pub(super) async fn call_written_page(&self, pages: &Rc<FilePages>, bytes: Range<u64>) {
        let Writing { witnesses, stores, .. } = &pages.writing;
        let is_dropping =
            witnesses.drops().iter().any(|it| it.holds_write_backs && overlap(&it.bytes, &bytes));
        if !is_dropping && !self.handles.has_any(pages.vnode(), |it| it.is_direct(self.kernel.abilities())) {
            return;
        }
        // A drop would write the others one at a time, and each would take a call.
        if is_dropping && stores.arrived() - stores.answered() == 1 && witnesses.has_whole_page_in(&bytes) {
            let _or_they_do = self.host.timeout(STUCK_AFTER, self.bring_dirty_pages(pages)).await;
        }
        self.call_briefly(pages, bytes, || stores.unanswered()).await
    }

    async fn bring_dirty_pages(&self, pages: &FilePages) {
        self.kernel.write_pages(pages.vnode(), WHOLE_FILE, false).await;
        self.kernel.catch_up().await;
    }

    /// In a lapse the keeper drops the pages, and its bar could hold the splice until they had gone.
    fn is_too_late_to_call(&self) -> bool {
        self.lapses.deadline().is_none() || self.lapses.keeper.is_holding_copies()
    }

    /// An unfilled page can be locked by a request that is waiting for the drop.
    fn is_calling_in_vain(&self, pages: &FilePages) -> bool {
        self.is_too_late_to_call()
            || pages.writing.remnants.may_be_locked()
                && (pages.is_changing() || pages.is_filling(&WHOLE_FILE))
    }

    /// If `needed` has any page that has yet to be called, this calls all such pages of `wanted`.
    async fn call_briefly(
        &self,
        pages: &Rc<FilePages>,
        needed: Range<u64>,
        wanted: impl Fn() -> Vec<Range<u64>>,
    ) {
        let witnesses = &pages.writing.witnesses;
        let choose = || {
            let wanted = witnesses.has_whole_page_in(&needed).then(&wanted).unwrap_or_default();
            Vec::from_iter(BTreeSet::from_iter(wanted.iter().flat_map(|it| witnesses.whole_pages_in(it))))
        };
        if witnesses.has_whole_page_in(&needed) {
            let give_up_at = self.host.now() + CALLING_TIME_MAX;
            let is_in_vain = || self.is_calling_in_vain(pages) || self.host.now() >= give_up_at;
            select(Box::pin(self.call_witnesses(pages, choose)), pin!(self.look_until(is_in_vain))).await;
        }
    }

    /// `choose` gives the pages' offsets, in order. This leaves out those that Linux has reclaimed, and that a request has locked
    /// anew. That may be waiting for the drop.
    async fn call_witnesses(&self, pages: &Rc<FilePages>, choose: impl Fn() -> Vec<u64>) {
        let witnesses = &pages.writing.witnesses;
        let _turn = witnesses.turn.take().await;
        let is_locked = |&at: &u64| pages.is_filling(&(at..at + 1));
        witnesses.are_being_called.set(true);
        scopeguard::defer!(witnesses.are_being_called.set(false));
        while !self.is_too_late_to_call() {
            let offsets = Vec::from_iter(choose().into_iter().filter(|it| !is_locked(it)));
            if offsets.is_empty() {
                return;
            }
            witnesses.offsets.replace(offsets.iter().copied().collect());
            let one_is_locked = pin!(self.look_until(|| offsets.iter().any(is_locked)));
            if let Either::Left((kept, _)) =
                select(self.kernel.keep_pages(pages.vnode(), offsets.clone()), one_is_locked).await
            {
                if let Some(kept) = kept {
                    self.host.spawn(self.shared().let_go_later(Rc::downgrade(pages), Rc::downgrade(&kept)));
                    witnesses.add(kept);
                }
                return;
            }
        }
    }

    async fn let_go_later(self: Rc<Self>, pages: Weak<FilePages>, kept: Weak<dyn KeptPages>) {
        {
            // They are heard even if the file is closed meanwhile.
            let Some(pages) = pages.upgrade() else { return };
            self.host.sleep(KEPT_FOR).await;
            // Before Linux 6.16 a page's last write-back can be waiting behind such a one.
            if pages.writing.stores.unanswered().is_empty() {
                self.hear(&pages, &kept).await;
            }
            if !pages.writing.witnesses.grow_old(&kept, &self.witness_room) {
                return;
            }
        }
        self.host.sleep(KEPT_LATE_FOR).await;
        if let Some(pages) = pages.upgrade() {
            self.hear(&pages, &kept).await;
            pages.writing.witnesses.calls.borrow_mut().retain(|it| !is_same(&it.kept, &kept));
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
        let calls = &pages.writing.witnesses.calls;
        let all =
            Vec::from_iter(calls.borrow().iter().map(|it| (Rc::downgrade(&it.kept), it.late.is_some())));
        for (kept, is_late) in all {
            Box::pin(self.hear(pages, &kept)).await;
            calls.borrow_mut().retain(|it| !(is_late && is_same(&it.kept, &kept)));
        }
    }

    async fn hear(&self, pages: &FilePages, kept: &Weak<dyn KeptPages>) {
        let (witnesses, vnode) = (&pages.writing.witnesses, pages.vnode());
        let gone = |call: &Call| {
            Vec::from_iter(call.pages.iter().filter(|it| it.1.1 != Fate::Present).map(|it| *it.0))
        };
        let call = witnesses
            .calls
            .borrow()
            .iter()
            .find(|it| is_same(&it.kept, kept))
            .map(|it| (it.kept.clone(), gone(it)));
        let Some((call, gone)) = call.filter(|it| !it.1.is_empty()) else { return };
        // A page that goes during the read can be stored to, and be written back, after it.
        let mut read = call.read().await;
        read.retain(|it| gone.binary_search(&it.0).is_ok());
        if witnesses.find_changed(kept, &read).is_some() {
            tracing::warn!(ino = %vnode.ino(), "a direct read has gone into pages of a mapping that had been dropped");
            witnesses.dismiss(WHOLE_FILE, |_| true);
            self.client.lose_stores(vnode.ino());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::kernel::Finished;

    const PAGE: usize = PAGE_BYTES as usize;

    struct Unread;

    impl KeptPages for Unread {
        fn read(&self) -> Finished<Vec<(u64, Bytes)>> {
            std::future::pending().boxed_local()
        }
    }

    #[test]
    fn a_witness_is_not_held_to_the_write_back_of_its_successor() {
        let (witnesses, pages) = (Witnesses::default(), [0, PAGE_BYTES, 2 * PAGE_BYTES]);
        let (dropping, kept) =
            (witnesses.begin_drop(&WHOLE_FILE, false), Rc::new(Unread) as Rc<dyn KeptPages>);
        witnesses.note_write_back(0, &[1; 3 * PAGE]);
        witnesses.offsets.replace(pages.into());
        witnesses.add(kept.clone());
        witnesses.note_fill(&(0..PAGE_BYTES));
        witnesses.forget(&(PAGE_BYTES..2 * PAGE_BYTES));
        witnesses.note_write_back(0, &[2; 3 * PAGE]);
        witnesses.end_drop(&dropping);
        let read = pages.map(|at| (at, Bytes::from(vec![1; PAGE])));
        assert_eq!(witnesses.find_changed(&Rc::downgrade(&kept), &read), Some(pages[2]));
    }
}
