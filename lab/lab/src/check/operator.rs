//! The operator of a cluster whose load may outgrow it.
//!
//! The drills wait for "ok" before and after a loss. A cluster that its users have filled rightly says "full" instead,
//! and advises deleting files. The operator follows that advice, but only when the cluster has rebuilt everything
//! without help, and when the files themselves account for the room. Space that has leaked still fails the wait.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use larkfs_cluster::{Cluster, Node};

const STATUS_POLL: Duration = Duration::from_secs(1);
/// The share of the size in `df` that named files must take. The rest allows for deleted files that are still open,
/// and for stripes that are too short to be efficient.
const FILES_SHARE_MIN: f64 = 0.9;

/// Waits until every running node says "ok". Meanwhile `delete_files` is called with a node whenever the cluster is
/// full of files, and has nothing else wrong with it.
pub fn wait_healthy(cluster: &Cluster, delete_files: impl Fn(usize) -> Result<()>) -> Result<()> {
    thread::scope(|scope| {
        let waiting = scope.spawn(|| cluster.wait_healthy());
        while !waiting.is_finished() {
            let running: Vec<_> = cluster.nodes().into_iter().filter(|node| node.pid().is_some()).collect();
            // A node that does not answer is for the wait to judge.
            if let Some(node) = running.first()
                && is_full_of_files(node, running.len()).unwrap_or(false)
            {
                delete_files(node.index())?;
            }
            thread::sleep(STATUS_POLL);
        }
        Ok(waiting.join().expect("waiting does not panic")?)
    })
}

fn is_full_of_files(node: &Node, nodes_up: usize) -> Result<bool> {
    let status = node.status()?;
    let is_only_full = status["health"] == "full" && status["concerns"][1].is_null();
    if !is_only_full || status["data"] != "safe" || status["nodes_up"] != nodes_up {
        return Ok(false);
    }
    let (size, file_bytes) = (rustix::fs::statvfs(node.mount())?, node.ask("fsck")?["bytes"].as_f64());
    Ok(file_bytes.is_some_and(|bytes| bytes >= (size.f_blocks * size.f_frsize) as f64 * FILES_SHARE_MIN))
}
