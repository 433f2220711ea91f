//! How the errands of a node without privilege reach a file, since they cannot open it by handle.
//!
//! The **side door** is a directory in the root, whose name is too long for any real one. It has each regular file under its
//! number. The kernel keeps it, so that no errand needs the lock of a directory that programs use.

use std::time::Duration;

use larkfs_fs::{Attr, Kind, Refusal};

use crate::error::Result;
use crate::ids::Vnode;
use crate::names::entry;
use crate::types::{EntryReply, Origin};
use crate::vfs::Vfs;

pub const SIDE_DOOR_NAME: &[u8] = &[b'#'; 256];
const TIMEOUT: Duration = Duration::from_secs(1 << 30);

pub(crate) fn attr_of_side_door(origin: Origin) -> Result<Attr> {
    origin.errand.ok_or(Refusal::Denied)?;
    Ok(Attr {
        mode: 0o100,
        uid: origin.uid,
        nlink: 2,
        ..Attr::blank(Vnode::SIDE_DOOR.ino(), Kind::Directory)
    })
}

impl Vfs {
    /// `None` if the lookup has nothing to do with the side door.
    pub(crate) fn find_by_side_door(
        &self,
        origin: Origin,
        dir: Vnode,
        name: &[u8],
    ) -> Result<Option<EntryReply>> {
        if origin.errand.is_some() && (dir, name) == (Vnode::ROOT, SIDE_DOOR_NAME) {
            return Ok(Some(EntryReply {
                timeout: TIMEOUT,
                ..entry(Vnode::SIDE_DOOR, attr_of_side_door(origin)?)
            }));
        } else if dir != Vnode::SIDE_DOOR {
            return Ok(None);
        }
        origin.errand.ok_or(Refusal::Denied)?;
        let vnode = str::from_utf8(name).ok().and_then(|it| it.parse().ok()).map(Vnode);
        // The notice makes the kernel throw these attributes away, unless it forgets the inode just now.
        let is_given =
            |&it: &Vnode| self.is_behind_side_door(it) && self.kernel.expire(it) && self.vnodes.count_up(it);
        let vnode = vnode.filter(is_given).ok_or(Refusal::NotFound)?;
        let attr = self.vnodes.with(vnode, |known| {
            let ((mode, uid, gid), mtime) =
                (known.rights.unwrap_or_default(), known.mtime.unwrap_or_default());
            Attr { size: *known.sizes.start(), mode, uid, gid, mtime, ..Attr::blank(vnode.ino(), Kind::File) }
        });
        Ok(Some(entry(vnode, attr)))
    }

    /// A directory can have no second name.
    fn is_behind_side_door(&self, vnode: Vnode) -> bool {
        self.pages.of(vnode).is_some() || self.vnodes.get(vnode, |known| known.kind) == Some(Some(Kind::File))
    }

    pub(crate) fn errands_reach(&self, vnode: Vnode) -> bool {
        self.kernel.abilities().opens_by_handle || self.is_behind_side_door(vnode)
    }
}
