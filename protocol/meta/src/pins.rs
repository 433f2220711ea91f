//! Asking a node which dead segments it still reads (see [`Query::Pin`](crate::Query::Pin)).

use larkfs_base::{SegmentId, ShardId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

/// The reply is those of the segments that the node has pinned, or `None` if it has no pin in the shard.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct WhichPinned(pub ShardId, pub Vec<SegmentId>);

impl Request for WhichPinned {
    const METHOD: Method = Method(Service::Client, 16);
    type Reply = Option<Vec<SegmentId>>;
}
