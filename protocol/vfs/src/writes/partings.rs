//! Making way for another machine's parting commit.
//!
//! That waits until this machine's pages have gone. But a dirty page stays until its write-back is answered, which may need a
//! parting commit of this machine's, and that may be waiting for the other. A truncation holds write-backs back too. So
//! after a while it is enough that all other pages have gone. The other machine tells no program of its save before these
//! have gone too, except by the end of a `munmap` or a truncation.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{join_all, select};

use crate::ids::{Fh, Vnode};
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE};
use crate::settling::PATIENCE;
use crate::vfs::Vfs;

/// Each has a thread.
const STUCK_DROPS_MAX: usize = 32;

impl Vfs {
    /// See [`larkfs_fs::Kernel::make_way`].
    pub(crate) async fn make_way(self: Rc<Self>, pages: Rc<FilePages>) {
        let writing = &pages.writing;
        // Way has been made already, unless a page has been filled since.
        pages.await_answers(&WHOLE_FILE).await;
        if writing.originals.are_pinned() {
            return writing.originals.note_way_made(&writing.stores);
        }
        let swept = self.detach(self.sweep_with_stores(&pages, WHOLE_FILE)).shared();
        let has_gone_round = async {
            while !writing.stores.are_held_back() {
                let answered = writing.stores.answered();
                let _or_it_is_time = self.host.timeout(PATIENCE, writing.stores.until_held_back()).await;
                if writing.stores.answered() == answered && !writing.stores.unanswered().is_empty() {
                    break;
                }
            }
            self.host.meters().add("mount_pages_pinned", 1);
            self.drop_round_dirty_pages(&pages).await;
            self.hide(pages.vnode(), writing.stores.unanswered()).await;
            // The other machine's change may be a truncation, which clears the rest of the last page.
            writing.copies.forget(&WHOLE_FILE);
            let handle = pages.any_handle().map(Fh::handle);
            let let_go = writing.originals.pin(&self.client, pages.vnode().ino(), handle).await;
            writing.originals.note_way_made(&writing.stores);
            self.host.spawn(swept.clone().map(|()| let_go()));
        };
        select(swept.clone(), pin!(has_gone_round)).await;
    }

    /// Nothing says which pages are waiting behind a truncation, so a drop that sticks is halved until only those are left.
    async fn drop_round_dirty_pages(&self, pages: &FilePages) {
        let mut left = Vec::from([0..self.kernel_sizes(pages.vnode()).end().div_ceil(PAGE_BYTES); 1]);
        while !left.is_empty() {
            let locked = [pages.locked(), pages.writing.stores.unanswered()].concat();
            let drops = without(left, locked.iter().map(indices).collect()).into_iter().map(async |piece| {
                let dropped = self.kernel.drop_pages(pages.vnode(), bytes(&piece));
                self.host.timeout(STUCK_AFTER, dropped).await.err().map(|_| piece)
            });
            let stuck = Vec::from_iter(join_all(drops).await.into_iter().flatten());
            let halve =
                |it: &Range<u64>| [it.start..it.start.midpoint(it.end), it.start.midpoint(it.end)..it.end];
            left = stuck.iter().filter(|it| it.end - it.start > 1).flat_map(halve).collect();
            left.retain(|_| stuck.len() <= STUCK_DROPS_MAX);
        }
    }

    /// Keeps mappings from pages that are being written back, if those are few. A drop locks such a page and waits. A second
    /// one unmaps it, and nobody can map it again.
    async fn hide(&self, vnode: Vnode, written: Vec<Range<u64>>) {
        let pages = Vec::from_iter(written.iter().flat_map(indices).take(STUCK_DROPS_MAX + 1));
        for _ in (0..2).filter(|_| pages.len() <= STUCK_DROPS_MAX) {
            let drops = pages.iter().map(|&page| self.kernel.drop_pages(vnode, bytes(&(page..page + 1))));
            let _they_wait_for_the_answer = self.host.timeout(STUCK_AFTER, join_all(drops)).await;
        }
    }
}

fn indices(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

fn bytes(indices: &Range<u64>) -> Range<u64> {
    indices.start * PAGE_BYTES..indices.end.saturating_mul(PAGE_BYTES)
}

pub(super) fn without(pieces: Vec<Range<u64>>, mut holes: Vec<Range<u64>>) -> Vec<Range<u64>> {
    holes.sort_by_key(|hole| hole.start);
    holes.dedup_by(|next, last| {
        let joins = next.start <= last.end;
        last.end = if joins { last.end.max(next.end) } else { last.end };
        joins
    });
    let mut rest = Vec::new();
    for Range { mut start, end } in pieces {
        let later = &holes[holes.partition_point(|hole| hole.end <= start)..];
        for hole in later.iter().take_while(|hole| hole.start < end) {
            rest.push(start..hole.start);
            start = start.max(hole.end);
        }
        rest.push(start..end);
    }
    rest.retain(|piece| !piece.is_empty());
    rest
}
