//! Each file's list of [`Writers`], and when the mark of a loss goes.
//!
//! No token covers the list, so changing it recalls nothing, and whoever needs it asks. It needs no room either: it is
//! small, and a file must be marked on a full cluster above all.

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{ListedWriter, LossMark, Refusal, WriterId, Writers};

use crate::{Draft, State, keys};

impl State<'_> {
    pub fn writers(self, ino: Ino) -> Writers {
        self.get(keys::writers(ino)).unwrap_or_default()
    }

    /// It stays true while an intent that renames or links the file stands, since every note needs the file's inode.
    pub(crate) fn check_sole_writer(self, ino: Ino, writer: WriterId) -> Result<(), Refusal> {
        let Writers { listed, loss } = self.writers(ino);
        let is_sole = loss.is_none() && listed.iter().all(|it| it.id() == writer);
        is_sole.then_some(()).ok_or(Refusal::HasWriters)
    }
}

impl Draft<'_> {
    /// Lists the creator of a file that is being born.
    pub(crate) fn list_first_writer(&mut self, ino: Ino, writer: ListedWriter) {
        self.put(keys::writers(ino), &Writers { listed: vec![writer], loss: None });
    }

    /// The file is being written. A program that had it open before a loss, and has not heard of that, mends nothing.
    pub(crate) fn mend_losses(&mut self, ino: Ino) {
        self.change_marks(ino, |mark| (!mark.is_reported && !mark.is_reopened).then_some(mark));
    }

    /// The file has been emptied, or accepted as it is.
    pub(crate) fn forget_losses(&mut self, ino: Ino) {
        self.change_marks(ino, |_| None);
    }

    pub fn forget_writers(&mut self, ino: Ino, leases: &[LeaseId]) {
        self.change_writers(ino, |writers| writers.listed.retain(|it| !leases.contains(&it.lease)));
    }

    /// Changes the mark of each loss, or with `None` removes it. A writer whose lease has ended counts as a loss.
    pub(crate) fn change_marks(&mut self, ino: Ino, change: impl Fn(LossMark) -> Option<LossMark>) {
        let leases = self.state().writers(ino).listed.into_iter().map(|it| it.lease);
        let ended = Vec::from_iter(leases.filter(|&lease| !self.state().is_on_roll(lease)));
        self.change_writers(ino, |writers| {
            writers.loss = writers.loss.and_then(&change);
            writers.listed.retain_mut(|it| {
                !ended.contains(&it.lease) || change(it.mark).map(|mark| it.mark = mark).is_some()
            });
        });
    }

    pub(crate) fn change_writers(&mut self, ino: Ino, change: impl FnOnce(&mut Writers)) {
        let before = self.state().writers(ino);
        let mut writers = before.clone();
        change(&mut writers);
        match writers {
            same if same == before => {}
            none if none == Writers::default() => self.delete(keys::writers(ino)),
            writers => self.put(keys::writers(ino), &writers),
        }
    }
}
