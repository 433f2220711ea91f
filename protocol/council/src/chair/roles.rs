//! Giving machines the standing that their roles ask for, and pointing out those that have the wrong role.
//!
//! To placement, a cache is a node that is drained. See journal/roles.md.

use std::collections::BTreeSet;

use larkfs_base::{NodeId, Timestamp};
use larkfs_map::{LeaseState, Member, Role, Standing};
use serde::{Deserialize, Serialize};

use crate::health::names;
use crate::ledger::{Dossier, Draft};
use crate::placement::{stores_needed_beside, without_duties};

/// A store is often off if it has been away for longer than `lost_after` so many times in so many days.
const OFTEN_TIMES: usize = 3;
const OFTEN_DAYS: u64 = 30;

/// The last times that a store was away for longer than it is waited for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongAbsences {
    /// By the chair's wall clock, the latest first.
    seconds: [Option<i64>; OFTEN_TIMES],
    /// Of the lease that the latest followed.
    lease_epoch: u64,
}

impl LongAbsences {
    fn are_frequent(self, now: Timestamp) -> bool {
        let [.., earliest] = self.seconds;
        earliest.is_some_and(|at| now.seconds.abs_diff(at) < OFTEN_DAYS * 24 * 3600)
    }
}

fn waits_to_be_cache(member: &Member) -> bool {
    member.role == Role::Cache && matches!(member.standing, Standing::Joining | Standing::Serving)
}

/// Drains the stores that have come back as caches, as far as the others can take over.
pub fn follow_roles(draft: &mut Draft) {
    let waiting = draft.map().members.iter().filter(|(_, member)| waits_to_be_cache(member));
    let waiting = BTreeSet::from_iter(waiting.map(|(&node, _)| node));
    let idle = without_duties(draft.map(), waiting.clone());
    for node in waiting {
        if idle.contains(&node) || stores_needed_beside(draft.map(), node).is_none() {
            tracing::info!(%node, name = draft.map().members[&node].name, "a store is becoming a cache");
            draft.edit_member(node, |member| member.standing = Standing::Draining);
        }
    }
}

/// Counts each absence once, however long it lasts.
pub fn note_long_absences(draft: &mut Draft, overdue: &BTreeSet<NodeId>, now: Timestamp) {
    for &node in overdue {
        let Member { lease_epoch, lease_state, .. } = draft.map().members[&node];
        let mut long_absences = draft.dossier(node).long_absences;
        if lease_state == LeaseState::Ended && long_absences.lease_epoch != lease_epoch {
            long_absences.seconds.rotate_right(1);
            (long_absences.seconds[0], long_absences.lease_epoch) = (Some(now.seconds), lease_epoch);
            draft.set_dossier(node, Dossier { long_absences, ..draft.dossier(node) });
        }
    }
}

/// For status, under any verdict.
pub fn advice(draft: &Draft, now: Timestamp) -> Vec<String> {
    let map = draft.map();
    let those = |is: &dyn Fn(NodeId, &Member) -> bool| {
        Vec::from_iter(map.stores().filter(|&(node, member)| is(node, member)).map(|(node, _)| node))
    };
    let often_off = those(&|node, member| {
        let has_duties = member.standing != Standing::Draining && !member.is_forgotten;
        member.role == Role::Store && has_duties && draft.dossier(node).long_absences.are_frequent(now)
    });
    let mut advice = Vec::new();
    if !often_off.is_empty() {
        advice.push(format!(
            "these stores have been off {OFTEN_TIMES} times or more in {OFTEN_DAYS} days, so leave them on or give them \
             `--role cache`: {}",
            names(map, &often_off)
        ));
    }
    let waiting = those(&|_, member| waits_to_be_cache(member));
    if let Some(needed) = waiting.iter().filter_map(|&node| stores_needed_beside(map, node)).max() {
        advice.push(format!(
            "these have `--role cache`, but must stay on as stores until there are {needed} others: {}",
            names(map, &waiting)
        ));
    }
    advice
}
