//! Refusing more below a directory that is over its quota.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_map::Quotas;

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::notes::{Note, Noted};
use crate::vfs::Vfs;

/// The directory of a file that has been opened for writing. Its vnode has no place after a restart, or if it has no name.
#[derive(Default)]
pub(crate) struct Home {
    dir: Cell<Option<Vnode>>,
    noted: Cell<Option<Noted>>,
}

impl Vfs {
    /// Fails if the directory is in a tree that has been over its quota for `grace`.
    pub(crate) async fn check_quota(&self, dir: Vnode, grace: Duration) -> Result<()> {
        let parent_of = async |dir| Some(self.client.peek(dir).await.ok()?.parent);
        let is_over = self.quotas.exceeded_for(dir.ino(), parent_of).await >= Some(grace);
        if is_over { Err(Error::OverQuota) } else { Ok(()) }
    }

    /// The same, for the directory in which the file was last looked up.
    pub(crate) async fn check_quota_above(&self, file: Vnode, grace: Duration) -> Result<()> {
        let dir = || self.vnodes.with(file, |known| Some(known.place()?.dir));
        match self.quotas.any_exceeded().and_then(|_| dir().or_else(|| self.pages.of(file)?.home.dir.get())) {
            Some(dir) => self.check_quota(dir, grace).await,
            None => Ok(()),
        }
    }

    /// Does nothing unless the file is open for writing.
    pub(crate) fn note_home(&self, file: Vnode, dir: Vnode) {
        if let Some(pages) = self.pages.of(file).filter(|_| self.handles.any_writer(file).is_some())
            && pages.home.dir.replace(Some(dir)) != Some(dir)
        {
            pages.home.noted.set(self.lapses.notes.write(&Note::Home { file, dir }));
        }
    }

    /// A store to a mapping cannot be refused, so the call that makes room for it is, as a write would be.
    pub(crate) async fn check_quota_for_size(&self, file: Vnode, size: u64) -> Result<()> {
        match self.check_quota_above(file, Quotas::OPEN_FILE_GRACE).await {
            Err(error) if size > self.client.peek(file.ino()).await?.size => Err(error),
            _ => Ok(()),
        }
    }

    pub(crate) async fn keep_noticing_quotas(self: Rc<Self>) {
        self.quotas.keep_noticing().await
    }
}
