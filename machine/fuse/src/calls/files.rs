//! Requests on open files.

use futures::channel::oneshot;
use larkfs_base::{Bytes, Ino};
use larkfs_client::{Access, Allocate, Handle, LockFamily, LockOwner, Place, Seek};
use larkfs_host::Lane;
use larkfs_runtime::defer;
use rustix::io::Errno;

use super::Server;
use super::privileges::{revocation, revocation_by};
use crate::errno::Result;
use crate::wire::abi::{
    self, CopyFileRangeIn, FallocateIn, FlushIn, HandleIn, LseekIn, LseekOut, OpenIn, OpenOut, ReadIn, Size,
    WriteIn,
};
use crate::wire::{Reply, Request, WRITE_BYTES_MAX};

/// `copy_file_range` may always copy less than it was asked to.
const COPY_BYTES_MAX: usize = 8 * WRITE_BYTES_MAX;

impl Server {
    pub(super) async fn open(&self, mut request: Request) -> Result<Reply> {
        let OpenIn { flags } = request.record()?;
        let handle = self.client.open(request.ino(), access_of(flags)).await?;
        let opened = self.opened(request.ino(), handle, flags)?;
        if !self.grants.has_attrs(request.ino()) {
            // The caller may be interrupted meanwhile, and would never release the handle.
            let mut unclaimed = Unclaimed { server: self, ino: request.ino(), handle: Some(handle) };
            self.client.show_size(handle).await?;
            unclaimed.handle = None;
        }
        Ok(Reply::of(&opened))
    }

    pub(super) fn opened(&self, ino: Ino, handle: Handle, flags: u32) -> Result<OpenOut> {
        let for_reading = flags as i32 & libc::O_ACCMODE != libc::O_WRONLY;
        if !for_reading {
            self.client.make_write_only(handle)?;
        }
        if flags & libc::O_DSYNC as u32 != 0 {
            self.synchronous.borrow_mut().insert(handle);
        }
        let keep = if self.pages.opened(ino, for_reading) { abi::FOPEN_KEEP_CACHE } else { 0 };
        Ok(OpenOut { fh: handle.0, open_flags: abi::FOPEN_DIRECT_IO | keep, padding: 0 })
    }

    pub(super) async fn read(&self, read: ReadIn) -> Result<Reply> {
        let (handle, process) =
            (Handle(read.fh), LockOwner { family: LockFamily::Fcntl, id: read.lock_owner });
        let data = self.client.read(handle, read.offset, read.size as usize).await?;
        self.client.check_lock_owner(handle, process)?;
        Ok(Reply::data(data))
    }

    /// A failed fill would crash the program that touched the page, so this waits out a lapse.
    pub(super) async fn fill_pages(&self, request: &Request, read: ReadIn) {
        let (unique, ino) = (request.header.unique, request.ino());
        loop {
            let deadline = self.pages.admit_fill(ino).await;
            let data = match self.client.fill_pages(Handle(read.fh), read.offset, read.size as usize).await {
                Ok(data) => data,
                Err(error) => return self.reply(unique, Err(error.into())),
            };
            let (end, is_in_the_way) =
                (read.offset + data.len() as u64, || self.client.is_dropping_pages(ino));
            let is_sound =
                data.len() == read.size as usize || self.copies.shorten(ino, end, is_in_the_way).await;
            let (device, baton) = (self.device.clone(), self.baton.clone());
            let (too_late, was_too_late) = oneshot::channel();
            defer(move || {
                if device.reply_by(deadline, unique, data) == Err(Errno::TIMEDOUT) {
                    baton.enter(|_, _| too_late.send(()).is_ok());
                }
            });
            if was_too_late.await.is_err() {
                if !is_sound {
                    self.pages.drop_all(ino).await;
                }
                return;
            }
        }
    }

    pub(super) async fn write(&self, mut request: Request) -> Result<Reply> {
        let WriteIn { fh, offset, size, write_flags, flags, .. } = request.record()?;
        let data = request.bytes(size as usize)?;
        if write_flags & abi::WRITE_CACHE != 0 {
            self.client.write_back(Handle(fh), offset, data).await?;
        } else {
            self.copies.await_renewal(request.ino()).await;
            // The kernel's idea of where the file ends may be stale.
            let place = if flags & libc::O_APPEND as u32 != 0 { Place::End } else { Place::At(offset) };
            let revoke = revocation(write_flags & abi::WRITE_KILL_SUIDGID != 0);
            self.client.write_revoking(Handle(fh), place, data, revoke).await?;
            // Under direct I/O, the kernel sends no `fsync` for this. `O_SYNC` includes it.
            if flags & libc::O_DSYNC as u32 != 0 {
                self.client.fsync(Handle(fh)).await?;
            }
            self.extended(request.ino(), offset, size.into());
        }
        Ok(Reply::of(&Size { size, padding: 0 }))
    }

    /// Left to itself, the kernel would copy through its page cache.
    pub(super) async fn copy(&self, mut request: Request) -> Result<Reply> {
        let CopyFileRangeIn { fh_in, off_in, nodeid_out, fh_out, off_out, len, .. } = request.record()?;
        let _resizing = self.copies.begin_resizing(Ino(nodeid_out));
        let read = self.client.read(Handle(fh_in), off_in, len.min(COPY_BYTES_MAX as u64) as usize).await?;
        let size = read.len() as u32;
        if size > 0 {
            let data = self.host.blocking(Lane::Compute, move || Bytes::from(read.pieces().concat())).await;
            let (target, revoke) = (Handle(fh_out), revocation_by(request.header));
            self.client.write_revoking(target, Place::At(off_out), data, revoke).await?;
            // Unlike a write's, this request does not carry the descriptor's flags.
            if self.synchronous.borrow().contains(&target) {
                self.client.fsync(target).await?;
            }
            self.extended(Ino(nodeid_out), off_out, size.into());
        }
        Ok(Reply::of(&Size { size, padding: 0 }))
    }

    pub(super) async fn fallocate(&self, mut request: Request) -> Result<Reply> {
        let FallocateIn { fh, offset, length, mode, .. } = request.record()?;
        let zero = match mode as i32 & !libc::FALLOC_FL_KEEP_SIZE {
            0 => false,
            libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE => true,
            _ => Err(Errno::OPNOTSUPP)?,
        };
        let _resizing = self.copies.begin_resizing(request.ino());
        let how = Allocate {
            zero,
            grow: mode as i32 & libc::FALLOC_FL_KEEP_SIZE == 0,
            revoke: revocation_by(request.header),
        };
        self.client
            .fallocate(Handle(fh), offset..offset.checked_add(length).ok_or(Errno::FBIG)?, how)
            .await?;
        if how.grow {
            self.extended(request.ino(), offset, length);
        }
        Ok(Reply::default())
    }

    /// The kernel takes the file to reach at least to the end of what it has written.
    fn extended(&self, ino: Ino, offset: u64, len: u64) {
        self.copies.extend(ino, offset.saturating_add(len));
    }

    pub(super) async fn seek(&self, mut request: Request) -> Result<Reply> {
        let LseekIn { fh, offset, whence, .. } = request.record()?;
        let to = match whence as i32 {
            libc::SEEK_DATA => Seek::Data,
            libc::SEEK_HOLE => Seek::Hole,
            _ => Err(Errno::INVAL)?,
        };
        Ok(Reply::of(&LseekOut { offset: self.client.seek(Handle(fh), offset, to).await? }))
    }

    pub(super) async fn fsync(&self, mut request: Request) -> Result<Reply> {
        let HandleIn { fh } = request.record()?;
        self.client.fsync(Handle(fh)).await?;
        Ok(Reply::default())
    }

    pub(super) async fn flush(&self, mut request: Request) -> Result<Reply> {
        let FlushIn { fh, lock_owner, .. } = request.record()?;
        self.client.flush(Handle(fh), Some(LockOwner { family: LockFamily::Fcntl, id: lock_owner })).await?;
        Ok(Reply::default())
    }

    pub(super) fn release(&self, mut request: Request) -> Result<Reply> {
        let HandleIn { fh } = request.record()?;
        self.close(request.ino(), Handle(fh));
        Ok(Reply::default())
    }

    fn close(&self, ino: Ino, handle: Handle) {
        self.client.release(handle);
        self.synchronous.borrow_mut().remove(&handle);
        self.pages.closed(ino);
    }
}

/// Closes a handle when it is dropped, unless that has been taken out.
struct Unclaimed<'a> {
    server: &'a Server,
    ino: Ino,
    handle: Option<Handle>,
}

impl Drop for Unclaimed<'_> {
    fn drop(&mut self) {
        self.handle.inspect(|&handle| self.server.close(self.ino, handle));
    }
}

pub(super) fn access_of(open_flags: u32) -> Access {
    match open_flags as i32 {
        flags if flags & libc::O_TRUNC != 0 => Access::Truncate,
        flags if flags & libc::O_ACCMODE == libc::O_RDONLY => Access::Read,
        _ => Access::Write,
    }
}
