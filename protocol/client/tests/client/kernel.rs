//! A kernel that keeps all that it is allowed to, and is slow to forget it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use larkfs_base::{Bytes, Ino, Instant};
use larkfs_client::{Forgetting, Kernel};
use larkfs_host::{Host, Signal};

/// Longer than a commit takes, so that a client which does not wait for it is caught.
const FORGETTING_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Kept {
    pub pages: BTreeMap<(Ino, u64), Bytes>,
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
    pub kept: Rc<RefCell<Kept>>,
    pub fills: Rc<Fills>,
    pub forgetting_time: Cell<Duration>,
    /// If set, each change to a file belongs to a call that goes on for this long.
    pub resize_time: Cell<Option<Duration>>,
    /// The threads that have been killed, and have yet to close their files.
    pub killed: RefCell<BTreeSet<u32>>,
    /// The threads that have ended, and so can no longer be looked at.
    pub ended: RefCell<BTreeSet<u32>>,
    /// The size in the latest notice of each file's growth.
    pub grown: RefCell<BTreeMap<Ino, u64>>,
    /// If set, it deals with notices of growth one at a time, and each takes this long.
    pub growing_time: Cell<Option<Duration>>,
    growing_until: Cell<Instant>,
    /// The inodes whose owners it has been made to ask for.
    pub renewed: RefCell<BTreeSet<Ino>>,
}

impl KeepingKernel {
    pub fn new(host: Host) -> KeepingKernel {
        KeepingKernel {
            host,
            kept: Rc::default(),
            fills: Rc::default(),
            forgetting_time: Cell::new(FORGETTING_TIME),
            resize_time: Cell::default(),
            killed: RefCell::default(),
            ended: RefCell::default(),
            grown: RefCell::default(),
            growing_time: Cell::default(),
            growing_until: Cell::default(),
            renewed: RefCell::default(),
        }
    }

    fn slowly(&self, forget: impl FnOnce(&mut Kept) + 'static) -> Forgetting {
        let kept = self.kept.clone();
        self.host
            .sleep(self.forgetting_time.get())
            .map(move |()| forget(&mut kept.borrow_mut()))
            .boxed_local()
    }
}

impl Kernel for KeepingKernel {
    fn lineage(&self, thread: u32) -> Option<Vec<u32>> {
        (!self.ended.borrow().contains(&thread)).then(|| vec![thread])
    }

    fn unfinished_resize(&self, _: Ino) -> Option<Forgetting> {
        Some(self.host.sleep(self.resize_time.get()?).boxed_local())
    }

    fn is_killed(&self, thread: u32) -> bool {
        self.killed.borrow().contains(&thread)
    }

    fn grow(&self, ino: Ino, size: u64) -> Forgetting {
        self.grown.borrow_mut().insert(ino, size);
        let Some(time) = self.growing_time.get() else { return async {}.boxed_local() };
        self.growing_until.update(|until| until.max(self.host.now()) + time);
        self.host.sleep_until(self.growing_until.get()).boxed_local()
    }

    fn renew_owner(&self, ino: Ino) -> Forgetting {
        self.renewed.borrow_mut().insert(ino);
        async {}.boxed_local()
    }

    fn drop_pages(&self, ino: Ino) -> Forgetting {
        let (fills, dropped) =
            (self.fills.clone(), self.slowly(move |kept| kept.pages.retain(|key, _| key.0 != ino)));
        let after_fills = async move {
            fills.ended.wait_until(|| !fills.files.borrow().contains(&ino)).await;
            dropped.await;
        };
        after_fills.boxed_local()
    }
}
