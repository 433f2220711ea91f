//! Answers that nothing can void, which are those to `SETATTR`, `LINK` and `CREATE`.
//!
//! The kernel keeps their attributes whenever their caller, the **taker**, runs again. That would undo any size and rights
//! that it has been given meanwhile, so it is given none. The inode's lock cannot tell when the wait is over, since its next
//! holder may be waiting for those very rights, and a `CREATE` never has it. So the answer bears a **stamp** in place of its
//! `atime`, and has been taken in once the kernel's copy shows that. No program's `stat` does, since the answer has no timeout.
//!
//! A taker that is given another size, or by a `link` another `mtime`, goes on to clear and drop pages. So only a truncation's
//! answer has another size than the kernel's.
//!
//! A taker can outlast the node's process, so it is noted, and the next process waits for it in the same way.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_base::Timestamp;
use larkfs_fs::{Attr, Kind};
use serde::{Deserialize, Serialize};

use crate::ids::Vnode;
use crate::kernel::KernelCopy;
use crate::notes::{Heritable, Note, Noted};
use crate::pages::{PAGE_BYTES, STUCK_AFTER};
use crate::settling::PEEK_INTERVAL;
use crate::types::{AttrReply, EntryReply, Origin};
use crate::vfs::Vfs;
use crate::vnodes::{Rights, rights_of};

const RECENT_TAKERS_MAX: usize = 64;

/// A caller that may have yet to take its answer in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taker {
    thread: u32,
    kind: Kind,
    stamp: Timestamp,
    /// It has this inode's lock until then.
    lock: Vnode,
    /// The answer has a lower size than the kernel had.
    shrinks: bool,
    rights: Rights,
    /// The kernel may have had others.
    changes_rights: bool,
}

impl Taker {
    /// For when somebody else has got the lock of `vnode`.
    pub(crate) fn has_left(&self, vnode: Vnode) -> bool {
        self.lock == vnode
    }
}

/// Nobody may ever look for a stamp. But a thread's next call shows that its last has ended, which keeps the notes few.
#[derive(Default)]
pub(crate) struct RecentTakers(RefCell<VecDeque<(u32, Vnode)>>);

impl RecentTakers {
    /// Returns the vnode of that thread's last such call. All threads that cannot be seen have the number 0.
    fn add(&self, thread: u32, vnode: Vnode) -> Option<Vnode> {
        let mut recent = self.0.borrow_mut();
        let last = recent.iter().position(|it| it.0 == thread).and_then(|index| recent.remove(index));
        recent.truncate(RECENT_TAKERS_MAX - 1);
        recent.push_front((thread, vnode));
        Some(last.filter(|_| thread != 0)?.1)
    }
}

impl Vfs {
    pub(crate) fn inherit_taker(&self, vnode: Vnode, taker: Taker, noted: Noted) {
        self.inherited_takers.borrow_mut().entry(taker.thread).or_default().push(vnode);
        let taker = Heritable { it: Taker { changes_rights: true, ..taker }, noted: Some(noted) };
        self.vnodes.with(vnode, |known| (known.kind, known.taker) = (Some(taker.it.kind), Some(taker)));
    }

    /// This thread's request is still waiting, although an earlier process may have noted its answer.
    pub fn note_unanswered(&self, thread: u32) {
        for vnode in self.inherited_takers.borrow_mut().remove(&thread).unwrap_or_default() {
            self.vnodes.get(vnode, |known| known.taker.take_if(|taker| taker.it.thread == thread).is_some());
        }
    }

    pub(crate) fn has_taker(&self, vnode: Vnode) -> bool {
        self.taker(vnode).is_some()
    }

    /// Whether the kernel may lack rights that count as shown, since their taker has yet to run.
    pub(crate) fn are_rights_on_their_way(&self, vnode: Vnode) -> bool {
        self.taker(vnode).is_some_and(|it| it.changes_rights)
    }

    /// Looks at the kernel's copy, and notes its rights. They are unknown if a taker may have changed them since the look.
    pub(crate) async fn look_at_rights(
        &self,
        vnode: Vnode,
        look: impl Future<Output = Option<KernelCopy>>,
    ) -> Option<KernelCopy> {
        let imposed = self.vnodes.get(vnode, |known| known.imposed_rights);
        let imposed = imposed.filter(|_| !self.are_rights_on_their_way(vnode));
        let copy = look.await;
        self.vnodes.get(vnode, |known| {
            let copy = copy.filter(|_| imposed == Some(known.imposed_rights));
            known.rights = copy.map(|it| (it.mode, it.uid, it.gid));
        });
        copy
    }

    fn taker(&self, vnode: Vnode) -> Option<Taker> {
        self.vnodes.get(vnode, |known| known.taker.as_ref().map(|taker| taker.it))?
    }

    /// Looks once whether the last such answer has been taken in.
    pub(crate) async fn look_for_stamp(&self, vnode: Vnode) {
        let Some(taker) = self.taker(vnode) else { return };
        let copy = self.kernel.peek(vnode).await;
        self.vnodes.get(vnode, |known| {
            if known.taker.as_ref().is_some_and(|it| it.it == taker)
                && copy.is_none_or(|it| it.atime == taker.stamp)
            {
                // Not the copy's, since a `stat` takes no lock, and can pair the stamp with the former mode or owner.
                (known.taker, known.rights) = (None, copy.map(|_| taker.rights));
            }
        });
    }

    /// Whether the kernel has taken in the answer to the last truncation here.
    pub(crate) async fn has_shrunk(&self, vnode: Vnode) -> bool {
        let is_shrinking = || self.taker(vnode).is_some_and(|it| it.shrinks);
        if is_shrinking() {
            self.look_for_stamp(vnode).await;
        }
        !is_shrinking()
    }

    /// Waits until the last such answer has been taken in, for which its taker needs nothing but a core.
    pub(crate) async fn await_taker(&self, vnode: Vnode) {
        let Some(taker) = self.taker(vnode) else { return };
        let seen = async {
            loop {
                self.look_for_stamp(vnode).await;
                if self.taker(vnode) != Some(taker) {
                    return;
                }
                self.host.sleep(PEEK_INTERVAL).await;
            }
        };
        let hurried = async {
            loop {
                self.host.sleep(STUCK_AFTER).await;
                self.kernel.hurry(vec![taker.thread]).await;
            }
        };
        // Linux ignores the answer to a `CREATE` while another call is resizing the file.
        let passed = async {
            self.host.sleep(STUCK_AFTER).await;
            self.pass_lock(taker.lock).await;
            self.vnodes.get(vnode, |known| known.taker.take_if(|it| it.it == taker));
        };
        select(pin!(seen), select(Box::pin(hurried), Box::pin(passed))).await;
    }

    /// `attr` with the size that the kernel has, so that its taker touches no page. It must be imposed at once.
    pub(crate) async fn with_kernels_size(&self, vnode: Vnode, attr: Attr) -> Attr {
        self.vnodes.with(vnode, |known| known.kind = Some(attr.kind));
        loop {
            self.await_taker(vnode).await;
            if attr.kind != Kind::File {
                return attr;
            }
            let _turn = self.settling.take_turn(vnode).await;
            let sizes = self.find_size(vnode).await;
            if sizes.start() == sizes.end() && !self.has_taker(vnode) {
                let size = *sizes.start();
                // So that nobody takes that size for this version's.
                let version = self.vnodes.with(vnode, |known| known.version);
                let attr = self.with_newest_rights(vnode, attr);
                return if size == attr.size { attr } else { Attr { size, version, ..attr } };
            } else if self.kernel.peek(vnode).await.is_none() {
                return attr;
            }
        }
    }

    /// Completes the answer to a `LINK`, `CREATE` or the like, whose vnode the kernel has already.
    pub(crate) async fn impose_entry(&self, origin: Origin, entry: EntryReply, lock: Vnode) -> EntryReply {
        let (vnode, pages) = (entry.vnode, self.pages.of(entry.vnode));
        let sized = self.with_kernels_size(vnode, entry.attr.attr);
        let (pause, mut attr) = match pages.filter(|_| lock != vnode) {
            // A write that is under way would change the size.
            Some(pages) => (Some(self.pause(&pages, || false).await), sized.await),
            None => (None, self.while_size_may_rise((lock == vnode).then_some(vnode), sized).await),
        };
        if attr.kind == Kind::File {
            attr.mtime = self.vnodes.with(vnode, |known| known.mtime).unwrap_or(attr.mtime);
        }
        let attr = self.impose(origin, vnode, lock, attr);
        if pause.is_some() {
            let vfs = self.shared();
            self.host.spawn(async move { drop((vfs.await_taker(vnode).await, pause)) });
        }
        EntryReply { attr, ..entry }
    }

    /// Prepares such an answer. Its taker has the lock of the inode `lock`.
    pub(crate) fn impose(&self, origin: Origin, vnode: Vnode, lock: Vnode, attr: Attr) -> AttrReply {
        self.vnodes.with(vnode, |known| known.kind = Some(attr.kind));
        let (mut attr, sizes) = (self.with_newest_rights(vnode, attr), self.kernel_sizes(vnode));
        let (shrinks, resizes) = (attr.size < *sizes.end(), self.would_resize(vnode, &attr));
        self.errands.give_up_refreshing_below(vnode, u64::MAX);
        if let Some(pages) = self.pages.of(vnode).filter(|_| shrinks) {
            pages.note_removal();
            pages.writing.witnesses.forget(&(attr.size..u64::MAX));
            pages.truncated_to.set(Some(attr.size).filter(|size| !size.is_multiple_of(PAGE_BYTES)));
            if pages.truncated_to.get().is_some() && (pages.has_been_read() || self.handles.has_reader(vnode))
            {
                self.note_cut(pages, attr.size, self.pass_lock(vnode));
            }
        }
        self.note_shown(vnode, &attr);
        let (stamp, rights) = (self.host.wall_clock(), rights_of(&attr));
        let changes_rights = self.vnodes.with(vnode, |known| known.rights != Some(rights));
        let taker =
            Taker { thread: origin.thread, kind: attr.kind, stamp, lock, shrinks, rights, changes_rights };
        let taker = self.errands_reach(vnode).then_some(taker);
        taker.inspect(|it| attr.atime = it.stamp);
        if let Some(last) = self.recent_takers.add(origin.thread, vnode) {
            self.vnodes.get(last, |known| {
                known
                    .taker
                    .iter_mut()
                    .filter(|it| it.it.thread == origin.thread)
                    .for_each(|it| it.noted = None);
                known.resizer.iter_mut().filter(|it| it.it == origin.thread).for_each(|it| it.noted = None);
            });
        }
        let note = |note| self.lapses.notes.write(&note);
        let taker = taker.map(|it| Heritable { it, noted: note(Note::Taker(vnode, it)) });
        let resizer = resizes.then_some(origin.thread);
        let resizer = resizer.map(|it| Heritable { it, noted: note(Note::Resizer(vnode, it)) });
        let is_old = self.vnodes.with(vnode, |known| {
            known.resizer = resizer.or(known.resizer.take());
            (known.taker, known.sizes) = (taker, attr.size..=attr.size);
            // Other callers must not go by new rights before this one has taken them in.
            known.rights.take_if(|_| changes_rights);
            known.imposed_rights += u64::from(changes_rights);
            std::mem::replace(&mut known.version, attr.version) > attr.version
        });
        if is_old {
            let vfs = self.shared();
            self.host.spawn(async move { vfs.settle_unasked(vnode).await });
        }
        AttrReply { attr, timeout: Duration::ZERO }
    }
}
