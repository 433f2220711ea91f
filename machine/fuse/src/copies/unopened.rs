//! Renewing the owners of inodes that programs hold without having opened them.
//!
//! A node without a lease is not told of changes of owner, so the client has every open file renewed under the next
//! lease. The kernel tells the node nothing of `O_PATH` descriptors and working directories, but judges calls on them
//! by its copy of the owner too. So the guard finds those in `/proc`.

use std::rc::Rc;

use futures::{StreamExt, stream};
use larkfs_map::View;

use super::Copies;

/// Each renewal takes one of the guard's threads.
const RENEWED_AT_ONCE: usize = 8;

impl Copies {
    /// Runs for as long as the node does.
    pub async fn renew_unopened_after_each_lapse(self: Rc<Self>, view: View) {
        let latest = || view.lease().map(|lease| lease.id);
        let mut lease = view.lease_changed().wait_for(latest).await;
        loop {
            lease = view.lease_changed().wait_for(|| latest().filter(|&id| id != lease)).await;
            let held = self.guard.held_unopened().await;
            stream::iter(held).for_each_concurrent(RENEWED_AT_ONCE, |ino| self.renew_owner(ino)).await;
        }
    }
}
