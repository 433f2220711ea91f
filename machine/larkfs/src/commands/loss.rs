//! `larkfs accept-loss`: names what is lost, and has the cluster carry on without it.

mod council;
mod waiting;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use larkfs_map::Petition;
use larkfs_node::{Plight, Refounding, Status, Verdict};
use larkfs_operator::{Acceptance, Condition, Mendings, Mismatch, NodeState, NodeSummary};
use serde::Serialize;

use self::waiting::explained;
use super::check::{Finding, check_all, describe_unnamed, walk};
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
    /// How many more cannot be read, and were not found by any name.
    files_unnamed: u64,
    /// Set if any file is listed as `unavailable`, or the command has not seen the end of all copying back.
    /// In the second case, a run with `--yes` lists no file as `lost`.
    files_may_come_back: bool,
    /// Set if no file is listed, but what cannot be read is in a snapshot, or in a deleted file that is still open.
    only_history_is_harmed: bool,
    /// The files whose names have been mended since the nodes started.
    mended: Mendings,
    /// Why the list of files could not be made.
    error: Option<String>,
    health: Verdict,
    concerns: Vec<String>,
}

impl Report {
    /// A script takes success to mean that the list of files is whole.
    fn exit(&self) -> Exit {
        let is_whole = self.error.is_none() && self.files_unnamed == 0;
        if is_whole && self.health < Verdict::Unavailable { Exit::Ok } else { Exit::Critical }
    }
}

/// The files that cannot be read.
struct Naming {
    files: Vec<Finding>,
    unnamed: u64,
    is_final: bool,
    has_unreadable_segments: bool,
}

impl Naming {
    /// An operator deletes what is called lost, so a file that may yet come back is only called unavailable.
    fn after_acceptance(mut self, is_final: bool) -> Naming {
        self.is_final &= is_final;
        for file in self.files.iter_mut().filter(|file| !self.is_final && file.condition == Condition::Lost) {
            file.condition = Condition::Unavailable;
        }
        self
    }
}

pub fn run(via: &Via, gone: &[String], keep: &[String], is_confirmed: bool) -> Result<Exit> {
    let via = &via.by_data_directory()?;
    if !keep.is_empty() {
        let ask_nodes =
            || via.ask(Request::RefoundKeeping { gone: gone.into(), keep: keep.into(), is_confirmed });
        match explained(via, "asking every node what it holds", ask_nodes)? {
            Some(refounding) => return refound(via, refounding, is_confirmed),
            None => eprintln!("larkfs: no node that answers has another history than that"),
        }
    } else if let Ok(Some(plight)) = via.ask::<Option<Plight>>(Request::Plight { yields: is_confirmed })
        && plight.can_yield()
    {
        if !is_confirmed {
            return report_plight(via, plight);
        }
        eprintln!("larkfs: gave up the changes that only this node's disk had");
        explained(via, "waiting for this node to join", || council::await_joining(via))?;
    }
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
    // A dry run waits for nothing, and shows what `fsck` would.
    let mut naming = unreadable_files(via).map(|naming| Naming { is_final: false, ..naming });
    // The check itself may have met a loss that nobody knew of.
    let mut status: Status = via.ask(Request::Status)?;
    let is_harmed = |status: &Status| matches!(status.health, Verdict::Lost | Verdict::Unavailable);
    // An earlier run may have accepted their loss, and ended before it knew which of them would come back.
    let has_lost = unnamed(&naming) > 0
        || naming.iter().flat_map(|it| &it.files).any(|file| file.condition >= Condition::Lost);
    // Nodes that are named are given up even if no file needs them, so that they cannot come back as a later cluster.
    let names_any = gone.iter().any(|name| nodes.iter().any(|node| members::is_called(node, name)));
    let accepted =
        is_confirmed && (is_harmed(&status) || has_lost || names_any || has_waiting_stand_in(via, &nodes)?);
    if accepted {
        via.ask::<()>(Request::Petition(Petition::WriteOff(nodes.iter().map(|node| node.id).collect())))?;
        naming = accept_and_name_files(via);
        status = await_verdict(via)?;
    }
    let report = Report {
        accepted,
        council: None,
        nodes: nodes.iter().map(|node| format!("{} ({})", node.name, node.id)).collect(),
        error: naming.as_ref().err().map(|error| format!("{error:#}")),
        files_may_come_back: may_come_back(&naming),
        only_history_is_harmed: is_only_history_harmed(&naming),
        files_unnamed: unnamed(&naming),
        files: naming.map(|it| it.files).unwrap_or_default(),
        mended: via.ask(Request::Mendings).unwrap_or_default(),
        health: status.health,
        concerns: status.concerns,
    };
    via.print(&report, describe)?;
    Ok(report.exit())
}

fn report_plight(via: &Via, plight: Plight) -> Result<Exit> {
    let status = via.ask::<Status>(Request::Status);
    let (health, concerns) = status.map_or((Verdict::Isolated, Vec::new()), |it| (it.health, it.concerns));
    let report = Report {
        accepted: false,
        council: None,
        nodes: Vec::new(),
        files: Vec::new(),
        files_unnamed: 0,
        files_may_come_back: false,
        mended: Mendings::default(),
        only_history_is_harmed: false,
        error: Some(plight.to_string()),
        health,
        concerns,
    };
    via.print(&report, |_| format!("{plight}\nnothing was changed"))?;
    Ok(report.exit())
}

/// The files can be named only once the new council works.
fn refound(via: &Via, refounding: Refounding, accepted: bool) -> Result<Exit> {
    let (naming, health, concerns) = if accepted {
        explained(via, "waiting for the nodes to start again", || council::await_return(via, &refounding))?;
        let (naming, status) = (accept_and_name_files(via), await_verdict(via)?);
        (naming, status.health, status.concerns)
    } else {
        (Err(anyhow!("the files cannot be named until then")), Verdict::Isolated, Vec::new())
    };
    let report = Report {
        accepted,
        nodes: refounding.nodes_given_up.clone(),
        council: Some(refounding),
        error: naming.as_ref().err().map(|error| format!("{error:#}")),
        files_may_come_back: may_come_back(&naming),
        only_history_is_harmed: is_only_history_harmed(&naming),
        files_unnamed: unnamed(&naming),
        files: naming.map(|it| it.files).unwrap_or_default(),
        mended: via.ask(Request::Mendings).unwrap_or_default(),
        health,
        concerns,
    };
    via.print(&report, describe)?;
    Ok(report.exit())
}

fn unnamed(naming: &Result<Naming>) -> u64 {
    naming.as_ref().map_or(0, |it| it.unnamed)
}

fn is_only_history_harmed(naming: &Result<Naming>) -> bool {
    naming.as_ref().is_ok_and(|it| it.has_unreadable_segments && it.files.is_empty() && it.unnamed == 0)
}

fn may_come_back(naming: &Result<Naming>) -> bool {
    naming.as_ref().is_ok_and(|naming| {
        naming.files.iter().any(|file| match file.condition {
            Condition::Dangling => false,
            Condition::Lost => !naming.is_final,
            // A machine that did not answer during the walk leaves no record, so the acceptance can be final all the same.
            _ => true,
        })
    })
}

fn nodes_to_write_off(via: &Via, gone: &[String]) -> Result<Vec<NodeSummary>> {
    let mut nodes = members::survey(via)?;
    let is_down = |node: &NodeSummary| matches!(node.state, NodeState::Down | NodeState::Lost);
    let is_given_up =
        |node: &NodeSummary| node.forgotten || gone.iter().any(|name| members::is_called(node, name));
    // A node that an earlier run gave up has left the list. Its name passes, unless it could be a slip for another's.
    let may_be_slip = nodes.iter().any(|node| is_down(node) && !is_given_up(node));
    for wanted in gone {
        if may_be_slip || nodes.iter().any(|node| members::is_called(node, wanted)) {
            ensure!(is_down(members::find_among(&nodes, wanted)?), "{wanted} is up, so it is not gone");
        } else {
            eprintln!("larkfs: {wanted} is not in the cluster, and no other node is down");
        }
    }
    nodes.retain(is_given_up);
    Ok(nodes)
}

/// Whether the machine of one of the `old` nodes is up with another disk, which has been given no duties.
fn has_waiting_stand_in(via: &Via, old: &[NodeSummary]) -> Result<bool> {
    let replaces_old =
        |new: &NodeSummary| old.iter().any(|old| (old.address, &old.name) == (new.address, &new.name));
    Ok(members::survey(via)?.iter().any(|node| !node.forgotten && node.slots == 0 && replaces_old(node)))
}

fn unreadable_files(via: &Via) -> Result<Naming> {
    let mut checked =
        explained(via, "checking every file", || check_all(via)).context("cannot name the files")?;
    checked.findings.retain(|finding| finding.condition > Condition::ReducedRedundancy);
    Ok(Naming {
        files: checked.findings,
        unnamed: checked.unnamed,
        is_final: checked.shards_silent == 0,
        has_unreadable_segments: checked.has_unreadable_segments,
    })
}

fn accept_and_name_files(via: &Via) -> Result<Naming> {
    let began = Instant::now();
    let (naming, Acceptance { are_names_pending, .. }) = name_between_acceptances(
        || explained(via, "waiting for every shard to check its files and names", || accept(via)),
        || Ok((unreadable_files(via)?, via.ask(Request::AcceptLosses)?)),
        || began.elapsed() < ACCEPTING_TIME_MAX,
    )?;
    if naming.files.iter().any(|file| file.condition == Condition::Dangling) {
        ensure!(
            !are_names_pending,
            "the names cannot be mended until every shard answers: run this again then"
        );
        explained(via, "removing the names that lead nowhere", || walk(via, Request::RemoveDangling))
            .context("cannot remove the names that lead nowhere")?;
    }
    Ok(naming)
}

/// The files are named after the last acceptance that found anything, so no loss is accepted without being named.
/// `name` gives them with one more round of acceptance.
fn name_between_acceptances(
    accept: impl Fn() -> Result<Acceptance>,
    mut name: impl FnMut() -> Result<(Naming, Acceptance)>,
    has_time: impl Fn() -> bool,
) -> Result<(Naming, Acceptance)> {
    let mut outdated = 0;
    while outdated < NAMINGS_MAX {
        // What counts is the state before the walk, since a file may come back just after it has been looked at.
        let before = accept()?;
        let (naming, after) = name()?;
        // A shard's next manager must find out anew that nothing can be copied back, and duties move just after a loss.
        let is_unsettled_anew = before.is_final()
            && !after.is_final()
            && naming.files.iter().any(|file| file.condition == Condition::Lost);
        if after.segments > 0 {
            outdated += 1;
        } else if !is_unsettled_anew || !has_time() {
            return Ok((naming.after_acceptance(before.is_final() && after.is_final()), after));
        }
    }
    bail!("more losses keep being found: run this again once no more machines go down")
}

/// Returns the last round, which is not final if the command has given up waiting.
fn accept(via: &Via) -> Result<Acceptance> {
    let (began, mut progressed_at) = (Instant::now(), Instant::now());
    let mut fewest_pending = (u64::MAX, u64::MAX);
    loop {
        std::thread::sleep(POLL);
        let round: Acceptance = via.ask(Request::AcceptLosses)?;
        let pending = (round.shards_pending, round.segments_unsalvaged);
        if round.segments > 0 || pending < fewest_pending {
            (fewest_pending, progressed_at) = (pending, Instant::now());
        }
        if round.is_final() {
            return Ok(round);
        }
        if progressed_at.elapsed() >= SHARDS_WAIT_MAX || began.elapsed() >= ACCEPTING_TIME_MAX {
            let health = via.ask::<Status>(Request::Status).map_or(Verdict::Isolated, |it| it.health);
            // A copy that waits for room, or for a machine that is off, may wait for days.
            if round.shards_pending == 0 || !waits_on(health, round.are_names_pending, began.elapsed())? {
                return Ok(round);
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
    text.extend(describe_unnamed(report.files_unnamed));
    text += &match &report.error {
        Some(error) => format!("{error}\n"),
        None => {
            format!("{} cannot be read\n", counted(report.files.len() as u64 + report.files_unnamed, "name"))
        }
    };
    if report.only_history_is_harmed {
        text +=
            "but some data cannot be read that only snapshots have, or deleted files that are still open\n";
    }
    if report.accepted && report.files.iter().any(|file| file.condition == Condition::Dangling) {
        text += "the dangling names led nowhere, and have been removed\n";
    }
    if report.files_may_come_back {
        text += "some of those files may yet come back, so delete none of them\n";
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
        (false, false) if report.error.is_some() => {
            "nothing was changed, and it is not known whether any file is lost. Run this again once status says ok"
        }
        (false, false) => "there is no loss to accept",
        (false, true) => {
            "nothing was changed. If a missing disk still exists, start its node, and its data comes back.\n\
             Otherwise run this again with --yes, and name with --gone any node that is down for good"
        }
        (true, false) if report.error.is_some() => {
            "the loss so far is accepted. Delete nothing yet, and run this again once status says ok"
        }
        (true, false) if report.files_unnamed > 0 => {
            "the loss so far is accepted, but not all of its files have been named. Delete nothing yet, and run this again"
        }
        (true, false) if report.only_history_is_harmed => {
            "the loss is accepted. No present file needs those disks, but some earlier versions cannot be restored"
        }
        (true, false) if report.files.is_empty() => "no file needs those disks",
        (true, false) if report.files_may_come_back => {
            "the loss so far is accepted, but not all has been copied back, or a node did not answer. Start the nodes that \
             are down, or name them with --gone, make room if the disks are full, and run this again"
        }
        (true, false) => {
            "the loss is accepted. Delete those files that are listed as lost, or restore them from a backup"
        }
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

    #[test]
    fn a_run_that_could_not_check_the_files_does_not_pass_for_one_that_found_no_loss() {
        for accepted in [false, true] {
            let report = Report {
                accepted,
                council: None,
                nodes: Vec::new(),
                files_may_come_back: false,
                only_history_is_harmed: false,
                files_unnamed: 0,
                files: Vec::new(),
                mended: Mendings::default(),
                error: Some("cannot name the files".into()),
                health: Verdict::Degraded,
                concerns: Vec::new(),
            };
            assert!(matches!(report.exit(), Exit::Critical));
            assert!(!describe(&report).contains("no loss"));
        }
    }

    /// N860.
    #[test]
    fn managers_that_change_during_the_walk_are_waited_for_while_there_is_time() {
        let over = Acceptance::default();
        let named = |before, afters: &[Acceptance], has_time| {
            let mut afters = afters.iter();
            let name = || {
                let file =
                    Finding { path: "/scene".into(), ino: larkfs_base::Ino(2), condition: Condition::Lost };
                let naming =
                    Naming { files: vec![file], unnamed: 0, is_final: true, has_unreadable_segments: true };
                Ok((naming, *afters.next().expect("it walks no more than it must")))
            };
            name_between_acceptances(|| Ok(before), name, || has_time).ok().map(|it| it.0.files[0].condition)
        };
        for moved in [Acceptance { shards_pending: 1, ..over }, Acceptance { segments_unsalvaged: 1, ..over }]
        {
            let afters = [&[moved; NAMINGS_MAX][..], &[over]].concat();
            assert_eq!(named(over, &afters, true), Some(Condition::Lost));
            assert_eq!(named(over, &[moved], false), Some(Condition::Unavailable));
            assert_eq!(named(moved, &[moved], true), Some(Condition::Unavailable));
        }
        assert_eq!(named(over, &[Acceptance { segments: 1, ..over }; NAMINGS_MAX], true), None);
    }

    /// Whatever status says by the time at which the report is made.
    #[test]
    fn a_file_is_called_lost_and_fit_to_delete_only_once_nothing_more_can_come_back() {
        let printed = |round: Acceptance, health| {
            let file =
                Finding { path: "/scene".into(), ino: larkfs_base::Ino(2), condition: Condition::Lost };
            let naming =
                Ok(Naming { files: vec![file], unnamed: 0, is_final: true, has_unreadable_segments: true }
                    .after_acceptance(round.is_final()));
            describe(&Report {
                accepted: true,
                council: None,
                nodes: Vec::new(),
                files_may_come_back: may_come_back(&naming),
                only_history_is_harmed: is_only_history_harmed(&naming),
                files_unnamed: unnamed(&naming),
                files: naming.map(|it| it.files).unwrap_or_default(),
                mended: Mendings::default(),
                error: None,
                health,
                concerns: Vec::new(),
            })
        };
        let over = Acceptance::default();
        for round in [Acceptance { shards_pending: 1, ..over }, Acceptance { segments_unsalvaged: 1, ..over }]
        {
            for health in [Verdict::Degraded, Verdict::Unavailable, Verdict::Isolated] {
                let text = printed(round, health);
                assert!(text.starts_with("unavailable") && text.contains("delete none"), "{text}");
                assert!(!text.contains("Delete those"), "{text}");
            }
        }
        let text = printed(over, Verdict::Ok);
        assert!(text.starts_with("lost") && text.contains("Delete those"), "{text}");
    }

    #[test]
    fn no_deleting_is_advised_of_a_list_with_a_file_whose_machines_only_did_not_answer() {
        let printed = |conditions: &[Condition]| {
            let file = |&condition| Finding { path: "/scene".into(), ino: larkfs_base::Ino(2), condition };
            let files = conditions.iter().map(file).collect();
            let naming = Ok(Naming { files, unnamed: 0, is_final: true, has_unreadable_segments: true }
                .after_acceptance(true));
            describe(&Report {
                accepted: true,
                council: None,
                nodes: Vec::new(),
                files_may_come_back: may_come_back(&naming),
                only_history_is_harmed: is_only_history_harmed(&naming),
                files_unnamed: 0,
                files: naming.map(|it| it.files).unwrap_or_default(),
                mended: Mendings::default(),
                error: None,
                health: Verdict::Degraded,
                concerns: Vec::new(),
            })
        };
        for conditions in [&[Condition::Unavailable][..], &[Condition::Lost, Condition::Unavailable]] {
            let text = printed(conditions);
            assert!(text.contains("delete none") && !text.contains("Delete"), "{text}");
        }
        let text = printed(&[Condition::Lost, Condition::Dangling]);
        assert!(text.contains("Delete those files that are listed as lost"), "{text}");
    }
}
