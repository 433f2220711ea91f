//! A node's data directory on a real file system, locked against a second node.

use std::fs::{self, DirBuilder, TryLockError};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use larkfs_host::disk::{Disk, DiskSpace, File};
use larkfs_net::Loan;
use rustix::fs::FallocateFlags;
use rustix::io::{Errno, ReadWriteFlags};

use crate::origin;

/// `IOV_MAX`.
const PIECES_PER_WRITE_MAX: usize = 1024;

pub struct DataDirectory {
    path: PathBuf,
    /// Holds the lock, which the kernel lets go when the process ends, however it ends.
    handle: fs::File,
}

#[derive(Debug, thiserror::Error)]
pub enum DirectoryError {
    #[error(
        "another larkfs node is using it; stop that node, or give this one a --data directory of its own"
    )]
    InUse,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DataDirectory {
    /// Makes the directory if need be, and writes nothing in it.
    pub fn open(path: &Path) -> Result<DataDirectory, DirectoryError> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let path = path.canonicalize()?;
        // If it is new, its own name must outlast a power cut too.
        if let Some(Ok(parent)) = path.parent().map(fs::File::open) {
            parent.sync_all()?;
        }
        let handle = fs::File::open(&path)?;
        match handle.try_lock() {
            Ok(()) => Ok(DataDirectory { path, handle }),
            Err(TryLockError::WouldBlock) => Err(DirectoryError::InUse),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Disk for DataDirectory {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        Ok(Arc::new(DataFile(options.open(self.path.join(name))?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            // Not the control socket, nor the lost+found of a disk of its own.
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn space(&self) -> io::Result<DiskSpace> {
        let space = rustix::fs::fstatvfs(&self.handle)?;
        Ok(DiskSpace {
            total_bytes: space.f_blocks * space.f_frsize,
            free_bytes: space.f_bavail * space.f_frsize,
        })
    }

    fn is_copy(&self, names: &[&str]) -> io::Result<bool> {
        origin::is_copy(&self.path, names)
    }

    fn claim(&self, names: &[&str]) -> io::Result<()> {
        origin::claim(&self.path, names)
    }
}

struct DataFile(fs::File);

impl File for DataFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn used_bytes(&self) -> io::Result<u64> {
        const STAT_BLOCK_BYTES: u64 = 512;
        Ok(std::os::unix::fs::MetadataExt::blocks(&self.0.metadata()?) * STAT_BLOCK_BYTES)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    /// A read that may not wait fails unless its page is there. tmpfs refuses such reads, but has all its pages in memory.
    fn is_in_memory(&self, offset: u64) -> bool {
        match rustix::io::preadv2(&self.0, &mut [IoSliceMut::new(&mut [0])], offset, ReadWriteFlags::NOWAIT) {
            Err(Errno::OPNOTSUPP) => {
                rustix::fs::fstatfs(&self.0).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC)
            }
            read => read == Ok(1),
        }
    }

    fn write_at(&self, mut offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let mut pieces: Vec<_> =
            pieces.iter().filter(|piece| !piece.is_empty()).map(|piece| IoSlice::new(piece)).collect();
        let mut rest = &mut pieces[..];
        while !rest.is_empty() {
            match rustix::io::pwritev(&self.0, &rest[..rest.len().min(PIECES_PER_WRITE_MAX)], offset) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(count) => {
                    offset += count as u64;
                    IoSlice::advance_slices(&mut rest, count);
                }
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        if len == 0 {
            return Ok(());
        }
        Ok(rustix::fs::fallocate(
            &self.0,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            len,
        )?)
    }

    /// A sync sleeps several times. The kernel wakes it by handing it one of a few places in the disk's queue,
    /// so while it then waits for a processor, the disk stands idle and every other sync waits too.
    fn sync(&self) -> io::Result<()> {
        let _hastened = Loan::to(rustix::thread::gettid());
        self.0.sync_data()
    }
}
