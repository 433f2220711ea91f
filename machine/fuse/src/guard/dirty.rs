//! Keeping programs from the dirty pages of a node whose lease is about to lapse.
//!
//! Such a page cannot be dropped until the node has taken its bytes. Meanwhile its other bytes grow old, and a store of
//! the value that it shows would not be seen. But a notice that waits for the node keeps its page locked and unmapped,
//! so that every load and store waits too. That takes a thread for each page. Beyond a bound, the programs that have
//! the file mapped are stopped instead (`hold`).

use std::collections::BTreeSet;
use std::ops::Range;

use larkfs_base::Ino;

use super::PAGE_BYTES;
use super::notice::Notice;
use super::threads::Threads;

const LOCKING_THREADS_MAX: usize = 1024;

/// A file's pages that the node has yet to take.
#[derive(Default)]
pub(super) struct Unwritten {
    pub pages: Vec<Range<u64>>,
    /// Those of them that have been sent to the node.
    pub being_written: Vec<Range<u64>>,
}

impl Unwritten {
    fn threads_needed(&self) -> usize {
        self.pages
            .iter()
            .chain(&self.being_written)
            .map(|it| ((it.end - it.start) / PAGE_BYTES) as usize)
            .sum()
    }
}

/// Takes out the files whose pages are too many for `threads` to lock, and returns them.
pub(super) fn take_excess(threads: &Threads, files: &mut Vec<(Ino, Unwritten)>) -> BTreeSet<Ino> {
    files.sort_by_cached_key(|(_, unwritten)| unwritten.threads_needed());
    let mut needed = threads.busy();
    let fits = |(_, unwritten): &&(Ino, Unwritten)| {
        needed += unwritten.threads_needed();
        needed <= LOCKING_THREADS_MAX
    };
    let fitting = files.iter().take_while(fits).count();
    files.drain(fitting..).map(|(ino, _)| ino).collect()
}

pub(super) fn lock_pages(
    threads: &Threads,
    files: &[(Ino, Unwritten)],
    drop_pages: impl Fn(Ino, Range<u64>) + Clone + Send + 'static,
) {
    let start = |ino, page: u64| {
        let drop_pages = drop_pages.clone();
        Notice::start(threads, move || drop_pages(ino, page..page + PAGE_BYTES))
    };
    let mut to_repeat = Vec::new();
    for &(ino, Unwritten { ref pages, ref being_written }) in files {
        for page in pages.iter().flat_map(|range| range.clone().step_by(PAGE_BYTES as usize)) {
            let notice = start(ino, page);
            to_repeat
                .extend(being_written.iter().any(|it| it.contains(&page)).then_some((ino, page, notice)));
        }
    }
    // A page that is being written is unmapped only before it is locked, so a load in between may have mapped it again.
    for (ino, page, first) in to_repeat {
        first.await_end_or_sleep_in(libc::SYS_writev);
        start(ino, page);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_with_most_pages_are_left_to_the_hold() {
        let file = |ino, pages: u64| {
            (
                Ino(ino),
                Unwritten { pages: Vec::from_iter(Some(0..pages * PAGE_BYTES)), being_written: Vec::new() },
            )
        };
        let mut files = vec![file(2, 1000), file(3, 10), file(4, 100)];
        assert_eq!(take_excess(&Threads::default(), &mut files), [Ino(2)].into());
        assert_eq!(files.len(), 2);
    }
}
