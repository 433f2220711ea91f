//! The hidden mount, which has the write-back cache, and the writes that are passed through to it.
//!
//! Linux promises no order among dirty pages, so they are sent from the last to the first. Nothing maps a twin here, and a
//! node's death is not modelled for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use larkfs_base::{Bytes, Instant};
use larkfs_vfs::Payload::InMemory;
use larkfs_vfs::{ErrandId, Fh, Finished, Result, SystemCall, TwinMount, Vnode, WriteFlags};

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
    twins: RefCell<BTreeMap<Fh, Rc<Twin>>>,
}

impl HiddenMount {
    pub fn new(linux: Weak<Linux>) -> Rc<HiddenMount> {
        Rc::new(HiddenMount { linux, twins: RefCell::default() })
    }

    pub fn has(&self, fh: Fh) -> bool {
        self.twin(fh).is_some()
    }

    pub fn shut_all_gates(&self) {
        self.twins.borrow().keys().for_each(|&fh| self.shut_gate(fh));
    }

    fn twin(&self, fh: Fh) -> Option<Rc<Twin>> {
        self.twins.borrow().get(&fh).cloned()
    }

    fn run<T: 'static>(&self, call: impl AsyncFnOnce(&Thread) -> T + 'static) -> Finished<T> {
        self.linux.upgrade().expect("it is in use").run(ErrandId::OTHER, call)
    }

    /// `fuse_passthrough_write_iter`, and within it `fuse_cache_write_iter`. The caller has the visible inode's lock.
    pub async fn write(
        &self,
        thread: &Thread,
        inode: &Inode,
        fh: Fh,
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let (twin, vnode) = (self.twin(fh).expect("the handle has one"), inode.vnode);
        let end = offset + data.len() as u64;
        if thread.linux.host.now() >= twin.valid_until.get() {
            let version = twin.version.get();
            let timeout = thread.inquire(async |vfs, _| vfs.twins_gate(vnode).await).await?;
            if twin.version.get() == version {
                twin.valid_until.set(thread.linux.end_of(timeout));
            }
        }
        let writes_through = twin.is_setuid.get();
        thread.may_be_preempted().await;
        let locked = twin.lock.exclusive().await;
        if writes_through {
            let flags = WriteFlags { direct: true, ..WriteFlags::default() };
            thread
                .ask(async |vfs, origin| vfs.write(origin, vnode, fh, offset, InMemory(data), flags).await)
                .await?;
        } else {
            thread.copy_into(&twin, vnode, offset, &data).await?;
        }
        drop(locked);
        thread.may_be_preempted().await;
        thread.linux.note_written(inode, end);
        Ok(())
    }
}

impl Thread {
    async fn copy_into(&self, twin: &Twin, vnode: Vnode, offset: u64, mut data: &[u8]) -> Result<()> {
        for (index, part) in parts_of(offset..offset + data.len() as u64) {
            let start = index * PAGE_BYTES;
            let mut page = Vec::new();
            if !twin.pages.borrow().contains_key(&index) && part != (0..PAGE_BYTES) && start < twin.size.get()
            {
                let fill =
                    self.inquire(async |vfs, _| vfs.fill_twin(vnode, start, PAGE_BYTES as usize).await);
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
            let sent = self.ask(async |vfs, _| {
                vfs.write_back_twin(vnode, start, data).await;
                Ok(())
            });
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
    fn make(&self, twin: Fh, vnode: Vnode) -> Finished<bool> {
        let (lock, sending, size, pages, valid_until, version, is_setuid) = Default::default();
        let made = Twin { vnode, lock, sending, size, pages, valid_until, version, is_setuid };
        self.twins.borrow_mut().insert(twin, Rc::new(made));
        self.run(async |_| true)
    }

    fn shut_gate(&self, twin: Fh) {
        if let Some(twin) = self.twin(twin) {
            twin.valid_until.take();
            twin.version.update(|version| version + 1);
        }
    }

    fn sync(&self, twin: Fh) -> Finished {
        let twin = self.twin(twin);
        self.run(async move |thread| {
            let Some(twin) = twin else { return };
            let _locked = twin.lock.exclusive().await;
            thread.send_pages(&twin, usize::MAX).await;
            let _may_have_gone =
                thread.ask(async |vfs, origin| vfs.fsync_twin(origin, twin.vnode).await).await;
        })
    }

    fn write_through(&self, twin: Fh) -> Finished {
        let twin = self.twin(twin);
        self.run(async move |_| {
            let Some(twin) = twin else { return };
            let _locked = twin.lock.exclusive().await;
            twin.is_setuid.set(true);
        })
    }

    fn discard(&self, twin: Fh) {
        self.twins.borrow_mut().remove(&twin);
    }
}
