//! Runs the file `cases`, each of which is reported as a test with its own name. To run only some of them, use the program `run` beside it.

use std::env;
use std::process::{Command, Stdio};
use std::sync::Mutex;

#[test]
fn fixed_cases_pass() {
    run_part("first");
}

#[test]
fn other_cases_keep_to_their_marks() {
    run_part("last");
}

fn run_part(part: &str) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock();
    if !larkfs_cluster::has_root() {
        return;
    }
    let this_test = env::current_exe().expect("the test has a path");
    let programs = this_test.ancestors().nth(2).expect("the test is in the directory `deps`");
    let mut run = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/run"));
    run.args(["--part", part]);
    run.arg("--programs").arg(programs).arg("--logs").arg(programs.with_file_name("test-logs/bug-cases"));
    let ended = run.stdout(Stdio::inherit()).output().expect("python3 is installed");
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
}
