//! `larkfs restart`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use larkfs_fs::LostLocks;
use serde::Serialize;
use serde_json::Value;

use super::turns::ASKING_PAUSE;
use super::{Exit, Via, printable};
use crate::control::{Request, Restart, UNKNOWN_COMMAND};

/// A large store on a hard disk takes minutes to open.
const START_TIME_MAX: Duration = Duration::from_secs(600);
/// A new process that does not answer at all for so long has failed.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// Locks that take longer to come back have no manager.
const RECLAIM_TIME_MAX: Duration = Duration::from_secs(60);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Report {
    Restarted { version: String, has_saved_all: bool, has_kept_locks: bool },
    NotRestarted { reason: String },
}

pub fn run(via: &Via, wait: Duration, needs_turn: bool) -> Result<Exit> {
    let (via, began, mut told) = (via.by_data_directory()?, Instant::now(), String::new());
    let lost_before = count_lost_locks(&via)?;
    let report = loop {
        match via.ask(Request::Restart { needs_turn })? {
            Restart::Begun { has_saved_all, lost_locks } => {
                let (version, since) = (await_start(&via)?, await_locks(&via)?);
                let has_lost_earlier = lost_locks.map_or(since.has_inherited, |it| it > lost_before);
                let has_kept_locks = !has_lost_earlier && since.count == 0;
                break Report::Restarted { version, has_saved_all, has_kept_locks };
            }
            Restart::NotYet(reason) if began.elapsed() >= wait => break Report::NotRestarted { reason },
            Restart::NotYet(reason) if reason != told => {
                eprintln!("not yet: {}", printable(reason.as_ref()));
                told = reason;
            }
            Restart::NotYet(_) => {}
        }
        sleep(ASKING_PAUSE);
    };
    let (exit, text) = match &report {
        Report::Restarted { version, has_saved_all, has_kept_locks } => {
            let harms = [
                (!has_saved_all).then_some("gave up writes that no fsync or close had confirmed"),
                (!has_kept_locks).then_some("lost locks to other machines"),
            ];
            match Vec::from_iter(harms.into_iter().flatten()).join(", and ") {
                harms if harms.is_empty() => (Exit::Ok, format!("restarted as {version}")),
                harms => (Exit::Critical, format!("restarted as {version}, but {harms}")),
            }
        }
        Report::NotRestarted { reason } => {
            (Exit::Warning, format!("not restarted: {}", printable(reason.as_ref())))
        }
    };
    via.print(&report, |_| text)?;
    Ok(exit)
}

fn await_start(via: &Via) -> Result<String> {
    let (began, mut heard_at) = (Instant::now(), Instant::now());
    while began.elapsed() < START_TIME_MAX && heard_at.elapsed() < SILENCE_MAX {
        match via.ask(Request::ServingVersion) {
            Ok(Some(version)) => return Ok(version),
            Ok(None) => heard_at = Instant::now(),
            Err(_) => {}
        }
        sleep(LOOK_INTERVAL);
    }
    bail!("the node has stopped, and has not finished starting again: see its log")
}

/// Waits until the new process knows of each lock whether it has got it back.
fn await_locks(via: &Via) -> Result<LostLocks> {
    let began = Instant::now();
    while began.elapsed() < RECLAIM_TIME_MAX {
        match via.ask(Request::LostLocks) {
            Ok(Some(lost)) => return Ok(lost),
            Ok(None) => {}
            // The machine has gone back to level 8.
            Err(error) if error.to_string() == UNKNOWN_COMMAND => {
                return Ok(LostLocks { count: count_lost_locks(via)?, has_inherited: false });
            }
            Err(error) => return Err(error),
        }
        sleep(LOOK_INTERVAL);
    }
    bail!("the node has restarted, but has not yet got all of its locks back: see `larkfs status`")
}

/// Since the node's process began.
fn count_lost_locks(via: &Via) -> Result<u64> {
    Ok(via.ask::<Value>(Request::Meters)?["counters"]["client_locks_lost"].as_u64().unwrap_or(0))
}
