//! The two sides of keeping an unlinked file alive while it is open here.
//!
//! Before a manager deletes a file, it asks the nodes that may have it open. A node that answers "closed" promises to
//! ask before it opens that file again, so no open can slip in between the answer and the deletion.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_meta::{Attr, Purpose, Query, WhichOpen};

use super::{Session, inode_in};
use crate::Result;
use crate::files::Open;

/// How long an answer to [`WhichOpen`] waits to learn which files are being created here.
const CREATION_WAIT: Duration = Duration::from_millis(500);

impl Session {
    /// Makes sure that a file which is counted as open was not deleted before that.
    pub async fn confirm_open(&self, open: &Open) -> Result<Attr> {
        let (ino, tokens) = (open.file.ino, &self.0.tokens);
        let must_ask = tokens.borrow().must_ask_to_open(ino);
        if let Some(view) = self.cached_inode(ino, None).filter(|view| view.attr.nlink > 0 && !must_ask) {
            return Ok(view.attr);
        }
        let view = inode_in(self.ask(Query::Inode { ino, from: 0, purpose: Purpose::Open }).await, ino)?;
        tokens.borrow_mut().note_asked_to_open(ino);
        Ok(view.attr)
    }

    pub(super) async fn answer_which_open(self, WhichOpen(mut inos): WhichOpen) -> Vec<Ino> {
        if self.host().timeout(CREATION_WAIT, self.0.files.wait_for_creations()).await.is_ok() {
            for closed in inos.extract_if(.., |&mut ino| !self.0.files.is_open(ino)) {
                self.0.tokens.borrow_mut().promise_to_ask_before_opening(closed);
            }
        }
        inos
    }
}
