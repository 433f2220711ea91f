//! The kernel's count of a file's links.
//!
//! After a removal, the kernel takes one from the count that it has for the vnode that it has found. At zero it refuses
//! to link the file, without asking. But another machine may have added a link, or put another file under that name.

use std::rc::Rc;

use larkfs_fs::{Attr, Unlinked};

use crate::ids::{ErrandId, Vnode};
use crate::vfs::Vfs;

/// While this lasts, the kernel is shown no new count.
pub(crate) struct Unlinking(Rc<Vfs>, Vnode);

impl Drop for Unlinking {
    fn drop(&mut self) {
        self.0.vnodes.get(self.1, |known| known.unlinks = known.unlinks.saturating_sub(1));
    }
}

impl Vfs {
    pub(crate) fn begin_unlink(&self, found: Option<Vnode>) -> Option<Unlinking> {
        let file = found.filter(|&it| !self.is_directory(it))?;
        self.note_locked(file);
        self.vnodes.get(file, |known| known.unlinks += 1).map(|()| Unlinking(self.shared(), file))
    }

    /// What an errand must show, so that the count cannot reach zero when the kernel subtracts the removals under way.
    pub(crate) fn before_unlinks(&self, vnode: Vnode, attr: Attr) -> Attr {
        let unlinks = self.vnodes.get(vnode, |known| known.unlinks).filter(|_| attr.nlink > 0);
        Attr { nlink: attr.nlink + unlinks.unwrap_or(0), ..attr }
    }

    /// If the file still has a name, the kernel is first given one link too many.
    pub(crate) async fn end_unlink(&self, unlinking: Option<Unlinking>, unlinked: Option<Unlinked>) {
        let Some(unlinking @ Unlinking(_, vnode)) = unlinking else { return };
        if unlinked != Some(Unlinked { ino: vnode.ino(), links_left: 0 })
            && let Ok(attr) = self.client.peek(vnode.ino()).await
            && self.settle(vnode, &attr).await
        {
            self.refresh_sparing_pages(vnode, attr).await;
            let counted_down = self.kernel.touch(ErrandId::OTHER, vnode);
            self.host.spawn(async move { drop((counted_down.await, unlinking)) });
        }
    }
}
