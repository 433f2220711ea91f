//! The files that are open for reading, kept in memory that outlives the node.
//!
//! `sendfile` at what the kernel takes for the end of a file asks nobody, so on a dead mount it would go on
//! reporting that end. The guard reads this when the node has gone. A message for each open would wake it for nothing.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::os::unix::fs::FileExt;

use larkfs_base::Ino;
use rustix::fs::{MemfdFlags, memfd_create};

const SLOT_BYTES: usize = size_of::<u64>();

/// An array of inode numbers, with zeroes for vacant slots.
pub(super) struct Register {
    file: File,
    slots: BTreeMap<Ino, usize>,
    vacant: Vec<usize>,
}

impl Register {
    pub fn new() -> io::Result<Register> {
        let file = memfd_create("open files", MemfdFlags::empty())?.into();
        Ok(Register { file, slots: BTreeMap::new(), vacant: Vec::new() })
    }

    /// A guard inherits it under the same number.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    pub fn add(&mut self, ino: Ino) -> io::Result<()> {
        if self.slots.contains_key(&ino) {
            return Ok(());
        }
        let slot = self.vacant.pop().unwrap_or(self.slots.len());
        self.slots.insert(ino, slot);
        self.write(slot, ino.0)
    }

    pub fn remove(&mut self, ino: Ino) {
        if let Some(slot) = self.slots.remove(&ino) {
            self.vacant.push(slot);
            let _a_stale_entry_is_harmless = self.write(slot, 0);
        }
    }

    fn write(&self, slot: usize, number: u64) -> io::Result<()> {
        self.file.write_all_at(&number.to_ne_bytes(), (slot * SLOT_BYTES) as u64)
    }
}

pub(super) fn read(descriptor: RawFd) -> Vec<Ino> {
    let bytes = fs::read(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let numbers = bytes.as_chunks::<SLOT_BYTES>().0.iter().map(|&slot| u64::from_ne_bytes(slot));
    numbers.filter(|&number| number != 0).map(Ino).collect()
}
