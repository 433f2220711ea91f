//! A hidden directory in which a guard without privilege finds files by their numbers.
//!
//! The kernel looks names up with their directory locked, and whoever has a real directory locked may be waiting for
//! the guard. So this directory holds nothing else. Directories cannot be found in it: the kernel would move them here.

use larkfs_base::Ino;
use larkfs_client::Kind;
use rustix::io::Errno;

use super::Server;
use crate::errno::Result;
use crate::wire::abi::{self, AttrOut, EntryOut, op};
use crate::wire::{Reply, Request};

/// No cluster has enough shards for this number.
pub(super) const DIRECTORY: Ino = Ino(0xfffe << 48);
/// Finding the directory itself takes the lock on the top directory, so the kernel should keep it.
const TIMEOUT_SECONDS: u64 = u32::MAX as u64;

impl Server {
    /// The answer to the guard's lookup of the directory.
    pub(super) fn by_number_directory(&self) -> Reply {
        let (entry_valid, attr_valid) = (TIMEOUT_SECONDS, TIMEOUT_SECONDS);
        Reply::of(&EntryOut {
            nodeid: DIRECTORY.0,
            entry_valid,
            attr_valid,
            attr: attr(),
            ..EntryOut::default()
        })
    }

    pub(super) async fn in_by_number_directory(&self, mut request: Request) -> Result<Reply> {
        match request.header.opcode {
            op::GETATTR => {
                Ok(Reply::of(&AttrOut { attr_valid: TIMEOUT_SECONDS, attr: attr(), ..AttrOut::default() }))
            }
            op::LOOKUP if self.guard.has_thread(request.header.pid) => {
                let number = str::from_utf8(&request.name()?).ok().and_then(|name| name.parse().ok());
                let attr = self.client.peek(Ino(number.ok_or(Errno::NOENT)?)).await?;
                if attr.kind == Kind::Directory {
                    return Err(Errno::ISDIR.into());
                }
                // Taking a smaller size would wait for a held fill, before the guard could watch that happen.
                let _voids_this_answer = self.device.expire_attrs(attr.ino);
                Ok(Reply::of(&self.entry(&attr)))
            }
            _ => Err(Errno::ACCESS.into()),
        }
    }
}

fn attr() -> abi::Attr {
    let (uid, gid) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
    abi::Attr {
        ino: DIRECTORY.0,
        mode: libc::S_IFDIR | libc::S_IXUSR,
        nlink: 2,
        uid,
        gid,
        ..abi::Attr::default()
    }
}
