//! Having a new directory managed by the node that makes it.
//!
//! Whoever makes a directory by hand is likely to work in it. With its manager on the same node, each change
//! crosses the network twice and not four times, and never waits in the queues of a manager that is busy with a
//! render. This is xFS's "first writer" policy.
//!
//! A node that unpacks a tree, or lays out shots for the whole studio, must not come to manage it all. So it
//! keeps a directory only after a pause since the last one that it kept, and each pause is longer than the last:
//! that is one of a burst, and at most 416 in a day and 8,000 in a year. The rest are spread at random.

use std::time::Duration;

use larkfs_base::{Instant, ShardId};
use rand::seq::IteratorRandom;

use crate::Client;

const PAUSE_STEP: Duration = Duration::from_secs(1);

#[derive(Default, Clone, Copy)]
pub(crate) struct Homes {
    kept: u32,
    pause_ends: Instant,
}

impl Homes {
    fn keep(self, now: Instant) -> Option<Homes> {
        let kept = self.kept.saturating_add(1);
        (now >= self.pause_ends).then(|| Homes { kept, pause_ends: now + PAUSE_STEP * kept })
    }
}

impl Client {
    /// A shard that this node should be managing, if its next directory may go there.
    pub(crate) fn home_for_directory(&self) -> Option<ShardId> {
        let (homes, map) = (self.0.homes.get().keep(self.host().now())?, self.0.view.map());
        let me = self.0.view.replica();
        let own = (0..).zip(&map.shards).filter(|(_, shard)| shard.replicas.first() == Some(&me));
        let (index, _) = self.host().random(|random| own.choose(random))?;
        self.0.homes.set(homes);
        Some(ShardId(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_makes_directories_all_day_keeps_few_of_them() {
        let tenths = (0..24 * 36_000).map(|tenth| Instant::default() + Duration::from_millis(100) * tenth);
        assert_eq!(tenths.fold(Homes::default(), |homes, now| homes.keep(now).unwrap_or(homes)).kept, 416);
    }
}
