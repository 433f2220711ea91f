//! Dropping pages when the node will answer no fill.
//!
//! A notice works through a file from the front, and sticks at the first page that is being filled. That page holds
//! nothing yet, but those behind it may. So the file is surveyed, and notices are sent for the pages that have contents.
//!
//! A few files cannot be surveyed. There, a range whose notice is slow is split, and its parts are dropped side by
//! side, until only the pages being filled are left. That leaves a thread stuck at each of those pages.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::mpsc;

use larkfs_base::Ino;

use super::batch::{Batch, Progress, send_until_blocked};
use super::dirty::Unwritten;
use super::notice::Notice;
use super::survey::Survey;
use super::threads::Threads;
use super::{PAGE_BYTES, WHOLE_FILE};

const PARTS: u64 = 4;

/// Drops the clean pages that `survey` finds, and then calls `report` with the file's dirty ones.
/// Returns the files that could not be surveyed, and the dirty pages of the others.
pub(super) fn drop_surveyed(
    threads: &Threads,
    mut files: Vec<Ino>,
    survey: impl Fn(Ino) -> Option<Survey> + Clone + Send + 'static,
    drop_pages: impl Fn(Ino, Range<u64>) + Clone + Send + 'static,
    report: impl Fn(Ino, &[Range<u64>]) + Clone + Send + 'static,
) -> (Vec<Ino>, Vec<(Ino, Unwritten)>) {
    let ((note_unsurveyed, unsurveyed), (note_dirty, dirty)) = (mpsc::channel(), mpsc::channel());
    let drop_clean = move |ino| {
        let Some(Survey { clean, dirty, being_written }) = survey(ino) else {
            let _caller_may_have_finished = note_unsurveyed.send(ino);
            return;
        };
        clean.into_iter().for_each(|range| drop_pages(ino, range));
        report(ino, &dirty);
        let _caller_may_have_finished = note_dirty.send((ino, Unwritten { pages: dirty, being_written }));
    };
    // A notice can still stick, if a page is made dirty or evicted just after the survey.
    while !files.is_empty() {
        threads.await_spare();
        files = send_until_blocked(threads, &files, drop_clean.clone());
    }
    // A file's last survey counts.
    let dirty = BTreeMap::from_iter(dirty.try_iter()).into_iter().filter(|(_, it)| !it.pages.is_empty());
    (unsurveyed.try_iter().collect(), dirty.collect())
}

/// Returns the notices for single pages, which may still be running, or be stuck at a fill.
pub(super) fn drop_around_fills(
    threads: &Threads,
    files: impl IntoIterator<Item = Ino>,
    drop_pages: impl Fn(Ino, Range<u64>) + Clone + Send + 'static,
) -> Vec<Notice> {
    let start = |ino, range: Range<u64>| {
        threads.await_spare();
        let (drop_pages, its_range) = (drop_pages.clone(), range.clone());
        (ino, range, Notice::start(threads, move || drop_pages(ino, its_range)))
    };
    let drop_whole = drop_pages.clone();
    let batches = Batch::start_all(threads, &Vec::from_iter(files), move |ino| drop_whole(ino, WHOLE_FILE));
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
    use std::thread;

    use super::super::notice::SLOW_TIME;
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
