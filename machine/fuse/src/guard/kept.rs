//! Keeping every mapping from a file's old pages, while the kernel can write none of them.
//!
//! A drop sticks at the first dirty page, and leaves those behind it in sight. So a range whose drop sticks is split, until
//! each page has gone, or has a notice of its own that keeps it locked and unmapped. Unlike a hold, that needs no search
//! for the programs. But it takes threads for each dirty page, and `sendfile` reads a page without its lock.

use std::collections::VecDeque;
use std::ops::Range;

use super::PAGE_BYTES;
use super::notice::Notice;
use super::threads::Threads;

const PARTS: u64 = 4;

/// Returns once every page of `range` is locked or gone, or no thread is left for that.
pub(super) fn drop_or_lock(
    threads: &Threads,
    range: Range<u64>,
    drop_pages: impl Fn(Range<u64>) + Clone + Send + 'static,
) {
    let start = |range: Range<u64>| {
        let (drop_pages, its_range) = (drop_pages.clone(), range.clone());
        (!threads.are_all_busy()).then(|| (range, Notice::start(threads, move || drop_pages(its_range))))
    };
    let (mut notices, mut repeated) = (VecDeque::from_iter(start(range)), Vec::new());
    while let Some((range, notice)) = notices.pop_front().filter(|_| !threads.are_all_busy()) {
        notice.await_end_or_page();
        if !notice.is_slow() {
            continue;
        }
        if range.end - range.start <= PAGE_BYTES {
            // A page that is being written is unmapped only before it is locked, so a load in between may have mapped it again.
            repeated.extend(start(range));
        } else {
            let part = (range.end - range.start).div_ceil(PARTS).next_multiple_of(PAGE_BYTES);
            let starts = range.clone().step_by(part as usize);
            notices.extend(starts.map_while(|from| start(from..range.end.min(from + part))));
        }
    }
    repeated.iter().for_each(|(_, notice)| notice.await_end_or_page());
}
