//! One page of a file, mapped into memory.

#![allow(unsafe_code, reason = "there is no safe way to map a file that others write")]

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

use crate::Fault;

pub const PAGE_BYTES: u64 = 4096;
const LENGTH: usize = PAGE_BYTES as usize;

pub struct MappedPage {
    address: *mut c_void,
    copy: OwnedFd,
}

impl MappedPage {
    pub fn new(file: &File, offset: u64, protection: ProtFlags) -> Result<MappedPage, Fault> {
        let copy = memfd_create("page", MemfdFlags::CLOEXEC)?;
        // SAFETY: the kernel chooses the address, and no reference into the mapping is ever made.
        let address =
            unsafe { mmap(std::ptr::null_mut(), LENGTH, protection, MapFlags::SHARED, file, offset) }?;
        Ok(MappedPage { address, copy })
    }

    /// The page may be replaced in the middle of a copy, so two in a row must agree.
    pub fn read(&self) -> Result<Vec<u8>, Fault> {
        let mut last = self.copy()?;
        loop {
            let next = self.copy()?;
            if next == last {
                return Ok(next);
            }
            last = next;
        }
    }

    /// By way of the kernel too. A page that cannot be had would be `SIGBUS`.
    pub fn store(&self, at: usize, bytes: &[u8]) -> Result<(), Fault> {
        assert!(at + bytes.len() <= LENGTH);
        rustix::io::pwrite(&self.copy, bytes, 0)?;
        // SAFETY: the range is inside this mapping, and only the kernel writes it.
        let copied =
            unsafe { nix::libc::pread(self.copy.as_raw_fd(), self.address.byte_add(at), bytes.len(), 0) };
        if copied == bytes.len() as isize { Ok(()) } else { Err(Errno::FAULT.into()) }
    }

    pub fn sync(&self) -> Result<(), Fault> {
        // SAFETY: the range is this mapping's own.
        Ok(unsafe { msync(self.address, LENGTH, MsyncFlags::SYNC) }?)
    }

    /// The kernel does the copying, so that a dead node gives an error instead of `SIGBUS`.
    fn copy(&self) -> Result<Vec<u8>, Fault> {
        // SAFETY: the range is this mapping's own, and only the kernel reads it.
        let copied = unsafe { nix::libc::pwrite(self.copy.as_raw_fd(), self.address, LENGTH, 0) };
        if copied != LENGTH as isize {
            let errno = Errno::from_io_error(&io::Error::last_os_error()).filter(|_| copied < 0);
            return Err(errno.unwrap_or(Errno::FAULT).into());
        }
        let mut bytes = vec![0; LENGTH];
        rustix::io::pread(&self.copy, &mut bytes[..], 0)?;
        Ok(bytes)
    }
}

impl Drop for MappedPage {
    fn drop(&mut self) {
        // SAFETY: `new` made this mapping, and nothing else knows its address.
        let _ = unsafe { munmap(self.address, LENGTH) };
    }
}
