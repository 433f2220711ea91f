//! A program that gives a file a new name or path takes it to be whole. So the file's buffered writes are saved first,
//! and the change fails if some have been lost here (`files/lost_writes.rs`) or on another node (`writer/others.rs`).

use std::time::Duration;

use futures::future::join_all;
use larkfs_base::Ino;
use larkfs_meta::{Entry, Kind, Name, Refusal};

use super::Changes;
use crate::writer::Lack;
use crate::{Error, Result};

/// After this long, finding out which files matter is better than waiting for all of them.
const ALL_SAVES_PATIENCE: Duration = Duration::from_millis(100);

impl Changes {
    /// Returns the error that the `rename` must give rather than replace anything, if there is one.
    pub(super) async fn vouch_for_name(&self, dir: Ino, name: &Name) -> Result<Option<Error>> {
        let may_have_stores = self.writer.files_that_may_have_stores().next().is_some();
        if !self.writer.has_any_writes() && !may_have_stores && self.files.lost.is_empty() {
            return Ok(None);
        }
        match self.metadata.entry(dir, name).await?.0 {
            Some(Entry { ino, kind: Kind::Directory }) => self.vouch_for_tree(ino).await.map(|()| None),
            Some(Entry { ino, .. }) => self.vouch_for_file(ino).await.map(|()| self.files.lost.error(ino)),
            None => Ok(None),
        }
    }

    /// The same for the writes of other nodes, once the file's manager has said that there may be some.
    pub(super) async fn vouch_for_others(&self, ino: Ino) -> Result<Option<Error>> {
        // An `fsync` here may just have reported a loss.
        self.session.await_marks(&self.files.count_open(ino).file).await;
        match self.writer.gather_writes(ino).await? {
            Lack::Nothing => Ok(None),
            Lack::Reported => Ok(Some(Error::WritesLost)),
            Lack::Unreported => Err(Error::WritesLost),
        }
    }

    pub(super) async fn vouch_for_file(&self, ino: Ino) -> Result<()> {
        let saved = self.save(ino).await;
        self.files.lost.tell_naming(ino).and(saved)
    }

    async fn save(&self, ino: Ino) -> Result<()> {
        self.writer.collect_stores(ino).await;
        self.writer.commit_writes(ino).await
    }

    /// A file does not know its directories, so the tree is searched, but only if this node has a file in doubt.
    async fn vouch_for_tree(&self, top: Ino) -> Result<()> {
        self.writer.collect_all_stores().await;
        let saves = self.writer.files_with_writes().into_iter().map(|ino| self.writer.commit_writes(ino));
        let saved = self.session.host().timeout(ALL_SAVES_PATIENCE, join_all(saves)).await;
        if saved.is_ok_and(|all| all.iter().all(Result::is_ok)) && !self.files.lost.would_refuse_a_path() {
            return Ok(());
        }
        // The directories that are still to be searched, each with the last of its names that is done.
        let (mut pending, mut outcome) = (vec![(top, None)], Ok(()));
        while let Some((dir, after)) = pending.pop() {
            let (entries, is_last) = match self.metadata.page(dir, after.as_ref()).await {
                Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => continue,
                page => page?,
            };
            let rest = entries.last().filter(|_| !is_last).map(|(name, _)| (dir, Some(name.clone())));
            pending.extend(rest);
            for (_, Entry { ino, kind }) in entries {
                match kind {
                    Kind::Directory => pending.push((ino, None)),
                    // The search goes on after a failure, so that one refusal stands for all of the files.
                    _ => {
                        let saved = self.save(ino).await;
                        outcome = outcome.and(self.files.lost.tell_moving(ino)).and(saved);
                    }
                }
            }
        }
        outcome
    }
}
