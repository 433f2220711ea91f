//! Stranded writes whose file another node has changed since they were made.
//!
//! They are kept unless that node has changed their own bytes, which the manager checks as it commits them. The kernel may
//! go on handing over old dirty pages for a while, so no one check could cover all: each commit has its own. Those commits
//! use no token. Each has the manager recall the file from the others, as a truncation does.

use std::rc::Rc;

use larkfs_base::Level;
use larkfs_meta::{Refusal, Write};

use super::Writer;
use crate::Error;
use crate::files::buffer::{Batch, Stage};
use crate::files::{Activity, File};

/// What must go before the batch's writes in such a commit. A call that has yet to return follows every save.
pub(super) fn conditions_of(batch: &Batch, file: &File) -> impl Iterator<Item = Write> + use<> {
    let merged_at = batch.merged.as_ref().map_or(u64::MAX, |it| it.version);
    let since = (!batch.is_tentative).then(|| file.tenure.basis().min(merged_at));
    // Stores past the end would be left out in silence.
    let is_uncut = batch.stores().map(|it| Write::ExpectSize(it.end()..=u64::MAX));
    [Write::ExpectUntouched(since)].into_iter().chain(is_uncut)
}

impl Writer {
    pub(super) fn expects_dirty_pages(&self, file: &File) -> bool {
        file.tenure.is(Activity::DroppingPages) && self.files.may_be_mapped_for_writing(file.ino)
    }

    /// Until then, nothing records a store that has repeated the old bytes, so a late write could undo it.
    pub(super) fn are_all_saves_recorded(&self) -> bool {
        self.session.view().map().allows(Level(8))
    }

    /// The manager has refused the stranded writes a token.
    pub(super) async fn note_overtaken(&self, file: &Rc<File>) {
        // Appends will land further on than the kernel's pages show them, so a page with both could not be compared.
        let has = || {
            let batches = &file.buffer.borrow().batches;
            (batches.iter().any(Batch::has_appends), batches.iter().any(|it| it.stores().is_some()))
        };
        let may_mix = || has() == (true, false) && self.expects_dirty_pages(file);
        if may_mix() {
            return file.changed.wait_until(|| !may_mix()).await;
        }
        // The first piece of an append must not be saved without the rest.
        if has() == (true, true)
            || file.buffer.borrow_mut().is_amid_append()
            || !self.are_all_saves_recorded()
        {
            return self.give_up_stranded(file, Refusal::Overtaken.into());
        }
        file.tenure.note_overtaken();
        // Stores that were merged into whole pages would have all of those bytes checked.
        for batch in file.buffer.borrow_mut().batches.iter_mut().filter(|it| it.merged.is_some() && !it.sent)
        {
            (batch.merged, batch.stage) = (None, Stage::Unmerged);
        }
    }

    pub(super) fn give_up_stranded(&self, file: &File, error: Error) {
        file.tenure.has_parted.set(false);
        self.session.fence(file, file.tenure.stranded_by.get().unwrap_or(error))
    }

    /// Takes the next step towards committing them. Reads of the file wait for that, so it waits for no room.
    pub(super) async fn save_overtaken(&self, file: &Rc<File>) {
        self.seal(file);
        let (stuck, first) = {
            let buffer = file.buffer.borrow();
            (buffer.stuck(), buffer.batches.front().map(|it| (it.is_ready(), it.is_saving())))
        };
        match (stuck, first) {
            (Some(error), _) => self.give_up_stranded(file, error),
            (_, Some((true, _))) => self.commit(file).await,
            (_, Some((false, false))) => self.merge_first(file).await,
            _ => file.changed.notified().await,
        }
    }
}
