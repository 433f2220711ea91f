//! Taking a file's last page from its readers here before a direct write does.
//!
//! Linux drops that page for such a write whoever holds it, so the size could rise only after the whole grace of
//! [`padding`](crate::padding). A program that follows the file has soon copied its bytes. The page is then evicted, under a
//! pause, since it must not be seen to have gone for another reason.

use std::cell::Cell;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use larkfs_base::Instant;

use crate::inode_lock::Pause;
use crate::pages::{FilePages, WHOLE_FILE};
use crate::settling::{PATIENCE, PEEK_INTERVAL};
use crate::types::{AccessMode, OpenFlags};
use crate::vfs::Vfs;

const WRITING_PAUSE_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Followers {
    /// The file's size when its last page was evicted. A reader that comes back to that may be no follower.
    evicted_at: Cell<Option<u64>>,
    written_at: Cell<Option<Instant>>,
}

impl Followers {
    pub(super) fn note_write(&self, now: Instant) {
        self.evicted_at.set(None);
        self.written_at.set(Some(now));
    }

    /// A reader that comes back keeps the page, unless the next write is near.
    fn may_keep_page(&self, size: u64, now: Instant) -> bool {
        self.evicted_at.replace(Some(size)) == Some(size)
            && self.written_at.get().is_none_or(|at| now - at > WRITING_PAUSE_MAX)
    }
}

impl Vfs {
    /// For a fill that is about to be answered with a padded page. Its own pause is kept, or a write would get in between.
    pub(crate) fn evict_for_direct_writer(
        &self,
        pages: &Rc<FilePages>,
        size: u64,
        fills_pause: Option<Pause>,
    ) {
        let writes_directly =
            |it: OpenFlags| it.access != AccessMode::ReadOnly && it.is_direct(self.kernel.abilities());
        if !self.client.is_open_for_writing(pages.vnode().ino())
            || !self.handles.has_any(pages.vnode(), writes_directly)
            || pages.writing.followers.may_keep_page(size, self.host.now())
        {
            return;
        }
        let (vfs, pages) = (self.shared(), pages.clone());
        self.host.spawn(async move {
            let _pause = vfs.pause(&pages, || pages.writing.pauses.lock.has_idler()).await;
            drop(fills_pause);
            let _no_fill_begins = pages.sweep(0..0);
            pages.await_answers(&WHOLE_FILE).await;
            // A call that has begun meanwhile may have dropped the page from under a reader.
            let lock = &pages.writing.pauses.lock;
            select(pin!(lock.wait_until(|| !lock.is_still())), pin!(pages.padding.evict())).await;
        });
    }

    /// The last step of a direct append. Its caller would wait for these fills anyway, and then drop their pages.
    pub(super) async fn let_followers_by(&self, pages: &Rc<FilePages>, aim: &Range<u64>) {
        let filled = async {
            while pages.is_filling(aim) {
                self.host.sleep(PEEK_INTERVAL).await;
            }
        };
        let _or_the_size_waits_later = self.host.timeout(PATIENCE, filled).await;
        if pages.padding.is_in(aim) {
            let _no_fill_begins = pages.sweep(0..0);
            pages.await_answers(&WHOLE_FILE).await;
            pages.padding.evict().await;
        }
        pages.writing.strays.until_size_has_risen().await
    }
}
