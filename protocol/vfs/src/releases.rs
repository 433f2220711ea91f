//! Hastening the release of a handle that its program has closed.
//!
//! A read ahead keeps its handle, so the kernel sends the `RELEASE` only once that has been answered. Before a call is refused
//! for the sake of a handle, the node therefore lets its fills end. A slow one is refused instead: the kernel asks again for
//! any page that somebody still wants.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;

use futures::future::select;
use larkfs_base::Rope;
use larkfs_host::Signal;

use crate::error::{Error, Result};
use crate::ids::Fh;
use crate::pages::PAGE_BYTES;
use crate::settling::PATIENCE;
use crate::vfs::Vfs;

/// The unanswered fills of one vnode.
#[derive(Default)]
pub(crate) struct Fills {
    last_number: Cell<u64>,
    /// By handle and number, with whether each is to be refused.
    in_hand: RefCell<BTreeMap<(Fh, u64), bool>>,
    ended: Signal,
    refused: Signal,
}

impl Fills {
    pub async fn serve(&self, fh: Fh, len: usize, fill: impl Future<Output = Result<Rope>>) -> Result<Rope> {
        self.last_number.update(|last| last + 1);
        let key = (fh, self.last_number.get());
        self.in_hand.borrow_mut().insert(key, false);
        scopeguard::defer! {
            self.in_hand.borrow_mut().remove(&key);
            self.ended.notify();
        }
        // A single page may be one that the kernel has asked for again, and whose reader would get the error.
        if len as u64 <= PAGE_BYTES {
            return fill.await;
        }
        let refused = async {
            self.refused.wait_until(|| self.in_hand.borrow()[&key]).await;
            Err(Error::Interrupted)
        };
        select(pin!(fill), pin!(refused)).await.factor_first().0
    }

    fn has_any(&self, fh: Fh, last_number: u64) -> bool {
        self.in_hand.borrow().range((fh, 0)..=(fh, last_number)).next().is_some()
    }

    fn refuse(&self, fh: Fh, last_number: u64) {
        self.in_hand.borrow_mut().range_mut((fh, 0)..=(fh, last_number)).for_each(|(_, it)| *it = true);
        self.refused.notify();
    }
}

impl Vfs {
    /// Ends once each of these handles has been released, if its program had let go of it before this call.
    pub(crate) async fn await_releases(&self, handles: Vec<Fh>) {
        self.kernel.catch_up().await;
        let open = handles.into_iter().filter_map(|fh| Some((fh, self.pages.of(self.handles.vnode(fh)?)?)));
        let open = Vec::from_iter(open.map(|(fh, pages)| (fh, pages.fills.last_number.get(), pages)));
        if open.is_empty() {
            return;
        }
        let answered = async || {
            for (fh, last, pages) in &open {
                pages.fills.ended.wait_until(|| !pages.fills.has_any(*fh, *last)).await;
            }
        };
        if self.host.timeout(PATIENCE, answered()).await.is_err() {
            open.iter().for_each(|(fh, last, pages)| pages.fills.refuse(*fh, *last));
            answered().await;
        }
        self.kernel.await_replies().await;
        self.kernel.catch_up().await
    }
}
