//! Staying with a group for a segment's worth of bytes, in however many pieces they come.
//!
//! In a large cluster another group means ten strangers: a connection each way, and later two more between each
//! of them and the file's manager. That costs more than a short segment does. One stay is no more of a burden to
//! its stores than one full segment.

use std::cell::Cell;

use larkfs_base::{GroupId, KIB, SEGMENT_BYTES_MAX};

/// The least that a segment counts for, so that thousands of small files do not all go to one group.
const CHARGE_BYTES_MIN: usize = 256 * KIB;

/// The last group that was used, and for how many bytes.
#[derive(Default)]
pub struct Stay(Cell<Option<(GroupId, usize)>>);

impl Stay {
    pub fn group_for(&self, bytes: usize) -> Option<GroupId> {
        self.0.get().filter(|&(_, used)| used + bytes <= SEGMENT_BYTES_MAX).map(|(group, _)| group)
    }

    pub fn note_placed(&self, group: GroupId, bytes: usize) {
        let used = self.0.get().filter(|_| self.group_for(bytes) == Some(group)).map_or(0, |(_, used)| used);
        self.0.set(Some((group, used + bytes.max(CHARGE_BYTES_MIN))));
    }
}
