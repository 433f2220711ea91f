//! Going on with a minority of a group's voters, once the rest are gone for good.
//!
//! Raft cannot change the members of a group that has no majority. So each survivor drops the written-off voters by
//! itself, outside the log, and the survivors elect the one with the longest log. Entries that only the written-off
//! voters had are lost, which is why an operator must ask for this.
//!
//! Survivors need not do so at the same time. A written-off voter never votes again, so any majority, with or without
//! such voters on the list, contains a majority of the survivors. Hence there cannot be two leaders in one term.

use larkfs_base::ReplicaId;

use super::Replica;
use crate::members::Change;

/// The written-off voters may have reached terms that no survivor has seen, and clients ignore earlier terms.
const TERMS_SKIPPED: u64 = 1024;

impl Replica {
    pub(super) fn drop_written_off_majority(&mut self) {
        let Some(is_written_off) = self.node.written_off.borrow().clone() else { return };
        let members = self.log.borrow().head.members.clone();
        if members.has_majority(|voter| !is_written_off(voter)) {
            return;
        }
        let gone: Vec<ReplicaId> = members.voters.iter().copied().filter(|&it| is_written_off(it)).collect();
        if gone.len() == members.voters.len() {
            return;
        }
        tracing::warn!(group = %self.group, "going on without most replicas; the last changes before their loss may be missing");
        self.node.host().meters().add("replica_minority_recoveries", 1);
        self.raft.become_follower(self.raft.term + TERMS_SKIPPED, raft::INVALID_ID);
        self.store_changes();
        gone.iter().for_each(|&voter| self.apply_change(Change::Remove(voter)));
        self.unlogged_removals.extend(gone);
    }
}
