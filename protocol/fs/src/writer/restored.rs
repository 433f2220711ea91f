//! Stopping a [save](crate::files::OpenSave) whose file has been restored while this node was away.
//!
//! Its rest would be mixed with the old version, or go to a file that has lost its name.

use larkfs_base::Level;
use larkfs_meta::{Found, Purpose, Query};

use super::Writer;
use crate::Error;
use crate::files::File;

impl Writer {
    /// Below level 9 there is no record, and a restore is refused while any node is away.
    pub fn may_have_missed_restore(&self, file: &File) -> bool {
        self.session.lease().is_some_and(|lease| {
            let map = || self.session.view().map();
            file.save.is_unsure_under(lease) && (map().allows(Level(9)) || map().version < lease.epoch)
        })
    }

    pub(super) async fn look_for_restore(&self, file: &File) {
        let Some(lease) = self.lease_or_wait().await else { return };
        let view = self.session.view();
        if !view.map().allows(Level(9)) {
            view.fetch_map_until(|map| map.version >= lease.epoch).await;
        } else {
            let query = Query::Inode { ino: file.ino, from: 0, purpose: Purpose::ResumeSave };
            match self.session.ask(query).await.outcome {
                Ok(Found::RestoredAt(version)) if file.save.began_before(version) => {
                    tracing::warn!(ino = %file.ino, "a file was restored amid a save, while this node was away");
                    self.session.fence(file, Error::WritesLost);
                    file.save.end();
                }
                // A refusal means that the file has gone, as its next commit will find.
                _ => file.save.note_sure(lease),
            }
        }
        file.changed.notify();
    }

    pub async fn await_look_for_restore(&self, file: &File) {
        file.changed.notify();
        while self.may_have_missed_restore(file) {
            self.start_committer(file);
            file.changed.notified().await;
        }
    }
}
