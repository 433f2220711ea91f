//! When duties move. Where they move to is [`crate::placement`]'s business.
//!
//! The chair keeps the clocks that placement needs: how long each node has been away, and how long ago the
//! last one joined. They start again with each chair, which can only make it wait longer.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Instant, NodeId, lease_times};
use larkfs_map::{Ailment, ClusterMap, Council, Edit, LeaseState, Readability, Report, Space, Standing};

use super::Chair;
use super::laggards::Laggards;
use super::leavers::irreplaceable;
use super::losses::{ReadabilityWatch, reported_verification, stop_waiting_for, suspect_groups};
use super::roles::{self, follow_roles, note_long_absences};
use super::stand_ins::StandIns;
use super::turns;
use crate::calls::Filed;
use crate::health::{Progress, names, shards_unmanaged};
use crate::lease::TERM;
use crate::ledger::{Draft, Succession};
use crate::placement::margins::{put_off_for, voters_lacking};
use crate::placement::{Absences, Scope, groups, idle_caches, missed, seats, shards, without_duties};
use crate::{Health, Verdict};

const ROUND_PAUSE_MIN: Duration = Duration::from_millis(100);
const ROUND_PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);
/// Nodes come in crowds, and a crowd placed at once moves far less than its nodes would one by one.
const CALM_TIME_MIN: Duration = Duration::from_millis(300);
const CALM_TIME_PER_MEMBER: Duration = Duration::from_millis(4);
const CROWD_TIME_MAX: Duration = Duration::from_secs(30);
const FOUNDING_CROWD_TIME_MAX: Duration = Duration::from_secs(2);
/// Even where there is no redundancy to spare, a restart is waited for.
const URGENT_AFTER: Duration = Duration::from_secs(5);
/// A seat is cheap to move, so it is not kept for as long as a node's data is.
const UNSEATED_AFTER: Duration = Duration::from_secs(30);
/// Above this share of any disk, it matters which nodes hold the old groups.
const HOLDS_DATA_FROM_PERCENT: u64 = 2;
const REPORT_WATCH_INTERVAL: Duration = Duration::from_secs(2);
const SILENCE_REPORTED_AFTER: Duration = lease_times::SILENCE_REPORTED_AFTER;
/// A shard that has had no manager for longer than this is not merely electing one.
const ELECTION_TIME_MAX: Duration = Duration::from_secs(5);
const HEALTH_KEPT_TIME: Duration = Duration::from_millis(100);

pub struct Plans {
    away_since: BTreeMap<NodeId, Instant>,
    /// Those of them that are waited for however long it takes.
    irreplaceable: BTreeSet<NodeId>,
    /// When the first and the last of the nodes that have not been placed yet joined.
    crowd: Option<(Instant, Instant)>,
    /// The members that were down in the last round.
    down: BTreeSet<NodeId>,
    /// Since when the reports have shown fewer managers than there are shards.
    unmanaged_since: Option<Instant>,
    /// The version of the map that last changed a shard or took one of its replicas down, or may have.
    pub shards_edited: u64,
    /// The version at which a full round found nothing to do.
    finished_at: Option<u64>,
    /// The last case, if placement had nothing to change in it.
    settled: Option<Case>,
    readability: ReadabilityWatch,
    stand_ins: StandIns,
    laggards: Laggards,
}

/// All that placement goes by.
#[derive(PartialEq)]
struct Case {
    map_version: u64,
    absences: Absences,
    shards: Scope,
    groups: Scope,
    holds_data: bool,
}

impl Plans {
    pub fn new(map: &ClusterMap, now: Instant) -> Plans {
        Plans {
            away_since: BTreeMap::new(),
            irreplaceable: BTreeSet::new(),
            crowd: Some((now, now)),
            down: BTreeSet::new(),
            unmanaged_since: None,
            shards_edited: map.version,
            finished_at: None,
            settled: None,
            readability: ReadabilityWatch::default(),
            stand_ins: StandIns::default(),
            laggards: Laggards::default(),
        }
    }

    /// Rounds go on for as long as any node is away. With a thousand nodes placement takes tens of
    /// milliseconds, in which this seat grants nothing, so it is not asked the same thing twice.
    fn place(&mut self, draft: &mut Draft, case: Case) {
        if !draft.is_changed() && self.settled.as_ref() == Some(&case) {
            return;
        }
        let (map, leaving) = (draft.map(), turns::holders(draft));
        let shard_edits = put_off_for(map, &leaving, shards::plan(map, &case.absences, case.shards));
        if !shard_edits.is_empty() {
            self.shards_edited = draft.next_version();
        }
        let group_edits =
            put_off_for(map, &leaving, groups::plan(map, &case.absences, case.groups, case.holds_data));
        shard_edits.into_iter().chain(group_edits).for_each(|edit| draft.edit(edit));
        self.settled = (!draft.is_changed()).then_some(case);
    }

    fn note_join(&mut self, now: Instant) {
        self.crowd.get_or_insert((now, now)).1 = now;
    }

    fn is_crowd_arriving(&mut self, map: &ClusterMap, now: Instant) -> bool {
        let calm = CALM_TIME_MIN + CALM_TIME_PER_MEMBER * map.members.len() as u32;
        let longest = if map.shards.is_empty() { FOUNDING_CROWD_TIME_MAX } else { CROWD_TIME_MAX };
        self.crowd.take_if(|(first, last)| now - *last >= calm || now - *first >= longest);
        self.crowd.is_some()
    }

    /// Until the council is steady no lease ends, so dead nodes still look up. A quarantined node may then be needed
    /// more than the map shows, and that time does not count against it.
    fn note_absences(&mut self, map: &ClusterMap, is_council_steady: bool, now: Instant) {
        let down: BTreeSet<NodeId> = map.members.keys().copied().filter(|&node| !map.is_up(node)).collect();
        if !(&down - &self.down).is_subset(&idle_caches(map)) {
            self.shards_edited = self.shards_edited.max(map.version);
        }
        self.down = down;
        let away = awaited(map);
        self.away_since
            .retain(|&node, _| away.contains(&node) && (is_council_steady || !map.holds_lease(node)));
        for node in away {
            self.away_since.entry(node).or_insert(now);
        }
    }

    fn away_for(&self, span: Duration, now: Instant) -> BTreeSet<NodeId> {
        self.away_since.iter().filter(|&(_, &since)| now - since >= span).map(|(&node, _)| node).collect()
    }
}

impl Chair {
    pub(super) async fn plan(self: Rc<Self>) {
        let host = self.local.host();
        loop {
            let members = self.draft.borrow().map().members.len() as u32;
            host.sleep(ROUND_PAUSE_MIN + ROUND_PAUSE_PER_MEMBER * members).await;
            let is_idle = || {
                let plans = self.plans.borrow();
                plans.finished_at == Some(self.local.atlas.version())
                    && plans.away_since.is_empty()
                    && !self.turns.borrow().are_running()
                    && self.local.view.map().readability == Readability::Readable
            };
            while host
                .timeout(REPORT_WATCH_INTERVAL, self.commit_done.wait_until(|| !is_idle()))
                .await
                .is_err()
                && !self.has_troubling_reports()
            {}
            self.round(host.now());
            if self.draft.borrow().is_changed() {
                self.commit().await;
            }
        }
    }

    /// Reports change without a commit.
    fn has_troubling_reports(&self) -> bool {
        let (map, reports) = (self.local.view.map(), self.local.seat.reports());
        reports.values().any(|filed| filed.report.repair_lacks_room || filed.report.lagging_replica.is_some())
            || !self.local.seat.stores_behind.borrow().is_empty()
            || shards_unmanaged(&map, &reports) > 0
            || reported_verification(&map, &reports).readability(map.last_suspicion()) > map.readability
    }

    fn round(&self, now: Instant) {
        let is_council_steady = self.local.renewal.is_council_steady(now);
        self.plans.borrow_mut().note_absences(self.draft.borrow().map(), is_council_steady, now);
        let progress = self.progress(&self.draft.borrow());
        let (draft, plans) = (&mut *self.draft.borrow_mut(), &mut *self.plans.borrow_mut());
        plans.unmanaged_since = (progress.shards_unmanaged > 0).then(|| plans.unmanaged_since.unwrap_or(now));
        let lost_after = self.local.settings.lost_after;
        let behind = self.local.seat.stores_behind.take();
        suspect_groups(draft, |_, _, group| behind.iter().any(|&node| groups::involves(group, node)));
        plans.readability.follow(draft, progress.verification, now);
        plans.stand_ins.review(draft);
        self.turns.borrow_mut().review(draft, now);
        follow_roles(draft);
        let is_anyone_joining = welcome(draft, &self.local.seat.reports(), &plans.stand_ins.held_back);
        if is_anyone_joining {
            plans.note_join(now);
        }
        // Just after a power cut, a node that is away is most likely still booting.
        let is_cold = self.local.restarted_at.is_some_and(|started| now - started < lost_after);
        let (full, overfull) = short_of_room(draft.map(), &self.local.seat.reports());
        let laggards = {
            let reports = self.local.seat.reports();
            let of_those_up = reports.iter().filter(|&(&node, _)| draft.map().is_up(node));
            plans.laggards.review(
                of_those_up.filter_map(|(_, filed)| filed.report.lagging_replica),
                lost_after,
                now,
            )
        };
        plans.irreplaceable = irreplaceable(&self.local.view, draft, plans.away_since.keys().copied());
        let overdue = plans.away_for(lost_after, now);
        let missed_for = |span| {
            let is_expected_soon = |node: &NodeId| {
                draft.dossier(*node).has_turn && !draft.map().holds_lease(*node) && !overdue.contains(node)
            };
            plans.away_for(span, now).into_iter().filter(|node| !is_expected_soon(node)).collect()
        };
        let absences = Absences {
            laggards,
            full,
            overfull,
            noticed: if is_cold { BTreeSet::new() } else { missed_for(URGENT_AFTER) },
            prolonged: missed_for(UNSEATED_AFTER),
            irreplaceable: plans.irreplaceable.clone(),
            are_survived: progress.are_shards_managed,
        };
        note_long_absences(draft, &overdue, self.local.host().wall_clock());
        declare_lost(draft, &overdue - &plans.irreplaceable, &plans.stand_ins);

        let is_calm = !plans.is_crowd_arriving(draft.map(), now);
        let seats_may_change = *draft.succession() == Succession::Complete;
        if is_calm && seats_may_change {
            reseat(draft, &absences);
        }
        let scope = |may_balance| match (is_calm, may_balance) {
            (false, _) => Scope::Mend,
            (true, false) => Scope::Grow,
            (true, true) => Scope::Balance,
        };
        let holds_data = self
            .local
            .seat
            .reports()
            .values()
            .map(|filed| filed.report.space)
            .any(|space| space.used_bytes > space.capacity_bytes / 100 * HOLDS_DATA_FROM_PERCENT);
        let (shards, groups) = (scope(progress.are_shards_settled), scope(true));
        plans.place(draft, Case { map_version: draft.map().version, absences, shards, groups, holds_data });

        let is_full_round =
            is_calm && seats_may_change && progress.are_shards_settled && self.leader.is_settled();
        if is_full_round && !draft.is_changed() {
            if draft.map().is_recovering {
                draft.edit(Edit::Recovering(false));
            }
            remove_forgotten(draft, &plans.stand_ins.kept);
        }
        // A store that opens is no change of the map, and would not start another round.
        let is_finished = is_full_round && !draft.is_changed() && !is_anyone_joining;
        plans.finished_at = is_finished.then_some(draft.map().version);
    }

    pub(super) fn progress(&self, draft: &Draft) -> Progress {
        let (map, plans) = (self.local.view.map(), self.plans.borrow());
        let is_planned = plans.finished_at >= Some(draft.placement_edited());
        let held_back = plans.stand_ins.held_back.iter().copied().collect();
        let mut progress =
            Progress::of(&map, &self.local.seat.reports(), plans.shards_edited, is_planned, held_back);
        progress.nodes_lagging.extend(self.leader.laggards().into_iter().map(|seat| seat.node));
        progress
    }

    /// The nodes that something depends on, and that look up only because their leases have yet to run out.
    pub(super) fn silent_stores(&self, map: &ClusterMap, now: Instant) -> Vec<NodeId> {
        let leases = map.members.keys().filter_map(|&node| map.lease_of(node)).filter(|&it| map.is_live(it));
        let silent = leases.filter(|&it| self.local.seat.time_left(it, now) < TERM - SILENCE_REPORTED_AFTER);
        let idle = idle_caches(map);
        silent.map(|lease| lease.node).filter(|node| !idle.contains(node)).collect()
    }

    /// Whether every shard has a working majority of replicas that are current in version `since` of the map.
    pub(super) fn are_shards_safe(&self, since: u64) -> bool {
        let map = self.local.view.map();
        !map.is_recovering
            && Progress::of(&map, &self.local.seat.reports(), since, false, Vec::new()).are_shards_managed
    }

    /// With the version of the map that was judged.
    pub(super) fn health(&self) -> (u64, Health) {
        let (map, now) = (self.local.view.map(), self.local.host().now());
        let mut kept = self.health.borrow_mut();
        kept.take_if(|(at, version, _)| now - *at >= HEALTH_KEPT_TIME || *version != map.version);
        let (_, version, health) = kept.get_or_insert_with(|| {
            let draft = self.draft.borrow();
            let progress = self.progress(&draft);
            let mut health = Health::of(&map, &progress);
            if health.is_verified && !self.local.seat.stores_behind.borrow().is_empty() {
                health.note_readability(&map, Readability::Unverified);
            }
            // The map may show a majority that Raft lacks, as when most replicas have come back from backups.
            let is_overdue =
                self.plans.borrow().unmanaged_since.is_some_and(|since| now - since >= ELECTION_TIME_MAX);
            if is_overdue && progress.shards_unmanaged > 0 && health.verdict < Verdict::Unavailable {
                health.note_unmanaged(progress.shards_unmanaged);
            }
            if let rivals @ [_, ..] = &self.local.contacts.rivals()[..] {
                health.note_rivals(rivals);
            }
            let silent = self.silent_stores(&map, now);
            if !silent.is_empty() {
                health
                    .raise(Verdict::Degraded, format!("not renewing their leases: {}", names(&map, &silent)));
            }
            let looping = draft.histories().filter(|(_, history)| history.is_looping);
            let looping = looping.map(|(node, _)| (node, Ailment::CrashLoop));
            for (node, ailment) in self.local.seat.symptoms(now).into_iter().chain(looping) {
                if map.is_up(node) {
                    let concern = format!("{} is sick, and still on duty: {ailment}", names(&map, &[node]));
                    health.raise(Verdict::Degraded, concern);
                }
            }
            if health.verdict <= Verdict::Full {
                health.failures_tolerated = self.failures_tolerated(&draft, &progress);
            }
            health.concerns.extend(self.outlook(&map, now));
            if let older @ [_, ..] = &draft.awaited_for_upgrade()[..] {
                let concern = "an upgrade is under way, and can be undone until these have it too";
                health.concerns.push(format!("{concern}: {}", names(&map, older)));
            }
            health.concerns.extend(roles::advice(&draft, self.local.host().wall_clock()));
            (now, map.version, health)
        });
        (*version, health.clone())
    }

    /// What will become of the nodes that are being waited for.
    fn outlook(&self, map: &ClusterMap, now: Instant) -> Option<String> {
        let plans = self.plans.borrow();
        let since = *plans.away_since.values().min()?;
        let left = self.local.settings.lost_after.saturating_sub(now - since);
        Some(match is_outage(map) {
            true => "so many are down that none is given up on: start them again".into(),
            false if !plans.irreplaceable.is_empty() => format!(
                "these were shut down, and are not rebuilt elsewhere, because saves need the room: {}. Start them again, \
                 or if one is gone for good, run `larkfs forget`",
                names(map, &Vec::from_iter(plans.irreplaceable.iter().copied()))
            ),
            false => format!("rebuilding elsewhere starts in {} s at the latest", left.as_secs() + 1),
        })
    }
}

/// The nodes whose leases have ended or that are quarantined, and whose duties wait for them.
fn awaited(map: &ClusterMap) -> BTreeSet<NodeId> {
    let mut nodes = missed(map);
    nodes.retain(|node| {
        let member = &map.members[node];
        (member.lease_state == LeaseState::Ended || member.ailment().is_some())
            && member.standing != Standing::Lost
    });
    nodes
}

/// With a whole floor switched off for the night, the rest could not hold its data anyway.
fn is_outage(map: &ClusterMap) -> bool {
    let down = missed(map).iter().filter(|node| map.members[node].standing != Standing::Lost).count();
    let up = map.stores().filter(|(_, member)| member.is_up()).count();
    down > ((up + down) / 3).max(2)
}

/// Puts to work the new nodes that have opened their stores. Returns whether any were joining.
fn welcome(draft: &mut Draft, reports: &BTreeMap<NodeId, Filed>, held_back: &BTreeSet<NodeId>) -> bool {
    let map = draft.map();
    let joining =
        map.members.iter().filter(|&(&node, member)| member.standing == Standing::Joining && map.is_up(node));
    let joining: Vec<NodeId> =
        joining.map(|(&node, _)| node).filter(|node| !held_back.contains(node)).collect();
    for &node in &joining {
        if reports.get(&node).is_some_and(|filed| filed.report.space.capacity_bytes > 0) {
            draft.edit_member(node, |member| member.standing = Standing::Serving);
        }
    }
    !joining.is_empty()
}

/// The nodes that have no room for one more slot of average size, and those of them whose repair is stuck.
fn short_of_room(map: &ClusterMap, reports: &BTreeMap<NodeId, Filed>) -> (Vec<NodeId>, BTreeSet<NodeId>) {
    let used = reports.values().map(|filed| filed.report.space).sum::<Space>().used_bytes;
    let slot_bytes = used / map.groups.iter().map(|group| group.slots.len() as u64).sum::<u64>().max(1);
    let is_full = |Report { space, repair_lacks_room, .. }: Report| {
        repair_lacks_room
            || space.capacity_bytes > 0 && space.used_bytes.saturating_add(slot_bytes) > space.usable_bytes
    };
    let those = |is: &dyn Fn(Report) -> bool| -> Vec<NodeId> {
        reports.iter().filter(|(_, filed)| is(filed.report)).map(|(&node, _)| node).collect()
    };
    (those(&is_full), those(&|report| report.repair_lacks_room).into_iter().collect())
}

fn declare_lost(draft: &mut Draft, overdue: BTreeSet<NodeId>, stand_ins: &StandIns) {
    let displaced = stand_ins.to_give_up(draft);
    let overdue = if is_outage(draft.map()) { BTreeSet::new() } else { overdue };

    for node in displaced {
        let name = &draft.map().members[&node].name;
        tracing::warn!(%node, name, "a machine is up with another disk; rebuilding what the old disk held");
        stop_waiting_for(draft, node);
    }
    for node in overdue {
        let name = &draft.map().members[&node].name;
        tracing::warn!(%node, name, "a node has been down for too long; rebuilding what it held");
        draft.edit_member(node, |member| member.standing = Standing::Lost);
    }
}

fn reseat(draft: &mut Draft, absences: &Absences) {
    let council = draft.map().council.clone();
    let seats = seats::choose(draft.map(), absences);
    let leaving = turns::holders(draft);
    let lacking = |seats| voters_lacking(draft.map(), seats, &leaving);
    if seats != council.seats && lacking(&seats) <= lacking(&council.seats) {
        tracing::info!(seats = ?seats.iter().map(|seat| seat.node).collect::<Vec<_>>(), "the council has new seats");
        draft.edit(Edit::Council(Council { version: council.version + 1, seats }));
        draft.set_succession(Succession::Overlapping(council.seats));
    }
}

/// Only a round that finds every shard settled may call this, so no shard depends on a node that is removed.
fn remove_forgotten(draft: &mut Draft, kept: &BTreeSet<NodeId>) {
    let map = draft.map();
    if map.readability == Readability::Readable {
        let forgotten =
            map.members.keys().copied().filter(|node| !map.is_expected(*node) && !kept.contains(node));
        let gone = without_duties(map, forgotten.collect());
        gone.into_iter().for_each(|node| draft.edit(Edit::Member(node, None)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chair::stand_ins::displaced;
    use crate::placement::tests::cluster_of;

    #[test]
    fn a_machine_that_is_off_is_not_given_up_because_another_was_handed_its_address() {
        let (mut map, off, other) = (cluster_of(5), NodeId(2), NodeId(4));
        map.members.get_mut(&off).unwrap().lease_state = LeaseState::Ended;
        map.members.get_mut(&other).unwrap().address = map.members[&off].address;
        assert_eq!(displaced(&map), [].into());
        map.members.get_mut(&other).unwrap().name = map.members[&off].name.clone();
        assert_eq!(displaced(&map), [(off, other)].into());
    }
}
