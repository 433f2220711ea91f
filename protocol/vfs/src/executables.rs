//! No file is both run and written on one machine. From 6.14, Linux stops seeing to that on a mount that fanotify watches, as
//! it does for the keeper.

use std::cell::RefCell;
use std::collections::BTreeSet;

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::types::{AccessMode, OpenFlags};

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
    pub fn check(&self, vnode: Vnode, wanted: Use) -> Result<()> {
        let other = if wanted == Use::Running { Use::Writing } else { Use::Running };
        match self.0.borrow().range((vnode, other, Fh(0))..=(vnode, other, Fh(u64::MAX))).next() {
            Some(_) => Err(Error::TextBusy),
            None => Ok(()),
        }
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
