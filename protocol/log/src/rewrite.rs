//! The terms on which the cleaner saves a copy.

use std::collections::BTreeMap;

use larkfs_base::{NodeId, Segment};
use larkfs_map::ClusterMap;
use larkfs_store::{footprint, slot_of};
use larkfs_stripe::Fragment;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Rewrite {
    /// The segments that die once it is committed. Their disks will lend it room.
    pub victims: Vec<Segment>,
    /// A stripe comes out narrower where nodes are down or full, and might then cost more than it wins.
    pub disk_bytes_max: u64,
    /// The node that it is meant to relieve.
    pub avoid: Option<NodeId>,
}

impl Rewrite {
    /// The bytes that each node gets back. It is a hopeful guess, since only the stores know what they have.
    pub(crate) fn refunds(&self, map: &ClusterMap) -> BTreeMap<NodeId, u64> {
        let mut refunds: BTreeMap<NodeId, u64> = BTreeMap::new();
        for fragment in self.victims.iter().flat_map(|&victim| Fragment::all_of(victim)) {
            let Some(slot) = slot_of(map, fragment) else { continue };
            for node in slot.holders() {
                *refunds.entry(node).or_default() += footprint(fragment.blocks());
            }
        }
        refunds
    }
}
