//! `larkfs status`: one verdict, and then the reasons for it.

use std::time::Duration;

use anyhow::Result;
use larkfs_node::{DataState, HistoryStatus, Status, Verdict};
use larkfs_operator::{Activity, NodeState, Survey};
use serde::Serialize;

use super::{Exit, Via, word};
use crate::control::Request;
use crate::units;

const SAMPLE_TIME: Duration = Duration::from_millis(500);
/// A repair goes in fits and starts, so its pace takes longer to tell.
const REPAIR_SAMPLE_TIME: Duration = Duration::from_secs(3);

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    status: Status,
    #[serde(flatten)]
    surveyed: Option<Surveyed>,
}

#[derive(Serialize)]
struct Surveyed {
    slow_nodes: Vec<String>,
    activity: Activity,
}

pub fn print(via: &Via, survey: bool) -> Result<Exit> {
    let status: Status = via.ask(Request::Status)?;
    // A script that polls every node must not make each of them call all the others.
    let surveys = (survey || !via.json) && status.health != Verdict::Isolated;
    let report = Report { surveyed: surveys.then(|| sample(via)).transpose()?, status };
    via.print(&report, describe)?;
    Ok(match report.status.health {
        Verdict::Ok | Verdict::Settling => Exit::Ok,
        Verdict::Degraded | Verdict::Full => Exit::Warning,
        Verdict::Forming | Verdict::Unavailable | Verdict::Lost | Verdict::Isolated => Exit::Critical,
    })
}

fn sample(via: &Via) -> Result<Surveyed> {
    let earlier: Survey = via.ask(Request::Survey { with_files: false })?;
    let is_repairing = earlier.nodes.iter().flat_map(|node| &node.vitals).any(|it| it.fragments_missing > 0);
    std::thread::sleep(if is_repairing { REPAIR_SAMPLE_TIME } else { SAMPLE_TIME });
    let later: Survey = via.ask(Request::Survey { with_files: false })?;
    let slow =
        later.nodes.iter().filter(|node| matches!(node.state, NodeState::Slow | NodeState::Unreachable));
    let slow_nodes = slow.map(|node| format!("{} ({})", node.name, node.id)).collect();
    Ok(Surveyed { slow_nodes, activity: Activity::between(&earlier, &later) })
}

fn describe(Report { status, surveyed }: &Report) -> String {
    let data = match status.data {
        DataState::Safe => "safe",
        DataState::ReducedRedundancy => "all readable, some at reduced redundancy",
        DataState::Unavailable => "some is unavailable: `larkfs fsck` names the files",
        DataState::Lost => "some is lost: `larkfs accept-loss` names the files",
        DataState::Unknown if status.health == Verdict::Isolated => "unknown from here",
        DataState::Unknown => "being checked",
    };
    let council: Vec<_> = status.council.iter().map(ToString::to_string).collect();
    let leader = status.council_leader.map_or("nobody".into(), |leader| leader.to_string());
    let (used, capacity) = (units::size(status.used_bytes), units::size(status.capacity_bytes));
    let mut lines = vec![format!("health   {}", word(status.health))];
    lines.extend(status.concerns.iter().map(|concern| format!("         {concern}")));
    lines.push(format!("data     {data}"));
    let staleness = if status.health == Verdict::Isolated { ", when last heard" } else { "" };
    let spare = match status.failures_tolerated {
        None => String::new(),
        Some(0) => ", and some of those cannot be spared".into(),
        Some(count) if status.nodes_up < status.nodes => format!(", and any {count} more may fail"),
        Some(count) => format!(", and any {count} may fail"),
    };
    lines.push(format!("nodes    {} of {} up{staleness}{spare}", status.nodes_up, status.nodes));
    if status.caches_up + status.caches_off > 0 {
        lines.push(format!(
            "caches   {} of those up, and {} more off, which nothing waits for",
            status.caches_up, status.caches_off
        ));
    }
    if status.nodes_replaced > 0 {
        lines.push(format!("         {} more down, and rebuilt elsewhere", status.nodes_replaced));
    }
    if let Some(Surveyed { slow_nodes, activity }) = surveyed {
        lines.extend((!slow_nodes.is_empty()).then(|| format!("slow     {}", slow_nodes.join(", "))));
        lines.extend(super::top::upkeep(activity));
    }
    lines.push(format!("disks    {used} of {capacity} used, parity included"));
    if status.garbage_bytes > 0 {
        let garbage = units::size(status.garbage_bytes);
        lines.push(format!("         {garbage} of that is garbage, which is cleaned as room is needed"));
    }
    lines.extend(describe_history(&status.history));
    lines.push(format!("council  {}, led by {leader}", council.join(" ")));
    lines.push(format!(
        "node     {} of cluster {}, managing {} of {} shards",
        status.node, status.cluster, status.shards_managed, status.shards
    ));
    lines.join("\n")
}

fn describe_history(history: &HistoryStatus) -> Vec<String> {
    let count = units::counted(history.snapshots as u64, "snapshot");
    let oldest = history.oldest_age_seconds.map(|age| format!(", going back {}", units::span(age)));
    let mut lines = vec![format!("history  {count}{}", oldest.unwrap_or_default())];
    if history.scheduled_bytes + history.pinned_bytes > 0 {
        let [scheduled, pinned] = [history.scheduled_bytes, history.pinned_bytes].map(units::size);
        lines.push(format!("         {pinned} is kept for pinned ones, and {scheduled} more for the rest"));
    }
    let shortened = history.shortened_seconds_ago.map(units::span);
    lines.extend(shortened.map(|ago| {
        format!("         warning: shorter than planned, because the disks were crowded {ago} ago")
    }));
    lines.push(format!(
        "backup   {}",
        history.backup_age_seconds.map_or("none".into(), |age| units::span(age) + " old")
    ));
    lines
}
