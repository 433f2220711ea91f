//! The sizes by which the kernel may have placed a write that has not arrived yet.
//!
//! The kernel places an append under the inode's lock, and any time can pass before it sends the request. A notice of
//! growth, or the answer to a `stat`, takes no lock and so can overtake it. A size that has been replaced therefore counts
//! until somebody is seen to hold the lock afterwards. After a notice the guard takes the lock for this purpose, or else
//! a plain write to that place would be taken for a late append.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use larkfs_base::Ino;
use larkfs_client::Handle;

use super::{Copies, FETCH_TIME_MAX};

/// For each file. Beyond that, every larger size counts.
const SIZES_MAX: usize = 64;
/// Each holds one of the guard's threads for as long as a program holds the lock.
const PROBES_MAX: usize = 32;

#[derive(Default)]
pub(super) struct FormerEnds {
    /// Only of open files.
    sizes: BTreeMap<Ino, BTreeSet<u64>>,
    /// The handles that were opened for writing without `O_APPEND`.
    writers: BTreeSet<(Ino, Handle)>,
    /// The files whose lock the guard is waiting for.
    probed: BTreeSet<Ino>,
    /// The files whose size an answer has changed. The kernel may have thrown that away, and kept a former end.
    unsettled: BTreeSet<Ino>,
    /// The open files whose size is to be lowered when the guard next has their lock.
    overlong: BTreeSet<Ino>,
}

impl FormerEnds {
    pub fn has_any(&self, ino: Ino) -> bool {
        self.sizes.contains_key(&ino)
    }

    pub fn add(&mut self, ino: Ino, size: u64) {
        let sizes = self.sizes.entry(ino).or_default();
        sizes.insert(size);
        if sizes.len() > SIZES_MAX {
            sizes.pop_last();
        }
    }

    /// For an answer that gives an open file another size. A writer that opens it later is placed by the same copy.
    pub fn note_answer(&mut self, ino: Ino, former: u64) {
        self.add(ino, former);
        self.unsettled.insert(ino);
    }

    pub fn is_unsettled(&self, ino: Ino) -> bool {
        self.unsettled.contains(&ino)
    }

    /// A notice has raised the kernel's size to the `size` that it was last shown, unless it has kept a larger one.
    pub fn note_raised(&mut self, ino: Ino, size: u64) {
        if self.sizes.get(&ino).and_then(BTreeSet::last) <= Some(&size) {
            self.settle(ino);
        }
    }

    fn has_writer(&self, ino: Ino) -> bool {
        self.writers.range((ino, Handle(0))..=(ino, Handle(u64::MAX))).next().is_some()
    }

    /// The kernel has the size that it was last shown.
    pub fn settle(&mut self, ino: Ino) {
        self.unsettled.remove(&ino);
    }

    fn contains(&self, ino: Ino, size: u64) -> bool {
        self.sizes.get(&ino).is_some_and(|sizes| {
            sizes.contains(&size) || (sizes.len() == SIZES_MAX && sizes.last() < Some(&size))
        })
    }

    /// The kernel raises its size to the `end` of a write, and the write's next part begins there.
    pub fn note_written(&mut self, ino: Ino, end: u64) {
        if let Some(sizes) = self.sizes.get_mut(&ino).filter(|sizes| sizes.first() <= Some(&end)) {
            if sizes.len() < SIZES_MAX {
                sizes.retain(|&size| size > end);
            }
            self.add(ino, end);
        }
    }

    /// No write is on its way, because the lock is held or the file is closed. But a notice may be.
    pub fn note_no_write(&mut self, ino: Ino, has_growth: bool) {
        self.probed.remove(&ino);
        if !has_growth && !self.is_unsettled(ino) {
            self.sizes.remove(&ino);
        }
    }

    pub fn closed(&mut self, ino: Ino) {
        self.overlong.remove(&ino);
        self.settle(ino);
        self.note_no_write(ino, false);
    }

    fn begin_probe(&mut self, ino: Ino) -> bool {
        self.has_any(ino) && self.has_writer(ino) && self.probed.len() < PROBES_MAX && self.probed.insert(ino)
    }
}

impl Copies {
    /// Whether the kernel may have taken `offset` for the end of the file when it placed the write that has just come.
    pub fn may_be_end(&self, ino: Ino, offset: u64) -> bool {
        self.shown_size(ino) == Some(offset) || self.former_ends.borrow().contains(ino, offset)
    }

    pub fn opened_for_writing_in_place(&self, ino: Ino, handle: Handle) {
        self.former_ends.borrow_mut().writers.insert((ino, handle));
    }

    pub fn released(&self, ino: Ino, handle: Handle) {
        self.former_ends.borrow_mut().writers.remove(&(ino, handle));
    }

    /// If this achieves nothing, the worst that follows is a needless `EAGAIN`.
    pub async fn rule_out_former_ends(&self, ino: Ino) {
        if !self.has_growth(ino) && self.former_ends.borrow_mut().begin_probe(ino) {
            let _or_it_ends_later = self.host.timeout(FETCH_TIME_MAX, self.guard.try_inode_lock(ino)).await;
        }
    }

    /// The kernel takes no smaller size during a truncation, and a program may repeat one with no break. So the guard
    /// queues for the inode's lock, and the size is lowered while it has that.
    pub async fn lower_size_after_truncation(&self, ino: Ino) {
        self.former_ends.borrow_mut().overlong.insert(ino);
        let _or_it_ends_later = self.host.timeout(FETCH_TIME_MAX, self.guard.try_inode_lock(ino)).await;
    }

    /// Before the answer to the call by which the guard has taken the inode's lock.
    pub async fn use_probe(self: &Rc<Self>, ino: Ino) {
        let is_overlong = self.former_ends.borrow_mut().overlong.remove(&ino);
        if is_overlong {
            self.renew_owner(ino).await;
            self.note_locked_call(ino);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: Ino = Ino(2);

    #[test]
    fn no_size_is_forgotten_for_want_of_room() {
        let (mut ends, sizes) = (FormerEnds::default(), (1..1000).map(|it| it * 10));
        sizes.clone().for_each(|size| ends.add(FILE, size));
        ends.note_written(FILE, 25);
        assert!(sizes.skip(2).chain([25]).all(|size| ends.contains(FILE, size)));
        assert!(!ends.contains(FILE, 5) && ends.sizes[&FILE].len() == SIZES_MAX);
    }

    #[test]
    fn a_size_counts_until_the_lock_is_held_after_its_notice() {
        let mut ends = FormerEnds::default();
        ends.add(FILE, 0);
        ends.note_no_write(FILE, true);
        assert!(ends.contains(FILE, 0));
        ends.note_no_write(FILE, false);
        assert!(!ends.contains(FILE, 0));
    }

    #[test]
    fn a_size_that_an_answer_has_replaced_counts_until_the_kernel_is_known_to_have_taken_that() {
        let mut ends = FormerEnds::default();
        ends.note_answer(FILE, 4);
        ends.note_no_write(FILE, false);
        ends.note_written(FILE, 6);
        assert_eq!(ends.sizes[&FILE], [6].into());
        ends.settle(FILE);
        ends.note_no_write(FILE, false);
        assert!(!ends.has_any(FILE));
    }

    #[test]
    fn a_write_during_a_notice_leaves_its_own_end_in_the_place_of_smaller_ones() {
        let mut ends = FormerEnds::default();
        [4, 9].into_iter().for_each(|size| ends.add(FILE, size));
        [2, 6].into_iter().for_each(|end| ends.note_written(FILE, end));
        assert_eq!(ends.sizes[&FILE], [6, 9].into());
    }
}
