//! `fallocate`, and the holes that it makes.
//!
//! After the answer, the caller **clears** its range. It zeroes its parts of the two pages at the ends, and then removes the
//! pages between them until it finds none. Nothing keeps faults out meanwhile, and a store to such a page is lost. So no
//! page shows the hole before the caller has finished. A fill that it waits for gets the bytes that the hole has replaced.
//!
//! That takes a look at the caller's system call. One that cannot be seen is refused if the file may be mapped for writing.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, Shared, join_all, select};
use larkfs_base::{Bytes, Rope};
use larkfs_fs::{Allocate, Attr, PinnedPages, WriteMode};
use larkfs_host::Signal;
use scopeguard::ScopeGuard;

use super::revocation;
use crate::error::{Error, Result};
use crate::ids::{ErrandId, Fh, Vnode};
use crate::kernel::{Finished, SystemCall};
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE, overlap};
use crate::rights::keeps_set_ids;
use crate::settling::PATIENCE;
use crate::types::Origin;
use crate::vfs::Vfs;

/// Most readers have come to need a page by then.
const ROUND_TIME: Duration = Duration::from_millis(4);

/// After two seconds, a drop is taken to be waiting for a dirty page, and the truncation that holds that back fails.
const LENGTHENING_LOOKS_MAX: u32 = 100;

/// The mode of a `FALLOCATE`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AllocateMode {
    /// `FALLOC_FL_PUNCH_HOLE` or `FALLOC_FL_ZERO_RANGE`.
    pub zero: bool,
    pub keep_size: bool,
}

/// A hole whose caller may not have finished.
pub(crate) struct Hole {
    caller: Origin,
    call: SystemCall,
    pub bytes: Range<u64>,
    replaced: PinnedPages,
    grows: bool,
    is_answered: Cell<bool>,
    /// The token has gone since it was made, so another machine may have written into it.
    is_overtaken: Cell<bool>,
    round: RefCell<Option<Shared<Finished>>>,
    /// The fills that have not hidden it.
    shown: RefCell<Vec<Range<u64>>>,
}

/// Where two runs of bytes that begin at `start` are `related`.
fn runs_where(start: u64, one: &[u8], other: &[u8], related: fn(&u8, &u8) -> bool) -> Vec<Range<u64>> {
    let verdicts = Vec::from_iter(one.iter().zip(other).map(|(a, b)| related(a, b)));
    let runs = verdicts
        .chunk_by(bool::eq)
        .scan(start, |at, run| Some((run[0], std::mem::replace(at, *at + run.len() as u64)..*at)));
    runs.filter_map(|(holds, run)| holds.then_some(run)).collect()
}

/// Whether `copy` has most of the bytes that clearing `replaced` would have changed.
fn is_mostly(replaced: &[u8], copy: &[u8]) -> bool {
    let cleared = || replaced.iter().zip(copy).filter(|(old, _)| **old != 0);
    2 * cleared().filter(|(old, new)| old == new).count() > cleared().count()
}

/// Whether a caller that clears this range would zero any of these bytes in a page that it keeps. They start at `offset`.
fn would_clear_data(&Range { start, end }: &Range<u64>, offset: u64, bytes: &Rope) -> bool {
    let ends = [start..end.min(start.next_multiple_of(PAGE_BYTES)), start.max(end - end % PAGE_BYTES)..end];
    let index = |at: u64| at.saturating_sub(offset).min(bytes.len() as u64) as usize;
    ends.iter().any(|it| bytes.slice(index(it.start)..index(it.end)).to_bytes().iter().any(|&it| it != 0))
}

impl Hole {
    /// Where its part of `bytes` starts, and what the file had there. `bytes` starts a page.
    async fn replaced_in(&self, bytes: Range<u64>) -> Result<(u64, Rope)> {
        let (start, end) = (self.bytes.start.max(bytes.start), self.bytes.end.min(bytes.end));
        let skipped = start % PAGE_BYTES;
        let page = self.replaced.read(start - skipped, (end.max(start) - start + skipped) as usize).await?;
        Ok((start, page.slice(page.len().min(skipped as usize)..page.len())))
    }
}

#[derive(Default)]
pub(crate) struct Clearing {
    hole: RefCell<Option<Rc<Hole>>>,
    /// From the kernel's end to the file's, if a caller is to raise the size by itself. It then clears these bytes.
    gap: RefCell<Option<Range<u64>>>,
    ended: Signal,
}

impl Clearing {
    pub(super) fn hole_in(&self, bytes: &Range<u64>) -> Option<Rc<Hole>> {
        self.hole.borrow().clone().filter(|hole| overlap(&hole.bytes, bytes))
    }

    /// A hole whose caller may have passed these bytes.
    pub fn begun_in(&self, bytes: &Range<u64>) -> Option<Rc<Hole>> {
        self.hole_in(bytes).filter(|hole| hole.is_answered.get())
    }

    /// For a recall that cannot wait for the hole's caller.
    pub fn note_recall(&self) {
        self.hole.borrow().iter().for_each(|hole| hole.is_overtaken.set(true));
    }

    pub fn end(&self) {
        self.gap.take();
        self.hole.take().inspect(|_| self.ended.notify());
    }

    async fn end_of(&self, hole: &Rc<Hole>) {
        self.ended.wait_until(|| !self.hole.borrow().as_ref().is_some_and(|it| Rc::ptr_eq(it, hole))).await
    }
}

impl Vfs {
    pub async fn fallocate(
        &self,
        origin: Origin,
        vnode: Vnode,
        fh: Fh,
        range: Range<u64>,
        mode: AllocateMode,
    ) -> Result<()> {
        let (pages, caller) = (self.pages.of(vnode).ok_or(Error::Unusable)?, self.kernel.caller(origin));
        let revoke = revocation(!keeps_set_ids(&caller));
        self.note_locked(vnode);
        let _held = pages.writing.strays.hold_safely();
        if !mode.keep_size {
            self.check_quota_for_size(vnode, range.end).await?;
        }
        self.client.note_author(fh.handle(), origin.thread).await;
        let (_changing, handle) = (pages.begin_change(), self.handle_for_change(&pages, fh).await?);
        self.acquire(&pages, handle, WriteMode::Write).await?;
        pages.writing.pauses.is_clearing.set(mode.zero);

        let how = Allocate { zero: mode.zero, grow: !mode.keep_size, revoke };
        let hole = if how.zero { Some(self.begin_hole(origin, &pages, &range, how).await?) } else { None };
        let failed = scopeguard::guard(hole, |hole| {
            pages.writing.clearing.end();
            hole.inspect(|hole| self.host.spawn(pages.sweep(hole.bytes.clone())));
        });
        self.client.fallocate(handle, range.clone(), how).await?;
        let is_overtaken = || failed.as_ref().is_some_and(|hole| hole.is_overtaken.get());
        if is_overtaken() {
            self.acquire(&pages, handle, WriteMode::Write).await?;
        }
        pages.writing.pauses.is_unfinished.set(true);
        if how.grow
            && let Ok(attr) = self.client.peek(vnode.ino()).await
        {
            self.lengthen_first(&pages, &attr).await;
        }
        self.foresee_growth(&pages, if how.grow { range.end } else { 0 }).await;
        // Its caller must find no page that has another machine's bytes.
        let _no_fill_begins = is_overtaken().then(|| pages.sweep(0..0));
        if is_overtaken() {
            self.sweep_with_stores(&pages, range.clone()).await;
        }
        pages.writing.strays.until_size_has_risen().await;
        self.note_growth(vnode, if how.grow { range.end } else { 0 });
        if let Some(hole) = ScopeGuard::into_inner(failed) {
            hole.is_answered.set(true);
            pages.note_unseen_change(&hole.bytes);
            // Its request has the inode's lock, and so ends the clearing.
            drop(self.kernel.touch(ErrandId::OTHER, vnode));
        }
        Ok(())
    }

    /// Before a truncation to `size`. If that cannot [lengthen first](Vfs::lengthen_first), its caller clears the pages from the
    /// kernel's end on. So no other machine's save may lie there.
    pub(super) async fn reach_saves_first(&self, pages: &FilePages, size: u64) -> Result<()> {
        let (vnode, mut looks) = (pages.vnode(), 0);
        let mut raised = pin!(self.raise_in_safe_hands(pages, size));
        while pages.may_have_stores()
            && self.may_lack_others_saves(pages)
            && self.host.timeout(STUCK_AFTER, &mut raised).await.is_err()
        {
            looks = if self.may_await_truncation(pages) { looks + 1 } else { 0 };
            // An old page that is still there has none of those saves.
            let has_page = || self.kernel.has_page(vnode, *self.kernel_sizes(vnode).start());
            // The look can wait for a question that `raised` has put to the manager, so that must go on meanwhile.
            if looks > 0 && !matches!(select(&mut raised, has_page()).await, Either::Right((false, _))) {
                break;
            } else if looks > LENGTHENING_LOOKS_MAX {
                return Err(Error::Interrupted);
            }
        }
        Ok(())
    }

    /// No dirty page can go before a truncation has been answered, and no size rises past a drop that is waiting for one.
    fn may_await_truncation(&self, pages: &FilePages) -> bool {
        pages.writing.stores.are_held_back()
            && pages.may_have_stores()
            && (pages.is_being_swept() || self.settling.is_cutting(pages.vnode()))
    }

    /// A caller that raises the kernel's size clears the pages from the old end on. By then they can have stores, or another
    /// machine's save. So the size is raised before the answer, and the caller finds nothing to do.
    pub(crate) async fn lengthen_first(&self, pages: &Rc<FilePages>, attr: &Attr) {
        let (vnode, stores) = (pages.vnode(), &pages.writing.stores);
        let old_end = *self.kernel_sizes(vnode).start();
        // A recall that comes meanwhile waits for the caller, in case the size cannot be raised.
        let is_clearing = &pages.writing.pauses.is_clearing;
        let was_clearing = is_clearing.replace(true);
        scopeguard::defer! {
            let gap = *self.kernel_sizes(vnode).start()..attr.size;
            is_clearing.set(was_clearing || !gap.is_empty());
            pages.writing.clearing.gap.replace(Some(gap).filter(|it| !it.is_empty()));
        }
        if old_end >= attr.size || !stores.has_mapper() && !self.handles.has_reader(vnode) {
            return;
        }
        // Those zeroes are contents now.
        pages.padding.forget_within(&(old_end..attr.size));
        let mut raised = pin!(async {
            if stores.has_mapper() {
                self.detach(pages.sweep(old_end..u64::MAX)).await;
            }
            self.raise_in_safe_hands(pages, attr.size).await
        });
        while self.host.timeout(STUCK_AFTER, &mut raised).await.is_err() && !self.may_await_truncation(pages)
        {
        }
    }

    async fn begin_hole(
        &self,
        caller: Origin,
        pages: &FilePages,
        bytes: &Range<u64>,
        how: Allocate,
    ) -> Result<Rc<Hole>> {
        let (vnode, first_page) = (pages.vnode(), bytes.start - bytes.start % PAGE_BYTES);
        let (call, size) = (self.kernel.system_call(caller).await, self.client.peek(vnode.ino()).await?.size);
        // A node without privilege may see no call at all, and its operator has taken that risk.
        if !matches!(call, SystemCall::Allocate { .. })
            && pages.writing.stores.has_mapper()
            && self.kernel.abilities().opens_by_handle
        {
            return Err(Error::Unsupported);
        }
        // Another machine has just cut the file. The kernel takes no lower size during this call, so no fill of the last page
        // can be answered, and the caller would wait for that page. Only a read ahead can be refused without harm.
        let end = size.max(bytes.end);
        let last_page = end - end % PAGE_BYTES;
        if how.grow
            && bytes.end > last_page
            && pages.locked().contains(&(last_page..last_page + PAGE_BYTES))
            && *self.kernel_sizes(vnode).end() > end
            && self.kernel.peek(vnode).await.is_some_and(|copy| copy.size > end)
        {
            return Err(Error::Interrupted);
        }
        // The caller comes to the pages at the ends only once, so a later fill could not know which bytes to give.
        let ends = [bytes.start, bytes.end].into_iter().filter(|it| !it.is_multiple_of(PAGE_BYTES));
        let loads = ends
            .filter(|_| pages.writing.stores.has_mapper() && *self.kernel_sizes(vnode).end() <= size)
            .map(|it| self.kernel.load_page(vnode, it - it % PAGE_BYTES));
        let _or_they_are_filled_later = self.host.timeout(PATIENCE, join_all(loads)).await;
        let replaced = self.client.pin_pages(vnode.ino(), first_page..bytes.end).await?;
        let (bytes, grows) = (bytes.clone(), how.grow && bytes.end > size);
        let (is_answered, round, shown) = Default::default();
        let is_overtaken = Cell::new(!self.client.has_write_token(vnode.ino()));
        let hole =
            Rc::new(Hole { caller, call, bytes, replaced, grows, is_answered, is_overtaken, round, shown });
        pages.writing.clearing.hole.replace(Some(hole.clone()));
        // Those that have arrived before this instant know nothing of the hole, and so must not be saved after it.
        pages.writing.stores.taken().await;
        Ok(hole)
    }

    /// Waits until the hole's caller has either finished, or is asleep. False also if its call cannot be seen.
    async fn is_held_up(&self, pages: &FilePages, hole: &Rc<Hole>) -> bool {
        let ended = pin!(pages.writing.clearing.end_of(hole));
        let seen = select(ended, self.kernel.system_call(hole.caller)).await;
        matches!(seen, Either::Right((call @ SystemCall::Allocate { .. }, _)) if call == hole.call)
    }

    async fn until_cleared(&self, pages: &FilePages, hole: &Rc<Hole>) {
        if !matches!(hole.call, SystemCall::Allocate { .. }) {
            return pages.writing.clearing.end_of(hole).await;
        }
        while self.is_held_up(pages, hole).await {
            self.host.sleep(ROUND_TIME).await;
        }
    }

    /// The caller needs an instant at which the hole has no page, and readers would bring them faster than it removes them.
    /// So they get one page each, and all at once, and the pages that they do not use are removed first.
    fn end_of_round(&self, vnode: Vnode, hole: &Hole) -> Shared<Finished> {
        let (vfs, bytes, mut round) = (self.shared(), hole.bytes.clone(), hole.round.borrow_mut());
        round.take_if(|round| round.peek().is_some());
        let next = async move {
            vfs.host.sleep(ROUND_TIME).await;
            let whole = bytes.start.next_multiple_of(PAGE_BYTES)..bytes.end - bytes.end % PAGE_BYTES;
            if whole.end > whole.start + PAGE_BYTES {
                vfs.kernel.evict(vnode, whole).await;
            }
        };
        round.get_or_insert_with(|| next.boxed_local().shared()).clone()
    }

    /// For a fill with another machine's bytes, which a caller would clear. That may be waiting for this very page. But the first
    /// fill since a sweep is a read ahead, so the kernel asks again once the caller has passed.
    async fn let_caller_pass(
        &self,
        pages: &FilePages,
        asked: &Range<u64>,
        passed: impl Future<Output = ()>,
    ) -> Result<()> {
        self.host.timeout(PATIENCE, passed).await.map_err(|_| {
            tracing::warn!(ino = %pages.vnode().ino(), ?asked, "a page was refused, since a call here would clear it");
            Error::Interrupted
        })
    }

    /// What a fill must give instead of the present `bytes`. `begun` is [`Clearing::begun_in`] from when it arrived.
    pub(crate) async fn hide_hole(
        &self,
        pages: &FilePages,
        asked: &Range<u64>,
        bytes: Rope,
        begun: &Option<Rc<Hole>>,
    ) -> Result<Rope> {
        if pages.writing.clearing.gap.borrow().iter().any(|gap| would_clear_data(gap, asked.start, &bytes)) {
            self.let_caller_pass(pages, asked, self.pass_lock(pages.vnode())).await?;
        }
        let Some(hole) = pages.writing.clearing.hole_in(asked) else { return Ok(bytes) };
        let show = |bytes| {
            hole.shown.borrow_mut().push(asked.clone());
            Ok(bytes)
        };
        if hole.is_overtaken.get() {
            if hole.is_answered.get() && would_clear_data(&hole.bytes, asked.start, &bytes) {
                self.let_caller_pass(pages, asked, self.until_cleared(pages, &hole)).await?;
            }
            return show(bytes);
        } else if begun.as_ref().is_some_and(|it| Rc::ptr_eq(it, &hole)) {
            select(self.end_of_round(pages.vnode(), &hole), pin!(pages.writing.clearing.end_of(&hole))).await;
            let is_at_an_end = asked.start < hole.bytes.start || hole.bytes.end < asked.end;
            if !self.is_held_up(pages, &hole).await || is_at_an_end {
                return show(bytes);
            }
        }
        let (start, replaced) = hole.replaced_in(asked.start..asked.start + bytes.len() as u64).await?;
        let start = bytes.len().min((start - asked.start) as usize);
        let (mut hidden, rest) = (bytes.slice(0..start), bytes.slice(start + replaced.len()..bytes.len()));
        hidden.append(replaced);
        hidden.append(rest);
        Ok(hidden)
    }

    /// The bytes of a write-back that are older than the `hole` which was being cleared when it arrived. Its caller may have
    /// cleared this page and be waiting for another, so bytes that differ from the replaced ones are stores.
    pub(super) async fn uncleared(
        &self,
        pages: &FilePages,
        hole: &Rc<Hole>,
        offset: u64,
        new: &[u8],
    ) -> Result<Vec<Range<u64>>> {
        // From Linux 6.16 the caller waits for such a write-back.
        let is_held_up = self.is_held_up(pages, hole).await;
        if !is_held_up && !self.kernel.abilities().copies_write_backs {
            return Ok(Vec::new());
        }
        let (start, replaced) = hole.replaced_in(offset..offset + new.len() as u64).await?;
        let (replaced, mut old) = (replaced.to_bytes(), Vec::new());
        for page in (start - start % PAGE_BYTES..start + replaced.len() as u64).step_by(PAGE_BYTES as usize) {
            let part = page.max(start)..(page + PAGE_BYTES).min(start + replaced.len() as u64);
            let from = |first: u64| (part.start - first) as usize..(part.end - first) as usize;
            let (replaced, copy) = (&replaced[from(start)], &new[from(offset)]);
            let is_whole = hole.bytes.start <= page && page + PAGE_BYTES <= hole.bytes.end;
            let unchanged = || runs_where(part.start, replaced, copy, u8::eq);
            if !is_held_up && hole.shown.borrow().iter().any(|it| it.contains(&page)) {
                continue;
            } else if is_held_up || is_whole {
                // The caller has removed a whole page, so no program can store there again before a fill has shown the hole.
                old.extend(unchanged());
            } else if let Some(present) = self.present_page(pages, page).await {
                // Nobody can store to it before this write-back has been answered, so only the caller has changed it.
                old.extend(runs_where(
                    part.start,
                    present.get(from(page).start..).unwrap_or(&[]),
                    copy,
                    u8::ne,
                ));
            } else if is_mostly(replaced, copy) {
                old.extend(unchanged());
            }
        }
        Ok(old)
    }

    /// For a page whose write-back is unanswered. If it goes meanwhile, its fill waits for that answer, and so does the read.
    async fn present_page(&self, pages: &FilePages, offset: u64) -> Option<Bytes> {
        let mut patience = STUCK_AFTER;
        // Linux tells a node without privilege that every page is there.
        while self.kernel.abilities().opens_by_handle && self.kernel.has_page(pages.vnode(), offset).await {
            if let Ok(page) = self.host.timeout(patience, self.kernel.load_page(pages.vnode(), offset)).await
            {
                return page;
            }
            patience *= 2;
        }
        None
    }

    /// A size that a hole has raised would show that hole. Only a `stat` and a `read` wait: they go by that size, and cannot have
    /// the inode's lock. Whoever has it has come after the hole's caller.
    pub(crate) async fn await_growth_by_hole(&self, origin: Origin, vnode: Vnode, fh: Option<Fh>) {
        if let Some(pages) = self.pages.of(vnode)
            && let Some(hole) = pages.writing.clearing.hole_in(&WHOLE_FILE).filter(|hole| hole.grows)
            && let call = self.kernel.system_call(origin).await
            && (call == SystemCall::Stat || fh.is_some() && !call.may_be_seek())
        {
            pages.writing.clearing.end_of(&hole).await;
        }
    }

    /// For an `open` that may be mapped for writing. A hole whose caller cannot be seen cannot be hidden.
    pub(crate) async fn await_unseen_hole(&self, pages: &FilePages) {
        let is_unseen = |hole: &Rc<Hole>| !matches!(hole.call, SystemCall::Allocate { .. });
        if let Some(hole) = pages.writing.clearing.hole_in(&WHOLE_FILE).filter(is_unseen) {
            pages.writing.clearing.end_of(&hole).await;
        }
    }
}
