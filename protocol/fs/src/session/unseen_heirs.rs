//! Locks that are kept by something other than a descriptor, such as a mapping. Linux does not say whose that is.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::{Budget, Host};

use super::lineages::{KEPT_FOR, Look, RECENT, Subject};
use crate::files::OpenFiles;
use crate::{DescriptorSearch, Handle, Kernel};

/// In which a program can end an exit or a `close` that the first search has met.
const SECOND_SEARCH_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct UnseenHeirs {
    host: Host,
    kernel: Rc<dyn Kernel>,
    files: OpenFiles,
    turn: Budget,
    searched_at: Cell<Instant>,
    /// For each handle of the last search, whether it has one.
    verdicts: RefCell<BTreeMap<Handle, bool>>,
}

impl UnseenHeirs {
    pub fn new(host: &Host, kernel: &Rc<dyn Kernel>, files: &OpenFiles) -> UnseenHeirs {
        let (host, kernel, files) = (host.clone(), kernel.clone(), files.clone());
        UnseenHeirs {
            host,
            kernel,
            files,
            turn: Budget::new(1),
            searched_at: Cell::default(),
            verdicts: RefCell::default(),
        }
    }

    pub fn keep(&self, handle: Handle) -> bool {
        self.verdicts.borrow().get(&handle) == Some(&true)
    }

    /// Searches for the locks' descriptors, unless an earlier search will do. Returns whether it has waited.
    pub async fn look_for(&self, locks: &[Subject], look: Look) -> bool {
        let mut search = DescriptorSearch::default();
        for (file, holding) in locks {
            let opener = self.files.opened(holding.handle).ok().and_then(|it| it.user).map(|it| it.thread);
            search.handles.insert(holding.handle, file.ino);
            search.likely.extend(holding.locks.iter().map(|it| it.pid).chain(opener));
        }
        let age_max = if matches!(look, Look::Any) { KEPT_FOR } else { RECENT };
        let is_known = || {
            let is_recent = self.host.now() - self.searched_at.get() < age_max;
            search.handles.keys().all(|it| is_recent && self.verdicts.borrow().contains_key(it))
        };
        if is_known() {
            return false;
        }
        let _turn = self.turn.take(1).await;
        if !is_known() {
            let unseen = self.search(&search).await.unwrap_or_default();
            self.verdicts.replace(search.handles.keys().map(|&it| (it, unseen.contains(&it))).collect());
            self.searched_at.set(self.host.now());
        }
        true
    }

    /// A handle has no descriptor either while its last one is being closed, and that must not count: the lock is about to
    /// go, and its user's other jobs would fail for nothing.
    async fn search(&self, search: &DescriptorSearch) -> Option<BTreeSet<Handle>> {
        let is_at_rest =
            |handle: &Handle| self.files.opened(*handle).is_ok_and(|it| it.closes_under_way.get() == 0);
        let first = self.kernel.descriptors(search.clone()).await?;
        let mut unseen = BTreeSet::from_iter(
            search.handles.keys().copied().filter(|it| !first.handles.contains(it) && is_at_rest(it)),
        );
        if !unseen.is_empty() {
            self.host.sleep(SECOND_SEARCH_PAUSE).await;
            let second = self
                .kernel
                .descriptors(search.clone())
                .await
                .filter(|it| it.exiting.is_disjoint(&first.exiting))?;
            self.kernel.catch_up().await;
            unseen.retain(|it| !second.handles.contains(it) && is_at_rest(it));
        }
        Some(unseen)
    }
}
