//! `open` with `O_CREAT`, when another node makes the file between the kernel's lookup and this request.
//!
//! The kernel checks no permissions on a file that it thinks it has made. `ESTALE` sends it back to
//! look the name up and check, but only once, and a lock file can come and go faster than that. So
//! where the caller's right to the file is plain, it is opened here.

use larkfs_base::Ino;
use larkfs_client::{Attr, Error, Handle, Kind, Lookup, Refusal, SetAttr};
use rustix::io::Errno;

use super::Server;
use super::attrs::ACCESS_ACL;
use super::files::access_of;
use super::names::new_inode;
use super::privileges::has_set_ids;
use crate::errno::Result;
use crate::wire::abi::{CreateIn, InHeader};
use crate::wire::{Reply, Request};

const READ_AND_WRITE: u16 = 0o6;

impl Server {
    pub(super) async fn create(&self, mut request: Request) -> Result<Reply> {
        let CreateIn { flags, mode, umask, .. } = request.record()?;
        let (dir, name) = (request.ino(), request.name()?);
        let (mut reply, thread, began) = (Reply::default(), request.header.pid, self.host.now());
        let client = self.client_for(request.header, &[dir], None).await?;
        let (mut attr, handle, is_new) = loop {
            match client.create(dir, &name, new_inode(&request, Kind::File, mode, umask)).await {
                Ok((made, handle)) => break (made.stat.attr, handle, true),
                Err(Error::Refused(Refusal::Exists)) if flags & libc::O_EXCL as u32 == 0 => {}
                Err(error) => return Err(error.into()),
            }
            // Each turn of the loop means that some other node has got its own way.
            if let Some((attr, handle)) = self.open_existing(request.header, dir, &name, flags).await? {
                break (attr, handle, false);
            }
        };
        let opened = self.opened(attr.ino, handle, flags, thread).await?;
        if !is_new {
            self.lapses.await_deflation(attr.ino).await;
            attr = self.copies.impose(attr, SetAttr::default(), began, thread, &mut reply).await;
        }
        let entry = self.found_entry(&mut reply, thread, &attr);
        reply.push(&entry);
        reply.push(&opened.claim());
        Ok(reply)
    }

    /// `None` if it has gone again.
    async fn open_existing(
        &self,
        caller: InHeader,
        dir: Ino,
        name: &[u8],
        flags: u32,
    ) -> Result<Option<(Attr, Handle)>> {
        let Lookup::Found(named) = self.client.lookup(dir, name).await? else { return Ok(None) };
        let mut attr = named.stat.attr;
        if attr.kind != Kind::File || has_set_ids(&attr) || !self.may_plainly_use(caller, dir, &attr).await? {
            return Err(Errno::STALE.into());
        }
        if flags & libc::O_TRUNC as u32 != 0 {
            attr.size = 0;
        }
        match self.client_for(caller, &[], None).await?.open(attr.ino, access_of(flags)).await {
            Err(Error::Refused(Refusal::Stale)) => Ok(None),
            opened => Ok(Some((attr, opened?))),
        }
    }

    /// Never true where the kernel would refuse. We do not know the caller's other groups.
    async fn may_plainly_use(&self, caller: InHeader, dir: Ino, file: &Attr) -> Result<bool> {
        let allows = |shift: u32| file.mode >> shift & READ_AND_WRITE == READ_AND_WRITE;
        if caller.uid == file.uid {
            return Ok(allows(6));
        }
        // In a sticky directory, the kernel may protect a caller from a file that another has planted.
        let is_sticky = self.client.getattr(dir).await?.attr.mode & libc::S_ISVTX as u16 != 0;
        let has_acl = self.client.getxattr(file.ino, ACCESS_ACL).await != Err(Refusal::NoXattr.into());
        Ok(!is_sticky && !has_acl && allows(3) && (caller.gid == file.gid || allows(0)))
    }
}
