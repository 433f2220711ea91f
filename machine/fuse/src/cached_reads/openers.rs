//! Finding the processes that have a file of the mount open.
//!
//! The node hears of an `open`, but not of a descriptor that is inherited or passed on. So it looks at every process.

use std::collections::{BTreeMap, BTreeSet};

use larkfs_base::Ino;

use crate::guard::{descriptors, identify, processes};

/// The processes that had each file open during one search.
#[derive(Default)]
pub(super) struct Openers(BTreeMap<Ino, BTreeSet<u32>>);

impl Openers {
    /// Sends no request to any file system.
    pub fn find(device: u64) -> Openers {
        let mut openers = Openers::default();
        for process in processes() {
            let Some(id) = process.file_name().and_then(|name| name.to_str()?.parse().ok()) else { continue };
            for (_, ino) in descriptors(&process).filter_map(|it| identify(&it)).filter(|it| it.0 == device) {
                openers.0.entry(ino).or_default().insert(id);
            }
        }
        openers
    }

    pub fn of(&self, ino: Ino) -> Vec<u32> {
        self.0.get(&ino).into_iter().flatten().copied().collect()
    }
}
