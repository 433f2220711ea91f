//! Whether a group can do without any one zone, where the zones allow that.

use std::collections::BTreeMap;

use larkfs_base::PARITY_FRAGMENTS;
use larkfs_map::{ClusterMap, Group, Standing};

pub struct Zones<'a> {
    map: &'a ClusterMap,
    /// The widest group in which even the largest zone's share is within parity, by both nodes and capacity.
    width_max: usize,
}

impl Zones<'_> {
    pub fn of(map: &ClusterMap) -> Zones<'_> {
        let serving = || map.members.values().filter(|it| it.standing == Standing::Serving && it.is_up());
        let mut sizes: BTreeMap<&str, (u128, u128)> = BTreeMap::new();
        for member in serving() {
            if let Some(zone) = &member.zone {
                let (nodes, bytes) = sizes.entry(zone).or_default();
                (*nodes, *bytes) = (*nodes + 1, *bytes + u128::from(member.capacity_bytes));
            }
        }
        let all_nodes = serving().count() as u128;
        let all_bytes: u128 = serving().map(|it| u128::from(it.capacity_bytes)).sum();
        let width = |all: u128, part: u128| PARITY_FRAGMENTS as u128 * all / part.max(1);
        let widths =
            sizes.into_values().map(|(nodes, bytes)| width(all_nodes, nodes).min(width(all_bytes, bytes)));
        Zones { map, width_max: widths.min().map_or(0, |width| usize::try_from(width).unwrap_or(usize::MAX)) }
    }

    /// Whether one zone has more of the group's members than there is parity, and need not have.
    pub fn is_crowded(&self, group: &Group) -> bool {
        if group.nodes().count() > self.width_max {
            return false;
        }
        let zones = || group.nodes().filter_map(|node| self.map.members.get(&node)?.zone.as_ref());
        zones().any(|zone| zones().filter(|&other| other == zone).count() > PARITY_FRAGMENTS)
    }
}
