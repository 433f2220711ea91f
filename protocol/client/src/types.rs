//! The arguments and results of calls.

use larkfs_base::{Bytes, Ino};
use larkfs_meta::{Attr, Entry, Revocation};

/// An open file or directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handle(pub u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stat {
    /// With this node's buffered writes counted in.
    pub attr: Attr,
}

/// What a name leads to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Named {
    pub stat: Stat,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lookup {
    Found(Named),
    Absent,
}

impl Lookup {
    pub fn ino(&self) -> Option<Ino> {
        if let Lookup::Found(named) = self { Some(named.stat.attr.ino) } else { None }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Reading too.
    Write,
    /// Writing, after emptying the file.
    Truncate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Place {
    At(u64),
    /// In one piece, wherever the file ends when the write is committed.
    End,
    /// At this offset, as far as the file reaches when the write is committed.
    Within(u64),
}

/// What `fallocate` does to a range. A log cannot set space aside, so nothing is reserved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Allocate {
    /// Makes it a hole.
    pub zero: bool,
    /// Makes the file long enough to hold it.
    pub grow: bool,
    pub revoke: Revocation,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Seek {
    Data,
    Hole,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DirEntry {
    pub name: Bytes,
    pub entry: Entry,
    /// The offset at which the listing goes on after this entry.
    pub next: u64,
}

/// Space for users' bytes, after parity and reserve.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Usage {
    pub total_bytes: u64,
    pub free_bytes: u64,
}
