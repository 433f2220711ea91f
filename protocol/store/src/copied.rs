//! Reading every fragment of a file that has been put back from a backup.
//!
//! A backup that was taken while the node ran has tables and bytes of different times, so a cell can list a fragment
//! that the copy lacks. Audits go by the index, and the scrub takes a week. So until each fragment has been read, it counts
//! as missing, and status does not invite an operator to take other machines down. Nor does the store tell anybody that it has
//! a fragment without having read it, since other copies are given up on that word.

use std::cell::RefCell;
use std::time::Duration;

use larkfs_host::Lane;
use larkfs_host::disk::COPY_MARK;
use larkfs_map::Missing;
use larkfs_stripe::Fragment;

use crate::{LIST_PAGE_FRAGMENTS, SUSPECTS_MAX, Store};

const MENDING_POLL: Duration = Duration::from_secs(1);

/// For each cell, whether its fragment has been read whole. `None` unless the file is a copy that is still being read through.
///
/// A cell that is used again needs no reading, so it does not matter what it inherits.
pub struct ReadCells(RefCell<Option<Vec<bool>>>);

impl ReadCells {
    pub fn new(is_unread_copy: bool) -> ReadCells {
        ReadCells(is_unread_copy.then(Vec::new).into())
    }

    fn includes(&self, cell: u32) -> bool {
        self.0.borrow().as_ref().is_none_or(|read| read.get(cell as usize) == Some(&true))
    }

    fn add(&self, cell: u32) {
        if let Some(read) = &mut *self.0.borrow_mut() {
            read.resize(read.len().max(cell as usize + 1), false);
            read[cell as usize] = true;
        }
    }
}

impl Store {
    /// Reads a fragment of a copy, unless that has been done. Any damage is then on record.
    pub(crate) async fn read_if_unread(&self, fragment: Fragment) {
        if let Some(cell) = self.unread_cell(fragment) {
            // The record of damage is bounded, so a fragment that fails stays unread.
            if self.read(fragment, 0..fragment.blocks()).await.is_ok() {
                self.0.read_cells.add(cell);
            }
        }
    }

    fn unread_cell(&self, fragment: Fragment) -> Option<u32> {
        Some(self.0.index.borrow().place(fragment)?.cell).filter(|&cell| !self.0.read_cells.includes(cell))
    }

    pub(crate) async fn check_copy(self, unread: Missing) {
        let host = self.0.view.host();
        tracing::info!(
            "this data directory may be a copy; status is degraded until its fragments have been read"
        );
        for group in self.groups() {
            let mut page = self.list(group, None, LIST_PAGE_FRAGMENTS);
            while let Some(last) = page.last().map(|fragment| fragment.segment.id) {
                for fragment in page {
                    // A report that finds the list full is dropped.
                    while self.0.suspects.borrow().len() >= SUSPECTS_MAX / 2 {
                        host.sleep(MENDING_POLL).await;
                    }
                    if self.unread_cell(fragment).is_some() {
                        self.pay_for_upkeep(fragment.bytes()).await;
                        self.read_if_unread(fragment).await;
                    }
                    unread.set(unread.get().saturating_sub(1).max(1));
                }
                page = self.list(group, Some(last), LIST_PAGE_FRAGMENTS);
            }
        }
        drop((unread, self.0.read_cells.0.take()));
        // A restart would forget the damage that has been found.
        while self.0.damage.any(|fragment| self.has(fragment)) {
            host.sleep(MENDING_POLL).await;
        }
        let disk = host.machine().disk();
        let _or_read_again_at_the_next_start =
            host.blocking(Lane::Upkeep, move || disk.remove(COPY_MARK)).await;
    }
}
