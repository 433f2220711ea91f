//! Requests that find, make, move and remove names.

use std::time::Duration;

use larkfs_base::Bytes;
use larkfs_fs::{Attr, Caller, NewInode};

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::types::{AttrReply, EntryReply, Lookup, NewNode, Origin, RenameMode};
use crate::vfs::Vfs;

impl Vfs {
    pub async fn lookup(&self, _: Origin, dir: Vnode, name: &[u8]) -> Result<Lookup> {
        Ok(match self.client.lookup(dir.ino(), name).await? {
            Some(attr) => Lookup::Found(entry(attr)),
            None => Lookup::Absent { timeout: Duration::ZERO },
        })
    }

    /// `FORGET`, and each part of a `BATCH_FORGET`.
    pub fn forget(&self, _: Vnode, _lookups: u64) {}

    pub async fn readlink(&self, _: Origin, vnode: Vnode) -> Result<Bytes> {
        Ok(self.client.readlink(vnode.ino()).await?)
    }

    /// `MKNOD`, `MKDIR` and `SYMLINK`.
    pub async fn make(&self, origin: Origin, dir: Vnode, name: &[u8], node: NewNode) -> Result<EntryReply> {
        Ok(entry(self.client_for(origin).make(dir.ino(), name, new_inode(origin, node)).await?))
    }

    pub async fn link(&self, origin: Origin, target: Vnode, dir: Vnode, name: &[u8]) -> Result<EntryReply> {
        let caller =
            Caller { protects_links: self.kernel.protections().hard_links, ..self.kernel.caller(origin) };
        Ok(entry(self.client.on_behalf_of(caller).link(target.ino(), dir.ino(), name).await?))
    }

    pub async fn unlink(&self, origin: Origin, dir: Vnode, name: &[u8]) -> Result<()> {
        Ok(self.client_for(origin).unlink(dir.ino(), name).await.map(drop)?)
    }

    pub async fn rmdir(&self, origin: Origin, dir: Vnode, name: &[u8]) -> Result<()> {
        Ok(self.client_for(origin).rmdir(dir.ino(), name, None).await?)
    }

    pub async fn rename(
        &self,
        origin: Origin,
        (dir, name): (Vnode, &[u8]),
        (new_dir, new_name): (Vnode, &[u8]),
        mode: RenameMode,
    ) -> Result<()> {
        if mode == RenameMode::Exchange {
            return Err(Error::Unsupported);
        }
        let replace = mode == RenameMode::Replace;
        Ok(self
            .client_for(origin)
            .rename(dir.ino(), name, new_dir.ino(), new_name, replace, None)
            .await
            .map(drop)?)
    }
}

pub(crate) fn entry(attr: Attr) -> EntryReply {
    let timeout = Duration::ZERO;
    EntryReply { vnode: Vnode::new(attr.ino, 0), attr: AttrReply { attr, timeout }, timeout }
}

pub(crate) fn new_inode(Origin { uid, gid, .. }: Origin, node: NewNode) -> NewInode {
    let NewNode { kind, mode, umask, rdev, target } = node;
    NewInode { kind, mode, umask, uid, gid, rdev, contents: target }
}
