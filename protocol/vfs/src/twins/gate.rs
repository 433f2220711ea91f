//! When a twin's gate opens, and what becomes of a call that finds it shut.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_base::MIB;
use larkfs_fs::WriteMode;
use larkfs_map::Quotas;

use super::{Spell, Stage, Twin};
use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::kernel::SystemCall;
use crate::pages::{FilePages, WHOLE_FILE};
use crate::settling::PATIENCE;
use crate::types::{AccessMode, Origin};
use crate::vfs::Vfs;

/// As long as any other write waits for its commit.
const REST_INTERVAL: Duration = Duration::from_secs(1);
/// Each piece of a cut takes a call of well over a microsecond, so this keeps them fewer than a commit can hold.
const GATE_TIME_MAX: Duration = Duration::from_millis(20);
/// No cut can come within a write, so the client would have to buffer all of a longer one.
const WRITE_BYTES_MAX: u64 = 64 * MIB as u64;

impl Vfs {
    /// A program's `GETATTR` of a twin, which comes before each read and write. Returns the timeout.
    pub async fn twins_gate(&self, origin: Origin, vnode: Vnode, fh: Fh) -> Result<Duration> {
        let twin = self.twins.of(vnode).ok_or(Error::Unusable)?;
        if twin.stage.get() == Stage::InUse {
            self.client.note_author(fh.handle(), origin.thread).await;
            Box::pin(self.prepare_pages_for_gate(&twin)).await;
            if twin.mount.has_o_append(origin).await
                || self.kernel.write_length(origin).await > Some(WRITE_BYTES_MAX)
                || self.check_quota_above(vnode, Quotas::OPEN_FILE_GRACE).await.is_err()
            {
                drop(self.retire_twin(vnode));
            } else if let Some(timeout) = self.open_gate(&twin, fh) {
                return Ok(timeout);
            }
        }
        let call = match self.handles.flags(fh).ok_or(Error::Unusable)?.access {
            AccessMode::ReadOnly => SystemCall::Other,
            AccessMode::WriteOnly => SystemCall::PLAIN_WRITE,
            AccessMode::ReadWrite => self.kernel.system_call(origin).await,
        };
        let read = async {
            self.retire_twin(vnode).await;
            self.getattr(origin, vnode, Some(fh)).await.map(|reply| reply.timeout)
        };
        if call == SystemCall::Other {
            // A writer must not find it open before it writes through.
            let timeout = Box::pin(read).await?;
            return Ok(if twin.stage.get() == Stage::WritingThrough { timeout } else { Duration::ZERO });
        } else if twin.stage.get() < Stage::WritingThrough
            && let Some(timeout) = Box::pin(self.hold_writer(origin, &twin, fh)).await
        {
            return Ok(timeout);
        } else if matches!(call, SystemCall::Unknown { .. }) {
            // It may be a read. If it is a write, it has the lock for which the size is waiting.
            self.host.timeout(8 * PATIENCE, Box::pin(read)).await.unwrap_or(Ok(Duration::ZERO))?;
        }
        Ok(Duration::ZERO)
    }

    /// It has the visible inode's lock, and not yet the twin's. `None` once the twin writes through.
    async fn hold_writer(&self, origin: Origin, twin: &Rc<Twin>, fh: Fh) -> Option<Duration> {
        let (vnode, handle, pages) = (twin.vnode(), fh.handle(), &twin.pages);
        self.note_locked(vnode);
        let _idle = pages.writing.pauses.idle();
        let prepare = async {
            loop {
                self.rest_twin(vnode).await;
                self.lapses.in_time().await;
                // The machine may only have buffered its share of what is free.
                if !self.client.may_write_unseen(handle) {
                    self.client.save(vnode.ino()).await.ok()?;
                }
                // An `munmap` would have to save its stores, and in a spell those pass for writes.
                if self.may_lack_descriptor(origin, pages, fh, &(0..0)).await
                    || pages.writing.stores.linger()
                    || !self.client.may_write_unseen(handle)
                {
                    return None;
                }
                pages.writing.closes.forget(fh);
                if self.client.is_buffer_full() {
                    self.client.wait_for_room(handle, 2 * MIB).await.ok()?;
                    self.client.wait_for_room(handle, 0).await.ok()?;
                }
                self.prepare_pages_for_gate(twin).await;
                self.acquire(pages, handle, WriteMode::Write).await.ok()?;
                if let Some(timeout) = self.open_gate(twin, fh) {
                    return Some(timeout);
                } else if !twin.is_caching() && self.client.size(vnode.ino()) != Some(twin.end.get()) {
                    return None;
                }
                self.host.sleep(Duration::from_millis(1)).await;
            }
        };
        if let Either::Right((Some(timeout), _)) =
            select(pin!(twin.has_reached(Stage::Retiring)), pin!(prepare)).await
        {
            return Some(timeout);
        }
        drop(self.retire_twin(vnode));
        twin.has_reached(Stage::WritingThrough).await;
        None
    }

    /// A spell begins with no page, so that the client sees what each held before. It goes on only once its pieces have been counted.
    async fn prepare_pages_for_gate(&self, twin: &Twin) {
        self.gather_from_twin(twin.vnode()).await;
        let rests = twin.rests.get();
        if !twin.is_caching() && twin.empty_after_rest.get() != rests {
            match larkfs_base::planted("twins-keep-saved-pages") || twin.mount.evict(twin.vnode()).await {
                true => twin.empty_after_rest.set(rests),
                false => drop(self.retire_twin(twin.vnode())),
            }
        }
    }

    /// `None` if anything would have to be waited for, or looked into.
    fn open_gate(&self, twin: &Rc<Twin>, fh: Fh) -> Option<Duration> {
        let (vnode, handle, pages) = (twin.vnode(), fh.handle(), &twin.pages);
        let may_open = twin.stage.get() == Stage::InUse
            && !twin.is_coming_to_rest()
            && pages.writing.closes.closer(fh).is_none()
            && !pages.writing.stores.are_waiting()
            && self.client.holds_write(handle, WriteMode::Write)
            && self.client.may_write_unseen(handle)
            && !self.client.is_buffer_full()
            && twin.empty_after_rest.get() == twin.rests.get()
            && (twin.is_caching() || self.client.size(vnode.ino()) == Some(twin.end.get()));
        let timeout = GATE_TIME_MAX.min(self.lapses.deadline().filter(|_| may_open)? - self.host.now());
        if !twin.is_caching() {
            let _unseen_writes = Box::new(self.client.allow_unseen_writes(handle, twin.end.get()));
            twin.spell.replace(Some(Spell {
                _unseen_writes,
                lapses: self.lapses.keeper.lapses(),
                pieces: 0,
                is_ending: false,
            }));
            pages.note_unseen_writes();
            twin.is_sized.set(true);
            let (vfs, twin, rests) = (self.shared(), twin.clone(), twin.rests.get());
            self.host.spawn(async move {
                if vfs
                    .host
                    .timeout(REST_INTERVAL, twin.changed.wait_until(|| twin.rests.get() != rests))
                    .await
                    .is_err()
                {
                    vfs.rest_twin(vnode).await
                }
            });
        }
        twin.mount.stream(vnode, timeout);
        Some(timeout)
    }
}

impl FilePages {
    fn note_unseen_writes(&self) {
        drop(self.begin_write(0..0));
        self.note_present(&WHOLE_FILE);
        self.note_unseen_change(&WHOLE_FILE);
        self.writing.originals.unpin();
    }
}
