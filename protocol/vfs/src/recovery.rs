//! Catching up after a lapse. `sendfile` and its kin go by the kernel's size without asking, so the keeper holds each such
//! call until that is true, and goes on doing so until every open file has been settled.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_map::View;

use crate::ids::Vnode;
use crate::notes::{Note, Noted};
use crate::pages::FilePages;
use crate::vfs::Vfs;

const SETTLINGS_AT_ONCE_MAX: usize = 32;
/// For a `copy_file_range` that has taken an old size to reach the bar.
const GRACE: Duration = Duration::from_millis(250);
/// By then the keeper has long dealt with the calls that it was holding.
const OUTGROWN_FOR: Duration = Duration::from_secs(10);
const BAR_LOOK_INTERVAL: Duration = Duration::from_millis(1);
const NO_LAPSE: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Recovery {
    /// How often the bar has been set with no lapse.
    bars: Cell<u64>,
    outgrown: RefCell<BTreeMap<Vnode, Outgrown>>,
}

struct Outgrown {
    least_size: u64,
    _noted: [Option<Noted>; 2],
}

impl Vfs {
    /// Also keeps the deadline ahead.
    pub(crate) async fn recover_from_lapses(self: Rc<Self>, view: View) {
        let (mut seen, mut _recovery) = ((0, 0), None);
        loop {
            let counts = || (self.lapses.keeper.lapses(), self.recovery.bars.get());
            let ended = || self.lapses.deadline().map(|_| counts()).filter(|&it| it != seen);
            seen = view.lease_changed().wait_for(ended).await;
            let mut behind = self.pages.all();
            behind.retain(|pages| !self.has_caught_up(pages));
            for pages in &behind {
                pages.note_removal();
                pages.padding.note_end_of_lapse();
            }
            _recovery = Some(self.host.spawn_scoped(self.clone().recover(seen, behind)));
        }
    }

    async fn recover(self: Rc<Self>, (lapse, bars): (u64, u64), behind: Vec<Rc<FilePages>>) {
        let catch_up = async |pages: Rc<FilePages>| {
            let vnode = pages.vnode();
            // Otherwise the file could grow again, untold, once the bar had gone.
            let _may_be_gone = self.client.follow_size(vnode.ino()).await;
            self.settle_unasked(vnode).await;
            self.await_writers_growth(&pages, *self.kernel_sizes(vnode).start()).await;
            self.pages.set_caught_up(&pages, lapse);
        };
        let waiting = self.note_waiting(None);
        stream::iter(behind).for_each_concurrent(SETTLINGS_AT_ONCE_MAX, catch_up).await;
        drop(waiting);
        self.host.meters().add("mount_recoveries", 1);
        if !self.recovery.outgrown.borrow().is_empty() {
            self.host.sleep(GRACE).await;
        }
        if self.recovery.bars.get() == bars {
            self.lapses.keeper.note_recovery(lapse);
        }
        self.host.sleep(OUTGROWN_FOR).await;
        self.recovery.outgrown.take();
    }

    /// Another machine's save is about to return, and the kernel could not be given its size. So copies must be held.
    pub(crate) async fn bar(&self, pages: &FilePages) {
        let keeper = &self.lapses.keeper;
        if self.has_caught_up(pages) {
            tracing::warn!(vnode = ?pages.vnode(), "a file has grown elsewhere, and the kernel could not be told in time");
            self.host.meters().add("mount_growths_barred", 1);
            self.pages.set_caught_up(pages, NO_LAPSE);
            keeper.note_recovery(NO_LAPSE);
            self.recovery.bars.update(|bars| bars + 1);
            self.lapses.view.lease_changed().notify();
        }
        let is_open = || self.pages.of(pages.vnode()).is_some_and(|it| std::ptr::eq(&*it, pages));
        while is_open() && !self.has_caught_up(pages) && !keeper.is_barred() {
            self.host.sleep(BAR_LOOK_INTERVAL).await;
        }
    }

    /// The kernel may not have got the answer to a truncation.
    pub fn doubt_size(&self, vnode: Vnode) {
        if self.vnodes.get(vnode, |known| known.sizes = 0..=u64::MAX).is_some() {
            let vfs = self.shared();
            self.host.spawn(async move { vfs.settle_unasked(vnode).await });
        }
    }

    pub(crate) fn has_caught_up(&self, pages: &FilePages) -> bool {
        pages.has_caught_up_with(self.lapses.keeper.lapses())
    }

    /// The kernel is about to raise its size of a file to `end`, if that is lower. If the node has no idea of that size, as after
    /// a restart, [`Vfs::foresee_growth`] has seen to this.
    pub(crate) fn note_outgrown(&self, vnode: Vnode, end: u64) {
        let sizes = self.kernel_sizes(vnode);
        if let Some(pages) = self.pages.of(vnode).filter(|_| *sizes.end() < u64::MAX) {
            self.note_rise(&pages, *sizes.start()..end);
        }
    }

    /// The first step of a call that may raise the kernel's size to `end`.
    pub(crate) async fn foresee_growth(&self, pages: &FilePages, end: u64) {
        if *self.kernel_sizes(pages.vnode()).end() == u64::MAX && !self.has_caught_up(pages) {
            let size = self.kernel.peek(pages.vnode()).await.map_or(0, |it| it.size);
            self.note_rise(pages, size..end);
        }
    }

    fn note_rise(&self, pages: &FilePages, Range { start, end }: Range<u64>) {
        let (vnode, mut outgrown) = (pages.vnode(), self.recovery.outgrown.borrow_mut());
        if start < end
            && !self.has_caught_up(pages)
            && outgrown.get(&vnode).is_none_or(|it| start < it.least_size)
        {
            let notes = [Note::OutgrownFrom(vnode, start), Note::Outgrown(vnode)];
            outgrown.insert(
                vnode,
                Outgrown { least_size: start, _noted: notes.map(|it| self.lapses.notes.write(&it)) },
            );
        }
    }
}
