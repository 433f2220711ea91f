//! Recorded disks. They are compressed by `xz`, whose window is long enough to find the replicas' likeness.

use std::path::Path;
use std::process::Command;

pub fn recording(name: &str) -> Vec<u8> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("recorded/{name}.xz"));
    let output = Command::new("xzcat").arg(path).output().expect("xz is installed");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}
