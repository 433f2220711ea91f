//! Which processes have written through a handle, and have not closed it since.
//!
//! A killed program's writes must not outlast the node's lease. Usually its handle goes with it, which tells the client
//! so. But a handle that it inherited stays open, and its other holders may have made all of the writes.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_client::Handle;

/// A process is known by the owner of its `fcntl` locks. `None` stands for one that a request did not name.
#[derive(Default)]
pub(super) struct Unconfirmed(BTreeMap<Handle, BTreeSet<Option<u64>>>);

impl Unconfirmed {
    pub fn wrote(&mut self, handle: Handle, process: Option<u64>) {
        self.0.entry(handle).or_default().insert(process);
    }

    /// The process is closing the handle. Returns whether it may have written through it.
    pub fn closing(&mut self, handle: Handle, process: u64) -> bool {
        self.0
            .get_mut(&handle)
            .is_some_and(|writers| writers.remove(&Some(process)) || writers.contains(&None))
    }

    pub fn released(&mut self, handle: Handle) {
        self.0.remove(&handle);
    }
}
