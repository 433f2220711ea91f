//! Catching up after a lapse. `sendfile` and its kin go by the kernel's size without asking, so the keeper holds each such
//! call until that is true, and goes on doing so until every open file has been settled.

use std::cell::RefCell;
use std::collections::BTreeMap;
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

#[derive(Default)]
pub(crate) struct Recovery {
    outgrown: RefCell<BTreeMap<Vnode, Option<Noted>>>,
}

impl Vfs {
    /// Also keeps the deadline ahead.
    pub(crate) async fn recover_from_lapses(self: Rc<Self>, view: View) {
        let (mut seen, mut _recovery) = (0, None);
        loop {
            let ended =
                || self.lapses.deadline().map(|_| self.lapses.keeper.lapses()).filter(|&it| it != seen);
            seen = view.lease_changed().wait_for(ended).await;
            self.pages.all().iter().for_each(|pages| pages.note_removal());
            _recovery = Some(self.host.spawn_scoped(self.clone().recover(seen)));
        }
    }

    async fn recover(self: Rc<Self>, lapse: u64) {
        let catch_up = async |pages: Rc<FilePages>| {
            let vnode = pages.vnode();
            // Otherwise the file could grow again, untold, once the bar had gone.
            let _may_be_gone = self.client.follow_size(vnode.ino()).await;
            self.settle_unasked(vnode).await;
            pages.caught_up_at_lapse.set(lapse);
        };
        stream::iter(self.pages.all()).for_each_concurrent(SETTLINGS_AT_ONCE_MAX, catch_up).await;
        self.host.meters().add("mount_recoveries", 1);
        if !self.recovery.outgrown.borrow().is_empty() {
            self.host.sleep(GRACE).await;
        }
        self.lapses.keeper.note_recovery(lapse);
        self.host.sleep(OUTGROWN_FOR).await;
        self.recovery.outgrown.take();
    }

    /// The kernel is about to raise its size of a file to `end`, if that is lower.
    pub(crate) fn note_outgrown(&self, vnode: Vnode, end: u64) {
        let is_behind = |pages: Rc<FilePages>| pages.caught_up_at_lapse.get() != self.lapses.keeper.lapses();
        if self.pages.of(vnode).is_some_and(is_behind) && *self.kernel_sizes(vnode).start() < end {
            let note = || self.lapses.notes.write(&Note::Outgrown(vnode));
            self.recovery.outgrown.borrow_mut().entry(vnode).or_insert_with(note);
        }
    }
}
