//! Runs that end in more than the cluster can mend by itself, and the operator who then follows the guide.
//!
//! The machines are backed up in turn, under load and amid the seed's faults. Then several disks are put back at once, or
//! most of the council's are lost. The ordinary history is judged up to there, and the `archive` from start to end.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, NodeId};
use larkfs_check::OutageKind;
use larkfs_fs::{Client, Error, Kind};
use larkfs_map::Petition;
use larkfs_node::{Node, RefoundError, Verdict as Health, plight, refound};
use larkfs_operator::{Condition, Place};
use larkfs_world::{Computer, DiskImage, Outcome};

use crate::Harm;
use crate::archive::{Archive, File};
use crate::nemesis::{Nemesis, cancel_drain, lose_power};
use crate::run::{STAGE_LIMIT, audit, form, status, strike_under_load, wait_for_health, wait_for_rest};
use crate::scenario::one_of;
use crate::studio::{State, Studio};

const CALM: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(500);
/// The guide says to run the command again if it fails or is interrupted.
const COMMANDS_MAX: usize = 4;
/// The faults that may also strike while the cluster comes back.
const AFTERSHOCKS: [Harm; 5] = [Harm::Kill, Harm::PowerLoss, Harm::Pause, Harm::Isolation, Harm::Blackout];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disaster {
    AllRestored,
    /// From the same backups, with work in between.
    AllRestoredTwice,
    /// Two or more, beside machines that have run on.
    SomeRestored,
    MostSeatsEmptied,
}

impl Disaster {
    pub const ALL: [Disaster; 4] = [
        Disaster::AllRestored,
        Disaster::AllRestoredTwice,
        Disaster::SomeRestored,
        Disaster::MostSeatsEmptied,
    ];
}

pub(crate) fn stages(studio: &mut Studio, archive: &Rc<Archive>, disaster: Disaster) -> Result<(), String> {
    form(studio)?;
    work_calmly(studio, archive);
    // A save that only emptied disks had acknowledged may be lost unnamed, so there the promise ends with the last calm.
    let mut safe_until = studio.world.now();
    archive.is_open.set(true);
    let mut nemesis = Nemesis::default();
    let backups = plan_backups(studio, &mut nemesis);
    strike_under_load(studio, &mut nemesis);
    wait_for_rest(studio, "healing")?;
    audit(studio, true)?;
    let drained = nemesis.drained.or(nemesis.retiree);
    nemesis.finish_retirement(studio)?;
    nemesis.end_drain(studio);
    if studio.random.bool() {
        wait_for_health(studio, "healing")?;
        work_calmly(studio, archive);
        safe_until = studio.world.now();
    }
    end_history(studio);
    let backups = backups.take();
    if disaster != Disaster::MostSeatsEmptied {
        safe_until = backups.values().map(|&(taken_at, _)| taken_at).min().unwrap_or(safe_until);
    }

    for _ in 0..if disaster == Disaster::AllRestoredTwice { 2 } else { 1 } {
        archive.is_open.set(true);
        strike(studio, archive, disaster, &backups);
        let named = recover(studio, archive, drained)?;
        // Only copies of all the disks at one moment are a backup. Among others, what has moved may be whole in none.
        let is_backup = matches!(disaster, Disaster::AllRestored | Disaster::AllRestoredTwice)
            && backups.values().all(|&(taken_at, _)| taken_at == safe_until);
        let may_lose = !is_backup;
        let is_old = move |saved_at: Duration| saved_at < safe_until;
        judge(studio, archive, &named, may_lose, is_old)?;

        let recovered_at = studio.world.now();
        work_calmly(studio, archive);
        for index in studio.up() {
            lose_power(studio, index, POLL);
        }
        wait_for_rest(studio, "a power cut that followed a disaster")?;
        wait_for_health(studio, "a power cut that followed a disaster")?;
        judge(studio, archive, &named, may_lose, is_old)?;
        judge(studio, archive, &named, false, move |saved_at| saved_at > recovered_at)?;
    }
    Ok(())
}

fn work_calmly(studio: &mut Studio, archive: &Archive) {
    archive.is_open.set(true);
    studio.tick_until(CALM, |_| false);
    archive.is_open.set(false);
    studio.tick_until(CALM / 2, |_| false);
}

/// By station, each with the time at which it was taken.
type Backups = BTreeMap<usize, (Duration, DiskImage)>;

fn plan_backups(studio: &mut Studio, nemesis: &mut Nemesis) -> Rc<RefCell<Backups>> {
    let (backups, duration) = (Rc::<RefCell<Backups>>::default(), studio.scenario.duration);
    let round = duration.mul_f64(one_of(&mut studio.random, &[0.0, 0.1, 0.5, 1.0]));
    let first = (duration - round).mul_f64(studio.random.f64());
    for index in 0..studio.stations.len() {
        let (backups, after) = (backups.clone(), first + round.mul_f64(studio.random.f64()));
        nemesis.later(studio, after, move |studio| {
            let image = studio.stations[index].computer.disk().copy();
            backups.borrow_mut().insert(index, (studio.world.now(), image));
        });
    }
    backups
}

/// Kills the ordinary load's programs, since what they would see next may rightly be old.
fn end_history(studio: &mut Studio) {
    for index in studio.up() {
        studio.note_outage(index, OutageKind::Crash, studio.world.now(), studio.world.now());
        studio.start_workers(index);
    }
    studio.close_outages();
    studio.lines_judged = Some(studio.lines.borrow().len());
}

fn strike(studio: &mut Studio, archive: &Archive, disaster: Disaster, backups: &Backups) {
    let mut machines = Vec::from_iter(0..studio.stations.len());
    studio.random.shuffle(&mut machines);
    match disaster {
        Disaster::AllRestored | Disaster::AllRestoredTwice => {}
        Disaster::SomeRestored => machines.truncate(studio.random.usize(2..machines.len())),
        Disaster::MostSeatsEmptied => {
            machines.sort_by_key(|&index| !studio.has_seat(index));
            machines.truncate(if machines.len() < 5 { 2 } else { 3 });
        }
    }
    let are_snapshots = disaster != Disaster::MostSeatsEmptied && studio.random.u8(..3) == 0;
    tracing::info!(?disaster, ?machines, are_snapshots, "DISASTER");
    studio.count(&format!("disaster_{disaster:?}"), 1);
    archive.disasters.update(|count| count + 1);
    studio.stations.iter_mut().for_each(|station| station.has_old_disk = true);
    for index in machines {
        let pause = CALM.mul_f64(studio.random.f64());
        lose_power(studio, index, pause);
        let (disk, (_, backup)) = (studio.stations[index].computer.disk(), &backups[&index]);
        match disaster {
            Disaster::MostSeatsEmptied => disk.wipe(),
            _ if are_snapshots => disk.restore(backup),
            _ => disk.restore(&backup.file_by_file()),
        }
    }
}

/// Returns the names that the command has reported as unreadable.
fn recover(
    studio: &mut Studio,
    archive: &Archive,
    drained: Option<NodeId>,
) -> Result<BTreeSet<String>, String> {
    let mut nemesis = Nemesis::default();
    let (end, mut named) = (studio.world.now() + CALM * studio.random.u32(2..8), BTreeSet::new());
    let harms = std::mem::replace(&mut studio.scenario.harms, AFTERSHOCKS.into());
    let has_aftershocks = studio.random.bool();
    let mut hasty_command = None;
    while studio.world.now() < end {
        nemesis.undo_due(studio);
        if has_aftershocks && studio.random.u8(..8) == 0 {
            hasty_command = ask_to_refound(studio, false).or(hasty_command);
            let into_the_command = Duration::from_millis(studio.random.u64(..40));
            studio.world.run_for(into_the_command);
            nemesis.strike(studio);
        }
        studio.tick_until(POLL, |_| false);
    }
    nemesis.undo_all(studio);
    studio.scenario.harms = harms;
    archive.is_open.set(false);
    studio.tick_until(STAGE_LIMIT, |_| {
        hasty_command.as_ref().is_none_or(|(it, computer)| it.is_ready() || !computer.is_running())
    });

    let mut failure = String::new();
    for _ in 0..COMMANDS_MAX {
        studio.tick_until(CALM * 4, |_| false);
        studio.count("commands_after_a_disaster", 1);
        let outcome = accept_loss(studio).and_then(|names| {
            named.extend(names);
            wait_for_rest(studio, "a disaster")?;
            match (wait_for_health(studio, "a disaster"), drained) {
                (Err(_), Some(node)) if advises_only_to_cancel_a_drain(studio) => {
                    cancel_drain(studio, node);
                    wait_for_health(studio, "a disaster")
                }
                (outcome, _) => outcome,
            }
        });
        let Err(reason) = outcome else { return Ok(named) };
        tracing::info!(reason, "THE COMMAND HAS FAILED");
        failure = reason;
    }
    Err(format!("the operator could not mend the cluster: {failure}"))
}

/// A backup can bring back a drain that the operator had cancelled or finished. Status may then ask him to cancel it.
fn advises_only_to_cancel_a_drain(studio: &mut Studio) -> bool {
    let mut concerns = status(studio).map(|it| it.concerns).unwrap_or_default();
    // Status says that beside `ok` too.
    concerns.retain(|it| !it.starts_with("files whose loss was accepted are still there"));
    matches!(&concerns[..], [only] if only.contains("cancel a drain"))
}

fn node_at(studio: &Studio, index: usize) -> Option<Node> {
    match &studio.stations[index].state {
        State::Up { node, .. } => Some(node.clone()),
        _ => None,
    }
}

/// The names of the machines that are off for good.
pub(crate) fn gone(studio: &Studio) -> Vec<String> {
    let is_gone =
        |&index: &usize| matches!(studio.stations[index].state, State::Down { until: Duration::MAX });
    (0..studio.stations.len()).filter(is_gone).map(|index| format!("c{index}")).collect()
}

type Refounded = Outcome<Result<bool, String>>;

/// The first half of `larkfs accept-loss --yes`, on a machine that has its data.
///
/// A machine that got a new image after its backup comes back as its earlier node. If the operator knows that `all_are_on`,
/// the later one is named as gone, as the command then suggests.
fn ask_to_refound(studio: &mut Studio, all_are_on: bool) -> Option<(Refounded, Computer)> {
    let has_data = |&index: &usize| {
        let computer = &studio.stations[index].computer;
        computer.is_running() && computer.disk().size_of("raft.db") > 0
    };
    let able = Vec::from_iter((0..studio.stations.len()).filter(has_data));
    let index = studio.random.choice(able)?;
    let (computer, node, mut gone) =
        (studio.stations[index].computer.clone(), node_at(studio, index), gone(studio));
    tracing::info!(index, ?gone, "THE COMMAND");
    let rpc = computer.rpc();
    let outcome = computer.spawn(async move {
        let ask = async |gone: &[String]| match &node {
            Some(node) if node.status().await.health < Health::Unavailable => Ok(None),
            Some(node) => node.refound(gone, true).await,
            None => refound(&rpc, gone, true).await,
        };
        let mut first = ask(&gone).await;
        // A machine that died before it could join is in no map, and the command says so.
        while let Err(RefoundError::Unknown(name)) = &first
            && let Some(at) = gone.iter().position(|it| it == name)
        {
            gone.remove(at);
            first = ask(&gone).await;
        }
        let refounding = match first {
            Err(RefoundError::Awaited(labels)) if all_are_on => {
                let ids = labels.iter().filter_map(|label| Some(label.split(['(', ')']).nth(1)?.to_owned()));
                ask(&Vec::from_iter(ids.chain(gone))).await
            }
            refounding => refounding,
        };
        refounding.map(|it| it.is_some()).map_err(|error| error.to_string())
    });
    Some((outcome, computer))
}

/// What `larkfs accept-loss --yes` does.
fn accept_loss(studio: &mut Studio) -> Result<BTreeSet<String>, String> {
    // It is also run on each machine that asks for that, because a founding has lacked its later changes.
    for computer in studio.stations.iter().map(|it| &it.computer).filter(|it| it.is_running()) {
        let rpc = computer.rpc();
        drop(computer.spawn(async move { plight(&rpc, true).await }));
    }
    let (outcome, computer) = ask_to_refound(studio, true).ok_or("no machine has its data")?;
    studio.tick_until(STAGE_LIMIT, |_| outcome.is_ready() || !computer.is_running());
    if outcome.take().ok_or("the command never answered")?? {
        studio.count("councils_founded_anew", 1);
        studio.tick_until(CALM, |_| false);
        studio.tick_until(STAGE_LIMIT / 2, |studio| studio.is_at_rest());
    }
    let (node, gone) = (node_at(studio, computer.index()).ok_or("the node has not mounted")?, gone(studio));
    let accepting = computer.spawn(async move {
        let (operator, host) = (node.operator(), node.view().host());
        let (nodes, map) = (operator.survey(false).await.nodes, node.view().map());
        // The guide has the operator name the later node of a machine that has come back as an earlier one.
        let is_back = |name| nodes.iter().any(|it| it.name == name && map.is_up(it.id));
        let named = nodes.iter().filter(|it| {
            it.forgotten || gone.contains(&it.name) || !map.is_up(it.id) && is_back(it.name.as_str())
        });
        let nodes: Vec<NodeId> = named.map(|it| it.id).collect();
        operator.petition(&Petition::WriteOff(nodes)).await.map_err(|error| error.to_string())?;
        loop {
            host.sleep(POLL).await;
            if operator.accept_losses().await.shards_pending > 0 {
                continue;
            }
            let named = name_unreadable_files(&node).await?;
            if operator.accept_losses().await.segments == 0 {
                return Ok(named);
            }
        }
    });
    studio.tick_until(STAGE_LIMIT, |_| accepting.is_ready());
    accepting.take().ok_or("some shards never accepted their losses")?
}

async fn name_unreadable_files(node: &Node) -> Result<BTreeSet<String>, String> {
    let (mut named, mut pending) = (BTreeSet::new(), vec![Place { dir: Ino::ROOT, after: None }]);
    while let Some(place) = pending.pop() {
        let page = node.operator().remove_dangling(place).await.map_err(|error| error.to_string())?;
        let unreadable = page.findings.iter().filter(|it| it.condition > Condition::ReducedRedundancy);
        named.extend(unreadable.map(|it| String::from_utf8_lossy(it.name.as_bytes()).into_owned()));
        pending
            .extend(page.subdirectories.iter().map(|&(_, dir)| Place { dir, after: None }).chain(page.next));
    }
    Ok(named)
}

/// No file may hold a wrong byte, or be unreadable unless it was `named`. Those whose time of saving `is_promised` must be whole.
/// If the disaster `may_lose` some, it is enough that they were named, or that their whole shard is known to be lost.
fn judge(
    studio: &mut Studio,
    archive: &Archive,
    named: &BTreeSet<String>,
    may_lose: bool,
    is_promised: impl Fn(Duration) -> bool + 'static,
) -> Result<(), String> {
    let index = studio.random.choice(studio.up()).ok_or("no node is up")?;
    let node = node_at(studio, index).ok_or("no node is up")?;
    let (files, named) = (archive.files.borrow().clone(), named.clone());
    let judging = studio.stations[index].computer.spawn(async move {
        let (client, mut promised) = (node.fs(), 0);
        let reachable =
            reachable_files(&client).await.map_err(|error| format!("listing the tree: {error}"))?;
        for (ino, file) in files {
            // In `lost+found`, a name has a prefix.
            let is_named = named.iter().any(|name| name.ends_with(&file.name));
            let is_whole = reachable.contains(&ino)
                && match file.is_whole(&client, ino).await {
                    Ok(is_whole) => is_whole?,
                    Err(Error::DataLost) if is_named => false,
                    Err(error) => return Err(format!("{file:?} was not named, and gives: {error}")),
                };
            let is_excused = may_lose && (is_named || node.view().map().is_placeholder(ino.shard()));
            if matches!(file, File { saved_at: Some(at), may_be_deleted: false, .. } if is_promised(at)) {
                promised += 1;
                if !is_whole && !is_excused {
                    let is_reachable = reachable.contains(&ino);
                    return Err(format!(
                        "{ino} is lost (named: {is_named}, has a name: {is_reachable}): {file:?}"
                    ));
                }
            }
        }
        Ok(promised)
    });
    studio.tick_until(STAGE_LIMIT, |_| judging.is_ready());
    let promised = judging.take().ok_or("the files could not be read after a disaster")??;
    studio.count("files_judged_after_a_disaster", promised);
    Ok(())
}

async fn reachable_files(client: &Client) -> larkfs_fs::Result<BTreeSet<Ino>> {
    let (mut files, mut pending) = (BTreeSet::new(), vec![Ino::ROOT]);
    while let Some(dir) = pending.pop() {
        let (handle, mut offset) =
            (scopeguard::guard(client.opendir(dir).await?, |it| client.releasedir(it)), 0);
        while let page @ [.., last] = &client.readdir(*handle, offset, usize::MAX).await?[..] {
            offset = last.next;
            for it in page.iter().filter(|it| !matches!(&it.name[..], b"." | b"..")) {
                match it.entry.kind {
                    Kind::Directory => pending.push(it.entry.ino),
                    _ => _ = files.insert(it.entry.ino),
                }
            }
        }
    }
    Ok(files)
}
