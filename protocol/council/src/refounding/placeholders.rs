//! Telling the copies of a [placeholder](larkfs_map::Shard::placeholder) from those of the shard that it stands for.
//!
//! Both have one name. But a placeholder begins far above any term that the nodes had reached.

use std::collections::BTreeMap;

use larkfs_base::ShardId;
use larkfs_map::ClusterMap;
use larkfs_replica::{Position, RaftGroup};
use serde::{Deserialize, Serialize};

/// Those of one map, each with its first term.
#[derive(Serialize, Deserialize)]
pub struct Placeholders(BTreeMap<ShardId, u64>);

impl Placeholders {
    pub fn of(map: &ClusterMap) -> Placeholders {
        Placeholders(map.each_shard().filter_map(|(id, shard)| Some((id, shard.placeholder?))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first term of the placeholder of which a log that ends at `last` is a copy, if it is one.
    pub fn copied(&self, shard: ShardId, last: Position) -> Option<u64> {
        self.0.get(&shard).copied().filter(|&first| last.term >= first)
    }

    /// Whether such a log is of a shard that has been replaced by a placeholder.
    pub fn is_original(&self, group: RaftGroup, last: Position) -> bool {
        matches!(group, RaftGroup::Shard(id) if self.0.get(&id).is_some_and(|&first| last.term < first))
    }
}
