//! Bytes in the kernel's page cache, which programs read without asking.
//!
//! They are filled only under a token, and dropped when it is let go. Pages have no timeout, so
//! dropping them when the lease lapses is left to the mount, which can do it for a stopped node too.

use larkfs_base::Rope;

use super::{Destination, Reader};
use crate::{Handle, Result};

impl Reader {
    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        let file = opened.file();
        self.session.acquire_map(file).await?;
        file.has_had_pages.set(true);
        let _or_they_show_where_they_would_land = self.place_appends(file, 0).await;
        self.read_pages(handle, offset, len).await
    }

    /// A drop that begins meanwhile waits for these pages, so this must not wait for a new token.
    pub async fn read_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        loop {
            let lease = self.session.wait_for_lease().await.id;
            let bytes = self.read_as(Destination::PageCache, &opened, offset, len).await?;
            if self.session.sync_lease().is_some_and(|it| it.id == lease) {
                return Ok(bytes);
            }
        }
    }
}
