//! Either mount's client, with the new one's calls.

use std::ops::Range;
use std::rc::Rc;

use larkfs_base::{Bytes, Ino, Rope};
use larkfs_client as old;
use larkfs_fs::{
    Access, Allocate, Attr, DirEntry, Error, Handle, Lock, LockOwner, NewInode, NoKernel, Place, Result,
    Revocation, Saving, Seek, SetAttr, XattrMode,
};
use larkfs_host::rpc::Rpc;
use larkfs_node::{Config, Node, StartError};
use larkfs_operator::AnyClient::{self, New, Old};

pub(crate) async fn start_node(
    rpc: Rpc,
    config: Config,
    new_mount: bool,
) -> std::result::Result<Node, StartError> {
    if !new_mount {
        return Node::start(&rpc, config, Rc::new(old::NoKernel)).await;
    }
    Node::start_fs(&rpc, config, |view, log, cache| {
        larkfs_fs::Client::start(view, log, cache, Rc::new(NoKernel))
    })
    .await
}

#[derive(Clone)]
pub(crate) struct Client(AnyClient);

fn new_error(error: old::Error) -> Error {
    match error {
        old::Error::Refused(refusal) => Error::Refused(refusal),
        old::Error::NoSpace => Error::NoSpace,
        old::Error::TooFewNodes => Error::TooFewNodes,
        old::Error::LockLost => Error::LockLost,
        old::Error::WritesLost => Error::WritesLost,
        old::Error::DataLost => Error::DataLost,
        old::Error::BadHandle => Error::BadHandle,
        old::Error::PastEnd => Error::PastEnd,
    }
}

/// Evaluates `$body` with `$client` bound to the client, and `$api` to its crate.
macro_rules! with {
    ($any:expr, |$client:ident $(, $api:ident)?| $body:expr) => {
        match &$any.0 {
            Old($client) => {
                $(use larkfs_client as $api;)?
                $body.map_err(new_error)
            }
            New($client) => {
                $(use larkfs_fs as $api;)?
                $body
            }
        }
    };
}

impl Client {
    pub fn of(node: &Node) -> Client {
        Client(node.any_client())
    }

    pub async fn lookup(&self, dir: Ino, name: &[u8]) -> Result<Option<Attr>> {
        match &self.0 {
            Old(client) => Ok(match client.lookup(dir, name).await.map_err(new_error)? {
                old::Lookup::Found(named) => Some(named.stat.attr),
                _ => None,
            }),
            New(client) => client.lookup(dir, name).await,
        }
    }

    pub async fn getattr(&self, ino: Ino) -> Result<Attr> {
        match &self.0 {
            Old(client) => Ok(client.getattr(ino).await.map_err(new_error)?.attr),
            New(client) => client.getattr(ino).await,
        }
    }

    pub async fn readlink(&self, ino: Ino) -> Result<Bytes> {
        with!(self, |client| client.readlink(ino).await)
    }

    pub async fn getxattr(&self, ino: Ino, name: &[u8]) -> Result<Bytes> {
        with!(self, |client| client.getxattr(ino, name).await)
    }

    pub async fn opendir(&self, dir: Ino) -> Result<Handle> {
        with!(self, |client| client.opendir(dir).await.map(|handle| Handle(handle.0)))
    }

    pub async fn readdir(&self, handle: Handle, offset: u64, limit: usize) -> Result<Vec<DirEntry>> {
        with!(self, |client, api| client.readdir(api::Handle(handle.0), offset, limit).await.map(|page| {
            page.into_iter().map(|it| DirEntry { name: it.name, entry: it.entry, next: it.next }).collect()
        }))
    }

    pub fn releasedir(&self, handle: Handle) {
        match &self.0 {
            Old(client) => client.releasedir(old::Handle(handle.0)),
            New(client) => client.releasedir(handle),
        }
    }

    pub async fn make(&self, dir: Ino, name: &[u8], inode: NewInode) -> Result<Attr> {
        match &self.0 {
            Old(client) => Ok(client.make(dir, name, inode).await.map_err(new_error)?.stat.attr),
            New(client) => client.make(dir, name, inode).await,
        }
    }

    pub async fn create(
        &self,
        dir: Ino,
        name: &[u8],
        inode: NewInode,
        access: Access,
    ) -> Result<(Attr, Handle)> {
        match &self.0 {
            Old(client) => {
                let (named, handle) = client.create(dir, name, inode).await.map_err(new_error)?;
                Ok((named.stat.attr, Handle(handle.0)))
            }
            New(client) => client.create(dir, name, inode, access).await,
        }
    }

    pub async fn link(&self, target: Ino, dir: Ino, name: &[u8]) -> Result<()> {
        with!(self, |client| client.link(target, dir, name).await.map(drop))
    }

    pub async fn unlink(&self, dir: Ino, name: &[u8]) -> Result<()> {
        with!(self, |client| client.unlink(dir, name).await.map(drop))
    }

    pub async fn rmdir(&self, dir: Ino, name: &[u8]) -> Result<()> {
        match &self.0 {
            Old(client) => client.rmdir(dir, name).await.map_err(new_error),
            New(client) => client.rmdir(dir, name, None).await,
        }
    }

    pub async fn rename(
        &self,
        dir: Ino,
        name: &[u8],
        new_dir: Ino,
        new_name: &[u8],
        replace: bool,
    ) -> Result<()> {
        match &self.0 {
            Old(client) => client.rename(dir, name, new_dir, new_name, replace).await.map_err(new_error),
            New(client) => client
                .rename(dir, name, new_dir, new_name, larkfs_fs::Renaming { replace, ..Default::default() })
                .await
                .map(drop),
        }
    }

    pub async fn setattr(&self, ino: Ino, set: SetAttr) -> Result<()> {
        with!(self, |client| client.setattr(ino, set).await.map(drop))
    }

    pub async fn setattr_through(&self, handle: Handle, set: SetAttr) -> Result<()> {
        with!(self, |client, api| client.setattr_through(api::Handle(handle.0), set).await.map(drop))
    }

    pub async fn setxattr(&self, ino: Ino, name: &[u8], value: &[u8], mode: XattrMode) -> Result<()> {
        with!(self, |client| client.setxattr(ino, name, value, mode).await)
    }

    pub async fn open(&self, ino: Ino, access: Access) -> Result<Handle> {
        with!(self, |client, api| {
            let access = if access.can_write() { api::Access::Write } else { api::Access::Read };
            client.open(ino, access).await.map(|handle| Handle(handle.0))
        })
    }

    /// `O_TRUNC`.
    pub async fn open_emptied(&self, ino: Ino) -> Result<Handle> {
        if let Old(client) = &self.0 {
            return Ok(Handle(client.open(ino, old::Access::Truncate).await.map_err(new_error)?.0));
        }
        let handle = scopeguard::guard(self.open(ino, Access::Write).await?, |it| self.release(it));
        self.setattr_through(*handle, SetAttr { size: Some(0), ..SetAttr::default() }).await?;
        Ok(scopeguard::ScopeGuard::into_inner(handle))
    }

    pub async fn read(&self, handle: Handle, offset: u64, len: usize) -> Result<Rope> {
        with!(self, |client, api| client.read(api::Handle(handle.0), offset, len).await)
    }

    pub async fn seek(&self, handle: Handle, offset: u64, to: Seek) -> Result<u64> {
        with!(self, |client, api| {
            let to = if to == Seek::Data { api::Seek::Data } else { api::Seek::Hole };
            client.seek(api::Handle(handle.0), offset, to).await
        })
    }

    pub async fn write(&self, handle: Handle, place: Place, data: Bytes, saving: Saving) -> Result<()> {
        let revoke = Revocation::Capabilities;
        let client = match &self.0 {
            Old(client) => client,
            New(client) => return client.write(handle, place, data, revoke, saving).await,
        };
        let place = if let Place::At(offset) = place { old::Place::At(offset) } else { old::Place::End };
        match saving {
            Saving::Now => client.write_and_save(old::Handle(handle.0), place, data, revoke).await,
            _ => client.write_revoking(old::Handle(handle.0), place, data, revoke).await,
        }
        .map_err(new_error)
    }

    pub async fn fallocate(&self, handle: Handle, range: Range<u64>, how: Allocate) -> Result<()> {
        let Allocate { zero, grow, revoke } = how;
        with!(self, |client, api| client
            .fallocate(api::Handle(handle.0), range, api::Allocate { zero, grow, revoke })
            .await)
    }

    pub async fn fsync(&self, handle: Handle) -> Result<()> {
        with!(self, |client, api| client.fsync(api::Handle(handle.0)).await)
    }

    pub async fn flush(&self, handle: Handle, owner: Option<LockOwner>) -> Result<()> {
        with!(self, |client, api| client.flush(api::Handle(handle.0), owner).await)
    }

    pub fn release(&self, handle: Handle) {
        match &self.0 {
            Old(client) => client.release(old::Handle(handle.0)),
            New(client) => client.release(handle),
        }
    }

    pub async fn lock(&self, handle: Handle, lock: Lock, wait: bool) -> Result<()> {
        with!(self, |client, api| client.lock(api::Handle(handle.0), lock, wait).await)
    }

    pub async fn unlock(&self, handle: Handle, owner: LockOwner, range: Range<u64>) -> Result<()> {
        with!(self, |client, api| client.unlock(api::Handle(handle.0), owner, range).await)
    }
}
