//! The hidden mount, which has the write-back cache, and the writes that are passed through to it.
//!
//! Linux promises no order among dirty pages, so they are sent from the last to the first. Only a write-only handle gets a
//! twin here. The visible inode's pages stand for those of a retired one.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::ready;
use larkfs_base::{Bytes, Instant, Timestamp};
use larkfs_vfs::{
    AccessMode, ErrandId, Fh, Finished, OpenFlags, Origin, ReadInto, Result, SystemCall, TwinMount, Vnode,
};

use crate::files::parts_of;
use crate::inodes::{Inode, RwLock};
use crate::linux::{Linux, Thread};
use crate::pages::{PAGE_BYTES, REQUEST_PAGES_MAX};

struct Twin {
    vnode: Vnode,
    lock: RwLock,
    /// Held while a page is on its way to the node.
    sending: RwLock,
    size: Cell<u64>,
    /// With whether each is dirty.
    pages: RefCell<BTreeMap<u64, (Vec<u8>, bool)>>,
    valid_until: Cell<Instant>,
    /// Rises with each notice.
    version: Cell<u64>,
    is_setuid: Cell<bool>,
}

pub(crate) struct HiddenMount {
    linux: Weak<Linux>,
    twins: RefCell<BTreeMap<Vnode, Rc<Twin>>>,
    /// The threads that are making a file for writing only.
    creators: RefCell<BTreeSet<u32>>,
}

impl HiddenMount {
    pub fn new(linux: Weak<Linux>) -> Rc<HiddenMount> {
        Rc::new(HiddenMount { linux, twins: RefCell::default(), creators: RefCell::default() })
    }

    pub fn note_creator(&self, thread: &Thread, flags: OpenFlags) {
        self.creators
            .borrow_mut()
            .extend((flags.access == AccessMode::WriteOnly).then_some(thread.origin.thread));
    }

    pub fn shut_gate(&self, vnode: Vnode) {
        if let Some(twin) = self.twin(vnode) {
            twin.valid_until.take();
            twin.version.update(|version| version + 1);
        }
    }

    pub fn shut_all_gates(&self) {
        self.twins.borrow().keys().for_each(|&vnode| self.shut_gate(vnode));
    }

    fn twin(&self, vnode: Vnode) -> Option<Rc<Twin>> {
        self.twins.borrow().get(&vnode).cloned()
    }

    fn run<T: 'static>(&self, call: impl AsyncFnOnce(&Thread) -> T + 'static) -> Finished<T> {
        self.linux.upgrade().expect("it is in use").run(ErrandId::OTHER, call)
    }

    /// `fuse_passthrough_write_iter`, and within it `fuse_cache_write_iter`. The caller has the visible inode's lock.
    /// An append has no `offset`. False if it must write through.
    pub async fn write(
        &self,
        thread: &Thread,
        inode: &Inode,
        fh: Fh,
        offset: Option<u64>,
        data: &[u8],
    ) -> Result<bool> {
        let (twin, vnode) = (self.twin(inode.vnode).expect("the handle has one"), inode.vnode);
        if thread.linux.host.now() >= twin.valid_until.get() {
            let version = twin.version.get();
            let timeout = thread.inquire(async |vfs, origin| vfs.twins_gate(origin, vnode, fh).await).await?;
            if twin.version.get() == version {
                twin.valid_until.set(thread.linux.end_of(timeout));
            }
        }
        if twin.is_setuid.get() {
            return Ok(false);
        }
        thread.may_be_preempted().await;
        let locked = twin.lock.exclusive().await;
        let offset = offset.unwrap_or(twin.size.get());
        thread.copy_into(&twin, (vnode, fh), offset, data).await?;
        drop(locked);
        thread.may_be_preempted().await;
        thread.linux.note_written(inode, offset + data.len() as u64);
        Ok(true)
    }

    fn run_on(&self, vnode: Vnode, call: impl AsyncFnOnce(&Thread, &Twin) + 'static) -> Finished {
        let twin = self.twin(vnode);
        self.run(async move |thread| {
            if let Some(twin) = twin {
                call(thread, &twin).await
            }
        })
    }
}

impl Thread {
    async fn copy_into(
        &self,
        twin: &Twin,
        (vnode, fh): (Vnode, Fh),
        offset: u64,
        mut data: &[u8],
    ) -> Result<()> {
        for (index, part) in parts_of(offset..offset + data.len() as u64) {
            let start = index * PAGE_BYTES;
            let mut page = Vec::new();
            if !twin.pages.borrow().contains_key(&index) && part != (0..PAGE_BYTES) && start < twin.size.get()
            {
                let fill = self.inquire(async |vfs, origin| {
                    vfs.read_twin(origin, vnode, fh, (start, PAGE_BYTES as usize), ReadInto::Pages).await
                });
                page = fill.await?.to_bytes().to_vec();
            }
            page.resize(PAGE_BYTES as usize, 0);
            let piece = data.split_off(..(part.end - part.start) as usize).expect("the parts add up");
            {
                let mut pages = twin.pages.borrow_mut();
                let (bytes, is_dirty) = pages.entry(index).or_insert((page, false));
                bytes[part.start as usize..part.end as usize].copy_from_slice(piece);
                *is_dirty = true;
            }
            twin.size.update(|size| size.max(start + part.end));
            self.may_be_preempted().await;
        }
        Ok(())
    }

    /// Sends the last `count` dirty pages, neighbours together.
    async fn send_pages(&self, twin: &Twin, count: usize) {
        let (_sending, vnode) = (twin.sending.exclusive().await, twin.vnode);
        let dirty = Vec::from_iter(twin.pages.borrow().iter().filter(|it| it.1.1).map(|it| *it.0));
        let runs = dirty[dirty.len().saturating_sub(count)..].chunk_by(|one, next| one + 1 == *next);
        for run in
            Vec::from_iter(runs.flat_map(|run| run.chunks(REQUEST_PAGES_MAX as usize))).into_iter().rev()
        {
            let (start, mut data) = (run[0] * PAGE_BYTES, Vec::new());
            for index in run {
                let mut pages = twin.pages.borrow_mut();
                let (bytes, is_dirty) = pages.get_mut(index).expect("a dirty page stays");
                *is_dirty = false;
                data.extend_from_slice(bytes);
            }
            data.truncate((twin.size.get() - start) as usize);
            let data = Bytes::from(data);
            let sent = self.ask(async |vfs, _| vfs.write_back_twin(vnode, start, data).await);
            let _its_node_may_have_died = sent.await;
        }
    }
}

impl Linux {
    /// From now on it passes files through, as Linux can from 6.9.
    pub fn allow_twins(&self) {
        self.has_twins.set(true);
    }

    /// As the kernel's own flusher and reclaim would: it sends some dirty pages of each twin, and then drops the clean ones.
    pub async fn squeeze_twins(&self, count: usize) {
        let thread = self.thread(0, SystemCall::Other, None);
        let twins = Vec::from_iter(self.hidden.twins.borrow().values().cloned());
        for twin in twins {
            thread.send_pages(&twin, count).await;
            let _sending = twin.sending.exclusive().await;
            twin.pages.borrow_mut().retain(|_, (_, is_dirty)| *is_dirty);
        }
    }
}

impl TwinMount for HiddenMount {
    fn opens_to_empty(&self, origin: Origin) -> Finished<Option<bool>> {
        ready(self.creators.borrow_mut().remove(&origin.thread).then_some(false)).boxed_local()
    }

    fn has_o_append(&self, _: Origin) -> Finished<bool> {
        ready(false).boxed_local()
    }

    fn make(&self, vnode: Vnode) -> Finished<Option<u32>> {
        let (lock, sending, size, pages, valid_until, version, is_setuid) = Default::default();
        let made = Twin { vnode, lock, sending, size, pages, valid_until, version, is_setuid };
        self.twins.borrow_mut().insert(vnode, Rc::new(made));
        self.run(async |_| Some(1))
    }

    fn former_errands_ended(&self) -> Finished {
        ready(()).boxed_local()
    }

    fn adopt(&self, _: Vnode, _: u32) {}

    /// [`Linux::squeeze_twins`] stands for it.
    fn stream(&self, _: Vnode, _: Duration) {}

    fn send_pages(&self, vnode: Vnode) -> Finished<Option<Timestamp>> {
        let sent = self.run_on(vnode, async |thread, twin| thread.send_pages(twin, usize::MAX).await);
        sent.map(|()| None).boxed_local()
    }

    fn evict(&self, vnode: Vnode) -> Finished<bool> {
        let evicted =
            self.run_on(vnode, async |_, twin| twin.pages.borrow_mut().retain(|_, (_, is_dirty)| *is_dirty));
        evicted.map(|()| true).boxed_local()
    }

    fn write_through(&self, vnode: Vnode) -> Finished {
        self.run_on(vnode, async |_, twin| {
            let _locked = twin.lock.exclusive().await;
            twin.is_setuid.set(true);
        })
    }

    fn size(&self, vnode: Vnode) -> Finished<Option<u64>> {
        ready(self.twin(vnode).filter(|twin| !twin.is_setuid.get()).map(|twin| twin.size.get())).boxed_local()
    }

    fn raise_size(&self, vnode: Vnode, size: u64) -> Finished {
        self.run_on(vnode, async move |_, twin| twin.size.update(|present| present.max(size)))
    }

    fn truncate(&self, _: Vnode, _: u64) -> Finished {
        ready(()).boxed_local()
    }

    fn discard(&self, vnode: Vnode) {
        self.twins.borrow_mut().remove(&vnode);
    }
}
