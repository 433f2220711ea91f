//! The *gap* that a call leaves behind a file's old end, when its answer raises the kernel's size.
//!
//! Newer kernels have the caller clear that part of the old last page, some time after the answer. Another machine may have
//! written there already. Its bytes would then be read as zeroes, and a store to that page would have those zeroes saved.
//!
//! So if a page has been filled past the old end, a notice raises the size before the answer, which leaves no gap. A later
//! fill that finds anything but zeroes in the gap waits for the caller (see `pages::trims`).

use std::ops::Range;

use larkfs_base::{Ino, Instant};

use super::Copies;
use crate::guard::PAGE_BYTES;
use crate::wire::Reply;

/// When a call began, and the kernel's size of its file then, if that is known.
#[derive(Clone, Copy)]
pub(crate) struct Outset {
    pub(super) time: Instant,
    pub(super) size: Option<u64>,
}

impl Outset {
    /// For a `link` or an `open`, after which the kernel clears nothing below the new size.
    pub fn without_gap(time: Instant) -> Outset {
        Outset { time, size: Some(i64::MAX as u64) }
    }
}

impl Copies {
    /// Must be taken before the change is made. Afterwards a `stat` can be shown a size that the kernel does not keep.
    pub fn outset(&self, ino: Ino) -> Outset {
        Outset { time: self.host.now(), size: self.shown_size(ino) }
    }

    /// What the caller would clear in place, if it were answered with `size`. Whole pages are removed instead.
    pub(super) fn gap(&self, ino: Ino, outset: Outset, size: u64) -> Range<u64> {
        let grown = self.ledger.borrow().growth_since(ino, outset.time).filter(|_| !self.has_growth(ino));
        match outset.size.map(|old| old.max(grown.unwrap_or(0))) {
            Some(old) => old..old.next_multiple_of(PAGE_BYTES).min(size),
            None => 0..size,
        }
    }

    pub(super) fn has_pages_in_gap(&self, ino: Ino, outset: Outset, size: u64) -> bool {
        let gap = self.gap(ino, outset, size);
        !gap.is_empty() && self.pages.fit(ino).min > gap.start
    }

    /// Just before the answer to a `fallocate` that has made the file at least `end` long.
    pub async fn allocated(&self, ino: Ino, outset: Outset, end: u64, thread: u32, reply: &mut Reply) {
        let gap = self.gap(ino, outset, end);
        if self.has_pages_in_gap(ino, outset, end) {
            self.raise_size(ino, end).await;
        } else if !gap.is_empty() {
            self.pages.note_answer(ino, u64::MAX, gap, thread, reply);
        }
        self.extended(ino, end);
    }
}
