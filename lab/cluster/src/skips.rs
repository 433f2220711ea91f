//! Tests that this machine cannot run say so in one form, which `scripts/test` counts and shows.

use std::io::{self, Write};
use std::thread;

/// Reports that the calling test is skipped, because the machine lacks `what`.
pub fn skip(what: &str) {
    // The test harness names each thread after its test.
    let line = format!("SKIPPED {}: needs {what}\n", thread::current().name().unwrap_or("a test"));
    // Not `eprintln!`, because the harness hides what a passing test prints with that.
    let _nobody_is_reading = io::stderr().write_all(line.as_bytes());
}

/// Whether the calling test runs as root. If it does not, the test is reported as skipped and should return.
pub fn has_root() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        skip("root");
    }
    is_root
}
