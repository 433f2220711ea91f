//! Requests that go by the kernel's copy of the size.
//!
//! A request says whether its descriptor has `O_APPEND`, but not whether its call has `RWF_APPEND` or `RWF_NOAPPEND`. The
//! kernel aims an append at its own size, so a write that aims elsewhere is none. Without `O_APPEND`, the flags matter only if it
//! aims at a size that another machine has just made false, and only then is its system call looked at. That shows no flags for
//! io_uring, so such a request is refused if they would make a difference.
//!
//! A write that aims at the true end is thus placed by a **guess**, which holds for as long as the file keeps that size. The
//! client and the manager check that, and the write is otherwise placed again.
//!
//! `O_APPEND` is believed until its handle has been seen to write in place. Nearly all such writes are appends, and those of a
//! shared log would otherwise be refused whenever another machine's had overtaken them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{OptionFuture, select};
use larkfs_fs::{Allocate, Attr, Handle, Place, Revocation, Seek, WriteMode};
use larkfs_host::Signal;

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::kernel::SystemCall;
use crate::notes::{Note, Noted};
use crate::pages::{FilePages, STUCK_AFTER};
use crate::types::Origin;
use crate::vfs::Vfs;

/// Each is noted, since the call that goes by it may be left to the next process.
type Sizes = RefCell<Vec<(RangeInclusive<u64>, Option<Noted>)>>;

/// Sizes that the kernel no longer has, and by which a call that has the inode's lock may still go.
#[derive(Default)]
pub(crate) struct FormerEnds {
    /// For each resizing, those that the kernel has had during it. They are shared until it has ended.
    sizes: RefCell<Vec<Rc<Sizes>>>,
    /// Where the last append would go on, if the kernel has split it, and its thread.
    next_piece: Cell<Option<(u64, u32)>>,
    /// The last write may have been an append, though it was not placed as one.
    is_guess_at_end: Cell<bool>,
    /// [`Lapses::count`](crate::lapses::Lapses::count) when no call was going by an old size.
    pub checked_at_lapse: Cell<u64>,
    /// The handles that have written in place although they have `O_APPEND`.
    overriding: RefCell<BTreeSet<Handle>>,
    is_locked: Cell<bool>,
    changed: Signal,
}

impl FormerEnds {
    /// For a request that has the inode's lock. Whoever has that next goes by the present size.
    pub(super) fn begin_request(&self) -> impl Drop {
        self.is_locked.set(true);
        self.changed.notify();
        scopeguard::guard((), |()| {
            self.is_locked.set(false);
            self.sizes.borrow_mut().retain(|it| Rc::strong_count(it) > 1);
        })
    }

    pub fn forget(&self, handle: Handle) {
        self.overriding.borrow_mut().remove(&handle);
    }

    pub fn lowest(&self) -> Option<u64> {
        self.sizes
            .borrow()
            .iter()
            .filter_map(|sizes| sizes.borrow().iter().map(|it| *it.0.start()).min())
            .min()
    }

    pub fn has_any_above(&self, size: u64) -> bool {
        self.sizes.borrow().iter().any(|sizes| sizes.borrow().iter().any(|it| *it.0.end() > size))
    }

    /// Waits until no call that begins from now on is in doubt.
    pub async fn passed(&self) {
        self.changed.wait_until(|| self.is_locked.get() || self.sizes.borrow().is_empty()).await
    }
}

/// Where a write goes.
#[derive(Clone, Copy)]
pub(super) struct Placing {
    pub place: Place,
    /// If its call's flags are not known: the size at which they make no difference.
    pub expected_size: Option<u64>,
}

/// What is known of a write before it is placed.
#[derive(Clone, Copy)]
pub(super) struct Clues {
    pub has_o_append: bool,
    /// See [`Vfs::may_append`].
    pub may_append: bool,
    /// The file has lacked the size that an earlier placing expected.
    pub was_misplaced: bool,
}

impl Vfs {
    pub(super) async fn place(
        &self,
        origin: Origin,
        pages: &FilePages,
        handle: Handle,
        aim: &Range<u64>,
        clues: Clues,
    ) -> Result<Placing> {
        let former = &pages.writing.former_ends;
        former.next_piece.take();
        let placing = self.choose_place(origin, pages, handle, aim, clues).await?;
        if clues.may_append && pages.writing.contest.is_on(self.host.now()) {
            pages.writing.contest.renew(self.host.now());
        }
        let appends = placing.place == Place::End;
        former.overriding.borrow_mut().extend((clues.has_o_append && !appends).then_some(handle));
        former.is_guess_at_end.set(placing.expected_size == Some(aim.start));
        former.next_piece.set(appends.then_some((aim.end, origin.thread)));
        Ok(placing)
    }

    async fn choose_place(
        &self,
        origin: Origin,
        pages: &FilePages,
        handle: Handle,
        aim: &Range<u64>,
        Clues { has_o_append, may_append, was_misplaced }: Clues,
    ) -> Result<Placing> {
        let (former, ino, offset) = (&pages.writing.former_ends, pages.vnode().ino(), aim.start);
        let known = |appends| Placing {
            place: if appends { Place::End } else { Place::At(offset) },
            expected_size: None,
        };
        let guessed = |size| Placing { place: Place::At(offset), expected_size: Some(size) };
        // An unsaved append may land further on than it shows, and so where this write aims.
        let is_end_in_doubt = may_append && (was_misplaced || self.client.has_unsaved_appends(ino));
        if !has_o_append && !may_append {
            return Ok(known(false));
        } else if !has_o_append && !is_end_in_doubt && self.is_end(pages, handle, offset).await? {
            return Ok(guessed(offset));
        }
        let call = self.call_of_write(origin, former, handle, has_o_append).await;
        if let SystemCall::Write { appends, .. } = call {
            return Ok(known(appends.unwrap_or(has_o_append)));
        }
        // io_uring may write on a thread's way out of any call.
        let is_believed = !may_append || !former.overriding.borrow().contains(&handle);
        if has_o_append && (is_believed || self.is_end(pages, handle, offset).await?) {
            return Ok(known(may_append));
        }
        // Otherwise the token might go each time that the file is searched below.
        if was_misplaced {
            pages.writing.contest.renew(self.host.now());
        }
        if !has_o_append && is_end_in_doubt {
            self.end_last_call(pages);
            self.client.save_unannounced(ino).await?;
        }
        if !has_o_append && self.is_end(pages, handle, offset).await? {
            return Ok(guessed(offset));
        }
        match self.client.size(ino) {
            Some(size) if Box::pin(self.could_have_come_first(pages, handle, aim)).await => Ok(guessed(size)),
            _ => {
                Box::pin(self.prepare_for_second_try(pages, handle, offset)).await;
                Err(refusal(call))
            }
        }
    }

    async fn prepare_for_second_try(&self, pages: &FilePages, handle: Handle, offset: u64) {
        let is_contested = pages.writing.contest.is_on(self.host.now());
        tracing::debug!(vnode = ?pages.vnode(), offset, is_contested, "a write has gone by an old size");
        self.begin_contest(pages, handle).await;
        // The size may not fall while this call has a page.
        if self.kernel_sizes(pages.vnode()).contains(&offset) {
            self.settle_after_lock(pages.vnode());
        }
        pages.writing.former_ends.checked_at_lapse.set(self.lapses.count());
    }

    /// An `io_submit` is as good as a plain call, if all of its writes would go the same way.
    async fn call_of_write(
        &self,
        origin: Origin,
        former: &FormerEnds,
        handle: Handle,
        has_o_append: bool,
    ) -> SystemCall {
        let call = self.kernel.system_call(origin).await;
        if call != (SystemCall::Unknown { is_asynchronous: true }) {
            return call;
        }
        let writes = self.kernel.submitted_writes(origin).await;
        let mut ways = BTreeSet::from_iter(writes.into_iter().map(|it| it.unwrap_or(has_o_append)));
        former.overriding.borrow_mut().extend((has_o_append && ways.contains(&false)).then_some(handle));
        if ways.len() == 1 { SystemCall::Write { parts: 1, appends: ways.pop_first() } } else { call }
    }

    /// For an append that lands behind another machine's save, and so past the size that its call is about to set. If a cached
    /// piece may follow, the size cannot rise yet, and the next save waits instead. In a lapse the bar holds copies.
    pub(super) async fn reach_own_append(&self, pages: &Rc<FilePages>, may_go_on: bool) {
        // In a crowd nearly every append comes here, and each look is a question to the manager.
        if !may_go_on && !pages.writing.strays.has_cached_write() && self.rises_at_first_look(pages).await {
            return;
        }
        let raised = pin!(self.raise_in_safe_hands(pages, u64::MAX));
        match may_go_on {
            true => _ = select(raised, pin!(self.until_lapse())).await,
            false => raised.await,
        }
        let (vfs, vnode) = (self.shared(), pages.vnode());
        let reached = self.detach(async move { vfs.settle_unasked(vnode).await });
        pages.writing.append_reached.set(Some(reached.boxed_local().shared()));
    }

    async fn rises_at_first_look(&self, pages: &FilePages) -> bool {
        let vnode = pages.vnode();
        let Ok(attr) = self.client.peek(vnode.ino()).await else { return false };
        attr.size >= *self.kernel_sizes(vnode).end() && self.settle_size(vnode, &attr).await
    }

    pub(super) async fn await_reach_of_appends(&self, pages: &FilePages) {
        let reached = pages.writing.append_reached.take();
        pages.writing.append_reached.set(reached.clone());
        select(OptionFuture::from(reached), pin!(self.until_lapse())).await;
    }

    /// An unsaved append moves if its node goes away, and a cached one is read with no request. So it is saved before another
    /// handle can see it. A failure is for its writer's `close` or `fsync` to report.
    pub(crate) async fn place_appends(&self, vnode: Vnode) {
        if self.client.has_unsaved_appends(vnode.ino()) {
            _ = Box::pin(self.client.save_unannounced(vnode.ino())).await;
        }
    }

    /// After an asynchronous write has failed, the kernel itself truncates the file to its own size. That cannot be told
    /// from a truncation through io_uring, and must cut nothing off. Returns the answer if it may be that.
    pub(super) async fn vet_truncation(
        &self,
        origin: Origin,
        pages: &Rc<FilePages>,
        handle: Handle,
        size: u64,
        revoke: Revocation,
    ) -> Result<Option<Attr>> {
        if !self.was_end(pages, size).await {
            return Ok(None);
        }
        let call = self.kernel.system_call(origin).await;
        if call == SystemCall::Truncate {
            return Ok(None);
        }
        self.client.save(pages.vnode().ino()).await?;
        if self.client.peek(pages.vnode().ino()).await?.size != size {
            // A program that repeats its call at once would keep the inode's lock, so the pause gets in line first.
            self.shared().regain_token(pages.vnode(), None, self.keep_writes_out(pages));
            self.host.sleep(STUCK_AFTER).await;
            return Err(refusal(call));
        }
        // This changes only what a truncation to the same size does: the times and the privileges.
        self.client.fallocate(handle, 0..1, Allocate { zero: false, grow: false, revoke }).await?;
        Ok(Some(self.client.peek(pages.vnode().ino()).await?))
    }

    /// Whether a write aims where an append would.
    pub(super) async fn may_append(&self, origin: Origin, pages: &FilePages, offset: u64) -> bool {
        let former = &pages.writing.former_ends;
        former.next_piece.get() == Some((offset, origin.thread))
            || former.is_guess_at_end.get() && pages.writing.pauses.first_piece.get().is_some()
            || self.was_end(pages, offset).await
    }

    async fn was_end(&self, pages: &FilePages, offset: u64) -> bool {
        let former = &pages.writing.former_ends.sizes;
        self.is_kernels_end(pages, offset).await
            || former.borrow().iter().any(|sizes| sizes.borrow().iter().any(|it| it.0.contains(&offset)))
    }

    /// A node that has just started knows nothing of the kernel's size, but can ask.
    async fn is_kernels_end(&self, pages: &FilePages, offset: u64) -> bool {
        let sizes = self.kernel_sizes(pages.vnode());
        sizes.contains(&offset)
            && (sizes.start() == sizes.end()
                || self.kernel.peek(pages.vnode()).await.is_none_or(|it| it.size == offset))
    }

    async fn is_end(&self, pages: &FilePages, handle: Handle, offset: u64) -> Result<bool> {
        self.acquire(pages, handle, WriteMode::Write).await?;
        Ok(self.client.size(pages.vnode().ino()) == Some(offset))
    }

    /// Whether another machine has only lengthened the file past `aim` during this call. An append then belongs there too.
    async fn could_have_come_first(&self, pages: &FilePages, handle: Handle, aim: &Range<u64>) -> bool {
        let next_data = match self.client.seek(handle, aim.start, Seek::Data).await {
            Err(larkfs_fs::Error::PastEnd) => self.client.size(pages.vnode().ino()),
            found => found.ok(),
        };
        next_data >= Some(aim.end) && pages.writing.former_ends.checked_at_lapse.get() == self.lapses.count()
    }

    fn former_end(
        &self,
        pages: &FilePages,
        sizes: RangeInclusive<u64>,
    ) -> (RangeInclusive<u64>, Option<Noted>) {
        (
            sizes.clone(),
            self.lapses.notes.write(&Note::FormerEnds(pages.vnode(), *sizes.start(), *sizes.end())),
        )
    }

    pub(crate) fn note_growth_amid_resizing(&self, pages: &FilePages, end: u64) {
        for sizes in pages.writing.former_ends.sizes.borrow().iter() {
            sizes.borrow_mut().push(self.former_end(pages, end..=end));
        }
    }

    /// The node may change the kernel's size, without the inode's lock, until the result is dropped.
    pub(crate) fn begin_resizing(&self, pages: Rc<FilePages>, sizes: RangeInclusive<u64>) -> impl Drop {
        let sizes = Rc::new(RefCell::new(vec![self.former_end(&pages, sizes)]));
        pages.writing.former_ends.sizes.borrow_mut().push(sizes.clone());
        scopeguard::guard(sizes, move |sizes| {
            let (vnode, sizes) = (pages.vnode(), Rc::downgrade(&sizes));
            let next_piece = pages.writing.former_ends.next_piece.get();
            let passed = self.client.is_open_for_writing(vnode.ino()).then(|| self.pass_lock(vnode));
            self.host.spawn(async move {
                OptionFuture::from(passed).await;
                let former = &pages.writing.former_ends;
                former.sizes.borrow_mut().retain(|it| !sizes.ptr_eq(&Rc::downgrade(it)));
                former.next_piece.update(|it| it.filter(|_| it != next_piece));
                former.changed.notify();
            })
        })
    }
}

/// The error after which such a call is commonly made again. The kernel does that itself for direct I/O through io_uring.
fn refusal(call: SystemCall) -> Error {
    if call == SystemCall::UNSEEN { Error::Interrupted } else { Error::TryAgain }
}
