//! A node's part in `larkfs import`. See journal/import.md.
//!
//! The command sends a batch of one directory's files with their bytes. The node saves those as one segment, and the
//! directory's manager then makes all the files in one change. That needs no token, since nobody can know of them before.

use std::rc::Rc;

use larkfs_base::{Epoch, Ino, Level, Rope, SEGMENT_BYTES_MAX, Span};
use larkfs_history::History;
use larkfs_host::Class;
use larkfs_log::{Log, SaveError, Saved, Seniority};
use larkfs_manager::Managers;
pub use larkfs_manager::{Install, Installment, Replacer};
use larkfs_map::{Quotas, View};
use larkfs_meta::{Attr, Data, INLINE_BYTES_MAX, Kind, Refusal};
pub use larkfs_shard::WholeInode;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the cluster is full")]
    NoSpace,
    #[error("a directory above it is over its quota")]
    OverQuota,
    #[error("the cluster cannot store data until it has three nodes")]
    TooFewNodes,
    #[error("an import must wait until every node has been upgraded")]
    NotUpgraded,
}

#[derive(Clone)]
pub struct Importer {
    view: View,
    managers: Managers,
    log: Log,
    history: History,
    quotas: Rc<Quotas>,
}

impl Importer {
    pub fn new(view: &View, managers: &Managers, log: &Log, history: &History) -> Importer {
        let quotas = Rc::new(Quotas::new(view));
        Importer {
            view: view.clone(),
            managers: managers.clone(),
            log: log.clone(),
            history: history.clone(),
            quotas,
        }
    }

    /// The files' contents are all inline, whatever their length, and must fit in one segment. This sets the stamp. It
    /// waits out faults, and returns the last inode that was made.
    pub async fn install(&self, batch: Install) -> Result<Option<Attr>, ImportError> {
        if !self.view.map().allows(Level(8)) {
            return Err(ImportError::NotUpgraded);
        }
        if batch.names.iter().any(|it| matches!(it.with, Replacer::New(_))) {
            self.check_room_in(batch.dir).await?;
        }
        loop {
            let mut install = Install { stamp: self.view.map().version, ..batch.clone() };
            let _saved = self.store_contents(&mut install).await?;
            let request = |complaint| Install { complaint, ..install.clone() };
            match self.managers.router().call(batch.dir.shard(), request).await {
                // This node was away for so long that its segment was taken for an orphan.
                Ok(Err(Refusal::Fenced)) => {}
                Ok(outcome) => {
                    if outcome.is_ok() && batch.names.iter().any(|it| it.replaces.is_some()) {
                        self.log.note_delete();
                    }
                    return Ok(outcome?);
                }
                Err(_) => return Err(Refusal::Unanswerable.into()),
            }
        }
    }

    async fn check_room_in(&self, dir: Ino) -> Result<(), ImportError> {
        let parent_of = async |dir| Some(self.history.version(Epoch::END, dir).await.ok()??.attr.parent);
        match self.quotas.exceeded_for(dir, parent_of).await {
            Some(_) => Err(ImportError::OverQuota),
            None if self.log.is_full() => Err(ImportError::NoSpace),
            None => Ok(()),
        }
    }

    /// Moves the contents that are too long for the shard into a segment.
    async fn store_contents(&self, install: &mut Install) -> Result<Option<Saved>, ImportError> {
        let (mut rope, mut long) = (Rope::new(), Vec::new());
        for named in &mut install.names {
            let Replacer::New(whole) = &mut named.with else { continue };
            match (whole.like.attr.kind, &whole.contents) {
                (_, Some(Data::Stored(_))) => return Err(Refusal::Invalid.into()),
                (Kind::File, Some(Data::Inline(bytes))) if bytes.len() > INLINE_BYTES_MAX => {
                    let (offset, len) = (rope.len() as u32, bytes.len() as u32);
                    rope.push(bytes.clone());
                    long.push((&mut whole.contents, offset, len));
                }
                _ => {}
            }
        }
        if rope.is_empty() {
            return Ok(None);
        } else if rope.len() > SEGMENT_BYTES_MAX {
            return Err(Refusal::Invalid.into());
        }
        let saved = self.log.save(install.dir.shard(), rope, Class::Save, &Seniority::default()).await;
        let saved = saved.map_err(|error| match error {
            SaveError::NoSpace => ImportError::NoSpace,
            SaveError::TooFewNodes => ImportError::TooFewNodes,
        })?;
        for (contents, offset, len) in long {
            *contents = Some(Data::Stored(Span { segment: saved.segment(), offset, len }));
        }
        Ok(Some(saved))
    }
}
