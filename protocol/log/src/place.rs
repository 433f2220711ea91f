//! Choosing a group, and the slots in it, for a new segment.
//!
//! A few groups are drawn at random. In each, members that are down or full are left out, and so are slow
//! ones while the stripe can do without them; the rest are ranked by how full, how late and how busy loading
//! they are. The widest stripe wins, and of those the cheapest. Chance is mixed in, so that writers do not all agree.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{GroupId, Instant, KIB, Layout, NodeId, PARITY_FRAGMENTS};
use larkfs_map::{ClusterMap, Group, Standing, View, full_width};
use larkfs_store::{Measure, Purpose, admits_upkeep, footprint, room_for_users};
use larkfs_stripe::BLOCK_BYTES;
use rand::Rng;

use crate::peers::{self, Peers};
use crate::space::Wait;
use crate::{Log, Rewrite};

/// A stripe is made narrower rather than have fragments shorter than this.
pub const FRAGMENT_BYTES_MIN: usize = 64 * KIB;
const GROUPS_COMPARED: usize = 4;
/// Groups looked at in search of one that allows a whole stripe.
const GROUPS_TRIED_MAX: usize = 48;
const NARROWEST: usize = 1 + PARITY_FRAGMENTS;
/// In doublings of the typical time of a put.
pub const LATENESS_MAX: f64 = 1.5;
const STRAGGLERS_MAX: u32 = 8;
/// Above this mean fill, no stripe is narrowed for want of room, and fills are kept fresh by asking.
const CROWDED_FILL: f64 = 0.8;
const FULL_NEWS_AGE_MAX: Duration = Duration::from_millis(200);
const CROWDED_NEWS_AGE_MAX: Duration = Duration::from_secs(2);
const CHANCE: f64 = 0.3;
/// A fragment kept by its writer takes no time on the wire, so it keeps one until it is this much fuller
/// than the mean, on the scale of [`Chooser::excess`].
const OWN_EXCESS_MAX: f64 = 1.0;
/// On the same scale. A fragment takes a loading node's link from its reads, and waits behind them. It is
/// less than the above, so that what others send to a writer instead leaves it room for its own.
const LOADING_COST: f64 = 0.8;
/// On the same scale, for a store that has yet to answer a put whose save has gone on without it. It may have died.
const STRAGGLING_COST: f64 = 2.0;
/// Disks that are emptier than this are no keener to be level.
const EMPTY_FILL: f64 = 0.05;
/// For each fragment, on the same scale. Strangers look cheap, as nothing is known against them.
const STAY_DISCOUNT: f64 = 1.0;
const OWN_GROUPS_DRAWN: usize = 3;

pub struct Placement {
    pub group: GroupId,
    pub group_version: u64,
    pub layout: Layout,
    pub purpose: Purpose,
    /// The node of each fragment.
    pub nodes: Vec<NodeId>,
    /// One of a group of three that is not expected to take its fragment, and will have to rebuild it.
    pub left_behind: Option<NodeId>,
    /// Those that the stripe could not go round, although they are down or slow.
    pub down: Vec<NodeId>,
    pub slow: Vec<NodeId>,
    /// The best of the group's other members, if that is fit to keep a fragment for one that is late.
    pub left_out: Option<NodeId>,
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
    all_remote: bool,
    cost: f64,
    placement: Placement,
}

impl Offer {
    fn rank(&self) -> (Fitness, std::cmp::Reverse<usize>, bool, f64) {
        (self.fitness, std::cmp::Reverse(self.placement.nodes.len()), self.all_remote, self.cost)
    }
}

struct Chooser<'a> {
    view: &'a View,
    map: &'a ClusterMap,
    own_groups: &'a [GroupId],
    stay: Option<GroupId>,
    peers: &'a Peers,
    now: Instant,
    bytes: usize,
    rewrite: Option<&'a Rewrite>,
    refunds: BTreeMap<NodeId, u64>,
    /// Those that have refused this very copy. They may still take another, for which they get more back.
    refusers: &'a [NodeId],
    fragments_wanted: usize,
    /// Any narrower, and it would take more of the disks than it may.
    fragments_min: usize,
    fragment_bytes: u64,
    mean_fill: f64,
    may_narrow: bool,
    /// Whether to go as narrow as it takes, rather than find no room.
    may_mirror: bool,
    /// Whether a stripe of any width may include one member that is down, and so borrow the room on its disk.
    may_count_on_absent: bool,
    urgency: f64,
    /// The members that were passed over for want of room.
    full: RefCell<Vec<NodeId>>,
}

/// The data fragments of a segment of `bytes` when nothing hinders it, and what each takes of its store.
fn cut(bytes: usize, full_width: usize) -> (usize, u64) {
    let width = (bytes / FRAGMENT_BYTES_MIN).min(full_width).max(1);
    (width, footprint(bytes.div_ceil(width * BLOCK_BYTES) as u32))
}

/// The disk space that a segment of `bytes` would take if it were saved with nothing to hinder it.
pub fn disk_bytes_for(bytes: usize, full_width: usize) -> u64 {
    let (width, fragment_bytes) = cut(bytes, full_width);
    (width + PARITY_FRAGMENTS) as u64 * fragment_bytes
}

impl Log {
    pub(crate) fn place(
        &self,
        bytes: usize,
        rewrite: Option<&Rewrite>,
        wait: Option<Wait>,
        refusers: &[NodeId],
    ) -> Result<Placement, Unplaced> {
        let disk_bytes_max = rewrite.map_or(u64::MAX, |it| it.disk_bytes_max);
        let (view, map) = (&self.0.view, self.0.view.map());
        let (width, fragment_bytes) = cut(bytes, full_width(&map));
        let width_min =
            (1..=width).find(|&it| disk_bytes_for(bytes, it) <= disk_bytes_max).ok_or(Unplaced::Full)?;
        let (now, mean_fill) = (view.host().now(), peers::fill(view.cluster_space()));
        // Narrow stripes take more space. The cleaner may use them, since it is what relieves the fullest disks.
        let may_narrow =
            mean_fill < CROWDED_FILL || rewrite.is_some() || wait.is_some_and(|it| it.may_narrow);
        let (placement, full) = {
            let mut peers = self.0.peers.borrow_mut();
            peers.of(view.me()).note_space(now, view.report().space);
            let own_groups = self.0.own_groups.of(view.me(), &map);
            let fragments_wanted = width + PARITY_FRAGMENTS;
            let full = RefCell::default();
            let mut chooser = Chooser {
                view,
                map: &map,
                own_groups: &own_groups,
                stay: self.0.stay.group_for(bytes),
                peers: &peers,
                now,
                bytes,
                rewrite,
                refunds: rewrite.map(|it| it.refunds(&map)).unwrap_or_default(),
                refusers,
                fragments_wanted,
                fragments_min: width_min + PARITY_FRAGMENTS,
                fragment_bytes,
                mean_fill,
                may_narrow,
                may_mirror: rewrite.is_some() || wait.is_some_and(|it| it.may_mirror),
                may_count_on_absent: rewrite.is_none() && self.is_nearly_full(),
                urgency: wait.map_or(0.0, Wait::urgency),
                full,
            };
            let mut placement = chooser.choose();
            if matches!(placement, Err(Unplaced::Full))
                && !chooser.may_count_on_absent
                && wait.is_some_and(Wait::is_long)
            {
                chooser.may_count_on_absent = true;
                placement = chooser.choose();
            }
            (placement, chooser.full.take())
        };
        if let Ok(Placement { group, .. }) = placement {
            self.0.stay.note_placed(group, bytes, view.report().space.capacity_bytes);
        }
        full.into_iter().for_each(|node| self.refresh_fill(node, FULL_NEWS_AGE_MAX));
        if let Some(group) = placement.as_ref().ok().and_then(|it| map.group(it.group))
            && mean_fill > CROWDED_FILL
        {
            group.nodes().for_each(|node| self.refresh_fill(node, CROWDED_NEWS_AGE_MAX));
        }
        placement
    }

    fn refresh_fill(&self, node: NodeId, age_max: Duration) {
        let (log, host) = (self.clone(), self.0.view.host());
        if self.0.peers.borrow_mut().of(node).should_ask(host.now(), age_max)
            && self.0.view.is_responsive(node)
        {
            host.spawn(async move {
                if let Ok(space) = log.0.view.rpc().call(node, &Measure, CROWDED_NEWS_AGE_MAX).await {
                    log.0.peers.borrow_mut().of(node).note_space(log.0.view.host().now(), space);
                }
            });
        }
    }
}

/// The groups that this node is in, as of a version of the map.
#[derive(Default)]
pub struct OwnGroups(RefCell<(u64, Rc<[GroupId]>)>);

impl OwnGroups {
    fn of(&self, me: NodeId, map: &ClusterMap) -> Rc<[GroupId]> {
        let mut known = self.0.borrow_mut();
        if known.0 != map.version {
            let own =
                (0..).zip(&map.groups).filter(|(_, group)| group.slots.iter().any(|slot| slot.node == me));
            *known = (map.version, own.map(|(index, _)| GroupId(index)).collect());
        }
        known.1.clone()
    }
}

impl Chooser<'_> {
    /// The last one, a few of the writer's own, then any, and at last the one that must have room for a copy.
    fn draw_groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        let draw = |count: usize, wanted: usize| {
            self.view
                .host()
                .random(|random| rand::seq::index::sample(random, count, count.min(wanted)))
                .into_iter()
        };
        let own_wanted = if self.prefers_own_disk() { OWN_GROUPS_DRAWN } else { 0 };
        let own = draw(self.own_groups.len(), own_wanted).map(|index| self.own_groups[index]);
        let any = draw(self.map.groups.len(), GROUPS_TRIED_MAX).map(|index| GroupId(index as u32));
        let victims = self.rewrite.and_then(|it| it.victims.first()).map(|victim| victim.group);
        self.stay
            .into_iter()
            .chain(own)
            .chain(any)
            .chain(victims)
            .filter_map(|id| Some((id, self.map.group(id)?)))
    }

    fn choose(&self) -> Result<Placement, Unplaced> {
        let (mut best, mut why_not, mut whole_offers) = (None::<Offer>, Unplaced::NoGroups, 0);
        for (id, group) in self.draw_groups() {
            match self.offer(id, group, self.fragment_bytes) {
                Ok(offer) => {
                    let is_whole = offer.placement.nodes.len() == self.fragments_wanted;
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

    /// Only members with room for `fragment_bytes` are considered.
    fn offer(&self, id: GroupId, group: &Group, fragment_bytes: u64) -> Result<Offer, Unplaced> {
        let mut ranked: Vec<(Fitness, f64, usize)> = (group.slots.iter().enumerate().take(Layout::SLOTS_MAX))
            .filter(|(_, member)| !member.is_vacant())
            .map(|(slot, member)| (self.fitness(member.node, fragment_bytes), self.cost(member.node), slot))
            .collect();
        ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let left_behind = self.left_behind(group, &ranked);
        if left_behind.is_some() {
            ranked[NARROWEST - 1].0 = Fitness::Down;
        }
        let count = |worst: Fitness| ranked.iter().filter(|member| member.0 <= worst).count();

        let absent = usize::from(self.may_count_on_absent && count(Fitness::Down) > count(Fitness::Slow));
        let takers = count(Fitness::Slow) + absent;
        let unhindered = self.fragments_wanted.min(takers + ranked.len() - count(Fitness::Down));
        let least = if self.may_narrow { unhindered * 3 / 4 } else { unhindered };
        let least = least.max(self.fragments_min);
        let is_any_full = count(Fitness::Down) < ranked.len();
        let needed = if self.may_mirror { self.fragments_min } else { least };
        if takers < needed && (is_any_full || self.fragments_min > NARROWEST) {
            return Err(Unplaced::Full);
        }
        // A user's narrowest stripe may always include a member that is down: it is saved without it.
        let may_lack = usize::from(self.rewrite.is_none() || left_behind.is_some());
        if count(Fitness::Slow) < NARROWEST - may_lack || ranked.len() < NARROWEST {
            return Err(Unplaced::TooManyDown);
        }
        let fewest = if absent > 0 { takers } else { takers.min(least) }.max(NARROWEST);
        let [without_slow, with_slow] =
            [count(Fitness::Good), takers].map(|count| count.max(fewest).min(self.fragments_wanted));
        let bytes_among = |count: usize| cut(self.bytes, count - PARITY_FRAGMENTS).1;
        let fits = |&count: &usize| {
            let has_room = |&(fitness, _, slot): &(Fitness, f64, usize)| {
                fitness == Fitness::Down || self.has_room(group.slots[slot].node, bytes_among(count))
            };
            bytes_among(count) <= fragment_bytes || ranked[..count].iter().all(has_room)
        };
        let Some(count) = [without_slow, with_slow].into_iter().find(fits) else {
            // Fewer fragments are longer, and so rule out more members.
            return self.offer(id, group, bytes_among(with_slow));
        };
        let left_out = ranked.get(count).filter(|it| it.0 == Fitness::Good).map(|it| group.slots[it.2].node);
        ranked.truncate(count);

        let slots = ranked.iter().fold(0, |slots, &(_, _, slot)| slots | 1 << slot);
        // The ring ends with parity, which reads seldom need. That goes to a member that is unfit, or else to
        // the writer, whose link is the busiest, or else to the worst.
        let &(fitness, _, worst_slot) = ranked.last().ok_or(Unplaced::TooManyDown)?;
        let own_slot =
            ranked.iter().map(|member| member.2).find(|&slot| group.slots[slot].node == self.view.me());
        let last =
            own_slot.filter(|_| fitness == Fitness::Good && ranked.len() > NARROWEST).unwrap_or(worst_slot);
        let first = ((last + 1) % Layout::SLOTS_MAX) as u8;
        let layout = Layout::new(slots, first).ok_or(Unplaced::TooManyDown)?;
        let nodes = layout.slots().map(|slot| group.slots[slot].node).collect();
        let purpose = self.rewrite.map_or(Purpose::User, Rewrite::purpose);
        let [down, slow] = [Fitness::Down, Fitness::Slow].map(|fitness| {
            ranked.iter().filter(|it| it.0 == fitness).map(|it| group.slots[it.2].node).collect()
        });
        let placement = Placement {
            group: id,
            group_version: group.version,
            layout,
            purpose,
            nodes,
            left_behind,
            down,
            slow,
            left_out,
        };
        let all_remote = own_slot.is_none() || !self.prefers_own_disk();
        let discount = if self.stay == Some(id) { STAY_DISCOUNT } else { 0.0 };
        Ok(Offer {
            fitness,
            all_remote,
            cost: ranked.iter().map(|member| member.1 - discount).sum(),
            placement,
        })
    }

    /// A group of three can leave nobody out. If something else has filled the disk of one, saves go on as if it
    /// were down. A disk that is full of our own data, or a second that others fill, means that the cluster is full.
    /// Those saves make garbage, so the cleaner must be able to do without the same member.
    fn left_behind(&self, group: &Group, ranked: &[(Fitness, f64, usize)]) -> Option<NodeId> {
        let &[(_, _, first), (Fitness::Good | Fitness::Slow, _, second), (fitness, _, third)] = ranked else {
            return None;
        };
        let space = |slot: usize| self.peers.get(group.slots[slot].node).space().unwrap_or_default();
        let node = group.slots[third].node;
        let is_out = match fitness {
            Fitness::Full => space(third).is_squeezed_beside([first, second].map(space)),
            // The council's word is needed, since only this node may be unable to reach it.
            Fitness::Down => {
                self.rewrite.is_some()
                    && (!self.map.is_up(node) || larkfs_base::planted("copies-leave-out-a-silent-node"))
            }
            Fitness::Good | Fitness::Slow => false,
        };
        (is_out && self.rewrite.is_none_or(|it| it.may_do_without(node, self.map))).then_some(node)
    }

    fn fitness(&self, node: NodeId, fragment_bytes: u64) -> Fitness {
        let peer = self.peers.get(node);
        let is_serving = self.map.members.get(&node).is_some_and(|it| it.standing == Standing::Serving);
        if !self.view.is_responsive(node) {
            Fitness::Down
        } else if !self.has_room(node, fragment_bytes) {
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

    fn has_room(&self, node: NodeId, bytes: u64) -> bool {
        let peer = self.peers.get(node);
        let has_room = match self.rewrite {
            Some(rewrite) => {
                let space =
                    peer.space().map(|it| if rewrite.may_take_margin { it.with_free_margin() } else { it });
                let refund_bytes = self.refunds.get(&node).copied().unwrap_or_default();
                !self.refusers.contains(&node)
                    && space.is_none_or(|space| admits_upkeep(space, bytes, refund_bytes))
            }
            None => {
                !peer.has_refused
                    && peer
                        .space()
                        .is_none_or(|space| bytes <= room_for_users(self.view, space, self.urgency))
            }
        };
        self.full.borrow_mut().extend((!has_room).then_some(node));
        has_room && self.rewrite.is_none_or(|it| it.avoid != Some(node))
    }

    /// How much fuller than the mean a node is. A difference counts for more the nearer the disks are to
    /// empty or to full.
    fn excess(&self, node: NodeId) -> f64 {
        let scale = self.mean_fill.max(EMPTY_FILL).min((0.98 - self.mean_fill) / 4.0).max(0.002);
        self.peers
            .get(node)
            .fill(self.now)
            .map_or(0.0, |fill| ((fill - self.mean_fill) / scale).clamp(-2.0, 4.0))
    }

    fn prefers_own_disk(&self) -> bool {
        self.excess(self.view.me()) < OWN_EXCESS_MAX
    }

    fn cost(&self, node: NodeId) -> f64 {
        let discount = if node == self.view.me() && self.prefers_own_disk() { OWN_EXCESS_MAX } else { 0.0 };
        let chance = self.view.host().random(|random| random.random_range(0.0..CHANCE));
        let peer = self.peers.get(node);
        let delay = peer.lateness(self.now) / 2.0 + peer.loading(self.now) * LOADING_COST;
        let straggling = if peer.stragglers > 0 { STRAGGLING_COST } else { 0.0 };
        self.excess(node) + delay + straggling + chance - discount
    }
}
