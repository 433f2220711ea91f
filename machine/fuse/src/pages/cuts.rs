//! Taking away the page that a truncation would cut, before that is answered.
//!
//! The kernel clears the rest of a file's new last page in place, and a pipe or socket may hold that very page. So the page
//! is dropped first, and no fill brings it back until the caller has set the size.
//!
//! A dirty page cannot go until the truncation has been answered. But the drop waits for it with the page locked, and
//! removes it before it unlocks it. So it is enough that the drop has reached the page, however long the guard takes for that.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_base::Ino;

use super::{LOOK_INTERVAL, Pages, remove_one};
use crate::guard::PAGE_BYTES;
use crate::hurry::{Hurries, STARVED_AFTER};

/// A page that takes longer to drop may be dirty. Whoever else had it locked has nearly always let go by then.
const DIRTY_PAGE_TIME: Duration = Duration::from_millis(100);
/// After this long, a page may be locked for a fill that waits for another machine, and that for this truncation.
const FILL_TIME_MAX: Duration = Duration::from_secs(1);

impl Pages {
    /// Whether the kernel would clear contents that may be in use, if it took this size.
    pub fn would_cut_page(&self, ino: Ino, size: u64) -> bool {
        size < self.fit(ino).min && !size.is_multiple_of(PAGE_BYTES)
    }

    /// Drops the page that `size` cuts. [`Pages::note_answer`] must follow in the same step, or a fill could bring it back.
    pub async fn drop_new_last_page(&self, ino: Ino, size: u64) {
        self.drop_page_at(ino, size, DIRTY_PAGE_TIME).await;
    }

    /// Before this machine lengthens a file of this `size`. The page's padding is right, unless a program has stored to it.
    /// Whoever writes such a page clears that again, so it does not matter who has the page locked.
    pub async fn drop_old_last_page(&self, ino: Ino, size: u64) {
        self.drop_page_at(ino, size, LOOK_INTERVAL).await;
    }

    /// After `patience`, it is enough that the drop has reached a page which may be dirty.
    async fn drop_page_at(&self, ino: Ino, size: u64, patience: Duration) {
        let Some(file) = self.file(ino) else { return };
        file.cuts.borrow_mut().push(size);
        scopeguard::defer!(remove_one(&file.cuts, &size));
        let is_stuck = async {
            let began = self.host.now();
            self.host.sleep(patience).await;
            while !file.is_writable.get()
                && (self.unanswered_fills(ino) == 0 || self.host.now() < began + FILL_TIME_MAX)
            {
                self.host.sleep(DIRTY_PAGE_TIME).await;
            }
            self.guard.reach_page(ino, size).await;
        };
        select(pin!(self.drop_range(ino, &file, size..size + 1, false)), pin!(is_stuck)).await;
    }

    /// Whether readers could pass on some of a fill's `contents`, which a caller would then clear.
    pub fn is_about_to_be_cut(&self, ino: Ino, contents: &Range<u64>) -> bool {
        self.file(ino).is_some_and(|file| {
            file.cuts.borrow().iter().any(|size| contents.contains(size))
                || !file.trims.about_to_cut(contents).is_empty()
        })
    }

    /// Waits until [`Pages::is_about_to_be_cut`] is false. A caller that has been answered needs nothing but a core.
    pub async fn await_cut(&self, ino: Ino, contents: &Range<u64>) {
        let (began, mut hurries) = (self.host.now(), Hurries::default());
        while self.is_about_to_be_cut(ino, contents) {
            if let Some(file) = self.file(ino).filter(|_| self.host.now() > began + STARVED_AFTER) {
                hurries.apply_to(file.trims.about_to_cut(contents));
            }
            self.host.sleep(LOOK_INTERVAL).await;
        }
    }
}
