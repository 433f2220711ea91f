//! Having a new directory managed by the node that makes it.
//!
//! Whoever makes a directory by hand is likely to work in it. With its manager on the same node, each change
//! crosses the network twice and not four times, and never waits in the queues of a manager that is busy with a
//! render. This is xFS's "first writer" policy.
//!
//! A node that unpacks a tree, or lays out shots for the whole studio, must not come to manage it all. So it
//! keeps a directory only after a pause since the last one that it kept, and each pause is longer than the last:
//! that is one of a burst, some hundreds in a day and some thousands in a year. The rest are spread at random.

use std::time::Duration;

use larkfs_base::{Ino, Instant, ShardId};
use larkfs_meta::Attr;
use rand::seq::IteratorRandom;

use super::Changes;
use crate::Result;

const PAUSE_STEP: Duration = Duration::from_secs(1);

/// How many directories this node has kept, and when it may keep the next.
#[derive(Default, Clone, Copy)]
pub(super) struct Homes {
    kept: u32,
    pause_ends: Instant,
    /// The last one that was kept. Its first child needs no pause: after `mkdir -p`, the work is in the deepest.
    newest: Option<Ino>,
}

impl Homes {
    fn keep(self, parent: Ino, now: Instant) -> Option<Homes> {
        let kept = self.kept.saturating_add(1);
        let is_allowed = now >= self.pause_ends || self.newest == Some(parent);
        is_allowed.then(|| Homes { kept, pause_ends: now + PAUSE_STEP * kept, newest: None })
    }
}

impl Changes {
    /// Runs `make` with a shard that this node should be managing, if its next directory may go there.
    pub(super) async fn with_home(
        &self,
        parent: Ino,
        make: impl AsyncFnOnce(Option<ShardId>) -> Result<Attr>,
    ) -> Result<Attr> {
        let before = self.homes.get();
        let kept = before.keep(parent, self.session.host().now());
        let Some((after, home)) = kept.and_then(|after| Some((after, self.own_shard()?))) else {
            return make(None).await;
        };
        self.homes.set(after);
        let made = make(Some(home)).await;
        self.homes.set(made.as_ref().map_or(before, |attr| Homes { newest: Some(attr.ino), ..after }));
        made
    }

    fn own_shard(&self) -> Option<ShardId> {
        let (map, me) = (self.session.view().map(), self.session.view().replica());
        let own = (0..).zip(&map.shards).filter(|(_, shard)| shard.replicas.first() == Some(&me));
        self.session.host().random(|random| own.choose(random)).map(|(index, _)| ShardId(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_makes_directories_all_day_keeps_few_of_them() {
        let tenths = (0..24 * 36_000).map(|tenth| Instant::default() + Duration::from_millis(100) * tenth);
        let homes = tenths.fold(Homes::default(), |homes, now| homes.keep(Ino(1), now).unwrap_or(homes));
        assert_eq!(homes.kept, 416);
    }
}
