//! Tells the program which commit it is built from, and the fingerprints of its layouts.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use larkfs_formats::Source;

/// `git archive` writes the commit into this file.
const ARCHIVED_COMMIT: &str = include_str!("COMMIT");

fn main() {
    let source = Source::read(Path::new("../.."));
    source.directories().for_each(|directory| println!("cargo::rerun-if-changed={}", directory.display()));
    println!("cargo::rerun-if-changed=../../lab/formats/recorded");
    let version = format!("{} ({:.8})", env!("CARGO_PKG_VERSION"), commit().unwrap_or("unknown".into()));
    let (disk, wire) = source.fingerprints();
    let fingerprints = format!("larkfs_base::Fingerprints {{ disk: {disk}, wire: {wire} }}");
    let build = format!("larkfs_base::Build {{ version: {version:?}, fingerprints: {fingerprints} }}");
    let directory = env::var_os("OUT_DIR").expect("cargo sets it");
    fs::write(Path::new(&directory).join("build.rs"), build).expect("the build directory can be written");
}

fn commit() -> Option<String> {
    if !ARCHIVED_COMMIT.starts_with('$') {
        return Some(ARCHIVED_COMMIT.into());
    }
    // A copy of the source may lie inside some other repository.
    git(&["ls-files", "--error-unmatch", "COMMIT"])?;
    for file in ["HEAD", "logs/HEAD"] {
        let path = git(&["rev-parse", "--git-path", file]).filter(|path| Path::new(path).exists());
        path.iter().for_each(|path| println!("cargo::rerun-if-changed={path}"));
    }
    git(&["rev-parse", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok().filter(|it| it.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}
