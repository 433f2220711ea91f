//! Fills that wait for their node to be listed as the file's writer, since a page can be stored to once it is filled.
//!
//! A new manager lists nobody until this node has dropped the pages of the shard's other files. Dirty ones must first be
//! written, which takes some of the kernel's room for background requests. So waiting fills must not take all of it.
//! Their own file can have pages too, if it was opened during a clean stop. So drops go round a fill that waits.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_base::Ino;
use larkfs_client::Handle;
use larkfs_host::Budget;
use rustix::io::Errno;

use super::Server;
use crate::errno::Result;
use crate::guard::PAGE_BYTES;
use crate::mount::BACKGROUND_REQUESTS_MAX;
use crate::wire::abi::{InHeader, ReadIn};

/// A healthy manager answers sooner, so no read ahead is wasted then.
const READ_AHEAD_PATIENCE: Duration = Duration::from_millis(250);

/// The fills of one page that go on waiting. Nothing says which of them are reads ahead.
pub(super) struct UnlistedFills(Budget);

impl Default for UnlistedFills {
    fn default() -> UnlistedFills {
        UnlistedFills(Budget::new(usize::from(BACKGROUND_REQUESTS_MAX) / 2))
    }
}

impl Server {
    /// The node stays listed until the result is dropped. After an error, whoever needs a page asks for it again.
    pub(super) async fn await_listing_to_fill(&self, caller: InHeader, read: ReadIn) -> Result<impl Sized> {
        let give_way = async {
            self.host.sleep(READ_AHEAD_PATIENCE).await;
            if u64::from(read.size) > PAGE_BYTES {
                return;
            }
            let page = read.offset..read.offset.saturating_add(read.size.into());
            let _held = self.pages.hold(Ino(caller.nodeid), page);
            loop {
                if let Some(_counted) = self.unlisted_fills.0.try_take(1) {
                    std::future::pending::<()>().await;
                }
                if self.guard.prepare_repetition(caller.pid).await {
                    return;
                }
                self.host.sleep(READ_AHEAD_PATIENCE).await;
            }
        };
        match select(pin!(self.client.prepare_to_fill(Handle(read.fh))), pin!(give_way)).await {
            Either::Left((listed, _)) => Ok(listed?),
            Either::Right(_) => Err(Errno::INTR.into()),
        }
    }
}
