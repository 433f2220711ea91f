//! One machine's kernel, and its connection to the node.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use larkfs_fs::{Attr, Client, Kind};
use larkfs_host::rpc::Rpc;
use larkfs_host::{Host, Signal};
use larkfs_node::{Config, Node, StartError};
use larkfs_vfs::{ErrandId, Origin, SystemCall, Vfs, Vnode};

use crate::inodes::{Inode, RwLock};
use crate::keeper::KeeperState;

/// One step in so many is preempted.
const STEPS_PER_STALL: u32 = 16;

#[derive(Debug, Clone, Copy, Default)]
pub struct Settings {
    pub seed: u64,
    /// Linux 6.16 instead of 5.14. A handle with direct I/O can then be mapped, and first deals with the pages. The target
    /// of a `rename` is always looked up, and `sync_file_range` waits for answers.
    pub is_recent: bool,
    /// The longest that a preempted thread waits for a core. Most wait for far less.
    pub stall_max: Duration,
}

/// It runs as tasks of its node's process, and so pauses and ends with that.
pub struct Linux {
    pub(crate) host: Host,
    pub(crate) settings: Settings,
    pub(crate) root: Rc<Inode>,
    pub(crate) inodes: RefCell<BTreeMap<Vnode, Weak<Inode>>>,
    /// Rises whenever any inode's attributes are changed or expired.
    pub(crate) attr_version: Cell<u64>,
    /// Taken by a move between two directories.
    pub(crate) rename_lock: RwLock,
    /// Each `FORGET` that has yet to be sent.
    pub(crate) forgets: Rc<RefCell<Vec<(Vnode, u64)>>>,
    pub(crate) system_calls: RefCell<BTreeMap<u32, SystemCall>>,
    pub(crate) keeper: KeeperState,
    pub(crate) hurried: RefCell<Vec<u32>>,
    pub(crate) hurry_began: Signal,
    vfs: OnceCell<Weak<Vfs>>,
    this: Weak<Linux>,
    random: RefCell<fastrand::Rng>,
    last_thread: Cell<u32>,
    requests: Cell<u64>,
}

impl Linux {
    /// Starts a node, and mounts it.
    pub async fn start(
        rpc: &Rpc,
        config: Config,
        settings: Settings,
    ) -> Result<(Node, Rc<Linux>), StartError> {
        let forgets = Rc::default();
        let linux = Rc::new_cyclic(|this| Linux {
            host: rpc.host().clone(),
            settings,
            root: Inode::new(Vnode::ROOT, Attr::blank(Vnode::ROOT.ino(), Kind::Directory), &forgets),
            inodes: RefCell::default(),
            attr_version: Cell::new(0),
            rename_lock: RwLock::default(),
            forgets,
            system_calls: RefCell::default(),
            keeper: KeeperState::default(),
            hurried: RefCell::default(),
            hurry_began: Signal::default(),
            vfs: OnceCell::new(),
            this: this.clone(),
            random: fastrand::Rng::with_seed(settings.seed).into(),
            last_thread: Cell::new(0),
            requests: Cell::new(0),
        });
        linux.inodes.borrow_mut().insert(Vnode::ROOT, Rc::downgrade(&linux.root));
        let node = Node::start_fs(rpc, config, |view, log, cache| {
            let vfs = Vfs::start(view, linux.clone(), linux.clone(), |kernel| {
                Client::start(view, log, cache, kernel)
            });
            linux.vfs.get_or_init(|| Rc::downgrade(&vfs));
            vfs.client().clone()
        });
        Ok((node.await?, linux))
    }

    /// How many requests programs have sent.
    pub fn requests(&self) -> u64 {
        self.requests.get()
    }

    /// Drops all names and clean pages that are not in use, as a lack of memory would.
    pub fn reclaim(&self) {
        let inodes = Vec::from_iter(self.inodes.borrow().values().filter_map(Weak::upgrade));
        inodes.into_iter().for_each(|inode| inode.pages.evict(0..u64::MAX));
        self.root.prune();
    }

    pub(crate) fn inode(&self, vnode: Vnode) -> Option<Rc<Inode>> {
        self.inodes.borrow().get(&vnode)?.upgrade()
    }

    /// `None` once the node's process has ended.
    pub(crate) fn vfs(&self) -> Option<Rc<Vfs>> {
        self.vfs.get()?.upgrade()
    }

    pub(crate) fn thread(&self, uid: u32, call: SystemCall, errand: Option<ErrandId>) -> Thread {
        self.lapse_if_due();
        self.last_thread.update(|last| last + 1);
        let origin = Origin { uid, gid: uid, thread: self.last_thread.get(), errand };
        self.system_calls.borrow_mut().insert(origin.thread, call);
        Thread { linux: self.this.upgrade().expect("it is in use"), origin }
    }
}

/// A thread inside one system call.
pub(crate) struct Thread {
    pub linux: Rc<Linux>,
    pub origin: Origin,
}

impl Thread {
    pub async fn may_be_preempted(&self) {
        let Linux { host, settings, random, .. } = &*self.linux;
        if !settings.stall_max.is_zero() && random.borrow_mut().u32(..STEPS_PER_STALL) == 0 {
            let share = random.borrow_mut().f64().powi(8);
            let is_hurried = || self.linux.hurried.borrow().contains(&self.origin.thread);
            let _ = host
                .timeout(settings.stall_max.mul_f64(share), self.linux.hurry_began.wait_until(is_hurried))
                .await;
        }
        self.linux.lapse_if_due();
    }

    /// Sends a request, and takes its answer in.
    pub async fn ask<T>(&self, request: impl AsyncFnOnce(&Vfs, Origin) -> T) -> T {
        self.may_be_preempted().await;
        self.send(request).await
    }

    /// The same, for a request that has its place in the queue already.
    pub async fn send<T>(&self, request: impl AsyncFnOnce(&Vfs, Origin) -> T) -> T {
        let vfs = self.linux.vfs().expect("no task outlives its process");
        self.linux.requests.update(|requests| requests + u64::from(self.origin.errand.is_none()));
        for (vnode, lookups) in self.linux.forgets.take() {
            if self.linux.inode(vnode).is_none() {
                self.linux.inodes.borrow_mut().remove(&vnode);
            }
            vfs.forget(vnode, lookups);
        }
        let answer = Box::pin(request(&vfs, self.origin)).await;
        self.may_be_preempted().await;
        answer
    }

    /// For a request in the background, which goes on if this call is given up.
    pub fn in_background<F: Future<Output = ()> + 'static>(&self, work: impl FnOnce(Thread) -> F) {
        self.linux.host.spawn(work(self.linux.thread(
            self.origin.uid,
            SystemCall::Other,
            self.origin.errand,
        )));
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.linux.system_calls.borrow_mut().remove(&self.origin.thread);
    }
}
