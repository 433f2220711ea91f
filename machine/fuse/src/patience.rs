//! When a waiting request is given up.
//!
//! The kernel reports the first signal that a caller gets, harmless or not, and then waits for the
//! reply whatever else happens. Programs do not expect `EINTR` from a disk, so a harmless signal ends
//! only a wait for another owner's lock (`calls/locks.rs`), or one that has gone on for longer than any failover. A caller that is
//! being killed is always let go, which we must find out for ourselves.

use std::cell::Cell;
use std::time::Duration;

use larkfs_host::{Host, Signal};

use crate::caller::{is_being_killed, is_dying_of_signal, is_gone, may_have_signal};
use crate::wire::abi::{InHeader, op};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const FAILOVER_TIME_MAX: Duration = Duration::from_secs(10);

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

    pub async fn until_interrupted(&self) {
        self.changed.wait_until(|| self.interrupted.get()).await;
    }

    /// Ends when the request should be answered with `EINTR`. Unless it `may_fail`, that takes a fatal signal.
    /// If it `is_urgent`, the first look at the caller is not put off.
    pub async fn run_out(&self, host: &Host, request: InHeader, may_fail: bool, is_urgent: bool) {
        let began = host.now();
        if is_urgent && self.is_killed(request) {
            return;
        }
        loop {
            let _either = host.timeout(LOOK_INTERVAL, self.changed.notified()).await;
            let is_overdue = host.now() - began > FAILOVER_TIME_MAX && may_fail;
            // The guard's hold interrupts a call too, but with no signal.
            if self.interrupted.get() && is_overdue && may_have_signal(request.pid) {
                return;
            }
            // Nobody interrupts a read ahead, but its locked pages can keep a killed program from ending.
            // Whoever else wants them reads them again.
            let is_fill = request.opcode == op::READ && !may_fail;
            if is_fill && (is_gone(request.pid) || is_being_killed(request.pid)) {
                return;
            }
            if self.is_killed(request) {
                return;
            }
        }
    }

    fn is_killed(&self, request: InHeader) -> bool {
        match request.opcode {
            // A process that is already on its way out closes its files with no signal pending. If it is exiting of its
            // own accord, its parent will take its output for saved.
            op::FLUSH => is_dying_of_signal(request.pid),
            _ => self.interrupted.get() && is_being_killed(request.pid),
        }
    }
}

/// A program that meets `EINTR` tries again, or takes the call for not done. Either way the first try must not take effect.
pub(crate) fn can_be_repeated(opcode: u32) -> bool {
    use op::*;
    !matches!(opcode, CREATE | MKNOD | MKDIR | SYMLINK | LINK | UNLINK | RMDIR | RENAME | RENAME2 | FLUSH)
        && !matches!(opcode, SETATTR | SETXATTR | REMOVEXATTR | WRITE | FALLOCATE | COPY_FILE_RANGE)
}
