//! Paths and descriptors over a node's client, as Linux would make them.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, Timestamp};
use larkfs_check::{Access, Fault, Grip, Label, LockKind, Mount, Nanos};
use larkfs_fs::{
    self as client, Allocate, Attr, Client, Error, Handle, Kind, Lock, LockFamily, LockOwner, NewInode,
    Place, Refusal, Renaming, Revocation, Saving, Seek, SetAttr, XattrMode,
};
use larkfs_host::Host;

/// Small, so that listings take several calls.
const ENTRIES_PER_READDIR: usize = 16;
pub(crate) const WORKERS_UID: u32 = 1000;

#[derive(Clone)]
pub(crate) struct SimulatedMount {
    pub(crate) host: Host,
    pub(crate) client: Client,
    pub(crate) stopwatch: Rc<dyn Fn() -> Duration>,
}

pub(crate) struct OpenFile {
    client: Client,
    ino: Ino,
    handle: Handle,
    access: Access,
    lock_owner: Cell<Option<LockOwner>>,
}

impl OpenFile {
    fn owner(&self, kind: LockKind) -> LockOwner {
        LockOwner { family: lock_family(kind), id: self.handle.0 }
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.client.release(self.handle);
    }
}

struct OpenDirectory<'a>(&'a Client, Handle);

impl Drop for OpenDirectory<'_> {
    fn drop(&mut self) {
        self.0.releasedir(self.1);
    }
}

const NOT_FOUND: Error = Error::Refused(Refusal::NotFound);
const STALE: Error = Error::Refused(Refusal::Stale);

pub(crate) fn lock_family(kind: LockKind) -> LockFamily {
    if kind == LockKind::Flock { LockFamily::Flock } else { LockFamily::Fcntl }
}

pub(crate) fn fault(error: Error) -> Fault {
    match error {
        NOT_FOUND => Fault::NotFound,
        Error::Refused(Refusal::Exists) => Fault::Exists,
        Error::Refused(refusal) => Fault::Refused(refusal.to_string()),
        Error::NoSpace => Fault::NoSpace,
        Error::LockLost => Fault::LockLost,
        Error::WritesLost => Fault::Other("the node has dropped writes".into()),
        other => Fault::Other(other.to_string()),
    }
}

pub(crate) fn new_inode(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o777, umask: 0, uid: WORKERS_UID, gid: 0, rdev: 0, contents: Bytes::new() }
}

/// Linux walks a path a second time after `ESTALE`, and no more.
async fn twice<T>(call: impl AsyncFn() -> client::Result<T>) -> Result<T, Fault> {
    match call().await {
        Err(STALE) => call().await,
        outcome => outcome,
    }
    .map_err(fault)
}

impl SimulatedMount {
    async fn lookup(&self, dir: Ino, name: &[u8]) -> client::Result<Ino> {
        self.client.lookup(dir, name).await?.map(|found| found.ino).ok_or(NOT_FOUND)
    }

    async fn parent<'a>(&self, path: &'a str) -> client::Result<(Ino, &'a [u8])> {
        let mut names = path.split('/').map(str::as_bytes);
        let (mut dir, last) = (Ino::ROOT, names.next_back().unwrap_or_default());
        for name in names {
            dir = self.lookup(dir, name).await?;
        }
        Ok((dir, last))
    }

    async fn find(&self, path: &str) -> client::Result<Ino> {
        let (dir, name) = self.parent(path).await?;
        self.lookup(dir, name).await
    }

    async fn attr(&self, ino: Ino) -> client::Result<Attr> {
        self.client.getattr(ino).await
    }

    async fn allocate(&self, file: &OpenFile, bytes: Range<u64>, how: Allocate) -> Result<(), Fault> {
        self.client.fallocate(file.handle, bytes, how).await.map_err(fault)
    }

    /// `O_TRUNC`.
    async fn open_emptied(&self, ino: Ino) -> client::Result<Handle> {
        let handle = scopeguard::guard(self.client.open(ino, client::Access::Write).await?, |it| {
            self.client.release(it)
        });
        self.client.setattr_through(*handle, SetAttr { size: Some(0), ..SetAttr::default() }).await?;
        Ok(scopeguard::ScopeGuard::into_inner(handle))
    }

    async fn open_once(&self, path: &str, access: Access) -> client::Result<(Ino, Handle)> {
        let (dir, name) = self.parent(path).await?;
        if access == Access::Create {
            let (made, handle) =
                self.client.create(dir, name, new_inode(Kind::File), client::Access::Write).await?;
            return Ok((made.ino, handle));
        }
        let ino = self.lookup(dir, name).await?;
        let handle = match access {
            Access::Read => self.client.open(ino, client::Access::Read).await?,
            Access::Truncate => self.open_emptied(ino).await?,
            _ => self.client.open(ino, client::Access::Write).await?,
        };
        Ok((ino, handle))
    }
}

impl Mount for SimulatedMount {
    type File = OpenFile;

    fn now(&self) -> Nanos {
        (self.stopwatch)().as_nanos() as Nanos
    }

    async fn sleep(&self, span: Duration) {
        self.host.sleep(span).await;
    }

    async fn attach(&self) -> Result<(), Fault> {
        Ok(())
    }

    async fn open(&self, path: &str, access: Access) -> Result<OpenFile, Fault> {
        let (ino, handle) = twice(async || self.open_once(path, access).await).await?;
        Ok(OpenFile { client: self.client.clone(), ino, handle, access, lock_owner: Cell::new(None) })
    }

    async fn read(&self, file: &OpenFile, offset: u64, len: usize) -> Result<Vec<u8>, Fault> {
        Ok(self.client.read(file.handle, offset, len).await.map_err(fault)?.pieces().concat())
    }

    async fn write(&self, file: &OpenFile, offset: u64, bytes: Vec<u8>) -> Result<(), Fault> {
        let place = if file.access == Access::Append { Place::End } else { Place::At(offset) };
        let saving = if file.access == Access::WriteThrough { Saving::Now } else { Saving::Later };
        self.client
            .write(file.handle, place, bytes.into(), Revocation::Capabilities, saving)
            .await
            .map_err(fault)
    }

    async fn truncate(&self, file: &OpenFile, size: u64) -> Result<(), Fault> {
        let set = SetAttr { size: Some(size), ..SetAttr::default() };
        self.client.setattr_through(file.handle, set).await.map(drop).map_err(fault)
    }

    async fn punch(&self, file: &OpenFile, bytes: Range<u64>, grow: bool) -> Result<(), Fault> {
        self.allocate(file, bytes, Allocate { zero: true, grow, revoke: Default::default() }).await
    }

    async fn reserve(&self, file: &OpenFile, size: u64) -> Result<(), Fault> {
        self.allocate(file, 0..size, Allocate { zero: false, grow: true, revoke: Default::default() }).await
    }

    async fn seek(&self, file: &OpenFile, from: u64, for_data: bool) -> Result<Option<u64>, Fault> {
        match self.client.seek(file.handle, from, if for_data { Seek::Data } else { Seek::Hole }).await {
            Err(Error::PastEnd) => Ok(None),
            found => found.map(Some).map_err(fault),
        }
    }

    async fn size(&self, file: &OpenFile) -> Result<u64, Fault> {
        Ok(self.attr(file.ino).await.map_err(fault)?.size)
    }

    async fn fsync(&self, file: &OpenFile) -> Result<(), Fault> {
        self.client.fsync(file.handle).await.map_err(fault)
    }

    async fn close(&self, file: OpenFile) -> Result<(), Fault> {
        let owner = file.lock_owner.get().filter(|owner| owner.family == LockFamily::Fcntl);
        self.client.flush(file.handle, owner).await.map_err(fault)
    }

    async fn lock(&self, file: &OpenFile, kind: LockKind, wait: bool) -> Result<(), Fault> {
        let owner = file.owner(kind);
        file.lock_owner.set(Some(owner));
        let lock = Lock { owner, range: 0..u64::MAX, exclusive: true, pid: 1 };
        self.client.lock(file.handle, lock, wait).await.map_err(fault)
    }

    async fn unlock(&self, file: &OpenFile, kind: LockKind) -> Result<(), Fault> {
        self.client.unlock(file.handle, file.owner(kind), 0..u64::MAX).await.map_err(fault)
    }

    async fn grip(&self, file: &OpenFile, range: Range<u64>, grip: Grip, wait: bool) -> Result<bool, Fault> {
        let (owner, exclusive) = (file.owner(LockKind::Fcntl), grip == Grip::Exclusive);
        let outcome = match grip {
            Grip::Free => self.client.unlock(file.handle, owner, range).await,
            _ => self.client.lock(file.handle, Lock { owner, range, exclusive, pid: 1 }, wait).await,
        };
        match outcome {
            Err(Error::Refused(Refusal::Locked)) if !wait => Ok(false),
            outcome => outcome.map(|()| true).map_err(fault),
        }
    }

    async fn set_label(&self, file: &OpenFile, label: Label, value: u64) -> Result<(), Fault> {
        let set =
            SetAttr { mtime: Some(Timestamp { seconds: value as i64, nanos: 0 }), ..SetAttr::default() };
        let (client, name) = (&self.client, Label::XATTR.as_bytes());
        match label {
            Label::Time => client.setattr(file.ino, set).await.map(drop),
            Label::Extended => client.setxattr(file.ino, name, &value.to_le_bytes(), XattrMode::Either).await,
        }
        .map_err(fault)
    }

    async fn label(&self, file: &OpenFile, label: Label) -> Result<u64, Fault> {
        if label == Label::Time {
            return Ok(self.attr(file.ino).await.map_err(fault)?.mtime.seconds as u64);
        }
        let bytes = self.client.getxattr(file.ino, Label::XATTR.as_bytes()).await.map_err(fault)?;
        Ok(bytes.first_chunk().map_or(u64::MAX, |&bytes| u64::from_le_bytes(bytes)))
    }

    async fn stat(&self, path: &str) -> Result<u64, Fault> {
        twice(async || Ok(self.attr(self.find(path).await?).await?.size)).await
    }

    async fn list(&self, dir: &str) -> Result<Vec<String>, Fault> {
        let handle = twice(async || self.client.opendir(self.find(dir).await?).await).await?;
        let _open = OpenDirectory(&self.client, handle);
        let (mut names, mut offset) = (Vec::new(), 0);
        loop {
            let entries = self.client.readdir(handle, offset, ENTRIES_PER_READDIR).await.map_err(fault)?;
            let Some(last) = entries.last() else { return Ok(names) };
            offset = last.next;
            let listed = entries.iter().map(|entry| String::from_utf8_lossy(&entry.name).into_owned());
            names.extend(listed.filter(|name| name != "." && name != ".."));
        }
    }

    async fn mkdir(&self, path: &str) -> Result<(), Fault> {
        twice(async || {
            let (dir, name) = self.parent(path).await?;
            self.client.make(dir, name, new_inode(Kind::Directory)).await.map(drop)
        })
        .await
    }

    async fn rmdir(&self, path: &str) -> Result<(), Fault> {
        twice(async || {
            let (dir, name) = self.parent(path).await?;
            self.client.rmdir(dir, name, None).await
        })
        .await
    }

    async fn link(&self, from: &str, to: &str) -> Result<(), Fault> {
        twice(async || {
            let (target, (dir, name)) = (self.find(from).await?, self.parent(to).await?);
            self.client.link(target, dir, name).await.map(drop)
        })
        .await
    }

    async fn symlink(&self, target: &str, path: &str) -> Result<(), Fault> {
        twice(async || {
            let (dir, name) = self.parent(path).await?;
            let link = NewInode { contents: target.to_owned().into(), ..new_inode(Kind::Symlink) };
            self.client.make(dir, name, link).await.map(drop)
        })
        .await
    }

    async fn read_link(&self, path: &str) -> Result<String, Fault> {
        let target = twice(async || self.client.readlink(self.find(path).await?).await).await?;
        Ok(String::from_utf8_lossy(&target).into_owned())
    }

    async fn unlink(&self, path: &str) -> Result<(), Fault> {
        twice(async || {
            let (dir, name) = self.parent(path).await?;
            self.client.unlink(dir, name).await.map(drop)
        })
        .await
    }

    async fn rename(&self, from: &str, to: &str, replace: bool) -> Result<(), Fault> {
        twice(async || {
            let (dir, name) = self.parent(from).await?;
            let (new_dir, new_name) = self.parent(to).await?;
            self.client
                .rename(dir, name, new_dir, new_name, Renaming { replace, ..Renaming::default() })
                .await
                .map(drop)
        })
        .await
    }
}
