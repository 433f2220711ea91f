//! Stores take turns to stop.
//!
//! A turn is the council's word that the cluster can do without a node, beside all that are down or have turns already. It is
//! committed before it is given, so the next chair counts it too. A node that goes down in its turn is expected back soon:
//! nothing of it moves until it counts as lost. Placement puts off whatever would break that word.
//! See journal/turns.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Instant, LeaseId, NodeId};
use larkfs_map::{ClusterMap, LeaseState, Standing};

use super::Chair;
use crate::health::names;
use crate::ledger::{Dossier, Draft, Succession};
use crate::placement::margins::{Margin, obstacle};
use crate::placement::without_duties;

/// A node that is still up after this long loses its turn, unless it is asked for again.
const TURN_TIME: Duration = Duration::from_secs(300);
/// Longer than the others take to report that a replica of a node that has come back stays behind.
const RETURN_TIME: Duration = Duration::from_secs(5);
/// A restart of which nothing is heard for longer has failed, and others may have the node's locks.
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
            end_unused_turn(draft, node);
        }
        self.end_failed_restarts(draft, now);
    }

    fn grant(&mut self, draft: &mut Draft, node: NodeId, now: Instant) {
        self.granted_at.insert(node, now);
        if !draft.dossier(node).has_turn {
            tracing::info!(%node, name = draft.map().members[&node].name, "a node has its turn to stop");
            draft.set_dossier(node, Dossier { has_turn: true, ..draft.dossier(node) });
        }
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

    /// The node is still at work on its restart.
    pub fn renew_restart(&mut self, lease: LeaseId) {
        self.restarting_since.remove(&lease);
    }

    pub fn are_running(&self) -> bool {
        !self.granted_at.is_empty() || !self.restarting_since.is_empty()
    }
}

/// The nodes that are about to stop in their turns, or have done so and are expected back.
pub fn holders(draft: &Draft) -> BTreeSet<NodeId> {
    let expected = draft.map().members.iter().filter(|(_, member)| member.standing != Standing::Lost);
    expected.map(|(&node, _)| node).filter(|&node| draft.dossier(node).has_turn).collect()
}

/// A node that has not given its lease back may only be paused or cut off.
fn may_be_running(draft: &Draft, node: NodeId) -> bool {
    draft.map().holds_lease(node) || draft.dossier(node).is_running
}

pub fn end_unused_turn(draft: &mut Draft, node: NodeId) {
    if may_be_running(draft, node) && draft.dossier(node).has_turn {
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
        let leaving = BTreeSet::from_iter(nodes.iter().copied().filter(|&node| may_be_running(draft, node)));
        if leaving.is_empty() {
            return Ok(());
        }
        let others = turns
            .granted_at
            .keys()
            .copied()
            .filter(|_| !larkfs_base::planted("turns-ignore-one-another"))
            .chain(self.silent_stores(map, now))
            .collect();
        let mut awake = map.clone();
        for &node in &leaving {
            awake.members.entry(node).and_modify(|member| member.lease_state = LeaseState::Live);
        }
        if let Some(margin) = obstacle(&awake, &leaving, &others) {
            return Err(describe(map, &margin, &leaving, &others));
        }
        if leaving.iter().any(|&node| map.holds_lease(node)) {
            self.check_map_is_true(draft, now - turns.last_return.1)?;
        }
        leaving.into_iter().for_each(|node| turns.grant(draft, node, now));
        Ok(())
    }

    /// Nothing depends on these nodes. Their turns keep it so, if a drain is cancelled.
    pub(super) fn grant_idle_turns(&self, draft: &mut Draft, nodes: &[NodeId]) -> Result<(), String> {
        let mut leaving = BTreeSet::from_iter(nodes.iter().copied());
        leaving.retain(|&node| may_be_running(draft, node));
        if without_duties(draft.map(), leaving.clone()) != leaving {
            return self.grant_turns(draft, nodes);
        }
        let (turns, now) = (&mut *self.turns.borrow_mut(), self.local.host().now());
        leaving.into_iter().for_each(|node| turns.grant(draft, node, now));
        Ok(())
    }

    /// The margins are those of the map, so all that it shows must be true of the disks.
    fn check_map_is_true(&self, draft: &Draft, since_last_return: Duration) -> Result<(), String> {
        if since_last_return < RETURN_TIME {
            return Err("wait a few seconds, for a store that has just come back to catch up".into());
        }
        if *draft.succession() != Succession::Complete || !self.leader.is_settled() {
            return Err("wait for the council to finish changing its seats".into());
        }
        if let Some(work) = self.progress(draft).unfinished_work(draft.map()) {
            return Err(format!("wait for {work}"));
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
