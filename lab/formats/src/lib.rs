//! Holds each released level to its layouts, and gives the program the fingerprints of an unreleased one.
//!
//! Fields are encoded by position, so swapping two of them passes every other test, and then misreads old disks. The
//! tests of this crate compare three things with what `recorded/` holds for each release:
//!
//! - the definition of every encoded type, which is read from the source so that a new type cannot be forgotten;
//! - the bytes that the codec gives for each kind of value, which with the definitions fixes every encoding;
//! - the disks of a small cluster, which must still start and give back their files. That covers the layouts that are
//!   written by hand: keys, log frames, the store's cells, parity and checksums.
//!
//! `protocol/base/src/codec.rs` says how to change a type. Nothing in `recorded/` is ever changed.

mod definition;
mod print;
mod source;

use std::path::{Path, PathBuf};
use std::{env, fs};

pub use source::Source;

/// The contents of a file in `recorded/`. If asked to, this first makes a missing one. It never replaces one.
pub fn recorded(name: &str, make: impl FnOnce() -> Vec<u8>) -> Vec<u8> {
    let path = workspace().join("lab/formats/recorded").join(name);
    // It is off so that a missing record fails the test, and has no gain to measure. Turn it on for one run,
    // after changing a format on purpose. See journal/pinned-formats.md.
    if !path.exists() && env::var_os("LARKFS_RECORD_FORMATS").is_some() {
        fs::write(&path, make()).expect("the record is written");
    }
    fs::read(&path).unwrap_or_else(|error| panic!("{name}: {error}. Record it with LARKFS_RECORD_FORMATS=1."))
}

pub fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}
