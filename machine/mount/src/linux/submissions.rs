//! The flags of the writes in an `io_submit`.
//!
//! Linux carries each out before it goes on to the next, so the control block of the present one is still its caller's.

use std::fs::File;
use std::os::unix::fs::FileExt;

use zerocopy::{FromBytes, IntoBytes};

use super::callers::{append_flag, read};

const WRITE_COMMANDS: [u16; 2] = [1, 8];
const BLOCKS_MAX: u64 = 4096;

/// The start of a `struct iocb`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key: u32,
    flags: i32,
    command: u16,
    priority: i16,
    descriptor: u32,
}

/// `None` if the thread is in another call. This may wait for its address space, and so for the node.
pub(super) fn append_flags(thread: u32) -> Option<Vec<Option<bool>>> {
    let call = read(thread, "syscall")?;
    let mut words = call.split_whitespace();
    (words.next()?.parse() == Ok(libc::SYS_io_submit)).then_some(())?;
    let mut arguments = words.skip(1).map(|it| u64::from_str_radix(it.get(2..)?, 16).ok());
    let (count, table) = (arguments.next()?.filter(|&it| it <= BLOCKS_MAX)?, arguments.next()??);
    // A worker of io_uring has no program counter, and shows whichever call its process was in when it was made.
    arguments.last()?.filter(|&counter| counter != 0)?;
    let (memory, mut flags) = (File::open(format!("/proc/{thread}/mem")).ok()?, Vec::new());
    for index in 0..count {
        let block: ControlBlock = fetch(&memory, fetch(&memory, table.checked_add(8 * index)?)?)?;
        flags.extend(WRITE_COMMANDS.contains(&block.command).then(|| append_flag(block.flags)));
    }
    Some(flags)
}

fn fetch<T: FromBytes + IntoBytes>(memory: &File, address: u64) -> Option<T> {
    let mut value = T::new_zeroed();
    memory.read_exact_at(value.as_mut_bytes(), address).ok().map(|()| value)
}
