//! When a waiting request is given up.
//!
//! The kernel reports the first signal that a caller gets, harmless or not, and then waits for the
//! reply whatever else happens. Programs do not expect `EINTR` from a disk, so a harmless signal ends
//! only a wait for a lock, or one that has gone on for longer than any failover. A caller that is
//! being killed is always let go, which we must find out for ourselves.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use larkfs_host::{Host, Signal};

use crate::wire::abi::{InHeader, op};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const FAILOVER_TIME_MAX: Duration = Duration::from_secs(10);
const PF_SIGNALED: u64 = 0x400;

#[derive(Default)]
pub(crate) struct Patience {
    interrupted: Cell<bool>,
    changed: Signal,
}

impl Patience {
    pub fn interrupt(&self) {
        self.interrupted.set(true);
        self.changed.notify();
    }

    /// Ends when the request should be answered with `EINTR`.
    pub async fn run_out(&self, host: &Host, request: InHeader) {
        let began = host.now();
        loop {
            let _either = host.timeout(LOOK_INTERVAL, self.changed.notified()).await;
            let is_overdue = host.now() - began > FAILOVER_TIME_MAX && can_be_repeated(request.opcode);
            if self.interrupted.get() && (request.opcode == op::SETLKW || is_overdue) {
                return;
            }
            // A process that is already on its way out closes its files with no signal pending.
            if (self.interrupted.get() || request.opcode == op::FLUSH) && is_being_killed(request.pid) {
                return;
            }
        }
    }
}

/// A program that meets `EINTR` tries again, and the first try may yet take effect.
fn can_be_repeated(opcode: u32) -> bool {
    use op::*;
    !matches!(opcode, CREATE | MKNOD | MKDIR | SYMLINK | LINK | UNLINK | RMDIR | RENAME | RENAME2 | FLUSH)
        && !matches!(opcode, SETXATTR | REMOVEXATTR | WRITE)
}

fn is_being_killed(thread: u32) -> bool {
    let read = |file| {
        fs::read(format!("/proc/{thread}/{file}")).map(|text| String::from_utf8_lossy(&text).into_owned())
    };
    let Ok(status) = read("status") else { return false };
    // Any fatal signal shows as SIGKILL in each thread.
    let mut pending =
        status.lines().filter_map(|line| line.strip_prefix("SigPnd:").or(line.strip_prefix("ShdPnd:")));
    if pending.any(|mask| {
        u64::from_str_radix(mask.trim(), 16).is_ok_and(|mask| mask >> (libc::SIGKILL - 1) & 1 == 1)
    }) {
        return true;
    }
    // Reading `stat` waits for an `exec`, which may be waiting for us. A thread with no memory is past that.
    let flags = |stat: String| stat.rsplit_once(')')?.1.split_whitespace().nth(6)?.parse::<u64>().ok();
    !status.contains("\nVmSize:")
        && read("stat").ok().and_then(flags).is_some_and(|flags| flags & PF_SIGNALED != 0)
}
