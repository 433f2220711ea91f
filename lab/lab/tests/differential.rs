//! Random calls on real mounts get the answers that a local directory gives.

use std::process::Command;

fn differential(options: &[&str]) {
    if larkfs_cluster::has_root() {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkfs-lab"));
        assert!(command.arg("differential").args(options).status().unwrap().success());
    }
}

#[test]
fn mounts_answer_as_a_local_directory_does() {
    differential(&["--runs=12", "--jobs=4", "--calls=2000", "--longest-idle=4", "--pause-rate=2"]);
}

#[test]
#[ignore = "takes about an hour on eight cores"]
fn mounts_answer_ten_million_calls_as_a_local_directory_does() {
    let jobs = 6 * std::thread::available_parallelism().map_or(1, usize::from).min(8);
    differential(&["--runs=400", "--calls=25000", &format!("--jobs={jobs}")]);
}
