//! A program that gives a file a new name or path takes it to be whole. So the file's buffered writes are saved first,
//! and the change fails if some have been lost here (`files/lost_writes.rs`) or on another node (`writer/others.rs`).

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use larkfs_base::Ino;
use larkfs_meta::{Entry, Found, Kind, Name, Query, Refusal};

use super::Changes;
use crate::writer::Lack;
use crate::{Error, Result};

/// After this long, finding out which files matter is better than waiting for all of them.
const ALL_SAVES_PATIENCE: Duration = Duration::from_millis(100);

/// How many questions about other nodes' writes one `rename` of a directory has under way.
const LEADS_AT_ONCE: usize = 32;

/// How many of the files that hold a directory back are named in the log, for each `rename`.
const NAMED_FILES_MAX: usize = 16;
/// A path in the log is cut short after so many names.
const NAMED_DEPTH_MAX: usize = 64;

/// What the search of a tree has yet to look into.
enum Lead {
    /// With the last of its names that is done.
    Directory(Ino, Option<Name>),
    File {
        dir: Ino,
        ino: Ino,
    },
}

/// The files of a tree that keep it from being moved.
#[derive(Default)]
struct Obstacles {
    /// The directories of the first few.
    dirs: BTreeMap<Ino, Ino>,
    first_error: Option<Error>,
}

impl Obstacles {
    fn add(&mut self, dir: Ino, ino: Ino, error: Error) {
        self.first_error.get_or_insert(error);
        if self.dirs.len() < NAMED_FILES_MAX {
            self.dirs.insert(ino, dir);
        }
    }
}

impl Changes {
    /// Returns the error that the `rename` must give rather than replace anything, if there is one.
    pub(super) async fn vouch_for_name(&self, dir: Ino, name: &Name) -> Result<Option<Error>> {
        // The `rename` itself says what is wrong with a name.
        match self.metadata.entry(dir, name).await.map_or(None, |(entry, _)| entry) {
            Some(Entry { ino, kind: Kind::Directory }) => self.vouch_for_tree(ino).await.map(|()| None),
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

    /// A new path is refused for as long as a new name would be. The error cannot name the files, so the log does.
    async fn vouch_for_tree(&self, top: Ino) -> Result<()> {
        let mut obstacles = Obstacles::default();
        self.find_own_losses(top, &mut obstacles).await?;
        self.find_others_losses(top, &mut obstacles).await;
        for (ino, dir) in obstacles.dirs {
            let file = self.path_of(dir, ino).await;
            tracing::warn!(
                ?file,
                "a directory is not moved, because this file below it may lack writes; \
                 remove the file, or accept it with `sync FILE` on this machine"
            );
        }
        obstacles.first_error.map_or(Ok(()), Err)
    }

    /// From the top of the mount, or as much of its end as can be found.
    async fn path_of(&self, mut dir: Ino, mut ino: Ino) -> String {
        let mut names = Vec::new();
        while ino != Ino::ROOT {
            let name = if names.len() < NAMED_DEPTH_MAX { self.name_of(dir, ino).await } else { None };
            let (Some(name), Ok(stat)) = (name, self.metadata.getattr(dir).await) else {
                names.push("...".into());
                break;
            };
            names.push(String::from_utf8_lossy(name.as_bytes()).into_owned());
            (ino, dir) = (dir, stat.attr.parent);
        }
        names.reverse();
        names.join("/")
    }

    async fn name_of(&self, dir: Ino, ino: Ino) -> Option<Name> {
        let mut after = None;
        loop {
            let (entries, is_last) = self.metadata.page(dir, after.as_ref()).await.ok()?;
            if let Some((name, _)) = entries.iter().find(|(_, entry)| entry.ino == ino) {
                return Some(name.clone());
            }
            after = Some(entries.last().filter(|_| !is_last)?.0.clone());
        }
    }

    async fn find_others_losses(&self, top: Ino, obstacles: &mut Obstacles) {
        let (mut pending, mut asked) = (vec![Lead::Directory(top, None)], FuturesUnordered::new());
        loop {
            // Going depth first keeps few leads waiting.
            let next = pending.len().saturating_sub(LEADS_AT_ONCE - asked.len());
            asked.extend(pending.drain(next..).map(|lead| self.follow(lead)));
            match asked.next().await {
                Some(Ok(leads)) => pending.extend(leads),
                Some(Err((dir, ino, error))) => obstacles.add(dir, ino, error),
                None => return,
            }
        }
    }

    /// An error comes with the file that it is about, and that file's directory before it.
    async fn follow(&self, lead: Lead) -> std::result::Result<Vec<Lead>, (Ino, Ino, Error)> {
        match lead {
            Lead::Directory(dir, after) => match self.session.ask(Query::Search { dir, after }).await.outcome
            {
                Ok(Found::Leads { entries, more_after }) => {
                    let lead = |Entry { ino, kind }| match kind {
                        Kind::Directory => Lead::Directory(ino, None),
                        _ => Lead::File { dir, ino },
                    };
                    let rest = more_after.map(|name| Lead::Directory(dir, Some(name)));
                    Ok(rest.into_iter().chain(entries.into_iter().map(lead)).collect())
                }
                // It has been removed meanwhile.
                _ => Ok(Vec::new()),
            },
            Lead::File { dir, ino } => {
                self.vouch_for_others(ino).await.map(|_| Vec::new()).map_err(|error| (dir, ino, error))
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
    async fn find_own_losses(&self, top: Ino, obstacles: &mut Obstacles) -> Result<()> {
        self.writer.collect_all_stores().await;
        let saves = self.writer.files_with_writes().into_iter().map(|ino| self.writer.commit_writes(ino));
        let saved = self.session.host().timeout(ALL_SAVES_PATIENCE, join_all(saves)).await;
        if saved.is_ok_and(|all| all.iter().all(Result::is_ok)) && !self.files.lost.would_refuse_a_path() {
            return Ok(());
        }
        // The directories that are still to be searched, each with the last of its names that is done.
        let mut pending = vec![(top, None)];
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
                    _ => {
                        let saved = self.save(ino).await;
                        if let Err(error) = self.files.lost.tell_moving(ino).and(saved) {
                            obstacles.add(dir, ino, error);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
