//! What each errand is for, so that its requests can be answered accordingly.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::Shared;
use larkfs_fs::Attr;

use crate::ids::{ErrandId, Vnode};
use crate::kernel::Finished;
use crate::types::Origin;
use crate::vnodes::Place;

#[derive(Debug, Clone)]
pub(crate) enum Errand {
    /// Its `GETATTR` is to be answered with these attributes.
    Refresh(Vnode, Box<Attr>),
    /// Its `SETATTR` is to be answered with the present times.
    ShowTimes,
    /// Or with these rights.
    ShowRights(Box<Attr>),
    /// Its `LOOKUP` of this vnode is to be given a timeout.
    Lend(Vnode),
    /// Its `LOOKUP`s are to be answered truly, so that the kernel moves a directory.
    Follow,
    /// The same, but this directory is known to have been removed, so nobody need be asked about its name.
    FollowRemoval(Vnode),
    /// It only waits its turn at a name, so its `LOOKUP` is to fail and change nothing.
    Outwait,
    /// Its `rename` is to find this directory at this place, where the kernel has it, and to succeed.
    Move(Box<(Attr, Place)>),
    /// No answer to it may change anything. An errand that has been given up is of this kind too.
    Other,
}

/// An errand that waits for an inode's lock serves all who ask for the like meanwhile, so that their threads do not pile up.
#[derive(Default)]
pub(crate) struct Queued(Cell<Option<Shared<Finished>>>);

impl Queued {
    pub fn join(&self, begin: impl FnOnce() -> Finished) -> Finished {
        let waiting = self.0.take().filter(|it| it.clone().now_or_never().is_none());
        let errand = waiting.unwrap_or_else(|| begin().shared());
        self.0.set(Some(errand.clone()));
        errand.boxed_local()
    }

    /// Its request may have come.
    pub fn note_arrival(&self) {
        self.0.take();
    }
}

#[derive(Default)]
pub(crate) struct Errands {
    last: Cell<u64>,
    running: RefCell<BTreeMap<ErrandId, Errand>>,
}

impl Errands {
    /// The errand is given up when the second result is dropped.
    pub fn begin(&self, errand: Errand) -> (ErrandId, impl Drop + use<'_>) {
        self.last.update(|last| last + 1);
        let id = ErrandId(self.last.get());
        self.running.borrow_mut().insert(id, errand);
        (id, scopeguard::guard((), move |()| drop(self.running.borrow_mut().remove(&id))))
    }

    pub fn of(&self, origin: Origin) -> Option<Errand> {
        Some(self.running.borrow().get(&origin.errand?).cloned().unwrap_or(Errand::Other))
    }

    /// For a refresh that has not begun, unless it has been given up.
    pub fn amend_refresh(&self, errand: ErrandId, attr: &Attr) {
        if let Some(Errand::Refresh(_, old)) = self.running.borrow_mut().get_mut(&errand) {
            **old = *attr;
        }
    }

    /// Gives up those that would give the vnode less than this size.
    pub fn give_up_refreshing_below(&self, vnode: Vnode, size: u64) {
        let is_outdated =
            |it: &Errand| matches!(it, Errand::Refresh(of, attr) if *of == vnode && attr.size < size);
        self.running.borrow_mut().retain(|_, errand| !is_outdated(errand));
    }
}
