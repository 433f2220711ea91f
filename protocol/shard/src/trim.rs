//! Letting go of the old records that no snapshot sees any more.

use std::ops::Range;

use larkfs_base::{Bytes, Epoch};

use crate::keys::{Old, Subject};
use crate::{Draft, State};

const RECORDS_PER_STEP_MAX: usize = 128;

impl State<'_> {
    /// Rows of the index of old records, for those filed under `epochs`.
    pub(crate) fn index(self, epochs: &Range<Epoch>, from: Option<&Bytes>, limit: usize) -> Vec<Bytes> {
        let from = from.map(|it| it.to_vec()).unwrap_or_default().max(Old::index_from(epochs.start));
        let below = Old::index_from(epochs.end).max(from.clone());
        self.0.scan(&from, &below, limit).into_iter().map(|(row, _)| row).collect()
    }
}

impl Draft<'_> {
    /// Brings some of the old records that are filed under `epochs` in line with the catalog. Returns where to go on.
    pub fn trim(&mut self, epochs: &Range<Epoch>, from: Option<&Bytes>) -> Option<Bytes> {
        let mut rows = State(self.base).index(epochs, from, RECORDS_PER_STEP_MAX + 1);
        let next = rows.drain(rows.len().min(RECORDS_PER_STEP_MAX)..).next();
        rows.iter().for_each(|row| self.review(Old::of_index_row(row)));
        if !self.writes.is_empty() {
            self.note_catalog();
        }
        next
    }

    fn review(&mut self, old: Old<'_>) {
        let (before, subject) = (State(self.base), Subject::of(old.key));
        if let Some(Subject::Extent(ino, end)) = subject {
            let Some(retired) = before.extent(ino, end, Some(old.last)) else { return };
            let kept = retired.clone().kept_for(self.catalog);
            if kept.as_ref() != Some(&retired) {
                self.remove_extent(ino, &retired);
                kept.inspect(|kept| self.add_extent(ino, kept));
            }
            return;
        }
        // If the newest snapshot that may see this value does not, then no older one does.
        let is_seen = self.catalog.newest_kept(old.last).is_some_and(|snapshot| {
            subject.and_then(Subject::ino).is_none_or(|ino| ino < before.first_ino_after(snapshot))
                && before.old_values(old.key, snapshot, 1).iter().all(|&(last, _)| last == old.last)
        });
        if !is_seen {
            self.delete_old(old);
        }
    }
}
