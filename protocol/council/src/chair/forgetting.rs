//! Giving up on a node at an operator's word, after which its disk may be wiped.
//!
//! The map does not show all that a disk holds. A node may have the last copy of a fragment whose slot is another's, and
//! may still vote in a shard that names its heir. So once the node is down, every manager verifies its segments, and the
//! node is forgotten only if all have found them readable. A shard that needs the node's vote never gets that far.

use larkfs_base::NodeId;
use larkfs_map::{ClusterMap, LeaseState, Readability, Ruling};

use super::losses::{stop_waiting_for, suspect_groups};
use crate::ledger::Draft;
use crate::placement::groups;

/// The last verification that this chair has started for the purpose.
#[derive(Default)]
pub struct Inquiry {
    /// It says nothing of the cluster once a node has come or gone.
    attendance: Vec<(NodeId, bool, u64)>,
}

impl Inquiry {
    pub fn forget(&mut self, draft: &mut Draft, node: NodeId) -> Ruling {
        let map = draft.map();
        let Some(member) = map.members.get(&node) else { return Ruling::Granted };
        if member.lease_state != LeaseState::Ended {
            return Ruling::Denied(format!("{node} is up: drain it and stop it first"));
        }
        if map.readability > Readability::Unverified
            || map.groups.iter().any(|group| !groups::is_readable(map, group))
            || map.shards.iter().any(|shard| !map.has_quorum(shard))
        {
            return Ruling::Denied(format!(
                "some data can be rebuilt only if {node} or another node that is down returns: keep its disk"
            ));
        }
        let attendance = attendance(map);
        if attendance != self.attendance {
            self.attendance = attendance;
            suspect_groups(draft, |_, _, _| !larkfs_base::planted("forget-without-verifying"));
        }
        if draft.map().readability == Readability::Unverified {
            return Ruling::Pending(format!(
                "it is not yet known that all data can be read without {node}: keep its disk, and try again"
            ));
        }
        tracing::info!(%node, name = draft.map().members[&node].name, "an operator has given up on a node");
        stop_waiting_for(draft, node);
        Ruling::Granted
    }
}

/// Each member, with whether it is up and when it last came back.
fn attendance(map: &ClusterMap) -> Vec<(NodeId, bool, u64)> {
    map.members.iter().map(|(&node, member)| (node, member.is_up(), member.returned_at())).collect()
}
