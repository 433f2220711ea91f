//! Direct reads whose buffer is a mapping of this very mount.
//!
//! Linux pins such a buffer before it sends the request. A lapse drops those pages like any others, so the answer would go
//! into memory that is no longer part of the file.

use std::ops::Range;
use std::thread;
use std::time::Duration;

use rustix::fs::{major, minor};

use crate::linux::callers::read;

const FALLING_ASLEEP_TIME: Duration = Duration::from_micros(200);

/// For a thread that is waiting for this node. It may wait for that thread's process, and so is an errand.
pub(crate) fn reads_into_mount(thread: u32, device: u64) -> bool {
    let device = format!("{:02x}:{:02x}", major(device), minor(device));
    let is_shared_with = |buffer: &Range<u64>, mapping: &str| {
        let [addresses, rights, _, its_device] = mapping.split(' ').take(4).collect::<Vec<_>>()[..] else {
            return None;
        };
        let (start, end) = addresses.split_once('-')?;
        Some(
            rights.ends_with('s')
                && its_device == device
                && hex(start)? < buffer.end
                && buffer.start < hex(end)?,
        )
    };
    buffer_of(thread).is_some_and(|buffer| {
        read(thread, "maps")
            .is_some_and(|maps| maps.lines().any(|it| is_shared_with(&buffer, it) == Some(true)))
    })
}

/// `None` for a call that does not show it, as `readv` and io_uring do not.
fn buffer_of(thread: u32) -> Option<Range<u64>> {
    loop {
        let call = read(thread, "syscall")?;
        match Vec::from_iter(call.split_whitespace())[..] {
            ["running"] => thread::sleep(FALLING_ASLEEP_TIME),
            [number, _, start, len, ..]
                if matches!(number.parse(), Ok(libc::SYS_read | libc::SYS_pread64)) =>
            {
                return Some(hex(start)?..hex(start)?.saturating_add(hex(len)?));
            }
            _ => return None,
        }
    }
}

fn hex(word: &str) -> Option<u64> {
    u64::from_str_radix(word.trim_start_matches("0x"), 16).ok()
}
