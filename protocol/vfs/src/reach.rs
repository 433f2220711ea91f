//! How far a mapping **reaches**.
//!
//! Linux gives `SIGBUS` for a load from past its own size, and asks nobody. So no program learns of a size, by another
//! machine's save, by `stat` or by a direct read, before the kernel has it.

use std::cell::Cell;
use std::mem::replace;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, Shared};
use larkfs_base::Instant;
use larkfs_fs::Attr;

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::kernel::{Finished, KernelCopy, SystemCall};
use crate::pages::{FilePages, STUCK_AFTER, WHOLE_FILE};
use crate::settling::{PATIENCE, PEEK_INTERVAL, STARVATION_TIME_MAX};
use crate::types::Origin;
use crate::vfs::Vfs;

/// How long a save waits while a call here waits for the file's token without a break, and nobody else gets on. That is longer
/// than a dead holder takes.
const DEADLOCK_TIME_MAX: Duration = Duration::from_secs(3);

/// Ends once the pages that were last [lent](Vfs::lend_pages) have been dropped.
#[derive(Default)]
pub(crate) struct LentPages(Cell<Option<Shared<Finished>>>);

impl LentPages {
    async fn gone(&self) {
        let gone = self.0.take();
        self.0.set(gone.clone());
        OptionFuture::from(gone).await;
    }
}

/// For how long a notice may have been part of a circle. While the file's size keeps changing, its token is passing along a line.
#[derive(Default)]
pub(crate) struct Standstill {
    since: Cell<Option<Instant>>,
    size: Cell<u64>,
}

impl Standstill {
    fn note_size(&self, size: u64) {
        if self.size.replace(size) != size {
            self.end();
        }
    }

    fn end(&self) {
        self.since.take();
    }

    fn lasted(&self, now: Instant) -> Duration {
        self.since.update(|since| since.or(Some(now)));
        now - self.since.get().unwrap_or(now)
    }
}

impl Vfs {
    /// Another machine's save waits for this, and so does every later one. It keeps no token meanwhile, so the inode's lock
    /// comes in the end. The exception is a truncation beside dirty pages, which Linux keeps until that is answered (K52).
    pub(crate) async fn reach_for_save(self: Rc<Self>, pages: Rc<FilePages>, size: u64, known: Option<Attr>) {
        let (vfs, vnode, file) = (self.clone(), pages.vnode(), pages.clone());
        pages.notices.update(|count| count + 1);
        let is_asking = Rc::new(Cell::new(true));
        let asking = is_asking.clone();
        let mut settled = pin!(self.detach(async move {
            let note_answer = |size| {
                asking.set(false);
                file.standstill.note_size(size);
            };
            vfs.settle_size_unasked(vnode, known, note_answer).await;
            asking.set(false);
            vfs.await_former_ends(vnode).await;
            vfs.await_writers_growth(&file, size).await;
            file.standstill.end();
        }));
        while self.host.until(self.host.next_tick(STUCK_AFTER), &mut settled).await.is_err() {
            // A manager that is slow to answer is part of no circle.
            if is_asking.get() {
                continue;
            }
            let may_be_circle = pages.writing.pauses.lock.has_idler() || self.may_await_others(&pages);
            if !may_be_circle {
                pages.standstill.end();
            } else if pages.standstill.lasted(self.host.now()) >= DEADLOCK_TIME_MAX {
                if self.kernel.peek(vnode).await.is_some_and(|copy| copy.size < size) {
                    self.bar(&pages).await;
                }
                break;
            }
        }
        pages.lent_pages.gone().await
    }

    /// The last step of a truncation, whose caller sets the kernel's size to the answer's. Other machines may have changed the
    /// file since `attr`. `notices` is [`FilePages::notices`] from before that.
    pub(crate) async fn with_later_changes(
        &self,
        pages: &Rc<FilePages>,
        mut notices: u64,
        mut attr: Attr,
    ) -> Attr {
        let vnode = pages.vnode();
        // Otherwise another truncation may come at any moment, and the caller wait for a page that cannot be filled.
        let mut may_be_cut = self.client.size(vnode.ino()).is_none()
            && (pages.has_been_read() || self.handles.has_reader(vnode));
        if let Some(fh) = pages.any_handle().filter(|_| may_be_cut) {
            let _may_have_been_closed = self.client.acquire_map_unless_dropping(fh.handle()).await;
        }
        pages.writing.strays.until_size_has_risen().await;
        while replace(&mut notices, pages.notices.get()) != notices || may_be_cut {
            may_be_cut = false;
            if let Ok(present) = self.client.peek(vnode.ino()).await
                && present.version > attr.version
            {
                attr = present;
                self.lengthen_first(pages, &attr).await;
            }
            pages.writing.strays.until_size_has_risen().await;
        }
        attr
    }

    /// Answers the file's fills without a token for a moment, and drops those pages again. The next save elsewhere is announced
    /// here, and waits for that. A page that could be stored to is never lent, since its stores would be fenced.
    pub(crate) fn lend_pages(&self, pages: &Rc<FilePages>) {
        let may_lend = !pages.writing.stores.has_mapper()
            && self.has_caught_up(pages)
            && !self.client.has_writes(pages.vnode().ino());
        let Some(serving) = may_lend.then(|| pages.keep_serving(PATIENCE)).flatten() else { return };
        let (swept, used) = (pages.sweep(WHOLE_FILE), self.host.sleep(STUCK_AFTER));
        let gone = self.detach(used.then(|()| (drop(serving), swept).1));
        pages.lent_pages.0.set(Some(gone.boxed_local().shared()));
    }

    /// A write that has been answered counts as having raised the size, but its call does that only as it ends.
    pub(crate) async fn await_writers_growth(&self, pages: &FilePages, size: u64) {
        let vnode = pages.vnode();
        let is_short = |copy: KernelCopy| copy.size < size.min(*self.kernel_sizes(vnode).start());
        let mut seen = pin!(async {
            while pages.is_growth_unseen.get()
                && self.pages.of(vnode).is_some()
                && self.kernel.peek(vnode).await.is_some_and(is_short)
            {
                self.host.sleep(PEEK_INTERVAL).await;
            }
        });
        if self.host.timeout(PATIENCE, &mut seen).await.is_err() {
            // An earlier process may have died before its answer was sent.
            self.settle_after_lock(vnode);
            seen.await
        }
    }

    pub(crate) fn may_fall_short(&self, vnode: Vnode, size: u64) -> bool {
        self.pages
            .of(vnode)
            .is_some_and(|it| it.is_growth_unseen.get() || *self.kernel_sizes(vnode).start() < size)
    }

    /// Returns what a `stat` may show. A write raises the size only at its end, and a long one is not waited for.
    pub(crate) async fn reach_for_stat(&self, origin: Origin, vnode: Vnode, mut attr: Attr) -> Result<Attr> {
        let began = self.host.now();
        while let Some(pages) = self.pages.of(vnode) {
            // The look may come back so late that this would then be said of another write.
            let is_enough =
                self.lacks_only_own_write(&pages, attr.size) && self.host.now() - began >= PATIENCE;
            let Some(copy) = self.kernel.peek(vnode).await else { break };
            if copy.size >= attr.size {
                self.note_reach(&pages, copy.size);
                break;
            } else if is_enough {
                return Ok(Attr { size: copy.size, ..attr });
            } else if pages.writing.strays.is_size_held() {
                // It may have the inode's lock, or whoever has that may be waiting for it.
                let is_early = self.host.now() - began < STARVATION_TIME_MAX;
                match self.kernel.system_call(origin).await {
                    SystemCall::Stat if is_early => {}
                    // The save that has moved the end is still waiting for this kernel.
                    SystemCall::Stat | SystemCall::Unknown { .. } if self.has_caught_up(&pages) => {
                        return Ok(Attr { size: copy.size, ..attr });
                    }
                    SystemCall::Unknown { .. } if is_early => {}
                    SystemCall::Stat | SystemCall::Unknown { .. } => return Err(Error::Interrupted),
                    // It wants only the rights.
                    _ => break,
                }
            }
            self.host.sleep(PEEK_INTERVAL).await;
            let present = self.client.peek(vnode.ino()).await?;
            self.settle(vnode, &present).await;
            attr = if present.size < attr.size { present } else { attr };
        }
        Ok(attr)
    }

    /// Holds back a direct read that has found bytes up to `end`. It cannot be cut short, since it must show one version.
    pub(crate) async fn reach_for_read(&self, vnode: Vnode, end: u64) -> Result<()> {
        while let Some(pages) = self.pages.of(vnode)
            && let Some(copy) = self.kernel.peek(vnode).await
        {
            if copy.size >= end {
                self.note_reach(&pages, copy.size);
                break;
            }
            self.host.sleep(PEEK_INTERVAL).await;
            let present = self.client.peek(vnode.ino()).await?;
            if present.size < end {
                break;
            }
            self.settle(vnode, &present).await;
        }
        Ok(())
    }

    /// They may have saved more, or have read a write of this machine's whose call has yet to return.
    pub(crate) fn may_others_see_further(&self, pages: &FilePages) -> bool {
        self.may_lack_others_saves(pages) || !self.client.has_write_token(pages.vnode().ino())
    }

    pub(crate) fn may_lack_others_saves(&self, pages: &FilePages) -> bool {
        !self.has_caught_up(pages) || pages.writing.is_behind_others.get()
    }

    /// Whether nothing but a call here that has yet to return lies between the kernel's size and `size`.
    fn lacks_only_own_write(&self, pages: &FilePages, size: u64) -> bool {
        pages.is_changing()
            && !self.may_lack_others_saves(pages)
            && (*self.kernel_sizes(pages.vnode()).start() >= size || !pages.padding.is_allowed())
    }

    fn note_reach(&self, pages: &FilePages, size: u64) {
        let is_short = size < *self.kernel_sizes(pages.vnode()).start();
        pages.writing.is_behind_others.update(|is| is && (is_short || pages.is_changing()));
        pages.is_growth_unseen.update(|is| is && is_short);
    }
}
