//! The flags of a write through AIO, which are in the control blocks that its `io_submit` was given.
//!
//! Nothing says which block a request comes from. So the flags are known only if all the writes among them agree.

use super::caller_memory::{read_memory, words};
use crate::system_call::{SystemCall, Vectors};

const BLOCKS_MAX: u64 = libc::UIO_MAXIOV as u64;
const POINTER_BYTES: u64 = 8;
/// The part of a `struct iocb` that has the flags, the command, the buffer and its length.
const BLOCK_BYTES: u64 = 40;
const WRITE_COMMAND: u16 = 1;
const WRITE_VECTORS_COMMAND: u16 = 8;

/// The ordinary call that does what the thread's submission is doing.
pub(super) fn read_submission(thread: u32, Vectors { address, count }: Vectors) -> Option<SystemCall> {
    let table = read_memory(thread, &[(address, (count <= BLOCKS_MAX).then(|| count * POINTER_BYTES)?)])?;
    let blocks = Vec::from_iter(words(&table).into_iter().map(|block| (block, BLOCK_BYTES)));
    let blocks = words(&read_memory(thread, &blocks)?);
    let mut writes =
        blocks.as_chunks().0.iter().filter_map(|&[_, key_and_flags, command, address, count]| {
            // The flags are the upper half of their word in either order of bytes.
            let (flags, [first, second, ..]) = ((key_and_flags >> 32) as i32, command.to_ne_bytes());
            match u16::from_ne_bytes([first, second]) {
                WRITE_COMMAND => Some(SystemCall::of_write(flags, None)),
                WRITE_VECTORS_COMMAND => Some(SystemCall::of_write(flags, Some(Vectors { address, count }))),
                _ => None,
            }
        });
    let first = writes.next()?;
    writes.try_fold(first, |one, other| match (one, other) {
        (SystemCall::Write(_), SystemCall::Write(_)) => Some(SystemCall::Write(None)),
        (SystemCall::Append(_), SystemCall::Append(_)) => Some(SystemCall::Append(None)),
        _ => (one == other).then_some(one),
    })
}
