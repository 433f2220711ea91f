//! A kernel that keeps all that it is allowed to, and is slow to forget it.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, OptionFuture, pending, ready};
use larkfs_base::{Bytes, Ino, Instant, MIB};
use larkfs_fs::{Attr, Client, Forgetting, Handle, Kernel, Lineage, Result};
use larkfs_host::{Host, Signal};

/// Longer than a commit takes, so that a client which does not wait for it is caught.
const FORGETTING_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Kept {
    pub pages: BTreeMap<(Ino, u64), Bytes>,
    /// What each mapping that has been stored to held before that.
    clean: BTreeMap<Ino, Bytes>,
}

/// The files with a page that is being filled. The kernel cannot drop such a page before the fill has been answered.
#[derive(Default)]
pub struct Fills {
    files: RefCell<BTreeSet<Ino>>,
    ended: Signal,
}

impl Fills {
    pub fn begin(&self, ino: Ino) {
        self.files.borrow_mut().insert(ino);
    }

    pub fn end(&self, ino: Ino) {
        self.files.borrow_mut().remove(&ino);
        self.ended.notify();
    }
}

pub struct KeepingKernel {
    host: Host,
    client: OnceCell<Client>,
    pub kept: Rc<RefCell<Kept>>,
    pub fills: Rc<Fills>,
    pub forgetting_time: Cell<Duration>,
    /// If set, it deals with notices of growth one at a time, and each takes this long.
    pub growing_time: Cell<Option<Duration>>,
    growing_until: Cell<Instant>,
    /// What the last such notice has spared it from asking.
    pub known_by_notice: Cell<Option<Attr>>,
    /// A program's `write` has the inode's lock until then.
    pub writing_until: Cell<Instant>,
    /// By thread. Any other cannot be seen.
    pub lineages: Rc<RefCell<BTreeMap<u32, Lineage>>>,
    pub looks: Cell<usize>,
    /// Each note that has been written for a successor, in order.
    pub notes: RefCell<Vec<larkfs_fs::Note>>,
    /// How long a look waits for its turn.
    pub look_time: Cell<Duration>,
    /// What each process has mapped. With `None`, the look never ends.
    pub maps: RefCell<BTreeMap<u32, Option<Ino>>>,
    /// The same for what it can store to.
    pub storable: RefCell<BTreeMap<u32, Option<Ino>>>,
    pub killed: RefCell<BTreeSet<u32>>,
}

impl KeepingKernel {
    pub fn new(host: Host) -> KeepingKernel {
        let (client, kept, fills, growing_time, growing_until, writing_until) = Default::default();
        let forgetting_time = Cell::new(FORGETTING_TIME);
        KeepingKernel {
            host,
            client,
            kept,
            fills,
            forgetting_time,
            growing_time,
            growing_until,
            known_by_notice: Cell::default(),
            writing_until,
            lineages: Rc::default(),
            notes: RefCell::default(),
            looks: Cell::default(),
            look_time: Cell::default(),
            maps: RefCell::default(),
            storable: RefCell::default(),
            killed: RefCell::default(),
        }
    }

    pub fn attach(&self, client: Client) {
        self.client.get_or_init(|| client);
    }

    fn client(&self) -> Client {
        self.client.get().unwrap().clone()
    }

    /// What a mapping of the whole file shows.
    pub async fn fill(&self, ino: Ino, handle: Handle) -> Result<Bytes> {
        if let Some(kept) = self.kept.borrow().pages.get(&(ino, 0)) {
            return Ok(kept.clone());
        }
        self.client().acquire_map(handle).await?;
        self.fills.begin(ino);
        let filled = self.client().fill_pages(handle, 0, 1 << 30).await.map(|it| it.to_bytes());
        self.fills.end(ino);
        filled.inspect(|bytes| _ = self.kept.borrow_mut().pages.insert((ino, 0), bytes.clone()))
    }

    /// A program stores to a mapping that has been filled. The node hears nothing of that.
    pub fn store(&self, ino: Ino, change: impl FnOnce(&mut [u8])) {
        let Kept { pages, clean } = &mut *self.kept.borrow_mut();
        let mut new = pages[&(ino, 0)].to_vec();
        change(&mut new);
        clean.entry(ino).or_insert(pages.insert((ino, 0), new.into()).unwrap());
    }

    pub async fn write_back_all(&self) {
        let dirty = Vec::from_iter(self.kept.borrow().clean.keys().copied());
        for ino in dirty {
            self.drain(ino).await;
        }
    }
}

async fn write_back(client: Client, kept: Rc<RefCell<Kept>>, ino: Ino) {
    let take_dirty = || kept.borrow_mut().clean.remove(&ino);
    while let Some(old) = take_dirty() {
        let new = kept.borrow().pages[&(ino, 0)].clone();
        for (offset, (was, is)) in (0..).step_by(MIB).zip(old.chunks(MIB).zip(new.chunks(MIB))) {
            let _nobody_hears = client.write_stores(ino, offset, old.slice_ref(was), new.slice_ref(is)).await;
        }
    }
}

impl Kernel for KeepingKernel {
    fn keep(&self, note: larkfs_fs::Note) -> Option<Box<dyn std::any::Any>> {
        self.notes.borrow_mut().push(note);
        Some(Box::new(()))
    }

    fn grow(&self, _: Ino, _: u64, known: Option<Attr>) -> Forgetting {
        self.known_by_notice.set(known);
        let Some(time) = self.growing_time.get() else { return async {}.boxed_local() };
        self.growing_until.update(|until| until.max(self.host.now()) + time);
        self.host.sleep_until(self.growing_until.get()).boxed_local()
    }

    fn drop_pages(&self, ino: Ino) -> Forgetting {
        let (client, kept, fills) = (self.client(), self.kept.clone(), self.fills.clone());
        let delay = self.host.sleep(self.forgetting_time.get());
        Box::pin(async move {
            fills.ended.wait_until(|| !fills.files.borrow().contains(&ino)).await;
            delay.await;
            write_back(client, kept.clone(), ino).await;
            kept.borrow_mut().pages.retain(|key, _| key.0 != ino);
        })
    }

    fn pause_writes(&self, _: Ino, _: bool) -> LocalBoxFuture<'static, Box<dyn Any>> {
        let end = Some(self.writing_until.get()).filter(|&end| end > self.host.now());
        OptionFuture::from(end.map(|end| self.host.sleep_until(end))).map(|_| Box::new(()) as _).boxed_local()
    }

    fn lineage(&self, thread: u32, _: Vec<Ino>) -> LocalBoxFuture<'static, Option<Lineage>> {
        self.looks.update(|count| count + 1);
        let (host, lineages, wait) = (self.host.clone(), self.lineages.clone(), self.look_time.get());
        Box::pin(async move {
            OptionFuture::from((!wait.is_zero()).then(|| host.sleep(wait))).await;
            let lineage = lineages.borrow().get(&thread).cloned();
            host.sleep(FORGETTING_TIME).await;
            lineage
        })
    }

    fn mapped_by(&self, processes: Vec<u32>, _: Vec<Ino>) -> LocalBoxFuture<'static, Vec<Ino>> {
        let mapped: Option<_> =
            processes.iter().filter_map(|it| self.maps.borrow().get(it).copied()).collect();
        mapped.map_or(pending().boxed_local(), |it| ready(it).boxed_local())
    }

    fn storable_by_family(&self, process: u32) -> LocalBoxFuture<'static, Option<Vec<Ino>>> {
        let lineages = self.lineages.borrow();
        let family = lineages.iter().filter(|it| it.1.processes.contains(&process));
        let found: Option<_> = family.filter_map(|it| self.storable.borrow().get(it.0).copied()).collect();
        found.map_or(pending().boxed_local(), |it| ready(Some(it)).boxed_local())
    }

    fn is_killed(&self, thread: u32) -> bool {
        self.killed.borrow().contains(&thread)
    }

    fn finish_append(&self, ino: Ino) -> Forgetting {
        let (client, host, end) = (self.client(), self.host.clone(), self.writing_until.get());
        Box::pin(async move {
            while host.now() < end && client.is_amid_append(ino) {
                host.sleep(Duration::from_millis(5)).await;
            }
        })
    }

    fn drain(&self, ino: Ino) -> Forgetting {
        write_back(self.client(), self.kept.clone(), ino).boxed_local()
    }
}
