//! Answers after which the kernel may still clear the end of a page.
//!
//! When an answer changes the kernel's size of a file, the caller goes on to clear the cached bytes past that size. It
//! holds no lock in between, and may wait there for a core or for a fill. If the size were raised meanwhile, the caller
//! would clear real contents, which would then be read as zeroes. So nothing raises the size until it has finished.
//!
//! Before the caller has set the size, readers still go by the old one, which may be larger. They would pass on the very
//! bytes that are about to be cleared. So no fill brings such bytes until then.
//!
//! A caller that has made a hole may clear the ends of that hole (see `copies::gaps`). Another machine may have written
//! there by the time that a slow fill reads such a page. So a fill with such bytes waits for the caller too.
//!
//! The node cannot see whether a blocked thread is waiting to clear a page, or has gone on to read or map that page. So
//! only two kinds of caller may take in a new size, and both can be followed. A thread of the guard does nothing else.
//! A caller that changes the file holds the inode's lock until it has finished.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use larkfs_base::Rope;

use crate::delivery::Delivery;
use crate::guard::PAGE_BYTES;

/// One answer whose caller may not have finished.
struct Trim {
    /// The size that the answer has given.
    size: u64,
    /// What the caller clears below that size, because the file has a new hole.
    gaps: Vec<Range<u64>>,
    delivery: Delivery,
    holds_inode_lock: bool,
    /// Whether the kernel's size may have been raised all the same, as it is at a lapse.
    is_overtaken: bool,
}

/// The unfinished answers about one file.
#[derive(Default)]
pub(super) struct Trims {
    /// By thread.
    answers: RefCell<BTreeMap<u32, Trim>>,
    /// While there is one, a caller that is blocked may be waiting for it, for however long.
    pub unanswered_fills: Cell<usize>,
}

/// With more than this many, those that have finished are looked for.
const UNCHECKED_MAX: usize = 64;

impl Trims {
    pub fn note(&self, size: u64, gaps: Vec<Range<u64>>, delivery: Delivery, holds_inode_lock: bool) {
        if self.answers.borrow().len() >= UNCHECKED_MAX {
            self.forget_finished(|_| true);
        }
        let trim = Trim { size, gaps, delivery, holds_inode_lock, is_overtaken: false };
        self.answers.borrow_mut().insert(trim.delivery.thread(), trim);
    }

    /// The thread has begun another call.
    pub fn heard_from(&self, thread: u32) {
        self.answers.borrow_mut().remove(&thread);
    }

    /// Some thread holds the inode's lock, so the callers that held it earlier have finished.
    pub fn note_locked_call(&self) {
        self.answers.borrow_mut().retain(|_, trim| !(trim.holds_inode_lock && trim.delivery.is_written()));
    }

    /// The kernel's size may be raised to `size` without waiting for the callers.
    pub fn overtake(&self, size: u64) {
        self.answers.borrow_mut().values_mut().for_each(|trim| trim.is_overtaken |= trim.size < size);
    }

    /// Whether a caller may still clear some of these bytes, which readers would take for contents.
    pub fn would_clear(&self, offset: u64, bytes: &Rope) -> bool {
        let end = offset + bytes.len() as u64;
        let has_contents = |gap: &Range<u64>| {
            let within = |at: u64| (at.clamp(offset, end) - offset) as usize;
            let part = bytes.slice(within(gap.start)..within(gap.end.max(gap.start)));
            part.pieces().iter().any(|piece| piece.iter().any(|&byte| byte != 0))
        };
        let clears = |trim: &Trim| trim.is_overtaken && trim.size < end || trim.gaps.iter().any(has_contents);
        self.forget_finished(clears);
        self.answers.borrow().values().any(clears)
    }

    pub fn is_any_blocked(&self) -> bool {
        self.forget_finished(|_| true);
        self.answers.borrow().values().any(|trim| trim.delivery.was_blocked())
    }

    /// Of the callers that may still clear bytes below `size`, those that were last seen waiting only for a core.
    pub fn runnable_below(&self, size: u64) -> Vec<u32> {
        let is_runnable =
            |trim: &&Trim| trim.size < size && trim.delivery.is_written() && !trim.delivery.was_blocked();
        self.answers.borrow().values().filter(is_runnable).map(|trim| trim.delivery.thread()).collect()
    }

    /// The callers that may have yet to set a size which cuts a page of these `contents`. One that is blocked has set it.
    pub fn about_to_cut(&self, contents: &Range<u64>) -> Vec<u32> {
        let cuts = |trim: &Trim| contents.contains(&trim.size) && !trim.size.is_multiple_of(PAGE_BYTES);
        self.forget_finished(cuts);
        let is_pending = |trim: &&Trim| cuts(trim) && !trim.delivery.was_blocked();
        self.answers.borrow().values().filter(is_pending).map(|trim| trim.delivery.thread()).collect()
    }

    /// The first offset below `size` from which a caller may still clear the file's pages.
    pub fn first_below(&self, size: u64) -> Option<u64> {
        self.forget_finished(|trim| trim.size < size);
        self.answers.borrow().values().map(|trim| trim.size).filter(|&from| from < size).min()
    }

    /// Looking at a thread is slow, so this looks only at the callers that `matter`.
    fn forget_finished(&self, matter: impl Fn(&Trim) -> bool) {
        let has_finished = |trim: &Trim| trim.delivery.is_done_with_pages(self.unanswered_fills.get() > 0);
        self.answers.borrow_mut().retain(|_, trim| !(matter(trim) && has_finished(trim)));
    }
}
