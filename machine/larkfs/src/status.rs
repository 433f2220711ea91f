//! `larkfs status`: one verdict, and then the reasons for it.

use std::io::{Write, stdout};
use std::path::Path;

use anyhow::Result;
use larkfs_node::{Status, Verdict};
use serde_json::Value;

use crate::control::{self, Request};
use crate::units;

/// The exit codes are those of monitoring plug-ins.
pub const UNKNOWN: u8 = 3;

pub fn print(mount: &Path, json: bool) -> Result<u8> {
    let status: Status = control::ask(mount, &Request::Status)?;
    let text = if json { serde_json::to_string_pretty(&status)? } else { describe(&status) };
    writeln!(stdout(), "{text}")?;
    Ok(match status.health {
        Verdict::Ok | Verdict::Settling => 0,
        Verdict::Degraded | Verdict::Full => 1,
        _ => 2,
    })
}

pub fn print_meters(mount: &Path) -> Result<()> {
    Ok(writeln!(stdout(), "{:#}", control::ask::<Value>(mount, &Request::Meters)?)?)
}

fn describe(status: &Status) -> String {
    let council: Vec<_> = status.council.iter().map(ToString::to_string).collect();
    let leader = status.council_leader.map_or("nobody".into(), |leader| leader.to_string());
    let (used, capacity) = (units::size(status.used_bytes), units::size(status.capacity_bytes));
    let mut lines = vec![format!("health   {:?}", status.health).to_lowercase()];
    lines.extend(status.concerns.iter().map(|concern| format!("         {concern}")));
    lines.push(format!("nodes    {} of {} up", status.nodes_up, status.nodes));
    lines.push(format!("disks    {used} of {capacity} used, parity included"));
    lines.push(format!("council  {}, led by {leader}", council.join(" ")));
    lines.push(format!(
        "node     {} of cluster {}, managing {} of {} shards",
        status.node, status.cluster, status.shards_managed, status.shards
    ));
    lines.join("\n")
}
