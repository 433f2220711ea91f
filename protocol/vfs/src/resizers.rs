//! Keeping later bytes from the threads that may yet change a file's size in the kernel.
//!
//! Such a **resizer** goes on to remove the pages past the new size, and to clear the rest of the last one. It may get to that
//! at any later time, when those pages could have a longer version's bytes, and stores.
//!
//! Nothing tells when a program's `stat` has ended, so its answer changes no size, even of a closed file. A resizer is either
//! an errand, for which the file's openers wait, or a call that has the inode's lock, for which every higher size does.

use std::cell::RefCell;

use futures::FutureExt;
use larkfs_fs::{Attr, Kind};
use larkfs_host::Signal;

use crate::ids::Vnode;
use crate::pages::STUCK_AFTER;
use crate::vfs::Vfs;

#[derive(Default)]
pub(crate) struct Resizers {
    /// The vnode of each errand that began while that was closed.
    errands: RefCell<Vec<Vnode>>,
    ended: Signal,
}

impl Vfs {
    /// False if no errand reaches the file, since a program's own answer then has to do.
    pub(crate) fn would_resize(&self, vnode: Vnode, attr: &Attr) -> bool {
        attr.kind == Kind::File
            && self.kernel_sizes(vnode) != (attr.size..=attr.size)
            && self.errands_reach(vnode)
    }

    pub(crate) fn has_resizer_under_lock(&self, vnode: Vnode) -> bool {
        self.vnodes.get(vnode, |known| known.resizer.is_some()) == Some(true)
    }

    /// Gives such a call a moment to end, or else a core. It may be waiting for a fill, and so may the lock's next holder.
    pub(crate) async fn hurry_resizer(&self, vnode: Vnode) {
        let resizer = || self.vnodes.get(vnode, |known| known.resizer).flatten();
        if resizer().is_some() && self.host.timeout(STUCK_AFTER, self.pass_lock(vnode)).await.is_err() {
            self.kernel.hurry(Vec::from_iter(resizer())).await;
        }
    }

    pub(crate) fn keep_openers_out_until(&self, vnode: Vnode, errand: impl Future + 'static) {
        let vfs = self.shared();
        self.resizers.errands.borrow_mut().push(vnode);
        self.host.spawn(errand.map(move |_| {
            vfs.resizers.errands.borrow_mut().extract_if(.., |it| *it == vnode).next();
            vfs.resizers.ended.notify();
        }));
    }

    pub(crate) async fn await_resizers(&self, vnode: Vnode) {
        self.resizers.ended.wait_until(|| !self.resizers.errands.borrow().contains(&vnode)).await
    }
}
