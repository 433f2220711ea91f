//! Where a read through io_uring wants its bytes.
//!
//! A ring also has the entries of reads that have ended, and does not say which file a registered number stands for.
//! So a buffer is known only if the read's own entry must still be there, and no other could be taken for it.

use std::ops::Range;

use larkfs_base::Ino;

use super::calls::{Read, position, vectors};
use super::{Buffers, part_of};
use crate::caller;
use crate::mappings::{DeviceNumber, identify};
use crate::ring_entries::{Entry, of_file, ring_entries};
use crate::wire::abi::ReadIn;

const CANDIDATES_MAX: usize = 256;
/// For a read with no entry that shows its buffer, or with too many.
pub(super) const ALL_MEMORY: Range<u64> = 0..u64::MAX;
/// The flag of `io_uring_enter` by which its first argument is not a descriptor.
const HAS_REGISTERED_RING: u64 = 1 << 4;

/// From a thread's file `syscall`.
pub(super) fn is_working_for_ring(line: &str) -> bool {
    is_worker(line) || line.split(' ').next().is_some_and(|it| it.parse() == Ok(libc::SYS_io_uring_enter))
}

/// A worker has no program counter, and shows whichever call its process was in when the worker was made.
fn is_worker(line: &str) -> bool {
    line.ends_with(" 0x0\n")
}

pub(super) fn buffers_of(thread: u32, line: &str, file: (DeviceNumber, Ino), read: ReadIn) -> Buffers {
    let reads = Vec::from_iter(ring_entries(thread).into_iter().filter(|it| !it.is_write));
    let mut entries = of_file(thread, file, reads.iter().copied().filter(|it| it.may_cover(read.offset)));
    if let Some(ring) = ring_being_submitted(thread, line) {
        entries.retain(|it| it.ring == Some(ring));
        if let [entry] = entries[..]
            && let Some(list) = exact_buffers(thread, entry, read)
        {
            return Buffers::Certain(vec![list]);
        }
    }
    let shows_buffer = |entry: &Entry| {
        let asked = parts(thread, entry).zip(entry.offset).map(|(vectors, offset)| Read {
            descriptor: 0,
            offset,
            vectors,
        });
        asked.is_none_or(|asked| part_of(&asked, read).is_some_and(|it| !it.is_empty()))
    };
    if entries.len() > CANDIDATES_MAX || !entries.iter().any(shows_buffer) {
        return Buffers::Possible(vec![ALL_MEMORY]);
    }
    // The read's own entry may have been used again. The others then tell whether the program reads into mappings at all.
    let own = entries.iter().map(|it| parts(thread, it).unwrap_or(vec![(ALL_MEMORY.start, ALL_MEMORY.end)]));
    let others = reads.iter().take(CANDIDATES_MAX).filter_map(|it| parts(thread, it));
    Buffers::Possible(
        own.chain(others).flatten().map(|(start, len)| start..start.saturating_add(len)).collect(),
    )
}

/// The start and the length of each part of an entry's buffer.
fn parts(thread: u32, entry: &Entry) -> Option<Vec<(u64, u64)>> {
    vectors(thread, entry.address?, entry.count, entry.is_vectored)
}

/// The program cannot have touched an entry whose submission has not returned. A thread that is in `io_uring_enter` may
/// also be carrying on with a read from an earlier submission, which only its stack shows.
fn ring_being_submitted(thread: u32, line: &str) -> Option<Ino> {
    let argument = |at| u64::from_str_radix(line.split(' ').nth(at)?.strip_prefix("0x")?, 16).ok();
    let (descriptor, flags) = (argument(1)? as u32, argument(4)?);
    if is_worker(line)
        || flags & HAS_REGISTERED_RING != 0
        || !caller::read(thread, "stack")?.contains("io_submit_sqes")
    {
        return None;
    }
    identify(format!("/proc/{thread}/fd/{descriptor}").as_ref()).map(|(_, ring)| ring)
}

fn exact_buffers(thread: u32, entry: Entry, read: ReadIn) -> Option<Vec<Range<u64>>> {
    let Entry { descriptor, offset, .. } = entry;
    // Another thread may have moved the position since the read took it.
    let offset = offset.or_else(|| position(thread, descriptor?).filter(|&it| it == read.offset))?;
    part_of(&Read { descriptor: 0, offset, vectors: parts(thread, &entry)? }, read)
}
