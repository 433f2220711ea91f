//! Runs the file `cases`. To run only some of them, use the program `run` beside it.

use std::env;
use std::process::Command;

#[test]
fn every_case_keeps_to_its_mark() {
    if !larkfs_cluster::has_root() {
        return;
    }
    let this_test = env::current_exe().expect("the test has a path");
    let programs = this_test.ancestors().nth(2).expect("the test is in the directory `deps`");
    let mut run = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/run"));
    run.arg("--programs").arg(programs).arg("--logs").arg(programs.with_file_name("test-logs/bug-cases"));
    assert!(run.status().expect("python3 is installed").success(), "a case has broken its mark");
}
