//! Asking the shards, at a start, whether they have forgotten an entry that this disk knows to be committed.

use std::collections::BTreeSet;

use futures::future::join_all;
use larkfs_base::{Level, NodeId};
use larkfs_host::rpc::{CallError, Peer};
use larkfs_map::Kinship;
use larkfs_replica::{Copies, Descent, RaftGroup, ask_descent};

use super::{Contacts, HELLO_TIME_MAX};
use crate::impasse::Plight;
use crate::refounding::holdings::AskLatestMap;

impl Contacts {
    /// Leaves this node behind if any of `nodes` has forgotten one of its `commits`. Returns those that gave no answer.
    pub async fn ask_if_forgotten(&self, commits: &Copies, nodes: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let nodes = nodes.into_iter().filter(|_| self.saved_map().allows(Level(8)));
        let ask = async |node| self.ask_one(commits, Peer::Node(node)).await.is_err().then_some(node);
        join_all(nodes.map(ask)).await.into_iter().flatten().collect()
    }

    /// The same, before the disk is set aside. Its shards may long have moved, so this asks their replicas in the map that
    /// `informant` has. Returns whether that has answered.
    pub async fn ask_present_replicas(&self, commits: &Copies, informant: NodeId) -> bool {
        let Ok(map) = self.rpc.call(informant, &AskLatestMap, HELLO_TIME_MAX).await else { return false };
        let shards = commits.iter().filter_map(|(group, _)| match group {
            RaftGroup::Shard(id) if map.allows(Level(8)) => map.shard(*id),
            _ => None,
        });
        let nodes = shards.flat_map(|shard| &shard.replicas).map(|replica| replica.node);
        let others = nodes.filter(|&node| node != self.me.get() && map.holds_lease(node));
        let addresses = BTreeSet::from_iter(others.map(|node| map.members[&node].address));
        join_all(addresses.into_iter().map(|address| self.ask_one(commits, Peer::Address(address)))).await;
        true
    }

    /// Where the maps have forked too, each side has forgotten what the other has, and their lineages decide. Nor is a copy
    /// believed against an original until it has started.
    async fn ask_one(&self, commits: &Copies, peer: Peer) -> Result<(), CallError> {
        match ask_descent(&self.rpc, peer, commits).await {
            Ok(all) if all.contains(&Descent::Forgotten) => {}
            Ok(_) | Err(CallError::Refused(_)) => return Ok(()),
            Err(error) => return Err(error),
        }
        let greeting = self.rpc.call(peer, &self.hello(), HELLO_TIME_MAX).await?;
        match greeting.kinship {
            _ if greeting.may_yield && !self.may_yield.get() => {}
            Kinship::SameLine => self.leave_behind(Plight::LaterDisk),
            Kinship::Superseded => self.leave_behind(Plight::EarlierEra),
            _ => {}
        }
        Ok(())
    }
}
