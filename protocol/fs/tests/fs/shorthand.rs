//! Calls with their usual arguments.

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{Access, Client, Handle, Place, Renaming, Result, Revocation, Saving, SetAttr};

pub trait Shorthand {
    async fn put(&self, handle: Handle, place: Place, data: Bytes) -> Result<()>;
    /// With `O_DSYNC`.
    async fn put_now(&self, handle: Handle, place: Place, data: Bytes) -> Result<()>;
    async fn mv(&self, dir: Ino, name: &[u8], new_dir: Ino, new_name: &[u8], replace: bool) -> Result<()>;
    async fn rm(&self, dir: Ino, name: &[u8]) -> Result<()>;
    /// With `O_WRONLY | O_TRUNC`.
    async fn open_emptied(&self, ino: Ino) -> Result<Handle>;
}

impl Shorthand for Client {
    async fn put(&self, handle: Handle, place: Place, data: Bytes) -> Result<()> {
        self.write(handle, place, data, Revocation::Nothing, Saving::Later).await
    }

    async fn put_now(&self, handle: Handle, place: Place, data: Bytes) -> Result<()> {
        self.write(handle, place, data, Revocation::Nothing, Saving::Now).await
    }

    async fn mv(&self, dir: Ino, name: &[u8], new_dir: Ino, new_name: &[u8], replace: bool) -> Result<()> {
        self.rename(dir, name, new_dir, new_name, Renaming { replace, ..Renaming::default() }).await.map(drop)
    }

    async fn rm(&self, dir: Ino, name: &[u8]) -> Result<()> {
        self.unlink(dir, name).await.map(drop)
    }

    async fn open_emptied(&self, ino: Ino) -> Result<Handle> {
        let handle = self.open(ino, Access::Write).await?;
        let emptied = self.setattr(ino, SetAttr { size: Some(0), ..SetAttr::default() }).await;
        emptied.map(|_| handle).inspect_err(|_| self.release(handle))
    }
}
