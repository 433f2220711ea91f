//! Inodes and directory entries.

use std::collections::BTreeMap;

use larkfs_base::codec::Since;
use larkfs_base::{Bytes, Epoch, Ino, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Extent;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    /// Its target is its contents: one inline extent.
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attr {
    pub ino: Ino,
    pub kind: Kind,
    /// Permission, setuid, setgid and sticky bits.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// Zero for an orphan.
    pub nlink: u32,
    pub rdev: u32,
    pub size: u64,
    /// The size without holes. Just after a change that covers very many extents, it still counts some of those.
    pub stored_bytes: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    /// A directory's parent. Zero for other kinds.
    pub parent: Ino,
    /// Rises with every change that a user could see. The cleaner's moves leave it alone.
    pub version: u64,
    /// Rises whenever the mode, the owner, the group or an ACL is set.
    pub rights_version: u64,
    /// Rises whenever the inode gains a name, loses one, or is moved.
    pub names_version: u64,
    /// How often a file has been truncated to nothing. It wraps around.
    pub emptyings: u32,
    pub stamps: Stamps,
    /// When a file's bytes or size last changed. Two snapshots in which this is the same have the same contents.
    #[serde(with = "Since::<6>")]
    pub written_in: Epoch,
    #[serde(with = "Since::<6>")]
    pub scratch: Scratch,
    #[serde(with = "Since::<8>")]
    pub generation: Generation,
    /// Of the directory in which it was made, or to which it was last moved.
    #[serde(with = "Since::<8>")]
    pub dir_generation: Generation,
}

/// Tells two inodes of one number apart. Only two histories of a shard can have such, and an operator may mix their shards.
/// The default is not known, as for an inode from before level 8. See journal/inode-numbers.md.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(u32);

impl Generation {
    /// Of the inodes that a manager numbers in this term. No two futures of a shard share a term.
    pub fn of_term(term: u64) -> Generation {
        Generation((term as u32).max(1))
    }

    /// Whether a record that has this generation beside an inode's number can mean the inode that has the `actual` one.
    pub fn admits(self, actual: Generation) -> bool {
        self == actual || self == Generation::default()
    }
}

/// Nothing below a scratch directory has any history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scratch {
    #[default]
    Outside,
    /// The directory that was marked. Snapshots show it as empty.
    Top,
    Inside,
}

impl Attr {
    /// An empty inode with one name, that only root may use.
    pub fn blank(ino: Ino, kind: Kind) -> Attr {
        let never = Timestamp::default();
        Attr {
            ino,
            kind,
            mode: 0,
            uid: 0,
            gid: 0,
            nlink: 1,
            rdev: 0,
            size: 0,
            stored_bytes: 0,
            atime: never,
            mtime: never,
            ctime: never,
            parent: Ino::default(),
            version: 0,
            rights_version: 0,
            names_version: 0,
            emptyings: 0,
            stamps: Default::default(),
            written_in: Epoch::default(),
            scratch: Scratch::Outside,
            generation: Generation::default(),
            dir_generation: Generation::default(),
        }
    }

    /// What each of its names holds.
    pub fn entry(&self) -> Entry {
        Entry { ino: self.ino, kind: self.kind, generation: self.generation }
    }

    /// What all that is in this directory has.
    pub fn scratch_below(&self) -> Scratch {
        if self.scratch == Scratch::Outside { Scratch::Outside } else { Scratch::Inside }
    }
}

/// When an inode was last changed, by the latest version of the cluster's map that the changer knew. Unlike times, these
/// can be compared between machines, so they tell the holder of a lost lock what the next holder cannot have touched.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    /// Of any change.
    pub attributes: u64,
    /// Of a file's bytes or size, or of a directory's entries.
    pub contents: u64,
    /// Of the names that lead to it.
    pub names: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub ino: Ino,
    pub kind: Kind,
    #[serde(with = "Since::<8>")]
    pub generation: Generation,
}

impl Entry {
    /// For whichever inode has that number. A directory stores only an [`Attr::entry`].
    pub fn new(ino: Ino, kind: Kind) -> Entry {
        Entry { ino, kind, generation: Generation::default() }
    }

    /// A name that does not lead to the inode of its number is as dangling as if there were none.
    pub fn leads_to(self, attr: &Attr) -> bool {
        self.ino == attr.ino && self.generation.admits(attr.generation)
    }
}

/// Extended attributes by name, POSIX ACLs included.
pub type Xattrs = BTreeMap<Bytes, Bytes>;

/// An inode at one instant, with a window on its extent map.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct InodeView {
    pub attr: Attr,
    pub xattrs: Xattrs,
    /// All extents that overlap `mapped`, in order. The rest of `mapped` is holes.
    pub extents: Vec<Extent>,
    /// Ends at `u64::MAX` if no extent follows. Windows of one `attr.version` can be combined,
    /// though the cleaner may have cut their extents differently.
    pub mapped: std::ops::Range<u64>,
    /// This view has not put the file on the node's open list.
    pub must_ask_to_open: bool,
    /// See [`Writers::has_unheard_mapper`](crate::Writers::has_unheard_mapper). It may have ceased to be true.
    #[serde(with = "Since::<7>")]
    pub has_unheard_mapper: bool,
}
