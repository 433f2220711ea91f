//! The part of `larkfs accept-loss` for a cluster whose council is gone.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use larkfs_node::{Refounding, Status, Verdict};

use super::POLL;
use crate::commands::Via;
use crate::control::Request;
use crate::units::counted;

/// By then the node that was asked has ended its old process.
const RESTART_TIME: Duration = Duration::from_secs(1);
/// Each node copies its share of the metadata before it starts.
const RETURN_WAIT_MAX: Duration = Duration::from_secs(600);
/// Once the council works, the command goes on without the nodes that take longer than this.
const STRAGGLERS_WAIT_MAX: Duration = Duration::from_secs(60);

pub fn await_return(via: &Via, refounding: &Refounding) -> Result<()> {
    std::thread::sleep(RESTART_TIME);
    let (began, mut back_since) = (Instant::now(), None);
    loop {
        match via.ask::<Status>(Request::Status) {
            Ok(status) if status.health != Verdict::Isolated => {
                let waited = back_since.get_or_insert_with(Instant::now).elapsed();
                if status.nodes_up >= refounding.nodes_kept || waited >= STRAGGLERS_WAIT_MAX {
                    return Ok(());
                }
            }
            _ if began.elapsed() >= RETURN_WAIT_MAX => {
                bail!("the council was founded anew, but this node has not started again: see its log")
            }
            _ => {}
        }
        std::thread::sleep(POLL);
    }
}

/// For a node that has given up its own history.
pub fn await_joining(via: &Via) -> Result<()> {
    let began = Instant::now();
    while let Err(error) = via.ask::<Status>(Request::Status) {
        if began.elapsed() >= STRAGGLERS_WAIT_MAX {
            return Err(error.context("this node has not joined yet: run this again"));
        }
        std::thread::sleep(POLL);
    }
    Ok(())
}

pub fn describe(refounding: &Refounding, is_done: bool) -> String {
    let Refounding { shards, shards_in_doubt, shards_missing, .. } = *refounding;
    let nodes = counted(refounding.nodes_kept as u64, "node");
    let mut text = match is_done {
        true => format!("founded the council anew on {nodes}, and restarted them\n"),
        false => format!(
            "the council is gone, or cannot mend this. Accepting would found it anew on {nodes}, and restart them\n"
        ),
    };
    text += "each directory goes on from the latest copy that those have. What was saved after that copy is lost, and cannot \
             be named: all since the backups, if disks were put back from backups\n";
    if shards_in_doubt > 0 {
        text += &format!(
            "{shards_in_doubt} of {shards} shards have no majority of current copies, and may lack changes\n"
        );
    }
    if shards_missing > 0 {
        text += &format!(
            "{shards_missing} of {shards} shards have no copy on any disk that answers, and begin again empty. \
             What lay below their directories goes to lost+found\n"
        );
    }
    if refounding.root_missing {
        text += "the root directory is in one of those, so its list of names is lost. A directory whose own shard is left gets \
                 its name back. Any other name in / is gone with all that only those shards had below it, and cannot be \
                 listed here: compare / with a backup\n";
    }
    let lists = [
        (
            &refounding.nodes_forked,
            "these have run as a cluster of their own, and what was saved there is given up",
        ),
        (&refounding.nodes_left_behind, "these wait with a later history, and are left out"),
        (&refounding.nodes_awaited, "these do not answer, and must be started or named with --gone"),
    ];
    for (nodes, what) in lists.into_iter().filter(|(nodes, _)| !nodes.is_empty()) {
        text += &format!("{what}: {}\n", nodes.join(", "));
    }
    if !is_done && refounding.nodes_forked.len() + refounding.nodes_left_behind.len() > 0 {
        text += "to keep what was saved there instead, name one of those nodes with --keep\n";
    }
    text
}
