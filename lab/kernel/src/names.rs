//! The names that the kernel has cached, and walks along them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_fs::{Name, Refusal};
use larkfs_host::Budget;
use larkfs_vfs::{Error, Lookup, Result};

use crate::inodes::Inode;
use crate::linux::{Linux, Thread};
use crate::stops::BORROWERS;

pub(crate) const SEARCH: u16 = 0o1;

pub(crate) struct Dentry {
    /// `None` for a name that is absent.
    pub inode: Option<Rc<Inode>>,
    pub valid_until: Cell<Instant>,
    place: RefCell<(Weak<Inode>, Name)>,
}

#[derive(Default)]
pub(crate) struct Names {
    children: RefCell<BTreeMap<Name, Rc<Dentry>>>,
    /// Only one thread at a time asks for a name that is not cached.
    being_found: RefCell<BTreeMap<Name, Budget>>,
    /// The inode's own names, the latest last.
    aliases: RefCell<Vec<Weak<Dentry>>>,
    /// This kernel has removed the directory.
    pub is_dead: Cell<bool>,
}

impl Dentry {
    pub fn parent(&self) -> Option<Rc<Inode>> {
        self.place.borrow().0.upgrade()
    }

    /// `None` once the kernel has dropped it.
    pub fn place(self: &Rc<Self>) -> Option<(Rc<Inode>, Name)> {
        let (dir, name) = self.place.borrow().clone();
        let dir = dir.upgrade().filter(|dir| dir.child(&name).is_some_and(|it| Rc::ptr_eq(&it, self)))?;
        Some((dir, name))
    }

    pub fn unhash(self: &Rc<Self>) {
        if let Some((dir, name)) = self.place() {
            dir.names.children.borrow_mut().remove(&name);
        }
    }

    /// It keeps its timeout.
    pub fn move_to(self: &Rc<Self>, dir: &Rc<Inode>, name: &Name) {
        self.unhash();
        self.place.replace((Rc::downgrade(dir), name.clone()));
        dir.names.children.borrow_mut().insert(name.clone(), self.clone());
    }

    pub fn found(&self) -> Result<Rc<Inode>> {
        Ok(self.inode.clone().ok_or(Refusal::NotFound)?)
    }
}

impl Inode {
    fn child(&self, name: &Name) -> Option<Rc<Dentry>> {
        self.names.children.borrow().get(name).cloned()
    }

    pub fn latest_name(&self) -> Option<Rc<Dentry>> {
        self.names.aliases.borrow().iter().rev().find_map(Weak::upgrade)
    }

    /// This directory, and those above it.
    pub fn ancestry(self: &Rc<Self>) -> impl Iterator<Item = Rc<Inode>> + use<> {
        std::iter::successors(Some(self.clone()), |dir| Some(dir.latest_name()?.place()?.0))
    }

    /// Drops the names below this directory that nobody uses.
    pub fn prune(&self) {
        self.names.children.borrow_mut().retain(|_, dentry| {
            let has_children = |inode: &Rc<Inode>| {
                inode.prune();
                !inode.names.children.borrow().is_empty()
            };
            dentry.inode.as_ref().is_some_and(has_children) || Rc::strong_count(dentry) > 1
        });
    }
}

impl Linux {
    /// A directory has one name, so it is moved. That only tries its locks.
    pub(crate) fn add_name(
        &self,
        dir: &Rc<Inode>,
        name: &Name,
        inode: Option<Rc<Inode>>,
        timeout: Duration,
    ) -> Result<Rc<Dentry>> {
        let dentry = match inode
            .as_ref()
            .filter(|it| it.is_directory())
            .and_then(|it| Some((it, it.latest_name()?)))
        {
            Some((moved, dentry)) => {
                let from = dentry.parent().filter(|from| !Rc::ptr_eq(from, dir));
                if dir.ancestry().any(|it| Rc::ptr_eq(&it, moved))
                    || from.is_some_and(|from| !self.rename_lock.could_share() || !from.lock.could_share())
                {
                    return Err(Error::STALE);
                }
                dentry
            }
            None => {
                let place = RefCell::new((Weak::new(), name.clone()));
                let dentry = Rc::new(Dentry { inode, valid_until: Cell::default(), place });
                if let Some(inode) = &dentry.inode {
                    inode.names.aliases.borrow_mut().retain(|it| it.strong_count() > 0);
                    inode.names.aliases.borrow_mut().push(Rc::downgrade(&dentry));
                }
                dentry
            }
        };
        dentry.move_to(dir, name);
        dentry.valid_until.set(self.end_of(timeout));
        Ok(dentry)
    }
}

/// Whether a walk believes names that have a timeout.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Trust {
    Timeouts,
    Nothing,
}

impl Thread {
    async fn ask_for(&self, dir: &Inode, name: &Name) -> (Result<Lookup>, Option<u64>) {
        let asked_at = self.linux.attr_version.get();
        (
            self.inquire(async |vfs, origin| vfs.lookup(origin, dir.vnode, name.as_bytes()).await).await,
            Some(asked_at),
        )
    }

    /// The cached name, if it is still true.
    async fn revalidate(&self, dir: &Inode, name: &Name, trust: Trust) -> Result<Option<Rc<Dentry>>> {
        let Some(dentry) = dir.child(name) else { return Ok(None) };
        if trust == Trust::Timeouts && self.linux.host.now() < dentry.valid_until.get() {
            return Ok(Some(dentry));
        }
        if let Some(inode) = &dentry.inode {
            match self.ask_for(dir, name).await {
                (Ok(Lookup::Found(entry)), asked_at) if entry.vnode == inode.vnode => {
                    if !entry.timeout.is_zero() {
                        self.linux.stops.take_step(BORROWERS).await;
                    }
                    self.take_entry(entry, asked_at).await;
                    dentry.valid_until.set(self.linux.end_of(entry.timeout));
                    return Ok(Some(dentry));
                }
                (Ok(Lookup::Found(other)), _) => self.linux.forgets.borrow_mut().push((other.vnode, 1)),
                (Err(Error::Interrupted), _) => return Err(Error::Interrupted),
                _ => {}
            }
            inode.prune();
        }
        dentry.unhash();
        Ok(None)
    }

    /// For a caller that has the directory's lock.
    pub async fn find_locked(&self, dir: &Rc<Inode>, name: &Name, trust: Trust) -> Result<Rc<Dentry>> {
        let being_found = &dir.names.being_found;
        let turn = being_found.borrow_mut().entry(name.clone()).or_insert_with(|| Budget::new(1)).clone();
        scopeguard::defer!(being_found.borrow_mut().retain(|_, turn| turn.in_use() > 0));
        let _turn = turn.take(1).await;
        if let Some(dentry) = self.revalidate(dir, name, trust).await? {
            return Ok(dentry);
        }
        if dir.names.is_dead.get() {
            return Err(Refusal::NotFound.into());
        }
        let (answer, asked_at) = self.ask_for(dir, name).await;
        let (inode, timeout) = match answer? {
            Lookup::Found(entry) => (Some(self.take_entry(entry, asked_at).await), entry.timeout),
            Lookup::Absent { timeout } => (None, timeout),
        };
        self.linux.add_name(dir, name, inode, timeout)
    }

    /// One step of a walk.
    pub async fn find(&self, dir: &Rc<Inode>, name: &Name, trust: Trust) -> Result<Rc<Dentry>> {
        self.enter(dir).await?;
        if let Some(dentry) = self.revalidate(dir, name, trust).await? {
            return Ok(dentry);
        }
        self.linux.errands_at_locks.borrow_mut().extend(self.origin.errand);
        let _locked = dir.lock.shared().await;
        self.linux.errands_at_locks.borrow_mut().retain(|&it| Some(it) != self.origin.errand);
        self.find_locked(dir, name, trust).await
    }

    pub async fn enter(&self, dir: &Rc<Inode>) -> Result<()> {
        if !dir.is_directory() {
            return Err(Refusal::NotDirectory.into());
        }
        self.check_access(dir, SEARCH).await?;
        self.may_be_preempted().await;
        Ok(())
    }

    pub async fn walk(&self, mut at: Rc<Inode>, path: &[Name], trust: Trust) -> Result<Rc<Inode>> {
        for name in path {
            at = self.find(&at, name, trust).await?.found()?;
        }
        Ok(at)
    }
}
