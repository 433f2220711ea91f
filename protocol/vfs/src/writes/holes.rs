//! `fallocate`, and the holes that it makes.
//!
//! After the answer, the caller **clears** its range. It zeroes its parts of the two pages at the ends, and then removes the
//! pages between them until it finds none. Nothing keeps faults out meanwhile, and a store to such a page is lost. So no
//! page shows the hole before the caller has finished. A fill that it waits for gets the bytes that the hole has replaced.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, Shared, join_all, select};
use larkfs_base::Rope;
use larkfs_fs::{Allocate, PinnedPages, WriteMode};
use larkfs_host::Signal;
use scopeguard::ScopeGuard;

use super::revocation;
use crate::error::{Error, Result};
use crate::ids::{ErrandId, Fh, Vnode};
use crate::kernel::{Finished, SystemCall};
use crate::pages::{FilePages, PAGE_BYTES, overlap};
use crate::rights::keeps_set_ids;
use crate::settling::PATIENCE;
use crate::types::Origin;
use crate::vfs::Vfs;

/// Most readers have come to need a page by then.
const ROUND_TIME: Duration = Duration::from_millis(4);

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
    pub bytes: Range<u64>,
    replaced: PinnedPages,
    grows: bool,
    is_answered: Cell<bool>,
    round: RefCell<Option<Shared<Finished>>>,
}

#[derive(Default)]
pub(crate) struct Clearing {
    hole: RefCell<Option<Rc<Hole>>>,
    ended: Signal,
}

impl Clearing {
    fn hole_in(&self, bytes: &Range<u64>) -> Option<Rc<Hole>> {
        self.hole.borrow().clone().filter(|hole| overlap(&hole.bytes, bytes))
    }

    /// A hole whose caller may have passed these bytes.
    pub fn begun_in(&self, bytes: &Range<u64>) -> Option<Rc<Hole>> {
        self.hole_in(bytes).filter(|hole| hole.is_answered.get())
    }

    pub fn end(&self) {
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
        let (_changing, handle) = (pages.begin_change(), self.handle_for_change(&pages, fh).await?);
        self.acquire(&pages, handle, WriteMode::Write).await?;

        let how = Allocate { zero: mode.zero, grow: !mode.keep_size, revoke };
        let hole = if how.zero { Some(self.begin_hole(origin, &pages, &range, how).await?) } else { None };
        let failed = scopeguard::guard(hole, |hole| {
            pages.writing.clearing.end();
            hole.inspect(|hole| self.host.spawn(pages.sweep(hole.bytes.clone())));
        });
        self.client.fallocate(handle, range.clone(), how).await?;
        pages.writing.pauses.is_unfinished.set(true);
        self.note_growth(vnode, if how.grow { range.end } else { 0 });
        if let Some(hole) = ScopeGuard::into_inner(failed) {
            hole.is_answered.set(true);
            pages.writing.witnesses.forget(&hole.bytes);
            // Its request has the inode's lock, and so ends the clearing.
            drop(self.kernel.touch(ErrandId::OTHER, vnode));
        }
        Ok(())
    }

    async fn begin_hole(
        &self,
        caller: Origin,
        pages: &FilePages,
        bytes: &Range<u64>,
        how: Allocate,
    ) -> Result<Rc<Hole>> {
        let (vnode, first_page) = (pages.vnode(), bytes.start - bytes.start % PAGE_BYTES);
        let size = self.client.peek(vnode.ino()).await?.size;
        // Another machine has just cut the file. The kernel takes no lower size during this call, so no fill of the last
        // page could be answered, and the caller would wait for that page. Failing the fill would give a reader `SIGBUS`.
        let end = size.max(bytes.end);
        if how.grow
            && bytes.end > end - end % PAGE_BYTES
            && (pages.has_had_pages() || pages.is_being_read())
            && *self.kernel_sizes(vnode).end() > end
            && self.kernel.peek(vnode).await.is_some_and(|copy| copy.size > end)
        {
            return Err(Error::Interrupted);
        }
        // The caller comes to the pages at the ends only once, so a later fill could not know which bytes to give.
        let ends = [bytes.start, bytes.end].into_iter().filter(|it| !it.is_multiple_of(PAGE_BYTES));
        let loads = ends
            .filter(|_| pages.writing.stores.has_mapper())
            .map(|it| self.kernel.load_page(vnode, it - it % PAGE_BYTES));
        let _or_they_are_filled_later = self.host.timeout(PATIENCE, join_all(loads)).await;
        let replaced = self.client.pin_pages(vnode.ino(), first_page..bytes.end).await?;
        let (grows, (is_answered, round)) = (how.grow && bytes.end > size, Default::default());
        let hole = Rc::new(Hole { caller, bytes: bytes.clone(), replaced, grows, is_answered, round });
        pages.writing.clearing.hole.replace(Some(hole.clone()));
        Ok(hole)
    }

    /// Waits until the hole's caller has either finished, or is asleep. False also if its call cannot be seen.
    async fn is_held_up(&self, pages: &FilePages, hole: &Rc<Hole>) -> bool {
        let call = SystemCall::Allocate { start: hole.bytes.start, end: hole.bytes.end };
        let ended = pin!(pages.writing.clearing.end_of(hole));
        matches!(select(ended, self.kernel.system_call(hole.caller)).await, Either::Right((it, _)) if it == call)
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

    /// What a fill must give instead of the present `bytes`. `begun` is [`Clearing::begun_in`] from when it arrived.
    pub(crate) async fn hide_hole(
        &self,
        pages: &FilePages,
        asked: &Range<u64>,
        bytes: Rope,
        begun: &Option<Rc<Hole>>,
    ) -> Result<Rope> {
        let Some(hole) = pages.writing.clearing.hole_in(asked) else { return Ok(bytes) };
        if begun.as_ref().is_some_and(|it| Rc::ptr_eq(it, &hole)) {
            select(self.end_of_round(pages.vnode(), &hole), pin!(pages.writing.clearing.end_of(&hole))).await;
            let is_at_an_end = asked.start < hole.bytes.start || hole.bytes.end < asked.end;
            if !self.is_held_up(pages, &hole).await || is_at_an_end {
                return Ok(bytes);
            }
        }
        let first = asked.start.max(hole.bytes.start - hole.bytes.start % PAGE_BYTES);
        let len = asked.end.min(hole.bytes.end) - first;
        let replaced = hole.replaced.read(first, len as usize).await?;
        let at = |offset: u64| bytes.len().min((offset - asked.start) as usize);
        let within = at(hole.bytes.start.max(first))..at(first + replaced.len() as u64);
        if within.is_empty() {
            return Ok(bytes);
        }
        let mut hidden = bytes.slice(0..within.start);
        hidden.append(replaced.slice(within.start - at(first)..within.end - at(first)));
        hidden.append(bytes.slice(within.end..bytes.len()));
        Ok(hidden)
    }

    /// The part of a write-back that may have the bytes which a hole has replaced. The caller waits for such a write-back.
    pub(super) async fn uncleared(&self, pages: &FilePages, bytes: &Range<u64>) -> Option<Range<u64>> {
        let hole = pages.writing.clearing.hole_in(bytes)?;
        self.is_held_up(pages, &hole).await.then(|| hole.bytes.clone())
    }

    /// A size that a hole has raised would show that hole.
    pub(crate) async fn await_growth_by_hole(&self, vnode: Vnode) {
        if let Some(pages) = self.pages.of(vnode)
            && let Some(hole) = pages.writing.clearing.hole_in(&(0..u64::MAX)).filter(|hole| hole.grows)
        {
            let _or_this_caller_has_the_lock =
                self.host.timeout(PATIENCE, pages.writing.clearing.end_of(&hole)).await;
        }
    }
}
