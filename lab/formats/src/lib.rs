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
mod recordings;
mod source;

use std::path::{Path, PathBuf};

pub use recordings::recording;
pub use source::Source;

pub fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}
