//! Requests about an inode's attributes, plain and extended, and about the whole file system.

use std::cell::LazyCell;
use std::time::Duration;

use larkfs_base::Bytes;
use larkfs_fs::{Capability, Refusal, Revocation, SetAttr, Usage, XattrMode};

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::types::{AttrChange, AttrReply, Origin, Time};
use crate::vfs::Vfs;

/// The kernel checks who may write only in these.
const XATTR_NAMESPACES: [&str; 4] = ["user.", "trusted.", "security.", "system.posix_acl_"];

impl Vfs {
    /// `read` and `lseek` name their handle.
    pub async fn getattr(&self, _: Origin, vnode: Vnode, _: Option<Fh>) -> Result<AttrReply> {
        Ok(AttrReply { attr: self.client.getattr(vnode.ino()).await?, timeout: Duration::ZERO })
    }

    pub async fn setattr(&self, origin: Origin, vnode: Vnode, change: AttrChange) -> Result<AttrReply> {
        let AttrChange { mode, uid, gid, size, atime, mtime, fh, clears_set_ids } = change;
        // For "now" the kernel fills in its coarse clock, which is behind the one that stamps writes.
        let now = self.host.wall_clock();
        let time = |time| if let Time::At(time) = time { time } else { now };
        let revoke = match size {
            Some(_) if clears_set_ids => Revocation::Everything,
            Some(_) => Revocation::Capabilities,
            None if uid.is_some() || gid.is_some() => Revocation::Everything,
            None => Revocation::Nothing,
        };
        let is_touch = [atime, mtime] == [Some(Time::Now); 2];
        let (atime, mtime) = (atime.map(time), mtime.map(time));
        let set = SetAttr { mode, uid, gid, size, atime, mtime, is_touch, revoke, flips_special_bits: false };
        let attr = match fh.filter(|_| size.is_some()) {
            Some(fh) => self.client.setattr_through(self.handles.resolve(fh).await?, set).await?,
            None => self.client_for(origin).setattr(vnode.ino(), set).await?,
        };
        Ok(AttrReply { attr, timeout: Duration::ZERO })
    }

    pub async fn getxattr(&self, _: Origin, vnode: Vnode, name: &[u8]) -> Result<Bytes> {
        Ok(self.client.getxattr(vnode.ino(), name).await?)
    }

    pub async fn listxattr(&self, origin: Origin, vnode: Vnode) -> Result<Vec<Bytes>> {
        let mut names = self.client.listxattr(vnode.ino()).await?;
        let is_trusted = LazyCell::new(|| self.kernel.is_administrator(origin));
        names.retain(|name| !name.starts_with(b"trusted.") || *is_trusted);
        Ok(names)
    }

    /// `clears_setgid` is `FUSE_SETXATTR_ACL_KILL_SGID`.
    pub async fn setxattr(
        &self,
        origin: Origin,
        vnode: Vnode,
        name: &[u8],
        value: &[u8],
        mode: XattrMode,
        clears_setgid: bool,
    ) -> Result<()> {
        match XATTR_NAMESPACES.iter().find_map(|namespace| name.strip_prefix(namespace.as_bytes())) {
            None => return Err(Error::Unsupported),
            Some([]) => return Err(Refusal::Invalid.into()),
            Some(_) => {}
        }
        let mut caller = self.kernel.caller(origin);
        if clears_setgid {
            // The kernel has found no group or capability that would let the file keep that bit.
            caller.is_hidden = false;
            caller.capabilities.retain(|&it| it != Capability::Fsetid);
        }
        Ok(self.client.on_behalf_of(caller).setxattr(vnode.ino(), name, value, mode).await?)
    }

    pub async fn removexattr(&self, origin: Origin, vnode: Vnode, name: &[u8]) -> Result<()> {
        Ok(self.client_for(origin).removexattr(vnode.ino(), name).await?)
    }

    pub fn statfs(&self) -> Usage {
        self.client.statfs()
    }
}
