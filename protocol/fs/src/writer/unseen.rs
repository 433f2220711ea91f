//! Writes that the kernel accepts by itself, under the Write token, and later hands over as pages in no order.

use std::rc::Rc;

use larkfs_base::{Bytes, MIB, Timestamp};
use larkfs_meta::{Found, Query, Refusal, Revocation};

use super::Writer;
use crate::files::buffer::{Batch, Stage};
use crate::files::earlier::Earlier;
use crate::files::edit::Edit;
use crate::files::stores::hull;
use crate::files::{Activity, File, OpenFile, User};
use crate::{Handle, Place};

/// The most that Linux takes in one call.
const WRITE_BYTES_MAX: u64 = 2 << 30;

impl Writer {
    /// Until the result is dropped the file keeps its token and mark, and a crash counts as having lost writes.
    pub fn allow_unseen_writes(&self, file: Rc<File>, size: u64) -> impl Drop + use<> {
        file.earlier.replace(Some(Rc::new(Earlier::new(size))));
        let activity = file.begin(Activity::WritingUnseen);
        file.has_pages.set(true);
        file.update_note();
        scopeguard::guard(activity, move |activity| {
            drop(activity);
            file.earlier.take();
            file.update_note();
        })
    }

    /// It overdraws the bound on buffered bytes, since the cut that would make room is waiting for it.
    pub(super) fn buffer_uncut(
        &self,
        file: &Rc<File>,
        handle: Handle,
        author: Option<User>,
        (offset, data): (u64, Bytes),
        revoke: Revocation,
    ) {
        let earlier =
            file.earlier.borrow().clone().inspect(|it| it.note_written(offset..offset + data.len() as u64));
        let edit = Edit::Put(Place::At(offset), data.into());
        // The first of them would be compared with what was there before the others.
        if file.buffer.borrow_mut().open_batch().is_some_and(|open| !open.is_uncut) {
            self.seal(file);
        }
        let room = self.dirty.bytes.try_take(edit.bytes());
        self.buffer_data(file, Some(handle), author, edit, room, revoke);
        if let Some(last) = file.buffer.borrow_mut().batches.back_mut() {
            (last.is_uncut, last.earlier) = (true, earlier);
        }
        if file.buffer.borrow().is_due_early(0) {
            self.seal(file);
        }
    }

    pub fn may_write_unseen(&self, handle: Handle) -> bool {
        let holds_no_lock = |opened: Rc<OpenFile>| !self.session.holds_any_lock(opened.author());
        // Such a write cannot be refused. Only on a cluster of under 8 GiB can it be too long for this.
        let space = self.log.space();
        space.free_bytes >= WRITE_BYTES_MAX.min(space.total_bytes / 4)
            && self.writable(handle).is_ok_and(|file| self.check_space(&file).is_ok())
            && self.may_buffer()
            && self.files.opened(handle).is_ok_and(holds_no_lock)
    }

    pub fn date_unseen_writes(file: &File, time: Timestamp) {
        if let Some(last) = file.buffer.borrow_mut().batches.back_mut().filter(|last| last.is_uncut) {
            last.written_at = last.written_at.min(time);
        }
    }

    pub fn cut(&self, file: &Rc<File>) {
        if file.buffer.borrow_mut().batches.back_mut().is_some_and(|last| std::mem::take(&mut last.is_uncut))
        {
            self.seal(file);
            file.changed.notify();
        }
    }

    /// For a commit of unseen writes that another node's save has overtaken. It is tried again if any of that save's bytes have
    /// only come along with their pages. Those that were written with what they held already count as written before that save.
    pub(super) async fn leave_out_others_saves(&self, file: &Rc<File>) {
        let (ino, since) = (file.ino, file.tenure.basis());
        let hull = file.buffer.borrow().batches.iter().flat_map(Batch::unseen_ranges).reduce(hull);
        let mut saved = match self
            .session
            .ask(Query::Overwritten { ino, since, within: Vec::from_iter(hull) })
            .await
            .outcome
        {
            Ok(Found::Overwritten(ranges)) => ranges,
            _ => Vec::new(),
        };
        let size = self.metadata.inode(ino, None).await.map(|view| view.attr.size);
        let mut has_changed = false;
        let mut buffer = file.buffer.borrow_mut();
        let earlier_end = buffer.batches.iter().find_map(|it| Some(it.earlier.as_ref()?.end()));
        saved.extend(size.ok().filter(|&size| Some(size) < earlier_end).map(|size| size..u64::MAX));
        for batch in buffer.batches.iter_mut() {
            let was_contested = std::mem::take(&mut batch.is_contested);
            if saved.iter().filter(|range| batch.leave_out_unwritten(range)).count() > 0 {
                has_changed |= was_contested;
                if !matches!(batch.stage, Stage::Open) {
                    self.start_saving(file, batch);
                }
            }
        }
        let is_empty = buffer.batches.is_empty();
        drop(buffer);
        if !has_changed && !is_empty {
            self.give_up_stranded(file, Refusal::Overtaken.into());
        }
    }

    pub fn is_buffer_full(&self) -> bool {
        self.dirty.bytes.try_take(MIB).is_none()
    }
}
