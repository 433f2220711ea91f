//! Bringing a twin to rest, for a while or for good.

use std::pin::pin;
use std::rc::Rc;

use futures::future::select;
use larkfs_fs::Revocation;

use super::{Stage, Twin};
use crate::errands::Errand;
use crate::ids::{Fh, Vnode};
use crate::notes::Note;
use crate::pages::FilePages;
use crate::types::{AttrChange, Origin};
use crate::vfs::Vfs;

impl Vfs {
    /// Ends once the client has every write that has returned. It takes no lock, and so makes no cut.
    pub(crate) async fn gather_from_twin(&self, vnode: Vnode) {
        let Some(twin) = self.twins.of(vnode) else { return };
        let Some(lapses) = twin.spell.borrow().as_ref().map(|spell| spell.lapses) else { return };
        let written_by = twin.mount.send_pages(vnode).await;
        // The keeper may have answered some of them.
        if self.lapses.keeper.lapses() != lapses {
            self.kernel.catch_up().await;
        }
        if let Some(time) = written_by {
            self.client.date_unseen_writes(vnode.ino(), time);
        }
    }

    /// For a request before which Linux writes stores back. It does so only for the visible inode.
    pub(crate) async fn drain_twin(&self, vnode: Vnode) {
        if let Some(twin) = self.twins.of(vnode) {
            Box::pin(self.shared().drain(twin.pages.clone())).await
        }
    }

    /// Begins at once. A caller that has the inode's lock must be known for that while it waits, as an idler or a keeper is.
    pub(crate) fn rest_twin(&self, vnode: Vnode) -> impl Future<Output = ()> + use<> {
        let twin = self.twins.of(vnode).filter(|twin| twin.is_caching()).map(|twin| (twin.rests.get(), twin));
        if let Some((_, twin)) = twin.clone().filter(|(_, twin)| !twin.is_coming_to_rest()) {
            twin.spell.borrow_mut().iter_mut().for_each(|spell| spell.is_ending = true);
            self.kernel.expire(vnode);
            let vfs = self.shared();
            self.host.spawn(async move {
                if !larkfs_base::planted("twins-forget-a-write-past-the-gate") {
                    vfs.await_write_past_gate(&twin.pages).await;
                }
                vfs.gather_from_twin(vnode).await;
                if twin.is_caching() {
                    vfs.client.cut(vnode.ino());
                    twin.pages.padding.note_kept(twin.end.get());
                    twin.end_spell();
                }
            });
        }
        async {
            if let Some((rests, twin)) = twin {
                twin.changed.wait_until(|| twin.rests.get() != rests).await
            }
        }
    }

    /// Such a write has the visible inode's lock, so it has ended once anybody else is known to have that.
    pub(super) async fn await_write_past_gate(&self, pages: &FilePages) {
        let lock = &pages.writing.pauses.lock;
        select(pin!(self.await_unsent_write(pages)), pin!(lock.wait_until(|| lock.is_still()))).await;
    }

    /// For a `SETATTR`, whose answer sets the visible inode's size.
    pub(crate) async fn prepare_twin_for_change(&self, origin: Origin, vnode: Vnode, change: AttrChange) {
        let Some(pages) = self.pages.of(vnode) else { return };
        let _idle = pages.writing.pauses.idle();
        // Its writes would clear no setuid bit.
        let makes_program = change.mode.is_some_and(|it| Revocation::Everything.apply_to(it) != it);
        let errand = self.errands.of(origin);
        if matches!(errand, None | Some(Errand::ShowTimes | Errand::ShowRights(_))) {
            self.rest_twin(vnode).await
        }
        let shortens =
            change.size.zip(self.twins.of(vnode)).is_some_and(|(size, twin)| size < twin.end.get());
        if errand.is_none() && (makes_program || shortens) {
            self.retire_twin(vnode).await
        }
    }

    /// A `close` gives up its caller's locks only after this. A killed caller is let go earlier, and the next may have its number.
    pub(crate) async fn rest_twin_for_close(&self, vnode: Vnode) {
        let Some(twin) = self.twins.of(vnode) else { return };
        twin.closes.update(|count| count + 1);
        scopeguard::defer! {
            twin.closes.update(|count| count - 1);
            twin.changed.notify();
        }
        self.rest_twin(vnode).await;
        self.drain_twin(vnode).await
    }

    /// Comes before a lock is asked for.
    pub(crate) async fn await_closes_of_twin(&self, fh: Fh) {
        if let Some(twin) = self.handles.vnode(fh).and_then(|vnode| self.twins.of(vnode)) {
            twin.changed.wait_until(|| twin.closes.get() == 0).await
        }
    }

    /// For a new lock. Each writer then comes to its gate, where one that holds a lock is found out.
    pub(crate) async fn rest_all_twins(&self) {
        let all = Vec::from_iter(self.twins.all.borrow().keys().copied());
        futures::future::join_all(all.into_iter().map(|vnode| self.rest_twin(vnode))).await;
    }

    /// Comes before a stop, during which no errand could wait for an inode's lock.
    pub async fn retire_all_twins(&self) {
        self.twins.are_over.set(true);
        let all = Vec::from_iter(self.twins.all.borrow().keys().copied());
        futures::future::join_all(all.into_iter().map(|vnode| self.retire_twin(vnode))).await;
    }

    /// As [`Vfs::rest_twin`], but for good.
    #[track_caller]
    pub(crate) fn retire_twin(&self, vnode: Vnode) -> impl Future<Output = ()> + use<> {
        let twin = self.twins.of(vnode);
        if let Some(twin) = twin.clone().filter(|twin| twin.stage.get() == Stage::InUse) {
            twin.enter(Stage::Retiring);
            self.host.meters().add("mount_twins_retired", 1);
            tracing::debug!(?vnode, by = %std::panic::Location::caller(), "a twin is retired");
            let (vfs, rested) = (self.shared(), self.rest_twin(vnode));
            self.host.spawn(async move {
                rested.await;
                vfs.finish_retiring(twin).await
            });
        }
        twin.as_ref().inspect(|_| self.limit_twins_dirty_pages());
        async {
            if let Some(twin) = twin {
                twin.has_reached(Stage::Retired).await
            }
        }
    }

    pub(super) async fn finish_retiring(&self, twin: Rc<Twin>) {
        let (vnode, backing) = (twin.vnode(), twin.backing);
        let is_there = || twin.stage.get() < Stage::WritingThrough;
        if is_there() {
            self.match_visible_size(&twin).await;
        }
        if is_there() {
            self.lapses
                .notes
                .write(&Note::Twin { vnode, backing, owner: None })
                .map(|it| twin.noted.replace(Some(it)));
            twin.enter(Stage::Retired);
            twin.mount.write_through(vnode).await;
            twin.enter(Stage::WritingThrough);
        }
    }

    /// Whether the twin's attributes should have the setuid bit.
    pub fn is_twin_retired(&self, vnode: Vnode) -> bool {
        !self.twins.is_in_use(vnode)
    }
}
