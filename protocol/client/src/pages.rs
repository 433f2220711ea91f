//! Bytes in the kernel's page cache, which `mmap`, `sendfile` and `exec` read without asking.
//!
//! They are filled only under a token, and dropped when it is let go. Pages have no timeout, so
//! dropping them when the lease lapses is left to the mount, which can do it for a stopped node too.

use std::pin::pin;

use futures::FutureExt;
use futures::future::select;
use larkfs_base::{Ino, Rope};
use larkfs_meta::{Attr, Purpose, Query, Token};

use crate::files::Open;
use crate::read::Reader;
use crate::tokens::Ticket;
use crate::{Client, Handle, Result};

impl Client {
    /// A read whose bytes the kernel keeps until [`Kernel::drop_pages`](crate::Kernel::drop_pages).
    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.opened(handle)?;
        let ino = opened.file().ino;
        // Once a drop is waiting for this fill, another node's commit may be too, and ours for that.
        let in_the_way =
            pin!(self.0.unforgotten.changed.wait_until(|| self.0.unforgotten.has_pages(ino)).map(Ok));
        let placed = pin!(self.place_appends(opened.file(), offset.saturating_add(len as u64)));
        select(placed, in_the_way).await.factor_first().0?;
        loop {
            self.wait_for_lease().await;
            let Some(since) = self.pages_held_since(ino) else {
                self.ask(Query::Inode { ino, from: offset, purpose: Purpose::FillPages }).await.outcome?;
                continue;
            };
            let bytes = self.read_as(Reader::Pages, &opened, offset, len).await?;
            if self.valid_lease().is_some() && self.pages_held_since(ino) == Some(since) {
                if let Some(held) = self.0.tokens.borrow_mut().get(&Token::Pages(ino), self.host().now()) {
                    held.lent = true;
                }
                if bytes.len() < len {
                    opened.file().kernel_size.update(|size| size.min(offset + bytes.len() as u64));
                }
                return Ok(bytes);
            }
        }
    }

    /// Attributes for use while a fill is unanswered. [`getattr`](Client::getattr) could wait for that fill.
    pub async fn peek(&self, ino: Ino) -> Result<Attr> {
        let Open { file, .. } = &self.count_open(ino);
        loop {
            let commits = file.commits.get();
            let mut attr = self.inode(ino, None).await?.attr;
            if file.commits.get() == commits {
                file.buffer.borrow().count_into(&mut attr);
                file.kernel_size.update(|size| size.min(attr.size));
                return Ok(attr);
            }
        }
    }

    /// Whether anything here is waiting for the kernel to drop a file's pages.
    pub fn is_dropping_pages(&self, ino: Ino) -> bool {
        self.0.unforgotten.has_pages(ino)
    }

    fn pages_held_since(&self, ino: Ino) -> Option<Ticket> {
        Some(self.0.tokens.borrow_mut().get(&Token::Pages(ino), self.host().now())?.since)
    }

    /// After a write that went past the kernel's pages.
    pub(crate) async fn drop_pages(&self, ino: Ino) {
        if self.pages_held_since(ino).is_some() {
            self.let_go(vec![Token::Pages(ino)]);
        }
        self.wait_for_pages(ino).await;
    }

    pub(crate) async fn wait_for_pages(&self, ino: Ino) {
        if self.0.unforgotten.has_pages(ino) {
            self.wait_until_forgotten(ino.shard(), |_, pages| pages == Some(ino)).await;
        }
    }
}
