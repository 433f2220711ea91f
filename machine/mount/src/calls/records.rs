//! Translating the values that several kinds of request share.

use larkfs_base::MIB;
use larkfs_vfs::{Attr, AttrReply, EntryReply, Kind, NewNode, OpenReply};
use rustix::io::Errno;

use crate::wire::abi::{self, AttrOut, EntryOut, OpenOut};

/// Programs size their buffers by this, and each write costs a round trip to the node.
const PREFERRED_IO_BYTES: usize = MIB / 8;

const KINDS: [(Kind, u32); 7] = [
    (Kind::File, libc::S_IFREG),
    (Kind::Directory, libc::S_IFDIR),
    (Kind::Symlink, libc::S_IFLNK),
    (Kind::Fifo, libc::S_IFIFO),
    (Kind::Socket, libc::S_IFSOCK),
    (Kind::CharDevice, libc::S_IFCHR),
    (Kind::BlockDevice, libc::S_IFBLK),
];

pub(super) fn kind_bits(kind: Kind) -> u32 {
    KINDS.iter().find(|(known, _)| *known == kind).map_or(0, |(_, bits)| *bits)
}

pub(super) fn permissions_of(mode: u32) -> u16 {
    (mode & !libc::S_IFMT) as u16
}

pub(super) fn new_node(mode: u32, umask: u32) -> Result<NewNode, Errno> {
    let &(kind, _) = KINDS.iter().find(|(_, bits)| *bits == mode & libc::S_IFMT).ok_or(Errno::INVAL)?;
    Ok(NewNode { kind, mode: permissions_of(mode), umask: umask as u16, rdev: 0, target: Default::default() })
}

impl From<Attr> for abi::Attr {
    fn from(attr: Attr) -> abi::Attr {
        abi::Attr {
            ino: attr.ino.number(),
            size: attr.size,
            blocks: attr.stored_bytes.div_ceil(512),
            atime: attr.atime.seconds,
            mtime: attr.mtime.seconds,
            ctime: attr.ctime.seconds,
            atimensec: attr.atime.nanos,
            mtimensec: attr.mtime.nanos,
            ctimensec: attr.ctime.nanos,
            mode: kind_bits(attr.kind) | u32::from(attr.mode),
            nlink: attr.nlink,
            uid: attr.uid,
            gid: attr.gid,
            rdev: attr.rdev,
            blksize: PREFERRED_IO_BYTES as u32,
            flags: 0,
        }
    }
}

impl From<AttrReply> for AttrOut {
    fn from(AttrReply { attr, timeout }: AttrReply) -> AttrOut {
        AttrOut {
            attr_valid: timeout.as_secs(),
            attr_valid_nsec: timeout.subsec_nanos(),
            dummy: 0,
            attr: attr.into(),
        }
    }
}

impl From<EntryReply> for EntryOut {
    fn from(EntryReply { vnode, attr, timeout }: EntryReply) -> EntryOut {
        let AttrOut { attr_valid, attr_valid_nsec, attr, .. } = attr.into();
        let (entry_valid, entry_valid_nsec) = (timeout.as_secs(), timeout.subsec_nanos());
        EntryOut {
            nodeid: vnode.0,
            generation: 0,
            entry_valid,
            attr_valid,
            entry_valid_nsec,
            attr_valid_nsec,
            attr,
        }
    }
}

impl From<OpenReply> for OpenOut {
    fn from(OpenReply { fh, direct_io, keep_cache, no_flush }: OpenReply) -> OpenOut {
        let flag = |is_set, bits| if is_set { bits } else { 0 };
        let open_flags = flag(direct_io, abi::FOPEN_DIRECT_IO)
            | flag(keep_cache, abi::FOPEN_KEEP_CACHE | abi::FOPEN_CACHE_DIR)
            | flag(no_flush, abi::FOPEN_NOFLUSH);
        OpenOut { fh: fh.0, open_flags, padding: 0 }
    }
}
