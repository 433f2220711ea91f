//! `larkfs may-stop` and `waves`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use larkfs_base::NodeId;
use larkfs_map::Petition;
use larkfs_operator::Waves;
use serde::Serialize;

use super::members::{find_among, survey};
use super::{Exit, Via, printable};
use crate::control::Request;

pub(super) const ASKING_PAUSE: Duration = Duration::from_millis(500);

#[derive(Serialize)]
struct Answer {
    may_stop: bool,
    reason: Option<String>,
}

pub fn take(via: &Via, names: &str, wait: Duration) -> Result<Exit> {
    let (began, nodes) = (Instant::now(), find_all(via, names)?);
    let ask = || via.ask::<Option<String>>(Request::TakeTurns(nodes.clone()));
    let mut reason = ask()?;
    while reason.is_some() && began.elapsed() < wait {
        std::thread::sleep(ASKING_PAUSE);
        reason = ask()?;
    }
    let answer = Answer { may_stop: reason.is_none(), reason };
    via.print(&answer, |it| {
        it.reason.as_ref().map_or("yes".into(), |why| format!("no: {}", printable(why.as_ref())))
    })?;
    Ok(if answer.may_stop { Exit::Ok } else { Exit::Warning })
}

pub fn give_up(via: &Via, names: &str) -> Result<()> {
    let nodes = find_all(via, names)?;
    via.ask::<()>(Request::Petition(Petition::GiveUpTurns(nodes.clone())))?;
    via.print(&nodes, |_| "the others count on them again".into())
}

pub fn print_waves(via: &Via) -> Result<()> {
    via.print(&via.ask(Request::Waves)?, |Waves { stores, caches }| {
        let waves = stores.iter().chain([caches]).filter(|wave| !wave.is_empty());
        Vec::from_iter(waves.map(|wave| wave.join(","))).join("\n")
    })
}

fn find_all(via: &Via, names: &str) -> Result<Vec<NodeId>> {
    let (nodes, names) = (survey(via)?, names.split(',').map(str::trim).filter(|name| !name.is_empty()));
    let found: Vec<NodeId> = names.map(|name| Ok(find_among(&nodes, name)?.id)).collect::<Result<_>>()?;
    ensure!(!found.is_empty(), "name at least one node");
    Ok(found)
}
