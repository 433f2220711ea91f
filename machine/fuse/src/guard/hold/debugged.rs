//! Holding a program that is being debugged, and so cannot have another tracer.
//!
//! Its debugger is stopped instead, and each of its threads is sent a signal that does nothing. A traced thread
//! reports every signal to its debugger, and waits for the answer.

use libc::c_int;

use super::guards::is_guard;
use crate::caller::{process_of, read, siblings, signals};

/// The C library keeps this one for itself, lets no thread block it, and ignores it if another process has sent it.
const LIBRARY_SIGNAL: c_int = 33;

/// The process to which a tracing thread belongs, unless that is a guard. Two guards must not stop each other.
pub(super) fn debugger(tracer: u32) -> Option<u32> {
    process_of(tracer).filter(|&it| tracer != 0 && !is_guard(it))
}

/// Makes the threads of `process` wait for their debugger.
#[expect(unsafe_code)]
pub(super) fn trap(process: u32) {
    for thread in siblings(process) {
        let Some(status) = read(thread, "status").filter(|it| !it.contains("\nState:\tt")) else { continue };
        let has = |label, signal: c_int| signals(&status, label) & 1 << (signal - 1) != 0;
        let harmless = [libc::SIGURG, libc::SIGWINCH].into_iter();
        let mut harmless = harmless.chain(has("SigCgt:", LIBRARY_SIGNAL).then_some(LIBRARY_SIGNAL));
        if let Some(signal) = harmless.find(|&it| !has("SigBlk:", it)).filter(|&it| !has("SigPnd:", it)) {
            // SAFETY: it takes no pointer.
            unsafe { libc::syscall(libc::SYS_tgkill, process, thread, signal) };
        }
    }
}
