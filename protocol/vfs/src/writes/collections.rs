//! **Collecting** write-backs: waiting until the client has all that the kernel has begun.
//!
//! Before Linux 6.16 a write-back is a copy, and its page counts as written once that is in the inode's queue. Each `close`,
//! `fsync`, truncation and hole holds that queue back, under the inode's lock, until its caller has run again. No request
//! shows that, so the node asks the kernel whether any copy is left. It cannot simply wait for the lock, whose holder may be
//! a write that is waiting for a page, and so for this very collection.

use std::iter::once;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{join_all, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::stores::Stores;
use crate::pages::{FilePages, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE};
use crate::vfs::Vfs;

/// A page's write-back can wait in the kernel behind one earlier one. What comes later than that was stored later.
const ROUNDS_MAX: usize = 4;
const NEAREST_PIECE_BYTES: u64 = 1 << 20;
/// Each has a thread. The last begins further ahead than a program has dirty pages.
const PIECES_MAX: u32 = 14;

impl Vfs {
    /// Like [`FilePages::sweep`], but it ends only once the client has the stores to those pages.
    pub(crate) fn sweep_with_stores(
        &self,
        pages: &Rc<FilePages>,
        bytes: Range<u64>,
    ) -> impl Future<Output = ()> + use<> {
        if bytes == WHOLE_FILE {
            pages.writing.kill.note_recall();
        }
        let has_witnesses = pages.may_have_stores();
        let (vfs, pages, swept) = (self.shared(), pages.clone(), pages.sweep(bytes.clone()));
        async move {
            let collected = async {
                swept.await;
                if has_witnesses && bytes == WHOLE_FILE {
                    pages.writing.remnants.note_recall();
                }
                if pages.may_have_stores() {
                    vfs.collect_write_backs(&pages).await;
                }
            };
            if has_witnesses {
                Box::pin(vfs.with_witnesses(&pages, bytes.clone(), collected)).await
            } else {
                collected.await
            }
        }
    }

    /// Gives the client all stores that have been made. The inode's lock may be with a `rename` or `link` that waits for this.
    pub(crate) async fn drain(self: Rc<Self>, pages: Rc<FilePages>) {
        if pages.may_have_stores() {
            let is_written = async || {
                let is_in_vain = || pages.writing.remnants.may_be_locked() && pages.is_filling(&WHOLE_FILE);
                let in_vain = pin!(self.look_until(is_in_vain).map(|()| false));
                let pieces = self.pieces_to_write(&pages).into_iter();
                let written =
                    join_all(pieces.map(|bytes| self.kernel.write_pages(pages.vnode(), bytes, true)));
                select(written.map(|all| !all.contains(&false)), in_vain).await.factor_first().0
            };
            if !self.kernel.abilities().opens_by_handle || !is_written().await {
                self.detach(pages.sweep(WHOLE_FILE)).await;
            } else if !self.kernel.abilities().copies_write_backs {
                // All have been answered, though perhaps by the keeper.
                self.kernel.catch_up().await;
                return pages.writing.stores.taken().await;
            }
            self.collect_write_backs(&pages).await;
        }
    }

    /// Linux waits for write-backs in the order of their pages, and for later ones too. So it would follow a program that is going
    /// through the file, and each step would take a save. It follows only to the end of a piece, and those near the program are short.
    fn pieces_to_write(&self, pages: &FilePages) -> Vec<Range<u64>> {
        let size = *self.kernel_sizes(pages.vnode()).end();
        let latest = pages.writing.stores.unanswered().pop();
        let front =
            latest.filter(|_| pages.writing.stores.linger()).map(|it| it.end.next_multiple_of(PAGE_BYTES));
        let distances = once(0).chain((0..PIECES_MAX).map(|index| NEAREST_PIECE_BYTES << index));
        let cuts = distances.filter_map(|it| front?.checked_add(it)).take_while(|&it| it < size);
        let bounds = Vec::from_iter(once(0).chain(cuts).chain([u64::MAX]));
        bounds.windows(2).map(|it| it[0]..it[1]).collect()
    }

    pub(super) async fn collect_write_backs(&self, pages: &FilePages) {
        if self.kernel.abilities().copies_write_backs {
            Box::pin(self.await_release_of_copies(pages)).await;
        }
        self.receive_write_backs(&pages.writing.stores).await;
    }

    /// Ends once each copy that has been queued so far has left the inode's queue.
    ///
    /// This waits for a truncation just where a later kernel's drop of a dirty page does, and so the truncation goes first.
    async fn await_release_of_copies(&self, pages: &FilePages) {
        let (stores, lock) = (&pages.writing.stores, &pages.writing.pauses.lock);
        // The caller of such a request has the lock, and is past the step that holds the queue back.
        let is_free = || !stores.are_held_back() && (lock.is_still() || pages.is_changing());
        let is_empty = async {
            let (mut questions, mut patience) = (FuturesUnordered::new(), STUCK_AFTER);
            // A question that meets a copy gets in line for the lock, and stays there even once that copy has been answered.
            loop {
                self.receive_write_backs(stores).await;
                questions.push(self.ask_for_copies(pages));
                if self.host.timeout(patience, questions.next()).await.is_ok() {
                    break;
                }
                patience *= 2;
            }
        };
        select(pin!(lock.wait_until(is_free)), pin!(is_empty)).await;
    }

    async fn ask_for_copies(&self, pages: &FilePages) {
        if !self.kernel.await_copies(pages.vnode()).await {
            self.pass_lock(pages.vnode()).await
        }
    }

    /// Takes those that the kernel is free to send. An answer can set another one free.
    async fn receive_write_backs(&self, stores: &Stores) {
        for round in 0..ROUNDS_MAX {
            let arrived = stores.arrived();
            stores.until_answered(arrived).await;
            self.kernel.catch_up().await;
            // The first round may have overtaken an answer on its way to the kernel.
            if stores.arrived() == arrived && (round > 0 || arrived == 0) {
                break;
            }
        }
        stores.taken().await;
    }
}
