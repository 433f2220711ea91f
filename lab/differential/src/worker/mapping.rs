//! A mapping of a file. The kernel does all copying to and from it, so that a page past the end of the file gives a
//! short count or `EFAULT`, which can be compared, instead of `SIGBUS`.

#![allow(unsafe_code, reason = "there is no safe way to map a file that others write")]

use std::ffi::c_void;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::libc;
use rustix::io::{Errno, Result};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

use super::transfer::errno;
use crate::step::Sharing;

/// A mapped range of a file, which is unmapped when this is dropped.
pub struct Mapping {
    address: *mut c_void,
    len: usize,
}

impl Mapping {
    pub fn new(file: BorrowedFd, offset: u64, len: usize, sharing: Sharing) -> Result<Mapping> {
        let (protection, flags) = match sharing {
            Sharing::Private => (ProtFlags::READ, MapFlags::PRIVATE),
            Sharing::SharedReadOnly => (ProtFlags::READ, MapFlags::SHARED),
            Sharing::SharedWritable => (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED),
        };
        // SAFETY: the kernel chooses the address, and no reference into the mapping is ever made.
        let address = unsafe { mmap(std::ptr::null_mut(), len, protection, flags, file, offset) }?;
        Ok(Mapping { address, len })
    }

    /// Copies from the mapping to the start of `target`.
    pub fn load(&self, offset: usize, len: usize, target: BorrowedFd) -> Result<usize> {
        let start = self.start_of(offset, len)?;
        // SAFETY: the range is inside the mapping, and only the kernel reads it.
        count(unsafe { libc::pwrite(target.as_raw_fd(), start, len, 0) })
    }

    /// Copies from the start of `source` to the mapping.
    pub fn store(&self, offset: usize, len: usize, source: BorrowedFd) -> Result<usize> {
        let start = self.start_of(offset, len)?;
        // SAFETY: the range is inside the mapping, and only the kernel writes it.
        count(unsafe { libc::pread(source.as_raw_fd(), start, len, 0) })
    }

    pub fn sync(&self) -> Result<()> {
        // SAFETY: the range is the mapping's own.
        unsafe { msync(self.address, self.len, MsyncFlags::SYNC) }
    }

    fn start_of(&self, offset: usize, len: usize) -> Result<*mut c_void> {
        let is_inside = offset.checked_add(len).is_some_and(|end| end <= self.len);
        is_inside.then(|| self.address.wrapping_byte_add(offset)).ok_or(Errno::RANGE)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: `new` made this mapping, and nothing else knows its address.
        let _ = unsafe { munmap(self.address, self.len) };
    }
}

fn count(returned: isize) -> Result<usize> {
    usize::try_from(returned).map_err(|_| errno(nix::errno::Errno::last()))
}
