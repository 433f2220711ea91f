//! Reading every fragment of a file that has been put back from a backup.
//!
//! A backup that was taken while the node ran has tables and bytes of different times, so a cell can list a fragment
//! that the copy lacks. Audits go by the index, and the scrub takes a week. So until each fragment has been read, it counts
//! as missing, and status does not invite an operator to take other machines down.

use std::time::Duration;

use larkfs_host::Lane;
use larkfs_host::disk::COPY_MARK;
use larkfs_map::Missing;

use crate::{LIST_PAGE_FRAGMENTS, SUSPECTS_MAX, Store};

const MENDING_POLL: Duration = Duration::from_secs(1);

impl Store {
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
                    self.pay_for_upkeep(fragment.bytes()).await;
                    let _reported_for_mending = self.read(fragment, 0..fragment.blocks()).await;
                    unread.set(unread.get().saturating_sub(1).max(1));
                }
                page = self.list(group, Some(last), LIST_PAGE_FRAGMENTS);
            }
        }
        drop(unread);
        // A restart would forget the damage that has been found.
        while self.0.damage.any(|fragment| self.has(fragment)) {
            host.sleep(MENDING_POLL).await;
        }
        let disk = host.machine().disk();
        let _or_read_again_at_the_next_start =
            host.blocking(Lane::Upkeep, move || disk.remove(COPY_MARK)).await;
    }
}
