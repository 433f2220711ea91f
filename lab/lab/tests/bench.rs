//! The benchmark on one local directory that stands for every mount: it must pass, and be able to fail.

use std::fs;
use std::process::Command;

use serde_json::Value;

const SMALL_PEAK: &str = "peak --seconds 2 --save-size 10001 --pack-size 100003 --pack-budget 1MB";

/// `$DIR` in a fault command is the directory.
fn bench(name: &str, words: &str, more: &[&str], mounts: usize) -> (bool, Value) {
    let dir = format!("{}/{name}-{}", env!("CARGO_TARGET_TMPDIR"), std::process::id());
    fs::create_dir_all(&dir).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkfs-lab"));
    command.arg("bench").args(words.split(' ')).arg("--json").args(more).args(vec![&dir; mounts]);
    let output = command.env("DIR", &dir).output().unwrap();
    fs::remove_dir(&dir).expect("the run removes its files");
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

#[test]
fn the_peak_has_eight_readers_to_three_writers_and_says_when_packs_run_out() {
    let (ok, report) = bench("peak", SMALL_PEAK, &[], 12);
    assert!(ok, "{report}");
    assert_eq!(report["shape"]["readers"], serde_json::json!({"start": 1, "end": 9}));
    assert_eq!(report["shape"]["writers"], serde_json::json!({"start": 9, "end": 12}));
    let all_loaded = report["pack_load"]["count"] == 8 * 9;
    assert!(!all_loaded || report["readers_out_of_packs"] != 0);
}

#[test]
fn the_peak_times_its_crowds_apart() {
    let (ok, report) = bench("crowds", SMALL_PEAK, &["--crowds"], 12);
    assert!(ok, "{report}");
    assert_eq!(report["crowds"].as_object().unwrap().len(), 5, "{report}");
}

#[test]
fn a_fault_command_that_fails_fails_the_peak() {
    let (ok, report) = bench("fault", SMALL_PEAK, &["--fault-at", "1", "--fault-command", "false"], 2);
    assert!(!ok && report["failure_count"] == 1, "{report}");
}

#[test]
fn a_damaged_or_shortened_file_fails_the_run() {
    for harm in ["echo damaged 1<> $f", "truncate -s -1 $f", "echo >> $f"] {
        let command = format!("for f in $DIR/*/crowd/texture-3; do {harm}; done");
        assert!(!bench("harm", "hot --pack-size 1MB", &["--fault-command", &command], 3).0, "{harm}");
    }
}

#[test]
fn the_small_workloads_pass_on_a_local_disk() {
    for words in ["fresh --rounds 20", "hot --pack-size 1MB --fault-command true", "stream --size 3MB"] {
        let (ok, report) = bench("small", words, &[], 3);
        assert!(ok && report["ok"] == true, "{words}: {report}");
    }
}

#[test]
fn the_peak_saves_in_every_way_reads_scenes_and_outlasts_its_packs_unless_it_is_plain() {
    let (ok, report) = bench("mixed", SMALL_PEAK, &[], 4);
    assert!(ok, "{report}");
    assert_eq!(report["save_by_way"].as_object().unwrap().len(), 4);
    assert!(report["scene_load"]["count"] != 0);
    assert!(report["readers_out_of_packs"] == 0 || report["reread_mb"] != 0.0);

    let (ok, report) = bench("plain", SMALL_PEAK, &["--plain"], 4);
    assert!(ok, "{report}");
    assert_eq!(report["save_by_way"].as_object().unwrap().len(), 1);
    assert!(report["scene_load"]["count"] == 0 && report["reread_mb"] == 0.0);
}

#[test]
fn each_surviving_artist_meets_the_victim_in_each_of_its_roles() {
    let dir = tempfile::tempdir().unwrap();
    let (mount, victim) = (dir.path().join("mount"), dir.path().join("victim"));
    fs::create_dir(&mount).unwrap();
    std::os::unix::fs::symlink(&mount, &victim).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkfs-lab"));
    command.arg("bench").args(SMALL_PEAK.split(' ')).args(["--json", "--fault-at=1", "--fault-command=true"]);
    let output = command.arg("--victim").arg(&victim).args([&mount; 9]).arg(&victim).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["ok"] == true, "{report}");
    for role in ["stranger", "lister", "reader", "manager"] {
        assert_eq!(report["fault"]["encounters"][role]["count"], 2, "{role}");
    }
}

#[test]
fn every_way_of_saving_and_reading_works_on_a_local_disk() {
    let (ok, report) = bench("calls", "calls --save-size 100001 --read-size 3000001 --rounds 1", &[], 2);
    assert!(ok && report["warm_mb_s"].as_object().unwrap().len() == 4, "{report}");
}

#[test]
fn each_render_opens_all_of_each_scene() {
    let (ok, report) = bench("scene", "scene --scenes 2 --layers 30 --textures 2 --frames 5", &[], 3);
    assert!(ok, "{report}");
    assert_eq!(["layers", "miss", "texture_open"].map(|row| report[row]["count"].clone()), [4, 240, 8]);
}
