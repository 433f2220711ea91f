//! What only the new mount does. `make test-new-mount` runs these, with `LARKFS_NEW_MOUNT=true`.

use std::env;
use std::path::Path;
use std::process::Command;

use larkfs_posix::{run_on_three_nodes, run_with_links};

#[test]
fn the_five_changed_rules_hold() {
    run_with_links("contract", "2GiB");
}

#[test]
fn programs_outlive_their_node() {
    run_with_links("restarts", "2GiB");
}

#[test]
fn the_keeper_acts_for_a_silent_node() {
    run_with_links("keeper", "2GiB");
}

#[test]
fn an_append_shows_only_where_it_lands() {
    run_with_links("old_ends", "2GiB");
}

#[test]
fn handles_exchanges_and_overlays_work() {
    run_on_three_nodes("stacking");
}

#[test]
fn what_one_machine_has_finished_is_there_for_the_next() {
    run_on_three_nodes("handovers");
}

#[test]
fn so_it_is_on_linux_6_1() {
    hand_over_on("6.1");
}

#[test]
fn so_it_is_on_linux_6_12() {
    hand_over_on("6.12");
}

#[test]
fn no_look_is_wrong_under_stress() {
    run_with_links("stress", "2GiB");
}

fn hand_over_on(kernel: &str) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    if !root.join(format!("target/tools/linux-{kernel}")).exists() {
        return larkfs_cluster::skip(
            "that kernel, which `scripts/setup tests` fetches on Debian 12 for x86-64",
        );
    }
    let mut guest = Command::new(root.join("scripts/on-kernel"));
    guest.arg(kernel).arg(env::current_exe().unwrap()).args(["--nocapture", "what_one_machine_has_finished"]);
    let output = guest.output().unwrap();
    let [console, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success() && console.contains(" 1 passed"), "{console}{errors}");
}
