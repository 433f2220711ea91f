//! Placing stripe groups: adding them, widening them, and giving their slots to other nodes.
//!
//! A slot that changes hands names its previous node until it has been filled. A move that is not forced
//! starts only in a group that is whole, so such moves never cost redundancy.
//!
//! The council evens out slots, and nodes even out bytes, by rewriting segments. Every move that is not forced
//! goes to a node with fewer slots for its size, so moves cannot undo each other.

use larkfs_base::{GroupId, Layout, NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, Edit, Group, Member, Slot, Standing};

use super::spread::Spread;
use super::{Absences, NODES_MIN, Scope, Workers, standing, working_count, zones};

const SLOTS_PER_NODE: usize = 16;
/// Slots beyond a full stripe, which let a writer leave out members that are down, slow or full.
const SPARE_SLOTS: usize = 2;
/// Keeps one commit of the council small.
const ADDED_GROUPS_MAX: usize = 512;

pub fn involves(group: &Group, node: NodeId) -> bool {
    group.slots.iter().any(|slot| slot.node == node || slot.previous == Some(node))
}

pub fn is_readable(map: &ClusterMap, group: &Group) -> bool {
    map.missing_slots(group) <= PARITY_FRAGMENTS
}

/// One node stays out of each group where there are more than three, or a lost slot would have no heir.
pub(super) fn width(map: &ClusterMap, nodes: usize) -> usize {
    let full = usize::from(map.data_fragments_max) + PARITY_FRAGMENTS + SPARE_SLOTS;
    nodes.saturating_sub(1).clamp(NODES_MIN, full.min(Layout::SLOTS_MAX))
}

fn capacity(member: &Member) -> u64 {
    member.capacity_bytes
}

/// Where the cluster `holds_data`, new nodes take their share of the old slots before any slot is added.
/// Otherwise they get the new slots, and little has to move.
pub fn plan(map: &ClusterMap, absences: &Absences, scope: Scope, holds_data: bool) -> Vec<Edit> {
    let nodes = working_count(map);
    let width = width(map, nodes);
    let widest = map.groups.iter().map(|group| group.slots.len()).fold(width, usize::max);
    let count = (nodes * SLOTS_PER_NODE).div_ceil(widest).max(map.groups.len());
    let mut groups = map.groups.clone();
    let taken = groups.iter().flat_map(|group| &group.slots).map(|slot| slot.node);
    let mut spread = Spread::new(map, capacity, (count * width).max(taken.clone().count()), taken);

    let workers = Workers::of(map);
    let is_at_rest =
        |group: &Group| group.slots.iter().all(|it| it.previous.is_none() && workers.has(it.node));
    for group in groups.iter_mut().filter(|group| !is_at_rest(group)) {
        mend(map, absences, &mut spread, group);
    }
    absences.overfull.iter().for_each(|&node| unburden(map, absences, &mut spread, &mut groups, node));
    let is_grown = groups.len() == count && groups.iter().all(|group| group.slots.len() >= width);
    if scope >= Scope::Balance && (holds_data || is_grown) {
        let are_zones_even = zones::are_even(map);
        for group in &mut groups {
            // Zones come before room, which repair can make.
            let barred = if are_zones_even && zones::is_crowded(map, group.nodes()) {
                &[][..]
            } else {
                &absences.full
            };
            match is_at_rest(group) {
                true => balance(&mut spread, group, barred),
                false => drain(map, absences, &mut spread, group, barred),
            }
        }
    }
    let is_moving = groups.iter().flat_map(|group| &group.slots).any(|slot| slot.previous.is_some());
    if scope >= Scope::Grow && spread.open_count() >= NODES_MIN && !(holds_data && is_moving) {
        let narrow =
            groups.iter_mut().filter(|group| group.slots.len() < width && map.missing_slots(group) == 0);
        narrow.for_each(|group| widen(&mut spread, group, width));
        for _ in groups.len()..count.min(groups.len() + ADDED_GROUPS_MAX) {
            let mut group =
                Group { version: 0, slots: Vec::new(), suspected_at: 0, former_holders: Vec::new() };
            widen(&mut spread, &mut group, width);
            groups.push(group);
        }
    }

    let changed = (0..=u32::MAX).map(GroupId).zip(groups).filter(|(id, group)| map.group(*id) != Some(group));
    let edit = |(id, mut group): (GroupId, Group)| {
        let old_holders =
            map.group(id).into_iter().flat_map(|old| &old.slots).flat_map(|slot| slot.holders());
        old_holders.for_each(|node| group.note_former_holder(map, node));
        Edit::Group(id, Group { version: group.version + 1, ..group })
    };
    changed.map(edit).collect()
}

/// Replaces lost members, and one that is merely away if the group has no parity to spare.
fn mend(map: &ClusterMap, absences: &Absences, spread: &mut Spread, group: &mut Group) {
    let missing = map.missing_slots(group);
    for place in 0..group.slots.len() {
        if standing(map, group.slots[place].node) == Standing::Lost {
            hand_on(map, absences, spread, group, place);
            vacate(map, group, place);
        }
    }
    let is_being_rebuilt = group.slots.iter().any(|slot| slot.previous.is_some_and(|from| !map.is_up(from)));
    let is_replaceable = |node| absences.noticed.contains(&node) && !absences.irreplaceable.contains(&node);
    let absent = group.slots.iter().position(|slot| slot.previous.is_none() && is_replaceable(slot.node));
    if let Some(place) = absent.filter(|_| missing == PARITY_FRAGMENTS && !is_being_rebuilt) {
        hand_on(map, absences, spread, group, place);
    }
}

/// Narrows the group, if the slot is still a lost node's and there is no heir to wait for.
fn vacate(map: &ClusterMap, group: &mut Group, place: usize) {
    let (slot, is_lost) = (group.slots[place], |node| standing(map, node) == Standing::Lost);
    let could_inherit = |&node: &NodeId| match standing(map, node) {
        Standing::Serving => !involves(group, node),
        Standing::Joining => map.is_up(node),
        Standing::Draining | Standing::Lost => false,
    };
    if !slot.is_vacant()
        && is_lost(slot.node)
        && is_readable(map, group)
        && group.nodes().filter(|&node| !is_lost(node)).count() >= NODES_MIN
        && !map.members.keys().any(could_inherit)
    {
        group.slots[place] = Slot { node: Slot::NOBODY, previous: slot.previous.or(Some(slot.node)) };
    }
}

/// Evens out slots for a node that is stuck for want of room, which may be because no group leaves it out.
/// Unlike [`balance`], it also moves slots that are not yet filled, and also to nodes that are full.
///
/// If that would even nothing out, such a slot still goes back to the node that it came from, which has all that it had then.
fn unburden(map: &ClusterMap, absences: &Absences, spread: &mut Spread, groups: &mut [Group], node: NodeId) {
    let can_take_back = |from| {
        map.is_up(from) && standing(map, from) == Standing::Serving && !absences.overfull.contains(&from)
    };
    // A move to another zone may have been for the sake of the zones, and would be made again.
    let zone = |node: NodeId| map.members.get(&node).map(|member| &member.zone);
    let is_in_zone_of_heir = |from| zone(from) == zone(node);
    let mut is_giving = groups.iter().flat_map(|group| &group.slots).any(|slot| slot.previous == Some(node));
    for group in groups {
        let Some(place) = group.slot_of(node) else { continue };
        let previous = group.slots[place].previous;
        // A slot that moves takes room on both its nodes, so filled ones go one at a time.
        if previous.is_none() && (is_giving || !is_whole(map, group)) {
            continue;
        }
        if let Some(from) = previous.filter(|&from| spread.shift(node, from)) {
            group.slots[place] = Slot { node: from, previous: Some(node) };
        } else if let Some(heir) = spread.next_for(&holders(group), &previous_holders(group))
            && spread.shift(node, heir)
        {
            group.slots[place] = Slot { node: heir, previous: previous.or(Some(node)) };
            is_giving |= previous.is_none();
        } else if let Some(from) = previous.filter(|&from| can_take_back(from) && is_in_zone_of_heir(from)) {
            spread.remove(node);
            spread.add(from);
            group.slots[place] = Slot { node: from, previous: Some(node) };
        }
    }
}

fn is_whole(map: &ClusterMap, group: &Group) -> bool {
    group.slots.iter().all(|slot| slot.previous.is_none() && map.is_up(slot.node))
}

fn widen(spread: &mut Spread, group: &mut Group, width: usize) {
    while group.slots.len() < width
        && let Some(node) = spread.take(&holders(group), &previous_holders(group))
    {
        group.slots.push(Slot { node, previous: None });
    }
}

fn drain(map: &ClusterMap, absences: &Absences, spread: &mut Spread, group: &mut Group, barred: &[NodeId]) {
    if !is_whole(map, group) {
        return;
    }
    match group.slots.iter().position(|slot| standing(map, slot.node) == Standing::Draining) {
        Some(place) => hand_on(map, absences, spread, group, place),
        None => balance(spread, group, barred),
    }
}

/// For a group that is whole.
fn balance(spread: &mut Spread, group: &mut Group, barred: &[NodeId]) {
    if let Some((place, node)) = spread.improve(&holders(group), barred, |_| false, 0) {
        group.slots[place] = Slot { node, previous: Some(group.slots[place].node) };
    }
}

fn hand_on(map: &ClusterMap, absences: &Absences, spread: &mut Spread, group: &mut Group, place: usize) {
    let slot = group.slots[place];
    // An heir that is lost before it was filled leaves the slot to the node that still has most of it.
    if let Some(node) =
        slot.previous.filter(|&from| map.is_up(from) && standing(map, from) == Standing::Serving)
    {
        spread.remove(slot.node);
        spread.add(node);
        group.slots[place] = Slot { node, previous: Some(slot.node) };
        return;
    }
    let mut others = holders(group);
    others.remove(place);
    let barred = [previous_holders(group), vec![slot.node]].concat();
    let with_room = spread.take(&others, &[&barred[..], &absences.full].concat());
    if let Some(node) = with_room.or_else(|| spread.take(&others, &barred)) {
        spread.remove(slot.node);
        group.slots[place] = Slot { node, previous: slot.previous.or(Some(slot.node)) };
    }
}

fn holders(group: &Group) -> Vec<NodeId> {
    group.slots.iter().map(|slot| slot.node).collect()
}

fn previous_holders(group: &Group) -> Vec<NodeId> {
    group.slots.iter().filter_map(|slot| slot.previous).collect()
}
