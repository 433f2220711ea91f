//! The arguments and replies of requests.

use std::time::Duration;

use larkfs_base::{Bytes, Timestamp};
use larkfs_fs::{Access, Attr, Kind};
use serde::{Deserialize, Serialize};

use crate::ids::{ErrandId, Fh, Vnode};

/// Who has made a request.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Origin {
    pub uid: u32,
    pub gid: u32,
    /// Zero for the kernel itself, and for a thread outside the node's process namespace.
    pub thread: u32,
    /// The errand that this thread is running, if it is one of the node's.
    pub errand: Option<ErrandId>,
}

/// A timeout begins when the calling thread takes the reply in, which may be at any later time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AttrReply {
    pub attr: Attr,
    pub timeout: Duration,
}

/// Counts as one lookup of the vnode, until it is [forgotten](crate::Vfs::forget). Its generation is always zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EntryReply {
    pub vnode: Vnode,
    pub attr: AttrReply,
    /// Of the name.
    pub timeout: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    Found(EntryReply),
    Absent { timeout: Duration },
}

/// What `mknod`, `mkdir`, `symlink` or `open` is to make.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NewNode {
    pub kind: Kind,
    pub mode: u16,
    pub umask: u16,
    pub rdev: u32,
    /// Of a symbolic link.
    pub target: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
    /// `RENAME_WHITEOUT`, alone or with `RENAME_NOREPLACE`.
    Whiteout {
        replaces: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Time {
    Now,
    At(Timestamp),
}

/// The fields of a `SETATTR`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AttrChange {
    /// Permission, setuid, setgid and sticky bits.
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<Time>,
    pub mtime: Option<Time>,
    pub fh: Option<Fh>,
    /// `FATTR_KILL_SUIDGID`.
    pub clears_set_ids: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessMode {
    #[default]
    ReadOnly,
    WriteOnly,
    ReadWrite,
}

impl From<AccessMode> for Access {
    fn from(mode: AccessMode) -> Access {
        match mode {
            AccessMode::ReadOnly => Access::Read,
            AccessMode::WriteOnly => Access::Write,
            AccessMode::ReadWrite => Access::ReadWrite,
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFlags {
    pub access: AccessMode,
    pub append: bool,
    /// Only `CREATE` has this, unless the connection has `ATOMIC_O_TRUNC`.
    pub truncate: bool,
    pub exclusive: bool,
    /// `O_DSYNC`, which `O_SYNC` includes.
    pub sync: bool,
    pub no_atime: bool,
    /// The file is being opened by `execve`.
    pub exec: bool,
    /// `O_DIRECT`. A successor is not told, and allows for either kind of handle.
    #[serde(skip)]
    pub uncached: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpenReply {
    pub fh: Fh,
    /// `FOPEN_DIRECT_IO`.
    pub direct_io: bool,
    /// `FOPEN_KEEP_CACHE`. For a directory, also `FOPEN_CACHE_DIR`.
    pub keep_cache: bool,
    /// `FOPEN_NOFLUSH`, which kernels before 5.16 ignore.
    pub no_flush: bool,
}

/// All that a restarted node needs in order to serve a handle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHandle {
    pub fh: Fh,
    pub vnode: Vnode,
    pub is_directory: bool,
    pub flags: OpenFlags,
    /// Who opened it.
    pub uid: u32,
}

/// Where the bytes of a `READ` go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadInto {
    /// A **fill**. Its pages stay locked until it is answered, and are padded with zeroes if the answer is short.
    Pages,
    /// Direct I/O, which `FUSE_READ_LOCKOWNER` marks.
    Buffer,
    /// The same, where the program has asked for it with `O_DIRECT`, and is promised one version.
    BufferAtOnce,
}
