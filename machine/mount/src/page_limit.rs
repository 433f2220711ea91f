//! Letting one request hold a write of many parts.
//!
//! Each part of a `writev` takes at least one of a request's pages. The kernel splits a write that needs more pages than
//! it allows, and does not say so, which would let another machine's append land in between. Since Linux 6.13 root can
//! set that limit. A mount keeps the value that it was made with, so the limit is raised only for that moment.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::{FlockOperation, flock};

use crate::attach::open_device;

const SETTING: &str = "/proc/sys/fs/fuse/max_pages_limit";
/// Two for each part. With more, a long read would ask the kernel for over 32 KiB of contiguous memory to list them, and
/// could get `ENOMEM` on a machine whose memory is fragmented.
pub const PAGES_PER_REQUEST: u16 = 2 * libc::UIO_MAXIOV as u16;
/// Any user can hold the lock, and must not keep the node from starting.
const TURN_WAIT_MAX: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// The limit stays raised, if it can be, until the result is dropped.
pub fn raise() -> impl Drop {
    let turn = await_turn();
    let found = fs::read_to_string(SETTING).unwrap_or_default();
    let is_enough = found.trim().parse().is_ok_and(|limit: u32| limit >= PAGES_PER_REQUEST.into());
    let is_raised = !is_enough && fs::write(SETTING, PAGES_PER_REQUEST.to_string()).is_ok();
    if !is_enough && !is_raised {
        tracing::warn!(
            "cannot raise {SETTING} to {PAGES_PER_REQUEST}, which takes root and Linux 6.13: \
             an asynchronous append of over 64 parts may be split by another machine's"
        );
    }
    scopeguard::guard(turn, move |_turn| {
        if is_raised && let Err(error) = fs::write(SETTING, found) {
            tracing::warn!(%error, "cannot put {SETTING} back");
        }
    })
}

/// Keeps another node on this machine from putting the limit back too soon.
fn await_turn() -> Option<OwnedFd> {
    let (device, began) = (open_device().ok()?, Instant::now());
    while flock(&device, FlockOperation::NonBlockingLockExclusive).is_err() && began.elapsed() < TURN_WAIT_MAX
    {
        thread::sleep(RETRY_PAUSE);
    }
    Some(device)
}
