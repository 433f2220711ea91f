//! Stores that were shut down cleanly are rebuilt elsewhere only with room to spare.
//!
//! Their disks are most likely sound, and will be back in the morning. Rebuilding one after another would fill the machines
//! that stay on, and saves would fail all night. See journal/roles.md.

use std::collections::BTreeSet;

use larkfs_base::{NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, View, full_width};

use crate::ledger::Draft;
use crate::placement::working_count;

/// Of what users may fill. Snapshots begin to make way at 90%, and the night's saves come on top.
const REBUILT_FULLNESS_MAX: f64 = 0.85;

/// Those of `away` that were stopped, if there is no room to rebuild all that is missing.
pub fn irreplaceable(view: &View, draft: &Draft, away: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
    let was_stopped = |&node: &NodeId| !draft.dossier(node).is_running;
    let room_bytes = view.cluster_space().fillable_bytes() as f64 * REBUILT_FULLNESS_MAX;
    let lacks_room = || view.cluster_live_bytes() as f64 * growth(draft.map()) > room_bytes;
    Some(BTreeSet::from_iter(away.filter(was_stopped)))
        .filter(|it| !it.is_empty() && lacks_room())
        .unwrap_or_default()
}

/// By how much the data on the nodes that are up would grow, if they took over from all the others.
fn growth(map: &ClusterMap) -> f64 {
    let slots: usize = map.groups.iter().map(|group| group.nodes().count()).sum();
    let missing: usize = map.groups.iter().map(|group| map.missing_slots(group)).sum();
    // Too few nodes rewrite their files in narrower stripes, which have more parity.
    let narrowed = working_count(map).saturating_sub(PARITY_FRAGMENTS).clamp(1, full_width(map));
    let overhead = |width: usize| (width + PARITY_FRAGMENTS) as f64 / width as f64;
    slots as f64 / slots.saturating_sub(missing).max(1) as f64 * overhead(narrowed)
        / overhead(full_width(map))
}
