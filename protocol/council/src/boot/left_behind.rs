//! A disk from a history that the cluster has left, when all its machines were restored.
//!
//! A later disk usually stops a council that was started from old ones, because it may have the only copy of what was saved
//! since. A backup does not, and nor does a drained machine. So those two [give way](crate::contacts::Contacts::offer_to_yield)
//! to a cluster that works, and that every machine with duties has joined since the fork.

use larkfs_host::rpc::{Rpc, Service};
use larkfs_map::{ClusterMap, Standing};
use larkfs_replica::Storage;

use super::identity::{Identity, Phase};
use crate::contacts::{Contacts, LeftBehind};
use crate::placement::without_duties;
use crate::{JoinError, saved_map};

pub fn is_drained(map: &ClusterMap, identity: &Identity) -> bool {
    let node = identity.replica.node;
    map.members.get(&node).is_some_and(|member| member.standing == Standing::Draining)
        && without_duties(map, [node].into()).contains(&node)
}

/// Makes this an old disk of the cluster that has gone on, with no metadata. Drop the `Storage` first.
///
/// It never returns if the node's number was given out after the fork, and so may be another's there.
pub async fn give_way(
    rpc: &Rpc,
    contacts: &Contacts,
    identity: &Identity,
    fork: LeftBehind,
) -> Result<(), JoinError> {
    if identity.since >= fork.at && fork.address != Some(rpc.address()) {
        tracing::error!(
            "the cluster was restored to a time before it knew this disk, and goes on without it. The disk is left as it \
             is. To join, stop this node, move its data directory away, and start it with an empty one"
        );
        // A member that restarts has no lease yet, and would take this node's word that it was rolled back.
        rpc.stop_serving(Service::Council);
        return std::future::pending().await;
    }
    tracing::warn!(
        "the cluster was restored to a time before this disk's, and has gone on from there. This node follows it, and \
         keeps its own metadata in the files `abandoned.*`"
    );
    let host = rpc.host();
    contacts.disown_past();
    Identity { phase: Phase::Erased, book: contacts.book(), ..identity.clone() }.write(host).await?;
    saved_map::save(host, &Default::default()).await?;
    Ok(Storage::abandon(host).await?)
}
