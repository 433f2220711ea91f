//! What an operator does to a real cluster, through the program's own commands.

mod backup;
mod browser;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod dashboard;
mod disks;
mod doctor;
mod fleet;
mod history;
mod import;
mod loss;
mod mount_point;
mod restart;
mod snapshots;
mod upkeep;

use std::ffi::OsStr;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use common::{LARKFS, TestCluster};
use serde_json::Value;

/// Only tells a hang from a slow machine.
const PATIENCE: Duration = Duration::from_secs(180);

fn with_cluster(nodes: usize, node_args: &[&str], test: impl FnOnce(&TestCluster)) {
    in_turn(|| test(&TestCluster::up(nodes, node_args)));
}

/// A child that one test forks would inherit, and flush, the files that another has open.
fn in_turn(test: impl FnOnce()) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    test();
}

/// The exit code, and all that was printed.
fn larkfs(words: &[&str], place: impl AsRef<OsStr>) -> (i32, String) {
    let output = Command::new(LARKFS).args(words).arg(place).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn report(words: &[&str], place: impl AsRef<OsStr>) -> Value {
    let (_, printed) = larkfs(&[words, &["--json"]].concat(), place);
    serde_json::from_str(&printed).unwrap_or_else(|_| panic!("{words:?} printed: {printed}"))
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never saw {what}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn noise(seed: u64, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

/// As `larkfs nodes` spells it.
fn id_of(cluster: &TestCluster, index: usize) -> String {
    format!("n{}", cluster.node(index).unwrap().status().unwrap()["node"])
}
