//! In a large cluster, shards share their sets of replicas.
//!
//! A shard stops when three of its five nodes are off, so the odds that some shard does grow with the number of different sets.
//! Ten shards in a row therefore have one *crew*. The first is their *pilot*: it alone is placed by load and zones, and the
//! others move towards its nodes. So the map needs no record of crews, and any map is a valid start. See journal/availability.md.

use larkfs_base::Level;
use larkfs_map::ClusterMap;

/// That puts each node in two crews. With three, the odds are those that must not be reached.
const SHARDS_PER_CREW: usize = 10;
/// Those of a hundred stores. Shards are never removed, so a cluster crosses this line only once.
const CREWED_SHARDS_MIN: usize = 400;

/// Of a node's share. A replica costs its node little, and moving one costs a snapshot.
const SLACK_PERCENT: u64 = 20;
/// More than one crew of two, or a node that has lost one for lagging would get it straight back.
const CREW_SLACK_PERCENT: u64 = 60;

#[derive(Clone, Copy)]
pub struct Crews {
    shards_each: usize,
}

impl Crews {
    /// For so many `shards`. A chair of an earlier level would scatter them again.
    pub fn among(map: &ClusterMap, shards: usize) -> Crews {
        let are_shared = shards >= CREWED_SHARDS_MIN && map.allows(Level(8));
        Crews { shards_each: if are_shared { SHARDS_PER_CREW } else { 1 } }
    }

    /// By how much loads may differ, beyond one place.
    pub fn slack_percent(self) -> u64 {
        if self.shards_each == 1 { SLACK_PERCENT } else { CREW_SLACK_PERCENT }
    }

    /// To whole crews.
    pub fn round_down(self, shards: usize) -> usize {
        shards - shards % self.shards_each
    }

    /// The indexes of those among the first so many `shards`.
    pub fn pilots(self, shards: usize) -> impl Iterator<Item = usize> {
        (0..shards).step_by(self.shards_each)
    }

    /// `None` for a pilot.
    pub fn pilot_of(self, index: usize) -> Option<usize> {
        Some(self.round_down(index)).filter(|&pilot| pilot != index)
    }
}
