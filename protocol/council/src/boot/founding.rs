//! Looking for a cluster before founding one, in case `--new` was left in a boot script.
//!
//! A cluster that misses a machine keeps calling at its address, so the node listens first. It also asks the peers that it was
//! given. Silence proves nothing, so each of those must say that it has no cluster either.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use larkfs_host::rpc::{CallError, Method, Peer, Refusal, Request, Rpc, Service};
use serde::{Deserialize, Serialize};

use crate::calls::Hello;
use crate::lease::RENEWAL_INTERVAL;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const ASKING_PAUSE: Duration = Duration::from_millis(200);
const WAIT_REPORTED_AFTER: Duration = Duration::from_secs(5);

/// Only a node that has no cluster yet answers this.
#[derive(Serialize, Deserialize)]
struct WouldFound;

impl Request for WouldFound {
    const METHOD: Method = Method(Service::Council, 31);
    type Reply = bool;
}

/// Says that this node has no cluster, until the result is dropped.
pub fn answer_as_empty(rpc: &Rpc, would_found: bool) -> impl Drop {
    struct Answering(Rpc);
    impl Drop for Answering {
        fn drop(&mut self) {
            self.0.withdraw::<WouldFound>();
        }
    }
    rpc.serve(move |_, WouldFound| std::future::ready(would_found));
    Answering(rpc.clone())
}

/// For an empty disk. Returns the address of a member, or `None` if this node is to found the cluster.
pub async fn look_for_cluster(rpc: &Rpc, peers: &[SocketAddr], may_found: bool) -> Option<SocketAddr> {
    let _answering = answer_as_empty(rpc, may_found);
    rpc.host().sleep(RENEWAL_INTERVAL * 2).await;
    while !may_found && rpc.sought_by().is_none() {
        rpc.host().sleep(ASKING_PAUSE).await;
    }
    ask_peers(rpc, peers).await
}

/// Waits until a member has shown itself, or all `peers` are empty. Of several that would found, the lowest address does.
pub async fn ask_peers(rpc: &Rpc, peers: &[SocketAddr]) -> Option<SocketAddr> {
    let mut awaited = BTreeSet::from_iter(peers.iter().copied().filter(|&it| it != rpc.address()));
    let (host, all) = (rpc.host(), awaited.clone());
    let mut report_at = Some(host.now() + WAIT_REPORTED_AFTER);
    loop {
        let ask = async |&address| {
            let hello = rpc.call(Peer::Address(address), &Hello::default(), ANSWER_TIME_MAX).await;
            let is_member = matches!(hello, Ok(_) | Err(CallError::Refused(Refusal::OtherCluster)));
            (address, is_member, rpc.call(Peer::Address(address), &WouldFound, ANSWER_TIME_MAX).await)
        };
        for (address, is_member, would_found) in join_all(all.iter().map(ask)).await {
            if is_member {
                return Some(address);
            } else if would_found.is_ok_and(|would_found| !would_found || address > rpc.address()) {
                awaited.remove(&address);
            }
        }
        if rpc.sought_by().is_some() || awaited.is_empty() {
            return rpc.sought_by();
        }
        if report_at.take_if(|at| host.now() >= *at).is_some() {
            tracing::warn!(
                ?awaited,
                "no cluster is founded until these --join addresses have said that they have none"
            );
        }
        host.sleep(host.jitter(ASKING_PAUSE)).await;
    }
}
