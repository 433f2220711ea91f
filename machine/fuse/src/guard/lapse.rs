//! Dropping pages when the node will answer no fill.
//!
//! A notice works through a file from the front, and sticks at the first page that is being filled.
//! That page holds nothing yet, but those behind it may. So a range whose notice is slow is split,
//! and its parts are dropped side by side, until only the pages being filled are left.

use std::collections::VecDeque;
use std::ops::Range;
use std::thread;

use larkfs_base::Ino;

use super::batch::{Batch, Progress};
use super::notice::{Notice, SLOW_TIME};
use super::threads::Threads;
use super::{PAGE_BYTES, WHOLE_FILE};

const PARTS: u64 = 4;
/// The files are shared out among this many threads. Only those of a slow batch get a thread each.
const BATCHES_MAX: usize = 64;

/// Returns the notices for single pages, which may still be running, or be stuck at a fill.
pub(super) fn drop_around_fills(
    threads: &Threads,
    files: impl IntoIterator<Item = Ino>,
    drop_pages: impl Fn(Ino, Range<u64>) + Clone + Send + 'static,
) -> Vec<Notice> {
    let await_thread = || {
        while threads.are_all_busy() {
            thread::sleep(SLOW_TIME);
        }
    };
    let start_batch = |files: &[Ino]| {
        await_thread();
        let drop_pages = drop_pages.clone();
        Batch::start(threads, files.iter().copied().collect(), move |ino| drop_pages(ino, WHOLE_FILE))
    };
    let start = |ino, range: Range<u64>| {
        await_thread();
        let (drop_pages, its_range) = (drop_pages.clone(), range.clone());
        (ino, range, Notice::start(threads, move || drop_pages(ino, its_range)))
    };
    let files = Vec::from_iter(files);
    let batches: Vec<_> = files.chunks(files.len().div_ceil(BATCHES_MAX).max(1)).map(start_batch).collect();
    let mut notices = VecDeque::new();
    for batch in batches.into_iter().filter(|batch| batch.notice.is_slow()) {
        let Progress { current, unsent } = batch.stop();
        notices.extend(current.map(|ino| (ino, WHOLE_FILE, batch.notice)));
        notices.extend(unsent.into_iter().map(|ino| start(ino, WHOLE_FILE)));
    }
    let mut of_one_page = Vec::new();
    while let Some((ino, range, notice)) = notices.pop_front() {
        if range.end - range.start <= PAGE_BYTES {
            of_one_page.push(notice);
        } else if notice.is_slow() {
            let part = ((range.end - range.start) / PARTS).next_multiple_of(PAGE_BYTES);
            let starts = range.clone().step_by(part as usize);
            notices.extend(starts.map(|from| start(ino, from..range.end.min(from + part))));
        }
    }
    of_one_page
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::{Arc, Mutex};

    use super::*;

    #[test]
    fn pages_behind_one_that_is_being_filled_are_dropped_too() {
        let being_filled = BTreeSet::from([3, 4, 70]);
        let cached = Arc::new(Mutex::new((0..100).collect::<BTreeSet<u64>>()));
        let (locked, pages) = (being_filled.clone(), cached.clone());
        drop_around_fills(&Threads::default(), [Ino(2)], move |_, range| {
            for page in (0..100).filter(|page| range.contains(&(page * PAGE_BYTES))) {
                while locked.contains(&page) {
                    thread::park();
                }
                pages.lock().unwrap().remove(&page);
            }
        });
        while *cached.lock().unwrap() != being_filled {
            thread::sleep(SLOW_TIME);
        }
    }

    #[test]
    fn files_behind_one_that_is_being_filled_are_dropped_too() {
        let cached = Arc::new(Mutex::new((0..1000).map(Ino).collect::<BTreeSet<_>>()));
        let files = cached.clone();
        drop_around_fills(&Threads::default(), (0..1000).map(Ino), move |ino, range| {
            while ino == Ino(3) && range.contains(&0) {
                thread::park();
            }
            files.lock().unwrap().remove(&ino);
        });
        assert!(cached.lock().unwrap().iter().all(|&ino| ino == Ino(3)));
    }
}
