//! Keeping programs from the dirty pages of a node whose lease is about to lapse.
//!
//! Such a page cannot be dropped until the node has taken its bytes. Meanwhile its other bytes grow old, and a store of
//! the value that it shows would not be seen. But a notice that waits for the node keeps its page locked and unmapped,
//! so that every load and store waits too. That takes a thread for each page. Beyond a bound, the programs that have
//! the file mapped are stopped instead (`hold`). `sendfile` takes a page without its lock, so that is left to the hold too.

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
pub(super) fn take_excess(threads: &Threads, files: &mut Vec<(Ino, Unwritten)>) -> Vec<(Ino, Unwritten)> {
    files.sort_by_cached_key(|(_, unwritten)| unwritten.threads_needed());
    let mut needed = threads.busy();
    let fits = |(_, unwritten): &&(Ino, Unwritten)| {
        needed += unwritten.threads_needed();
        needed <= LOCKING_THREADS_MAX
    };
    let fitting = files.iter().take_while(fits).count();
    files.split_off(fitting)
}

/// `dropper` makes the function that drops a page of one file. Returns once every page is locked or gone.
pub(super) fn lock_pages<F: Fn(Range<u64>) + Clone + Send + 'static>(
    threads: &Threads,
    files: &[(Ino, Unwritten)],
    dropper: impl Fn(Ino) -> F,
) {
    let start = |drop_page: F, page: u64| Notice::start(threads, move || drop_page(page..page + PAGE_BYTES));
    let mut notices = Vec::new();
    for &(ino, Unwritten { ref pages, ref being_written }) in files {
        let drop_page = dropper(ino);
        for page in pages.iter().flat_map(|range| range.clone().step_by(PAGE_BYTES as usize)) {
            let again = being_written.iter().any(|it| it.contains(&page)).then(|| (drop_page.clone(), page));
            notices.push((start(drop_page.clone(), page), again));
        }
    }
    for (first, again) in notices {
        first.await_end_or_sleep_in(libc::SYS_writev);
        // A page that is being written is unmapped only before it is locked, so a load in between may have mapped it again.
        again
            .map(|(drop_page, page)| start(drop_page, page))
            .inspect(|it| it.await_end_or_sleep_in(libc::SYS_writev));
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
        assert!(matches!(take_excess(&Threads::default(), &mut files)[..], [(Ino(2), _)]));
        assert_eq!(files.len(), 2);
    }
}
