//! The promises, and the rules that hold a history to them. A call that failed or never returned
//! may or may not have taken effect, then or later.

mod failures;
mod held_copies;
mod keepsakes;
mod ledgers;
mod logs;
mod noisy_doors;
mod orderings;
mod overtaken;
mod ranges;
mod registers;
mod sheets;
mod stencils;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeMap;
use std::fmt;

pub(crate) use failures::claims_no_room_for_stores;

use crate::{Event, History, Nanos};

/// For how long a call in doubt may still take effect: "a little later".
const DOUBT_TIME: Nanos = 30_000_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// What `fsync` saved is in every later read and size, on any node, whatever has failed since.
    FsyncSaves,
    /// The same for `close`.
    CloseSaves,
    /// The same for a clean stop of the node, of all that was written before it.
    StopSaves,
    /// What was saved, or written on the same node, is in every later look through a mapping.
    Mappings,
    /// Stores to a shared mapping are saved by `msync`, `fsync` and `close`, and read like any write.
    Stores,
    /// A file that was saved over, in place, shows the new contents and nothing of the old.
    Rewrites,
    /// Punching, truncating and lengthening are atomic, ordered among the writes, and saved when they return.
    /// `SEEK_DATA` and `SEEK_HOLE` never pass data off as a hole.
    Holes,
    /// `sendfile` and `copy_file_range` give what was last saved, to its end.
    Copies,
    /// A node reads its own writes before they are saved.
    OwnWrites,
    /// A reader sees a prefix of each client's writes, and never less than was seen before.
    WriteOrder,
    /// Bytes and sizes come only from writes that were made there.
    RightBytes,
    /// Each append lands once, whole, in one place.
    Appends,
    /// Changes of names are atomic, durable, applied once, and visible everywhere when they return.
    Namespace,
    /// The same for symbolic links, and where they lead.
    Symlinks,
    /// The same for changes of attributes.
    Attributes,
    /// A right that was given or taken away, by mode, owner or ACL, is so on every node at once.
    Permissions,
    /// An open file stays readable and unchanged, whatever becomes of its name.
    OpenFiles,
    /// No write made under a lock succeeds if another holder has come between.
    Locks,
    /// Locks on ranges of bytes conflict when they should, and only then.
    RangeLocks,
    /// A snapshot has all that was saved before it was asked for, and nothing that began after it was taken. Each
    /// change is wholly in it or wholly out.
    SnapshotCuts,
    /// If a snapshot has a change, it has all that the changing node had seen.
    SnapshotCauses,
    /// A snapshot reads the same on every node, for as long as it is kept.
    SnapshotsLast,
    /// The list of changes between two snapshots leads from one to the other.
    SnapshotChanges,
    /// Dropping every snapshot returns all their space.
    SnapshotSpace,
    /// Calls fail only on a node that crashed, or for a lock that an absent node lost.
    NoErrors,
    /// After healing, every call returns and every node can read and save.
    Progress,
}

#[derive(Debug, Clone)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

#[derive(Debug, Clone, Default)]
pub struct Report {
    /// How many answers each promise had a say in. A promise with none was not tested.
    pub checked: BTreeMap<Promise, u64>,
    pub violations: Vec<Violation>,
}

impl Report {
    pub(crate) fn count(&mut self, promise: Promise) {
        *self.checked.entry(promise).or_default() += 1;
    }

    pub fn fail(&mut self, promise: Promise, evidence: impl Into<String>) {
        self.checked.entry(promise).or_default();
        self.violations.push(Violation { promise, evidence: evidence.into() });
    }

    fn blame(&mut self, promise: Promise, what: &str, events: &[&Event]) {
        let lines: Vec<_> = events.iter().map(|event| format!("\n    {event}")).collect();
        self.fail(promise, what.to_owned() + &lines.concat());
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.evidence)
    }
}

pub fn check(history: &History) -> Report {
    let mut report = Report::default();
    let writes = writes::Writes::gather(history);
    ledgers::check(history, &writes, &mut report);
    logs::check(history, &writes, &mut report);
    sheets::check(history, &mut report);
    stencils::check(history, &mut report);
    ranges::check(history, &mut report);
    registers::check(history, &mut report);
    keepsakes::check(history, &mut report);
    failures::check(history, &writes, &mut report);
    report
}
