//! Telling the kernel that an open file has grown.
//!
//! `sendfile`, `copy_file_range` and mappings stop at the size that the kernel saw last, and never
//! ask. Appends begin there too. So for each file that has a handle here, even a write-only one, its manager has this
//! node down for [`Token::Inode`] or [`Token::Size`]: whenever one goes back, the node says if it still has a handle.

use std::future::ready;

use futures::{StreamExt, stream};
use larkfs_base::Ino;
use larkfs_meta::{Attr, SavedFile, Serial, Token};

use super::Session;
use crate::Result;

/// A node may have thousands of files open. Asking about them all at once would delay the renewal of its lease.
const SIZES_FOLLOWED_AT_ONCE_MAX: usize = 64;

impl Session {
    pub fn grow(&self, ino: Ino, size: u64, known: Option<Attr>) {
        if size > 0 && self.0.files.is_read(ino) {
            let term = self.with_shard(ino.shard(), |state| state.term);
            self.0.invalidations.track(ino.shard(), term, Some(ino), self.0.kernel.grow(ino, size, known));
        }
    }

    /// What a look at the file would give, had its answer come in place of this notice. That is so only if nothing later has
    /// overtaken the notice, and if the notice of any later truncation will come here, and wait for this one.
    pub(super) fn attr_by_notice(&self, saved: SavedFile, serial: Serial) -> Option<Attr> {
        let (ino, file) = (saved.attr.ino, self.0.files.file(saved.attr.ino)?);
        self.sync_lease()?;
        let followed_since = self.0.tokens.borrow_mut().get(&Token::Size(ino), self.host().now())?.serial;
        let last_answer = self.with_shard(ino.shard(), |state| state.last_serial);
        let is_latest = followed_since.max(last_answer) < serial && !self.is_resizing(ino);
        let is_made = match file.commit_in_doubt() {
            Some(id) => Some(saved.includes(id)?),
            None => None,
        };
        is_latest.then(|| file.with_unsaved_writes(saved.attr, is_made))
    }

    pub fn is_resizing(&self, ino: Ino) -> bool {
        self.0.invalidations.has_pages_before(ino, u64::MAX)
    }

    pub async fn follow_size(&self, ino: Ino) -> Result<()> {
        if self.0.files.is_read(ino) {
            self.grow(ino, self.confirm_open(&self.0.files.count_open(ino), false).await?.size, None);
            self.wait_for_pages(ino).await;
        }
        Ok(())
    }

    /// Under a new lease, no manager knows what is open here.
    pub(super) fn follow_sizes_anew(&self) {
        let (session, lease) = (self.clone(), self.0.lease.get());
        let inos = Vec::from_iter(self.0.files.all().iter().map(|file| file.ino));
        self.host().spawn(async move {
            // The next lease starts again with every file.
            let inos = stream::iter(inos).take_while(|_| ready(session.0.lease.get() == lease));
            let follow = async |ino| {
                let _file_may_be_gone = session.follow_size(ino).await;
            };
            inos.for_each_concurrent(SIZES_FOLLOWED_AT_ONCE_MAX, follow).await
        });
    }
}
