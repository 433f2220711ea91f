//! Bytes in the kernel's page cache, which `mmap`, `sendfile` and `exec` read without asking.
//!
//! They are filled only under a token, and dropped when it is let go. Pages have no timeout, so
//! dropping them when the lease lapses is left to the mount, which can do it for a stopped node too.

use std::pin::pin;

use futures::FutureExt;
use futures::future::select;
use larkfs_base::{Ino, Rope};
use larkfs_meta::{Purpose, Query};

use super::{Destination, Reader};
use crate::session::inode_in;
use crate::{ContentsHeld, Handle, Result};

impl Reader {
    pub async fn hold_contents(&self, ino: Ino) -> Result<ContentsHeld> {
        loop {
            // A fill would otherwise wait for the commit of this node's appends, and that for other nodes' reads.
            if let Some(file) = self.files.file(ino) {
                file.has_cached_reads.set(true);
                self.place_appends(&file, 0).await?;
            }
            let lease = self.session.wait_for_lease().await.id;
            let is_held = self.session.holds_contents(ino) && self.session.pages_held_since(ino).is_some();
            let attr = match self.session.cached_inode(ino, None).filter(|_| is_held) {
                Some(view) => view.attr,
                None => inode_in(self.session.ask_to_hold_contents(ino).await, ino)?.attr,
            };
            if self.files.is_behind(ino, attr.size) {
                self.session.grow(ino, attr.size);
            }
            self.session.wait_for_pages(ino).await;
            if self.session.lease() == Some(lease)
                && self.session.holds_contents(ino)
                && !self.session.is_dropping_pages(ino)
                && self.session.pages_held_since(ino).is_some_and(|since| self.session.lend_pages(ino, since))
            {
                return Ok(ContentsHeld { lease, version: attr.version });
            }
        }
    }

    pub async fn fill_pages(
        &self,
        destination: Destination,
        handle: Handle,
        offset: u64,
        len: usize,
    ) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        let ino = opened.file().ino;
        // Once a drop is waiting for this fill, another node's commit may be too, and ours for that.
        let in_the_way = pin!(self.session.until_dropping_pages(ino).map(Ok));
        let placed = pin!(self.place_appends(opened.file(), offset.saturating_add(len as u64)));
        select(placed, in_the_way).await.factor_first().0?;
        let mut was_overtaken = false;
        loop {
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
            let bytes = self.read_as(destination, &opened, offset, len).await?;
            if self.session.lend_pages(ino, since) {
                let end = offset + bytes.len() as u64;
                if bytes.len() < len {
                    opened.file().kernel_size.update(|size| size.min(end));
                }
                // The file's growth can be seen here before its recall comes.
                if !bytes.is_empty() && self.files.is_behind(ino, end) {
                    self.session.grow(ino, end);
                }
                return Ok(bytes);
            }
        }
    }
}
