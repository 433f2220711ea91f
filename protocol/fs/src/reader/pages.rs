//! Bytes in the kernel's page cache, which programs read without asking.
//!
//! They are filled only under a token, and dropped when it is let go. Pages have no timeout, so
//! dropping them when the lease lapses is left to the mount, which can do it for a stopped node too.

use std::ops::Range;

use larkfs_base::{Ino, Rope};
use larkfs_cache::Location;

use super::{Destination, Fetching, Plan, Reader, Versions};
use crate::{Error, Handle, Result};

/// A file as it once was. It can be read until the cleaner removes its segments.
pub struct PinnedPages(Reader, Plan);

impl PinnedPages {
    /// `offset` is the start of a page.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Rope> {
        let (reader, plan) = (&self.0, self.1.narrowed(offset..offset + len as u64));
        plan.fetch(reader.session.host(), &reader.cache, Location::Trusted).await.or(Err(Error::DataLost))
    }
}

impl Reader {
    pub async fn pin_pages(&self, ino: Ino, range: Range<u64>) -> Result<PinnedPages> {
        let open = self.files.count_open(ino);
        Ok(PinnedPages(
            self.clone(),
            self.plan(&open.file, range, Versions::One, Fetching::Afterwards).await?,
        ))
    }

    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        let file = opened.file();
        self.session.acquire_map(file).await?;
        // Every mapping of the file shows these pages, whoever has asked for them.
        for opened in self.files.handles_of(file) {
            self.check_snapshot(&opened).await?;
        }
        file.has_had_pages.set(true);
        let _or_they_show_where_they_would_land = self.place_appends(file, 0).await;
        self.read_pages(handle, offset, len).await.inspect(|_| self.session.note_read(file.ino))
    }

    /// A drop that begins meanwhile waits for these pages, so this must not wait for a new token.
    pub async fn read_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        loop {
            let lease = self.session.wait_for_lease().await.id;
            let bytes = self.read_as(Destination::PageCache, &opened, offset, len, Versions::One).await?;
            if self.session.sync_lease().is_some_and(|it| it.id == lease) {
                return Ok(bytes);
            }
        }
    }
}
