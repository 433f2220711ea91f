//! Bounding the work that a lapse, a stop or an exit brings for each of a program's files.

use larkfs_host::{Host, Throttle};

/// Each takes a thread or two.
const FILES_IN_KERNEL_AT_ONCE: usize = 64;
const CALLS_AT_ONCE: usize = 256;

/// Work on a file's pages. Those of one kind share a line.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PageChore {
    /// Pages that cannot be dirty wait for no commit, and must not be in line behind any that do.
    DropOld {
        uid: u32,
        may_be_dirty: bool,
    },
    DropForStop,
    Collect,
}

/// A call to a manager. Each user has lines of his own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CallChore {
    Reclaim { uid: u32 },
    Release { uid: u32 },
}

pub(crate) struct Chores {
    pub pages: Throttle<PageChore>,
    pub calls: Throttle<CallChore>,
}

impl Chores {
    pub(super) fn new(host: &Host) -> Chores {
        Chores {
            pages: Throttle::new(host, FILES_IN_KERNEL_AT_ONCE),
            calls: Throttle::new(host, CALLS_AT_ONCE),
        }
    }
}
