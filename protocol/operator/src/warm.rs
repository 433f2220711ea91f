//! Pulling a file into the caches before it is needed. Nodes that warm together share the work by
//! referrals, as they would at a peak.

use std::time::Duration;

use larkfs_base::{Ino, MIB};
use larkfs_fs::{Access, Client, Error, Seek};
use larkfs_host::Host;
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::Operator;

const STEP_BYTES: usize = 8 * MIB;
const STEP_TIME_MAX: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Warmed {
    /// Zero at the end of the file.
    pub bytes: u64,
    /// Where the next part begins. Holes are passed over.
    pub end: u64,
    pub nodes: usize,
}

#[derive(Serialize, Deserialize)]
struct Warm {
    ino: Ino,
    offset: u64,
}

impl Request for Warm {
    const METHOD: Method = Method(Service::Operator, 5);
    /// Where the part that was read begins, and its length.
    type Reply = Option<(u64, u64)>;
}

impl Operator {
    /// Reads the next part of a file into this node's cache, or into every node's.
    pub async fn warm(&self, ino: Ino, offset: u64, everywhere: bool) -> Warmed {
        let nodes = self
            .view
            .map()
            .members
            .keys()
            .copied()
            .filter(|&node| everywhere || node == self.view.me())
            .collect::<Vec<_>>();
        let replies = self
            .ask_each(nodes.into_iter().map(|node| (node, Warm { ino, offset })).collect(), STEP_TIME_MAX)
            .await;
        let read: Vec<(u64, u64)> = replies.into_iter().filter_map(|(_, part)| part).collect();
        let (start, bytes) = read.iter().copied().max_by_key(|&(_, bytes)| bytes).unwrap_or_default();
        Warmed { bytes, end: start.saturating_add(bytes), nodes: read.len() }
    }

    pub(crate) fn serve_warming(&self) {
        let (client, host) = (self.client.clone(), self.view.host().clone());
        self.view.rpc().serve(move |_, Warm { ino, offset }| {
            let (client, host) = (client.clone(), host.clone());
            async move { read_next_data(&client, &host, ino, offset).await }
        });
    }
}

/// Reads one step from the first data at or after `offset`. Returns where its bytes begin, and their number.
async fn read_next_data(client: &Client, host: &Host, ino: Ino, offset: u64) -> Option<(u64, u64)> {
    let handle = host.timeout(STEP_TIME_MAX, client.open(ino, Access::Read)).await.ok()?.ok()?;
    let read = async {
        match client.seek(handle, offset, Seek::Data).await {
            Err(Error::PastEnd) => Ok((offset, 0)),
            Err(error) => Err(error),
            Ok(start) => Ok((start, client.read(handle, start, STEP_BYTES).await?.len() as u64)),
        }
    };
    let read = host.timeout(STEP_TIME_MAX, read).await;
    client.release(handle);
    read.ok()?.ok()
}
