//! Requests that open, read and release files.

use larkfs_base::Rope;
use larkfs_fs::{Handle, Refusal, Seek};

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::names::{entry, new_inode};
use crate::types::{EntryReply, NewNode, OpenFlags, OpenReply, Origin, ReadInto};
use crate::vfs::Vfs;

impl Vfs {
    pub async fn open(&self, origin: Origin, vnode: Vnode, flags: OpenFlags) -> Result<OpenReply> {
        if origin.errand.is_some() {
            return Ok(OpenReply { fh: Fh::OF_ERRANDS, direct_io: false, keep_cache: true, no_flush: true });
        }
        Ok(self.opened(
            origin,
            vnode,
            flags,
            self.client.as_user(origin.uid).open(vnode.ino(), flags.access.into()).await?,
        ))
    }

    pub async fn create(
        &self,
        origin: Origin,
        dir: Vnode,
        name: &[u8],
        node: NewNode,
        flags: OpenFlags,
    ) -> Result<(EntryReply, OpenReply)> {
        let (client, inode) = (self.client_for(origin), new_inode(origin, node));
        let created = client.create(dir.ino(), name, inode, flags.access.into()).await;
        let (made, handle) = match created {
            Err(larkfs_fs::Error::Refused(Refusal::Exists)) if !flags.exclusive => return Err(Error::STALE),
            created => created?,
        };
        let entry = entry(made);
        Ok((entry, self.opened(origin, entry.vnode, flags, handle)))
    }

    fn opened(&self, origin: Origin, vnode: Vnode, flags: OpenFlags, handle: Handle) -> OpenReply {
        let fh = self.handles.add(handle, vnode, false, flags, origin.uid);
        OpenReply { fh, direct_io: true, keep_cache: false, no_flush: false }
    }

    /// Short only at the end of the file.
    pub async fn read(
        &self,
        _: Origin,
        _: Vnode,
        fh: Fh,
        offset: u64,
        len: usize,
        into: ReadInto,
    ) -> Result<Rope> {
        let handle = self.handles.resolve(fh).await?;
        if into == ReadInto::Buffer {
            return Ok(self.client.read(handle, offset, len).await?);
        }
        loop {
            self.lapses.in_time().await;
            let bytes = self.client.fill_pages(handle, offset, len).await?;
            if self.lapses.deadline().is_some() {
                return Ok(bytes);
            }
        }
    }

    pub async fn lseek(&self, _: Origin, fh: Fh, offset: u64, to: Seek) -> Result<u64> {
        Ok(self.client.seek(self.handles.resolve(fh).await?, offset, to).await?)
    }

    /// Also lets go of the `flock` that was taken through the handle.
    pub fn release(&self, fh: Fh) {
        self.handles.remove(fh);
    }
}
