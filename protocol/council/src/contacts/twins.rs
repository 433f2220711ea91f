//! Taking no notice of a copy of the cluster that was founded anew from its backups, as when those are tried out.
//!
//! A later era replaces an earlier one, and of two rivals one stops. Both rest on each node being on one side only. A copy has
//! *twins* of nodes that run here: the same numbers, at other addresses. Nobody has given those nodes up, and all that they
//! have saved since the backups would be lost if they went over.

use std::net::SocketAddr;

use futures::future::join_all;
use larkfs_base::NodeId;
use larkfs_host::rpc::Peer;
use larkfs_map::Kinship;

use super::Contacts;
use crate::calls::{Greeting, Hello};

impl Contacts {
    /// Whether any of the `seats` of a later era or a rival, which the node at `from` has named, also runs on this side.
    pub(super) async fn is_copy(&self, from: SocketAddr, seats: &[(NodeId, SocketAddr)]) -> bool {
        let map = self.latest_map();
        let moved = seats.iter().filter_map(|&(node, there)| {
            Some((node, map.members.get(&node)?.address)).filter(|&(_, here)| here != there)
        });
        let twins = moved.map(|(node, here)| self.has_twin(from, node, here, map.lineage.era()));
        join_all(twins).await.contains(&true)
    }

    /// Leaves out the greetings that come from a copy.
    pub(super) async fn without_copies(
        &self,
        mut greeted: Vec<(SocketAddr, Greeting)>,
    ) -> Vec<(SocketAddr, Greeting)> {
        let era_of_copy = async |(from, greeting): &(SocketAddr, Greeting)| {
            // The first node to start after a power cut finds no other on its side, but its own place may be taken.
            let is_own_place_taken = match greeting.address {
                Some(there) => self.has_twin(*from, self.me.get(), there, greeting.era).await,
                None => false,
            };
            (is_own_place_taken || self.is_copy(*from, &greeting.addresses).await).then_some(greeting.era)
        };
        let eras =
            join_all(greeted.iter().filter(|(_, it)| is_other_side(it.kinship)).map(era_of_copy)).await;
        greeted.retain(|(_, it)| !(is_other_side(it.kinship) && eras.contains(&Some(it.era))));
        greeted
    }

    /// Whether another process than this one answers at `address` as `node`, and is of `era`.
    async fn has_twin(&self, copy: SocketAddr, node: NodeId, address: SocketAddr, era: u64) -> bool {
        let hello = Hello::default();
        let answers = address != self.rpc.address()
            && self
                .rpc
                .hail(Peer::Address(address), &hello)
                .await
                .is_some_and(|it| (it.from, it.era) == (node, era));
        if answers && !self.has_warned_of_copy.replace(true) {
            tracing::warn!(%copy, "this cluster runs twice, once from backups: stop the one that is not meant, or give it another key");
        }
        answers
    }
}

/// Whether one side would otherwise have to give way to the other.
pub(super) fn is_other_side(kinship: Kinship) -> bool {
    matches!(kinship, Kinship::Superseded | Kinship::Rival { .. })
}
