//! `larkfs nodes`, `drain` and `forget`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use larkfs_map::Petition;
use larkfs_node::{Status, Verdict};
use larkfs_operator::{NodeState, NodeSummary, Survey};

use super::{Via, progress_bar, table, word};
use crate::control::Request;
use crate::units::size;

const DRAIN_POLL: Duration = Duration::from_secs(1);

pub fn list(via: &Via) -> Result<()> {
    let row = |node: &NodeSummary| {
        let vitals =
            |show: fn(&larkfs_operator::Vitals) -> String| node.vitals.as_ref().map_or("-".into(), show);
        [
            node.id.to_string(),
            node.name.clone(),
            node.address.to_string(),
            node.zone.clone().unwrap_or("-".into()),
            word(node.state) + if node.in_council { ", council" } else { "" },
            vitals(|it| format!("{} of {}", size(it.used_bytes), size(it.capacity_bytes))),
            vitals(|it| size(it.cache_bytes)),
            vitals(|it| it.shards_managed.to_string()),
            node.slots.to_string(),
            vitals(|it| it.version.clone()),
        ]
    };
    let header =
        ["NODE", "NAME", "ADDRESS", "ZONE", "STATE", "DISK", "CACHE", "MANAGES", "GROUPS", "VERSION"];
    via.print(&survey(via)?, |nodes| table(header, nodes.iter().map(row)))
}

pub fn drain(via: &Via, wanted: &str, cancel: bool) -> Result<()> {
    let mut node = find(via, wanted)?;
    via.ask::<()>(Request::Petition(Petition::Drain { node: node.id, draining: !cancel }))?;
    if cancel {
        let node = find(via, &node.id.to_string())?;
        return via.print(&node, |node| format!("{} takes its share of duties again", node.name));
    }
    let duties =
        |node: &NodeSummary| u64::from(node.slots + node.shard_replicas + u32::from(node.in_council));
    let total = duties(&node);
    let bar = progress_bar(total, "{pos} of {len} duties moved");
    let mut is_held_up = false;
    loop {
        std::thread::sleep(DRAIN_POLL);
        let status: Status = via.ask(Request::Status)?;
        node = find(via, &node.id.to_string())?;
        ensure!(node.state != NodeState::Up, "the drain of {} was cancelled", node.name);
        bar.set_position(total.saturating_sub(duties(&node)));
        // The map names a shard's new replica before that has caught up, and says "settling" until it has.
        if duties(&node) == 0 && status.health != Verdict::Settling {
            break;
        }
        if !std::mem::replace(&mut is_held_up, status.health > Verdict::Settling) && is_held_up {
            bar.suspend(|| eprintln!("the drain may have to wait: {}", status.concerns.join("; ")));
        }
    }
    bar.finish_and_clear();
    via.print(&node, |node| {
        format!(
            "{} holds nothing, and may be switched off. To retire it, stop it and run `larkfs forget {}`",
            node.name, node.id
        )
    })
}

pub fn forget(via: &Via, wanted: &str) -> Result<()> {
    let node = find(via, wanted)?;
    via.ask::<()>(Request::Petition(Petition::Forget(node.id)))?;
    via.print(&node, |node| {
        format!("{} is no longer waited for; whatever it held is rebuilt elsewhere", node.name)
    })
}

pub fn survey(via: &Via) -> Result<Vec<NodeSummary>> {
    Ok(via.ask::<Survey>(Request::Survey { with_files: false })?.nodes)
}

pub fn find(via: &Via, wanted: &str) -> Result<NodeSummary> {
    let mut nodes = survey(via)?;
    let spellings = |node: &NodeSummary| {
        [node.id.to_string(), node.name.clone(), node.address.to_string(), node.address.ip().to_string()]
    };
    nodes.retain(|node| spellings(node).iter().any(|spelling| spelling == wanted));
    match nodes.len() {
        0 => bail!("no node is called {wanted}: see `larkfs nodes`"),
        1 => Ok(nodes.remove(0)),
        several => bail!(
            "{several} nodes are called {wanted}: give an id from `larkfs nodes`, such as {}",
            nodes[0].id
        ),
    }
}
