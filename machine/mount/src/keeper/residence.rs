//! Keeping the keeper in memory.
//!
//! When a machine runs out of memory, Linux evicts programs' code, and the node stands still. The keeper must then sweep at once,
//! with code that it may never have run. The node runs the same file, so its code stays too.

use std::{fs, io, ptr, thread};

use rustix::mm::{MlockAllFlags, mlock, mlockall};
use rustix::thread::{CapabilitySet, capabilities};

/// Returns at once, since the code may have to be read from a disk.
pub(super) fn stay_resident() {
    // Under a limit, new threads would fail once it had been reached.
    if capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::IPC_LOCK)) {
        let _or_it_may_be_late = thread::Builder::new().name("residence".into()).spawn(lock_memory);
    }
}

#[expect(unsafe_code)]
fn lock_memory() -> io::Result<()> {
    // Most of the shared memory is never used.
    mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)?;
    for (start, end) in fs::read_to_string("/proc/self/maps")?.lines().filter_map(code_in) {
        // SAFETY: it is a mapping of this program or of a library, and those are never removed.
        unsafe { mlock(ptr::with_exposed_provenance_mut(start), end - start)? }
    }
    Ok(())
}

/// The addresses of a line of `maps`, if that is a readable and private mapping of a file.
fn code_in(line: &str) -> Option<(usize, usize)> {
    let [addresses, rights, _, _, _, name, ..] = Vec::from_iter(line.split_whitespace())[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    let number = |hex| usize::from_str_radix(hex, 16).ok();
    (rights.starts_with('r') && rights.ends_with('p') && name.starts_with('/'))
        .then_some((number(start)?, number(end)?))
}
