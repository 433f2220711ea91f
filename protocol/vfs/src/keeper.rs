//! The **keeper**: a process that holds the connection, and empties the kernel's caches when the node is silent.
//!
//! At the deadline it *lapses*. It voids the fills that have not yet reached the kernel, shuts the gate of each
//! [`Note::Timed`], and drops the pages of each [`Note::Open`]. Until there is a new deadline it answers write-backs
//! itself. The node is given those, and all other requests, in their order.

use std::time::Duration;

use larkfs_base::{Bytes, Instant};

use crate::notes::{Note, NoteId};

/// To run it, or to drop it, may wait for a local disk. It gives `None` if that has failed.
pub type DiskJob<T> = Box<dyn FnOnce() -> Option<T> + Send>;

/// The most that the kernel may have of one file.
#[derive(Debug, Clone, Copy)]
pub struct Cached {
    pub bytes: u64,
    /// How often each of its pages may be mapped.
    pub mappings: u32,
}

pub trait Keeper {
    /// One that has passed makes it lapse at once, unless it has done so already.
    fn set_deadline(&self, deadline: Instant);

    /// How many lapses have begun. Their sweeps go on whatever the node does.
    fn lapses(&self) -> u64;

    /// The kernel has the true size of every open file again. The bar is set unless this is the latest lapse.
    fn note_recovery(&self, lapse: u64);

    /// Whether `sendfile` must pass its file's gate. True for a mount that has been allowed to do without a bar.
    fn is_barred(&self) -> bool;

    /// Whether the bar is holding such calls at present, those of errands too.
    fn is_holding_copies(&self) -> bool;

    /// How long it takes at most to drop that.
    fn sweep_time(&self, cached: Cached) -> Duration;

    /// For each list of threads, how many processes descend from theirs.
    fn count_descendants(&self, lists: Vec<Vec<u32>>) -> DiskJob<Vec<u32>>;

    /// False if the machine could sleep with no lapse, since the kernel's timeouts stand still meanwhile.
    fn allows_timeouts(&self) -> bool;

    /// `None` if there is no room. There is always room for a [`Note::Open`].
    fn write(&self, note: &Note) -> Option<NoteId>;

    fn erase(&self, note: NoteId);

    /// Puts the bytes of a waiting write on a local disk, as the keeper does in a lapse. The second job reads them back.
    fn spill(&self, bytes: Bytes) -> DiskJob<DiskJob<Bytes>>;

    /// What earlier processes of this node have left. `None` for a new connection.
    fn inherited(&self) -> Option<Vec<(NoteId, Note)>>;
}
