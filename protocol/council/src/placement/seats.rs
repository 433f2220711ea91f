//! Choosing the council's seats: five nodes that are up, in as many zones as there are.

use std::cmp::Reverse;

use larkfs_base::{NodeId, ReplicaId};
use larkfs_map::{ClusterMap, Member, Standing};

use super::{Absences, NODES_MIN, replica_of, standing, voter_count, working_count};
use crate::lease::majority_of;

/// Those who stay keep their order, so that the chair stays where it is.
pub fn choose(map: &ClusterMap, absences: &Absences) -> Vec<ReplicaId> {
    let mut seats: Vec<NodeId> = map.council.seats.iter().map(|seat| seat.node).collect();
    let is_bare_majority = seats.iter().filter(|&&seat| map.is_up(seat)).count() <= majority_of(seats.len());
    for seat in seats.clone() {
        let has_left = standing(map, seat) != Standing::Serving;
        if has_left
            || absences.prolonged.contains(&seat)
            || is_bare_majority && absences.noticed.contains(&seat)
        {
            let others: Vec<NodeId> = seats.iter().copied().filter(|&other| other != seat).collect();
            match candidate(map, &others, seat) {
                Some(heir) => seats = [&others[..], &[heir]].concat(),
                None if has_left && others.len() >= NODES_MIN => seats = others,
                None => {}
            }
        }
    }
    let mut grown = seats.clone();
    while grown.len() < voter_count(working_count(map))
        && let Some(node) = candidate(map, &grown, NodeId::default())
    {
        grown.push(node);
    }
    // Two seats would be twice as likely to stop as one.
    if grown.len() >= NODES_MIN {
        seats = grown;
    }
    if seats.iter().eq(map.council.seats.iter().map(|seat| &seat.node))
        && seats.iter().all(|&seat| map.is_up(seat))
    {
        spread_zones(map, &mut seats);
    }
    seats.into_iter().map(|seat| replica_of(map, seat)).collect()
}

/// Moves at most two seats, so that a majority of five stays.
fn spread_zones(map: &ClusterMap, seats: &mut [NodeId]) {
    let mut moves_left = (seats.len() - 1) / 2;
    for place in (1..seats.len()).rev() {
        let others = [&seats[..place], &seats[place + 1..]].concat();
        let better = candidate(map, &others, seats[place]).filter(|&node| {
            moves_left > 0 && crowding(map, &others, node) < crowding(map, &others, seats[place])
        });
        if let Some(node) = better {
            seats[place] = node;
            moves_left -= 1;
        }
    }
}

/// The best node for a seat beside `others`: first by its zone, and then by when it was started.
///
/// Machines that were started together are likely to be rebooted together, so the seats keep their distance in the
/// order of starts. Among nodes that do, the latest to start is best, since a rolling reboot has already passed it.
fn candidate(map: &ClusterMap, others: &[NodeId], leaving: NodeId) -> Option<NodeId> {
    let mut by_start: Vec<NodeId> = map.members.keys().copied().filter(|&node| map.is_up(node)).collect();
    by_start.sort_by_key(|node| map.members[node].lease_epoch);
    let ranked = || by_start.iter().copied().enumerate();
    let seated: Vec<usize> =
        ranked().filter(|(_, node)| others.contains(node)).map(|(rank, _)| rank).collect();
    let far_enough = by_start.len() / (2 * (others.len() + 1));
    let distance = |rank: usize| seated.iter().map(|seat| seat.abs_diff(rank)).fold(far_enough, usize::min);
    let is_free =
        |node| node != leaving && !others.contains(&node) && standing(map, node) == Standing::Serving;
    let free = ranked().filter(|&(_, node)| is_free(node));
    // A machine that has come up with another disk may go back to its old one.
    let changed: Vec<_> = map.members.values().filter(|it| it.is_forgotten).map(Member::machine).collect();
    let is_settled = |node| !changed.contains(&map.members[&node].machine());
    let merit = |&(rank, node): &(usize, NodeId)| {
        (Reverse(crowding(map, others, node)), is_settled(node), distance(rank), rank)
    };
    free.max_by_key(merit).map(|(_, node)| node)
}

fn crowding(map: &ClusterMap, others: &[NodeId], node: NodeId) -> usize {
    let zone = |node| map.members.get(&node).and_then(|member| member.zone.as_ref());
    zone(node).map_or(0, |own| others.iter().filter(|&&other| zone(other) == Some(own)).count())
}
