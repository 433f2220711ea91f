//! Requests that read a directory. The kernel keeps no listing.

use larkfs_client::{Handle, Lookup};

use super::Server;
use super::records::kind_bits;
use crate::errno::Result;
use crate::tree::Location;
use crate::wire::abi::{Dirent, EntryOut, HandleIn, OpenOut, ReadIn, op};
use crate::wire::{Reply, Request};

const ALIGNMENT: usize = 8;
/// So that a caller with a huge buffer does not keep the baton for long.
const ENTRIES_PER_REPLY_MAX: usize = 1024;

impl Server {
    pub(super) async fn opendir(&self, request: Request) -> Result<Reply> {
        let Handle(fh) = self.client.opendir(request.ino()).await?;
        Ok(Reply::of(&OpenOut { fh, ..OpenOut::default() }))
    }

    pub(super) async fn readdir(&self, mut request: Request) -> Result<Reply> {
        let ReadIn { fh, offset, size, .. } = request.record()?;
        let with_attrs = request.header.opcode == op::READDIRPLUS;
        let fixed = size_of::<Dirent>() + if with_attrs { size_of::<EntryOut>() } else { 0 };
        let limit = (size as usize / (fixed + ALIGNMENT)).clamp(1, ENTRIES_PER_REPLY_MAX);
        let mut reply = Reply::default();
        for listed in self.client.readdir(Handle(fh), offset, limit).await? {
            let padded = listed.name.len().next_multiple_of(ALIGNMENT);
            if reply.len() + fixed + padded > size as usize {
                break;
            }
            if with_attrs {
                let is_dot = matches!(&*listed.name, b"." | b"..");
                let known =
                    if is_dot { None } else { self.client.lookup_cached(request.ino(), &listed.name) };
                let location = Location { parent: request.ino(), name: listed.name.clone() };
                // Moving a directory is left to a lookup, whose caller can be made to wait for it.
                let is_usable = |ino| ino == listed.entry.ino && !self.tree.is_elsewhere(ino, &location);
                match known.filter(|named| is_usable(named.stat.attr.ino)) {
                    Some(named) => {
                        let question = self.tree.question(location);
                        self.push_lookup(&mut reply, request.header.pid, &question, Lookup::Found(named))
                    }
                    None => reply.push(&EntryOut::default()),
                }
            }
            let kind = kind_bits(listed.entry.kind) >> libc::S_IFMT.trailing_zeros();
            reply.push(&Dirent {
                ino: listed.entry.ino.0,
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
