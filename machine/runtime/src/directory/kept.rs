//! Noticing that somebody else has deleted, replaced or cut short one of the node's files.
//!
//! The kernel goes on writing and syncing a file that has no name, and all of it is lost when the process ends. So a sync
//! counts only if the file's name still leads to it afterwards.

use std::fs;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustix::fs::{AtFlags, Stat};
use rustix::io::Errno;

/// Why a node must stop using its data directory.
#[derive(Debug, thiserror::Error)]
pub enum Gone {
    #[error("it has been deleted or moved, or a disk has been mounted on it or unmounted")]
    Directory,
    #[error("somebody has deleted, replaced or truncated its file `{0}`")]
    File(String),
}

/// A file of the data directory. It stays open while it has its name, so no other file can get its inode number.
pub struct Kept {
    directory: Arc<fs::File>,
    pub file: fs::File,
    opened: Stat,
    expected: Mutex<Expected>,
}

pub struct Expected {
    /// `None` once the node itself has removed or replaced the file.
    pub name: Option<String>,
    /// As last seen. Only the node may make it less.
    size: u64,
}

impl Kept {
    pub fn new(directory: Arc<fs::File>, name: &str, file: fs::File) -> io::Result<Kept> {
        let opened = rustix::fs::fstat(&file)?;
        let expected = Expected { name: Some(name.into()), size: opened.st_size as u64 }.into();
        Ok(Kept { directory, file, opened, expected })
    }

    /// Hold this while changing the file's name, so that no check falls in between.
    pub fn expected(&self) -> MutexGuard<'_, Expected> {
        self.expected.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_size(&self, size: u64) -> io::Result<()> {
        let mut expected = self.expected();
        expected.size = expected.size.min(size);
        self.file.set_len(size)
    }

    /// Fails with [`Gone`] inside the error, or with the error of a disk that cannot tell.
    pub fn check(&self) -> io::Result<()> {
        let Expected { name: Some(name), size } = &mut *self.expected() else { return Ok(()) };
        let found = rustix::fs::statat(&self.directory, name.as_str(), AtFlags::empty());
        match same_as(&self.opened, found)? {
            Some(found) if found.st_size as u64 >= *size => *size = found.st_size as u64,
            _ => return Err(io::Error::other(Gone::File(name.clone()))),
        }
        Ok(())
    }
}

/// What a path was `found` to lead to, if that is what was `opened`.
pub fn same_as(opened: &Stat, found: Result<Stat, Errno>) -> io::Result<Option<Stat>> {
    match found {
        Ok(found) => Ok(((found.st_dev, found.st_ino) == (opened.st_dev, opened.st_ino)).then_some(found)),
        Err(Errno::NOENT | Errno::NOTDIR) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
