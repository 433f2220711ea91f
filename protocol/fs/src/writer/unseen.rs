//! Writes that the kernel accepts by itself, under the Write token, and later hands over as pages in no order.

use std::rc::Rc;

use larkfs_base::{MIB, Timestamp};
use larkfs_meta::Revocation;

use super::Writer;
use crate::Handle;
use crate::files::edit::Edit;
use crate::files::{Activity, File, OpenFile, User};

impl Writer {
    /// Until the result is dropped the file keeps its token and mark, and a crash counts as having lost writes.
    pub fn allow_unseen_writes(&self, file: Rc<File>) -> impl Drop + use<> {
        let activity = file.begin(Activity::WritingUnseen);
        file.has_pages.set(true);
        file.update_note();
        scopeguard::guard(activity, move |activity| {
            drop(activity);
            file.update_note();
        })
    }

    /// It overdraws the bound on buffered bytes, since the cut that would make room is waiting for it.
    pub(super) fn buffer_uncut(
        &self,
        file: &Rc<File>,
        handle: Handle,
        author: Option<User>,
        edit: Edit,
        revoke: Revocation,
    ) {
        let room = self.dirty.bytes.try_take(edit.bytes());
        self.buffer_data(file, Some(handle), author, edit, room, revoke);
        file.buffer.borrow_mut().batches.back_mut().expect("it has the write").is_uncut = true;
        if file.buffer.borrow().is_due_early(0) {
            self.seal(file);
        }
    }

    pub fn may_write_unseen(&self, handle: Handle) -> bool {
        let holds_no_lock = |opened: Rc<OpenFile>| !self.session.holds_any_lock(opened.author());
        self.writable(handle).is_ok_and(|file| self.check_space(&file).is_ok())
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

    pub fn is_buffer_full(&self) -> bool {
        self.dirty.bytes.try_take(MIB).is_none()
    }
}
