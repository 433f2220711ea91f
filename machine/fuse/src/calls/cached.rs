//! The requests that belong to a cached handle: its `open`, and the question with which a `read` begins.

use std::ops::Range;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_client::{Handle, Stat};

use super::Server;
use crate::cached_reads::CACHED_FILE_BYTES_MIN;
use crate::copies::Need;
use crate::errno::Result;
use crate::wire::Reply;
use crate::wire::abi::InHeader;

/// More would keep the fills that programs are waiting for behind them in the kernel's queue.
pub(super) const REGIONS_AT_ONCE_MAX: usize = 4;
/// A region gives up its place after this, since the file may never be without fills.
const REGION_TURN_TIME_MAX: Duration = Duration::from_millis(250);
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

impl Server {
    /// Whether a handle is better served by the kernel's page cache than by direct I/O.
    pub(super) fn is_worth_caching(&self, caller: InHeader, flags: u32) -> bool {
        let (ino, flags) = (Ino(caller.nodeid), flags as i32);
        // Before Linux 6.6, only a cached handle can have a shared mapping.
        let size_min = if self.can_share_direct_mappings { CACHED_FILE_BYTES_MIN } else { 0 };
        flags & (libc::O_ACCMODE | libc::O_DIRECT | libc::O_TRUNC) == libc::O_RDONLY
            && caller.pid != 0
            && self.cached_reads.may_cache(ino)
            && !self.copies.is_being_resized(ino)
            && self.client.size_if_quiet(ino).is_some_and(|size| size >= size_min)
    }

    /// Returns whether the kernel may keep the pages that it has from before the file was last closed.
    pub(super) async fn open_cached(&self, ino: Ino, handle: Handle, thread: u32) -> Result<bool> {
        let are_pages_right = self.cached_reads.open(ino, handle).await? && !self.lapses.is_inflated(ino);
        let Some(size) = self.client.size_if_quiet(ino).filter(|_| are_pages_right) else { return Ok(false) };
        self.pages.admit_fill(ino, 0..u64::MAX, size);
        self.pages.watch(ino, thread).await;
        if self.lapses.is_inflated(ino) {
            // The guard has not heard of the pages in time.
            self.pages.drop_all(ino).await;
        }
        Ok(true)
    }

    /// Has the guard read the region around a program's fill, if that is worthwhile.
    pub(super) fn read_around(&self, ino: Ino, fill: Range<u64>) {
        let Some(region) = self.cached_reads.note_fill(ino, fill) else { return };
        let (host, guard, pages) = (self.host.clone(), self.guard.clone(), self.pages.clone());
        let turns = self.fetching_regions.clone();
        self.host.spawn(async move {
            let _turn = turns.take(1).await;
            host.meters().add("mount_regions_fetched", 1);
            guard.read_ahead(ino, region).await;
            let limit = host.now() + REGION_TURN_TIME_MAX;
            while pages.unanswered_fills(ino) > 0 && host.now() < limit {
                host.sleep(LOOK_INTERVAL).await;
            }
        });
    }

    /// The answer to `lseek` too, which cannot be told from a `read`.
    pub(super) async fn attributes_for_read(&self, caller: InHeader, handle: Handle) -> Result<Reply> {
        let (ino, thread) = (Ino(caller.nodeid), caller.pid);
        let reply = loop {
            let mut reply = self.attributes(caller, Need::Size).await?;
            if self.cached_reads.admit(ino, thread, &mut reply) {
                break reply;
            }
            drop(reply);
            self.grants.heard_from(thread);
            self.cached_reads.resume(ino).await?;
            // Changes now wait for this read, so nothing below may wait for a change, as the usual question could.
            let mut unanswered = Reply::default();
            self.cached_reads.replace_reply(ino, thread, &mut unanswered);
            let attr = self.client.peek(ino).await?;
            if self.cached_reads.confirm_size(ino, attr.size).await {
                let mut reply = self.attr_reply(thread, Stat { attr, keep_until: None });
                self.cached_reads.replace_reply(ino, thread, &mut reply);
                break reply;
            }
        };
        self.cached_reads.check_locks(handle, thread)?;
        Ok(reply)
    }
}
