//! What Linux can be made to do with its caches, and what it will say about a caller.
//!
//! The mount has `default_permissions`, `AUTO_INVAL_DATA`, `ASYNC_READ`, `PARALLEL_DIROPS`, `POSIX_ACL` and
//! `CACHE_SYMLINKS`, and no writeback cache. So Linux sends a `GETATTR` before it walks through a directory or `read`s a
//! file whose attributes have timed out. An inode's attributes are thus a **gate** to its names and pages. Only mappings,
//! `sendfile` and `splice` go round it.

use std::ops::Range;

use futures::future::LocalBoxFuture;
use larkfs_fs::{Caller, Name};

use crate::ids::{ErrandId, Vnode};
use crate::types::Origin;

/// The end of a system call that another thread makes. The call begins at once, and goes on if this is dropped.
pub type Finished<T = ()> = LocalBoxFuture<'static, T>;

/// The attributes by which the kernel acts even when they have timed out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KernelCopy {
    pub size: u64,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

/// The system call that a thread is in, as far as any rule needs to know.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SystemCall {
    Rename,
    Chown,
    Other,
    /// The thread cannot be seen, or works for io_uring.
    Unknown,
}

/// The machine's `fs.protected_*` settings.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Protections {
    pub hard_links: bool,
    /// A sticky directory with any of these permission bits keeps `O_CREAT` from opening another user's file.
    pub directory_bits: u16,
}

/// No method calls back into [`Vfs`](crate::Vfs) before it returns.
pub trait Kernel {
    /// Shuts a gate, by `NOTIFY_INVAL_INODE` at offset -1. That ends the timeout of the attributes, and forgets the ACLs.
    /// The kernel will also not keep the attributes in the reply to a `GETATTR` or `LOOKUP` that it has already sent,
    /// though a `stat` still returns them. It waits for no request. False if the kernel lacks the vnode.
    fn expire(&self, vnode: Vnode) -> bool;

    /// `NOTIFY_INVAL_INODE` for the pages that overlap `bytes`. It expires the attributes, and then locks, unmaps and
    /// removes each page in turn. So it waits for unanswered fills, and for the write-back of dirty pages.
    fn drop_pages(&self, vnode: Vnode, bytes: Range<u64>) -> Finished;

    /// `statx` with `AT_STATX_FORCE_SYNC`, which sends a `GETATTR` and takes no lock on the inode. If the kernel keeps the
    /// reply, and that has a new size or mtime, the call goes on to drop the pages. Returns what the kernel has
    /// afterwards, or `None` if it lacks the vnode.
    fn refresh(&self, errand: ErrandId, vnode: Vnode) -> Finished<Option<KernelCopy>>;

    /// `openat` with `O_PATH | O_NOFOLLOW`. It passes the gate of `dir`. If the kernel has the name with no timeout, it
    /// sends a `LOOKUP` under no lock. If it lacks the name, or that reply differs or says that it is absent, it sends one
    /// under a shared lock on `dir`. After `ESTALE` it begins once more, and then ignores the name's timeout.
    fn walk(&self, errand: ErrandId, dir: Vnode, name: &Name) -> Finished;

    /// The groups and capabilities of the thread that made a request, from its `status` in `/proc`.
    fn caller(&self, origin: Origin) -> Caller;

    /// Whether that thread has `CAP_SYS_ADMIN` over the whole machine.
    fn is_administrator(&self, origin: Origin) -> bool;

    /// From the thread's `syscall` in `/proc`.
    fn system_call(&self, origin: Origin) -> Finished<SystemCall>;

    fn protections(&self) -> Protections;
}
