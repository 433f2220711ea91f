//! Giving a twin the visible inode's size.
//!
//! Linux takes no size from an answer about a twin, unless that is to a truncation. A write changes both sizes by itself. Before
//! anything else changes the visible one, the twin's is changed, so whoever has seen the first can rely on the second.

use std::pin::pin;
use std::rc::Rc;

use super::{Stage, Twin};
use crate::errands::Errand;
use crate::ids::Vnode;
use crate::kernel::Finished;
use crate::settling::{PATIENCE, PEEK_INTERVAL};
use crate::types::Origin;
use crate::vfs::Vfs;

impl Vfs {
    /// Comes before the visible inode's size rises to this.
    pub(crate) async fn raise_twin(&self, vnode: Vnode, size: u64) {
        if let Some(twin) = self.retired_twin(vnode, |end| size <= end).await {
            Box::pin(self.raise_if_lower(&twin, size)).await
        }
    }

    /// Comes before the visible inode's size is set to this.
    pub(crate) async fn resize_twin(&self, vnode: Vnode, size: u64) {
        self.twins.of(vnode).inspect(|twin| twin.is_sized.update(|is| is || twin.end.get() == size));
        if let Some(twin) = self.retired_twin(vnode, |end| size == end).await {
            Box::pin(self.resize(&twin, size)).await
        }
    }

    /// Comes before either of those, for a call that has the inode's lock and has given the file this size. It keeps the twin in use.
    pub(crate) async fn lengthen_twin(&self, vnode: Vnode, size: u64) {
        if let Some(twin) =
            self.twins.of(vnode).filter(|it| it.stage.get() < Stage::Retired && it.end.get() < size)
        {
            Box::pin(self.raise_if_lower(&twin, size)).await;
            twin.end.set(size);
        }
    }

    /// Retires one that is at rest, unless it is in use and its size `is_right`. During a spell, the size is the kernel's own.
    async fn retired_twin(&self, vnode: Vnode, is_right: impl Fn(u64) -> bool) -> Option<Rc<Twin>> {
        let twin = self.twins.of(vnode)?;
        if !twin.is_caching() && (twin.stage.get() == Stage::Retiring || !is_right(twin.end.get())) {
            Box::pin(self.retire_twin(vnode)).await;
        }
        Some(twin).filter(|twin| twin.stage.get() >= Stage::Retired)
    }

    /// Comes before an errand is given this size. False if it must not be.
    pub(crate) async fn prepare_twin_for_refresh(&self, origin: Origin, vnode: Vnode, size: u64) -> bool {
        if !self.twins.has(vnode) {
            return true;
        }
        // An errand that is to change only the rights can be overtaken by a write. A truncation would then not be voided.
        let is_true = self.client.size(vnode.ino()).is_none_or(|present| present == size);
        let is_wanted = || matches!(self.errands.of(origin), Some(Errand::Refresh(..)));
        if self.kernel_sizes(vnode) != (size..=size) {
            if !is_true {
                return false;
            }
            self.resize_twin(vnode, size).await;
            self.undo_cut_of_twin(vnode, *self.kernel_sizes(vnode).start()).await;
        }
        !self.twins.is_caching(vnode) && !self.has_taker(vnode) && is_wanted()
    }

    /// The visible inode is known to have this size. The answer that was to lower it after the twin's may have been voided.
    pub(crate) async fn undo_cut_of_twin(&self, vnode: Vnode, size: u64) {
        if let Some(twin) = self.twins.of(vnode).filter(|twin| twin.stage.get() >= Stage::Retired)
            && let sizes = self.kernel_sizes(vnode)
            && twin.mount.size(vnode).await.is_some_and(|present| present < size)
            && sizes.contains(&size)
            && sizes == self.kernel_sizes(vnode)
        {
            Box::pin(self.watch_twin(&twin, &mut twin.mount.raise_size(vnode, size), |it| it >= size)).await;
        }
    }

    /// What an errand's truncation of a twin is answered. It may have waited for the twin's lock, behind a write.
    pub fn size_for_twin(&self, vnode: Vnode, wanted: u64) -> u64 {
        wanted.max(*self.kernel_sizes(vnode).start())
    }

    /// For one whose `open` has yet to empty the file.
    pub(super) async fn match_visible_size(&self, twin: &Twin) {
        if !twin.is_sized.get()
            && let Some(copy) = self.kernel.peek(twin.vnode()).await
        {
            self.raise_if_lower(twin, copy.size).await
        }
    }

    async fn raise_if_lower(&self, twin: &Twin, size: u64) {
        if twin.mount.size(twin.vnode()).await.is_some_and(|present| present < size) {
            self.watch_twin(twin, &mut twin.mount.raise_size(twin.vnode(), size), |it| it >= size).await;
        }
    }

    async fn resize(&self, twin: &Twin, size: u64) {
        if twin.mount.size(twin.vnode()).await.is_none_or(|present| present <= size) {
            return self.raise_if_lower(twin, size).await;
        }
        let mut truncated = twin.mount.truncate(twin.vnode(), size);
        if !self.watch_twin(twin, &mut truncated, |it| it <= size).await {
            let _or_it_waits_for_a_page = self.host.timeout(PATIENCE, truncated).await;
        }
    }

    /// An errand changes the size first, and may then wait for a page. Returns whether it has ended.
    async fn watch_twin(&self, twin: &Twin, errand: &mut Finished, is_right: impl Fn(u64) -> bool) -> bool {
        let mut errand = pin!(errand);
        while self.host.timeout(PEEK_INTERVAL, &mut errand).await.is_err() {
            if twin.mount.size(twin.vnode()).await.is_none_or(&is_right) {
                return false;
            }
        }
        true
    }
}
