//! A program that gives a file a new name or path takes it to be whole. So the file's buffered writes are saved first,
//! and the change fails if some have been lost here (`files/lost_writes.rs`) or on another node (`writer/others.rs`).

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use larkfs_base::Ino;
use larkfs_meta::{Change, Entry, Found, Kind, Name, Query, Refusal, WriterNote};

use super::Changes;
use crate::session::Order;
use crate::writer::Lack;
use crate::{Error, Result};

/// After this long, finding out which files matter is better than waiting for all of them.
const ALL_SAVES_PATIENCE: Duration = Duration::from_millis(100);

/// How many questions about other nodes' writes one `rename` of a directory has under way.
const LEADS_AT_ONCE: usize = 32;

/// What the search of a tree has yet to look into.
enum Lead {
    /// With the last of its names that is done.
    Directory(Ino, Option<Name>),
    File(Ino),
}

impl Changes {
    /// Returns the error that the `rename` must give rather than replace anything, if there is one.
    pub(super) async fn vouch_for_name(&self, dir: Ino, name: &Name) -> Result<Option<Error>> {
        // The `rename` itself says what is wrong with a name.
        match self.metadata.entry(dir, name).await.map_or(None, |(entry, _)| entry) {
            Some(Entry { ino, kind: Kind::Directory }) => {
                let own = self.vouch_for_tree(ino).await;
                own.and(self.vouch_for_others_below(ino).await).map(|()| None)
            }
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
            // A free name is no safer than a taken one, since programs first remove the old version or move it aside.
            Lack::Hinted | Lack::Unreported => Err(Error::WritesLost),
        }
    }

    /// The same for the files of a tree. Each loss fails one `rename`, since the error cannot name the file.
    async fn vouch_for_others_below(&self, top: Ino) -> Result<()> {
        let (mut pending, mut asked) = (vec![Lead::Directory(top, None)], FuturesUnordered::new());
        let mut outcome = Ok(());
        loop {
            // Going depth first keeps few leads waiting.
            let next = pending.len().saturating_sub(LEADS_AT_ONCE - asked.len());
            asked.extend(pending.drain(next..).map(|lead| self.follow(lead)));
            let Some(leads) = asked.next().await else { return outcome };
            outcome = outcome.and(leads.map(|leads| pending.extend(leads)));
        }
    }

    async fn follow(&self, lead: Lead) -> Result<Vec<Lead>> {
        match lead {
            Lead::Directory(dir, after) => match self.session.ask(Query::Search { dir, after }).await.outcome
            {
                Ok(Found::Leads { entries, more_after }) => {
                    let lead = |Entry { ino, kind }| match kind {
                        Kind::Directory => Lead::Directory(ino, None),
                        _ => Lead::File(ino),
                    };
                    let rest = more_after.map(|name| Lead::Directory(dir, Some(name)));
                    Ok(rest.into_iter().chain(entries.into_iter().map(lead)).collect())
                }
                // It has been removed meanwhile.
                _ => Ok(Vec::new()),
            },
            // This node's own record has the last word on the files that are in it.
            Lead::File(ino) if self.files.lost.error(ino).is_some() => Ok(Vec::new()),
            Lead::File(ino) if self.writer.gather_writes(ino).await? < Lack::Unreported => Ok(Vec::new()),
            Lead::File(ino) => {
                tracing::warn!(%ino, "a directory is not moved, because this file in it may lack writes");
                let note = Change::NoteWriter { ino, note: WriterNote::RefusedPath };
                let (session, order) = (self.session.clone(), Order::new(ino.shard(), note, Vec::new()));
                self.session.run_detached(async move { session.submit(order).await }).await;
                Err(Error::WritesLost)
            }
        }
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
        if self.metadata.getattr(ino).await.is_ok_and(|stat| stat.attr.emptyings != emptyings)
            && self.writer.gather_writes(ino).await == Ok(Lack::Nothing)
            && !self.files.has_failed_handle(&open.file)
        {
            self.files.lost.forget(ino, losses);
        }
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
