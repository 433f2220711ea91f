//! Requests that change a file's contents, and that save them.

use std::ops::Range;

use larkfs_base::Bytes;
use larkfs_fs::{Allocate, Attr, Capability, LockFamily, LockOwner, Place, Revocation, Saving, SetAttr};

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::types::Origin;
use crate::vfs::Vfs;

/// The flags of a `WRITE` that is no write-back.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WriteFlags {
    /// `FUSE_WRITE_LOCKOWNER`, which marks direct I/O. Any other write is in the kernel's pages already.
    pub direct: bool,
    /// The descriptor has `O_APPEND` at present.
    pub append: bool,
    /// `O_DSYNC`.
    pub sync: bool,
    /// `FUSE_WRITE_KILL_SUIDGID`.
    pub clears_set_ids: bool,
}

/// The mode of a `FALLOCATE`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AllocateMode {
    /// `FALLOC_FL_PUNCH_HOLE` or `FALLOC_FL_ZERO_RANGE`.
    pub zero: bool,
    pub keep_size: bool,
}

impl Vfs {
    /// Takes all of `data` or none. That is kept as it is, so it should own no more memory than it shows.
    pub async fn write(
        &self,
        _: Origin,
        _: Vnode,
        fh: Fh,
        offset: u64,
        data: Bytes,
        flags: WriteFlags,
    ) -> Result<()> {
        let place = if flags.append { Place::End } else { Place::At(offset) };
        let saving = if flags.sync && flags.direct { Saving::Now } else { Saving::Later };
        let handle = self.handles.resolve(fh).await?;
        Ok(self.client.write(handle, place, data, revocation(flags.clears_set_ids), saving).await?)
    }

    /// A `WRITE` with `FUSE_WRITE_CACHE`. It must not be dropped, and must be first polled before any later request is.
    pub async fn write_back(&self, vnode: Vnode, fh: Fh, offset: u64, data: Bytes) -> Result<()> {
        let handle = self.handles.resolve(fh).await?;
        let old = self.client.read_pages(handle, offset, data.len()).await?.to_bytes();
        Ok(self.client.write_stores(vnode.ino(), offset, old.clone(), data.slice(..old.len())).await?)
    }

    /// A `SETATTR` that has a size.
    pub async fn truncate(&self, origin: Origin, vnode: Vnode, fh: Option<Fh>, set: SetAttr) -> Result<Attr> {
        Ok(match fh {
            Some(fh) => self.client.setattr_through(self.handles.resolve(fh).await?, set).await?,
            None => self.client_for(origin, &[], Some(vnode)).await?.setattr(vnode.ino(), set).await?,
        })
    }

    pub async fn fallocate(
        &self,
        origin: Origin,
        _: Vnode,
        fh: Fh,
        range: Range<u64>,
        mode: AllocateMode,
    ) -> Result<()> {
        let caller = self.kernel.caller(origin);
        let revoke =
            revocation(caller.namespace.is_some() || !caller.capabilities.contains(&Capability::Fsetid));
        let how = Allocate { zero: mode.zero, grow: !mode.keep_size, revoke };
        Ok(self.client.fallocate(self.handles.resolve(fh).await?, range, how).await?)
    }

    pub async fn fsync(&self, _: Origin, _: Vnode, fh: Fh) -> Result<()> {
        Ok(self.client.fsync(self.handles.resolve(fh).await?).await?)
    }

    /// Comes with each `close`. Also lets go of the `fcntl` locks that `lock_owner` has on the file.
    pub async fn flush(&self, _: Origin, _: Vnode, fh: Fh, lock_owner: u64) -> Result<()> {
        if fh == Fh::OF_ERRANDS {
            return Ok(());
        }
        let owner = LockOwner { family: LockFamily::Fcntl, id: lock_owner };
        Ok(self.client.flush(self.handles.resolve(fh).await?, Some(owner)).await?)
    }
}

fn revocation(clears_set_ids: bool) -> Revocation {
    if clears_set_ids { Revocation::Everything } else { Revocation::Capabilities }
}
