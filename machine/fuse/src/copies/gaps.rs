//! The *gap* that a call leaves behind a file's old end, when its answer raises the kernel's size.
//!
//! Newer kernels have the caller clear that part of the old last page, some time after the answer. Another machine may have
//! written there already. Its bytes would then be read as zeroes, and a store to that page would have those zeroes saved.
//!
//! So if a page has been filled past the old end, a notice raises the size before the answer, which leaves no gap. A later
//! fill that finds anything but zeroes in the gap waits for the caller (see `pages::trims`).
//!
//! A call that punches a hole or zeroes a range clears the ends of that range in the same way, on every kernel. So those ends
//! are gaps too. The whole pages between them are dropped and not cleared. Their fills must not wait, or they could take all the
//! kernel's room for requests, while the call waits for a page whose fill has none.

use std::ops::Range;

use larkfs_base::{Ino, Instant};
use larkfs_client::Allocate;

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

    /// Just before the answer to a `fallocate` of `range`.
    pub async fn allocated(
        &self,
        ino: Ino,
        outset: Outset,
        range: Range<u64>,
        how: Allocate,
        thread: u32,
        reply: &mut Reply,
    ) {
        let mut gap = if how.grow { self.gap(ino, outset, range.end) } else { 0..0 };
        if how.grow && self.has_pages_in_gap(ino, outset, range.end) {
            self.raise_size(ino, range.end).await;
            gap = 0..0;
        }
        let cuts_pages = how.zero && [range.start, range.end].iter().any(|at| !at.is_multiple_of(PAGE_BYTES));
        let mut gaps = vec![gap];
        if cuts_pages {
            gaps.extend(cut_ends(&range));
        }
        if gaps.iter().any(|gap| !gap.is_empty()) {
            self.pages.note_answer(ino, u64::MAX, gaps, thread, reply);
        }
        // Pages that have been filled since the change may already have another machine's bytes in the hole.
        if cuts_pages && self.pages.fit(ino).min > range.start {
            self.pages.drop_all(ino).await;
        }
        if how.grow {
            self.extended(ino, range.end);
        }
    }
}

/// The parts of a hole that do not fill their pages.
fn cut_ends(&Range { start, end }: &Range<u64>) -> [Range<u64>; 2] {
    [start..start.next_multiple_of(PAGE_BYTES).min(end), (end - end % PAGE_BYTES).max(start)..end]
}

#[cfg(test)]
mod tests {
    use super::{PAGE_BYTES as PAGE, cut_ends};

    #[test]
    fn only_the_ends_of_a_hole_are_gaps() {
        assert_eq!(cut_ends(&(1..9 * PAGE + 2)), [1..PAGE, 9 * PAGE..9 * PAGE + 2]);
        assert_eq!(cut_ends(&(PAGE..2 * PAGE + 2)), [PAGE..PAGE, 2 * PAGE..2 * PAGE + 2]);
        assert_eq!(cut_ends(&(1..2 * PAGE)), [1..PAGE, 2 * PAGE..2 * PAGE]);
        assert_eq!(cut_ends(&(5..9)), [5..9, 5..9]);
    }
}
