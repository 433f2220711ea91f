//! Which threads are making one small file after another, as `tar` and `cp -r` do.
//!
//! A twin costs about as much as twenty writes, and nothing says at the `open` how many will come. So it goes by the thread's last files.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Instant, KIB};

use crate::ids::Vnode;

/// A save has fewer small files before its large one.
const FILES_WITH_TWINS_MAX: usize = 32;
const SMALL_FILE_BYTES_MAX: u64 = 256 * KIB as u64;
const PAUSE_MAX: Duration = Duration::from_millis(250);

struct Run {
    count: usize,
    last: Vnode,
    ends_at: Instant,
}

/// By their threads.
#[derive(Default)]
pub(super) struct Runs(RefCell<BTreeMap<u32, Run>>);

impl Runs {
    /// Returns whether it is likely to be small too.
    pub fn add_file(&self, thread: u32, vnode: Vnode, now: Instant) -> bool {
        let mut runs = self.0.borrow_mut();
        runs.retain(|_, run| now < run.ends_at);
        let count = runs.get(&thread).map_or(0, |run| run.count) + 1;
        runs.insert(thread, Run { count, last: vnode, ends_at: now + PAUSE_MAX });
        count > FILES_WITH_TWINS_MAX
    }

    /// For a file that has been closed. A large one ends its run.
    pub fn note_size(&self, vnode: Vnode, size: u64) {
        if size > SMALL_FILE_BYTES_MAX {
            self.0.borrow_mut().retain(|_, run| run.last != vnode)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_one_threads_and_ends_with_a_large_file_or_a_pause() {
        let (runs, began) = (Runs::default(), Instant::default());
        let twins_in_run = |thread, now| {
            let add = |&file: &u64| {
                let is_small = runs.add_file(thread, Vnode(file), now);
                runs.note_size(Vnode(file), SMALL_FILE_BYTES_MAX);
                !is_small
            };
            (0..100).filter(add).count()
        };
        assert_eq!([twins_in_run(1, began), twins_in_run(1, began)], [FILES_WITH_TWINS_MAX, 0]);
        runs.note_size(Vnode(99), SMALL_FILE_BYTES_MAX + 1);
        for (thread, now) in [(1, began), (2, began), (2, began + PAUSE_MAX)] {
            assert_eq!(twins_in_run(thread, now), FILES_WITH_TWINS_MAX);
        }
    }
}
