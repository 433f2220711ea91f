//! A write that happens before a deadline, or not at all.
//!
//! Looking at the clock and then writing is not enough: the process can be stopped in between, for
//! longer than its lease. So the thread first sets a timer that signals it at the deadline. A signal
//! is handled before a woken thread runs another instruction, and the handler spoils the reply's
//! header, which the kernel then refuses while keeping the request open.
#![expect(unsafe_code)]

use std::io::IoSlice;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{iter, mem, ptr};

use larkfs_base::Instant;
use rustix::io::{Errno, Result};

use super::abi::OutHeader;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

thread_local! {
    /// An `OutHeader`, whose first word is the length. It needs no initialising, so a handler may use it.
    static HEADER: [AtomicU32; 4] = const { [const { AtomicU32::new(0) }; 4] };
    static TIMER: Option<Timer> = Timer::for_this_thread();
}

extern "C" fn spoil_header(_signal: libc::c_int) {
    HEADER.with(|header| header[0].store(0, Ordering::SeqCst));
}

/// Fails with `TIMEDOUT`, having written nothing, unless it can be sure of the deadline.
pub(super) fn write_by(
    deadline: Instant,
    device: BorrowedFd,
    header: OutHeader,
    rest: &[IoSlice],
) -> Result<()> {
    TIMER.with(|timer| {
        let timer = timer.as_ref().ok_or(Errno::TIMEDOUT)?;
        HEADER.with(|words| {
            let values: [u32; 4] = zerocopy::transmute!(header);
            words.iter().zip(values).for_each(|(word, value)| word.store(value, Ordering::SeqCst));
            let parts: Vec<_> = iter::once((words.as_ptr().cast(), size_of_val(words)))
                .chain(rest.iter().map(|part| (part.as_ptr(), part.len())))
                .map(|(base, iov_len)| libc::iovec { iov_base: base.cast_mut().cast(), iov_len })
                .collect();
            timer.set(deadline.0);
            let result = if larkfs_runtime::now() >= deadline {
                Err(Errno::TIMEDOUT)
            // SAFETY: each part points to memory that is borrowed for this whole call.
            } else if unsafe { libc::writev(device.as_raw_fd(), parts.as_ptr(), parts.len() as _) } >= 0 {
                Ok(())
            } else if words[0].load(Ordering::SeqCst) == 0 {
                Err(Errno::TIMEDOUT)
            } else {
                Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO))
            };
            timer.set(0);
            result
        })
    })
}

/// On the clock of leases, and aimed at one thread.
struct Timer(libc::timer_t);

impl Timer {
    fn for_this_thread() -> Option<Timer> {
        static HANDLER: Once = Once::new();
        // SAFETY: the handler only stores to an atomic. Zeroes are valid in both structs, and every
        // pointer is to a local that outlives its call.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = mem::zeroed();
                action.sa_sigaction = spoil_header as *const () as usize;
                action.sa_flags = libc::SA_RESTART;
                libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut());
            });
            let mut signals: libc::sigset_t = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGRTMIN());
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());

            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_THREAD_ID;
            event.sigev_signo = libc::SIGRTMIN();
            event.sigev_notify_thread_id = libc::gettid();
            let mut timer = ptr::null_mut();
            (libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer) == 0).then(|| Timer(timer))
        }
    }

    /// Zero switches it off.
    fn set(&self, nanos: u64) {
        let at = |nanos| libc::timespec {
            tv_sec: (nanos / NANOS_PER_SECOND) as _,
            tv_nsec: (nanos % NANOS_PER_SECOND) as _,
        };
        let once = libc::itimerspec { it_interval: at(0), it_value: at(nanos) };
        // SAFETY: the timer exists until `self` is dropped.
        unsafe { libc::timer_settime(self.0, libc::TIMER_ABSTIME, &once, ptr::null_mut()) };
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: nothing uses the timer after this.
        unsafe { libc::timer_delete(self.0) };
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read};
    use std::os::fd::AsFd;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_thread_that_is_held_up_past_the_deadline_finds_its_header_spoilt() {
        HEADER.with(|header| header[0].store(16, Ordering::SeqCst));
        TIMER.with(|timer| timer.as_ref().unwrap().set(larkfs_runtime::now().0 + 1_000_000));
        while HEADER.with(|header| header[0].load(Ordering::SeqCst)) != 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn only_a_reply_that_is_in_time_is_written() {
        let (mut reader, writer) = io::pipe().unwrap();
        let write = |deadline, byte| {
            let header = OutHeader { len: 17, error: 0, unique: 2 };
            write_by(deadline, writer.as_fd(), header, &[IoSlice::new(&[byte])])
        };
        assert_eq!(write(larkfs_runtime::now(), 1), Err(Errno::TIMEDOUT));
        assert_eq!(write(larkfs_runtime::now() + Duration::from_secs(3600), 2), Ok(()));
        let mut written = [0; 64];
        assert_eq!((reader.read(&mut written).unwrap(), written[0], written[16]), (17, 17, 2));
    }
}
