//! The council's memory of data that may be lost.
//!
//! The council does not know which segments exist. When a group has lost so much that a segment may be gone, the
//! council marks the group as suspected, and each manager verifies its own segments. The worst that the managers report
//! goes into the map at once. Good news goes in only when every shard has confirmed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{GroupId, Instant, NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, Edit, Group, LeaseState, Parting, Readability, Shard, Standing, Verification};

use crate::calls::Filed;
use crate::ledger::{Dossier, Draft};
use crate::placement::groups;

/// While a shard changes hands, reports may count it twice and another shard not at all. They are newer than this.
const CONFIRMATION_TIME: Duration = Duration::from_secs(1);
const WRITTEN_OFF_MAX: usize = 4096;

/// Keeps the map's [`Readability`] in line with the managers' reports.
#[derive(Default)]
pub struct ReadabilityWatch {
    better_since: Option<Instant>,
}

impl ReadabilityWatch {
    pub fn follow(&mut self, draft: &mut Draft, reported: Verification, now: Instant) {
        let map = draft.map();
        let found = reported.readability(map.last_suspicion());
        let is_better = found < map.readability && reported.shards as usize == map.shards.len();
        self.better_since = is_better.then(|| self.better_since.unwrap_or(now));
        if found > map.readability || self.better_since.is_some_and(|since| now - since >= CONFIRMATION_TIME)
        {
            draft.edit(Edit::Readability(found));
        }
    }
}

/// The sum of what the nodes that are up have reported.
pub fn reported_verification(map: &ClusterMap, reports: &BTreeMap<NodeId, Filed>) -> Verification {
    reports.iter().filter(|&(&node, _)| map.is_up(node)).map(|(_, filed)| filed.report.verification).sum()
}

/// A save is confirmed with one fragment still missing, so this is the least that can make a segment vanish.
pub fn may_have_lost_data(map: &ClusterMap, group: &Group) -> bool {
    map.missing_slots(group) >= PARITY_FRAGMENTS
}

/// Has every manager verify its segments in the groups that are `chosen`.
pub fn suspect_groups(draft: &mut Draft, chosen: impl Fn(&ClusterMap, GroupId, &Group) -> bool) {
    let (map, suspected_at) = (draft.map(), draft.next_version());
    let suspects = map.each_group().filter(|&(id, group)| chosen(map, id, group));
    let mut edits: Vec<Edit> =
        suspects.map(|(id, group)| Edit::Group(id, Group { suspected_at, ..group.clone() })).collect();
    if !edits.is_empty() && map.readability < Readability::Unverified {
        edits.push(Edit::Readability(Readability::Unverified));
    }
    edits.into_iter().for_each(|edit| draft.edit(edit));
}

/// Stops waiting for a node that is down. It keeps its place in the map, and so its right to return with all that it had.
pub fn stop_waiting_for(draft: &mut Draft, node: NodeId) {
    draft.edit_member(node, |member| (member.standing, member.is_forgotten) = (Standing::Lost, true));
    suspect_groups(draft, |map, _, group| groups::involves(group, node) && may_have_lost_data(map, group));
}

/// Gives up for good the metadata on `nodes`, and on all forgotten nodes. Their fragments stay welcome.
///
/// Each begins a new incarnation, and the old one is shut out, in case it is still running. That makes it safe for
/// the survivors of a shard to go on without a majority of its old replicas.
pub fn write_off(draft: &mut Draft, mut nodes: Vec<NodeId>) -> Result<(), String> {
    let map = draft.map();
    for node in &nodes {
        let member = map.members.get(node).ok_or_else(|| format!("there is no node {node}"))?;
        if member.lease_state != LeaseState::Ended {
            return Err(format!("{} ({node}) is up", member.name));
        }
    }
    nodes.extend(map.members.keys().filter(|&&node| !map.is_expected(node)));
    let fresh = nodes.iter().filter(|&&node| !draft.dossier(node).is_written_off);
    let addresses = BTreeSet::from_iter(fresh.map(|node| map.members[node].address));
    if !addresses.is_empty() {
        let nodes_kept = map.members.keys().filter(|&&node| map.is_up(node)).count();
        draft
            .edit(map.partings_and(Parting { nodes_kept, tag: draft.next_version() }, addresses.into_iter()));
    }
    for node in nodes {
        if !draft.dossier(node).is_written_off {
            let name = &draft.map().members[&node].name;
            tracing::warn!(%node, name, "an operator has accepted the loss of a node's disk");
            stop_waiting_for(draft, node);
            draft.edit_member(node, |member| member.incarnation.0 += 1);
            if !larkfs_base::planted("written-off-is-heard") {
                shut_out(draft, node);
            }
            draft.set_dossier(node, Dossier { is_written_off: true, ..draft.dossier(node) });
        }
    }

    let map = draft.map();
    let narrowed =
        map.each_shard().filter_map(|(id, shard)| Some(Edit::Shard(id, survivors_of(map, shard)?)));
    let narrowed: Vec<Edit> = narrowed.collect();
    // The survivors may have missed that a segment was deleted.
    suspect_groups(draft, |_, _, _| !narrowed.is_empty());
    narrowed.into_iter().chain([Edit::Recovering(true)]).for_each(|edit| draft.edit(edit));
    doubt_names(draft);
    Ok(())
}

/// For disks that may be of any ages. A segment may then have vanished, although no store is behind its last report.
pub fn doubt_everything(draft: &mut Draft) {
    if !draft.map().groups.is_empty() {
        draft.edit(Edit::Started(draft.next_version()));
        draft.edit(Edit::Readability(draft.map().readability.max(Readability::Unverified)));
    }
    doubt_names(draft);
}

/// Has all names compared with their inodes.
fn doubt_names(draft: &mut Draft) {
    if !draft.map().shards.is_empty() {
        draft.edit(Edit::NamesDoubted(Some(draft.next_version())));
    }
}

/// When the list is full, the node that joined first makes way.
fn shut_out(draft: &mut Draft, node: NodeId) {
    let written_off = &draft.map().written_off;
    if let Some(&first) = written_off.keys().next().filter(|_| written_off.len() >= WRITTEN_OFF_MAX) {
        draft.edit(Edit::WrittenOff(first, None));
    }
    draft.edit(Edit::WrittenOff(node, Some(draft.map().members[&node].incarnation)));
}

/// The shard without its forgotten replicas, if it has others and those are not a majority.
fn survivors_of(map: &ClusterMap, shard: &Shard) -> Option<Shard> {
    let mut replicas = shard.replicas.clone();
    replicas.retain(|replica| map.is_expected(replica.node));
    (!replicas.is_empty() && !map.may_have_quorum(shard)).then(|| Shard { replicas, ..shard.clone() })
}
