//! A program that gives a file a new name takes it to be whole. So this node first saves its writes to the file, or tells
//! the manager that it has lost some. The manager has the other nodes do the same, and then judges.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, Instant};
use larkfs_meta::{Entry, Kind, Name};

use super::Changes;
use crate::files::OpenFile;
use crate::{Error, Result};

const REFUSALS_MAX: usize = 64;
/// A program that copies when its `rename` fails has begun to by then.
const REFUSAL_AGE_MAX: Duration = Duration::from_secs(10);

/// The renames that have lately been refused here because their files lacked writes.
#[derive(Default)]
pub(super) struct RefusedRenames(RefCell<VecDeque<RefusedRename>>);

struct RefusedRename {
    part: Ino,
    saved: Ino,
    at: Instant,
}

impl Changes {
    pub(super) async fn vouch_for_name(&self, dir: Ino, name: &Name) -> Result<()> {
        // The `rename` itself says what is wrong with a name.
        match self.found_at(dir, name).await {
            Some(Entry { kind: Kind::Directory, .. }) => self.save_open_files().await,
            Some(Entry { ino, .. }) => self.vouch_for_file(ino).await?,
            None => {}
        }
        Ok(())
    }

    /// A file does not know its directories, so a directory's move saves every file here. Their own handles report failures.
    async fn save_open_files(&self) {
        self.writer.collect_all_stores().await;
        join_all(self.writer.files_with_writes().into_iter().map(|ino| self.writer.commit_writes(ino))).await;
    }

    pub(super) async fn vouch_for_file(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.files.file(ino) else { return Ok(()) };
        file.end_write();
        self.writer.drop_written_pages(&file).await;
        self.session.collect_stores(ino).await;
        self.writer.finish(&file).await?;
        // A program that renames before it closes has had no call yet that could tell it.
        let is_unaware =
            |it: &Rc<OpenFile>| it.failure.get() == Some(Error::WritesLost) && !it.failure_reported.get();
        if self.files.handles_of(&file).iter().any(is_unaware)
            && self.writer.gather_writes(ino).await?.is_some()
        {
            return Err(Error::WritesLost);
        }
        Ok(())
    }

    pub(super) async fn note_refused_rename(&self, from: (Ino, &Name), to: (Ino, &Name)) {
        if let Some((part, saved)) = self.found_at(from.0, from.1).await.zip(self.found_at(to.0, to.1).await)
        {
            tracing::warn!(
                file = ?String::from_utf8_lossy(from.1.as_bytes()),
                "a file replaces no other, because it may lack writes; make it again, or accept it with `touch`"
            );
            let mut refused = self.refused_renames.0.borrow_mut();
            refused.push_front(RefusedRename {
                part: part.ino,
                saved: saved.ino,
                at: self.session.host().now(),
            });
            refused.truncate(REFUSALS_MAX);
        }
    }

    /// When its `rename` fails, Python's `shutil.move` opens the one file, empties the other, and copies.
    pub(super) fn check_may_empty(&self, ino: Ino) -> Result<()> {
        let is_copying = |it: &RefusedRename| {
            it.saved == ino
                && self.session.host().now() - it.at < REFUSAL_AGE_MAX
                && self.files.is_read(it.part)
        };
        if self.refused_renames.0.borrow().iter().any(is_copying) { Err(Error::WritesLost) } else { Ok(()) }
    }

    async fn found_at(&self, dir: Ino, name: &Name) -> Option<Entry> {
        self.metadata.entry(dir, name).await.ok()?.0
    }
}
