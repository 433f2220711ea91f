//! The drills, on real processes and mounts, with the record judged against the promises.

use std::process::Command;
use std::sync::Mutex;

use larkfs_check::{Call, Fault, Line, Recording, Reply};

/// The clusters are sized for two cores.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn drill(faults: &str, options: &[&str]) -> String {
    let _turn = ONE_AT_A_TIME.lock();
    let mut check = Command::new(env!("CARGO_BIN_EXE_larkfs-lab"));
    check.args(["check", "--workers=2", "--pause-ms=30", "--faults", faults]).args(options);
    let output = check.output().unwrap();
    let [report, said] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    if !output.status.success() {
        // It says its seed first, and last where its records are and what was wrong.
        let seed = said.split_whitespace().find(|it| it.starts_with("--seed=")).unwrap_or_default();
        let verdict = said.rfind("the records and logs are in").map_or(&*said, |at| &said[at..]);
        panic!("{said}{report}\nfailed drill {faults} {seed}: {}", verdict.replace('\n', " "));
    }
    may(&["setpriv", "--reuid=65534", "true"], "a second user for its rule about permissions");
    report.into()
}

/// Whether this machine lets us run `command`.
fn may(command: &[&str], what: &str) -> bool {
    let works = Command::new(command[0]).args(&command[1..]).output().is_ok_and(|it| it.status.success());
    if !works {
        larkfs_cluster::skip(&format!("{what}, and so root"));
    }
    works
}

#[test]
fn nodes_that_are_killed_stopped_or_paused_break_no_promise() {
    drill("kill,kill-leader,clean-stop,pause,suspend,two-down,three-down,kill-all", &[]);
}

#[test]
fn nodes_that_are_rebooted_in_waves_break_no_promise() {
    drill("reboot-wave,reboot-wave", &[]);
}

#[test]
fn disks_that_are_damaged_old_empty_or_gone_break_no_promise() {
    drill("bit-flips,old-disk,gone-for-good,wipe", &[]);
}

#[test]
fn nodes_that_are_cut_off_or_slow_break_no_promise() {
    if may(&["unshare", "--net", "true"], "network namespaces") {
        drill("cut,one-way-cut,partial-cut,partition,slow-link", &[]);
    }
}

#[test]
fn disks_that_lose_power_fail_stall_or_fill_break_no_promise() {
    if may(&["losetup", "--find"], "loop devices") && may(&["unshare", "--mount", "true"], "mounts") {
        drill("power-loss,disk-errors,stalled-disk,full-disk,blackout", &[]);
    }
}

#[test]
fn nodes_that_are_sick_are_named_and_break_no_promise() {
    if may(&["unshare", "--net", "true"], "network namespaces") {
        drill("lost-large-packets,crash-loop", &[]);
    }
}

#[test]
#[ignore = "takes minutes"]
fn every_sickness_of_the_councils_leader_is_named_and_breaks_no_promise() {
    if may(&["losetup", "--find"], "loop devices")
        && may(&["unshare", "--net", "--mount", "true"], "namespaces")
    {
        let faults = "lost-large-packets,lost-packets,no-tcp,hung-disk,crash-loop,truncated-database,clone";
        drill(faults, &["--at-leader", "--fault-seconds=20"]);
    }
}

#[test]
fn a_death_on_full_disks_with_the_cleaner_running_breaks_no_promise() {
    let report =
        drill("pause,kill,pause", &["--capacity=16MiB", "--file-kib=4096", "--keep=100", "--may-fill"]);
    assert!(!report.contains(" 0 segments were compacted"), "{report}");
}

#[test]
fn a_check_that_fails_keeps_its_records_and_its_verdict() {
    let _turn = ONE_AT_A_TIME.lock();
    // It stays unless the test passes.
    let scratch = tempfile::tempdir().unwrap().keep();
    let dir = scratch.join("check");
    let fails = |command: &mut Command| {
        let output = command.output().unwrap();
        println!("{}{}", String::from_utf8_lossy(&output.stderr), String::from_utf8_lossy(&output.stdout));
        assert!(!output.status.success());
    };
    let lab = || Command::new(env!("CARGO_BIN_EXE_larkfs-lab"));
    let verdict = || std::fs::read_to_string(dir.join("verdict")).unwrap();

    // No call can keep to a limit of no time.
    let impossible =
        ["--nodes=3", "--workers=1", "--faults=kill,clean-stop", "--fault-seconds=1", "--stall-seconds=0"];
    fails(lab().arg("check").args(impossible).arg("--dir").arg(&dir));
    assert!(verdict().contains("FAILED: these faults stalled") && verdict().contains("Kill struck"));
    assert!(dir.join("log0").exists());

    // Without the record of the faults, the stopped node's errors have no excuse.
    fails(lab().args(["check", "judge"]).args((0..3).map(|node| dir.join(format!("node{node}.jsonl")))));
    assert!(
        verdict().contains("Kill struck") && verdict().contains("NoErrors: a call failed on a healthy node")
    );
    std::fs::remove_dir_all(scratch).unwrap();
}

#[test]
#[ignore = "takes minutes"]
fn flickering_power_old_images_retirements_and_killed_programs_break_no_promise() {
    if may(&["losetup", "--find"], "loop devices") && may(&["unshare", "--mount", "true"], "mounts") {
        drill("flicker,old-image,retire,kill-callers", &["--rounds=3"]);
    }
}

#[test]
#[ignore = "takes minutes"]
fn a_change_of_key_a_forgotten_node_and_the_loss_of_a_zone_break_no_promise() {
    drill("key-change,forget,zone-loss,key-change", &["--nodes=18", "--zones=6"]);
}

#[test]
#[ignore = "takes over twenty minutes"]
fn a_node_that_is_away_keeps_its_deleted_files_for_ten_minutes_and_never_misreads_them() {
    for span in ["--fault-seconds=570", "--fault-seconds=640"] {
        drill("pause", &[span, "--file-kib=512", "--mix=1,1,0,0,3,2,1,2,1,1,6,1,1"]);
    }
}

/// The record has no write that could have filled anything.
#[test]
fn a_drill_that_may_fill_its_disks_does_not_excuse_a_refusal_on_empty_ones() {
    let scratch = tempfile::tempdir().unwrap();
    let passes = |name: &str, reply: Reply| {
        let path = scratch.path().join(name);
        let recording = Recording::append_to(&path).unwrap();
        let calls = [(Call::Step("write scene".into()), reply), (Call::Audit, Reply::Done)];
        for ((call, reply), id) in calls.into_iter().zip(1..) {
            recording.note(Line::Began { id, node: 0, at: id, call });
            recording.note(Line::Ended { id, at: id, reply });
        }
        let mut lab = Command::new(env!("CARGO_BIN_EXE_larkfs-lab"));
        lab.args(["check", "judge", "--may-fill"]).arg(path).output().unwrap().status.success()
    };
    assert!(passes("saved.jsonl", Reply::Done));
    assert!(!passes("refused.jsonl", Reply::Failed(Fault::NoSpace)), "the refusal was excused");
}
