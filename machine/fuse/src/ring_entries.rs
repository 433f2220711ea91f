//! The reads and writes that a process has lately asked of io_uring, according to the rings in its memory.
//!
//! A request names no entry, and a program may use an entry again as soon as it has been submitted. So the list has
//! calls that ended long ago, and may lack the one that is under way. It is evidence, and not the whole truth.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use larkfs_base::{Ino, MIB};

use crate::mappings::{DeviceNumber, identify, mappings};

/// Where a ring's descriptor has its entries.
const ENTRIES_OFFSET: u64 = 0x1000_0000;
const ENTRY_BYTES: usize = 64;
/// Of all the rings of one process.
const LOOK_BYTES_MAX: u64 = 8 * MIB as u64;
const RINGS_MAX: usize = 1024;
/// Two flags of an entry: the file is given by a number that only the ring knows, and the kernel picks the buffer.
const HAS_FIXED_FILE: u8 = 1 << 0;
const HAS_PICKED_BUFFER: u8 = 1 << 5;

/// A read or a write that a program has asked for, through io_uring or AIO.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Entry {
    pub is_write: bool,
    /// `address` and `count` are then those of a table of parts.
    pub is_vectored: bool,
    pub descriptor: Option<u32>,
    /// `None` stands for the descriptor's position.
    pub offset: Option<u64>,
    pub address: Option<u64>,
    pub count: u64,
    /// Those of `pwritev2`.
    pub flags: i32,
    /// `None` for AIO.
    pub ring: Option<Ino>,
}

impl Entry {
    /// Whether it may have asked for the byte at `offset`, unless it appends.
    pub fn may_cover(&self, offset: u64) -> bool {
        self.offset.is_none_or(|start| start <= offset && (self.is_vectored || offset - start < self.count))
    }
}

/// Leaves out the entries whose descriptor is seen to be of another file.
pub(crate) fn of_file(
    thread: u32,
    file: (DeviceNumber, Ino),
    entries: impl Iterator<Item = Entry>,
) -> Vec<Entry> {
    with_files(thread, entries).filter(|(_, its)| its.is_none_or(|it| it == file)).map(|it| it.0).collect()
}

/// Also leaves out those whose descriptor has been closed, or is known only to the ring.
pub(crate) fn seen_to_be_of_file(
    thread: u32,
    file: (DeviceNumber, Ino),
    entries: impl Iterator<Item = Entry>,
) -> Vec<Entry> {
    with_files(thread, entries).filter(|(_, its)| *its == Some(file)).map(|it| it.0).collect()
}

fn with_files(
    thread: u32,
    entries: impl Iterator<Item = Entry>,
) -> impl Iterator<Item = (Entry, Option<(DeviceNumber, Ino)>)> {
    let mut known = BTreeMap::new();
    let look = move |descriptor| identify(format!("/proc/{thread}/fd/{descriptor}").as_ref());
    entries.map(move |entry| {
        (entry, entry.descriptor.and_then(|it| *known.entry(it).or_insert_with(|| look(it))))
    })
}

/// This may wait while a thread of the process is in `mmap` or `munmap`.
pub(crate) fn ring_entries(thread: u32) -> Vec<Entry> {
    let Ok(memory) = File::open(format!("/proc/{thread}/mem")) else { return Vec::new() };
    let rings = mappings(thread).filter(|it| it.is_ring && it.offset == ENTRIES_OFFSET).take(RINGS_MAX);
    let (mut found, mut bytes_left) = (Vec::new(), LOOK_BYTES_MAX);
    for ring in rings {
        let len = (ring.addresses.end - ring.addresses.start).min(bytes_left);
        bytes_left -= len;
        let mut bytes = vec![0; len as usize];
        if memory.read_exact_at(&mut bytes, ring.addresses.start).is_err() {
            continue;
        }
        found.extend(bytes.as_chunks().0.iter().filter_map(|entry| parse(entry, ring.ino)));
    }
    found
}

/// Reads a `struct io_uring_sqe`.
fn parse(entry: &[u8; ENTRY_BYTES], ring: Ino) -> Option<Entry> {
    let half = |at: usize| u32::from_ne_bytes(entry.as_chunks().0[at / 4]);
    let word = |at: usize| u64::from_ne_bytes(entry.as_chunks().0[at / 8]);
    let [operation, options, ..] = *entry;
    // The second number of each pair is for buffers that have been registered.
    let (is_write, is_vectored) = match operation {
        22 | 4 => (false, false),
        23 | 5 => (true, false),
        1 | 60 => (false, true),
        2 | 61 => (true, true),
        _ => return None,
    };
    Some(Entry {
        is_write,
        is_vectored,
        descriptor: (options & HAS_FIXED_FILE == 0).then(|| half(4)),
        offset: Some(word(8)).filter(|&offset| offset != u64::MAX),
        address: (options & HAS_PICKED_BUFFER == 0).then(|| word(16)),
        count: half(24).into(),
        flags: half(28) as i32,
        ring: Some(ring),
    })
}
