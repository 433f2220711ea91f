//! The kernel's inodes, and which answers change their attributes.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_fs::{Attr, CAPABILITY_XATTR, Kind, Refusal};
use larkfs_host::{Budget, Permit};
use larkfs_vfs::{AttrChange, AttrReply, EntryReply, Fh, Result, Vnode};

use crate::linux::{Linux, Thread};
use crate::names::Names;
use crate::pages::PageCache;
use crate::stops::NEXT_RESIZER;

const READERS_MAX: usize = 1 << 20;

/// It serves its waiters in order of arrival, so a waiting writer holds up later readers.
pub(crate) struct RwLock(Budget);

impl Default for RwLock {
    fn default() -> RwLock {
        RwLock(Budget::new(READERS_MAX))
    }
}

impl RwLock {
    pub async fn exclusive(&self) -> Permit {
        self.0.take(READERS_MAX).await
    }

    pub async fn shared(&self) -> Permit {
        self.0.take(1).await
    }

    pub fn could_share(&self) -> bool {
        self.0.try_take(1).is_some()
    }
}

/// As many threads as the mount has for raising one file's size.
pub(crate) const RAISERS_MAX: usize = 16;

pub(crate) struct Inode {
    pub vnode: Vnode,
    pub attr: Cell<Attr>,
    pub lock: RwLock,
    pub pages: PageCache,
    pub names: Names,
    pub raisers: larkfs_host::Budget,
    /// A call is changing the size, so no other call's answer is kept.
    pub is_resizing: Cell<bool>,
    /// A change here has outdated the size or the times, which only some calls need.
    pub is_partly_expired: Cell<bool>,
    /// `S_NOSEC`: a write has found no capabilities, and no attributes have been taken in since.
    pub lacks_capabilities: Cell<bool>,
    pub valid_until: Cell<Instant>,
    /// The connection's `attr_version` at the last change or notice.
    pub version: Cell<u64>,
    lookups: Cell<u64>,
    forgets: Rc<RefCell<Vec<(Vnode, u64)>>>,
}

impl Inode {
    pub fn new(vnode: Vnode, attr: Attr, forgets: &Rc<RefCell<Vec<(Vnode, u64)>>>) -> Rc<Inode> {
        Rc::new(Inode {
            vnode,
            attr: attr.into(),
            lock: RwLock::default(),
            pages: PageCache::default(),
            names: Names::default(),
            raisers: larkfs_host::Budget::new(RAISERS_MAX),
            is_resizing: Cell::new(false),
            is_partly_expired: Cell::new(false),
            lacks_capabilities: Cell::new(false),
            valid_until: Cell::default(),
            version: Cell::new(0),
            lookups: Cell::new(0),
            forgets: forgets.clone(),
        })
    }

    pub fn size(&self) -> u64 {
        self.attr.get().size
    }

    pub fn set_size(&self, size: u64) {
        if size != self.size() {
            tracing::debug!(vnode = ?self.vnode, size, "the kernel takes a size");
        }
        self.attr.update(|attr| Attr { size, ..attr });
    }

    pub fn is_directory(&self) -> bool {
        self.attr.get().kind == Kind::Directory
    }

    /// Sets `is_resizing` until the result is dropped.
    pub fn resize_if(&self, is_resizing: bool) -> impl Drop {
        self.is_resizing.set(is_resizing);
        scopeguard::guard((), |()| self.is_resizing.set(false))
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        self.forgets.borrow_mut().push((self.vnode, self.lookups.get()));
    }
}

impl Linux {
    /// The kernel will keep no answer to a request that it has sent already.
    pub(crate) fn void_answers(&self, inode: &Inode) {
        self.attr_version.update(|version| version + 1);
        inode.version.set(self.attr_version.get());
    }

    /// After a write up to `end`.
    pub(crate) fn note_written(&self, inode: &Inode, end: u64) {
        self.void_answers(inode);
        inode.set_size(inode.size().max(end));
        inode.is_partly_expired.set(true);
    }

    /// Returns the former attributes.
    fn keep(&self, inode: &Inode, reply: AttrReply) -> Attr {
        self.void_answers(inode);
        inode.valid_until.set(self.end_of(reply.timeout));
        inode.is_partly_expired.set(false);
        inode.lacks_capabilities.set(false);
        let old = inode.attr.get();
        inode.set_size(reply.attr.size);
        inode.attr.set(reply.attr);
        old
    }

    pub(crate) fn end_of(&self, timeout: Duration) -> Instant {
        self.host.now() + timeout
    }
}

impl Thread {
    /// Takes attributes in. `asked_at` is the connection's `attr_version` before the request, if its answer can be voided.
    pub async fn take_attr(&self, inode: &Rc<Inode>, reply: AttrReply, asked_at: Option<u64>) {
        if asked_at.is_some_and(|version| inode.version.get() > version) || inode.is_resizing.get() {
            return;
        }
        let (old, new) = (self.linux.keep(inode, reply), reply.attr);
        if new.kind == Kind::File && (old.size, old.mtime) != (new.size, new.mtime) {
            self.may_be_preempted().await;
            if old.size != new.size {
                if self.origin.errand.is_some() && !self.linux.stops.holds(NEXT_RESIZER) {
                    self.linux.stops.take_step(NEXT_RESIZER).await;
                }
                self.cut_pages(inode, new.size).await;
            }
            self.drop_pages(inode, 0..u64::MAX).await;
        }
    }

    pub async fn take_entry(&self, entry: EntryReply, asked_at: Option<u64>) -> Rc<Inode> {
        let inode = self.linux.inode(entry.vnode).unwrap_or_else(|| {
            let inode = Inode::new(entry.vnode, entry.attr.attr, &self.linux.forgets);
            self.linux.inodes.borrow_mut().insert(entry.vnode, Rc::downgrade(&inode));
            inode
        });
        inode.lookups.update(|lookups| lookups + 1);
        self.take_attr(&inode, entry.attr, asked_at).await;
        inode
    }

    /// Sends a `GETATTR`. Returns its answer, even if the kernel does not keep that.
    pub async fn refresh(&self, inode: &Rc<Inode>, fh: Option<Fh>) -> Result<Attr> {
        let asked_at = self.linux.attr_version.get();
        let reply = self.inquire(async |vfs, origin| vfs.getattr(origin, inode.vnode, fh).await).await?;
        self.take_attr(inode, reply, Some(asked_at)).await;
        Ok(reply.attr)
    }

    pub async fn stat(&self, inode: &Rc<Inode>, fh: Option<Fh>) -> Result<Attr> {
        match self.has_expired(inode) || inode.is_partly_expired.get() {
            true => self.refresh(inode, fh).await,
            false => Ok(inode.attr.get()),
        }
    }

    fn has_expired(&self, inode: &Inode) -> bool {
        self.linux.host.now() >= inode.valid_until.get()
    }

    /// `wanted` has the bits of one class of a mode. The check goes by the kernel's copy, whatever the node has answered.
    pub async fn check_access(&self, inode: &Rc<Inode>, wanted: u16) -> Result<()> {
        let is_allowed = || {
            let (Attr { mode, uid, .. }, caller) = (inode.attr.get(), self.origin.uid);
            caller == 0 || (if caller == uid { mode >> 6 } else { mode }) & wanted == wanted
        };
        if self.has_expired(inode) || !is_allowed() {
            self.refresh(inode, None).await?;
        }
        if is_allowed() { Ok(()) } else { Err(Refusal::Denied.into()) }
    }

    /// A cached write does this under the inode's lock, and a truncation before it takes that.
    pub async fn ask_for_capabilities(&self, inode: &Inode) {
        if !inode.lacks_capabilities.get() {
            let _no_file_has_any = self
                .inquire(async |vfs, origin| vfs.getxattr(origin, inode.vnode, CAPABILITY_XATTR).await)
                .await;
        }
    }

    /// What a call does before it shows the bytes from an old end on.
    pub async fn clear_from_old_end(&self, inode: &Inode, bytes: Range<u64>) {
        if !bytes.is_empty() {
            self.may_be_preempted().await;
            self.clear_pages(inode, bytes).await;
        }
    }

    pub async fn set_attr(&self, inode: &Rc<Inode>, change: AttrChange) -> Result<()> {
        if change.size.is_some() {
            self.ask_for_capabilities(inode).await;
        }
        let _locked = inode.lock.exclusive().await;
        let no_write_back =
            if change.size.is_some() { Some(inode.pages.stop_write_back().await) } else { None };
        let _resizing = inode.resize_if(change.size.is_some());
        let reply = self.ask(async |vfs, origin| vfs.setattr(origin, inode.vnode, change).await).await?;
        let old = self.linux.keep(inode, reply);
        drop(no_write_back);
        if old.size != reply.attr.size && old.kind == Kind::File {
            self.may_be_preempted().await;
            if self.linux.settings.is_recent {
                self.clear_from_old_end(inode, old.size..reply.attr.size).await;
            }
            self.cut_pages(inode, reply.attr.size).await;
            self.drop_pages(inode, 0..u64::MAX).await;
        }
        Ok(())
    }
}
