//! Keeping out the late changes of a holder whose lock this node has taken over.
//!
//! The lock's manager has struck that holder's lease off its roll. But the files that the lock protects may be in other
//! shards, whose managers hear of the lease's end a little later, and a commit that the network has held up could still
//! land there. So this node forgets what it has cached, and has each shard strike the lease off before it next calls it.

use std::collections::BTreeMap;

use larkfs_base::{LeaseId, NodeId, ShardId};
use larkfs_meta::Change;

use super::Session;

/// The latest displaced lease of each node, numbered in the order in which this node heard of them.
#[derive(Default)]
pub(super) struct Displaced {
    by_node: BTreeMap<NodeId, (u64, LeaseId)>,
    last_number: u64,
}

impl Session {
    pub fn note_displaced(&self, leases: &[LeaseId]) {
        for &lease in leases {
            let mut displaced = self.0.displaced.borrow_mut();
            if displaced.by_node.get(&lease.node).is_none_or(|&(_, known)| known < lease) {
                displaced.last_number += 1;
                let number = displaced.last_number;
                displaced.by_node.insert(lease.node, (number, lease));
                drop(displaced);
                self.let_go_of_all();
            }
        }
    }

    /// Waits until this node's map shows that the leases are over. Its changes then bear later stamps than the locks that
    /// were held under them.
    pub async fn await_news_of_ends(&self, leases: &[LeaseId]) {
        let view = self.view();
        // A council that was founded anew may never have heard of the lease.
        let is_over = |&lease: &LeaseId| {
            view.map().version >= lease.epoch
                && (view.has_expired(lease) || view.map().lease_of(lease.node) != Some(lease))
        };
        if !leases.iter().all(is_over) {
            view.map_wanted().notify();
            view.map_changed().wait_until(|| leases.iter().all(is_over)).await;
        }
    }

    /// Returns the change that the shard has yet to be sent, and the number to give [`Session::note_struck_off`].
    pub(super) fn strike_off_due(&self, shard: ShardId) -> Option<(Change, u64)> {
        let (displaced, told) = (self.0.displaced.borrow(), self.with_shard(shard, |state| state.struck_off));
        let leases =
            displaced.by_node.values().filter(|&&(number, _)| number > told).map(|&(_, lease)| lease);
        (told < displaced.last_number)
            .then(|| (Change::StrikeOff { leases: leases.collect() }, displaced.last_number))
    }

    pub(super) fn note_struck_off(&self, shard: ShardId, number: u64) {
        self.with_shard(shard, |state| state.struck_off = state.struck_off.max(number));
    }
}
