//! Keeping a killed program's writes from landing after it has ended.
//!
//! Whoever sees it end may run its job again, on any machine and into the same files. So it is kept until its writes are
//! saved, as a program that exits is. But it must stay killable, so it is let go if saving stands still. The writes are then
//! *forsaken*: they are committed only on the condition that nobody else has changed the file since, and otherwise dropped.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use larkfs_meta::SaveAbandoned;

use super::Writer;
use crate::Handle;
use crate::files::File;

/// This outlasts a change of manager.
const STANDSTILL_TIME: Duration = Duration::from_secs(5);
/// Nothing announces the instant at which a lease lapses.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

impl Writer {
    /// Ends once the handle's writes are no longer being saved: there are none, or they are waiting for something.
    pub async fn await_standstill(&self, handle: Handle) {
        let Ok(opened) = self.files.opened(handle) else { return };
        while self.is_saving(opened.file(), handle) {
            self.session.host().sleep(LOOK_INTERVAL).await;
        }
    }

    fn is_saving(&self, file: &File, handle: Handle) -> bool {
        let is_in_doubt = self.has_writes_in_doubt(file);
        let (buffer, now) = (file.buffer.borrow(), self.session.host().now());
        let moved = buffer.batches.front().map(|first| first.begun.max(buffer.last_saved));
        !is_in_doubt
            && buffer.batches.iter().any(|batch| batch.handles.contains(&handle))
            && moved.is_some_and(|moved| now < moved + STANDSTILL_TIME)
    }

    /// A killed program is about to end. Its writes have been [abandoned](Writer::abandon), and any stores may be its own.
    pub fn forsake(&self, handle: Handle) {
        let Ok(opened) = self.files.opened(handle) else { return };
        let file = opened.file();
        self.note_version(file);
        let mut buffer = file.buffer.borrow_mut();
        for batch in buffer.batches.iter_mut().filter(|it| it.handles.contains(&handle)) {
            batch.is_forsaken |= batch.killed.is_some() || batch.stores().is_some();
        }
        // A commit that has been sent may lack the condition, or be for a synchronous write of that program.
        file.commit_waiter.replace(Rc::default());
    }

    /// Another node is about to change the file, and a killed program may not even have come to its `close`.
    pub(super) async fn answer_save_abandoned(self, SaveAbandoned(ino): SaveAbandoned) {
        let Some(file) = self.files.file(ino) else { return };
        let mut handles = BTreeSet::new();
        for batch in file.buffer.borrow_mut().batches.iter_mut() {
            self.session.note_dying_authors(&file, batch);
            if batch.killed.is_some() || batch.stores().is_some() && self.session.has_dying_mapper(&file) {
                handles.extend(&batch.handles);
            }
        }
        for handle in handles {
            let (save, standstill) = (pin!(self.commit_writes(ino)), pin!(self.await_standstill(handle)));
            match select(save, standstill).await {
                Either::Left((Ok(()), _)) => return,
                _ => self.forsake(handle),
            }
        }
    }

    /// Remembers the file's version, if a token vouches for it. Forsaken writes keep the one from before their program's end.
    pub(super) fn note_version(&self, file: &File) {
        let (known, mut buffer) = (self.session.cached_inode(file.ino, None), file.buffer.borrow_mut());
        if let Some(known) = known.filter(|_| !buffer.has_forsaken()) {
            buffer.version = known.attr.version;
        }
    }

    /// Somebody else has changed the file. Its forsaken writes now go as those of an earlier lease do.
    pub(super) fn outdate_forsaken(file: &File) {
        for batch in file.buffer.borrow_mut().batches.iter_mut().filter(|it| it.is_forsaken) {
            (batch.is_forsaken, batch.lease) = (false, None);
            batch.has_killed_mapper |= batch.stores().is_some();
        }
    }
}
