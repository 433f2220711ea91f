//! The page cache of one inode.
//!
//! A page is locked while it is filled or written through, and dropping it waits for that. A thread that has taken a page
//! keeps it even if it is dropped.
//!
//! Before Linux 6.16 a write-back is a **copy**. Its page can be cleared or dropped while that is still in the queue, but is
//! not stored to, written or filled until it has been answered.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::{Rc, Weak};

use futures::FutureExt;
use futures::future::maybe_done;
use larkfs_base::Bytes;
use larkfs_host::{Permit, Signal};
use larkfs_vfs::{Error, Fh, Keeper, Kernel, Origin, ReadInto, Result, SystemCall, Vfs};

use crate::files::Opened;
use crate::inodes::{Inode, RwLock};
use crate::linux::Thread;
use crate::stops::CLEARERS;

pub(crate) const PAGE_BYTES: u64 = 4096;
const READ_AHEAD_PAGES: u64 = 8;
pub(crate) const REQUEST_PAGES_MAX: u64 = 256;
static ZEROES: [u8; PAGE_BYTES as usize] = [0; _];

#[derive(Default)]
pub(crate) struct Page {
    bytes: RefCell<Bytes>,
    pub is_filled: Cell<bool>,
    pub is_dirty: Cell<bool>,
    pub is_mapped: Cell<bool>,
    is_locked: Cell<bool>,
    is_being_written: Cell<bool>,
    changed: Signal,
}

/// Unlocks its page when it is dropped.
pub(crate) struct Locked(pub Rc<Page>);

impl Drop for Locked {
    fn drop(&mut self) {
        self.0.is_locked.set(false);
        self.0.changed.notify();
    }
}

impl Page {
    pub fn bytes(&self, part: Range<u64>) -> Bytes {
        self.bytes.borrow().slice(part.start as usize..part.end as usize)
    }

    pub fn put(&self, at: u64, data: &[u8]) {
        let mut bytes = self.bytes.borrow().to_vec();
        bytes[at as usize..][..data.len()].copy_from_slice(data);
        self.bytes.replace(bytes.into());
    }

    fn clear(&self, part: Range<u64>) {
        self.put(part.start, &ZEROES[..(part.end - part.start) as usize]);
    }

    fn try_lock(self: &Rc<Self>) -> Option<Locked> {
        (!self.is_locked.replace(true)).then(|| Locked(self.clone()))
    }

    /// Also waits for its write-back.
    async fn lock(self: &Rc<Self>) -> Locked {
        let locked = self.changed.wait_for(|| self.try_lock()).await;
        self.written().await;
        locked
    }

    async fn written(&self) {
        self.changed.wait_until(|| !self.is_being_written.get()).await
    }
}

#[derive(Default)]
pub(crate) struct PageCache {
    pages: RefCell<BTreeMap<u64, Rc<Page>>>,
    /// Each write-back shares it.
    writing_back: RwLock,
    /// The index of each unanswered copy.
    copies: RefCell<Vec<u64>>,
    copy_answered: Signal,
    /// The handles with a shared mapping that may be stored to.
    pub mappers: RefCell<Vec<Weak<Opened>>>,
    /// Of a write-back, until it is reported.
    pub error: Cell<Option<Error>>,
}

impl PageCache {
    pub fn get(&self, index: u64) -> Option<Rc<Page>> {
        self.pages.borrow().get(&index).cloned()
    }

    fn get_or_add(&self, index: u64) -> Rc<Page> {
        let blank = || Rc::new(Page { bytes: Bytes::from_static(&ZEROES).into(), ..Page::default() });
        self.pages.borrow_mut().entry(index).or_insert_with(blank).clone()
    }

    pub fn has(&self, index: u64, page: &Rc<Page>) -> bool {
        self.get(index).is_some_and(|it| Rc::ptr_eq(&it, page))
    }

    /// Adds the page if it is absent.
    pub async fn lock(&self, index: u64) -> Locked {
        loop {
            let locked = self.get_or_add(index).lock().await;
            if self.has(index, &locked.0) {
                return locked;
            }
        }
    }

    /// Locks the first page of the range, and shortens that to what follows.
    async fn lock_next(&self, indices: &mut Range<u64>) -> Option<(u64, Locked)> {
        loop {
            let (index, page) =
                self.pages.borrow().range(indices.clone()).next().map(|(&at, it)| (at, it.clone()))?;
            indices.start = index + 1;
            let locked = page.lock().await;
            if self.has(index, &page) {
                return Some((index, locked));
            }
        }
    }

    /// Removes the pages that nobody uses, and waits for none.
    pub fn evict(&self, indices: Range<u64>) {
        self.pages.borrow_mut().retain(|&index, page| {
            !indices.contains(&index)
                || Rc::strong_count(page) > 1
                || page.is_mapped.get()
                || page.is_dirty.get()
        });
    }

    /// The bytes of each page that is filled, or of each that is not.
    pub fn ranges(&self, are_filled: bool) -> Vec<Range<u64>> {
        let pages = self.pages.borrow();
        let chosen = pages.iter().filter(|(_, page)| page.is_filled.get() == are_filled);
        chosen.map(|(index, _)| index * PAGE_BYTES..(index + 1) * PAGE_BYTES).collect()
    }

    pub fn has_copy(&self, bytes: &Range<u64>) -> bool {
        self.copies.borrow().iter().any(|it| indices(bytes).contains(it))
    }

    /// Waits for each page that is being written when this gets to it, however late that has begun.
    pub async fn follow_write_backs(&self, bytes: Range<u64>) {
        let next = |rest| {
            let pages = self.pages.borrow();
            pages
                .range(rest)
                .find(|it| it.1.is_being_written.get())
                .map(|(&index, page)| (index, page.clone()))
        };
        let mut rest = indices(&bytes);
        while let Some((index, page)) = next(rest.clone()) {
            page.written().await;
            rest.start = index + 1;
        }
    }

    pub async fn copies_answered(&self, indices: Range<u64>) {
        self.copy_answered.wait_until(|| !self.copies.borrow().iter().any(|it| indices.contains(it))).await
    }

    /// Waits for the write-backs that are under way. No more are sent until the result is dropped.
    pub async fn stop_write_back(&self) -> Permit {
        self.writing_back.exclusive().await
    }
}

fn indices(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

impl Thread {
    /// Returns a page that has been filled. The caller is going to want those before `wanted_to` as well.
    pub async fn page(&self, file: &Rc<Opened>, index: u64, wanted_to: u64) -> Result<Rc<Page>> {
        let cache = &file.inode.pages;
        match cache.get(index) {
            Some(page) if page.is_filled.get() => return Ok(page),
            Some(_) => {}
            None => self.read_ahead(file, index..wanted_to.max(index + READ_AHEAD_PAGES)),
        }
        let locked = cache.lock(index).await;
        let page = locked.0.clone();
        if !page.is_filled.get() {
            self.fill(self.origin, file, index, vec![locked]).await?;
        }
        Ok(page)
    }

    pub fn read_ahead(&self, file: &Rc<Opened>, Range { start, end }: Range<u64>) {
        let cache = &file.inode.pages;
        let end = end.min(start + REQUEST_PAGES_MAX).min(file.inode.size().div_ceil(PAGE_BYTES));
        let absent = (start..end).take_while(|&index| cache.get(index).is_none());
        let (pages, file) =
            (Vec::from_iter(absent.filter_map(|it| cache.get_or_add(it).try_lock())), file.clone());
        if !pages.is_empty() {
            let origin = self.origin;
            self.in_background(async move |thread| _ = thread.fill(origin, &file, start, pages).await);
        }
    }

    /// A read ahead names the thread that has begun it.
    async fn fill(&self, origin: Origin, file: &Opened, first: u64, pages: Vec<Locked>) -> Result<()> {
        let (inode, offset, len) = (&file.inode, first * PAGE_BYTES, pages.len() * ZEROES.len());
        inode.pages.copies_answered(first..first + pages.len() as u64).await;
        let asked_at = self.linux.attr_version.get();
        // The mount fills them again if there has been a lapse meanwhile.
        let read = self.inquire(async |vfs, _| {
            loop {
                let lapses = self.linux.lapses();
                let bytes =
                    vfs.read(origin, inode.vnode, file.reply.fh, offset, len, ReadInto::Pages).await?;
                if self.linux.lapses() == lapses {
                    return Ok((bytes.to_bytes(), lapses));
                }
            }
        });
        let (mut bytes, lapses) = read.await?;
        tracing::debug!(vnode = ?inode.vnode, offset, len, got = bytes.len(), "pages are filled");
        // A short answer is taken for the end of the file.
        let end = offset + bytes.len() as u64;
        if bytes.len() < len
            && end < inode.size()
            && asked_at >= inode.version.get()
            && !inode.is_resizing.get()
        {
            self.linux.void_answers(inode);
            inode.set_size(end);
        }
        for Locked(page) in &pages {
            let part = bytes.split_to(bytes.len().min(ZEROES.len()));
            let padding = &ZEROES[part.len()..];
            page.bytes.replace(if padding.is_empty() { part } else { [&part, padding].concat().into() });
            page.is_filled.set(true);
        }
        // A sweep has been waiting for these pages.
        if self.linux.lapses() != lapses {
            let filled = first..first + pages.len() as u64;
            inode.pages.pages.borrow_mut().retain(|index, _| !filled.contains(index));
        }
        Ok(())
    }

    /// Writes back and removes each page in turn.
    pub async fn drop_pages(&self, inode: &Rc<Inode>, bytes: Range<u64>) {
        let mut rest = indices(&bytes);
        inode.pages.pages.borrow().range(rest.clone()).for_each(|(_, page)| page.is_mapped.set(false));
        while let Some((index, locked)) = inode.pages.lock_next(&mut rest).await {
            if locked.0.is_dirty.get() {
                self.write_page(inode, index, &locked.0);
                locked.0.written().await;
                inode.pages.copies_answered(index..index + 1).await;
            }
            tracing::debug!(vnode = ?inode.vnode, offset = index * PAGE_BYTES, "a page is dropped");
            inode.pages.pages.borrow_mut().remove(&index);
        }
    }

    /// Takes every page that has been filled out of use, at once.
    pub fn sweep(&self, inode: &Rc<Inode>) {
        self.linux.expire(inode.vnode);
        inode.pages.pages.borrow_mut().retain(|&index, page| {
            page.is_mapped.set(false);
            self.write_page(inode, index, page);
            !page.is_filled.replace(false) || page.is_being_written.get()
        });
    }

    /// Removes the pages past the end, with their stores, and clears the rest of the last one.
    pub async fn cut_pages(&self, inode: &Inode, size: u64) {
        self.clear_pages(inode, size..u64::MAX).await
    }

    /// Zeroes parts of the pages at the ends, and then removes those between them until it finds none.
    pub async fn clear_pages(&self, inode: &Inode, bytes: Range<u64>) {
        let whole = bytes.start.div_ceil(PAGE_BYTES)..bytes.end / PAGE_BYTES;
        let mut ends = vec![bytes.start / PAGE_BYTES, bytes.end / PAGE_BYTES];
        ends.dedup();
        for index in ends.into_iter().filter(|it| !whole.contains(it) && indices(&bytes).contains(it)) {
            let start = index * PAGE_BYTES;
            if let Some((_, locked)) = inode.pages.lock_next(&mut (index..index + 1)).await {
                tracing::debug!(vnode = ?inode.vnode, ?bytes, "a page is cleared");
                locked.0.clear(bytes.start.saturating_sub(start)..(bytes.end - start).min(PAGE_BYTES));
            }
        }
        self.linux.stops.take_step(CLEARERS).await;
        while !whole.is_empty()
            && let Some((index, _locked)) = inode.pages.lock_next(&mut whole.clone()).await
        {
            inode.pages.pages.borrow_mut().remove(&index);
        }
    }

    /// Writes back the dirty pages, and waits for that, though not for copies.
    pub async fn write_back(&self, inode: &Rc<Inode>, bytes: Range<u64>) {
        self.begin_write_back(inode, bytes).await.await
    }

    /// `fuse_sync_writes`, under the inode's lock. New copies stay in the queue until this thread has run again.
    pub async fn await_copies(&self, inode: &Inode) {
        if !self.linux.settings.is_recent {
            let _held_back = inode.pages.stop_write_back().await;
            self.may_be_preempted().await;
        }
    }

    /// How a direct read begins.
    pub async fn await_copies_in(&self, inode: &Inode, bytes: &Range<u64>) {
        if inode.pages.has_copy(bytes) {
            let _locked = inode.lock.exclusive().await;
            self.await_copies(inode).await;
        }
    }

    pub async fn fsync(&self, inode: &Rc<Inode>, fh: Fh) -> Result<()> {
        let _locked = inode.lock.exclusive().await;
        self.write_back(inode, 0..u64::MAX).await;
        self.await_copies(inode).await;
        inode.pages.error.take().map_or(Ok(()), Err)?;
        self.ask(async |vfs, origin| vfs.fsync(origin, inode.vnode, fh).await).await
    }

    /// Queues the write-backs, and returns their end.
    pub async fn begin_write_back(
        &self,
        inode: &Rc<Inode>,
        bytes: Range<u64>,
    ) -> impl Future<Output = ()> + use<> {
        let is_due = |page: &Page| page.is_dirty.get() || page.is_being_written.get();
        let due: Vec<_> = {
            let pages = inode.pages.pages.borrow();
            pages
                .range(indices(&bytes))
                .filter(|(_, it)| is_due(it))
                .map(|(&at, it)| (at, it.clone()))
                .collect()
        };
        for (index, page) in &due {
            let locked = page.lock().await;
            if inode.pages.has(*index, page) {
                self.write_page(inode, *index, &locked.0);
            }
        }
        async {
            for (_, page) in due {
                page.written().await;
            }
        }
    }

    fn write_page(&self, inode: &Rc<Inode>, index: u64, page: &Rc<Page>) {
        if !page.is_dirty.replace(false) {
            return;
        }
        let file =
            inode.pages.mappers.borrow().iter().find_map(Weak::upgrade).expect("a dirty page is mapped");
        let (is_copy, offset) = (!self.linux.settings.is_recent, index * PAGE_BYTES);
        let page = if is_copy {
            Rc::new(Page { bytes: page.bytes.clone(), ..Page::default() })
        } else {
            page.clone()
        };
        page.is_being_written.set(true);
        let queue = inode.clone();
        let mut under_way = Box::pin(maybe_done(async move { queue.pages.writing_back.shared().await }));
        if is_copy {
            inode.pages.copies.borrow_mut().push(index);
            // It has its place in the queue from this instant.
            under_way.as_mut().now_or_never();
        }
        // It belongs to no errand, and so outlasts a node that has caused it.
        let thread = self.linux.thread(self.origin.uid, SystemCall::Other, None);
        self.linux.host.spawn(async move {
            let (inode, fh) = (&file.inode, file.reply.fh);
            under_way.as_mut().await;
            let data = page.bytes(0..inode.size().saturating_sub(offset).min(PAGE_BYTES));
            if !data.is_empty() {
                let lose = async |vfs: &Vfs, _| {
                    vfs.lose_write_back(inode.vnode);
                    Ok(())
                };
                match thread.send(async |vfs, _| vfs.write_back(inode.vnode, fh, offset, data).await).await {
                    Some(Ok(())) => {}
                    Some(Err(error)) => inode.pages.error.set(Some(error)),
                    None => _ = thread.inquire(lose).await,
                }
            }
            page.is_being_written.set(false);
            page.changed.notify();
            inode.pages.copies.borrow_mut().extract_if(.., |it| *it == index).next();
            inode.pages.copy_answered.notify();
        });
    }
}
