//! Staying with a group for a segment's worth of bytes, in however many pieces they come.
//!
//! In a large cluster another group means ten strangers: a connection each way, and later two more between each
//! of them and the file's manager. That costs more than a short segment does. One stay is no more of a burden to
//! its stores than one full segment.

use std::cell::Cell;

use larkfs_base::{GroupId, KIB, SEGMENT_BYTES_MAX};

/// The least that a segment counts for, so that thousands of small files do not all go to one group.
const CHARGE_BYTES_MIN: usize = 256 * KIB;
/// On a small disk a stay is shorter, or the disks would fill unevenly.
const STAYS_PER_DISK_MIN: u64 = 256;

/// The last group that was used, and how many more bytes it may take.
#[derive(Default)]
pub struct Stay(Cell<Option<(GroupId, usize)>>);

impl Stay {
    pub fn group_for(&self, bytes: usize) -> Option<GroupId> {
        self.0.get().filter(|&(_, left)| bytes <= left).map(|(group, _)| group)
    }

    pub fn note_placed(&self, group: GroupId, bytes: usize, disk_bytes: u64) {
        let left = match self.0.get() {
            Some((last, left)) if last == group && bytes <= left => left,
            _ => SEGMENT_BYTES_MAX.min((disk_bytes / STAYS_PER_DISK_MIN) as usize),
        };
        self.0.set(Some((group, left.saturating_sub(bytes.max(CHARGE_BYTES_MIN)))));
    }
}
