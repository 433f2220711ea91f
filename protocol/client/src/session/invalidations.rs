//! What the kernel has been told to drop from its caches, and has not yet dropped.
//!
//! A token leaves the table at once, but the kernel may take a while. No manager is told that a token is gone until
//! the kernel has finished, or another node's change could return while a program here still sees the old state.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use larkfs_base::{Ino, ShardId};
use larkfs_host::{Host, Signal};
use larkfs_meta::Term;

use crate::files::OpenFiles;
use crate::{Forgetting, Kernel};

/// For a wait that a truncation on this machine may well be waiting for. See [`PendingInvalidations::wait`].
pub(super) const TRUNCATION_PATIENCE: Duration = Duration::from_millis(250);
/// For the other waits. Most truncations have ended by then, so programs are seldom held.
pub(super) const LONG_PATIENCE: Duration = Duration::from_secs(1);

/// The term that granted the token, and the inode if the invalidation is of pages.
type Pending = (Term, Option<Ino>);

/// The invalidations that are under way, in the order in which they began.
#[derive(Clone)]
pub(super) struct PendingInvalidations(Rc<State>);

struct State {
    host: Host,
    files: OpenFiles,
    kernel: Rc<dyn Kernel>,
    items: RefCell<BTreeMap<(ShardId, u64), Pending>>,
    /// The numbers of the items that are about pages, so that a question about one file needs no search.
    of_pages: RefCell<BTreeSet<(Ino, u64)>>,
    next: Cell<u64>,
    changed: Signal,
}

impl PendingInvalidations {
    pub fn new(host: &Host, files: &OpenFiles, kernel: Rc<dyn Kernel>) -> PendingInvalidations {
        let (items, of_pages, next, changed) = Default::default();
        PendingInvalidations(Rc::new(State {
            host: host.clone(),
            files: files.clone(),
            kernel,
            items,
            of_pages,
            next,
            changed,
        }))
    }

    /// Remembers an invalidation until the kernel has carried it out.
    pub fn track(&self, shard: ShardId, term: Term, pages: Option<Ino>, mut forgetting: Forgetting) {
        if (&mut forgetting).now_or_never().is_some() {
            return;
        }
        let state = self.0.clone();
        let key = (shard, state.next.replace(state.next.get() + 1));
        state.items.borrow_mut().insert(key, (term, pages));
        state.of_pages.borrow_mut().extend(pages.map(|ino| (ino, key.1)));
        state.changed.notify();
        self.0.host.spawn(async move {
            forgetting.await;
            state.items.borrow_mut().remove(&key);
            if let Some(ino) = pages {
                state.of_pages.borrow_mut().remove(&(ino, key.1));
            }
            state.changed.notify();
        });
    }

    pub fn has_pages(&self, ino: Ino) -> bool {
        self.has_pages_before(ino, u64::MAX)
    }

    pub fn has_any_in(&self, shard: ShardId) -> bool {
        self.any(shard, u64::MAX, |_, _| true)
    }

    /// Waits for those of the shard's present invalidations that `matters` selects.
    ///
    /// While the kernel truncates a file, it writes none of that file's dirty pages and so cannot drop them. It drops
    /// them all by itself once the truncation has been answered. That may be waiting for another node's truncation, and
    /// that one for us. So after `patience`, programs are kept from such a file's pages instead, until those have gone.
    /// The same goes for a page whose write-back is held for a slow save (`Writer::save_stores`).
    pub async fn wait(
        &self,
        shard: ShardId,
        patience: Duration,
        matters: impl Fn(Term, Option<Ino>) -> bool,
    ) {
        let before = self.0.next.get();
        self.wait_while(patience, |patient| {
            self.any(shard, before, |term, pages| {
                matters(term, pages) && (patient || !pages.is_some_and(|ino| self.0.files.keeps_pages(ino)))
            })
        })
        .await;
        let left: BTreeSet<Ino> = (self.0.items.borrow().range((shard, 0)..(shard, before)))
            .filter_map(|(_, &(term, pages))| pages.filter(|_| matters(term, pages)))
            .collect();
        let hide = |ino| {
            let all = self.clone();
            let gone = async move { all.0.changed.wait_until(|| !all.has_pages_before(ino, before)).await };
            self.0.kernel.hide_pages(ino, gone.boxed_local())
        };
        join_all(left.into_iter().map(hide)).await;
    }

    /// For the pages of one file. It gives up on those that a truncation keeps, and so must not be what other nodes rely on.
    pub async fn wait_for_pages(&self, ino: Ino) {
        let before = self.0.next.get();
        self.wait_while(TRUNCATION_PATIENCE, |patient| {
            self.has_pages_before(ino, before) && (patient || !self.0.files.is_truncating(ino))
        })
        .await;
    }

    /// The same, however long a truncation takes.
    pub async fn wait_for_all_pages(&self, ino: Ino) {
        let before = self.0.next.get();
        self.0.changed.wait_until(|| !self.has_pages_before(ino, before)).await;
    }

    /// `is_pending` is told whether files that keep their pages still count.
    async fn wait_while(&self, patience: Duration, is_pending: impl Fn(bool) -> bool) {
        let mut patient = true;
        loop {
            let done = self.0.changed.wait_until(|| !is_pending(patient));
            if self.0.host.timeout(if patient { patience } else { TRUNCATION_PATIENCE }, done).await.is_ok() {
                return;
            }
            patient = false;
        }
    }

    pub async fn wait_until_empty(&self) {
        self.0.changed.wait_until(|| self.0.items.borrow().is_empty()).await;
    }

    pub async fn wait_until_has_pages(&self, ino: Ino) {
        self.0.changed.wait_until(|| self.has_pages(ino)).await;
    }

    fn has_pages_before(&self, ino: Ino, before: u64) -> bool {
        self.0.of_pages.borrow().range((ino, 0)..(ino, before)).next().is_some()
    }

    fn any(&self, shard: ShardId, before: u64, matters: impl Fn(Term, Option<Ino>) -> bool) -> bool {
        self.0
            .items
            .borrow()
            .range((shard, 0)..(shard, before))
            .any(|(_, &(term, pages))| matters(term, pages))
    }
}
