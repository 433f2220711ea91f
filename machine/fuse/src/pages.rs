//! The kernel's page cache, which `mmap`, `exec` and `sendfile` use even under direct I/O.
//!
//! Pages have no timeout. So before the first is filled, the guard is told of the file, and of the
//! time at which to drop its pages unless the lease has been renewed. No fill is answered after that
//! time. Pages can be reached only through an open file, and opening a file that nobody watches
//! drops them, so the watch ends with the last close.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, lease_times};
use larkfs_host::{Host, Task};
use larkfs_map::View;

use crate::guard::Guard;

const DROPPING_TIME: Duration = lease_times::KERNEL_DROP_LEAD;

pub(crate) struct Pages {
    host: Host,
    view: View,
    guard: Rc<Guard>,
    /// How many handles each open file has.
    open: RefCell<BTreeMap<Ino, usize>>,
    /// Tells the guard of each renewal, while it watches anything.
    herald: RefCell<Option<Task>>,
}

impl Pages {
    pub fn new(host: &Host, view: &View, guard: Rc<Guard>) -> Pages {
        Pages { host: host.clone(), view: view.clone(), guard, open: RefCell::default(), herald: None.into() }
    }

    /// Returns whether the pages that the kernel has of the file are still good.
    pub fn opened(&self, ino: Ino, for_reading: bool) -> bool {
        if for_reading {
            self.guard.opened_for_reading(ino);
        }
        *self.open.borrow_mut().entry(ino).or_default() += 1;
        self.guard.is_watching(ino)
    }

    pub fn is_open(&self, ino: Ino) -> bool {
        self.open.borrow().contains_key(&ino)
    }

    pub fn closed(&self, ino: Ino) {
        let mut open = self.open.borrow_mut();
        match open.get_mut(&ino) {
            Some(handles @ 2..) => *handles -= 1,
            _ => {
                open.remove(&ino);
                self.guard.closed(ino);
                if self.guard.is_idle() {
                    self.herald.take();
                }
            }
        }
    }

    /// Waits until pages of `ino` may be filled, and says by when that must be done.
    pub async fn admit_fill(&self, ino: Ino) -> Instant {
        let lasting = || drop_time(&self.view).filter(|&at| self.host.now() < at);
        let drop_at = self.view.lease_changed().wait_for(lasting).await;
        self.guard.watch(ino, drop_at).await;
        self.herald.borrow_mut().get_or_insert_with(|| {
            let (view, guard) = (self.view.clone(), self.guard.clone());
            self.host.spawn_scoped(async move {
                loop {
                    let changed = view.lease_changed().notified();
                    guard.set_drop_time(drop_time(&view).unwrap_or_default()).await;
                    changed.await;
                }
            })
        });
        drop_at
    }

    pub async fn drop_all(&self, ino: Ino) {
        if self.guard.is_watching(ino) {
            self.host.meters().add("mount_page_drops", 1);
            self.guard.drop_pages(ino).await;
        }
    }

    pub async fn grow(&self, ino: Ino, size: u64) {
        self.host.meters().add("mount_sizes_raised", 1);
        self.guard.grow(ino, size).await;
    }
}

fn drop_time(view: &View) -> Option<Instant> {
    view.lease().map(|lease| Instant(lease.valid_until.0.saturating_sub(DROPPING_TIME.as_nanos() as u64)))
}
