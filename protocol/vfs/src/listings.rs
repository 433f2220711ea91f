//! Requests that read a directory.

use larkfs_fs::DirEntry;

use crate::error::Result;
use crate::ids::{Fh, Vnode};
use crate::types::{OpenFlags, OpenReply, Origin};
use crate::vfs::Vfs;

impl Vfs {
    pub async fn opendir(&self, origin: Origin, dir: Vnode) -> Result<OpenReply> {
        let client = self.client.as_user(self.kernel.account(origin.uid));
        let fh =
            self.handles.add(client.opendir(dir.ino()).await?, dir, true, OpenFlags::default(), origin.uid);
        Ok(OpenReply { fh, direct_io: false, keep_cache: false, no_flush: false })
    }

    /// Up to `limit` entries, of which the mount passes on as many as fit. None means the end.
    pub async fn readdir(&self, _: Origin, fh: Fh, offset: u64, limit: usize) -> Result<Vec<DirEntry>> {
        Ok(self.client.readdir(fh.handle(), offset, limit).await?)
    }

    pub fn releasedir(&self, fh: Fh) {
        self.handles.remove(fh);
    }
}
