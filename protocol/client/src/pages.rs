//! Bytes in the kernel's page cache, which `mmap`, `sendfile` and `exec` read without asking.
//!
//! Pages have no timeout, so they are dropped a little before the lease would lapse. Dropping them
//! waits for the fills that are under way, and a fill that then cannot finish is failed.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_base::{Ino, Instant, Rope};
use larkfs_meta::{Purpose, Query, Token};

use crate::files::OpenFile;
use crate::read::Reader;
use crate::tokens::Ticket;
use crate::{Client, Error, Handle, Result};

/// Time enough to drop some gigabytes of pages.
const LAPSE_MARGIN: Duration = Duration::from_millis(400);
/// How long a fill may hold up a drop within that margin.
const FILL_PATIENCE: Duration = Duration::from_millis(50);

impl Client {
    /// A read whose bytes the kernel keeps until [`Kernel::drop_pages`](crate::Kernel::drop_pages).
    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.opened(handle)?;
        let fill = pin!(self.fill(&opened, offset, len));
        select(fill, pin!(self.fail_when_in_the_way(opened.file().ino))).await.factor_first().0
    }

    async fn fill(&self, opened: &OpenFile, offset: u64, len: usize) -> Result<Rope> {
        let ino = opened.file().ino;
        loop {
            self.0.view.lease_changed().wait_until(|| self.has_time_for_pages()).await;
            let Some(since) = self.pages_held_since(ino) else {
                self.ask(Query::Inode { ino, from: offset, purpose: Purpose::FillPages }).await.outcome?;
                continue;
            };
            let bytes = self.read_as(Reader::Pages, opened, offset, len).await?;
            if self.has_time_for_pages() && self.pages_held_since(ino) == Some(since) {
                let mut tokens = self.0.tokens.borrow_mut();
                tokens
                    .get(&Token::Pages(ino), self.host().now())
                    .into_iter()
                    .for_each(|held| held.lent_until = Instant(u64::MAX));
                self.0.pages_lent.notify();
                return Ok(bytes);
            }
        }
    }

    async fn fail_when_in_the_way(&self, ino: Ino) -> Result<Rope> {
        let unforgotten = &self.0.unforgotten;
        loop {
            unforgotten.changed.wait_until(|| unforgotten.has_pages(ino)).await;
            self.host().sleep(FILL_PATIENCE).await;
            if unforgotten.has_pages(ino) && !self.has_time_for_pages() {
                return Err(Error::LeaseLapsed);
            }
        }
    }

    fn has_time_for_pages(&self) -> bool {
        self.valid_lease().is_some_and(|lease| self.host().now() + LAPSE_MARGIN < lease.valid_until)
    }

    fn pages_held_since(&self, ino: Ino) -> Option<Ticket> {
        Some(self.0.tokens.borrow_mut().get(&Token::Pages(ino), self.host().now())?.since)
    }

    /// After a write that went past the kernel's pages.
    pub(crate) async fn drop_pages(&self, ino: Ino) {
        if self.pages_held_since(ino).is_some() || self.0.unforgotten.has_pages(ino) {
            self.let_go(vec![Token::Pages(ino)]);
            self.wait_until_forgotten(ino.shard(), |_, pages| pages == Some(ino)).await;
        }
    }

    /// Notices the end of the lease at once, and its lapse in good time.
    pub(crate) async fn watch_lease(self) {
        loop {
            let lease = self.valid_lease();
            if !self.has_time_for_pages() {
                let pages = self.0.tokens.borrow().pages().cloned().collect();
                self.let_go(pages);
            }
            let renewed = self.0.view.lease_changed().notified();
            match lease.filter(|_| self.0.tokens.borrow().pages().next().is_some()) {
                Some(lease) => {
                    let left = (lease.valid_until - self.host().now()).saturating_sub(LAPSE_MARGIN);
                    select(renewed, self.host().sleep(left)).await;
                }
                None => drop(select(renewed, self.0.pages_lent.notified()).await),
            }
        }
    }
}
