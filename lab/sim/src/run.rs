//! One run: form, strike under load, heal, audit, check.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, NodeId, PARITY_FRAGMENTS};
use larkfs_check::{Event, History, Promise, Report, check};
use larkfs_map::{Petition, Readability};
use larkfs_node::{DataState, Status, Verdict as Health};
use larkfs_operator::{Checked, Condition, Place};
use larkfs_world::DiskImage;
use larkfs_world::TURN_MAX;

use crate::Scenario;
use crate::disaster::gone;
use crate::heavy::HeavyRun;
use crate::nemesis::{Nemesis, lose_power};
use crate::studio::{SCRUB_PERIOD, State, Studio};

/// In simulated time, for each stage that waits on the cluster.
pub(crate) const STAGE_LIMIT: Duration = Duration::from_secs(120);
/// What a lone fault may cost a call on another node.
pub(crate) const STALL_MAX: Duration = Duration::from_secs(5);
/// After a power cut, replicas wait this long for missing nodes before they go on without them.
const MISSING_NODES_WAIT: Duration = Duration::from_secs(12);
/// Deleted files keep their space this long for a node that is away, in case it has them open.
const OPEN_FILES_KEPT: Duration = Duration::from_secs(600);
/// Users are promised this share of the disks.
const FULL: f64 = 0.92;
/// The shortest of the waits after which `fsck` gives up. Where messages are held up for longer, its operator may have to run it again.
const FSCK_PATIENCE: Duration = Duration::from_secs(2);
/// With this many zones, users are promised that they can do without one.
const ZONES_PROMISED: usize = 6;
/// Long enough for the cluster to give those nodes up, and to rebuild what it can.
const LARGE_ZONE_ABSENCE: Duration = Duration::from_secs(60);
const STATUS_PERIOD: Duration = Duration::from_millis(500);
/// Long enough for the last fragment of the last save to have been stored.
const SETTLING_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Verdict {
    pub report: Report,
    /// The nodes' meters, and the run's own counts of calls and faults.
    pub counts: BTreeMap<String, u64>,
    /// Equal for two runs only if they were the same in every message.
    pub digest: u64,
}

pub fn run(scenario: &Scenario) -> Verdict {
    if scenario.fuzzed {
        return crate::fuzz::run(scenario);
    }
    let mut studio = Studio::new(scenario);
    let stuck = match scenario.disaster.zip(studio.archive.clone()) {
        Some((disaster, archive)) => {
            let stuck = crate::disaster::stages(&mut studio, &archive, disaster).err();
            studio.complaints.extend(archive.complaints.take());
            stuck
        }
        None if let Some(routine) = scenario.routine => routine.stages(&mut studio).err(),
        None => stages(&mut studio).err(),
    };
    (0..studio.stations.len()).for_each(|index| studio.collect_meters(index));
    studio.close_outages();
    studio.lines.borrow_mut().truncate(studio.lines_judged.unwrap_or(usize::MAX));

    let history = History {
        may_fill: may_fill(scenario),
        buffered_reads: scenario.kernel,
        ..History::merge(studio.lines.take(), 0)
    };
    let mut report = check(&history);
    if let Some(stuck) = stuck {
        report.fail(Promise::Progress, stuck);
        report.violations.rotate_right(1);
    }
    studio.complaints.drain(..).for_each(|complaint| report.fail(Promise::NoErrors, complaint));
    if studio.counts.contains_key("replica_lost_entries") {
        report.fail(
            Promise::FsyncSaves,
            "a replica took part in its group without entries that it had acknowledged",
        );
    }
    check_turns(&studio, &mut report);
    studio.snapshots.check(&mut report);
    studio.fills.check(&history, &mut report);
    if let Some(call) = history.hung_before_a_crash(MISSING_NODES_WAIT + STALL_MAX).find(|it| it.is_hurried())
    {
        report.fail(Promise::Progress, format!("a call hung until its node crashed\n    {call}"));
    }
    scenario.routine.inspect(|routine| routine.check_waits(&history, &mut studio, &mut report));
    if scenario.lone_fault {
        let victim = history.outages.first().map(|outage| outage.node);
        let is_misjudged =
            |&index: &usize| Some(index) != victim && studio.meter(index, "council_self_tests_failed") > 0;
        if let Some(index) = (0..studio.stations.len()).find(is_misjudged) {
            report.fail(Promise::Progress, format!("the healthy node {index} took itself for sick"));
        }
        check_stalls(&history, &studio, &mut report);
        count_waits(&history, &mut studio, victim);
    }
    studio.count("calls", history.events.len() as u64);
    studio
        .count("calls_in_doubt", history.events.iter().filter(|event| event.reply.is_none()).count() as u64);
    studio.count("simulated_seconds", studio.world.now().as_secs());
    studio.count("simulated_events", studio.world.events());
    Verdict { report, counts: std::mem::take(&mut studio.counts), digest: studio.world.digest() }
}

/// A node that holds its lock for long seems dead to the others, whatever the work was for.
fn check_turns(studio: &Studio, report: &mut Report) {
    for (index, station) in studio.stations.iter().enumerate() {
        let held = station.computer.longest_turn();
        if held >= TURN_MAX {
            report.fail(Promise::Progress, format!("node {index} held its lock for {held:?} at a stretch"));
        }
    }
}

fn may_fill(scenario: &Scenario) -> bool {
    scenario.cramped || scenario.harms.contains(&crate::Harm::FullDisk)
}

pub(crate) fn form(studio: &mut Studio) -> Result<(), String> {
    if let Some(age) = studio.scenario.first_backup_age() {
        studio.tick_until(age, |_| false);
        studio.first_backups = studio.stations.iter().map(|station| station.computer.disk().copy()).collect();
    }
    wait_for_rest(studio, "forming")?;
    wait_for_health(studio, "forming")?;
    let client = studio.client(0).ok_or("the founder is down")?;
    let prepared = studio.stations[0].computer.run_within(STAGE_LIMIT, async move { client.prepare().await });
    prepared
        .ok_or("the first files were never made")?
        .map_err(|fault| format!("making the first files: {fault}"))
}

fn stages(studio: &mut Studio) -> Result<(), String> {
    form(studio)?;
    crate::snapshots::begin(studio)?;
    let mut nemesis = Nemesis::default();
    let heavy = studio.scenario.heavy.then(|| HeavyRun::start(studio));
    strike_under_load(studio, &mut nemesis);
    tracing::info!("HEALED");
    wait_for_rest(studio, "healing")?;
    let is_one_gone = studio.up().len() < studio.stations.len();
    let released = studio.world.now() + if is_one_gone { OPEN_FILES_KEPT } else { Duration::ZERO };
    nemesis.finish_retirement(studio)?;
    nemesis.end_drain(studio);
    audit(studio, true)?;
    heavy.map_or(Ok(()), |heavy| heavy.finish(studio))?;
    crate::snapshots::finish(studio, nemesis.victim)?;
    if let Err(unhealthy) = wait_for_health(studio, "healing") {
        // Full disks have no room for the share of a node that is gone for good.
        if !is_one_gone || studio.fullness() < FULL {
            return Err(format!("{unhealthy}, {:.0}% full", studio.fullness() * 100.0));
        }
        studio.count("repairs_that_needed_room", 1);
        make_room(studio, &nemesis, released)?;
        wait_for_room_and_health(studio)?;
    }

    if studio.up().len() >= 5 && studio.random.bool() {
        wait_for_scrub(studio, &nemesis)?;
        lose_any_two(studio)
    } else if may_fill(&studio.scenario) {
        make_room(studio, &nemesis, released)?;
        wait_for_room_and_health(studio)
    } else if !studio.scenario.lone_fault {
        wait_for_scrub(studio, &nemesis)?;
        boot_three_without_their_disks(studio)
    } else {
        Ok(())
    }
}

/// Damage that nobody has found yet is one more lost disk than the last stage counts on.
fn wait_for_scrub(studio: &mut Studio, nemesis: &Nemesis) -> Result<(), String> {
    if nemesis.has_damaged {
        studio.tick_until(2 * SCRUB_PERIOD, |_| false);
        wait_for_rest(studio, "scrubbing")?;
        wait_for_health(studio, "scrubbing")?;
        studio.count("audits_after_a_scrub", 1);
    }
    Ok(())
}

/// That is more than parity covers, so status may say anything but the untruth: whenever it says that the data is
/// safe, all of it must be readable. Then either the real disks return and nothing may be missing, or an operator
/// accepts the loss and the cluster must become healthy.
fn boot_three_without_their_disks(studio: &mut Studio) -> Result<(), String> {
    let mut machines = studio.up();
    studio.random.shuffle(&mut machines);
    let holders = studio.holders_of_a_kept_file();
    machines.sort_by_key(|index| !holders.contains(index));
    // The council must keep its majority.
    let seated: Vec<usize> = machines.iter().copied().filter(|&index| studio.has_seat(index)).collect();
    machines.retain(|index| !seated[seated.len().saturating_sub(1) / 2..].contains(index));
    let Some(machines) = machines.get(..3) else { return Ok(()) };
    tracing::info!(?machines, "THREE EMPTY DISKS");
    studio.count("runs_with_three_empty_disks", 1);
    let take_disk = |&index: &usize| {
        let pause = SETTLING_TIME.mul_f64(3.0 * studio.random.f64());
        studio.take_down(index, pause);
        let station = &mut studio.stations[index];
        let disk = station.computer.disk().copy();
        station.computer.disk().wipe();
        // A node that the cluster has done without meanwhile starts afresh.
        station.has_old_disk = true;
        disk
    };
    let disks: Vec<DiskImage> = machines.iter().map(take_disk).collect();
    wait_for_rest(studio, "booting with empty disks")?;

    let end = studio.world.now() + Duration::from_secs(studio.random.u64(3..20));
    while studio.world.now() < end {
        let status = status(studio);
        if status.as_ref().is_some_and(|it| it.data == DataState::Safe) {
            studio.count("audits_after_three_empty_disks", 1);
            return audit(studio, false)
                .map_err(|_| format!("data was unreadable, but status was {status:?}"));
        }
        studio.tick_until(STATUS_PERIOD / 5, |_| false);
    }

    if studio.random.u8(..3) == 0 {
        return accept_loss(studio);
    }
    tracing::info!("REAL DISKS");
    for (&index, disk) in machines.iter().zip(&disks) {
        let pause = SETTLING_TIME.mul_f64(3.0 * studio.random.f64());
        studio.take_down(index, pause);
        studio.stations[index].computer.disk().restore(disk);
    }
    wait_for_rest(studio, "putting the real disks back")?;
    wait_for_health(studio, "putting the real disks back")?;
    audit(studio, true)
}

fn accept_loss(studio: &mut Studio) -> Result<(), String> {
    tracing::info!("ACCEPTING THE LOSS");
    studio.count("losses_accepted", 1);
    let station = &studio.stations[studio.random.choice(studio.up()).ok_or("no node is up")?];
    let State::Up { node, .. } = &station.state else {
        unreachable!("it was chosen among those that are up")
    };
    let (operator, view, gone) = (node.operator().clone(), node.view().clone(), gone(studio));
    let _operator_at_work = station.computer.spawn(async move {
        let host = view.host();
        while operator.petition(&Petition::WriteOff(Vec::new())).await.is_err() {
            host.sleep(STATUS_PERIOD).await;
        }
        loop {
            host.sleep(STATUS_PERIOD).await;
            let round = operator.accept_losses().await;
            // The command ends there, and is run again only if status asks for it.
            if round.is_final() && round.segments == 0 {
                view.map_changed().wait_until(|| view.map().readability >= Readability::Unavailable).await;
            }
            // The command then asks for the machines that are down to be started, or named with `--gone`.
            if round.shards_pending == 0 && !round.is_final() && !gone.is_empty() {
                let nodes = operator.survey(false).await.nodes.into_iter();
                let named = Vec::from_iter(
                    nodes.filter(|it| !it.forgotten && gone.contains(&it.name)).map(|it| it.id),
                );
                if !named.is_empty() {
                    let _or_in_the_next_round = operator.petition(&Petition::WriteOff(named)).await;
                }
            }
        }
    });
    wait_for_health(studio, "accepting a loss")?;
    read_survivors(studio)
}

/// Every kept file that `larkfs fsck` does not name must still be there, and read right.
fn read_survivors(studio: &mut Studio) -> Result<(), String> {
    let index = studio.random.choice(studio.up()).ok_or("no node is up")?;
    let (worker, station) = (studio.client(index).ok_or("no node is up")?, &studio.stations[index]);
    let State::Up { node, .. } = &station.state else { unreachable!("it has a client") };
    let (node, may_ask_again) = (node.clone(), studio.scenario.weather.straggler_delay >= FSCK_PATIENCE);
    let reading = station.computer.spawn(async move {
        let kept = node.fs().lookup(Ino::ROOT, b"kept").await.ok()??;
        let (mut lost, mut next) = (Vec::new(), Some(Place { dir: kept.ino, after: None }));
        while let Some(place) = next {
            let mut page = node.operator().check(place.clone()).await;
            while may_ask_again && !page.as_ref().is_ok_and(is_conclusive) {
                node.view().host().sleep(STATUS_PERIOD).await;
                page = node.operator().check(place.clone()).await;
            }
            let page = page.ok()?;
            let findings = page.findings.iter().filter(|finding| finding.condition == Condition::Lost);
            lost.extend(
                findings.map(|finding| String::from_utf8_lossy(finding.name.as_bytes()).into_owned()),
            );
            next = page.next;
        }
        worker.audit_keepsakes(&lost).await.ok()
    });
    studio.count("audits_after_an_accepted_loss", 1);
    studio.tick_until(STAGE_LIMIT, |_| reading.is_ready());
    reading.take().flatten().ok_or("the files that survived a loss could not be read".into())
}

/// A file is `Unavailable` if a manager or a store did not answer in time, which says neither that it is lost nor that it is not.
fn is_conclusive(page: &Checked) -> bool {
    page.findings.iter().all(|finding| finding.condition != Condition::Unavailable)
}

pub(crate) fn status(studio: &mut Studio) -> Option<Status> {
    let answer = studio.ask_status()?;
    studio.tick_until(STAGE_LIMIT, |_| answer.is_ready());
    answer.take()
}

/// "Ok" means that any two nodes may go, or a zone, also if the others lose power with them and come back.
/// One of fewer than six zones may hold more than the others can do without. Reads may then wait for it, so it returns.
fn lose_any_two(studio: &mut Studio) -> Result<(), String> {
    studio.tick_until(SETTLING_TIME, |_| false);
    let mut up = studio.up();
    studio.random.shuffle(&mut up);
    let is_blackout = studio.random.u8(..4) == 0;
    let zone = |index: usize| index.checked_rem(studio.scenario.zones);
    let (down, up): (Vec<usize>, Vec<usize>) = match zone(up[0]) {
        None => (up[..2].into(), up[2..].into()),
        doomed => up.iter().partition(|&&index| zone(index) == doomed),
    };
    tracing::info!(?down, is_blackout, "TWO DOWN");
    let may_stay_down = down.len() <= 2 || studio.scenario.zones >= ZONES_PROMISED || is_spare(studio, &down);
    if !may_stay_down {
        studio.count("zones_that_returned", 1);
        studio.needed_zone_down_at = Some(studio.world.now());
    }
    let absence = if may_stay_down { Duration::MAX } else { LARGE_ZONE_ABSENCE };
    down.iter().for_each(|&index| studio.take_down(index, absence));
    if is_blackout {
        for &index in &up {
            let pause = SETTLING_TIME.mul_f64(3.0 * studio.random.f64());
            lose_power(studio, index, pause);
            studio.power_back_at = studio.power_back_at.max(Some(studio.world.now() + pause));
        }
        wait_for_rest(studio, "a blackout with two nodes missing")?;
        studio.count("cold_starts_with_two_down", 1);
    }
    studio.count("audits_with_two_down", 1);
    audit(studio, false)
}

/// Whether these stations have no more of any group than parity covers, and a minority of each shard and of the council.
fn is_spare(studio: &Studio, stations: &[usize]) -> bool {
    let view_of = |&index: &usize| match &studio.stations[index].state {
        State::Up { node, .. } => Some(node.view()),
        _ => None,
    };
    let nodes: Vec<NodeId> = stations.iter().filter_map(view_of).map(|view| view.me()).collect();
    let Some(map) = stations.iter().filter_map(view_of).map(|view| view.map()).max_by_key(|map| map.version)
    else {
        return false;
    };
    let mut voters = map.shards.iter().map(|shard| &shard.replicas).chain([&map.council.seats]);
    voters.all(|all| 2 * all.iter().filter(|it| nodes.contains(&it.node)).count() < all.len())
        && map.groups.iter().all(|it| it.nodes().filter(|it| nodes.contains(it)).count() <= PARITY_FRAGMENTS)
}

/// Deleting must work on a full cluster, and writing must then resume by itself. Until `released`,
/// a node that is gone may have the files open.
fn make_room(studio: &mut Studio, nemesis: &Nemesis, released: Duration) -> Result<(), String> {
    // A node with a damaged disk may halt at any time, and take its client with it.
    let sound = studio.up().into_iter().find(|&index| Some(index) != nemesis.victim);
    let index = sound.ok_or("no sound node is up")?;
    let (client, computer) =
        (studio.client(index).ok_or("no node is up")?, studio.stations[index].computer.clone());
    let State::Up { mount, .. } = &studio.stations[index].state else { unreachable!("it has a client") };
    let heavy_client = studio.scenario.heavy.then(|| mount.client.clone());
    let resumed = computer.spawn(async move {
        if let Some(client) = heavy_client {
            crate::heavy::delete_files(&client).await.ok()?;
        }
        client.make_room().await.ok()
    });
    let limit = released.saturating_sub(studio.world.now()) + STAGE_LIMIT;
    studio.tick_until(limit, |_| resumed.is_ready());
    resumed.take().flatten().ok_or("writing did not resume after space was freed")?;
    studio.tick_until(released.saturating_sub(studio.world.now()), |studio| studio.fullness() < FULL / 2.0);
    Ok(())
}

pub(crate) fn strike_under_load(studio: &mut Studio, nemesis: &mut Nemesis) {
    studio.is_working.set(true);
    (0..studio.stations.len()).for_each(|index| studio.start_workers(index));
    let (start, gap) = (studio.world.now(), studio.scenario.gap);
    let mut next = start + studio.scenario.calm + Duration::from_millis(studio.random.u64(500..2000));
    nemesis.back_up(studio);
    studio.invite_latecomers(studio.scenario.duration);
    if studio.scenario.retires {
        nemesis.begin_retirement(studio);
    }
    while studio.world.now() < start + studio.scenario.duration {
        studio.tick();
        nemesis.pursue_retirement(studio);
        nemesis.undo_due(studio);
        if studio.world.now() >= next {
            if studio.scenario.drains {
                nemesis.drain_a_node(studio);
            }
            nemesis.strike(studio);
            if studio.random.u8(..3) == 0 {
                nemesis.back_up(studio);
            }
            let pause = if studio.scenario.lone_fault {
                studio.scenario.duration
            } else {
                gap.mul_f64(2.0 * studio.random.f64())
            };
            next = studio.world.now() + pause;
        }
    }
    nemesis.undo_all(studio);
    studio.tick_until(SETTLING_TIME, |_| false);
    studio.is_working.set(false);
}

pub(crate) fn wait_for_rest(studio: &mut Studio, after: &str) -> Result<(), String> {
    if studio.tick_until(STAGE_LIMIT, |studio| studio.is_at_rest()) {
        return Ok(());
    }
    let states = studio.stations.iter().map(|station| match station.state {
        State::Down { .. } => "down",
        State::Starting(..) => "starting",
        State::Up { .. } => "up",
        State::Stopping { .. } => "stopping",
    });
    Err(format!("after {after}, calls or nodes never finished: {:?}", states.collect::<Vec<_>>()))
}

/// Cramped disks may be full.
pub(crate) fn wait_for_health(studio: &mut Studio, after: &str) -> Result<(), String> {
    wait_for_status(studio, after, studio.scenario.cramped)
}

/// Once room has been made, no concern about room may be left.
fn wait_for_room_and_health(studio: &mut Studio) -> Result<(), String> {
    wait_for_status(studio, "freeing space", false)
}

fn wait_for_status(studio: &mut Studio, after: &str, may_be_full: bool) -> Result<(), String> {
    let (end, mut last) = (studio.world.now() + STAGE_LIMIT, None::<Status>);
    while studio.world.now() < end {
        last = status(studio);
        // "Full" outranks "degraded", so a lack of room for users' data or metadata must be the only concern.
        let is_well = |status: &Status| {
            let is_lack_of_room = |concern: &String| {
                concern.starts_with("the cluster is full:") || concern.contains("no room for more metadata:")
            };
            let is_only_full = status.health == Health::Full && status.concerns.iter().all(is_lack_of_room);
            status.nodes_up == studio.up().len()
                && (status.health == Health::Ok || is_only_full && may_be_full)
        };
        if last.as_ref().is_some_and(is_well) {
            tracing::info!(?last, "HEALTHY");
            return Ok(());
        }
        studio.tick_until(STATUS_PERIOD, |_| false);
    }
    for station in &studio.stations {
        if let State::Up { node, .. } = &station.state {
            tracing::info!(node = %node.view().me(), report = ?node.view().report(), "UNHEALTHY");
        }
    }
    Err(format!(
        "after {after}, the cluster never became healthy: {:?}",
        last.map(|last| (last.health, last.concerns))
    ))
}

/// Two nodes read everything back. With `save`, every node saves a file.
pub(crate) fn audit(studio: &mut Studio, save: bool) -> Result<(), String> {
    let mut up = studio.up();
    studio.random.shuffle(&mut up);
    let mut audits = Vec::new();
    for (rank, index) in up.into_iter().enumerate() {
        let Some(client) = studio.client(index) else { continue };
        let computer = studio.stations[index].computer.clone();
        let audit = computer.spawn(async move {
            if rank < 2 {
                client.audit().await;
            }
            if save {
                client.save_once_more().await;
            }
        });
        audits.push((audit, index));
    }
    let is_over = |studio: &mut Studio| {
        let up = studio.up();
        audits.retain(|(audit, index)| !audit.is_ready() && up.contains(index));
        audits.is_empty()
    };
    let with = if save { "after healing" } else { "with two nodes down" };
    studio.tick_until(STAGE_LIMIT, is_over).then_some(()).ok_or(format!("the audit {with} never ended"))
}

/// A seed that fails or passes says little of whether a change has made the waits for room better or worse.
fn count_waits(history: &History, studio: &mut Studio, victim: Option<usize>) {
    let spared = history.events.iter().filter(|it| Some(it.node) != victim && it.reply.is_some());
    let (refused, others): (Vec<_>, Vec<_>) = spared.partition(|it| it.found_no_room());
    studio.count("spared_calls_refused_room", refused.len() as u64);
    for (name, seconds) in [("spared_calls_over_3s", 3), ("spared_calls_over_4s", 4)] {
        let is_long = |it: &&&Event| it.is_hurried() && it.ended - it.began > seconds * 1_000_000_000;
        studio.count(name, others.iter().filter(is_long).count() as u64);
    }
}

/// The last stage's blackout is a second fault. After it, a call's time counts from the end of the wait for the missing.
/// So is the absence of a zone that reads may wait for. There a call's time counts from the zone's return.
fn check_stalls(history: &History, studio: &Studio, report: &mut Report) {
    let Some(fault) = history.outages.first() else { return };
    let is_cold_start = |call: &Event| {
        let [began, ended] = [call.began, call.ended].map(Duration::from_nanos);
        studio
            .power_back_at
            .is_some_and(|back| back <= began && ended <= back + MISSING_NODES_WAIT + STALL_MAX)
    };
    let waits_for_zone = |call: &Event| {
        let [began, ended] = [call.began, call.ended].map(Duration::from_nanos);
        studio
            .needed_zone_down_at
            .is_some_and(|down| down <= began && ended <= down + LARGE_ZONE_ABSENCE + STALL_MAX)
    };
    let is_judged = |call: &Event| {
        call.node != fault.node && !(call.found_no_room() || is_cold_start(call) || waits_for_zone(call))
    };
    if let Some(worst) = history.longest_call(is_judged)
        && Duration::from_nanos(worst.ended - worst.began) > STALL_MAX
    {
        report.fail(
            Promise::Progress,
            format!("one fault stalled another node for over {STALL_MAX:?}\n    {worst}"),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads the survivors of no loss, while every connection is held up for longer than `fsck` waits.
    fn read_survivors_amid_a_delay(scenario: Scenario) -> Result<(), String> {
        let mut studio = Studio::new(&scenario.with_harms(&[crate::Harm::WallClockJump]));
        form(&mut studio)?;
        strike_under_load(&mut studio, &mut Nemesis::default());
        wait_for_rest(&mut studio, "the load")?;
        // Or the lookup would wait the delay out, before `fsck` began.
        for station in &studio.stations {
            let State::Up { node, .. } = &station.state else { continue };
            let client = node.fs();
            station.computer.run(async move { client.lookup(Ino::ROOT, b"kept").await.unwrap() });
        }
        for station in &studio.stations {
            let (computer, host) = (station.computer.clone(), station.computer.host());
            computer.set_connection_delay(FSCK_PATIENCE * 2);
            let _heals = station.computer.spawn(async move {
                host.sleep(FSCK_PATIENCE * 15).await;
                computer.set_connection_delay(Duration::ZERO);
            });
        }
        read_survivors(&mut studio)
    }

    #[test]
    fn fsck_is_run_again_only_where_messages_may_be_held_up_for_longer_than_it_waits() {
        let mut scenario = Scenario::draw(1);
        scenario.plan.mix = larkfs_check::Plan::EVEN_MIX;
        assert_eq!(read_survivors_amid_a_delay(scenario.clone().with_stragglers(FSCK_PATIENCE * 4)), Ok(()));
        assert!(read_survivors_amid_a_delay(scenario).is_err());
    }
}
