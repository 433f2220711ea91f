//! Workloads that measure the mounts of any file system, and check every byte that they read.
//!
//! A workload is one file in `workloads/`: its options, its report, and a `run` that gives each mount a
//! [`client::Client`], which times every call, and runs them as a [`crew::Crew`], which outlasts hangs.

pub mod client;
pub mod crew;
pub mod data;
pub mod fault;
pub mod pack;
pub mod reading;
pub mod report;
pub mod saving;
pub mod scratch;
pub mod stats;
pub mod units;
pub mod workloads;

use std::io;
use std::path::PathBuf;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Usage(String),
    #[error("{call} {}: {error}", path.display())]
    Call { call: &'static str, path: PathBuf, error: io::Error },
    #[error("WRONG DATA in {} at byte {offset}", path.display())]
    WrongData { path: PathBuf, offset: u64 },
    #[error("{0}")]
    Failed(String),
}
