//! No file is both run and written on one machine. From 6.14, Linux stops seeing to that on a mount that fanotify watches, as
//! it does for the keeper.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::types::{AccessMode, OpenFlags};
use crate::vfs::Vfs;

/// A running program may wait for a page for ever, and must not keep a refusal from being given.
const RELEASE_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    Running,
    Writing,
}

impl Use {
    pub fn of(flags: OpenFlags) -> Option<Use> {
        flags.exec.then_some(Use::Running).or((flags.access != AccessMode::ReadOnly).then_some(Use::Writing))
    }
}

#[derive(Default)]
pub(crate) struct Executables(RefCell<BTreeSet<(Vnode, Use, Fh)>>);

impl Executables {
    fn in_the_way(&self, vnode: Vnode, wanted: Use) -> Vec<Fh> {
        let other = if wanted == Use::Running { Use::Writing } else { Use::Running };
        self.0.borrow().range((vnode, other, Fh(0))..=(vnode, other, Fh(u64::MAX))).map(|it| it.2).collect()
    }

    pub fn add(&self, vnode: Vnode, fh: Fh, flags: OpenFlags) {
        self.0.borrow_mut().extend(Use::of(flags).map(|it| (vnode, it, fh)));
    }

    pub fn remove(&self, vnode: Vnode, fh: Fh) {
        for it in [Use::Running, Use::Writing] {
            self.0.borrow_mut().remove(&(vnode, it, fh));
        }
    }
}

impl Vfs {
    pub(crate) async fn check_use(&self, vnode: Vnode, wanted: Use) -> Result<()> {
        let in_the_way = || self.executables.in_the_way(vnode, wanted);
        let earlier = in_the_way();
        if earlier.is_empty() {
            return Ok(());
        }
        let released = Box::pin(self.await_releases(earlier.clone()));
        let _or_it_is_in_use = self.host.timeout(RELEASE_TIME_MAX, released).await;
        // A later handle has found this one in its way.
        let is_busy = in_the_way().iter().any(|it| earlier.binary_search(it).is_ok());
        if is_busy { Err(Error::TextBusy) } else { Ok(()) }
    }
}
