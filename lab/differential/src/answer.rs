//! What a call returns, in a form that can be sent between processes and compared.

use std::fmt;

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::step::Octal;

/// An inode's number. The mount and the oracle number their inodes differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ino(pub u64);

/// The result of one call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Failed(ErrorCode),
    /// A descriptor's number, a count of bytes or a position.
    Number(u64),
    /// The worker keeps the bytes themselves until its next call, in case they differ.
    Data {
        len: usize,
        checksum: u64,
    },
    Text(String),
    Status(Status),
    /// Sorted by name.
    Listing(Vec<DirectoryEntry>),
    /// Whether a lock is in the way. POSIX does not say which of several is reported.
    Conflict(bool),
    /// The worker died, or did not answer in time.
    Missing,
}

/// An `errno`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ErrorCode(i32);

/// The fields of `stat` that do not depend on how a file system lays out its data.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub ino: Ino,
    pub mode: Octal,
    pub links: u64,
    pub user: u32,
    pub group: u32,
    pub device: u64,
    pub size: u64,
    pub accessed: Time,
    pub modified: Time,
    pub changed: Time,
}

/// Nanoseconds since 1970.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Time(pub i64);

/// One name in a listing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: String,
    pub kind: Octal,
    pub ino: Ino,
}

impl Answer {
    pub fn is_success(&self) -> bool {
        !matches!(self, Answer::Failed(_) | Answer::Missing)
    }
}

impl From<Errno> for Answer {
    fn from(errno: Errno) -> Answer {
        Answer::Failed(ErrorCode(errno.raw_os_error()))
    }
}

impl Time {
    pub const NANOS_PER_SECOND: i64 = 1_000_000_000;

    pub fn new(seconds: i64, nanos: i64) -> Time {
        Time(seconds.saturating_mul(Time::NANOS_PER_SECOND).saturating_add(nanos))
    }
}

impl fmt::Debug for ErrorCode {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?}", nix::errno::Errno::from_raw(self.0))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (seconds, nanos) =
            (self.0.div_euclid(Time::NANOS_PER_SECOND), self.0.rem_euclid(Time::NANOS_PER_SECOND));
        write!(out, "{seconds}.{nanos:09}")
    }
}
