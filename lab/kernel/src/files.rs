//! System calls on descriptors, and loads and stores through mappings.

use std::cell::Cell;
use std::future::pending;
use std::ops::Range;
use std::rc::Rc;

use futures::future::{Either, select};
use larkfs_base::Bytes;
use larkfs_fs::{Attr, Lock, LockFamily, LockOwner, Seek, XattrMode};
use larkfs_host::Signal;
use larkfs_vfs::Payload::InMemory;
use larkfs_vfs::{
    AllocateMode, AttrChange, Error, Fh, Keeper, OpenFlags, OpenReply, Origin, ReadInto, Result, SystemCall,
    Time, Vfs, Vnode, WriteFlags,
};

use crate::inodes::Inode;
use crate::linux::{Linux, Thread};
use crate::names::Dentry;
use crate::pages::{PAGE_BYTES, Page, REQUEST_PAGES_MAX};

const WHOLE_FILE: Range<u64> = 0..u64::MAX;
const REQUEST_BYTES_MAX: usize = (REQUEST_PAGES_MAX * PAGE_BYTES) as usize;

/// `SIGBUS`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BusError;

/// What a descriptor shares with its requests in the background. It is released when the last of them has gone.
pub(crate) struct Opened {
    pub inode: Rc<Inode>,
    pub reply: OpenReply,
    linux: Rc<Linux>,
    flags: OpenFlags,
    opener: Origin,
    _name: Option<Rc<Dentry>>,
}

impl Drop for Opened {
    fn drop(&mut self) {
        let fh = self.reply.fh;
        self.linux.tell(move |vfs| vfs.release(fh));
    }
}

/// A descriptor, with a shared mapping of the whole file. If it is dropped, it is closed in the background.
pub struct File {
    opened: Rc<Opened>,
    is_mapped: Cell<bool>,
    is_closed: bool,
    /// See [`File::take_buffers_from`].
    buffers: Option<Box<File>>,
    /// See [`File::write_and_be_killed`].
    is_writer_killed: Cell<bool>,
    /// See [`File::kill_writer_in_hand`].
    kill_in_hand: Signal,
    /// See [`File::fault_after`].
    present_bytes: Cell<usize>,
}

impl Drop for File {
    fn drop(&mut self) {
        if !self.is_closed {
            let (opened, is_mapped) = (self.opened.clone(), self.is_mapped.clone());
            let file = File {
                opened,
                is_mapped,
                is_closed: true,
                buffers: None,
                is_writer_killed: Cell::new(false),
                kill_in_hand: Signal::default(),
                present_bytes: self.present_bytes.clone(),
            };
            self.opened.linux.host.spawn(async move { _ = file.close().await });
        }
    }
}

pub(crate) fn truncation(size: u64, fh: Fh) -> AttrChange {
    AttrChange { size: Some(size), mtime: Some(Time::Now), fh: Some(fh), ..AttrChange::default() }
}

/// Each page's index, and its part of `bytes`.
fn parts_of(bytes: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    (bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)).map(move |index| {
        let start = index * PAGE_BYTES;
        (index, bytes.start.saturating_sub(start)..(bytes.end - start).min(PAGE_BYTES))
    })
}

impl File {
    pub(crate) fn new(thread: &Thread, inode: Rc<Inode>, flags: OpenFlags, reply: OpenReply) -> File {
        let (linux, opener, _name) = (thread.linux.clone(), thread.origin, inode.latest_name());
        let opened = Rc::new(Opened { inode, reply, linux, flags, opener, _name });
        File {
            opened,
            is_mapped: Cell::new(false),
            is_closed: false,
            buffers: None,
            is_writer_killed: Cell::new(false),
            kill_in_hand: Signal::default(),
            present_bytes: usize::MAX.into(),
        }
    }

    /// From now on a cached write has its bytes in a mapping of that file, and may fault there before each page.
    pub fn take_buffers_from(&mut self, mapped: File) {
        self.buffers = Some(Box::new(mapped));
    }

    /// From now on a cached write finds a page of its buffer absent after each so many bytes. That ends its request.
    pub fn fault_after(&self, bytes: usize) {
        self.present_bytes.set(bytes);
    }

    fn begin(&self) -> (Thread, &Rc<Inode>, Fh) {
        self.begin_call(SystemCall::Other)
    }

    fn begin_call(&self, call: SystemCall) -> (Thread, &Rc<Inode>, Fh) {
        let Opened { linux, opener, inode, reply, .. } = &*self.opened;
        (linux.same_thread(*opener, call), inode, reply.fh)
    }

    /// A call that is one request.
    async fn ask<T>(&self, request: impl AsyncFnOnce(&Vfs, Origin, Vnode, Fh) -> Result<T>) -> Result<T> {
        let (thread, inode, fh) = self.begin();
        thread.ask(async |vfs, origin| request(vfs, origin, inode.vnode, fh).await).await
    }

    pub fn has_direct_io(&self) -> bool {
        self.opened.reply.direct_io
    }

    pub async fn stat(&self) -> Result<Attr> {
        let (thread, inode, _) = self.begin_call(SystemCall::Stat);
        thread.stat(inode, None).await
    }

    pub async fn set_attr(&self, change: AttrChange) -> Result<()> {
        let (thread, inode, _) = self.begin();
        thread.set_attr(inode, change).await
    }

    pub async fn truncate(&self, size: u64) -> Result<()> {
        let (thread, inode, fh) = self.begin_call(SystemCall::Truncate);
        thread.set_attr(inode, truncation(size, fh)).await
    }

    pub async fn xattr(&self, name: &[u8]) -> Result<Bytes> {
        self.ask(async |vfs, origin, vnode, _| vfs.getxattr(origin, vnode, name).await).await
    }

    pub async fn set_xattr(&self, name: &[u8], value: &[u8]) -> Result<()> {
        let _locked = self.opened.inode.lock.exclusive().await;
        self.ask(async |vfs, origin, vnode, _| {
            vfs.setxattr(origin, vnode, name, value, XattrMode::Either, false).await
        })
        .await
    }

    pub async fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        if self.has_direct_io() {
            return self.read_directly(offset, len).await;
        }
        let (thread, inode, fh) = self.begin();
        thread.stat(inode, Some(fh)).await?;
        self.copy_pages(&thread, offset..offset + len as u64).await
    }

    /// `sendfile`, which goes by the size and the pages that the kernel has, even with direct I/O.
    pub async fn send(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let (thread, inode, _) = self.begin();
        while thread.linux.is_barred() && thread.stat(inode, None).await?.size > inode.size() {
            thread.linux.host.sleep(std::time::Duration::from_millis(1)).await;
        }
        self.copy_pages(&thread, offset..offset + len as u64).await
    }

    /// `POSIX_FADV_WILLNEED`, which begins a read ahead of these pages.
    pub fn advise(&self, pages: Range<u64>) {
        self.begin().0.read_ahead(&self.opened, pages)
    }

    async fn copy_pages(&self, thread: &Thread, wanted: Range<u64>) -> Result<Vec<u8>> {
        let (inode, end, mut bytes) = (&self.opened.inode, wanted.end, Vec::new());
        for (index, part) in parts_of(wanted) {
            let in_file = || inode.size().saturating_sub(index * PAGE_BYTES).clamp(part.start, part.end);
            if in_file() == part.start {
                break;
            }
            let page = thread.page(&self.opened, index, end.div_ceil(PAGE_BYTES)).await?;
            if bytes.is_empty() || in_file() < PAGE_BYTES {
                let (holders, holder) = (&thread.linux.page_holders, (inode.vnode, thread.origin.thread));
                holders.borrow_mut().insert(holder);
                thread.may_be_preempted().await;
                holders.borrow_mut().remove(&holder);
            }
            bytes.extend_from_slice(&page.bytes(part.start..in_file()));
            if in_file() < part.end {
                break;
            }
        }
        Ok(bytes)
    }

    async fn read_directly(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let ((thread, inode, fh), mut bytes) = (self.begin(), Vec::new());
        if thread.linux.settings.is_recent {
            thread.write_back(inode, offset..offset + len as u64).await;
        }
        thread.await_copies_in(inode, &(offset..offset + len as u64)).await;
        loop {
            let (at, asked) = (offset + bytes.len() as u64, REQUEST_BYTES_MAX.min(len - bytes.len()));
            let read = thread.inquire(async |vfs, origin| {
                vfs.read(origin, inode.vnode, fh, at, asked, ReadInto::Buffer).await
            });
            let part = read.await?;
            part.pieces().iter().for_each(|piece| bytes.extend_from_slice(piece));
            if part.len() < asked || bytes.len() == len {
                return Ok(bytes);
            }
        }
    }

    /// A `read` after `fcntl` has added `O_DIRECT`. Linux takes what the file has gained since a short answer from its pages.
    pub async fn read_with_added_flag(&self, offset: u64, len: usize) -> Result<Vec<u8>> {
        let (thread, inode, fh) = self.begin();
        thread.stat(inode, Some(fh)).await?;
        let read = thread.inquire(async |vfs, origin| {
            vfs.read(origin, inode.vnode, fh, offset, len, ReadInto::BufferAtOnce).await
        });
        let mut bytes = read.await?.to_bytes().to_vec();
        thread.may_be_preempted().await;
        let rest = offset + bytes.len() as u64..offset + len as u64;
        if rest.start < rest.end.min(inode.size()) {
            bytes.extend(self.copy_pages(&thread, rest).await?);
        }
        Ok(bytes)
    }

    /// A page fault, unless the page is mapped.
    async fn map(
        &self,
        thread: &Thread,
        index: u64,
        to_store: bool,
    ) -> std::result::Result<Rc<Page>, BusError> {
        let Opened { inode, .. } = &*self.opened;
        if !self.is_mapped.replace(true) && self.has_direct_io() {
            thread.drop_pages(inode, WHOLE_FILE).await;
        }
        let is_usable = |page: &Rc<Page>| page.is_mapped.get() && (page.is_dirty.get() || !to_store);
        let is_past_end = || index * PAGE_BYTES >= inode.size();
        loop {
            if let Some(page) = inode.pages.get(index).filter(is_usable) {
                return Ok(page);
            } else if is_past_end() {
                return Err(BusError);
            }
            // A store to a page that is mapped already does not look whether it has been filled.
            let page = match inode.pages.get(index).filter(|page| page.is_mapped.get()) {
                Some(page) => page,
                None => thread.page(&self.opened, index, index + 1).await.map_err(|_| BusError)?,
            };
            if inode.pages.has(index, &page)
                && let locked = inode.pages.lock(index).await
                && Rc::ptr_eq(&locked.0, &page)
                && !is_past_end()
            {
                if to_store {
                    inode.pages.copies_answered(index..index + 1).await;
                    // The keeper's sweep waits for no lock.
                    if !inode.pages.has(index, &page) {
                        continue;
                    }
                }
                page.is_mapped.set(true);
                page.is_dirty.update(|is_dirty| is_dirty || to_store);
            }
        }
    }

    /// Reads through the mapping.
    pub async fn load(&self, offset: u64, len: usize) -> std::result::Result<Vec<u8>, BusError> {
        let ((thread, ..), mut bytes) = (self.begin(), Vec::new());
        for (index, part) in parts_of(offset..offset + len as u64) {
            bytes.extend_from_slice(&self.map(&thread, index, false).await?.bytes(part));
        }
        Ok(bytes)
    }

    /// Writes through the mapping.
    pub async fn store(&self, offset: u64, mut data: &[u8]) -> std::result::Result<(), BusError> {
        let ((thread, inode, _), this) = (self.begin(), Rc::downgrade(&self.opened));
        inode.pages.mappers.borrow_mut().retain(|it| it.strong_count() > 0 && !it.ptr_eq(&this));
        inode.pages.mappers.borrow_mut().push(this);
        for (index, part) in parts_of(offset..offset + data.len() as u64) {
            let piece = data.split_off(..(part.end - part.start) as usize).expect("the parts add up");
            self.map(&thread, index, true).await?.put(part.start, piece);
        }
        Ok(())
    }

    /// A direct read of another file into one page of the mapping. That is pinned while `device` puts bytes at its start.
    pub async fn take_direct_input(&self, index: u64, device: impl AsyncFnOnce(&dyn Fn(&[u8]))) {
        self.store(index * PAGE_BYTES, &[]).await.expect("nothing is stored");
        let page = self.map(&self.begin().0, index, true).await.expect("the page can be pinned");
        device(&|data| page.put(0, data)).await;
        page.is_dirty.set(true);
    }

    /// Has the node drop the file's unsaved writes, as if it had lost a write-back.
    pub fn fence(&self) {
        let vnode = self.opened.inode.vnode;
        self.opened.linux.tell(move |vfs| vfs.lose_write_back(vnode))
    }

    /// `sync_file_range`, which does not wait.
    pub async fn begin_write_back(&self, bytes: Range<u64>) {
        let (thread, inode, _) = self.begin();
        drop(thread.begin_write_back(inode, bytes).await)
    }

    /// `munmap`. A later load or store maps the file again.
    pub async fn unmap(&self) {
        let (thread, inode, _) = self.begin();
        thread.write_back(inode, WHOLE_FILE).await
    }

    /// `offset` is ignored if the file was opened to append.
    pub async fn write(&self, offset: u64, data: impl Into<Bytes>) -> Result<()> {
        self.write_with(SystemCall::PLAIN_WRITE, self.opened.flags.append, Some(offset), data.into()).await
    }

    /// A cached write whose thread is killed before the node has read its request, so that Linux takes that back.
    pub async fn write_and_be_killed(&self, offset: u64, data: impl Into<Bytes>) {
        self.is_writer_killed.set(true);
        assert_eq!(self.write(offset, data).await, Err(Error::Interrupted));
    }

    /// The same for a write within one page, from Linux 7.3 on. That goes on taking the page for filled.
    pub async fn write_and_be_killed_in_filled_page(&self, offset: u64, data: impl Into<Bytes>) {
        self.write_and_be_killed(offset, data).await;
        self.opened.inode.pages.get(offset / PAGE_BYTES).inspect(|page| page.is_filled.set(true));
    }

    /// Kills the thread of the cached write whose request the node has now.
    pub fn kill_writer_in_hand(&self) {
        self.kill_in_hand.notify();
    }

    /// A write whose system call the node cannot look at.
    pub async fn write_unseen(&self, offset: u64, data: impl Into<Bytes>) -> Result<()> {
        self.write_with(SystemCall::UNSEEN, self.opened.flags.append, Some(offset), data.into()).await
    }

    /// A write after `fcntl` has added `O_APPEND`.
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<()> {
        self.write_with(SystemCall::PLAIN_WRITE, true, None, data.into()).await
    }

    /// The same, by a system call that the node cannot look at.
    pub async fn append_unseen(&self, data: impl Into<Bytes>) -> Result<()> {
        self.write_with(SystemCall::UNSEEN, true, None, data.into()).await
    }

    /// A write with `RWF_APPEND`.
    pub async fn append_once(&self, data: impl Into<Bytes>) -> Result<()> {
        let call = SystemCall::Write { appends: Some(true), parts: 1 };
        self.write_with(call, self.opened.flags.append, None, data.into()).await
    }

    /// The same through io_uring.
    pub async fn append_once_unseen(&self, data: impl Into<Bytes>) -> Result<()> {
        let call = SystemCall::Unknown { is_asynchronous: true };
        self.write_with(call, self.opened.flags.append, None, data.into()).await
    }

    /// `append` is the descriptor's flag. Without an `offset` the call appends all the same.
    async fn write_with(
        &self,
        call: SystemCall,
        append: bool,
        offset: Option<u64>,
        mut data: Bytes,
    ) -> Result<()> {
        let ((thread, inode, fh), sync) = (self.begin_call(call), self.opened.flags.sync);
        let flags = WriteFlags { direct: self.has_direct_io(), append, sync, clears_set_ids: false };
        if matches!(call, SystemCall::Write { .. }) {
            thread.linux.write_lengths.borrow_mut().insert(thread.origin.thread, data.len() as u64);
        }
        let locked = inode.lock.exclusive().await;
        let offset = offset.filter(|_| !append);
        let mut at = offset.unwrap_or(inode.size());
        let (start, end) = (at, at + data.len() as u64);
        if !flags.direct {
            thread.may_be_preempted().await;
            thread.ask_for_capabilities(inode).await;
            inode.lacks_capabilities.set(true);
            thread.clear_from_old_end(inode, inode.size()..start).await;
        } else if thread.linux.settings.is_recent {
            thread.write_back(inode, at..end).await;
            thread.drop_pages(inode, at..end).await;
        } else if inode.pages.has_copy(&(at..end)) {
            thread.await_copies(inode).await;
        }
        let resizing = inode.resize_if(!flags.direct && end > inode.size());
        let mut written = Ok(());
        while !data.is_empty() && written.is_ok() {
            let len = data.len().min(REQUEST_BYTES_MAX);
            let count = match flags.direct {
                true => {
                    let piece = InMemory(data.split_to(len));
                    let write = thread
                        .ask(async |vfs, origin| vfs.write(origin, inode.vnode, fh, at, piece, flags).await);
                    write.await.map(|()| len as u64)
                }
                false => {
                    let len = len.min(self.present_bytes.get()) as u64;
                    self.write_through(&thread, at..at + len, &mut data, flags).await
                }
            };
            written = count.map(|count| at += count);
        }
        if at > start {
            if flags.direct && thread.linux.settings.is_recent {
                thread.drop_pages(inode, start..at).await;
            }
            thread.linux.note_written(inode, at);
        }
        // A short count is a failure here.
        written?;
        drop((resizing, locked));
        if sync && !flags.direct { self.fsync().await } else { Ok(()) }
    }

    /// Copies the start of `data` into the pages, and sends it. The request ends at the first page that is then still
    /// not filled, which stays locked. Returns its length.
    async fn write_through(
        &self,
        thread: &Thread,
        bytes: Range<u64>,
        data: &mut Bytes,
        flags: WriteFlags,
    ) -> Result<u64> {
        let (inode, fh, at) = (&self.opened.inode, self.opened.reply.fh, bytes.start);
        let (mut len, mut pages, mut _last_locked) = (0, Vec::new(), None);
        for (index, part) in parts_of(bytes) {
            if let Some(mapped) = &self.buffers {
                let pages = mapped.opened.inode.size().div_ceil(PAGE_BYTES);
                mapped.map(thread, index % pages, false).await.or(Err(Error::Unusable))?;
            }
            let (locked, count) = (inode.pages.lock(index).await, (part.end - part.start) as usize);
            locked.0.put(part.start, &data[len..][..count]);
            locked.0.is_filled.update(|is_filled| is_filled || part == (0..PAGE_BYTES));
            pages.push((locked.0.clone(), part));
            len += count;
            if !locked.0.is_filled.get() {
                _last_locked = Some(locked);
                break;
            }
        }
        tracing::debug!(vnode = ?inode.vnode, at, len, "a write is in the pages");
        *data = data.slice(len..);
        inode.pages.copies_answered(at / PAGE_BYTES..at / PAGE_BYTES + pages.len() as u64).await;
        // The request takes its bytes from the pages only when the node reads it.
        let piece = || {
            InMemory(Vec::from_iter(pages.iter().map(|(it, part)| it.bytes(part.clone()))).concat().into())
        };
        let written = if self.is_writer_killed.take() {
            thread.linux.has_gap.set(true);
            inode.is_partly_expired.set(true);
            Err(Error::Interrupted)
        } else {
            let serve = async |vfs: &Vfs, origin| {
                let write = Box::pin(vfs.write(origin, inode.vnode, fh, at, piece(), flags));
                match select(write, self.kill_in_hand.notified()).await {
                    Either::Left((written, _)) => written,
                    Either::Right((_, write)) => {
                        vfs.end_killed_write(inode.vnode, write).await.unwrap_or(Err(Error::Interrupted))
                    }
                }
            };
            thread.ask(serve).await
        };
        written.inspect_err(|_| pages.iter().for_each(|(page, _)| page.is_filled.set(false)))?;
        Ok(len as u64)
    }

    pub async fn allocate(&self, bytes: Range<u64>, mode: AllocateMode) -> Result<()> {
        let (thread, inode, fh) =
            self.begin_call(SystemCall::Allocate { start: bytes.start, end: bytes.end });
        let _locked = inode.lock.exclusive().await;
        if mode.zero {
            thread.write_back(inode, bytes.clone()).await;
            thread.await_copies(inode).await;
        }
        let _resizing = inode.resize_if(!mode.keep_size);
        thread
            .ask(async |vfs, origin| vfs.fallocate(origin, inode.vnode, fh, bytes.clone(), mode).await)
            .await?;
        if !mode.keep_size {
            if thread.linux.settings.is_recent {
                thread.clear_from_old_end(inode, inode.size()..bytes.end).await;
            }
            thread.linux.note_written(inode, bytes.end);
        }
        if mode.zero {
            thread.clear_pages(inode, bytes).await;
        }
        inode.is_partly_expired.set(true);
        Ok(())
    }

    /// `lseek` to the end.
    pub async fn end(&self) -> Result<u64> {
        let (thread, inode, fh) = self.begin_call(SystemCall::Seek);
        let _locked = inode.lock.exclusive().await;
        thread.stat(inode, Some(fh)).await.map(|_| inode.size())
    }

    pub async fn seek(&self, offset: u64, to: Seek) -> Result<u64> {
        let _locked = self.opened.inode.lock.exclusive().await;
        self.ask(async |vfs, origin, _, fh| vfs.lseek(origin, fh, offset, to).await).await
    }

    /// Each descriptor owns its own locks.
    fn lock_owner(&self, family: LockFamily) -> LockOwner {
        LockOwner { family, id: self.opened.reply.fh.0 }
    }

    pub async fn lock(
        &self,
        family: LockFamily,
        range: Range<u64>,
        exclusive: bool,
        wait: bool,
    ) -> Result<()> {
        let lock = Lock { owner: self.lock_owner(family), range, exclusive, pid: 1 };
        self.ask(async |vfs, origin, _, fh| match wait {
            true => vfs.lock(origin, fh, lock, pending()).await,
            false => vfs.try_lock(origin, fh, lock).await,
        })
        .await
    }

    pub async fn unlock(&self, family: LockFamily, range: Range<u64>) -> Result<()> {
        self.ask(async |vfs, origin, _, fh| vfs.unlock(origin, fh, self.lock_owner(family), range).await)
            .await
    }

    pub async fn fsync(&self) -> Result<()> {
        let (thread, inode, fh) = self.begin();
        thread.fsync(inode, fh).await
    }

    /// The last step of closing a copy of the descriptor, which holds no lock.
    pub async fn close_copy(&self) -> Result<()> {
        self.ask(async |vfs, origin, vnode, fh| vfs.flush(origin, vnode, fh, fh.0).await).await
    }

    /// The same by another thread of the opener's process.
    pub async fn close_in_other_thread(&self) -> Result<()> {
        let Opened { linux, opener, inode, reply, .. } = &*self.opened;
        let thread = linux.thread(opener.uid, SystemCall::Other, None);
        linux.processes.borrow_mut().insert(thread.origin.thread, opener.thread);
        thread.ask(async |vfs, origin| vfs.flush(origin, inode.vnode, reply.fh, reply.fh.0).await).await
    }

    /// For a file that has no descriptor, as that of a program which ends.
    pub fn let_go(mut self) {
        self.is_closed = true;
    }

    pub async fn close(mut self) -> Result<()> {
        self.is_closed = true;
        let (thread, inode, fh) = self.begin();
        thread.write_back(inode, WHOLE_FILE).await;
        let locked = inode.lock.exclusive().await;
        thread.await_copies(inode).await;
        drop(locked);
        inode.pages.error.take().map_or(Ok(()), Err)?;
        thread.ask(async |vfs, origin| vfs.flush(origin, inode.vnode, fh, fh.0).await).await
    }
}
