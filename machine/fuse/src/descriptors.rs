//! Telling whether a process has the very descriptor that a thread is locking through, or only others of the same file.

use std::cell::RefCell;

use larkfs_base::Ino;

use crate::caller::read;
use crate::holders::{Avoiding, live_thread, open_among};

const KCMP_FILE: libc::c_long = 0;

/// The descriptor of the `flock` or `fcntl` in which a thread is waiting.
pub(crate) fn descriptor_being_locked(thread: u32) -> Option<u32> {
    let call = read(thread, "syscall")?;
    let [number, descriptor, ..] = Vec::from_iter(call.split(' '))[..] else { return None };
    let is_lock = [libc::SYS_flock, libc::SYS_fcntl].contains(&number.parse().ok()?);
    u32::from_str_radix(descriptor.strip_prefix("0x")?, 16).ok().filter(|_| is_lock)
}

/// Whether `process` has the file open, and certainly not through `descriptor` of `thread`. This waits for an `exec` of
/// either, so the node's lock must not be held.
#[expect(unsafe_code)]
pub(crate) fn has_only_others(process: u32, ino: Ino, thread: u32, descriptor: u32) -> bool {
    let (its_thread, differences) = (live_thread(process), RefCell::new(Vec::new()));
    let compare = |_, name: &std::ffi::OsStr| {
        let its = name.to_str().and_then(|it| it.parse::<u32>().ok());
        let order = its.map(|its| {
            let [one, other, first, second] = [thread, its_thread, descriptor, its].map(libc::c_long::from);
            // SAFETY: the call takes only numbers, and touches no memory of ours.
            unsafe { libc::syscall(libc::SYS_kcmp, one, other, KCMP_FILE, first, second) }
        });
        differences.borrow_mut().push(order.is_some_and(|order| order > 0));
        true
    };
    let is_open = open_among(its_thread, &[ino].into(), usize::MAX, Avoiding::Epoll, compare)
        .is_some_and(|it| !it.is_empty());
    is_open && differences.take().into_iter().all(|differs| differs)
}
