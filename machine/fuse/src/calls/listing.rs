//! Requests that read a directory. The kernel keeps no listing.

use larkfs_client::Handle;

use super::Server;
use super::records::kind_bits;
use crate::errno::Result;
use crate::users::account;
use crate::wire::abi::{Dirent, HandleIn, OpenOut, ReadIn};
use crate::wire::{Reply, Request};

const ALIGNMENT: usize = 8;
/// So that a caller with a huge buffer does not keep the baton for long.
const ENTRIES_PER_REPLY_MAX: usize = 1024;

impl Server {
    pub(super) async fn opendir(&self, request: Request) -> Result<Reply> {
        let Handle(fh) = self.client.on_behalf_of(account(request.header.uid)).opendir(request.ino()).await?;
        Ok(Reply::of(&OpenOut { fh, ..OpenOut::default() }))
    }

    pub(super) async fn readdir(&self, mut request: Request) -> Result<Reply> {
        let ReadIn { fh, offset, size, .. } = request.record()?;
        let fixed = size_of::<Dirent>();
        let limit = (size as usize / (fixed + ALIGNMENT)).clamp(1, ENTRIES_PER_REPLY_MAX);
        let mut reply = Reply::default();
        for listed in self.client.by(request.header.pid).readdir(Handle(fh), offset, limit).await? {
            let padded = listed.name.len().next_multiple_of(ALIGNMENT);
            if reply.len() + fixed + padded > size as usize {
                break;
            }
            let kind = kind_bits(listed.entry.kind) >> libc::S_IFMT.trailing_zeros();
            reply.push(&Dirent {
                ino: listed.entry.ino.number(),
                off: listed.next,
                namelen: listed.name.len() as u32,
                kind,
            });
            reply.push(&*listed.name);
            reply.push(&[0u8; ALIGNMENT][..padded - listed.name.len()]);
        }
        Ok(reply)
    }

    pub(super) fn releasedir(&self, mut request: Request) -> Result<Reply> {
        let HandleIn { fh } = request.record()?;
        self.client.releasedir(Handle(fh));
        Ok(Reply::default())
    }
}
