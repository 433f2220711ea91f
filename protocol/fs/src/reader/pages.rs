//! Bytes in the kernel's page cache, which programs read without asking.
//!
//! They are filled only under a token, and dropped when it is let go. Pages have no timeout, so
//! dropping them when the lease lapses is left to the mount, which can do it for a stopped node too.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Backoff, Ino, Rope};
use larkfs_cache::Location;

use super::{
    Destination, FAILURES_BEFORE_VERIFYING, Fetching, Plan, RETRY_PAUSE_MAX, RETRY_PAUSE_MIN, Reader,
    Versions,
};
use crate::session::Pin;
use crate::{Error, Handle, Result};

/// A file as it once was. Its segments are kept for it, unless the node's lease ends.
pub struct PinnedPages {
    reader: Reader,
    plan: Plan,
    pin: Cell<Option<Rc<Pin>>>,
}

impl PinnedPages {
    /// `offset` is the start of a page.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Rope> {
        let (Reader { session, cache, .. }, mut failures) = (&self.reader, 0);
        let mut backoff = Backoff::eager(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        loop {
            let plan = self.plan.narrowed(offset..offset + len as u64);
            let (_, span) = match plan.fetch(session.host(), cache, Location::Trusted).await {
                Ok(bytes) => return Ok(bytes),
                Err(failure) => failure,
            };
            session.wait_for_lease().await;
            failures += 1;
            if failures % FAILURES_BEFORE_VERIFYING == 0 && self.reader.is_nowhere(span.segment).await {
                return Err(Error::DataLost);
            }
            session.host().sleep(backoff.next_pause()).await;
        }
    }

    /// Those of its segments that no file needs may then be deleted.
    pub fn let_go(&self) {
        self.pin.take();
    }
}

impl Reader {
    pub async fn pin_pages(&self, ino: Ino, range: Range<u64>) -> Result<PinnedPages> {
        let open = self.files.count_open(ino);
        let pin = self.session.pin(ino).await;
        let plan = self.plan(&open.file, range, Versions::One, Fetching::Afterwards).await?;
        pin.iter().for_each(|pin| pin.narrow_to(plan.spans().iter().map(|span| span.segment.id)));
        Ok(PinnedPages { reader: self.clone(), plan, pin: pin.into() })
    }

    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        let opened = self.files.opened(handle)?;
        let file = opened.file();
        if opened.unjudged_losses.get() > 0 {
            file.changed.wait_until(|| opened.unjudged_losses.get() == 0).await;
            opened.check()?;
        }
        self.session.acquire_map(file).await?;
        file.turns.begin_fill();
        scopeguard::defer!(file.turns.end_fill(self.session.host().now()));
        // Every mapping of the file shows these pages, whoever has asked for them.
        for opened in self.files.handles_of(file) {
            self.check_snapshot(&opened).await?;
        }
        file.has_had_pages.set(true);
        let _reading = file.begin_read();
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
