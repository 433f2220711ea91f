//! Advisory locks. They are replicated, and last as long as their holder's lease.

use std::ops::Range;
use std::time::Duration;

use larkfs_base::{Ino, LeaseId};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::Redirect;

/// As on a local disk, the two families never conflict with each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockFamily {
    Fcntl,
    Flock,
}

/// Tells apart the holders on one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOwner {
    pub family: LockFamily,
    pub id: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub owner: LockOwner,
    pub range: Range<u64>,
    pub exclusive: bool,
    /// On the holder's own machine.
    pub pid: u32,
}

impl Lock {
    /// Whether two owners could not hold both at once.
    pub fn conflicts_with(&self, other: &Lock) -> bool {
        self.owner.family == other.owner.family
            && (self.exclusive || other.exclusive)
            && self.range.start < other.range.end
            && other.range.start < self.range.end
    }

    /// Berkeley DB's programs share memory through a file of this name, and take no lock that would tell of them.
    pub const REGION_NAME: &[u8] = b"__db.001";

    /// So a node holds this for each handle that can map such a file for writing, and refuses the open beside another node's.
    pub fn on_region(handle: u64, exclusive: bool) -> Lock {
        Lock {
            owner: LockOwner { family: LockFamily::Flock, id: handle },
            range: 0..u64::MAX,
            exclusive,
            pid: 0,
        }
    }

    /// The pauses after which an open looks again, before it is refused a region. Only the file's creator has any. Nobody else
    /// would fill the file, and a program that has come between its creation and this lock leaves as it finds it empty.
    pub fn region_pauses(is_creator: bool) -> impl Iterator<Item = Duration> {
        const PAUSE: Duration = Duration::from_millis(50);
        const PAUSES_MAX: usize = 200;
        std::iter::repeat_n(PAUSE, if is_creator { PAUSES_MAX } else { 0 })
    }
}

/// A program has stopped waiting for this lock, so the next need not wait for it to come. From level 9.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LeaveLine {
    pub ino: Ino,
    pub lease: LeaseId,
    pub lock: Lock,
    pub complaint: bool,
}

impl Request for LeaveLine {
    const METHOD: Method = Method(Service::Manager, 60);
    /// Whether a lock that is held is in its way. That is a hint, which no quorum has confirmed.
    type Reply = Result<bool, Redirect>;
}
