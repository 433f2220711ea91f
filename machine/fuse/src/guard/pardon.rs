//! Taking away the error with which the node answers a `fallocate` that has succeeded.
//!
//! Only an error keeps the kernel from clearing a new hole's pages, with the stores that have been made to them since (see
//! `copies::gaps`). So the guard catches the thread with `ptrace` on its way out of the kernel, and gives the call its true
//! result. If the guard is killed just then, the program gets the error.

use std::time::Duration;

use libc::pid_t;
use rustix::io::Errno;

use super::repetition::{await_stop, order};
use crate::caller;
use crate::credentials::may_be_ring_worker;

/// Not `EINTR`, for which a program or a tracer would make the hole a second time.
pub(crate) const PARDONED_ERROR: Errno = Errno::IO;
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that never sleeps has been killed, and its number has been given to another.
const LOOKS_MAX: usize = 10_000;

/// Calls `ready` with whether `thread` has been caught. Must run on a thread that then ends.
pub(super) fn pardon_fallocate(thread: u32, ready: impl FnOnce(bool)) {
    let tracee = thread as pid_t;
    let is_caught = cfg!(target_arch = "x86_64")
        && is_in_fallocate(thread)
        && order(libc::PTRACE_SEIZE, tracee, 0)
        && order(libc::PTRACE_INTERRUPT, tracee, 0);
    ready(is_caught);
    if is_caught && let Some(status) = await_stop(tracee) {
        clear_error(tracee);
        let is_delivery = status >> 16 == 0;
        order(libc::PTRACE_DETACH, tracee, if is_delivery { libc::WSTOPSIG(status) as usize } else { 0 });
    }
}

/// Other calls that make holes have more to do after an answer. A worker of io_uring shows the call of the thread that made it.
fn is_in_fallocate(thread: u32) -> bool {
    // A signal can wake the thread for a moment, and its call is shown only while it sleeps.
    for _ in 0..LOOKS_MAX {
        let shown = caller::read(thread, "syscall").unwrap_or_default();
        if !shown.starts_with("running") {
            let call = shown.split(' ').next().and_then(|it| it.parse().ok());
            return call == Some(libc::SYS_fallocate) && !may_be_ring_worker(thread);
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    false
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
fn clear_error(thread: pid_t) {
    // SAFETY: zeroes are a valid record, and the kernel reads or writes one.
    unsafe {
        let mut registers: libc::user_regs_struct = std::mem::zeroed();
        libc::ptrace(libc::PTRACE_GETREGS, thread, 0usize, &raw mut registers);
        if registers.orig_rax as i64 == libc::SYS_fallocate
            && registers.rax as i64 == -i64::from(PARDONED_ERROR.raw_os_error())
        {
            registers.rax = 0;
            libc::ptrace(libc::PTRACE_SETREGS, thread, 0usize, &raw const registers);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn clear_error(_: pid_t) {}
