//! Telling the nodes that ask for a withheld token again and again, and so cost more than its recall would.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Instant, NodeId};

const PAUSE_MAX: Duration = Duration::from_millis(100);

/// How many refusals each node has had in its latest burst, and when the last was.
#[derive(Default)]
pub(crate) struct Bursts(BTreeMap<NodeId, (u32, Instant)>);

impl Bursts {
    /// Returns the length of the node's burst, with this question.
    pub fn count(&mut self, node: NodeId, now: Instant) -> u32 {
        let (count, last) = self.0.entry(node).or_default();
        (*count, *last) = (if now - *last > PAUSE_MAX { 1 } else { count.saturating_add(1) }, now);
        *count
    }
}
