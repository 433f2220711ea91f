//! Dropping pages when the node will answer no fill.
//!
//! A notice works through a file from the front, and sticks at the first page that is being filled.
//! That page holds nothing yet, but those behind it may. So a range whose notice is slow is split,
//! and its parts are dropped side by side, until only the pages being filled are left.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use larkfs_base::Ino;

use super::threads::Threads;

pub(super) const WHOLE_FILE: Range<u64> = 0..1 << 63;
const PAGE_BYTES: u64 = 4096;
const PARTS: u64 = 4;
const STUCK_TIME: Duration = Duration::from_millis(2);

pub(super) fn drop_around_fills(
    threads: &Threads,
    files: impl IntoIterator<Item = Ino>,
    drop_pages: impl Fn(Ino, Range<u64>) + Clone + Send + 'static,
) {
    let start = |ino, range: Range<u64>| {
        while threads.are_all_busy() {
            thread::sleep(STUCK_TIME);
        }
        let (running, ended) = mpsc::channel::<()>();
        let (drop_pages, its_range) = (drop_pages.clone(), range.clone());
        threads.spawn(move || {
            drop_pages(ino, its_range);
            drop(running);
        });
        (ino, range, ended, Instant::now())
    };
    let mut notices: VecDeque<_> = files.into_iter().map(|ino| start(ino, WHOLE_FILE)).collect();
    while let Some((ino, range, ended, began)) = notices.pop_front() {
        let is_stuck =
            ended.recv_timeout(STUCK_TIME.saturating_sub(began.elapsed())) == Err(RecvTimeoutError::Timeout);
        let part = ((range.end - range.start) / PARTS).next_multiple_of(PAGE_BYTES);
        if is_stuck && range.end - range.start > PAGE_BYTES {
            let starts = range.clone().step_by(part as usize);
            notices.extend(starts.map(|from| start(ino, from..range.end.min(from + part))));
        }
    }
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
            thread::sleep(STUCK_TIME);
        }
    }
}
