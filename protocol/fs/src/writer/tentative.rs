//! Changes that are committed before their call returns, or else do nothing.
//!
//! They go through the buffer like any write, so that they keep their place among the others.

use std::rc::{Rc, Weak};

use larkfs_host::Permit;
use larkfs_meta::{Attr, Caller, Revocation, SetAttr};

use super::Writer;
use crate::files::buffer::Call;
use crate::files::edit::Edit;
use crate::files::{File, User};
use crate::{Error, Result};

impl Writer {
    pub async fn truncate(
        &self,
        file: &Rc<File>,
        set: SetAttr,
        user: Option<User>,
        caller: Option<Rc<Caller>>,
    ) -> Result<Attr> {
        assert!(set.size.is_some());
        file.is_rewritten.set(true);
        let call = Call { set: Some(set), caller, ..Call::default() };
        let attr = self.commit_or_take_back(file, call, user, [], None, Revocation::Nothing).await?;
        file.announced().await;
        Ok(attr)
    }

    pub fn take_back_append(&self, file: &File, bytes: usize) -> bool {
        let is_taken =
            file.buffer.borrow_mut().batches.pop_back_if(|it| !it.sent && it.bytes == bytes).is_some();
        file.note_change();
        is_taken
    }

    /// Just before a commit is sent. Returns whether there were any, whose changes are then taken back.
    pub(super) fn dismiss_killed_callers(&self, file: &File) -> bool {
        let mut has_found = false;
        for batch in &mut file.buffer.borrow_mut().batches {
            if batch.call.upgrade().is_some_and(|call| self.session.is_killed(call.user)) {
                batch.tell_caller(Err(Error::Killed));
                (batch.call, has_found) = (Weak::new(), true);
                file.changed.notify();
            }
        }
        has_found
    }

    /// The commit may not have been [announced](File::announced) yet.
    pub(super) async fn commit_or_take_back(
        &self,
        file: &Rc<File>,
        call: Call,
        user: Option<User>,
        edits: impl IntoIterator<Item = Edit>,
        room: Option<Permit>,
        revoke: Revocation,
    ) -> Result<Attr> {
        scopeguard::defer!(file.changed.notify());
        let (call, now) = (Rc::new(Call { user, ..call }), self.session.host().now());
        self.seal(file);
        file.note_write();
        {
            let mut buffer = file.buffer.borrow_mut();
            for edit in edits {
                file.note_edit(&edit, now);
                buffer.push(edit, now);
            }
            let batch = buffer.begin_batch(now);
            (batch.is_tentative, batch.call, batch.revoke) = (true, Rc::downgrade(&call), revoke);
            batch.users.extend(user);
            batch.written_at = self.session.host().wall_clock();
            batch.room.extend(room);
            buffer.begin_flush();
        }
        self.seal(file);
        self.files.note_batch(file);
        self.start_committer(file);
        file.changed.wait_for(|| call.outcome.get()).await
    }
}
