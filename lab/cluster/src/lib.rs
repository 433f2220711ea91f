//! A cluster of real `larkfs node` processes on one host, and the faults that can befall it.
//!
//! All state is in the cluster's directory, so one command can start it and another break it:
//!
//! ```text
//! cluster.json  key  mnt/<i>  node/<i>/{data, log, processes.json}
//! ```
//!
//! Mounts are only ever touched by child processes with a time limit, because a call on a stalled mount
//! cannot always be interrupted. Starting a child closes its copies of the caller's files, so a caller
//! that holds files open on the mounts should inject faults from another process.

mod cluster;
mod command;
mod error;
mod network;
mod node;
mod process;
mod skips;
mod volume;

pub use cluster::{Cluster, MAX_NODES, Options};
pub use error::{Error, Result};
pub use network::{Cut, Direction, Link, Packets, Traffic};
pub use node::{Node, Scope};
pub use skips::{has_root, skip};
pub use volume::Volume;
