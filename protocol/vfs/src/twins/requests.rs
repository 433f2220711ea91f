//! A twin's requests for its contents. Outside a spell they are served as the visible inode's would be.

use larkfs_base::{Bytes, Rope};
use larkfs_fs::{Place, Revocation, Saving};

use super::Stage;
use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::kernel::SystemCall;
use crate::pages::PAGE_BYTES;
use crate::rights::{has_set_ids, keeps_set_ids};
use crate::settling::PATIENCE;
use crate::types::{AccessMode, Origin, ReadInto};
use crate::vfs::Vfs;
use crate::writes::WriteFlags;

/// The client keeps a copy of each page that is filled during a spell.
const FILLED_PAGES_MAX: usize = 4096;
/// A spell with more ends early.
const PIECES_MAX: usize = 256;

impl Vfs {
    /// During a spell it waits for no token and no room, since a recall or a cut may be waiting for it. Otherwise it has stores.
    pub async fn write_back_twin(&self, vnode: Vnode, offset: u64, data: Bytes) -> Result<()> {
        let Some(twin) = self.twins.of(vnode) else { return Ok(()) };
        let owner = twin.owner.filter(|_| twin.stage.get() < Stage::Retired).map(Fh::handle);
        if owner.is_some_and(|it| self.client.check(it).is_err()) {
            return Ok(());
        }
        let Some(handle) = owner.filter(|_| twin.is_caching()) else {
            let mapper = twin.pages.writing.stores.any_mapper().or(twin.pages.any_handle());
            return self.write_back(vnode, mapper.ok_or(Error::Unusable)?, offset, data).await;
        };
        let is_apart = offset / PAGE_BYTES != twin.end.get() / PAGE_BYTES;
        twin.end.update(|end| end.max(offset + data.len() as u64));
        self.note_growth(vnode, twin.end.get());
        if self
            .client
            .write(handle, Place::At(offset), data, Revocation::Capabilities, Saving::AtCut)
            .await
            .is_err()
        {
            self.client.lose_stores(vnode.ino());
        }
        twin.spell.borrow_mut().iter_mut().for_each(|spell| spell.pieces += usize::from(is_apart));
        let is_scattered = twin.spell.borrow().as_ref().is_some_and(|spell| spell.pieces > PIECES_MAX);
        if is_scattered || self.client.is_buffer_full() || !self.client.may_write_unseen(handle) {
            drop(self.rest_twin(vnode));
        }
        Ok(())
    }

    /// For a write that the twin has sent as it was made. The request has the node's own rights, and the flags that its
    /// descriptor was opened with. Returns the program's.
    pub async fn prepare_write_through(
        &self,
        origin: Origin,
        vnode: Vnode,
        fh: Fh,
        flags: WriteFlags,
    ) -> (Origin, WriteFlags) {
        // Its descriptor has been given `O_DIRECT`, and its caller has both locks.
        if let Some(pages) = self.pages.of(vnode).filter(|_| self.twins.is_in_use(vnode)) {
            self.note_locked(vnode);
            let _idle = pages.writing.pauses.idle();
            drop(self.retire_twin(vnode));
            self.rest_twin(vnode).await;
        }
        let origin = Origin { uid: self.handles.opener(fh).unwrap_or(origin.uid), ..origin };
        let is_program = self.client.peek(vnode.ino()).await.is_ok_and(|attr| has_set_ids(&attr));
        let clears_set_ids = is_program && !keeps_set_ids(&self.kernel.caller(origin));
        (origin, WriteFlags { clears_set_ids, ..flags })
    }

    /// For `MADV_REMOVE`. Its caller has only the twin's lock, for which a write that has passed the gate may be waiting.
    pub async fn prepare_removal_from_twin(&self, vnode: Vnode) -> Result<()> {
        self.host.timeout(4 * PATIENCE, self.retire_twin(vnode)).await.map_err(|_| Error::Interrupted)
    }

    /// During a spell, the client has all that a page which the twin lacks has ever held.
    pub async fn read_twin(
        &self,
        origin: Origin,
        vnode: Vnode,
        fh: Fh,
        (offset, len): (u64, usize),
        into: ReadInto,
    ) -> Result<Rope> {
        let twin = self.twins.of(vnode).ok_or(Error::Unusable)?;
        while let Some(handle) = twin.owner.filter(|_| twin.is_caching()).map(Fh::handle) {
            let _locked = (into == ReadInto::Pages).then(|| twin.pages.lock(offset..offset + len as u64));
            self.lapses.in_time().await;
            // No token would cover the page. But the spell cannot end before a writer has had it.
            if !self.client.has_write_token(vnode.ino())
                && self.handles.flags(fh).is_none_or(|flags| flags.access != AccessMode::WriteOnly)
                && self.kernel.system_call(origin).await == SystemCall::Other
            {
                self.retire_twin(vnode).await;
                break;
            }
            let (rests, lapses) = (twin.rests.get(), self.lapses.count());
            let bytes = self.client.read_pages(handle, offset, len).await?;
            if twin.is_caching() && (twin.rests.get(), self.lapses.count()) == (rests, lapses) {
                if self.client.note_unseen_fill(vnode.ino(), offset, &bytes) > FILLED_PAGES_MAX {
                    drop(self.rest_twin(vnode));
                }
                return Ok(bytes);
            }
        }
        // The next spell would begin with that page.
        drop(self.retire_twin(vnode));
        self.read(origin, vnode, fh, offset, len, into).await
    }

    /// An `msync` or a synchronous write. Its caller has the twin's lock, for which a write that has passed the gate may be waiting.
    pub async fn fsync_twin(&self, origin: Origin, vnode: Vnode, fh: Fh) -> Result<()> {
        if !self.twins.is_caching(vnode) {
            // It passes for having the visible inode's lock, so a rest would wait for no such write.
            drop(self.retire_twin(vnode));
            return self.fsync(origin, vnode, fh).await;
        }
        drop(self.rest_twin(vnode));
        self.gather_from_twin(vnode).await;
        self.client.cut(vnode.ino());
        Ok(self.client.fsync(fh.handle()).await?)
    }
}
