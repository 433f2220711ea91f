//! The terms on which the cleaner saves a copy.

use std::collections::BTreeMap;

use larkfs_base::{NodeId, Segment};
use larkfs_map::ClusterMap;
use larkfs_store::{Purpose, footprint, slot_of};
use larkfs_stripe::Fragment;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rewrite {
    /// The segments that die once it is committed. Their disks will lend it room.
    pub victims: Vec<Segment>,
    /// A stripe comes out narrower where nodes are down or full, and might then cost more than it wins.
    pub disk_bytes_max: u64,
    /// The node that it is meant to relieve.
    pub avoid: Option<NodeId>,
    /// Set if saves are about to fail without it. Only then may it be saved as they are in a group of three: without a
    /// member that is down, or whose disk others have filled.
    pub is_urgent: bool,
    /// Set for a repair that has found no other room, since no new metadata fits on a disk whose margin is taken.
    pub may_take_margin: bool,
}

impl Rewrite {
    pub(crate) fn purpose(&self) -> Purpose {
        let victims = self.victims.clone();
        if self.may_take_margin { Purpose::Repairing(victims) } else { Purpose::Replacing(victims) }
    }

    /// Whether the copy may be saved without the fragment of `node`. Each victim must depend on that node too, so that no
    /// data ends up with fewer copies on the other nodes than it had.
    pub(crate) fn may_do_without(&self, node: NodeId, map: &ClusterMap) -> bool {
        let is_its = |fragment| slot_of(map, fragment).is_some_and(|slot| slot.node == node);
        self.is_urgent && self.victims.iter().all(|&victim| Fragment::all_of(victim).any(is_its))
    }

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
