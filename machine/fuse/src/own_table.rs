//! Giving a thread a table of descriptors of its own.

use std::{mem, ptr};

/// Leaves the calling thread only the first `kept` descriptors, and returns whether that could be done. From then on it
/// must neither use nor drop one that it has not opened itself.
///
/// Any thread may be given a signal for the process, and the node's handlers pass it on through a descriptor. On this
/// thread it would be lost, so it is left to the others.
#[expect(unsafe_code)]
pub(crate) fn leave_shared_descriptors(kept: u32) -> bool {
    // SAFETY: the set is ours, and zeroes are an empty one. The other threads keep their mask and their table as they are.
    unsafe {
        let mut signals: libc::sigset_t = mem::zeroed();
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
            libc::sigaddset(&mut signals, signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        libc::syscall(libc::SYS_close_range, kept, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
    }
}
