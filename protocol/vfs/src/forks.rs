//! Counting the processes that may have inherited a mapping.
//!
//! Each mapping of a page adds to the time that the keeper needs to drop it. Linux tells of no mapping, so each handle is taken
//! to have one, and so is each descendant of the file's readers. Those send no request, and are looked for from time to time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::Lane;

use crate::vfs::Vfs;

const INTERVAL_MIN: Duration = Duration::from_millis(500);
const INTERVAL_MAX: Duration = Duration::from_secs(2);
/// Within those bounds, looking takes no more than this part of a core.
const INTERVAL_PER_LOOKING_TIME: u32 = 50;
/// Mappings of files that are swept so quickly are not worth looking for.
const FILE_TIME_MIN: Duration = Duration::from_micros(100);
const TOTAL_TIME_MIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Forks {
    are_being_counted: Cell<bool>,
}

impl Vfs {
    /// Comes whenever the time of a sweep has grown.
    pub(crate) fn watch_for_forks(&self) {
        if self.ranks.borrow().total_time() >= TOTAL_TIME_MIN && !self.forks.are_being_counted.replace(true) {
            self.host.spawn(self.shared().count_forks());
        }
    }

    async fn count_forks(self: Rc<Self>) {
        self.host.sleep(INTERVAL_MIN).await;
        while self.ranks.borrow().total_time() >= TOTAL_TIME_MIN {
            let (began, vnodes) = (self.host.now(), self.ranks.borrow().slower_than(FILE_TIME_MIN));
            let files = Vec::from_iter(
                vnodes
                    .into_iter()
                    .filter_map(|it| self.pages.of(it))
                    .map(|it| (it.vnode(), it.padding.readers())),
            );
            let job = self.lapses.keeper.count_descendants(files.iter().map(|it| it.1.clone()).collect());
            let counts = self.host.blocking(Lane::Compute, job).await.unwrap_or_default();
            let next_look = self.host.now()
                + ((self.host.now() - began) * INTERVAL_PER_LOOKING_TIME).clamp(INTERVAL_MIN, INTERVAL_MAX);
            for ((vnode, _), count) in files.into_iter().zip(counts) {
                if let Some(more @ 1..) = self.pages.of(vnode).map(|pages| pages.note_descendants(count)) {
                    let vfs = self.clone();
                    // One file's manager may be away.
                    self.host.spawn(async move {
                        if vfs.allow_for_sweep(vnode, 0).await.is_ok() {
                            vfs.host.meters().add("mount_forks_allowed_for", more.into());
                        }
                    });
                }
            }
            self.host.sleep_until(next_look).await;
        }
        self.forks.are_being_counted.set(false);
    }
}
