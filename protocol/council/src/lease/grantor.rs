//! A seat's side: what it has granted, and until when.
//!
//! This lives in memory only. What makes that safe is that a lease of which there is no record counts
//! as granted this instant, and that a restarted seat grants nothing until its map is at least as new as
//! any by which it has promised to stop.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Instant, LeaseId, NodeId};
use larkfs_map::ClusterMap;

use super::TERM;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Grantor {
    /// For each node, the epoch of its latest known lease, and when the last grant runs out.
    grants: BTreeMap<NodeId, (u64, Instant)>,
    /// The oldest map by which it may grant.
    trusted_from: Option<u64>,
}

impl Grantor {
    /// `version` must have been committed since this process started.
    pub fn trust_maps_from(&mut self, version: u64) {
        self.trusted_from.get_or_insert(version);
    }

    /// Starts every known lease's term now, so that a dead node's does not start when it is first asked
    /// about.
    pub fn take_seat(&mut self, map: &ClusterMap, now: Instant) {
        self.grants =
            map.members.iter().map(|(&node, member)| (node, (member.lease_epoch, now + TERM))).collect();
    }

    pub fn can_grant(&self, map: &ClusterMap) -> bool {
        self.trusted_from.is_some_and(|oldest| map.version >= oldest)
    }

    /// Returns whether the lease is granted, in the name of `map`'s council, in which the caller sits.
    pub fn grant(&mut self, map: &ClusterMap, lease: LeaseId, now: Instant) -> bool {
        let granted = self.can_grant(map) && map.is_live(lease);
        if granted {
            self.grants.insert(lease.node, (lease.epoch, now + TERM));
        }
        granted
    }

    /// How long until the last grant of `lease` has run out.
    pub fn time_left(&mut self, lease: LeaseId, now: Instant) -> Duration {
        let assumed = (lease.epoch, now + TERM);
        let grant = self.grants.entry(lease.node).or_insert(assumed);
        if grant.0 < lease.epoch {
            *grant = assumed;
        }
        grant.1 - now
    }
}

#[cfg(test)]
mod tests {
    use larkfs_map::LeaseState;

    use super::*;
    use crate::placement::tests::cluster_of;

    #[test]
    fn a_restarted_seat_has_just_granted_everything_and_grants_nothing_by_its_old_map() {
        let map = cluster_of(3);
        let lease = map.lease_of(NodeId(2)).unwrap();
        let (mut grantor, now) = (Grantor::default(), Instant(77));
        assert_eq!(grantor.time_left(lease, now), TERM);
        assert!(!grantor.grant(&map, lease, now));
        grantor.trust_maps_from(map.version + 1);
        assert!(!grantor.grant(&map, lease, now));
    }

    #[test]
    fn a_lease_that_is_ending_is_not_granted_and_runs_out() {
        let mut map = cluster_of(3);
        let lease = map.lease_of(NodeId(2)).unwrap();
        let (mut grantor, now) = (Grantor::default(), Instant(77));
        grantor.trust_maps_from(map.version);
        assert!(grantor.grant(&map, lease, now));
        map.members.get_mut(&lease.node).unwrap().lease_state = LeaseState::Ending;
        assert!(!grantor.grant(&map, lease, now + TERM / 2));
        assert_eq!(grantor.time_left(lease, now + TERM / 2), TERM / 2);
        assert_eq!(grantor.time_left(lease, now + TERM), Duration::ZERO);
    }
}
