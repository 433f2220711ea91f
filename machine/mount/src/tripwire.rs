//! Hearing of `sync` and `syncfs`, which Linux does not pass on to a FUSE mount before 7.4.
//!
//! Both have the mount's flusher write every dirty inode, and wait for that. So the node keeps a hidden file dirty, the
//! **tripwire**, and saves everything before it answers the flusher. One page of that file is dirty too, since only a failed
//! page makes `syncfs` fail. The flusher also comes by itself, about twice a minute (journal/syncfs.md).

mod holder;
mod sentry;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::Instant;
use larkfs_host::{Host, Signal};
use larkfs_vfs::{ErrandId, Vfs, Vnode};
use rustix::io::Errno;

pub(crate) use self::holder::Holder;
use self::holder::{Order, Page};
pub(crate) use self::sentry::post_sentry;
use crate::errno::Result;
use crate::linux::Errands;
use crate::wire::abi::{Attr, AttrOut, EntryOut, FOPEN_KEEP_CACHE, OpenOut, ReadIn, op};
use crate::wire::{Reply, Request};

/// An older node, to which the mount may go back, takes these for files of a snapshot, and so changes nothing for them.
pub(crate) const FILES: [Vnode; 2] = [Vnode(1 << 63 | 1), Vnode(1 << 63 | 2)];
/// It takes a few milliseconds, unless the node is paused meanwhile, or the kernel works otherwise than those that we know.
const ARMING_TIME_MAX: Duration = Duration::from_secs(5);
const ARMING_TRIES: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_secs(60);
/// Linux can hold up a store until the flusher has done some work.
const STORE_TIME_MAX: Duration = Duration::from_millis(100);
const FILL_TIME_MAX: Duration = Duration::from_millis(1);
/// While the machine has many dirty pages, the flusher comes back as soon as it is answered. So it is slowed down.
const ROW_GAP_MAX: Duration = Duration::from_millis(20);
const PROMPT_TRIPS_MAX: u32 = 16;
const ROW_PAUSE_STEP: Duration = Duration::from_millis(10);
const ROW_PAUSE_MAX: Duration = Duration::from_millis(500);

/// A request that is to wait.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Held {
    Write,
    FillAt(u64),
}

/// Its request is answered when this is dropped.
type Hold = oneshot::Sender<()>;

pub(crate) struct Tripwire {
    host: Host,
    vfs: Rc<Vfs>,
    /// False while no file is open for writing, so that `sync` has no idle mount to wait for.
    is_wanted: Cell<bool>,
    /// Opens for writing that are under way, and whether there has been one since the flusher last came.
    openers: Cell<u32>,
    was_opened: Cell<bool>,
    /// Two take turns. One that was dirtied while it was being written would keep its age, and be written again at once.
    next_file: Cell<usize>,
    answered_at: Cell<Instant>,
    trips_in_a_row: Cell<u32>,
    is_inode_dirty: Cell<bool>,
    is_page_dirty: Cell<bool>,
    is_out_of_order: Cell<bool>,
    /// The flusher may come for the page before the holder has said that it is dirty.
    written_pages: Cell<u64>,
    unanswered_pages: Cell<u32>,
    reported_losses: Cell<u64>,
    awaited: RefCell<BTreeMap<Held, oneshot::Sender<Hold>>>,
    changed: Signal,
}

impl Tripwire {
    /// Without a holder it is never armed.
    pub fn start(host: &Host, vfs: Rc<Vfs>, errands: Errands, holder: Option<Holder>) -> Rc<Tripwire> {
        let wire = Rc::new(Tripwire {
            host: host.clone(),
            vfs,
            // An earlier process may have left open files.
            is_wanted: true.into(),
            openers: 0.into(),
            was_opened: false.into(),
            next_file: 0.into(),
            answered_at: Cell::default(),
            trips_in_a_row: 0.into(),
            is_inode_dirty: false.into(),
            is_page_dirty: false.into(),
            is_out_of_order: holder.is_none().into(),
            written_pages: 0.into(),
            unanswered_pages: 0.into(),
            reported_losses: 0.into(),
            awaited: RefCell::default(),
            changed: Signal::default(),
        });
        if let Some(holder) = holder {
            let wire = wire.clone();
            host.spawn(async move {
                // The holder finds the mount where the errands are.
                errands.run(ErrandId::OTHER, |_| ()).await;
                wire.keep_armed(holder).await
            });
        }
        wire
    }

    /// For a request that opens a file for writing.
    pub async fn arm_for<T>(&self, open: impl Future<Output = T>) -> T {
        self.openers.update(|count| count + 1);
        let _until_it_is_open = scopeguard::guard((), |()| self.openers.update(|count| count - 1));
        self.was_opened.set(true);
        if !self.is_wanted.replace(true) {
            self.changed.notify();
        }
        self.until_armed().await;
        open.await
    }

    pub async fn answer(&self, request: Request) -> Result<Reply> {
        let (size, ino) = (Page::Tail.offset(), request.vnode().0);
        let attr = Attr { ino, size, mode: libc::S_IFREG | 0o600, nlink: 1, ..Attr::default() };
        let (attr_valid, nodeid) = (u32::MAX.into(), ino);
        match request.header.opcode {
            op::LOOKUP => Ok(Reply::of(&EntryOut { nodeid, attr_valid, attr, ..EntryOut::default() })),
            op::GETATTR => Ok(Reply::of(&AttrOut { attr_valid, attr, ..AttrOut::default() })),
            op::OPEN => Ok(Reply::of(&OpenOut { open_flags: FOPEN_KEEP_CACHE, ..OpenOut::default() })),
            op::FLUSH | op::RELEASE => Ok(Reply::default()),
            op::READ => {
                let ReadIn { offset, size: len, .. } = request.peek().ok_or(Errno::INVAL)?;
                self.wait_if_held(Held::FillAt(offset)).await;
                Ok(Reply::of(&vec![0u8; size.saturating_sub(offset).min(len.into()) as usize][..]))
            }
            op::WRITE if request.trips_wire() => self.write_page().await.map(|()| request.all_written()),
            op::WRITE => {
                self.wait_if_held(Held::Write).await;
                Ok(request.all_written())
            }
            op::SETATTR => {
                self.write_inode(request.vnode()).await;
                Ok(Reply::of(&AttrOut { attr_valid, attr, ..AttrOut::default() }))
            }
            // Linux would take `ENOSYS` for the answer of every file.
            _ => Err(Errno::NODATA.into()),
        }
    }

    /// The flusher has real work, which programs may be waiting for.
    pub fn note_write_back(&self) {
        self.trips_in_a_row.set(0);
    }

    /// Saves everything. It also fails, once, if any writes have been dropped since it was last called.
    pub async fn save(&self) -> Result<()> {
        let (saved, losses) = (self.vfs.syncfs().await, self.vfs.client().losses());
        let has_lost = self.reported_losses.replace(losses) != losses;
        saved?;
        if has_lost { Err(Errno::IO.into()) } else { Ok(()) }
    }

    async fn write_page(&self) -> Result<()> {
        self.unanswered_pages.update(|count| count + 1);
        let _until_it_is_answered = scopeguard::guard((), |()| {
            self.unanswered_pages.update(|count| count - 1);
            self.changed.notify();
        });
        self.written_pages.update(|count| count + 1);
        self.is_page_dirty.set(false);
        self.save().await
    }

    /// Later calls queue behind the flusher, and so find the wire armed again.
    async fn write_inode(&self, vnode: Vnode) {
        let is_in_a_row = self.host.now() < self.answered_at.get() + ROW_GAP_MAX;
        self.trips_in_a_row.update(|count| if is_in_a_row { count.saturating_add(1) } else { 0 });
        self.next_file.set(usize::from(vnode == FILES[0]));
        self.is_inode_dirty.set(false);
        self.is_page_dirty.set(false);
        let is_in_use = self.was_opened.take() || self.openers.get() > 0 || self.vfs.client().has_writers();
        self.is_wanted.set(is_in_use);
        self.changed.notify();
        let _the_page_reports_it = self.vfs.syncfs().await;
        self.changed.wait_until(|| self.unanswered_pages.get() == 0).await;
        self.until_armed().await;
        if let Some(excess) = self.trips_in_a_row.get().checked_sub(PROMPT_TRIPS_MAX) {
            self.host.sleep(ROW_PAUSE_MAX.min(ROW_PAUSE_STEP * excess)).await;
        }
        self.answered_at.set(self.host.now());
    }

    async fn until_armed(&self) {
        let is_off = || !self.is_wanted.get() || self.is_out_of_order.get();
        self.changed.wait_until(|| is_off() || self.is_inode_dirty.get()).await;
        let is_whole = || is_off() || self.is_page_dirty.get() || self.unanswered_pages.get() > 0;
        if !is_whole() {
            let _or_it_follows = self.host.timeout(STORE_TIME_MAX, self.changed.wait_until(is_whole)).await;
        }
    }

    async fn keep_armed(&self, mut holder: Holder) {
        let needs_store = || !self.is_page_dirty.get() && self.unanswered_pages.get() == 0;
        let is_due = || self.is_wanted.get() && (!self.is_inode_dirty.get() || needs_store());
        let mut failures = 0;
        loop {
            self.changed.wait_until(is_due).await;
            holder.file = self.next_file.get();
            let step = async {
                if failures > 0 {
                    holder.replace()?;
                }
                match self.is_inode_dirty.get() {
                    false => self.dirty_inode(&holder).await,
                    true => self.dirty_page(&holder).await,
                }
            };
            let outcome = self.host.timeout(ARMING_TIME_MAX, step).await;
            let outcome = outcome.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
            self.awaited.borrow_mut().clear();
            failures = if outcome.is_ok() { 0 } else { failures + 1 };
            self.is_out_of_order.set(failures >= ARMING_TRIES);
            self.changed.notify();
            if let Some(error) = outcome.err().filter(|_| self.is_out_of_order.get()) {
                tracing::warn!(%error, "cannot keep a hidden file dirty, so sync and syncfs may save nothing");
                self.host.sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn dirty_page(&self, holder: &Holder) -> io::Result<()> {
        let written = self.written_pages.get();
        holder.ask(&self.host, Order::Store).await?;
        self.is_page_dirty.set(self.written_pages.get() == written && holder.file == self.next_file.get());
        Ok(())
    }

    /// Linux dirties an inode of ours in one place only: when a direct write finds, as it returns, that the file has become
    /// shorter than the write has made it. Before that it drops the pages that it has written, and so waits for a locked one.
    async fn dirty_inode(&self, holder: &Holder) -> io::Result<()> {
        self.cut_tail(holder).await?;
        let write = self.await_request(Held::Write);
        holder.ask(&self.host, Order::BeginWrite).await?;
        let write = write.await.map_err(io::Error::other)?;
        drop(self.lock(holder, Page::First, Order::FillFirst).await?);
        let second = self.lock(holder, Page::Second, Order::FillSecond).await?;
        drop(write);
        // This one can be filled again only once the write has dropped it, and so is waiting at the second.
        let first = self.lock(holder, Page::First, Order::FillFirst).await?;
        // Recent kernels drop the pages twice, and raise the size in between.
        let second = self.has_tail(holder, Order::Look).await?.then_some(second);
        while !self.has_tail(holder, Order::Look).await? {}
        self.cut_tail(holder).await?;
        drop((first, second));
        if !self.has_tail(holder, Order::EndWrite).await? {
            return Err(io::Error::other("the write has left the size alone"));
        }
        // The flusher may have come already.
        self.is_inode_dirty.set(holder.file == self.next_file.get());
        Ok(())
    }

    /// A fill that comes short lowers the size, and waits for nothing.
    async fn cut_tail(&self, holder: &Holder) -> io::Result<()> {
        while self.has_tail(holder, Order::RefillTail).await? {}
        Ok(())
    }

    async fn has_tail(&self, holder: &Holder, order: Order) -> io::Result<bool> {
        Ok(holder.ask(&self.host, order).await? > Page::Tail.offset())
    }

    /// Waits until the kernel lacks the page, and then has it wait for a fill.
    async fn lock(&self, holder: &Holder, page: Page, order: Order) -> io::Result<Hold> {
        let mut fill = self.await_request(Held::FillAt(page.offset()));
        loop {
            holder.ask(&self.host, order).await?;
            if let Ok(hold) = self.host.timeout(FILL_TIME_MAX, &mut fill).await {
                return hold.map_err(io::Error::other);
            }
        }
    }

    fn await_request(&self, request: Held) -> oneshot::Receiver<Hold> {
        let (tell, has_come) = oneshot::channel();
        self.awaited.borrow_mut().insert(request, tell);
        has_come
    }

    async fn wait_if_held(&self, request: Held) {
        let Some(tell) = self.awaited.borrow_mut().remove(&request) else { return };
        let (hold, released) = oneshot::channel();
        if tell.send(hold).is_ok() {
            let _is_never_sent = released.await;
        }
    }
}
