//! Asking the council whether nodes may stop.

use std::time::Duration;

use larkfs_base::NodeId;
use larkfs_council::placement::{idle_caches, margins::waves};
use larkfs_map::{Petition, PetitionError};
use serde::{Deserialize, Serialize};

use crate::{Operator, OperatorError};

const ASKING_PAUSE: Duration = Duration::from_millis(500);

/// The fields' names are what `larkfs waves --json` prints. A node has its name, or its id if the name would not tell it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Waves {
    pub stores: Vec<Vec<String>>,
    /// They can all stop at any time.
    pub caches: Vec<String>,
}

impl Operator {
    /// The nodes that are up, in sets that can each stop at once.
    pub fn waves(&self) -> Result<Waves, OperatorError> {
        self.view.valid_lease().ok_or(OperatorError::Isolated)?;
        let map = self.view.map();
        let stores =
            waves(&map).map_err(|needed| OperatorError::Needed(needed.len(), self.name_of(needed[0])))?;
        let spell = |node: &NodeId| {
            let name = &map.members[node].name;
            let is_plain = name.chars().all(|char| char.is_alphanumeric() || "._-".contains(char));
            let namesakes = map.members.iter().filter(|(id, it)| it.name == *name || id.to_string() == *name);
            if is_plain && namesakes.count() == 1 { name.clone() } else { node.to_string() }
        };
        let caches = idle_caches(&map).into_iter().filter(|&node| map.is_up(node));
        Ok(Waves {
            stores: stores.iter().map(|wave| wave.iter().map(spell).collect()).collect(),
            caches: caches.map(|node| spell(&node)).collect(),
        })
    }

    /// Takes turns for all these nodes, or says what to wait for. A cache that holds nothing needs none.
    pub async fn take_turns(&self, mut nodes: Vec<NodeId>) -> Result<(), PetitionError> {
        let drained = self.drained_among(&nodes).await;
        nodes.retain(|node| !drained.contains(node));
        let map = self.view.map();
        let is_store = |node: &NodeId| map.members.get(node).is_some_and(|member| !member.is_cache());
        let idle_stores = Vec::from_iter(drained.into_iter().filter(is_store));
        if !idle_stores.is_empty() {
            self.view.petition(&Petition::TakeIdleTurns(idle_stores)).await?;
        }
        if nodes.is_empty() { Ok(()) } else { self.view.petition(&Petition::TakeTurns(nodes)).await }
    }

    /// Returns once this node may stop, or with the last refusal after `limit`.
    ///
    /// It does not wait once files wait for other nodes, as when all are being switched off. Nor does it without a lease:
    /// either the others do without it already, or the council has stopped.
    pub async fn await_turn(&self, limit: Duration) -> Result<(), PetitionError> {
        let (host, mut refusal) = (self.view.host(), PetitionError::NoLeader);
        let asking = async {
            while let Err(why) = self.take_turns(vec![self.view.me()]).await {
                if self.is_outage() || why == PetitionError::NoLeader && self.view.valid_lease().is_none() {
                    return Err(why);
                }
                if why != refusal {
                    tracing::info!("waiting for this node's turn to stop: {why}");
                }
                refusal = why;
                host.sleep(host.jitter(ASKING_PAUSE)).await;
            }
            Ok(())
        };
        let outcome = host.timeout(limit, asking).await;
        outcome.unwrap_or(Err(refusal))
    }

    fn is_outage(&self) -> bool {
        let map = self.view.map();
        map.groups.iter().any(|group| map.waits_for_nodes(group))
            || !map.shards.iter().all(|it| map.has_quorum(it))
    }
}
