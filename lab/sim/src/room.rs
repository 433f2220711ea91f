//! How full a simulated cluster really is.

use larkfs_map::Space;

use crate::studio::{State, Station, Studio};

/// The live data on the nodes that are up and one more save, in percent of their room, by their own reports and not the council's.
/// The newest map says which are up, since a node that is cut off goes on thinking that it is.
/// It is 100 where the room is not where it is needed: metadata has filled a disk, or others have filled one beside
/// a second fault.
pub(crate) fn fill_percent(studio: &Studio) -> u64 {
    let views = studio.stations.iter().filter_map(|station| match &station.state {
        State::Up { node, .. } => Some(node.view()),
        _ => None,
    });
    let newest = views.clone().map(|view| view.map()).max_by_key(|map| map.version).unwrap_or_default();
    let up = views.filter(|view| newest.is_up(view.me()));
    let reports: Vec<_> = up.clone().map(|view| view.report()).collect();
    let all: Space =
        up.map(|view| view.report().space.counted_for(newest.members[&view.me()].standing)).sum();
    // Scheduled history beyond its reserve is no more an excuse than garbage is.
    let scheduled_bytes: u64 = reports.iter().map(|it| it.history.scheduled_bytes).sum();
    let reserve_bytes = all.usable_bytes / 100 * u64::from(newest.catalog.reserve_percent());
    let garbage_bytes = reports.iter().map(|it| it.garbage.bytes).sum::<u64>()
        + scheduled_bytes.saturating_sub(reserve_bytes);
    let is_filled = |station: &&Station| station.filled_until.is_some_and(|until| studio.world.now() < until);
    let filled = studio.stations.iter().filter(is_filled).count();
    let absent = (studio.stations.len() - studio.scenario.latecomers).saturating_sub(reports.len());
    let is_full_of_metadata = |space: Space| space.metadata_bytes > 0 && space.crowded_bytes > 0;
    if filled > 0 && filled + absent > 1 || reports.iter().any(|it| is_full_of_metadata(it.space)) {
        return 100;
    }
    // The simulator's disks are so small that the three copies of one save can need a tenth of them all.
    let wanted_bytes = 3 * studio.scenario.plan.file_bytes_max;
    (all.used_bytes.saturating_sub(garbage_bytes) + wanted_bytes) * 100 / all.open_bytes().max(1)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_room_on_a_node_that_is_cut_off_does_not_count() {
        let mut studio = Studio::new(&crate::Scenario::draw(27019387).with_nodes(4));
        crate::run::form(&mut studio).unwrap();
        let of_four = fill_percent(&studio);
        studio.world.isolate(&studio.stations[3].computer);
        studio.tick_until(Duration::from_secs(10), |_| false);
        assert!(fill_percent(&studio) >= of_four * 4 / 3, "{of_four}");
    }
}
