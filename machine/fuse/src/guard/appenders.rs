//! Keeping appenders waiting while their file is inflated.
//!
//! The kernel takes an append's offset from its own size of the file, and asks nobody first. From an inflated size
//! it would give the descriptor a position near 2^63, or end the program for passing its limit on file sizes. It reads
//! the size under the inode's lock, and `fsync` holds that lock until it is answered. So the guard calls `fsync`
//! before it inflates such a file, and the node answers once the size is right again (`calls/appends.rs`).

use std::os::fd::OwnedFd;
use std::sync::Arc;

use super::notice::Notice;
use super::threads::Threads;

/// Returns once each file's lock is held by the guard, or by a call that is waiting for the node.
pub(super) fn lock_out(threads: &Threads, files: impl Iterator<Item = Arc<OwnedFd>>) {
    let files = files.take_while(|_| !threads.are_all_busy());
    let calls: Vec<_> =
        files.map(|file| Notice::start(threads, move || _ = rustix::fs::fsync(file))).collect();
    calls.iter().for_each(|call| call.await_end_or_sleep_in(libc::SYS_fsync));
}
