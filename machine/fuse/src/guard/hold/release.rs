//! Letting threads go so that their next call is not cut short.
//!
//! Linux wakes a stopped thread whose tracer ends as if for a signal. If it had stopped at the beginning of a call, that
//! call then does not wait: a long `write` is short, and `epoll_wait` gives `EINTR`. So such a thread is set back to just
//! before its call, and loses the mark of a signal on its way there.

#![expect(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use super::long_calls::has_call_filter;

/// For a thread that has stopped at the beginning of a call. It needs its tracer no longer, so the guard may die at any point.
#[cfg(target_arch = "x86_64")]
pub(super) fn step_back(thread: u32) {
    const CODE_SEGMENT_64_BIT: u64 = 0x33;
    const INSTRUCTION_BYTES: u64 = 2;
    const NO_CALL: u64 = u64::MAX;
    // SAFETY: the registers are plain numbers, and both requests take a pointer to all of them.
    unsafe {
        let mut registers: libc::user_regs_struct = std::mem::zeroed();
        libc::ptrace(libc::PTRACE_GETREGS, thread, 0usize, &mut registers);
        if registers.cs == CODE_SEGMENT_64_BIT && registers.orig_rax != NO_CALL && !has_call_filter(thread) {
            (registers.rax, registers.orig_rax) = (registers.orig_rax, NO_CALL);
            registers.rip = registers.rip.wrapping_sub(INSTRUCTION_BYTES);
            libc::ptrace(libc::PTRACE_SETREGS, thread, 0usize, &registers);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) fn step_back(_: u32) {}
