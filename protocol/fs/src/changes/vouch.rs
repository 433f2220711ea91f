//! A program that gives a file a new name takes it to be whole. So the file's buffered writes are saved first,
//! and the change fails if some have been lost here (`files/lost_writes.rs`) or on another node (`writer/others.rs`).

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_meta::{Entry, Kind, Name};

use super::Changes;
use crate::writer::Lack;
use crate::{Error, Result};

impl Changes {
    /// Returns the error that the `rename` must give rather than replace anything, if there is one.
    pub(super) async fn vouch_for_name(&self, dir: Ino, name: &Name) -> Result<Option<Error>> {
        // The `rename` itself says what is wrong with a name.
        match self.metadata.entry(dir, name).await.map_or(None, |(entry, _)| entry) {
            Some(Entry { kind: Kind::Directory, .. }) => {
                self.save_open_files().await;
                Ok(None)
            }
            Some(Entry { ino, .. }) => self.vouch_for_file(ino).await.map(|()| self.files.lost.error(ino)),
            None => Ok(None),
        }
    }

    /// The same for the writes of other nodes, once the file's manager has said that there may be some.
    pub(super) async fn vouch_for_others(&self, ino: Ino) -> Result<Option<Error>> {
        // An `fsync` here may just have reported a loss.
        if let Some(file) = self.files.file(ino) {
            self.session.await_marks(&file).await;
        }
        match self.writer.gather_writes(ino).await? {
            Lack::Nothing => Ok(None),
            Lack::Reported => Ok(Some(Error::WritesLost)),
            // A free name is no safer than a taken one, since programs first remove the old version or move it aside.
            Lack::Unreported => Err(Error::WritesLost),
        }
    }

    /// A file does not know its directories, so a directory's move saves every file here. Their own handles report failures.
    async fn save_open_files(&self) {
        self.writer.collect_all_stores().await;
        join_all(self.writer.files_with_writes().into_iter().map(|ino| self.writer.commit_writes(ino))).await;
    }

    pub(super) async fn vouch_for_file(&self, ino: Ino) -> Result<()> {
        let saved = self.save(ino).await;
        self.files.lost.tell_naming(ino).and(saved)?;
        // Or a crash would mark the file, which is whole, if its writes had been saved before this call.
        if let Some(file) = self.files.file(ino) {
            self.session.leave_list(&file).await;
        }
        Ok(())
    }

    async fn save(&self, ino: Ino) -> Result<()> {
        self.writer.collect_stores(ino).await;
        self.writer.commit_writes(ino).await?;
        self.forget_loss_if_made_anew(ino).await;
        Ok(())
    }

    /// A job whose writes were dropped here is usually run again elsewhere, into the same file. That run may have lost
    /// writes too.
    async fn forget_loss_if_made_anew(&self, ino: Ino) {
        let Some(emptyings) = self.files.lost.emptyings(ino) else { return };
        let (open, losses) = (self.files.count_open(ino), self.files.lost.latest());
        self.session.await_marks(&open.file).await;
        if self.metadata.getattr(ino).await.is_ok_and(|attr| attr.emptyings != emptyings)
            && self.writer.gather_writes(ino).await == Ok(Lack::Nothing)
            && !self.files.has_failed_handle(&open.file)
        {
            self.files.lost.forget(ino, losses);
        }
    }
}
