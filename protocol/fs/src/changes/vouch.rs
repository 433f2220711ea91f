//! A program that gives a file a new name takes it to be whole. So this node first saves its writes to the file, or tells
//! the manager that it has lost some. The manager has the other nodes do the same, and then judges.

use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Ino, Level};
use larkfs_meta::{Entry, Kind, Name};

use super::Changes;
use crate::files::OpenFile;
use crate::{Error, Result};

impl Changes {
    /// After a lapse, this node's own mark counts as a loss until it has been renewed or cleared.
    pub(super) async fn despite_lapses<T>(&self, give_name: impl AsyncFn() -> Result<T>) -> Result<T> {
        loop {
            let lease = self.session.wait_for_lease().await.id;
            let outcome = give_name().await;
            if !matches!(outcome, Err(Error::WritesLost)) || self.session.lease() == Some(lease) {
                return outcome;
            }
        }
    }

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
        self.writer.collect_stores_of(|_| true).await;
        join_all(self.files.with_writes().iter().map(|file| self.writer.commit_writes(file.ino))).await;
    }

    pub(super) async fn vouch_for_file(&self, ino: Ino) -> Result<()> {
        self.save_own_writes(ino).await?;
        // Until then, managers refuse only a name that another file has.
        if !self.session.view().map().allows(Level(8))
            && self.writer.gather_writes(ino).await.is_ok_and(|loss| loss.is_some_and(|it| !it.is_reported))
        {
            return Err(Error::WritesLost);
        }
        Ok(())
    }

    async fn save_own_writes(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.files.file(ino) else { return Ok(()) };
        file.end_write();
        file.hurry_old_drop();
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

    pub(super) async fn found_at(&self, dir: Ino, name: &Name) -> Option<Entry> {
        self.metadata.entry(dir, name).await.ok()?.0
    }
}
