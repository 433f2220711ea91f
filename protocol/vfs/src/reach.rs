//! How far a mapping **reaches**.
//!
//! Linux gives `SIGBUS` for a load from past its own size, and asks nobody. So no program learns of a size, by another
//! machine's save or by `stat`, before the kernel has it.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use larkfs_fs::Attr;

use crate::error::Result;
use crate::ids::Vnode;
use crate::pages::{FilePages, STUCK_AFTER, WHOLE_FILE};
use crate::settling::{PATIENCE, PEEK_INTERVAL};
use crate::vfs::Vfs;

/// How long a save waits for requests here that may be waiting for that save.
const DEADLOCK_TIME_MAX: Duration = Duration::from_secs(2);
/// And for threads that lack a core. A manager would soon take the node for deaf.
pub(crate) const STARVATION_TIME_MAX: Duration = Duration::from_secs(10);

impl Vfs {
    /// Another machine's save waits for this, and so does every later one.
    pub(crate) async fn reach_for_save(self: Rc<Self>, pages: Rc<FilePages>, size: u64) {
        let (vnode, began, file) = (pages.vnode(), self.host.now(), pages.clone());
        let settled = self.clone().settle_for_others(vnode).map(move |()| file.deadlock_time.take());
        let mut settled = pin!(self.detach(settled));
        while self.host.timeout(STUCK_AFTER, &mut settled).await.is_err() {
            let is_short = *self.kernel_sizes(vnode).start() < size;
            let awaits_fill = pages.truncation_awaits_fill()
                || self.settling.is_cutting(vnode) && pages.is_filling(&WHOLE_FILE);
            if is_short && awaits_fill && !pages.writing.stores.has_mapper() {
                self.serve_without_token(&pages).await;
            } else if !is_short
                || awaits_fill
                || pages.has_unanswered_change()
                || self.client.has_writes(vnode.ino())
                || self.host.now() - began >= STARVATION_TIME_MAX
            {
                pages.deadlock_time.update(|time| time + STUCK_AFTER);
            }
            if pages.deadlock_time.get() >= DEADLOCK_TIME_MAX || is_short && self.is_size_held(&pages) {
                if is_short {
                    self.bar(&pages).await;
                }
                return;
            }
        }
    }

    /// No size rises until the last fall has cleared its pages. That waits for their fills, and their token for the save.
    /// No later save can return meanwhile, so they are answered without one, and dropped again.
    async fn serve_without_token(&self, pages: &Rc<FilePages>) {
        let Some(serving) = pages.keep_serving(PATIENCE) else { return };
        let swept = pages.sweep(WHOLE_FILE);
        self.host.sleep(STUCK_AFTER).await;
        drop(serving);
        swept.await
    }

    pub(crate) fn may_fall_short(&self, vnode: Vnode, size: u64) -> bool {
        self.pages
            .of(vnode)
            .is_some_and(|it| it.is_growth_unseen.get() || *self.kernel_sizes(vnode).start() < size)
    }

    /// Returns what a `stat` may show. A write raises the size only at its end, and a long one is not waited for.
    pub(crate) async fn reach_for_stat(&self, vnode: Vnode, mut attr: Attr) -> Result<Attr> {
        let began = self.host.now();
        while let Some(pages) = self.pages.of(vnode)
            && let Some(copy) = self.kernel.peek(vnode).await
        {
            if copy.size >= attr.size {
                pages.is_growth_unseen.update(|is| is && copy.size < *self.kernel_sizes(vnode).start());
                break;
            } else if pages.is_changing() && self.has_caught_up(&pages) && self.host.now() - began >= PATIENCE
            {
                return Ok(Attr { size: copy.size, ..attr });
            }
            self.host.sleep(PEEK_INTERVAL).await;
            let present = self.client.peek(vnode.ino()).await?;
            self.settle(vnode, &present).await;
            attr = if present.size < attr.size { present } else { attr };
        }
        Ok(attr)
    }
}
