//! One verdict on the cluster, and the reasons for it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use larkfs_base::codec::Since;
use larkfs_base::{Ino, NodeId, ShardId};
use larkfs_map::{ClusterMap, Readability, Space, Standing, Standstill, Verification};
use serde::{Deserialize, Serialize};

use crate::calls::Filed;
use crate::chair::reported_verification;
use crate::placement::{NODES_MIN, missed, voter_count, working_count, zones};

const NODES_NAMED_MAX: usize = 10;
const STANDSTILLS_NAMED_MAX: usize = 5;

/// From best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// Writable, fully redundant, and nothing is being moved.
    Ok,
    /// Writable and fully redundant, while duties move to even out the load.
    Settling,
    /// Everything works, but with less redundancy than it should have.
    Degraded,
    /// Out of space: reads and deletes work.
    Full,
    /// Waiting for its first three nodes.
    Forming,
    /// So many nodes are down that some files must wait for them.
    Unavailable,
    /// Some saved data is gone, unless a disk that nobody waits for comes back. It takes an operator to accept that.
    Lost,
    /// This node cannot reach the council.
    Isolated,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub verdict: Verdict,
    /// What is wrong and what is being done about it, for an operator to read.
    pub concerns: Vec<String>,
    /// False if a node or a fragment is missing, also where something worse decides the verdict.
    pub is_redundant: bool,
    /// False while the managers are finding out whether data was lost.
    pub is_verified: bool,
    /// On how many machines a call has stood still. No verdict says that, since they all speak of the data.
    #[serde(with = "Since::<9>")]
    pub nodes_standing_still: u32,
}

/// What the nodes' reports say of the work that the map has given them.
pub struct Progress {
    fragments_missing: u64,
    nodes_without_room: Vec<NodeId>,
    is_any_repair_stuck: bool,
    /// Those that are up and have slots, but whose stores do not answer yet.
    nodes_opening: Vec<NodeId>,
    /// Those that are up, but have a replica that has not caught up.
    pub nodes_lagging: BTreeSet<NodeId>,
    /// Between nodes that are up. The lower id comes first.
    bad_paths: BTreeSet<(NodeId, NodeId)>,
    shards_without_room: u32,
    spoilt_shards: Vec<ShardId>,
    /// Of all nodes: what users may fill, and what is used by anything but garbage.
    usable_bytes: u64,
    live_bytes: u64,
    /// Those whose disks are full short of their capacity.
    nodes_squeezed: Vec<NodeId>,
    nodes_with_missing_shards: Vec<NodeId>,
    nodes_with_other_history: Vec<NodeId>,
    /// For each file, the longest wait in seconds, and the nodes whose oldest call is on it.
    standstills: BTreeMap<Option<Ino>, (u64, Vec<NodeId>)>,
    /// By the latest reports, however old their maps.
    pub shards_unmanaged: usize,
    pub are_shards_managed: bool,
    /// Every shard has a manager, and the voters that the map names.
    pub are_shards_settled: bool,
    are_managers_in_place: bool,
    is_planned: bool,
    pub verification: Verification,
    /// New nodes that are given no duties yet, because their machines may go back to their old disks.
    held_back: Vec<NodeId>,
}

impl Progress {
    /// Reports made before map version `shards_edited` say nothing of the shards as they should be now.
    pub fn of(
        map: &ClusterMap,
        reports: &BTreeMap<NodeId, Filed>,
        shards_edited: u64,
        is_planned: bool,
        held_back: Vec<NodeId>,
    ) -> Progress {
        let mut due: BTreeMap<NodeId, u32> = BTreeMap::new();
        for shard in &map.shards {
            if let Some(manager) = shard.replicas.iter().find(|&&replica| map.is_replica_up(replica)) {
                *due.entry(manager.node).or_default() += 1;
            }
        }
        let mut progress = Progress {
            fragments_missing: 0,
            nodes_without_room: Vec::new(),
            is_any_repair_stuck: false,
            nodes_opening: Vec::new(),
            nodes_lagging: BTreeSet::new(),
            bad_paths: BTreeSet::new(),
            shards_without_room: 0,
            spoilt_shards: Vec::new(),
            usable_bytes: 0,
            live_bytes: 0,
            nodes_squeezed: Vec::new(),
            nodes_with_missing_shards: Vec::new(),
            nodes_with_other_history: Vec::new(),
            standstills: BTreeMap::new(),
            shards_unmanaged: shards_unmanaged(map, reports),
            are_shards_managed: true,
            are_shards_settled: true,
            are_managers_in_place: true,
            is_planned,
            verification: reported_verification(map, reports),
            held_back,
        };
        let (mut managed, mut settled, mut garbage_bytes, mut surveyed) = (0, 0, 0u64, 0);
        // A node that has not yet seen a lease end or begin may have fragments to check on.
        let newest_return = map.stores().map(|(_, member)| member.returned_at()).max().unwrap_or(0);
        for node in map.members.keys().filter(|&&node| map.is_up(node)) {
            let Filed { report, map_version } = reports.get(node).copied().unwrap_or_default();
            progress.fragments_missing = progress.fragments_missing.saturating_add(report.fragments_missing);
            if reports.contains_key(node) && !report.is_store_open {
                progress.nodes_opening.push(*node);
            }
            progress.nodes_with_missing_shards.extend(report.has_missing_shard.then_some(node));
            progress.nodes_with_other_history.extend(report.keeps_other_history.then_some(node));
            if let Some(Standstill { ino, seconds }) = report.standstill {
                let (longest, nodes) = progress.standstills.entry(ino).or_default();
                *longest = seconds.max(*longest);
                nodes.push(*node);
            }
            progress.nodes_lagging.extend(report.lagging_replica.map(|(_, node)| node));
            let far_end = report.bad_path.filter(|&peer| map.is_up(peer));
            progress.bad_paths.extend(far_end.map(|peer| (peer.min(*node), peer.max(*node))));
            progress.spoilt_shards.extend(report.spoilt_shard);
            progress.nodes_without_room.extend(report.repair_lacks_room.then_some(node));
            progress.is_any_repair_stuck |= report.is_repair_stuck;
            progress.shards_without_room =
                progress.shards_without_room.saturating_add(report.shards_without_room);
            let counted = report.space.counted_for(map.members[node].standing);
            progress.usable_bytes = progress.usable_bytes.saturating_add(counted.usable_bytes);
            progress.live_bytes = progress.live_bytes.saturating_add(counted.staying_bytes());
            garbage_bytes = garbage_bytes.saturating_add(report.garbage.bytes);
            surveyed += report.garbage.shards as usize;
            let Space { capacity_bytes, used_bytes, .. } = report.space;
            let is_shrunk = report.is_store_open && capacity_bytes < map.members[node].capacity_bytes;
            if is_shrunk && used_bytes >= capacity_bytes {
                progress.nodes_squeezed.push(*node);
            }
            let accounted_for = report.shards_managed.saturating_add(report.shards_declined);
            progress.are_managers_in_place &= (map_version >= newest_return || map.members[node].is_cache())
                && accounted_for >= due.get(node).copied().unwrap_or(0);
            if map_version >= shards_edited {
                managed += report.shards_managed as usize;
                settled += report.shards_managed.saturating_sub(report.shards_moving) as usize;
            }
        }
        if !progress.nodes_opening.is_empty() {
            let holders: BTreeSet<NodeId> =
                map.groups.iter().flat_map(|group| &group.slots).flat_map(|slot| slot.holders()).collect();
            progress.nodes_opening.retain(|node| holders.contains(node));
        }
        // Until every shard has been surveyed, any of it may be garbage.
        let garbage_bytes = if surveyed == map.shards.len() { garbage_bytes } else { u64::MAX };
        progress.live_bytes = progress.live_bytes.saturating_sub(garbage_bytes);
        progress.are_shards_managed = managed >= map.shards.len();
        progress.are_shards_settled = settled >= map.shards.len();
        progress
    }

    /// What keeps the disks from being as the map shows them, in words that follow "wait for".
    pub fn unfinished_work(&self, map: &ClusterMap) -> Option<String> {
        let behind = Vec::from_iter(self.nodes_opening.iter().chain(&self.nodes_lagging).copied());
        if !behind.is_empty() {
            Some(format!("these to catch up: {}", names(map, &behind)))
        } else if self.fragments_missing > 0 {
            Some(format!("{} fragments to be rebuilt", self.fragments_missing))
        } else if !self.are_shards_settled || !self.are_managers_in_place {
            Some("manager duties to finish moving".into())
        } else if map.readability == Readability::Unverified {
            Some("the check of whether any data was lost".into())
        } else {
            let &(one, other) = self.bad_paths.first()?;
            Some(format!("the path between these to be mended: {}", names(map, &[one, other])))
        }
    }
}

const RIVALS: &str = "machines that were given up have run as a cluster of their own";
const UNMANAGED: &str =
    "shards have no manager: their files wait. If that lasts after a restore, run `larkfs accept-loss`";

impl Health {
    /// For shards of which most replicas are up.
    pub(crate) fn note_unmanaged(&mut self, shards: usize) {
        self.raise(Verdict::Unavailable, format!("{shards} {UNMANAGED}"));
    }

    pub(crate) fn note_rivals(&mut self, rivals: &[SocketAddr]) {
        let rivals = Vec::from_iter(rivals.iter().map(ToString::to_string)).join(", ");
        let concern = format!(
            "{RIVALS}, and what was saved there is on their disks alone: {rivals}. Their logs say how to get at it, and \
             `larkfs accept-loss` gives it up"
        );
        self.raise(Verdict::Unavailable, concern);
    }

    /// Whether the chair has lately heard a node of a rival, or misses the manager of a shard that has its majority.
    pub fn may_need_refounding(&self) -> bool {
        self.concerns.iter().any(|concern| concern.starts_with(RIVALS) || concern.ends_with(UNMANAGED))
    }

    pub(crate) fn of(map: &ClusterMap, progress: &Progress) -> Health {
        let mut health = Health::of_map(map);
        health.note_readability(
            map,
            progress.verification.readability(map.last_suspicion()).max(map.readability),
        );
        let joining = map.members.values().filter(|member| member.standing == Standing::Joining).count();
        if let count @ 1.. = joining.saturating_sub(progress.held_back.len()) {
            health.raise(Verdict::Settling, format!("{count} nodes are joining"));
        }
        if progress.fragments_missing > 0 {
            let missing = progress.fragments_missing;
            health.raise(Verdict::Degraded, format!("{missing} fragments are being rebuilt from parity"));
        }
        if !progress.nodes_opening.is_empty() {
            let nodes = names(map, &progress.nodes_opening);
            health.raise(Verdict::Degraded, format!("stores are still being opened on: {nodes}"));
        }
        if !progress.nodes_lagging.is_empty() {
            let nodes = names(map, &Vec::from_iter(progress.nodes_lagging.iter().copied()));
            health.raise(Verdict::Degraded, format!("metadata replicas have yet to catch up on: {nodes}"));
        }
        for &(one, other) in progress.bad_paths.iter().take(NODES_NAMED_MAX) {
            let (one, other) = (names(map, &[one]), names(map, &[other]));
            let advice = "look for a firewall or a wrong MTU on that path";
            health.raise(Verdict::Degraded, format!("connections stall between {one} and {other}: {advice}"));
        }
        if !progress.nodes_without_room.is_empty() {
            let nodes = names(map, &progress.nodes_without_room);
            match progress.live_bytes < progress.usable_bytes && !progress.is_any_repair_stuck {
                true => health.raise(Verdict::Degraded, format!("room is being made to rebuild in: {nodes}")),
                false => health.raise(
                    Verdict::Full,
                    format!("no room to rebuild in, so delete files or add nodes: {nodes}"),
                ),
            }
        }
        if !progress.nodes_with_other_history.is_empty() {
            let nodes = names(map, &progress.nodes_with_other_history);
            let concern = "these keep changes that a restore has undone, so run `larkfs accept-loss` on each";
            health.raise(Verdict::Degraded, format!("{concern}: {nodes}"));
        }
        if !progress.nodes_with_missing_shards.is_empty() {
            let nodes = names(map, &progress.nodes_with_missing_shards);
            let concern = "directories that were given up have turned up, and `larkfs accept-loss --yes` brings them back";
            health.raise(Verdict::Unavailable, format!("{concern} from: {nodes}"));
        }
        if let shards @ 1.. = progress.shards_without_room {
            let advice = "delete small files, or raise the capacity of the fullest nodes";
            health.raise(Verdict::Full, format!("{shards} shards have no room for more metadata: {advice}"));
        }
        for shard in progress.spoilt_shards.iter().take(NODES_NAMED_MAX) {
            let concern =
                "has a record that makes no sense, as if bad memory had spoilt it: calls that need it fail";
            health.raise(Verdict::Unavailable, format!("{shard} {concern}"));
        }
        if !progress.are_shards_settled || !progress.are_managers_in_place {
            health.raise(Verdict::Settling, "manager duties are moving");
        } else if !progress.is_planned {
            health.raise(Verdict::Settling, "the council is placing duties");
        }
        // By itself this harms nothing, but it is why duties that should move to these nodes do not.
        if !progress.nodes_squeezed.is_empty() {
            let nodes = names(map, &progress.nodes_squeezed);
            health.concerns.push(format!("something else has filled the disk of: {nodes}"));
        }
        // A cluster is as large as its serving machines, and those that are only held back. One that an operator has made
        // small by draining is healthy, like any small one, but may be taken for larger.
        let is_drained = |node: &NodeId| map.members[node].standing == Standing::Draining && map.is_up(*node);
        let drained: Vec<NodeId> = map.stores().map(|(node, _)| node).filter(is_drained).collect();
        let working = working_count(map);
        let lacks_voters = voter_count(working) < voter_count(working + progress.held_back.len());
        if voter_count(working) < voter_count(working + drained.len()) {
            let concern = format!(
                "only {working} serving machines are up, too few to do without two of them, and these are drained: {}. \
                 Stop and forget those once `larkfs drain` has ended, cancel a drain, or add a machine",
                names(map, &drained)
            );
            health.concerns.push(concern);
        }
        if !progress.held_back.is_empty() {
            let nodes = names(map, &progress.held_back);
            let concern = format!(
                "machines that have come up with empty disks get no duties yet, in case their old disks were only \
                 not mounted: {nodes}. Mount those, or if they are gone, run `larkfs accept-loss --yes`"
            );
            match lacks_voters {
                true => health.raise(Verdict::Degraded, concern),
                false => health.concerns.push(concern),
            }
        }
        let left_behind: Vec<NodeId> =
            map.members.keys().copied().filter(|&node| map.is_abandoned_stand_in(node)).collect();
        if health.verdict >= Verdict::Unavailable && !left_behind.is_empty() {
            health.concerns.push(format!(
                "machines have gone back to earlier disks: {}. What was saved meanwhile is in the data directories \
                 that they used then, perhaps hidden under the disks' mount points: start a node on each of those, \
                 on another port or machine",
                names(map, &left_behind)
            ));
        }
        if progress.verification.accepted > 0 {
            let advice = "`larkfs fsck` names them, to be deleted or restored from a backup. One that has been deleted \
                          counts while a snapshot has it, or a machine may have it open";
            health.concerns.push(format!("files whose loss was accepted are still there: {advice}"));
        }
        health.note_standstills(map, progress);
        health
    }

    /// Files go by their numbers, since anybody may ask for status, and names are their users' own.
    fn note_standstills(&mut self, map: &ClusterMap, progress: &Progress) {
        let mut files = Vec::from_iter(&progress.standstills);
        self.nodes_standing_still = files.iter().map(|(_, (_, nodes))| nodes.len() as u32).sum();
        files.sort_by_key(|(_, (seconds, nodes))| std::cmp::Reverse((nodes.len(), *seconds)));
        for (ino, (seconds, nodes)) in files.iter().take(STANDSTILLS_NAMED_MAX) {
            let what = ino.map_or("after an absence".into(), |ino| format!("on inode {}", ino.number()));
            let (count, nodes) = (nodes.len(), names(map, nodes));
            self.concerns.push(format!(
                "calls {what} have stood still for up to {seconds} s, on {count} of the machines: {nodes}"
            ));
        }
        if let more @ 1.. = files.len().saturating_sub(STANDSTILLS_NAMED_MAX) {
            self.concerns.push(format!(
                "calls on {more} more files have stood still, which their machines' logs name"
            ));
        }
    }

    pub(crate) fn note_readability(&mut self, map: &ClusterMap, readability: Readability) {
        let absent = |is_expected| {
            let nodes = map.members.keys().copied();
            let mut nodes =
                Vec::from_iter(nodes.filter(|&it| !map.is_up(it) && map.is_expected(it) == is_expected));
            nodes.sort_by_key(|node| map.members[node].is_cache());
            nodes
        };
        let may_have_data = |&node: &NodeId| map.groups.iter().any(|group| group.may_depend_on(node));
        let (verdict, concern, hopes) = match readability {
            Readability::Readable => return,
            Readability::Unverified => (Verdict::Degraded, "checking whether any data was lost", Vec::new()),
            Readability::Unavailable => (Verdict::Unavailable, "some files cannot be read", absent(true)),
            Readability::Lost => (
                Verdict::Lost,
                "saved data has been lost: `larkfs accept-loss` names the files",
                [absent(false), absent(true).into_iter().filter(may_have_data).collect()].concat(),
            ),
        };
        self.is_verified &= readability != Readability::Unverified;
        self.raise(verdict, concern);
        if !hopes.is_empty() {
            self.concerns.push(format!("what is missing may be on the disks of: {}", names(map, &hopes)));
        }
    }

    /// As much as the map alone shows.
    pub(crate) fn of_map(map: &ClusterMap) -> Health {
        let mut health = Health {
            verdict: Verdict::Ok,
            concerns: Vec::new(),
            is_redundant: true,
            is_verified: true,
            nodes_standing_still: 0,
        };
        if map.shards.is_empty() || map.groups.is_empty() {
            let joined = map.stores().count();
            let but_caches = if joined < map.members.len() { " that are not caches" } else { "" };
            health.raise(
                Verdict::Forming,
                format!("writes need {NODES_MIN} nodes{but_caches}, and {joined} have joined"),
            );
        }
        if map.names_doubted_at.is_some() {
            let concern =
                "names are being compared with their files: deleted files keep their room until then";
            health.raise(Verdict::Settling, concern);
        }
        let is_lost = |node| map.members.get(&node).is_none_or(|member| member.standing == Standing::Lost);
        let (lost, awaited): (Vec<_>, Vec<_>) = missed(map).into_iter().partition(|&node| is_lost(node));
        for (nodes, fate) in [(awaited, "being waited for"), (lost, "being replaced")] {
            if !nodes.is_empty() {
                let concern = format!("{} down, and {fate}: {}", nodes.len(), names(map, &nodes));
                health.raise(Verdict::Degraded, concern);
            }
        }
        let sick = map.members.iter().filter_map(|(&node, member)| Some((node, member.ailment()?)));
        for (node, ailment) in sick.take(NODES_NAMED_MAX) {
            health.concerns.push(format!("{} is sick, and counts as down: {ailment}", names(map, &[node])));
        }

        let mut count = |verdict, count: usize, what: &str| {
            if count > 0 {
                health.raise(verdict, format!("{count} {what}"));
            }
        };
        let slots = || map.groups.iter().flat_map(|group| &group.slots);
        let moving = |is_copy| {
            slots().filter(|slot| slot.previous.is_some_and(|from| map.is_up(from) == is_copy)).count()
        };
        // A shard without a majority cannot take an heir, however many nodes there are.
        let orphaned_shards = map.shards.iter().filter(|shard| {
            shard.replicas.iter().any(|replica| is_lost(replica.node)) && map.has_quorum(shard)
        });
        count(
            Verdict::Lost,
            map.shards.iter().filter(|shard| !map.may_have_quorum(shard)).count(),
            "shards have lost most of their disks: their files wait for those, or for `larkfs accept-loss`",
        );
        count(
            Verdict::Unavailable,
            map.shards.iter().filter(|shard| !map.has_quorum(shard) && map.may_have_quorum(shard)).count(),
            "shards have lost their majority: their files wait for those nodes",
        );
        count(
            Verdict::Unavailable,
            map.groups.iter().filter(|group| map.waits_for_nodes(group)).count(),
            "stripe groups have lost more nodes than they have parity: some files wait for those nodes",
        );
        count(
            Verdict::Degraded,
            slots().filter(|slot| !slot.is_vacant() && is_lost(slot.node)).count() + orphaned_shards.count(),
            "duties of lost nodes have found no other node: add machines until this ends",
        );
        count(Verdict::Degraded, moving(false), "slots of stripe groups are being rebuilt from parity");
        if zones::are_even(map) {
            count(
                Verdict::Degraded,
                map.groups.iter().filter(|group| zones::is_crowded(map, group.nodes())).count(),
                "stripe groups have too many members in one zone to do without that zone",
            );
            let voters = map.shards.iter().map(|shard| &shard.replicas).chain([&map.council.seats]);
            count(
                Verdict::Degraded,
                voters.filter(|set| zones::is_crowded(map, set.iter().map(|it| it.node))).count(),
                "sets of metadata replicas have too many members in one zone to do without that zone",
            );
        }
        count(Verdict::Settling, moving(true), "slots of stripe groups are being copied to other nodes");
        health
    }

    /// Adds a concern, and makes the verdict at least as bad as `verdict`.
    pub fn raise(&mut self, verdict: Verdict, concern: impl Into<String>) {
        let place = if verdict > self.verdict { 0 } else { self.concerns.len() };
        self.concerns.insert(place, concern.into());
        self.verdict = self.verdict.max(verdict);
        self.is_redundant &= !matches!(verdict, Verdict::Degraded | Verdict::Unavailable | Verdict::Lost);
    }
}

pub(crate) fn shards_unmanaged(map: &ClusterMap, reports: &BTreeMap<NodeId, Filed>) -> usize {
    let of_those_up = reports.iter().filter(|&(&node, _)| map.is_up(node));
    map.shards.len().saturating_sub(of_those_up.map(|(_, filed)| filed.report.shards_managed as usize).sum())
}

/// The first few of `nodes`, as an operator would find them.
pub(crate) fn names(map: &ClusterMap, nodes: &[NodeId]) -> String {
    let name = |node: &NodeId| match map.members.get(node) {
        Some(member) => format!("{} ({node}, {})", member.name, member.address),
        None => node.to_string(),
    };
    let named: Vec<String> = nodes.iter().take(NODES_NAMED_MAX).map(name).collect();
    named.join(", ") + if nodes.len() > NODES_NAMED_MAX { " and more" } else { "" }
}

#[cfg(test)]
mod tests {
    use larkfs_map::Report;

    use super::*;
    use crate::placement::tests::{cluster_of, settled};

    #[test]
    fn standstills_are_named_by_file_and_change_no_verdict() {
        let map = settled(cluster_of(20));
        let health_with = |standstill: fn(u64) -> Option<Standstill>| {
            let filed = |node: NodeId| Filed {
                report: Report { standstill: standstill(node.0.into()), ..Report::default() },
                map_version: map.version,
            };
            let reports = map.members.keys().map(|&node| (node, filed(node))).collect();
            Health::of(&map, &Progress::of(&map, &reports, 0, true, Vec::new()))
        };
        let calm = health_with(|_| None);
        let stuck =
            health_with(|node| Some(Standstill { ino: Some(Ino::from_number(node.min(8))), seconds: node }));
        assert_eq!((stuck.verdict, stuck.is_redundant), (calm.verdict, calm.is_redundant));
        assert_eq!((calm.nodes_standing_still, stuck.nodes_standing_still), (0, 20));
        let told = &stuck.concerns[calm.concerns.len()..];
        assert!(
            told[0].starts_with("calls on inode 8 have stood still for up to 20 s, on 13 of"),
            "{told:?}"
        );
        assert!(
            told[1].starts_with("calls on inode 7 ") && told[5].starts_with("calls on 3 more"),
            "{told:?}"
        );
    }

    #[test]
    fn five_nodes_are_not_redundant_while_one_of_them_is_given_no_duties() {
        let is_redundant = |nodes: u32| {
            let (mut map, stand_in) = (cluster_of(nodes as usize), NodeId(nodes));
            map.members.get_mut(&stand_in).unwrap().standing = Standing::Joining;
            let map = settled(map);
            Health::of(&map, &Progress::of(&map, &BTreeMap::new(), 0, true, vec![stand_in])).is_redundant
        };
        assert_eq!([4, 5, 6].map(is_redundant), [true, false, true]);
    }
}
