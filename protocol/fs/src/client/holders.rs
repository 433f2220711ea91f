//! Telling the programs that act for a lost lock from all the others.

use larkfs_base::Ino;

use super::Client;
use crate::files::User;
use crate::session::Look;
use crate::{Handle, Result};

impl Client {
    /// The same client, for the calls of one of its user's threads.
    pub fn in_thread(&self, thread: u32) -> Client {
        Client { user: Some(User { thread, ..self.user() }), ..self.clone() }
    }

    /// Before a write, a truncation or a `fallocate` through the handle.
    pub async fn note_author(&self, handle: Handle, thread: u32) {
        if let Ok(opened) = self.parts.files.opened(handle) {
            opened.last_thread.set(thread);
            self.parts.session.look_into(opened.author(), Some(opened.file().ino), Look::Recent).await;
        }
    }

    /// Before a `close` or an `fsync` saves anything.
    pub async fn note_caller(&self, handle: Handle) {
        if let Ok(opened) = self.parts.files.opened(handle) {
            self.parts.session.note_caller(&opened, self.user()).await;
        }
    }

    /// Whether a change with this [stamp](larkfs_meta::Stamps) may have come after the loss of any lock here.
    pub fn may_mislead(&self, stamp: u64) -> bool {
        self.parts.session.may_mislead(stamp)
    }

    /// Whether the caller acts for a lock on the file that is lost or in doubt.
    pub async fn acts_for_unsure_lock_on(&self, ino: Ino) -> bool {
        self.parts.session.acts_for_unsure_lock_on(self.user(), ino).await
    }

    /// Fails if such a change may have come after the loss of a lock for which the caller acts. It waits while such a lock is in doubt.
    pub async fn check_sight(&self, stamp: u64) -> Result<()> {
        self.parts.session.check_sight(self.user(), stamp).await
    }
}
