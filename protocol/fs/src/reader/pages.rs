//! Bytes in the kernel's page cache, which `mmap`, `sendfile` and `exec` read without asking.
//!
//! They are filled only under a token, and dropped when it is let go. Pages have no timeout, so
//! dropping them when the lease lapses is left to the mount, which can do it for a stopped node too.

use std::pin::pin;

use futures::FutureExt;
use futures::future::select;
use larkfs_base::Rope;
use larkfs_meta::{Purpose, Query};

use super::{Destination, Reader};
use crate::{Handle, Result};

impl Reader {
    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        let ino = opened.file().ino;
        // Once a drop is waiting for this fill, another node's commit may be too, and ours for that.
        let in_the_way = pin!(self.session.until_dropping_pages(ino).map(Ok));
        let placed = pin!(self.place_appends(opened.file(), offset.saturating_add(len as u64)));
        select(placed, in_the_way).await.factor_first().0?;
        let (mut stay, mut was_overtaken) = (None, false);
        loop {
            if stay.is_none() {
                stay = self.session.get_listed_to_fill(opened.file()).await;
            }
            self.session.wait_for_lease().await;
            let Some(since) = self.session.pages_held_since(ino) else {
                self.session
                    .ask(Query::Inode { ino, from: offset, purpose: Purpose::FillPages })
                    .await
                    .outcome?;
                continue;
            };
            // Writers that never pause could overtake every try. Once the token counts as lent, its recall waits for
            // the kernel to drop the pages, and so for this fill. Each writer can then overtake it only once more.
            if std::mem::replace(&mut was_overtaken, true) {
                self.session.lend_pages(ino, since);
            }
            let bytes = self.read_as(Destination::PageCache, &opened, offset, len).await?;
            // The file has been opened for writing meanwhile.
            if stay.is_none() && self.files.may_be_mapped_for_writing(ino) {
                continue;
            }
            if self.session.lend_pages(ino, since) {
                opened.file().has_had_pages.set(true);
                return Ok(bytes);
            }
        }
    }
}
