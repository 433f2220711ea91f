//! Waiting for the locks that have gone with a `close`.
//!
//! A lock of a descriptor goes with the release of its handle, of which the kernel tells its node only after `close` has
//! returned. So before a call that does not wait is refused, the node that is in its way is asked to catch up.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, NodeId};
use larkfs_meta::{FinishCloses, Lock, LockOwner};

use super::Locks;
use crate::files::{File, OpenFile};
use crate::{Handle, Result};

/// For one answer. The question is put again for as long as the node says that it is still at it.
const FINISH_TIME_MAX: Duration = Duration::from_secs(1);
/// A node that has not answered after this long is taken to hold its locks, as it may until its lease ends.
const CALL_TIME_MAX: Duration = Duration::from_secs(2);

impl Locks {
    /// Gives up the locks that were taken through a handle which has been released.
    pub fn release(&self, handle: Handle, opened: Rc<OpenFile>) {
        let (locks, file) = (self.clone(), opened.file().clone());
        for holding in file.locks.borrow_mut().all_mut().filter(|it| it.handle == handle) {
            holding.is_left_behind = self.files.handles_of(&file).is_empty();
        }
        file.releases.update(|releases| releases + 1);
        self.session.host().spawn(async move {
            locks.unlock_handle(handle, opened).await;
            file.releases.update(|releases| releases - 1);
        });
    }

    /// Waits until nothing is in the way of `lock` whose `close` has returned before this call. Returns whether something
    /// else is.
    pub async fn await_closes(&self, handle: Handle, lock: &Lock) -> Result<bool> {
        let (opened, me) = (self.files.opened(handle)?, self.session.view().me());
        let (file, mut asked) = (opened.file(), BTreeSet::new());
        loop {
            let is_lost_here = file.locks.borrow().lost_in_the_way(lock).is_some();
            let node = if is_lost_here { Some(me) } else { self.conflict(file, lock).await?.map(|it| it.0) };
            match node {
                Some(node) if asked.insert(node) => while !self.ask_to_finish(node, file.ino).await {},
                _ => return Ok(node.is_some()),
            }
        }
    }

    /// The kernel names a descriptor's locks by an address, which its next `open` can get before the release has come. The
    /// closed descriptor's locks must not pass to the new one.
    pub(super) async fn await_former_owner(&self, file: &File, owner: LockOwner, handle: Handle) {
        let former = file.locks.borrow().of(owner).map(|it| it.handle);
        if former.is_some_and(|it| it != handle && self.may_be_closed(it)) {
            while !self.clone().finish_closes(FinishCloses(file.ino)).await {}
        }
    }

    fn may_be_closed(&self, handle: Handle) -> bool {
        self.files.opened(handle).is_ok_and(|it| it.has_been_flushed.get())
    }

    async fn ask_to_finish(&self, node: NodeId, ino: Ino) -> bool {
        let view = self.session.view();
        match node == view.me() {
            true => self.clone().finish_closes(FinishCloses(ino)).await,
            false if !view.is_client_responsive(node) => true,
            false => view.rpc().call(node, &FinishCloses(ino), CALL_TIME_MAX).await.unwrap_or(true),
        }
    }

    pub(super) async fn finish_closes(self, FinishCloses(ino): FinishCloses) -> bool {
        let Some(file) = self.files.file(ino) else { return true };
        let (host, began) = (self.session.host(), self.session.host().now());
        if !file.locks.borrow().is_empty() {
            // A kernel whose queue is never empty must not keep a refusal from being given.
            let closed = file
                .locks
                .borrow()
                .all()
                .map(|(_, it)| it.handle)
                .filter(|&it| self.may_be_closed(it))
                .collect();
            let released = self.session.kernel().await_releases(closed);
            let _or_it_is_too_busy = host.timeout(FINISH_TIME_MAX, released).await;
        }
        let turn = async {
            if file.releases.get() > 0 {
                // Tasks begin in order, so after this theirs are in line for their turns.
                self.session.run_detached(std::future::ready(())).await;
                drop(file.locking.take(1).await);
            }
        };
        host.timeout(FINISH_TIME_MAX.saturating_sub(host.now() - began), turn).await.is_ok()
    }
}
