//! The file system as calls. FUSE and the simulator both sit on this.
//!
//! Any call may be dropped at any `await`: a change is then made whole or not at all. Permissions
//! are the caller's to check.
#![allow(unused_variables)]

mod error;
mod kernel;
mod types;

use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Bytes, Ino, NodeId, Rope};
use larkfs_map::View;
pub use larkfs_meta::{
    Attr, Entry, Kind, Lock, LockFamily, LockOwner, Name, NewInode, Refusal, SetAttr, XattrMode, Xattrs,
};

pub use error::{Error, Result};
pub use kernel::{Forgetting, Kernel, NoKernel};
pub use types::{Access, Allocate, DirEntry, Handle, Lookup, Named, Place, Seek, Stat, Usage};

#[derive(Clone)]
pub struct Client;

impl Client {
    pub fn start<Log, Cache>(view: &View, log: &Log, cache: &Cache, kernel: Rc<dyn Kernel>) -> Client {
        Client
    }
    pub async fn lookup(&self, dir: Ino, name: &[u8]) -> Result<Lookup> {
        Err(Error::TooFewNodes)
    }
    /// `lookup`, if it needs no call and finds something: for `readdirplus`.
    pub fn lookup_cached(&self, dir: Ino, name: &[u8]) -> Option<Named> {
        None
    }
    pub async fn getattr(&self, ino: Ino) -> Result<Stat> {
        Err(Error::TooFewNodes)
    }
    pub async fn setattr(&self, ino: Ino, set: SetAttr) -> Result<Stat> {
        Err(Error::TooFewNodes)
    }
    /// `mknod`, `mkdir` and `symlink`.
    pub async fn make(&self, dir: Ino, name: &[u8], inode: NewInode) -> Result<Named> {
        Err(Error::TooFewNodes)
    }
    /// Makes a file and opens it for writing. Always exclusive, because opening a file that exists
    /// needs a permission check: after `Exists`, look the name up again.
    pub async fn create(&self, dir: Ino, name: &[u8], inode: NewInode) -> Result<(Named, Handle)> {
        Err(Error::TooFewNodes)
    }
    pub async fn readlink(&self, ino: Ino) -> Result<Bytes> {
        Err(Error::TooFewNodes)
    }
    pub async fn link(&self, target: Ino, dir: Ino, name: &[u8]) -> Result<Named> {
        Err(Error::TooFewNodes)
    }
    pub async fn unlink(&self, dir: Ino, name: &[u8]) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    pub async fn rmdir(&self, dir: Ino, name: &[u8]) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    pub async fn rename(
        &self,
        dir: Ino,
        name: &[u8],
        new_dir: Ino,
        new_name: &[u8],
        replace: bool,
    ) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    /// Fails with `Stale` if the file has lost its last name and is not open here: look it up again.
    pub async fn open(&self, ino: Ino, access: Access) -> Result<Handle> {
        Err(Error::TooFewNodes)
    }
    /// Short only at the end of the file.
    pub async fn read(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        Err(Error::TooFewNodes)
    }
    /// A read whose bytes the kernel keeps until [`Kernel::drop_pages`].
    pub async fn fill_pages(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        Err(Error::TooFewNodes)
    }
    /// Takes all of `data` or none. It is kept as it is, so it should own no more memory than it shows.
    pub async fn write(&self, handle: Handle, place: Place, data: Bytes) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    /// A write of the kernel's own dirty pages.
    pub async fn write_back(&self, handle: Handle, offset: u64, data: Bytes) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    pub async fn fallocate(&self, handle: Handle, range: Range<u64>, how: Allocate) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    pub async fn seek(&self, handle: Handle, offset: u64, to: Seek) -> Result<u64> {
        Err(Error::TooFewNodes)
    }
    pub async fn fsync(&self, handle: Handle) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    /// At each `close`: saves the handle's writes, and lets go of `owner`'s locks on the file.
    pub async fn flush(&self, handle: Handle, owner: Option<LockOwner>) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    /// Closes a file, and lets go of the `flock` taken through this handle.
    pub fn release(&self, handle: Handle) {}
    pub async fn opendir(&self, dir: Ino) -> Result<Handle> {
        Err(Error::TooFewNodes)
    }
    /// Up to `limit` entries, with `.` and `..` first. None means the end.
    pub async fn readdir(&self, handle: Handle, offset: u64, limit: usize) -> Result<Vec<DirEntry>> {
        Err(Error::TooFewNodes)
    }
    pub fn releasedir(&self, handle: Handle) {}
    pub async fn getxattr(&self, ino: Ino, name: &[u8]) -> Result<Bytes> {
        Err(Error::TooFewNodes)
    }
    pub async fn listxattr(&self, ino: Ino) -> Result<Vec<Bytes>> {
        Err(Error::TooFewNodes)
    }
    pub async fn setxattr(&self, ino: Ino, name: &[u8], value: &[u8], mode: XattrMode) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    pub async fn removexattr(&self, ino: Ino, name: &[u8]) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    /// Without `wait`, fails with `Locked` if another owner is in the way.
    pub async fn lock(&self, handle: Handle, lock: Lock, wait: bool) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    pub async fn unlock(&self, handle: Handle, owner: LockOwner, range: Range<u64>) -> Result<()> {
        Err(Error::TooFewNodes)
    }
    /// A lock that is in the way of this one, and the node that holds it.
    pub async fn test_lock(&self, handle: Handle, lock: Lock) -> Result<Option<(NodeId, Lock)>> {
        Err(Error::TooFewNodes)
    }
    pub fn statfs(&self) -> Usage {
        Usage { total_bytes: 0, free_bytes: 0 }
    }
    /// Saves every buffered write, before a clean stop.
    pub async fn flush_all(&self) -> Result<()> {
        Ok(())
    }
}
