//! Keeping dead segments for the nodes that still read an earlier version of a file.
//!
//! A node says that it pins before it fetches the extents. So whoever deletes a segment knows of every node that may have
//! pinned it while it was live, and asks those. Nobody waits for a pin to end.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use larkfs_base::{LeaseId, SegmentId};
use larkfs_meta::WhichPinned;

use crate::Manager;

/// The leases that may have a pin in the shard, each with how often it has said so.
#[derive(Default)]
pub(crate) struct Pinners(RefCell<BTreeMap<LeaseId, u64>>);

impl Pinners {
    pub fn add(&self, lease: LeaseId) {
        *self.0.borrow_mut().entry(lease).or_default() += 1;
    }

    /// Asks each which of the `dead` it needs. One that does not answer keeps them all.
    async fn needed(&self, manager: &Manager, dead: &[SegmentId]) -> BTreeSet<SegmentId> {
        self.0.borrow_mut().retain(|&lease, _| !manager.view.has_expired(lease));
        let (pinners, question) = (self.0.borrow().clone(), WhichPinned(manager.shard, dead.to_vec()));
        let answers = pinners.into_iter().map(async |(lease, count)| {
            let answer = manager.reach(lease.node, &question).await.unwrap_or_else(|| Some(dead.to_vec()));
            if answer.is_none() {
                self.0.borrow_mut().retain(|&it, &mut latest| (it, latest) != (lease, count));
            }
            answer.unwrap_or_default()
        });
        join_all(answers).await.into_iter().flatten().collect()
    }
}

impl Manager {
    /// Those of the `dead` segments that must not be deleted yet.
    pub async fn pinned_among(&self, dead: &[SegmentId]) -> BTreeSet<SegmentId> {
        if dead.is_empty() || larkfs_base::planted("pinned-segments-are-deleted") {
            return BTreeSet::new();
        }
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        self.pinners.needed(self, dead).await
    }
}
