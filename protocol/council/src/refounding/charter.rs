//! The first map of a new era, and what a node does with it at its next start.
//!
//! The node sets all its metadata aside, and becomes the incarnation that the map names. It then begins anew each group
//! of which it had the best copy, as the only voter. Their leaders take in the other replicas as they would any newcomer.
//! Every step can be repeated, and the file goes last, so a crash at any point loses nothing.

use std::io;

use larkfs_base::{Level, NodeId, ReplicaId, ShardId};
use larkfs_host::Host;
use larkfs_map::ClusterMap;
use larkfs_replica::{Position, RaftGroup, Storage};
use serde::{Deserialize, Serialize};

use super::holdings::Attempt;
use crate::boot::{Identity, Phase};
use crate::contacts::AddressBook;
use crate::lease::TERM;
use crate::ledger::Draft;
use crate::{JoinError, saved_map, sealed_file};

const FILE: &str = "charter";

/// As a request, it is answered with whether the node has written it down.
#[derive(Serialize, Deserialize)]
pub struct Charter {
    pub attempt: Attempt,
    pub map: ClusterMap,
    /// No node has ever had a higher number.
    pub last_node: NodeId,
    /// Who has the best copy of each shard that has any, and where its log ends.
    pub sources: Vec<(ShardId, NodeId, Position)>,
    /// Far above any term that those have reached.
    pub term: u64,
}

impl Charter {
    pub async fn write(&self, host: &Host) -> io::Result<()> {
        sealed_file::write(host, FILE, self).await
    }
}

/// Does nothing unless the disk has a charter for its node. Otherwise returns the new store, which is open.
pub async fn carry_out(host: &Host, identity: &mut Identity) -> Result<Option<Storage>, JoinError> {
    let Some(Charter { map, last_node, sources, term, .. }) = sealed_file::read(host, FILE).await else {
        return Ok(None);
    };
    let (node, era) = (identity.replica.node, map.lineage.era());
    let Some(member) = map.members.get(&node).filter(|_| map.cluster == identity.cluster) else {
        return Ok(None);
    };
    let me = ReplicaId { node, incarnation: member.incarnation };
    if identity.era != era {
        identity.phase = Phase::Erased;
        identity.write(host).await?;
        Storage::set_aside(host).await?;
        let addresses = map.members.iter().map(|(&node, member)| (node, member.address)).collect();
        let book = AddressBook { council: map.council.clone(), addresses };
        *identity =
            Identity { replica: me, era, since: map.version, phase: Phase::Member, book, ..*identity };
        identity.write(host).await?;
    }
    let storage = Storage::open(host).await?;
    let own = sources.iter().filter(|&&(_, source, _)| source == node);
    let copies = Vec::from_iter(own.map(|&(shard, _, last)| (RaftGroup::Shard(shard), last)));
    storage.salvage(me, term, &copies, map.allows(Level(8))).await?;
    if map.council.seats == [me] {
        // The old seats have stopped by now, but their last grants may still be relied on.
        host.sleep(TERM).await;
        storage.begin_alone(me, RaftGroup::Council, Draft::refound(&map, last_node)).await?;
    }
    saved_map::save(host, &map).await?;
    sealed_file::remove(host, FILE).await?;
    tracing::info!(era, "starting under a council that was founded anew");
    Ok(Some(storage))
}
