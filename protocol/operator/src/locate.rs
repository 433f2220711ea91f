//! Where one file is: its manager, its stripes, and who has it in memory.

use larkfs_base::{Ino, Span};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_stripe::Fragment;
use serde::{Deserialize, Serialize};

use crate::{CALL_TIME_MAX, Condition, Operator, OperatorError};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Location {
    /// As `stat` gives it.
    pub ino: u64,
    pub size: u64,
    pub shard: u16,
    pub manager: String,
    pub replicas: Vec<String>,
    pub stripes: Vec<Stripe>,
    /// Set if the file has too many extents to show them all: where the rest starts.
    pub more_from: Option<u64>,
    /// Of the nodes that hold its token, those with some of it in memory.
    pub cached: Vec<Cached>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stripe {
    pub offset: u64,
    pub bytes: u32,
    pub segment: String,
    pub group: u32,
    pub data_fragments: usize,
    /// Data first, then parity.
    pub nodes: Vec<String>,
    pub condition: Condition,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Cached {
    pub node: String,
    pub bytes: u64,
}

/// The reply is how many of these bytes the node has in memory.
#[derive(Serialize, Deserialize)]
struct Resident(Vec<Span>);

impl Request for Resident {
    const METHOD: Method = Method(Service::Operator, 4);
    type Reply = u64;
}

impl Operator {
    pub async fn locate(&self, ino: Ino) -> Result<Location, OperatorError> {
        let inspected = self.inspect_inode(ino, 0).await?;
        let spans: Vec<Span> = inspected.spans().map(|(_, span)| span).collect();
        let questions = inspected.token_holders.iter().map(|&node| (node, Resident(spans.clone()))).collect();
        let (mut cached, conditions) = futures::join!(
            self.ask_each(questions, CALL_TIME_MAX),
            self.conditions(spans.iter().map(|span| span.segment).collect())
        );
        cached.retain(|&(_, bytes)| bytes > 0);
        cached.sort();

        let stripes = inspected.spans().map(|(offset, Span { segment, len, .. })| Stripe {
            offset,
            bytes: len,
            segment: segment.id.to_string(),
            group: segment.group.0,
            data_fragments: segment.layout.data_fragments(),
            nodes: Fragment::all_of(segment)
                .filter_map(|fragment| Some(self.homes(fragment).first()?.to_string()))
                .collect(),
            condition: conditions[&segment],
        });
        let map = self.view.map();
        let replicas = map.shard(ino.shard()).into_iter().flat_map(|shard| &shard.replicas);
        Ok(Location {
            ino: ino.number(),
            size: inspected.view.attr.size,
            shard: ino.shard().0,
            manager: self.name_of(inspected.manager),
            replicas: replicas.map(|replica| self.name_of(replica.node)).collect(),
            stripes: stripes.collect(),
            more_from: inspected.next(),
            cached: cached
                .into_iter()
                .map(|(node, bytes)| Cached { node: self.name_of(node), bytes })
                .collect(),
        })
    }

    pub(crate) fn serve_residence(&self) {
        let cache = self.cache.clone();
        self.view.rpc().serve(move |_, Resident(spans)| {
            let sound = spans.into_iter().filter(|span| span.is_within_segment());
            std::future::ready(sound.map(|span| cache.resident_bytes(span) as u64).sum())
        });
    }
}
