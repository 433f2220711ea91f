//! A kernel that keeps all that it is allowed to, and is slow to forget it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use larkfs_base::{Bytes, Ino, Instant};
use larkfs_client::{Attr, Forgetting, Kernel, Lookup, Name, Named, Stat};
use larkfs_host::Host;

/// Longer than a commit takes, so that a client which does not wait for it is caught.
const FORGETTING_TIME: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Kept {
    pub attrs: BTreeMap<Ino, (Attr, Instant)>,
    pub names: BTreeMap<(Ino, Vec<u8>), (Option<Ino>, Instant)>,
    pub pages: BTreeMap<(Ino, u64), Bytes>,
}

pub struct KeepingKernel {
    host: Host,
    pub kept: Rc<RefCell<Kept>>,
    /// If set, each change to a file belongs to a call that goes on for this long.
    pub resize_time: Cell<Option<Duration>>,
}

impl KeepingKernel {
    pub fn new(host: Host) -> KeepingKernel {
        KeepingKernel { host, kept: Rc::default(), resize_time: Cell::default() }
    }

    pub fn keep_stat(&self, Stat { attr, keep_until }: Stat) {
        self.kept.borrow_mut().attrs.insert(attr.ino, (attr, keep_until.unwrap_or_default()));
    }

    pub fn keep_lookup(&self, dir: Ino, name: &[u8], lookup: Lookup) {
        let (ino, keep_until) = match lookup {
            Lookup::Found(Named { stat, keep_until }) => {
                self.keep_stat(stat);
                (Some(stat.attr.ino), keep_until)
            }
            Lookup::Absent { keep_until } => (None, keep_until),
        };
        self.kept.borrow_mut().names.insert((dir, name.into()), (ino, keep_until.unwrap_or_default()));
    }

    fn slowly(&self, forget: impl FnOnce(&mut Kept) + 'static) -> Forgetting {
        let kept = self.kept.clone();
        self.host.sleep(FORGETTING_TIME).map(move |()| forget(&mut kept.borrow_mut())).boxed_local()
    }
}

impl Kernel for KeepingKernel {
    fn forget_attrs(&self, ino: Ino) -> Forgetting {
        self.slowly(move |kept| kept.attrs.retain(|&of, _| of != ino))
    }

    fn forget_names(&self, dir: Ino, name: Option<&Name>) -> Forgetting {
        let name = name.map(|name| name.as_bytes().to_vec());
        self.slowly(move |kept| {
            kept.names.retain(|key, _| key.0 != dir || name.as_ref().is_some_and(|name| *name != key.1))
        })
    }

    fn unfinished_resize(&self, _: Ino) -> Option<Forgetting> {
        Some(self.host.sleep(self.resize_time.get()?).boxed_local())
    }

    fn drop_pages(&self, ino: Ino) -> Forgetting {
        self.slowly(move |kept| kept.pages.retain(|key, _| key.0 != ino))
    }
}
