//! Giving up on a replica that is up, but does not catch up.
//!
//! Its snapshot may not fit on its disk, or the disk or link may be slower than the shard's writes. Its shard is then a copy
//! short, as if the node were down. A large snapshot may also simply take long, so each heir is given twice the time of the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Instant, NodeId, ShardId};

/// However soon absent nodes are given up on.
const PATIENCE_MIN: Duration = Duration::from_secs(60);
/// Reports pause while a shard changes its manager or its replicas.
const MEMORY: Duration = Duration::from_secs(10);
const DOUBLINGS_MAX: u32 = 6;

#[derive(Default)]
pub struct Laggards(BTreeMap<ShardId, Lag>);

struct Lag {
    node: NodeId,
    since: Instant,
    last_reported: Instant,
    /// How many before it were given up on.
    predecessors: u32,
    is_overdue: bool,
}

impl Laggards {
    /// Returns those of the `reported` that should be replaced.
    pub fn review(
        &mut self,
        reported: impl Iterator<Item = (ShardId, NodeId)>,
        lost_after: Duration,
        now: Instant,
    ) -> BTreeSet<(ShardId, NodeId)> {
        self.0.retain(|_, lag| now - lag.last_reported < MEMORY);
        let is_overdue = |&(shard, node): &(ShardId, NodeId)| {
            let new =
                |predecessors| Lag { node, since: now, last_reported: now, predecessors, is_overdue: false };
            let lag = self.0.entry(shard).or_insert(new(0));
            if lag.node != node {
                *lag = new((lag.predecessors + u32::from(lag.is_overdue)).min(DOUBLINGS_MAX));
            }
            lag.last_reported = now;
            lag.is_overdue =
                now - lag.since >= lost_after.max(PATIENCE_MIN).saturating_mul(1 << lag.predecessors);
            lag.is_overdue
        };
        reported.filter(is_overdue).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_heir_has_twice_the_time_of_the_last() {
        let (mut laggards, mut node, mut replaced_at) = (Laggards::default(), 1, Vec::new());
        for second in 0..500 {
            let now = Instant::default() + Duration::from_secs(second);
            if !laggards.review([(ShardId(0), NodeId(node))].into_iter(), Duration::ZERO, now).is_empty() {
                node += 1;
                replaced_at.push(second);
            }
        }
        assert_eq!(replaced_at, [60, 181, 422]);
    }
}
