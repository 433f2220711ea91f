//! `larkfs status`: one verdict, and then the reasons for it.

use std::time::Duration;

use anyhow::Result;
use larkfs_node::{Status, Verdict};
use larkfs_operator::{Activity, NodeState, Survey};
use serde::Serialize;

use super::{Exit, Via, word};
use crate::control::Request;
use crate::units;

const SAMPLE_TIME: Duration = Duration::from_millis(500);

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
        Verdict::Forming | Verdict::Unavailable | Verdict::Isolated => Exit::Critical,
    })
}

fn sample(via: &Via) -> Result<Surveyed> {
    let earlier: Survey = via.ask(Request::Survey { with_files: false })?;
    std::thread::sleep(SAMPLE_TIME);
    let later: Survey = via.ask(Request::Survey { with_files: false })?;
    let slow = later.nodes.iter().filter(|node| node.state == NodeState::Slow);
    let slow_nodes = slow.map(|node| format!("{} ({})", node.name, node.id)).collect();
    Ok(Surveyed { slow_nodes, activity: Activity::between(&earlier, &later) })
}

fn describe(Report { status, surveyed }: &Report) -> String {
    let data = match status.health {
        Verdict::Ok | Verdict::Settling | Verdict::Full => "safe",
        Verdict::Degraded => "all readable, some at reduced redundancy",
        Verdict::Unavailable => "some is unavailable: `larkfs fsck` names the files",
        Verdict::Forming => "none yet",
        Verdict::Isolated => "unknown from here",
    };
    let council: Vec<_> = status.council.iter().map(ToString::to_string).collect();
    let leader = status.council_leader.map_or("nobody".into(), |leader| leader.to_string());
    let (used, capacity) = (units::size(status.used_bytes), units::size(status.capacity_bytes));
    let mut lines = vec![format!("health   {}", word(status.health))];
    lines.extend(status.concerns.iter().map(|concern| format!("         {concern}")));
    lines.push(format!("data     {data}"));
    lines.push(format!("nodes    {} of {} up", status.nodes_up, status.nodes));
    if let Some(Surveyed { slow_nodes, activity }) = surveyed {
        lines.extend((!slow_nodes.is_empty()).then(|| format!("slow     {}", slow_nodes.join(", "))));
        lines.extend(super::top::upkeep(activity));
    }
    lines.push(format!("disks    {used} of {capacity} used, parity included"));
    lines.push(format!("council  {}, led by {leader}", council.join(" ")));
    lines.push(format!(
        "node     {} of cluster {}, managing {} of {} shards",
        status.node, status.cluster, status.shards_managed, status.shards
    ));
    lines.join("\n")
}
