//! Keeping later bytes from the threads that may yet change a file's size in the kernel.
//!
//! Such a **resizer** goes on to remove the pages past the new size, and to clear the rest of the last one. It may get to that
//! at any later time, when those pages could have a longer version's bytes, and stores.
//!
//! Nothing tells when a program's `stat` has ended, so its answer changes no size, even of a closed file. A resizer is either
//! an errand, for which the file's openers wait, or a call that has the inode's lock, for which every higher size does. Both are
//! noted, since they can outlast the node's process.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use futures::FutureExt;
use larkfs_fs::{Attr, Kind};
use larkfs_host::Signal;

use crate::ids::{ErrandId, Vnode};
use crate::kernel::Finished;
use crate::notes::{Note, Noted};
use crate::pages::{FilePages, STUCK_AFTER};
use crate::types::Origin;
use crate::vfs::Vfs;

struct Refresher {
    errand: ErrandId,
    vnode: Vnode,
    /// Those that the vnode had when the errand began, if it was open.
    pages: Weak<FilePages>,
    noted: Cell<Option<Noted>>,
}

#[derive(Default)]
pub(crate) struct Resizers {
    refreshers: RefCell<Vec<Rc<Refresher>>>,
    ended: Signal,
}

impl Vfs {
    pub(crate) fn would_resize(&self, vnode: Vnode, attr: &Attr) -> bool {
        attr.kind == Kind::File && self.kernel_sizes(vnode) != (attr.size..=attr.size)
    }

    pub(crate) fn has_resizer_under_lock(&self, vnode: Vnode) -> bool {
        self.vnodes.get(vnode, |known| known.resizer.is_some()) == Some(true)
    }

    /// Gives such a call a moment to end, or else a core. It may be waiting for a fill, and so may the lock's next holder.
    pub(crate) async fn hurry_resizer(&self, vnode: Vnode) {
        let resizer =
            || self.vnodes.get(vnode, |known| known.resizer.as_ref().map(|thread| thread.it)).flatten();
        if resizer().is_some() && self.host.timeout(STUCK_AFTER, self.pass_lock(vnode)).await.is_err() {
            self.kernel.hurry(Vec::from_iter(resizer())).await;
        }
    }

    /// An errand may give the kernel another size until its `end`.
    pub(crate) fn add_refresher(
        &self,
        errand: ErrandId,
        vnode: Vnode,
        noted: Option<Noted>,
        end: impl Future + 'static,
    ) {
        let (vfs, pages) =
            (self.shared(), self.pages.of(vnode).as_ref().map(Rc::downgrade).unwrap_or_default());
        let refresher = Rc::new(Refresher { errand, vnode, pages, noted: noted.into() });
        self.resizers.refreshers.borrow_mut().push(refresher.clone());
        self.host.spawn(end.map(move |_| {
            vfs.resizers.refreshers.borrow_mut().retain(|it| !Rc::ptr_eq(it, &refresher));
            vfs.resizers.ended.notify();
        }));
    }

    /// For the answer that gives an errand this size.
    pub(crate) fn note_refresher(&self, Origin { thread, errand, .. }: Origin, vnode: Vnode, size: u64) {
        if let Some(refresher) = self.resizers.refreshers.borrow().iter().find(|it| Some(it.errand) == errand)
            && let Some(process) = self.kernel.process_of(thread)
        {
            let note = Note::Refresher { vnode, size, thread, process };
            refresher.noted.set(self.lapses.notes.write(&note));
        }
    }

    /// A killed thread first finishes what it is doing in the kernel. Returns its end.
    pub(crate) fn inherit_refresher(
        &self,
        vnode: Vnode,
        thread: u32,
        process: u32,
        noted: Noted,
    ) -> Finished {
        let vfs = self.shared();
        let end = async move {
            while vfs.kernel.process_of(thread) == Some(process) {
                vfs.host.sleep(STUCK_AFTER).await;
            }
        };
        let end = end.shared();
        self.add_refresher(ErrandId::OTHER, vnode, Some(noted), end.clone());
        end.boxed_local()
    }

    /// For an opener. An errand that began while the file was open as it is now is a cut, and may be waiting for a fill.
    pub(crate) async fn await_resizers(&self, pages: &FilePages) {
        let is_earlier =
            |it: &Rc<Refresher>| it.vnode == pages.vnode() && !std::ptr::eq(it.pages.as_ptr(), pages);
        self.resizers.ended.wait_until(|| !self.resizers.refreshers.borrow().iter().any(is_earlier)).await
    }
}
