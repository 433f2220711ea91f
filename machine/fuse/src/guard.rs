//! The guard: a second process with a descriptor of the mount, started when it is first needed.
//!
//! It drops the kernel's pages when the node is stopped or dead. It also sends every notice and call
//! that can block, for a thread that is blocked in one cannot be killed, and would keep a crashed node's
//! ports and data directory for as long as the request that it waits for stays unanswered.

mod directories;
mod lapse;
mod link;
mod process;
mod register;
mod renewal;
mod threads;
mod watchdog;

use std::ffi::OsString;
use std::os::fd::RawFd;

use larkfs_base::{Bytes, Ino, Instant, KIB};
pub(crate) use link::Guard;
pub use process::guard;
use serde::{Deserialize, Serialize};

const ORDER_BYTES_MAX: usize = 64 * KIB;

/// From the node, one to a packet. The guard answers with the ticket of each that has one, when it is done.
/// The order's result, if it has one, follows the ticket.
#[derive(Serialize, Deserialize)]
enum Order {
    /// Where the files that are open for reading are listed.
    Register(RawFd),
    /// Drop the pages of the watched files at this time, unless another is given first.
    DropAt(Instant),
    Watch(Ino),
    Unwatch(Ino),
    DropPages {
        ticket: u64,
        ino: Ino,
    },
    Grow {
        ticket: u64,
        ino: Ino,
        size: u64,
    },
    Renew {
        ticket: u64,
        mount: OsString,
        ino: Ino,
    },
    Shorten {
        ticket: u64,
        mount: OsString,
        ino: Ino,
        size: u64,
    },
    /// From now on, take back the node's grants whenever the node stops.
    LookOut(watchdog::Lookout),
    /// The result is the error number, if the walk failed.
    Walk {
        ticket: u64,
        mount: OsString,
        start: Ino,
        names: Vec<Bytes>,
    },
    /// The result is a set of inode numbers.
    FindWorkingDirectories {
        ticket: u64,
        mount: OsString,
    },
    ExpireNames {
        ticket: u64,
        dir: Ino,
        names: Vec<Bytes>,
    },
}
