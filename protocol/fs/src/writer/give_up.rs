//! Giving up buffered writes that nobody is waiting for any more.
//!
//! Writes wait for room only while their file is open for writing. Otherwise they could land hours later, by when the job
//! has been run again elsewhere.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_meta::{Purpose, Query, Refusal};

use super::Writer;
use crate::files::File;

const CROWDING_LOOK_INTERVAL: Duration = Duration::from_secs(60);

impl Writer {
    /// Drops the writes that must not wait any longer.
    pub(super) fn give_up_abandoned(&self, file: &File) {
        if file.buffer.borrow_mut().take_back_tentative() {
            file.changed.notify();
        }
        let stuck = file.buffer.borrow().stuck();
        if let Some(error) = stuck.filter(|_| !self.files.is_open_for_writing(file)) {
            self.session.fence(file, error);
        }
    }

    /// Takes the files that other nodes have removed out of the record of lost writes.
    async fn forget_removed_files(&self) {
        let mut last = Ino(0);
        while let Some(ino) = self.files.lost.next_after(last) {
            let answer = self.session.ask(Query::Inode { ino, from: 0, purpose: Purpose::Look }).await;
            if answer.outcome == Err(Refusal::Stale) {
                self.files.lost.forget(ino, self.files.lost.latest());
            }
            last = ino;
        }
    }

    pub(super) async fn keep_record_short(self) {
        loop {
            self.session.host().sleep(CROWDING_LOOK_INTERVAL).await;
            if self.files.lost.is_crowded() {
                self.forget_removed_files().await;
            }
        }
    }
}
