//! The *gap* that a call leaves in a file: behind its old end if the answer raises the kernel's size, or where it makes a hole.
//!
//! Some time after the answer, the caller clears the parts of the pages at both ends of the gap, and discards the pages between
//! them until it finds none. It locks out no mapping meanwhile. So busy readers could keep it there for ever, and stores to
//! newer pages would be lost. Another machine's bytes would be read as zeroes, and a store beside them would have those zeroes
//! saved. So the caller is kept from that work:
//!
//! - A notice raises the size before the answer, which then leaves no gap behind the old end.
//! - A call that has made a hole is answered with an error, after which the kernel touches no page. The guard takes that error
//!   away before the program sees it. The node has dropped the older pages by itself. This costs the call's `inotify` event, so
//!   it is done only for a file that has had pages, or may be mapped for writing.
//!
//! Any other caller does clear its hole. A fill that finds anything but zeroes at an end of that hole waits for it (see
//! `pages::trims`). The fills between the ends must not wait, or they could take all the kernel's room for requests, while the
//! call waits for a page whose fill has none.

use std::ops::Range;

use larkfs_base::{Ino, Instant};
use larkfs_client::Allocate;

use super::Copies;
use crate::errno::Result;
use crate::guard::{PAGE_BYTES, PARDONED_ERROR};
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

    /// Whether the caller could clear pages behind the old end, if it were answered with `size`.
    pub(super) fn leaves_gap(&self, ino: Ino, outset: Outset, size: u64) -> bool {
        let grown = self.ledger.borrow().growth_since(ino, outset.time).filter(|_| !self.has_growth(ino));
        self.guard.is_open_for_reading(ino) && size > outset.size.map_or(0, |old| old.max(grown.unwrap_or(0)))
    }

    /// Makes the answer to a `fallocate` of `range`, which has been carried out. It must be given in the same step.
    pub async fn allocated(
        &self,
        ino: Ino,
        outset: Outset,
        range: Range<u64>,
        how: Allocate,
        thread: u32,
        mut reply: Reply,
    ) -> Result<Reply> {
        if how.grow && self.leaves_gap(ino, outset, range.end) {
            self.raise_size(ino, range.end).await;
        }
        let may_get_pages = self.pages.is_writable(ino) || self.guard.is_watching(ino);
        if how.zero && may_get_pages && self.guard.prepare_pardon(thread).await {
            self.host.meters().add("mount_errors_pardoned", 1);
            return Err(PARDONED_ERROR.into());
        }
        if how.zero && [range.start, range.end].iter().any(|at| !at.is_multiple_of(PAGE_BYTES)) {
            self.pages.note_answer(ino, u64::MAX, cut_ends(&range).into(), thread, &mut reply);
            // Pages that have been filled since the change may already have another machine's bytes in the hole.
            if self.pages.fit(ino).min > range.start {
                self.pages.drop_all(ino).await;
            }
        }
        if how.grow {
            self.extended(ino, range.end);
        }
        Ok(reply)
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
