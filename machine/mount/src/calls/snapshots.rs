//! Requests about anything in a `.snapshot`.

use std::time::Duration;

use larkfs_history::{Browser, Found, Listed};
use larkfs_vfs::{AccessMode, AttrReply, DirEntry, EntryReply, Fh, OpenReply, Origin, Vnode};
use rustix::io::Errno;

use super::Calls;
use super::attributes::sized;
use super::files::open_flags;
use super::names::{entries_max, entries_reply, fits_in};
use crate::errno::Result;
use crate::linux::callers::identify;
use crate::wire::abi::{
    AttrOut, EntryOut, FileLock, HandleIn, LseekIn, LseekOut, OpenIn, OpenOut, ReadIn, Size, op,
};
use crate::wire::{Reply, Request};

impl Calls {
    pub(super) async fn browse(&self, origin: Origin, mut request: Request) -> Result<Reply> {
        let (browser, Vnode(id)) = (&self.browser, request.vnode());
        Ok(match request.header.opcode {
            op::LOOKUP => {
                Reply::of(&entry_out(browser.lookup(id, &request.name()?, &identify(origin)).await?))
            }
            op::GETATTR => Reply::of(&AttrOut::from(AttrReply {
                attr: browser.attr(id).await?,
                timeout: Browser::ATTR_TIMEOUT,
            })),
            op::READLINK => Reply::data(browser.read(id, 0, u64::MAX).await?.into()),
            op::OPEN | op::OPENDIR => {
                let flags = open_flags(request.record::<OpenIn>()?.flags);
                if flags.access != AccessMode::ReadOnly || flags.truncate {
                    return Err(Errno::ROFS.into());
                }
                browser.check_reading(id, &identify(origin)).await?;
                let opened = OpenReply {
                    fh: Fh(browser.open(id)?),
                    direct_io: false,
                    keep_cache: false,
                    no_flush: true,
                };
                Reply::of(&OpenOut::from(opened))
            }
            op::RELEASE | op::RELEASEDIR => {
                browser.release(id, request.record::<HandleIn>()?.fh);
                Reply::default()
            }
            op::READ => {
                let ReadIn { offset, size, .. } = request.record()?;
                Reply::data(browser.read(id, offset, size.into()).await?.into())
            }
            op::READDIR => {
                let ReadIn { fh, offset, size, .. } = request.record()?;
                let entries = browser.list(id, fh, offset, entries_max(size)).await?.into_iter().zip(1..);
                let entry = |(Listed { name, entry }, count)| DirEntry { name, entry, next: offset + count };
                entries_reply(entries.map(entry).take_while(fits_in(size)))
            }
            op::LSEEK => {
                let LseekIn { offset, whence, .. } = request.record()?;
                let found = browser.seek(id, offset, whence.cast_signed() == libc::SEEK_DATA).await?;
                Reply::of(&LseekOut { offset: found.ok_or(Errno::NXIO)? })
            }
            op::GETXATTR => {
                let Size { size, .. } = request.record()?;
                let name = request.name()?;
                if name.starts_with(b"user.") {
                    browser.check_reading(id, &identify(origin)).await?;
                }
                sized(browser.xattrs(id).await?.get(&name).ok_or(Errno::NODATA)?, size)?
            }
            op::LISTXATTR => {
                let names = browser
                    .xattrs(id)
                    .await?
                    .into_keys()
                    .filter(|it| origin.uid == 0 || !it.starts_with(b"trusted."));
                sized(
                    &Vec::from_iter(names.flat_map(|name| name.into_iter().chain([0]))),
                    request.record::<Size>()?.size,
                )?
            }
            op::STATFS => self.statfs(origin).await?,
            // Nothing here can be written, so a lock has nothing to keep out.
            op::GETLK => Reply::of(&FileLock { kind: libc::F_UNLCK, ..FileLock::default() }),
            op::SETLK | op::SETLKW | op::FLUSH | op::FSYNC | op::FSYNCDIR => Reply::default(),
            op::SETATTR | op::SETXATTR | op::REMOVEXATTR | op::WRITE | op::FALLOCATE => Err(Errno::ROFS)?,
            op::CREATE | op::TMPFILE | op::MKNOD | op::MKDIR | op::SYMLINK | op::LINK => Err(Errno::ROFS)?,
            op::UNLINK | op::RMDIR | op::RENAME | op::RENAME2 => Err(Errno::ROFS)?,
            op::IOCTL => Err(Errno::NOTTY)?,
            _ => Err(Errno::NOSYS)?,
        })
    }
}

pub(super) fn entry_out(Found { id, attr }: Found) -> EntryOut {
    let attr = AttrReply { attr, timeout: Browser::ATTR_TIMEOUT };
    EntryReply { vnode: Vnode(id), attr, timeout: Duration::ZERO }.into()
}
