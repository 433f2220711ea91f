//! `larkfs accept-loss`: names what is lost, and has the cluster carry on without it.

mod council;
mod waiting;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkfs_map::Petition;
use larkfs_node::{Refounding, Status, Verdict};
use larkfs_operator::{Acceptance, Condition, Mendings, Mismatch, NodeState, NodeSummary};
use serde::Serialize;

use self::waiting::explained;
use super::check::{Finding, walk};
use super::{Exit, Via, members, printable, word};
use crate::control::Request;
use crate::units::counted;

const POLL: Duration = Duration::from_millis(500);
/// The command gives up on shards that do not answer once nothing else has happened for this long.
const SHARDS_WAIT_MAX: Duration = Duration::from_secs(60);
/// And in any case after this long, if the cluster is still harmed.
const ACCEPTING_TIME_MAX: Duration = Duration::from_secs(600);
/// The files are named again if more losses are found meanwhile, but not for ever.
const NAMINGS_MAX: usize = 4;
/// The council leaves `lost` only once every manager has reported the acceptance.
const VERDICT_WAIT_MAX: Duration = Duration::from_secs(20);

/// The fields' names are what `--json` prints.
#[derive(Serialize)]
struct Report {
    accepted: bool,
    /// Set if the council was founded anew, or would be.
    council: Option<Refounding>,
    /// The nodes whose disks are given up, or would be.
    nodes: Vec<String>,
    /// A directory stands for all that is below it.
    files: Vec<Finding>,
    /// The files whose names have been mended since the nodes started.
    mended: Mendings,
    /// Why the list of files could not be made.
    error: Option<String>,
    health: Verdict,
    concerns: Vec<String>,
}

pub fn run(via: &Via, gone: &[String], is_confirmed: bool) -> Result<Exit> {
    let via = &via.by_data_directory()?;
    // A node that is waiting for its cluster has no status.
    let health = || via.ask::<Status>(Request::Status).map_or(Verdict::Isolated, |status| status.health);
    let ask_nodes = || via.ask(Request::Refound { gone: gone.into(), is_confirmed });
    if health() >= Verdict::Unavailable
        && let Some(refounding) = explained(via, "asking every node what it holds", ask_nodes)?
    {
        return refound(via, refounding, is_confirmed);
    }
    ensure!(
        health() != Verdict::Isolated,
        "this node has yet to reach the council, but other nodes hear it: check this node's network, or ask one of those"
    );
    let nodes = nodes_to_write_off(via, gone)?;
    let mut files = unreadable_files(via);
    // The check itself may have met a loss that nobody knew of.
    let mut status: Status = via.ask(Request::Status)?;
    let is_harmed = |status: &Status| matches!(status.health, Verdict::Lost | Verdict::Unavailable);
    let has_dangling = files.iter().flatten().any(|file| file.condition == Condition::Dangling);
    // Nodes that are named are given up even if no file needs them, so that they cannot come back as a later cluster.
    let accepted = is_confirmed
        && (is_harmed(&status) || has_dangling || !gone.is_empty() || has_waiting_stand_in(via, &nodes)?);
    if accepted {
        via.ask::<()>(Request::Petition(Petition::WriteOff(nodes.iter().map(|node| node.id).collect())))?;
        files = accept_and_name_files(via);
        status = await_verdict(via)?;
    }
    let exit = if is_harmed(&status) { Exit::Critical } else { Exit::Ok };
    let report = Report {
        accepted,
        council: None,
        nodes: nodes.iter().map(|node| format!("{} ({})", node.name, node.id)).collect(),
        error: files.as_ref().err().map(|error| format!("{error:#}")),
        files: files.unwrap_or_default(),
        mended: via.ask(Request::Mendings).unwrap_or_default(),
        health: status.health,
        concerns: status.concerns,
    };
    via.print(&report, describe)?;
    Ok(exit)
}

/// The files can be named only once the new council works.
fn refound(via: &Via, refounding: Refounding, accepted: bool) -> Result<Exit> {
    let (files, health, concerns) = if accepted {
        explained(via, "waiting for the nodes to start again", || council::await_return(via, &refounding))?;
        let (files, status) = (accept_and_name_files(via), await_verdict(via)?);
        (files, status.health, status.concerns)
    } else {
        (Err(anyhow!("the files cannot be named until then")), Verdict::Isolated, Vec::new())
    };
    let report = Report {
        accepted,
        nodes: refounding.nodes_given_up.clone(),
        council: Some(refounding),
        error: files.as_ref().err().map(|error| format!("{error:#}")),
        files: files.unwrap_or_default(),
        mended: via.ask(Request::Mendings).unwrap_or_default(),
        health,
        concerns,
    };
    via.print(&report, describe)?;
    Ok(if health >= Verdict::Unavailable { Exit::Critical } else { Exit::Ok })
}

fn nodes_to_write_off(via: &Via, gone: &[String]) -> Result<Vec<NodeSummary>> {
    let mut named = Vec::new();
    for wanted in gone {
        let node = members::find(via, wanted)?;
        ensure!(matches!(node.state, NodeState::Down | NodeState::Lost), "{wanted} is up, so it is not gone");
        named.push(node.id);
    }
    let mut nodes = members::survey(via)?;
    nodes.retain(|node| node.forgotten || named.contains(&node.id));
    Ok(nodes)
}

/// Whether the machine of one of the `old` nodes is up with another disk, which has been given no duties.
fn has_waiting_stand_in(via: &Via, old: &[NodeSummary]) -> Result<bool> {
    let replaces_old =
        |new: &NodeSummary| old.iter().any(|old| (old.address, &old.name) == (new.address, &new.name));
    Ok(members::survey(via)?.iter().any(|node| !node.forgotten && node.slots == 0 && replaces_old(node)))
}

fn unreadable_files(via: &Via) -> Result<Vec<Finding>> {
    let checked = explained(via, "checking every file", || walk(via, Request::Check));
    let mut findings = checked.context("cannot name the files")?.findings;
    findings.retain(|finding| finding.condition > Condition::ReducedRedundancy);
    Ok(findings)
}

/// The files are named after the last acceptance that found anything, so no loss is accepted without being named.
fn accept_and_name_files(via: &Via) -> Result<Vec<Finding>> {
    explained(via, "waiting for every shard to check its files and names", || accept(via))?;
    for _ in 0..NAMINGS_MAX {
        let files = unreadable_files(via)?;
        let Acceptance { segments, are_names_pending, .. } = via.ask(Request::AcceptLosses)?;
        if segments == 0 {
            if files.iter().any(|file| file.condition == Condition::Dangling) {
                ensure!(
                    !are_names_pending,
                    "the names cannot be mended until every shard answers: run this again then"
                );
                explained(via, "removing the names that lead nowhere", || walk(via, Request::RemoveDangling))
                    .context("cannot remove the names that lead nowhere")?;
            }
            return Ok(files);
        }
    }
    bail!("more losses keep being found: run this again once no more machines go down")
}

fn accept(via: &Via) -> Result<()> {
    let (began, mut fewest_pending, mut progressed_at) = (Instant::now(), u64::MAX, Instant::now());
    loop {
        std::thread::sleep(POLL);
        let Acceptance { segments, shards_pending, are_names_pending } = via.ask(Request::AcceptLosses)?;
        if segments > 0 || shards_pending < fewest_pending {
            (fewest_pending, progressed_at) = (shards_pending, Instant::now());
        }
        if shards_pending == 0 {
            return Ok(());
        }
        if progressed_at.elapsed() >= SHARDS_WAIT_MAX || began.elapsed() >= ACCEPTING_TIME_MAX {
            let health = via.ask::<Status>(Request::Status).map_or(Verdict::Isolated, |it| it.health);
            if !waits_on(health, are_names_pending, began.elapsed())? {
                return Ok(());
            }
        }
    }
}

/// For shards that are overdue. While all of them work, they are mending names, which takes as long as there are names to
/// read, or copying lost files back. Those must not be named meanwhile, because the operator is told to delete them.
fn waits_on(health: Verdict, are_names_pending: bool, waited: Duration) -> Result<bool> {
    let do_all_work = health < Verdict::Unavailable;
    ensure!(
        !do_all_work || are_names_pending || waited < ACCEPTING_TIME_MAX,
        "some shards are still checking their files, and copying back what they can"
    );
    Ok(do_all_work)
}

fn await_verdict(via: &Via) -> Result<Status> {
    let began = Instant::now();
    explained(via, "waiting for the council's verdict", || {
        loop {
            let status: Status = via.ask(Request::Status)?;
            if status.health < Verdict::Unavailable || began.elapsed() >= VERDICT_WAIT_MAX {
                return Ok(status);
            }
            std::thread::sleep(POLL);
        }
    })
}

fn describe_mendings(Mendings { count, listed }: &Mendings) -> String {
    let line = |(mismatch, path): &(Mismatch, String)| {
        format!("{:18}  {}\n", word(mismatch), printable(path.as_ref()))
    };
    let total = format!("{} had names of another age, and can be reached again\n", counted(*count, "file"));
    listed.iter().map(line).chain((*count > 0).then_some(total)).collect()
}

fn describe(report: &Report) -> String {
    let mut text =
        report.council.as_ref().map(|it| council::describe(it, report.accepted)).unwrap_or_default();
    text += &describe_mendings(&report.mended);
    text.extend(report.files.iter().map(Finding::line));
    text += &match &report.error {
        Some(error) => format!("{error}\n"),
        None => format!("{} cannot be read\n", counted(report.files.len() as u64, "name")),
    };
    if report.accepted && report.files.iter().any(|file| file.condition == Condition::Dangling) {
        text += "the dangling names led nowhere, and have been removed\n";
    }
    let is_harmed = report.health >= Verdict::Unavailable;
    if !report.nodes.is_empty() && (is_harmed || report.accepted) {
        let verb = if report.accepted { "gave up" } else { "accepting would give up" };
        text += &format!("{verb} the disks of: {}\n", report.nodes.join(", "));
    }
    if is_harmed {
        text += &format!("the cluster's health is {}\n", word(report.health));
        text.extend(report.concerns.iter().map(|concern| format!("  {concern}\n")));
    }
    text + match (report.accepted, is_harmed) {
        (false, false) if report.files.iter().any(|file| file.condition == Condition::Dangling) => {
            "nothing was changed. Run this again with --yes to remove the names that lead nowhere"
        }
        (false, false) => "there is no loss to accept",
        (false, true) => {
            "nothing was changed. If a missing disk still exists, start its node, and its data comes back.\n\
             Otherwise run this again with --yes, and name with --gone any node that is down for good"
        }
        (true, false) if report.error.is_some() => {
            "the loss so far is accepted. Delete nothing yet, and run this again once status says ok"
        }
        (true, false) if report.files.is_empty() => "no file needs those disks",
        (true, false) => "the loss is accepted. Delete those files, or restore them from a backup",
        (true, true) => {
            "the loss so far is accepted, but some files still wait. Start the nodes that are down, or name them with --gone"
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_not_named_while_a_shard_that_works_may_still_copy_them_back() {
        assert!(waits_on(Verdict::Degraded, false, SHARDS_WAIT_MAX).unwrap());
        assert!(waits_on(Verdict::Degraded, false, ACCEPTING_TIME_MAX).is_err());
        assert!(waits_on(Verdict::Degraded, true, ACCEPTING_TIME_MAX).unwrap());
        assert!(!waits_on(Verdict::Unavailable, true, SHARDS_WAIT_MAX).unwrap());
    }
}
