//! The system calls that move a file's bytes. `read` and `write` must do all that they are asked in one call. The
//! others may stop early, so they are repeated until they are done or return 0.

use std::io::{self, IoSlice, IoSliceMut, PipeReader, PipeWriter};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use nix::fcntl::{SpliceFFlags, splice};
use rustix::fs::{self, MemfdFlags, SeekFrom};
use rustix::io::{Errno, Result, pread, preadv, pwrite, pwritev, read, readv, write, writev};

use crate::step::Transfer;

/// Fits in any pipe, however it is aligned.
const SPLICE_BYTES_MAX: usize = 32 << 10;
/// How much of a file a sparse read covers. Files can be exabytes long.
const SPARSE_BYTES_MAX: u64 = 32 << 20;

/// A file in memory and a pipe, to be the other end of `sendfile`, `splice` and copies from mappings.
pub struct Scratch {
    file: OwnedFd,
    pipe: (PipeReader, PipeWriter),
}

impl Scratch {
    pub fn new() -> io::Result<Scratch> {
        Ok(Scratch { file: fs::memfd_create("scratch", MemfdFlags::CLOEXEC)?, pipe: io::pipe()? })
    }

    /// Returns what `fill` puts at the start of the scratch file.
    pub fn collect(&self, fill: impl FnOnce(BorrowedFd) -> Result<usize>) -> Result<Vec<u8>> {
        fs::seek(&self.file, SeekFrom::Start(0))?;
        let mut data = vec![0; fill(self.file.as_fd())?];
        pread(&self.file, &mut data[..], 0)?;
        Ok(data)
    }

    /// Returns a file that starts with `data`.
    pub fn holding(&self, data: &[u8]) -> Result<BorrowedFd<'_>> {
        // A file that is being written may still refer to the old pages.
        fs::ftruncate(&self.file, 0)?;
        pwrite(&self.file, data, 0)?;
        Ok(self.file.as_fd())
    }

    pub fn read(
        &self,
        file: BorrowedFd,
        mut offset: Option<u64>,
        len: usize,
        via: Transfer,
    ) -> Result<Vec<u8>> {
        let mut data = vec![0; len];
        let count = match via {
            Transfer::Plain => match offset {
                Some(offset) => pread(file, &mut data[..], offset)?,
                None => read(file, &mut data[..])?,
            },
            Transfer::Vectored => {
                let (head, tail) = data.split_at_mut(len / 3);
                let mut parts = [IoSliceMut::new(head), IoSliceMut::new(tail)];
                match offset {
                    Some(offset) => preadv(file, &mut parts, offset)?,
                    None => readv(file, &mut parts)?,
                }
            }
            Transfer::Sendfile => {
                return self.collect(|target| {
                    repeat(len, |done| fs::sendfile(target, file, offset.as_mut(), len - done))
                });
            }
            Transfer::Splice => {
                let mut offset = offset.map(u64::cast_signed);
                repeat(len, |done| {
                    let wanted = (len - done).min(SPLICE_BYTES_MAX);
                    let moved =
                        splice(file, offset.as_mut(), &self.pipe.1, None, wanted, SpliceFFlags::empty());
                    read(&self.pipe.0, &mut data[done..][..moved.map_err(errno)?])
                })?
            }
        };
        data.truncate(count);
        Ok(data)
    }

    pub fn write(&self, file: BorrowedFd, offset: Option<u64>, data: &[u8], via: Transfer) -> Result<usize> {
        let (head, tail) = data.split_at(data.len() / 3);
        let parts = [IoSlice::new(head), IoSlice::new(tail)];
        match (via, offset) {
            (Transfer::Plain, Some(offset)) => pwrite(file, data, offset),
            (Transfer::Plain, None) => write(file, data),
            (Transfer::Vectored, Some(offset)) => pwritev(file, &parts, offset),
            (Transfer::Vectored, None) => writev(file, &parts),
            (Transfer::Sendfile, None) => copy(self.holding(data)?, 0, file, None, data.len()),
            // `sendfile` takes no offset for its target.
            (Transfer::Splice, _) | (Transfer::Sendfile, Some(_)) => {
                let mut offset = offset.map(u64::cast_signed);
                repeat(data.len(), |done| {
                    let queued = write(&self.pipe.1, &data[done..data.len().min(done + SPLICE_BYTES_MAX)])?;
                    let moved =
                        splice(&self.pipe.0, None, file, offset.as_mut(), queued, SpliceFFlags::empty());
                    read(&self.pipe.0, &mut vec![0; queued - moved.unwrap_or(0)][..])?;
                    moved.map_err(errno)
                })
            }
        }
    }
}

pub fn copy(
    from: BorrowedFd,
    mut from_offset: u64,
    to: BorrowedFd,
    mut to_offset: Option<u64>,
    len: usize,
) -> Result<usize> {
    repeat(len, |done| match &mut to_offset {
        Some(to_offset) => fs::copy_file_range(from, Some(&mut from_offset), to, Some(to_offset), len - done),
        None => fs::sendfile(to, from, Some(&mut from_offset), len - done),
    })
}

/// File systems may report different holes, but the bytes that result must be the same. Rewinds the file.
pub fn read_sparse(file: BorrowedFd) -> Result<Vec<u8>> {
    let size = fs::seek(file, SeekFrom::End(0))?.min(SPARSE_BYTES_MAX);
    let (mut data, mut position) = (vec![0; size as usize], 0);
    let mut read_next_extent = || {
        let start = fs::seek(file, SeekFrom::Data(position))?.min(size);
        position = fs::seek(file, SeekFrom::Hole(start))?.clamp(start, size);
        pread(file, &mut data[start as usize..position as usize], start)
    };
    let ended = loop {
        match read_next_extent() {
            Ok(0) | Err(Errno::NXIO) => break Ok(()),
            Ok(_) => {}
            Err(errno) => break Err(errno),
        }
    };
    fs::seek(file, SeekFrom::Start(0))?;
    ended.map(|()| data)
}

/// Calls `part` with the count so far, at least once, until `len` bytes have moved or a call moves none.
fn repeat(len: usize, mut part: impl FnMut(usize) -> Result<usize>) -> Result<usize> {
    let mut done = 0;
    loop {
        let moved = part(done)?;
        done += moved;
        if moved == 0 || done >= len {
            return Ok(done);
        }
    }
}

pub fn errno(error: nix::errno::Errno) -> Errno {
    Errno::from_raw_os_error(error as i32)
}
