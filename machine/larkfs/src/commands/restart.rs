//! `larkfs restart`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::Serialize;

use super::turns::ASKING_PAUSE;
use super::{Exit, Via, printable};
use crate::control::{Request, Restart};

/// A large store on a hard disk takes minutes to open.
const START_TIME_MAX: Duration = Duration::from_secs(600);
/// A new process that does not answer at all for so long has failed.
const SILENCE_MAX: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Report {
    Restarted { version: String, has_saved_all: bool },
    NotRestarted { reason: String },
}

pub fn run(via: &Via, wait: Duration, needs_turn: bool) -> Result<Exit> {
    let (via, began, mut told) = (via.by_data_directory()?, Instant::now(), String::new());
    let report = loop {
        match via.ask(Request::Restart { needs_turn })? {
            Restart::Begun { has_saved_all } => {
                break Report::Restarted { version: await_start(&via)?, has_saved_all };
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
        Report::Restarted { version, has_saved_all: true } => (Exit::Ok, format!("restarted as {version}")),
        Report::Restarted { version, .. } => (
            Exit::Critical,
            format!("restarted as {version}, but gave up writes that no fsync or close had confirmed"),
        ),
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
