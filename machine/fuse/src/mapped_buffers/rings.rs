//! Where a read through io_uring wants its bytes.

use larkfs_base::Ino;

use super::calls::{Read, position, vectors};
use super::{Buffers, part_of};
use crate::mappings::DeviceNumber;
use crate::ring_entries::{Entry, of_file, ring_entries};
use crate::wire::abi::ReadIn;

/// Each costs a look at the caller's mappings.
const CANDIDATES_MAX: usize = 256;

/// From a thread's file `syscall`. `None` unless the thread is working for io_uring.
pub(super) fn is_submitting(line: &str) -> Option<bool> {
    // A worker has no program counter, and shows whichever call its process was in when the worker was made.
    match line.ends_with(" 0x0\n") {
        true => Some(false),
        false => (line.split(' ').next()?.parse() == Ok(libc::SYS_io_uring_enter)).then_some(true),
    }
}

/// A thread that `is_submitting` reads for an entry of that submission. A worker may be reading for any entry.
pub(super) fn buffers_of(
    thread: u32,
    file: (DeviceNumber, Ino),
    read: ReadIn,
    is_submitting: bool,
) -> Buffers {
    let possible = ring_entries(thread).into_iter().filter(|it| !it.is_write && it.may_cover(read.offset));
    let mut entries = of_file(thread, file, possible);
    let is_submitting = is_submitting && entries.iter().any(|it| it.is_being_submitted);
    entries.retain(|it| it.is_being_submitted || !is_submitting);
    let (mut lists, mut are_exact) = (Vec::new(), entries.len() <= CANDIDATES_MAX);
    for entry in entries.iter().take(CANDIDATES_MAX) {
        let Entry { is_vectored, descriptor, offset, address, count, .. } = *entry;
        let start = offset.or_else(|| position(thread, descriptor?));
        let vectors = address.and_then(|address| vectors(thread, address, count, is_vectored));
        let is_known = start.is_some() && vectors.is_some();
        let asked = Read {
            descriptor: 0,
            offset: start.unwrap_or(read.offset),
            vectors: vectors.unwrap_or_default(),
        };
        let list = part_of(&asked, read).unwrap_or_default();
        if list.is_empty() && is_known {
            continue;
        }
        // A table of parts need not outlast its submission, and each read by position moves the next one's start.
        are_exact &= is_known && (is_submitting || !is_vectored) && (offset.is_some() || entries.len() == 1);
        if !lists.contains(&list) {
            lists.push(list);
        }
    }
    Buffers { are_certain: are_exact && (is_submitting || lists.len() == 1), lists }
}
