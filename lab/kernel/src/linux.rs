//! One machine's kernel, and its connection to the node.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_fs::{Attr, Client, Kind};
use larkfs_host::rpc::Rpc;
use larkfs_host::{Host, Signal};
use larkfs_node::{Config, Node, StartError};
use larkfs_vfs::{ErrandId, Error, Origin, Result, SystemCall, Vfs, Vnode};

use crate::errands::ErrandCounts;
use crate::inodes::{Inode, RwLock};
use crate::keeper::KeeperState;
use crate::stops::Stops;

/// One step in so many is preempted.
const STEPS_PER_STALL: u32 = 16;

#[derive(Debug, Clone, Copy, Default)]
pub struct Settings {
    pub seed: u64,
    /// Linux 6.16 instead of 5.14. A handle with direct I/O can then be mapped, and first deals with the pages. The target
    /// of a `rename` is always looked up, and no page is copied for its write-back.
    pub is_recent: bool,
    /// The longest that a preempted thread waits for a core. Most wait for far less.
    pub stall_max: Duration,
}

/// What has become of the node's process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeState {
    Running,
    Paused,
    Dead,
}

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
    /// The old and new names of the threads that are in a `rename` which may replace nothing.
    pub(crate) claims: RefCell<BTreeMap<u32, [(Vnode, larkfs_fs::Name); 2]>>,
    pub(crate) errands_at_locks: RefCell<Vec<ErrandId>>,
    pub(crate) system_calls: RefCell<BTreeMap<u32, SystemCall>>,
    /// The process of each thread that is not the first of its own.
    pub(crate) processes: RefCell<BTreeMap<u32, u32>>,
    pub(crate) write_lengths: RefCell<BTreeMap<u32, u64>>,
    pub(crate) keeper: KeeperState,
    pub(crate) hurried: RefCell<Vec<u32>>,
    /// The threads that have taken a page of a file, and have yet to look at its size.
    pub(crate) page_holders: RefCell<BTreeSet<(Vnode, u32)>>,
    pub(crate) hurry_began: Signal,
    pub(crate) stops: Rc<Stops>,
    pub(crate) refreshes_to_overtake: Cell<usize>,
    pub(crate) keeps_positions: Cell<bool>,
    pub(crate) lacks_privilege: Cell<bool>,
    pub(crate) ended_errands: RefCell<BTreeSet<u32>>,
    pub(crate) drop_delay: Cell<Duration>,
    /// The count of `deaths` when a node has last been told so.
    pub(crate) emptied_for: Cell<Option<u64>>,
    /// A request has been taken back since the node last got one.
    pub(crate) has_gap: Cell<bool>,
    node: Cell<NodeState>,
    /// How many of the node's processes have died.
    pub(crate) deaths: Cell<u64>,
    node_changed: Signal,
    vfs: RefCell<Weak<Vfs>>,
    this: Weak<Linux>,
    random: RefCell<fastrand::Rng>,
    last_thread: Cell<u32>,
    requests: Cell<u64>,
    pub(crate) errand_counts: ErrandCounts,
}

impl Linux {
    /// Starts a node, and mounts it. The kernel runs as tasks of that process, and so pauses and ends with it.
    pub async fn start(
        rpc: &Rpc,
        config: Config,
        settings: Settings,
    ) -> std::result::Result<(Node, Rc<Linux>), StartError> {
        let linux = Linux::new(rpc.host(), settings);
        Ok((linux.start_node(rpc, config).await?, linux))
    }

    /// `host` must have the node's clock.
    pub fn new(host: &Host, settings: Settings) -> Rc<Linux> {
        let forgets = Rc::default();
        let linux = Rc::new_cyclic(|this| Linux {
            host: host.clone(),
            settings,
            root: Inode::new(Vnode::ROOT, Attr::blank(Vnode::ROOT.ino(), Kind::Directory), &forgets),
            inodes: RefCell::default(),
            attr_version: Cell::new(0),
            rename_lock: RwLock::default(),
            forgets,
            claims: RefCell::default(),
            errands_at_locks: RefCell::default(),
            system_calls: RefCell::default(),
            processes: RefCell::default(),
            write_lengths: RefCell::default(),
            keeper: KeeperState::default(),
            hurried: RefCell::default(),
            page_holders: RefCell::default(),
            hurry_began: Signal::default(),
            stops: Rc::default(),
            refreshes_to_overtake: Cell::new(0),
            keeps_positions: Cell::new(false),
            lacks_privilege: Cell::new(false),
            ended_errands: RefCell::default(),
            drop_delay: Cell::default(),
            emptied_for: Cell::default(),
            has_gap: Cell::new(false),
            node: Cell::new(NodeState::Dead),
            deaths: Cell::new(0),
            node_changed: Signal::default(),
            vfs: RefCell::default(),
            this: this.clone(),
            random: fastrand::Rng::with_seed(settings.seed).into(),
            last_thread: Cell::new(0),
            requests: Cell::new(0),
            errand_counts: ErrandCounts::default(),
        });
        linux.inodes.borrow_mut().insert(Vnode::ROOT, Rc::downgrade(&linux.root));
        linux
    }

    /// Starts a node, which takes the mount over if an earlier one has died.
    pub async fn start_node(
        self: &Rc<Self>,
        rpc: &Rpc,
        config: Config,
    ) -> std::result::Result<Node, StartError> {
        Node::start_fs(rpc, config, |view, log, cache| {
            self.set_node_state(NodeState::Running);
            let vfs = Vfs::start(view, self.clone(), self.clone(), |kernel| {
                Client::start(view, log, cache, kernel)
            });
            self.vfs.replace(Rc::downgrade(&vfs));
            vfs.client().clone()
        })
        .await
    }

    /// Whether it is one of the builds in which io_uring leaves a direct handle's position as it is.
    pub fn keep_positions(&self, keeps: bool) {
        self.keeps_positions.set(keeps);
    }

    /// From now on the node cannot open files by handle.
    pub fn take_privilege_away(&self) {
        self.lacks_privilege.set(true);
    }

    /// Keeps each errand that is to drop pages from its core for so long.
    pub fn delay_drops(&self, delay: Duration) {
        self.drop_delay.set(delay);
    }

    /// What a clean stop would wait for.
    pub fn amid_calls(&self) -> Vec<Vnode> {
        self.vfs.borrow().upgrade().expect("its node is running").amid_calls()
    }

    /// As a clean stop does.
    pub fn suspend_node(&self) {
        self.vfs.borrow().upgrade().expect("its node is running").set_suspended(true)
    }

    /// The last step of a clean stop. From then on the node does not wait for its own `fsync`.
    pub fn empty_for_stop(&self) {
        self.suspend_node();
        self.lapse_if_due();
        self.emptied_for.set(Some(self.deaths.get()));
    }

    pub fn wake_node(&self) {
        self.vfs.borrow().upgrade().expect("its node is running").set_suspended(false)
    }

    /// For a kernel that outlasts its node's process. This must come before that is paused or killed.
    pub fn set_node_state(&self, state: NodeState) {
        if state == NodeState::Dead {
            self.deaths.update(|deaths| deaths + 1);
            self.vfs.take();
            self.has_gap.set(true);
            self.lapse_now();
        }
        self.node.set(state);
        self.node_changed.notify();
    }

    pub(crate) fn is_node_dead(&self) -> bool {
        self.node.get() == NodeState::Dead
    }

    /// How many requests programs have sent.
    pub fn requests(&self) -> u64 {
        self.requests.get()
    }

    /// So many errands that refresh attributes have their answers discarded, as if a notice had overtaken each.
    pub fn overtake_refreshes(&self, count: usize) {
        self.refreshes_to_overtake.set(count);
    }

    /// The sum of its own copies of all sizes.
    pub fn total_size(&self) -> u64 {
        self.inodes.borrow().values().filter_map(Weak::upgrade).map(|inode| inode.size()).sum()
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

    /// `None` unless the node's process runs.
    pub(crate) fn vfs(&self) -> Option<Rc<Vfs>> {
        self.vfs.borrow().upgrade().filter(|_| self.node.get() == NodeState::Running)
    }

    /// Sends a request that nobody waits for.
    pub(crate) fn tell(self: &Rc<Self>, request: impl FnOnce(&Vfs) + 'static) {
        let linux = self.clone();
        match self.vfs() {
            Some(vfs) => request(&vfs),
            None => {
                self.host.spawn(async move { request(&*linux.node_changed.wait_for(|| linux.vfs()).await) })
            }
        }
    }

    pub(crate) fn thread(&self, uid: u32, call: SystemCall, errand: Option<ErrandId>) -> Thread {
        self.lapse_if_due();
        self.last_thread.update(|last| last + 1);
        self.enter(Origin { uid, gid: uid, thread: self.last_thread.get(), errand }, call)
    }

    /// The thread that has made an earlier call, unless that is in another.
    pub(crate) fn same_thread(&self, origin: Origin, call: SystemCall) -> Thread {
        self.lapse_if_due();
        let is_busy = self.system_calls.borrow().contains_key(&origin.thread);
        if is_busy { self.thread(origin.uid, call, None) } else { self.enter(origin, call) }
    }

    fn enter(&self, origin: Origin, call: SystemCall) -> Thread {
        self.system_calls.borrow_mut().insert(origin.thread, call);
        Thread { linux: self.this.upgrade().expect("it is in use"), origin, deaths: self.deaths.get() }
    }
}

/// A thread inside one system call.
pub(crate) struct Thread {
    pub linux: Rc<Linux>,
    pub origin: Origin,
    /// Of the node, when the call began.
    deaths: u64,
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
        self.linux.stops.take_step(self.origin.thread).await;
        self.linux.lapse_if_due();
    }

    /// Whether it is an errand of a node that has died.
    pub fn is_killed(&self) -> bool {
        self.origin.errand.is_some() && (self.deaths != self.linux.deaths.get() || self.linux.is_node_dead())
    }

    /// Sends a request, and takes its answer in. It fails if the node dies over it.
    pub async fn ask<T>(&self, request: impl AsyncFnOnce(&Vfs, Origin) -> Result<T>) -> Result<T> {
        self.may_be_preempted().await;
        self.send(request).await.unwrap_or(Err(Error::Unusable))
    }

    /// The same, for a request that changes nothing, and so is given to the node's next process.
    pub async fn inquire<T>(&self, request: impl AsyncFn(&Vfs, Origin) -> Result<T>) -> Result<T> {
        self.may_be_preempted().await;
        loop {
            if let Some(answer) = self.send(&request).await {
                return answer;
            }
        }
    }

    /// For a request that has its place in the queue already. `None`, once there is a new node, if one has died over it.
    pub async fn send<T>(&self, request: impl AsyncFnOnce(&Vfs, Origin) -> Result<T>) -> Option<Result<T>> {
        let Linux { node, deaths, node_changed, .. } = &*self.linux;
        let is_served = || self.is_killed() || self.linux.vfs().is_some();
        node_changed.wait_until(is_served).await;
        let Some(vfs) = self.linux.vfs().filter(|_| !self.is_killed()) else {
            return Some(Err(Error::Interrupted));
        };
        self.linux.requests.update(|requests| requests + u64::from(self.origin.errand.is_none()));
        if self.linux.has_gap.take() {
            vfs.note_missing_request();
        }
        for (vnode, lookups) in self.linux.forgets.take() {
            if self.linux.inode(vnode).is_none() {
                self.linux.inodes.borrow_mut().remove(&vnode);
            }
            vfs.forget(vnode, lookups);
        }
        let (mut served, deaths_before) = (Box::pin(request(&vfs, self.origin)), deaths.get());
        while deaths.get() == deaths_before {
            if let Either::Right((answer, _)) = select(node_changed.notified(), &mut served).await {
                self.may_be_preempted().await;
                return Some(answer);
            }
            node_changed.wait_until(|| node.get() != NodeState::Paused).await;
        }
        drop(served);
        node_changed.wait_until(is_served).await;
        None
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
        self.linux.write_lengths.borrow_mut().remove(&self.origin.thread);
        self.linux.ended_errands.borrow_mut().extend(self.origin.errand.map(|_| self.origin.thread));
    }
}
