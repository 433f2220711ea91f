//! Taking a file's last page from its readers here before a direct write does.
//!
//! Linux drops that page for such a write whoever holds it, so the size could rise only after the whole grace of
//! [`padding`](crate::padding). A program that follows the file has soon copied its bytes. The page is then evicted, under a
//! pause, since it must not be seen to have gone for another reason.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

use futures::future::select;

use crate::pages::{FilePages, WHOLE_FILE};
use crate::types::{AccessMode, OpenFlags};
use crate::vfs::Vfs;

#[derive(Default)]
pub(crate) struct Followers {
    /// The file's size when its last page was evicted. A reader that comes back to that is no follower, and keeps it.
    evicted_at: Cell<Option<u64>>,
}

impl Followers {
    pub(super) fn note_write(&self) {
        self.evicted_at.set(None);
    }
}

impl Vfs {
    /// For a fill that is about to be answered with a padded page.
    pub(crate) fn evict_for_direct_writer(&self, pages: &Rc<FilePages>, size: u64) {
        let writes_directly =
            |it: OpenFlags| it.access != AccessMode::ReadOnly && it.is_direct(self.kernel.abilities());
        if !self.client.is_open_for_writing(pages.vnode().ino())
            || !self.handles.has_any(pages.vnode(), writes_directly)
            || pages.writing.followers.evicted_at.replace(Some(size)) == Some(size)
        {
            return;
        }
        let (vfs, pages) = (self.shared(), pages.clone());
        self.host.spawn(async move {
            let _pause = vfs.pause(&pages, || pages.writing.pauses.lock.has_idler()).await;
            let _no_fill_begins = pages.sweep(0..0);
            pages.await_answers(&WHOLE_FILE).await;
            // A call that has begun meanwhile may have dropped the page from under a reader.
            let lock = &pages.writing.pauses.lock;
            select(pin!(lock.wait_until(|| !lock.is_still())), pin!(pages.padding.evict())).await;
        });
    }
}
