//! Stores take turns to stop.
//!
//! A turn is the council's word that the cluster can do without a node, beside all that are down or have turns already. It is
//! committed before it is given, so the next chair counts it too. A node that goes down in its turn is expected back soon:
//! nothing of it moves until it counts as lost. See journal/turns.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Instant, LeaseId, NodeId};
use larkfs_map::ClusterMap;

use super::Chair;
use crate::health::names;
use crate::ledger::{Dossier, Draft, Succession};
use crate::placement::margins::{Margin, obstacle};

/// A node that is still up after this long loses its turn, unless it is asked for again.
const TURN_TIME: Duration = Duration::from_secs(300);
/// Longer than the others take to report that a replica of a node that has come back stays behind.
const RETURN_TIME: Duration = Duration::from_secs(5);
/// A restart that takes longer has failed, and others may have the node's locks.
const RESTART_TIME_MAX: Duration = Duration::from_secs(10);

/// The chair's clocks. They start again with each chair, which can only make it wait longer.
#[derive(Default)]
pub struct Turns {
    /// Of the nodes that have their turns, and are still up.
    granted_at: BTreeMap<NodeId, Instant>,
    /// The version of the map at which a store last came back, and when this chair saw that.
    last_return: (u64, Instant),
    restarting_since: BTreeMap<LeaseId, Instant>,
}

impl Turns {
    /// Ends the turns that nobody has used.
    pub fn review(&mut self, draft: &mut Draft, now: Instant) {
        let map = draft.map();
        let last_return = map.stores().map(|(_, member)| member.returned_at()).max().unwrap_or(0);
        if last_return > self.last_return.0 {
            self.last_return = (last_return, now);
        }
        let holders =
            map.members.keys().filter(|&&node| map.holds_lease(node) && draft.dossier(node).has_turn);
        let since = |&node: &NodeId| (node, self.granted_at.get(&node).copied().unwrap_or(now));
        self.granted_at = holders.map(since).collect();
        for (node, _) in self.granted_at.extract_if(.., |_, &mut since| now - since >= TURN_TIME) {
            end_turn_if_up(draft, node);
        }
        self.end_failed_restarts(draft, now);
    }

    fn end_failed_restarts(&mut self, draft: &mut Draft, now: Instant) {
        let restarting = draft.map().members.iter().filter(|(_, member)| member.is_restarting);
        let leases = restarting.map(|(&node, member)| LeaseId { node, epoch: member.lease_epoch });
        let since = |lease| (lease, self.restarting_since.get(&lease).copied().unwrap_or(now));
        self.restarting_since = leases.map(since).collect();
        for (lease, _) in self.restarting_since.extract_if(.., |_, &mut at| now - at >= RESTART_TIME_MAX) {
            draft.edit_member(lease.node, |member| member.is_restarting = false);
        }
    }

    pub fn are_running(&self) -> bool {
        !self.granted_at.is_empty() || !self.restarting_since.is_empty()
    }
}

pub fn end_turn_if_up(draft: &mut Draft, node: NodeId) {
    if draft.map().holds_lease(node) && draft.dossier(node).has_turn {
        draft.set_dossier(node, Dossier { has_turn: false, ..draft.dossier(node) });
    }
}

impl Chair {
    /// Gives all of them their turns, or none, and then says what to wait for.
    pub(super) fn grant_turns(&self, draft: &mut Draft, nodes: &[NodeId]) -> Result<(), String> {
        let (turns, now) = (&mut *self.turns.borrow_mut(), self.local.host().now());
        turns.review(draft, now);
        let map = draft.map();
        if let Some(unknown) = nodes.iter().find(|node| !map.members.contains_key(node)) {
            return Err(format!("there is no node {unknown}"));
        }
        let leaving = BTreeSet::from_iter(nodes.iter().copied().filter(|&node| map.holds_lease(node)));
        if leaving.is_empty() {
            return Ok(());
        }
        let others = turns.granted_at.keys().copied().chain(self.silent_stores(map, now)).collect();
        if let Some(margin) = obstacle(map, &leaving, &others) {
            return Err(describe(map, &margin, &leaving, &others));
        }
        // The margins are those of the map, so all that it shows must be true of the disks.
        if now - turns.last_return.1 < RETURN_TIME {
            return Err("wait a few seconds, for a store that has just come back to catch up".into());
        }
        if *draft.succession() != Succession::Complete || !self.leader.is_settled() {
            return Err("wait for the council to finish changing its seats".into());
        }
        if let Some(work) = self.progress(draft).unfinished_work(map) {
            return Err(format!("wait for {work}"));
        }
        for node in leaving {
            turns.granted_at.insert(node, now);
            if !draft.dossier(node).has_turn {
                tracing::info!(%node, name = draft.map().members[&node].name, "a node has its turn to stop");
                draft.set_dossier(node, Dossier { has_turn: true, ..draft.dossier(node) });
            }
        }
        Ok(())
    }
}

fn describe(
    map: &ClusterMap,
    margin: &Margin,
    leaving: &BTreeSet<NodeId>,
    others: &BTreeSet<NodeId>,
) -> String {
    let among = |those: &BTreeSet<NodeId>| {
        Vec::from_iter(margin.present.iter().copied().filter(|it| those.contains(it)))
    };
    let about_to_go = among(&(others - leaving));
    let mut advice = Vec::new();
    if !margin.absent.is_empty() {
        advice.push(format!("wait for these to come back or be replaced: {}", names(map, &margin.absent)));
    }
    if !about_to_go.is_empty() {
        advice.push(format!(
            "wait for these, which are about to stop, to come back: {}",
            names(map, &about_to_go)
        ));
    }
    if advice.is_empty() {
        advice.push("stop fewer at once, as `larkfs waves` shows, or all with `larkfs stop --all`".into());
    }
    format!("{} cannot do without {}; {}", margin.duty, names(map, &among(leaving)), advice.join("; "))
}
