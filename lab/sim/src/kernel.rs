//! A stand-in for the kernel's caches, which keeps all that it may for as long as it may.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::future::{self, FutureExt};
use larkfs_base::{Ino, Instant};
use larkfs_client::{Attr, Forgetting, Kernel, Name, Stat};

#[derive(Default)]
pub(crate) struct GreedyKernel {
    attrs: RefCell<BTreeMap<Ino, Kept<Attr>>>,
    names: RefCell<BTreeMap<Ino, Directory>>,
}

/// `None` for a name that is absent.
type Directory = BTreeMap<Vec<u8>, Kept<Option<Ino>>>;

#[derive(Clone, Copy)]
struct Kept<T> {
    fact: T,
    until: Option<Instant>,
}

impl<T> Kept<T> {
    fn at(self, now: Instant) -> Option<T> {
        self.until.is_some_and(|until| now < until).then_some(self.fact)
    }
}

impl GreedyKernel {
    pub(crate) fn attr(&self, ino: Ino, now: Instant) -> Option<Attr> {
        self.attrs.borrow().get(&ino)?.at(now)
    }

    pub(crate) fn keep_stat(&self, stat: Stat) {
        self.attrs.borrow_mut().insert(stat.attr.ino, Kept { fact: stat.attr, until: stat.keep_until });
    }

    pub(crate) fn drop_stat(&self, ino: Ino) {
        self.attrs.borrow_mut().remove(&ino);
    }

    pub(crate) fn name(&self, dir: Ino, name: &[u8], now: Instant) -> Option<Option<Ino>> {
        self.names.borrow().get(&dir)?.get(name)?.at(now)
    }

    pub(crate) fn keep_name(&self, dir: Ino, name: &[u8], fact: Option<Ino>, until: Option<Instant>) {
        self.names.borrow_mut().entry(dir).or_default().insert(name.to_vec(), Kept { fact, until });
    }

    pub(crate) fn drop_name(&self, dir: Ino, name: &[u8]) {
        self.names.borrow_mut().entry(dir).or_default().remove(name);
    }
}

impl Kernel for GreedyKernel {
    fn forget_attrs(&self, ino: Ino) -> Forgetting {
        self.drop_stat(ino);
        future::ready(()).boxed_local()
    }

    fn forget_names(&self, dir: Ino, name: Option<&Name>) -> Forgetting {
        match name {
            Some(name) => self.drop_name(dir, name.as_bytes()),
            None => drop(self.names.borrow_mut().remove(&dir)),
        }
        future::ready(()).boxed_local()
    }

    fn drop_pages(&self, _: Ino) -> Forgetting {
        future::ready(()).boxed_local()
    }
}
