//! Which processes have written through a handle, and have not closed it since.
//!
//! A killed program's writes must not outlast the node's lease. Usually its handle goes with it, which tells the client
//! so. But a handle that it inherited stays open, and its other holders may have made all of the writes.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_client::Handle;

/// A process is known by the owner of its `fcntl` locks. `None` stands for one that a request did not name.
#[derive(Default)]
pub(super) struct Unconfirmed {
    writers: BTreeMap<Handle, BTreeSet<Option<u64>>>,
    /// The handles for writing that still have the descriptor with which they were opened.
    with_descriptor: BTreeSet<Handle>,
}

impl Unconfirmed {
    /// For writing. io_uring can open a file without making a descriptor.
    pub fn opened(&mut self, handle: Handle, is_by_ring: bool) {
        self.with_descriptor.extend((!is_by_ring).then_some(handle));
    }

    /// Whether a `close` is sure to come. None does for a file that is only registered in an io_uring.
    pub fn will_be_closed(&self, handle: Handle) -> bool {
        self.with_descriptor.contains(&handle)
    }

    pub fn wrote(&mut self, handle: Handle, process: Option<u64>) {
        self.writers.entry(handle).or_default().insert(process);
    }

    /// The process is closing the handle. Returns whether it may have written through it.
    pub fn closing(&mut self, handle: Handle, process: u64) -> bool {
        self.with_descriptor.remove(&handle);
        self.writers
            .get_mut(&handle)
            .is_some_and(|writers| writers.remove(&Some(process)) || writers.contains(&None))
    }

    pub fn released(&mut self, handle: Handle) {
        self.writers.remove(&handle);
        self.with_descriptor.remove(&handle);
    }
}
