//! Making a program repeat a load or a call that the node has to fail.
//!
//! Some requests can be answered only once the kernel has let go of them: a fill whose page a writer is waiting for, and
//! an append from an inflated size. No error number makes the kernel ask again. So the guard catches the thread with
//! `ptrace` on its way out of the kernel, and takes the failure away. A thread that cannot be traced gets the error.
//! For one that is being held, its tracer takes the same steps.
#![expect(unsafe_code)]

use std::mem;

use libc::{c_int, c_uint, pid_t};

/// More than a thread has queued for itself alone, as a rule.
const SIGNALS_MAX: usize = 64;

/// Calls `ready` once the request that `thread` waits for may be failed, with whether it has been caught.
/// Must run on a thread that then ends.
pub(super) fn repeat_after_failure(thread: u32, ready: impl FnOnce(bool)) {
    let thread = thread as pid_t;
    let is_caught = order(libc::PTRACE_SEIZE, thread, 0) && order(libc::PTRACE_INTERRUPT, thread, 0);
    ready(is_caught);
    while is_caught && let Some(status) = await_stop(thread) {
        let is_delivery = status >> 16 == 0;
        if is_delivery {
            // A load that has no right to its page only faults again.
            let signal = libc::WSTOPSIG(status);
            order(libc::PTRACE_DETACH, thread, if is_fault_delivered(thread) { 0 } else { signal as usize });
            return;
        } else if !is_fault_pending(thread) {
            restart_failed_call(thread);
            order(libc::PTRACE_DETACH, thread, 0);
            return;
        }
        order(libc::PTRACE_CONT, thread, 0);
    }
}

/// For the requests that take no pointer.
pub(super) fn order(request: c_uint, thread: pid_t, data: usize) -> bool {
    // SAFETY: no memory is named.
    unsafe { libc::ptrace(request as _, thread, 0usize, data) == 0 }
}

/// `None` if the thread has ended.
pub(super) fn await_stop(thread: pid_t) -> Option<c_int> {
    let mut status = 0;
    // SAFETY: the pointer is to a local.
    let waited = unsafe { libc::waitpid(thread, &mut status, libc::__WALL) };
    (waited == thread && libc::WIFSTOPPED(status)).then_some(status)
}

fn is_fault(signal: &libc::siginfo_t) -> bool {
    (signal.si_signo, signal.si_code) == (libc::SIGBUS, libc::BUS_ADRERR)
}

pub(super) fn is_fault_pending(thread: pid_t) -> bool {
    let first = libc::ptrace_peeksiginfo_args { off: 0, flags: 0, nr: SIGNALS_MAX as i32 };
    // SAFETY: zeroes are a valid record, and the kernel writes no more of them than it is asked for.
    unsafe {
        let mut signals: [libc::siginfo_t; SIGNALS_MAX] = mem::zeroed();
        libc::ptrace(libc::PTRACE_PEEKSIGINFO, thread, &raw const first, &raw mut signals);
        signals.iter().any(is_fault)
    }
}

pub(super) fn is_fault_delivered(thread: pid_t) -> bool {
    // SAFETY: zeroes are a valid record, and the kernel writes one.
    unsafe {
        let mut signal: libc::siginfo_t = mem::zeroed();
        libc::ptrace(libc::PTRACE_GETSIGINFO, thread, 0usize, &raw mut signal);
        is_fault(&signal)
    }
}

/// Gives the call the result by which the kernel itself asks for a restart. `EFAULT` comes of a buffer that is a mapping.
#[cfg(target_arch = "x86_64")]
pub(super) fn restart_failed_call(thread: pid_t) {
    use libc::*;
    const ERESTARTNOINTR: i64 = 513;
    const CODE_SEGMENT_OF_64_BITS: u64 = 0x33;
    /// These have done nothing if they fail.
    const CALLS: [c_long; 12] = [
        SYS_fsync,
        SYS_fdatasync,
        SYS_write,
        SYS_writev,
        SYS_pwrite64,
        SYS_pwritev,
        SYS_pwritev2,
        SYS_sendto,
        SYS_sendmsg,
        SYS_sendfile,
        SYS_splice,
        SYS_copy_file_range,
    ];
    /// So have these, if they read a regular file. A socket or a device may have thrown the bytes away.
    const READS: [c_long; 5] = [SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2];
    // SAFETY: zeroes are a valid record, and the kernel reads or writes one.
    unsafe {
        let mut registers: user_regs_struct = mem::zeroed();
        ptrace(PTRACE_GETREGS, thread, 0usize, &raw mut registers);
        let call = registers.orig_rax as c_long;
        if registers.cs == CODE_SEGMENT_OF_64_BITS
            && (CALLS.contains(&call)
                || READS.contains(&call) && is_regular_file(thread, registers.rdi as c_int))
            && [-EINTR, -EFAULT].map(i64::from).contains(&(registers.rax as i64))
        {
            registers.rax = -ERESTARTNOINTR as u64;
            ptrace(PTRACE_SETREGS, thread, 0usize, &raw const registers);
        }
    }
}

/// This asks no file system.
#[cfg(target_arch = "x86_64")]
fn is_regular_file(thread: pid_t, descriptor: c_int) -> bool {
    use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
    statx(CWD, format!("/proc/{thread}/fd/{descriptor}"), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)
        .is_ok_and(|it| FileType::from_raw_mode(it.stx_mode.into()).is_file())
}

/// Other processors have decided on a restart before a tracer sees the thread.
#[cfg(not(target_arch = "x86_64"))]
pub(super) fn restart_failed_call(_: pid_t) {}
