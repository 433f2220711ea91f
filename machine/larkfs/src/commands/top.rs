//! `larkfs top`: the cluster's traffic, redrawn every two seconds.

use std::io::{IsTerminal, Write, stdout};
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanDuration;
use larkfs_operator::{Activity, Share, Survey};

use super::{Via, printable, table};
use crate::control::Request;
use crate::units::{counted, rate, user};

const INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

pub fn run(via: &Via, count: Option<usize>) -> Result<()> {
    let mut earlier: Survey = via.ask(Request::Survey { with_files: false })?;
    for _ in 0..count.unwrap_or(usize::MAX) {
        std::thread::sleep(INTERVAL);
        let later: Survey = via.ask(Request::Survey { with_files: true })?;
        let activity = Activity::between(&earlier, &later);
        let clear = if stdout().is_terminal() && count.is_none() { CLEAR_SCREEN } else { "" };
        match via.json {
            true => writeln!(stdout(), "{}", serde_json::to_string(&activity)?)?,
            false => writeln!(stdout(), "{clear}{}\n", describe(&activity))?,
        }
        earlier = later;
    }
    Ok(())
}

fn describe(activity: &Activity) -> String {
    let wait = |seconds: Option<f64>| {
        seconds.map_or("-".into(), |seconds| format!("under {:.0} ms", (seconds * 1e3).ceil()))
    };
    let hits = activity.hit_ratio.map_or("-".into(), |ratio| format!("{:.0}%", ratio * 100.0));
    let (p50, p99) = (wait(activity.save_p50_seconds), wait(activity.save_p99_seconds));
    let mut lines = vec![
        format!("calls    {:.0} a second, beside those that the kernels answer", activity.calls_per_second),
        format!("read     {}, already in memory or read ahead: {hits}", rate(activity.read)),
        format!(
            "fetched  {} from holders, {} from peers' caches, {} from parity; disks read {}",
            rate(activity.from_holders),
            rate(activity.from_peers),
            rate(activity.from_parity),
            rate(activity.disk_read)
        ),
        format!("written  {}", rate(activity.written)),
        format!("saves    {:.1} a second, p50 {p50}, p99 {p99}", activity.saves_per_second),
    ];
    lines.extend(upkeep(activity));
    let nodes = activity.busiest_nodes.iter().map(|node| {
        let (name, calls) = (printable(node.name.as_ref()), format!("{:.0}", node.calls_per_second));
        [calls, rate(node.read), rate(node.written), node.id.to_string(), name]
    });
    let users = activity.busiest_users.iter().map(|it| row(&it.share, &user(it.uid)));
    let directories = activity.busiest_directories.iter().map(|it| row(&it.share, &it.path));
    let files = activity.busiest_files.iter().map(|file| {
        [
            rate(file.bytes_per_second as f64),
            file.path.as_deref().map_or_else(|| format!("inode {}", file.ino), printable),
        ]
    });
    [
        lines.join("\n"),
        table(["CALLS/S", "READ", "WRITTEN", "NODE", "NAME"], nodes),
        table(["CALLS/S", "READ", "WRITTEN", "ON", "USER"], users),
        table(["CALLS/S", "READ", "WRITTEN", "ON", "DIRECTORY"], directories),
        table(["TRAFFIC", "FILE"], files),
    ]
    .join("\n\n")
}

fn row(Share { load, nodes, busiest_node }: &Share, label: &str) -> [String; 5] {
    let others = if *nodes > 1 { format!(" and {} more", nodes - 1) } else { String::new() };
    let [read, written] = [load.read_bytes, load.written_bytes].map(|bytes| rate(bytes as f64));
    [
        load.calls.to_string(),
        read,
        written,
        printable(busiest_node.as_ref()) + &others,
        printable(label.as_ref()),
    ]
}

/// A line each for repair and cleaning, if they are at work.
pub fn upkeep(activity: &Activity) -> impl Iterator<Item = String> {
    let left = |seconds: f64| {
        let time = Duration::try_from_secs_f64(seconds.ceil()).unwrap_or_default();
        format!("about {} left", HumanDuration(time))
    };
    let repair = (activity.fragments_missing > 0).then(|| {
        let pace = activity.repair_seconds_left.map_or("none rebuilt just now".into(), left);
        format!("repair   {} to go, {pace}", counted(activity.fragments_missing, "fragment"))
    });
    let cleaning = (activity.cleaned > 0.0).then(|| {
        let pace = activity.cleaning_seconds_left.map_or("keeping up with new garbage".into(), left);
        format!("cleaner  copying {}, {pace}", rate(activity.cleaned))
    });
    repair.into_iter().chain(cleaning)
}
