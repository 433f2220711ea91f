//! Choosing a group, and the slots in it, for a new segment.
//!
//! A few groups are drawn at random. In each, members that are down or full are left out, and so are slow
//! ones while the stripe can do without them; the rest are ranked by how full and how late they are. The
//! widest stripe wins, and of those the cheapest. Chance is mixed in, so that writers do not all agree.

use larkfs_base::{GroupId, Instant, KIB, Layout, NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, Group, Standing, View};
use larkfs_store::Purpose;
use rand::Rng;

use crate::peers::{self, Peers};

/// A stripe is made narrower rather than have fragments shorter than this.
const FRAGMENT_BYTES_MIN: usize = 64 * KIB;
const GROUPS_COMPARED: usize = 4;
/// Groups looked at in search of one that allows a whole stripe.
const GROUPS_TRIED_MAX: usize = 48;
const NARROWEST: usize = 1 + PARITY_FRAGMENTS;
/// In doublings of the typical time of a put.
const LATENESS_MAX: f64 = 1.5;
const STRAGGLERS_MAX: u32 = 8;
const CHANCE: f64 = 0.3;
/// A fragment kept by its writer takes no time on the wire.
const OWN_DISK_DISCOUNT: f64 = 0.4;

pub struct Placement {
    pub group: GroupId,
    pub group_version: u64,
    pub layout: Layout,
    pub purpose: Purpose,
    /// The node of each fragment.
    pub nodes: Vec<NodeId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unplaced {
    NoGroups,
    TooManyDown,
    Full,
}

/// Best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fitness {
    Good,
    Slow,
    Down,
    Full,
}

struct Offer {
    /// Of the worst member in it.
    fitness: Fitness,
    cost: f64,
    placement: Placement,
}

impl Offer {
    fn rank(&self) -> (Fitness, std::cmp::Reverse<usize>, f64) {
        (self.fitness, std::cmp::Reverse(self.placement.nodes.len()), self.cost)
    }
}

struct Chooser<'a> {
    view: &'a View,
    map: &'a ClusterMap,
    peers: &'a Peers,
    now: Instant,
    purpose: Purpose,
    fragments_wanted: usize,
    mean_fill: f64,
}

pub fn choose(view: &View, peers: &mut Peers, bytes: usize, purpose: Purpose) -> Result<Placement, Unplaced> {
    let (map, host) = (view.map(), view.host());
    let width = (bytes / FRAGMENT_BYTES_MIN).min(usize::from(map.data_fragments_max)).max(1);
    peers.of(view.me()).note_space(host.now(), view.report().space);
    let chooser = Chooser {
        view,
        map: &map,
        peers,
        now: host.now(),
        purpose,
        fragments_wanted: width + PARITY_FRAGMENTS,
        mean_fill: peers::fill(view.cluster_space()),
    };

    let (mut best, mut why_not, mut whole_offers) = (None::<Offer>, Unplaced::NoGroups, 0);
    for (id, group) in draw_groups(view, &map) {
        match chooser.offer(id, group) {
            Ok(offer) => {
                let is_whole = offer.placement.nodes.len() == chooser.fragments_wanted.min(group.slots.len());
                whole_offers += usize::from(is_whole && offer.fitness == Fitness::Good);
                best = best.filter(|best| best.rank() <= offer.rank()).or(Some(offer));
            }
            Err(reason) => why_not = why_not.max(reason),
        }
        if whole_offers == GROUPS_COMPARED {
            break;
        }
    }
    best.map(|offer| offer.placement).ok_or(why_not)
}

fn draw_groups<'a>(view: &View, map: &'a ClusterMap) -> impl Iterator<Item = (GroupId, &'a Group)> + use<'a> {
    let count = map.groups.len();
    let drawn =
        view.host().random(|random| rand::seq::index::sample(random, count, count.min(GROUPS_TRIED_MAX)));
    drawn.into_iter().map(|index| (GroupId(index as u32), &map.groups[index]))
}

impl Chooser<'_> {
    fn offer(&self, id: GroupId, group: &Group) -> Result<Offer, Unplaced> {
        let mut ranked: Vec<(Fitness, f64, usize)> = (group.slots.iter().enumerate().take(Layout::SLOTS_MAX))
            .map(|(slot, member)| (self.fitness(member.node), self.cost(member.node), slot))
            .collect();
        ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let count = |worst: Fitness| ranked.iter().filter(|member| member.0 <= worst).count();

        // Narrow stripes take more space, so a nearly full cluster must not resort to them.
        let unhindered =
            self.fragments_wanted.min(count(Fitness::Slow) + ranked.len() - count(Fitness::Down));
        if count(Fitness::Down) < ranked.len() && count(Fitness::Slow) < (unhindered * 3 / 4).max(NARROWEST) {
            return Err(Unplaced::Full);
        }
        // Only the narrowest stripe may include a member that is down: it is saved without it.
        if count(Fitness::Slow) < NARROWEST - 1 || ranked.len() < NARROWEST {
            return Err(Unplaced::TooManyDown);
        }
        let fewest = count(Fitness::Slow).min(unhindered * 3 / 4).max(NARROWEST);
        ranked.truncate(count(Fitness::Good).max(fewest).min(self.fragments_wanted));

        let slots = ranked.iter().fold(0, |slots, &(_, _, slot)| slots | 1 << slot);
        // The ring ends at the worst member, which so gets parity: reads seldom need that.
        let &(fitness, _, worst_slot) = ranked.last().ok_or(Unplaced::TooManyDown)?;
        let first = ((worst_slot + 1) % Layout::SLOTS_MAX) as u8;
        let layout = Layout::new(slots, first).ok_or(Unplaced::TooManyDown)?;
        let nodes = layout.slots().map(|slot| group.slots[slot].node).collect();
        let placement =
            Placement { group: id, group_version: group.version, layout, purpose: self.purpose, nodes };
        Ok(Offer { fitness, cost: ranked.iter().map(|member| member.1).sum(), placement })
    }

    fn fitness(&self, node: NodeId) -> Fitness {
        let peer = self.peers.get(node);
        let is_serving = self.map.members.get(&node).is_some_and(|it| it.standing == Standing::Serving);
        if !self.view.is_responsive(node) {
            Fitness::Down
        } else if peer.is_full(self.now, self.purpose) {
            Fitness::Full
        } else if !is_serving
            || peer.is_shunned(self.now)
            || peer.lateness(self.now) > LATENESS_MAX
            || peer.stragglers > STRAGGLERS_MAX
        {
            Fitness::Slow
        } else {
            Fitness::Good
        }
    }

    fn cost(&self, node: NodeId) -> f64 {
        let peer = self.peers.get(node);
        // A difference in fill counts for more the nearer the disks are to empty or to full.
        let scale = self.mean_fill.min((0.96 - self.mean_fill) / 4.0).max(0.002);
        let excess =
            peer.fill(self.now).map_or(0.0, |fill| ((fill - self.mean_fill) / scale).clamp(-2.0, 4.0));
        let discount = if node == self.view.me() { OWN_DISK_DISCOUNT } else { 0.0 };
        let chance = self.view.host().random(|random| random.random_range(0.0..CHANCE));
        excess + peer.lateness(self.now) / 2.0 + chance - discount
    }
}
