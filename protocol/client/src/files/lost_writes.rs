//! The record of the files to which this node has accepted writes, and then dropped them.
//!
//! Most programs leave their output for `exit` to close, and nobody hears the result of that. So the record outlives
//! the file's handles, and no `close` clears it. The calls that vouch for a file consult it:
//!
//! - The next `fsync` fails, and so does the next unlock. Each handle that was open at the time gets an error of its
//!   own. They cannot fail for ever, because a database must be able to recover. A thread whose own `close` has failed
//!   for a lost lock is not told again through a later handle that has written, and leaves the errors to others.
//! - A `rename` that would replace another file fails for as long as the record stands.
//! - Any other `rename` or `link` fails at least once, and until an `fsync` has reported the loss. Programs try again, or
//!   remove the old version and then try again. But a log that has lost its tail must still be rotated.
//! - A `rename` of a directory above the file fails in the same way.
//!
//! The record goes when the file is emptied or removed, or is written again or touched after an `fsync` has reported the loss.
//! If another node has emptied it, this one finds that out when the file is next given a name or path here.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use larkfs_base::Ino;

use super::OpenFile;
use crate::{Error, Result};

/// From here on each write is saved before it returns, so that only writes that were accepted already, and stores to
/// mappings, can add to the record.
const CROWDED_FILES: usize = 1 << 14;
/// A loss that does not fit counts for every file, until the node is restarted.
const FILES_MAX: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct LostWrites {
    by_ino: RefCell<BTreeMap<Ino, Loss>>,
    overflow: Cell<Option<Error>>,
    latest: Cell<LossNumber>,
}

/// Losses are numbered in the order in which they happen.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct LossNumber(u64);

struct Loss {
    number: LossNumber,
    error: Error,
    /// How often the file had been emptied at some moment that is no earlier than the last of the lost writes.
    emptyings: Option<u32>,
    untold: Untold,
    /// The thread whose `close` of its own descriptor has failed for a lost lock.
    told_thread: Option<u32>,
    has_refused_a_name: bool,
    has_refused_a_path: bool,
}

/// The errors that the next `fsync` and the next unlock must give: on a file, or through one handle.
#[derive(Default)]
pub(crate) struct Untold {
    fsync: Cell<Option<Error>>,
    unlock: Cell<Option<Error>>,
}

impl Untold {
    pub fn set(&self, error: Option<Error>) {
        self.fsync.set(error);
        self.unlock.set(error);
    }
}

impl LostWrites {
    pub fn add(&self, ino: Ino, error: Error, emptyings: Option<u32>) {
        self.latest.update(|LossNumber(latest)| LossNumber(latest + 1));
        let mut by_ino = self.by_ino.borrow_mut();
        if by_ino.len() >= FILES_MAX && !by_ino.contains_key(&ino) {
            tracing::error!("too many files have lost writes, so none can be vouched for until a restart");
            return self.overflow.set(Some(error));
        }
        let untold = Untold::default();
        untold.set(Some(error));
        let number = self.latest.get();
        by_ino.insert(
            ino,
            Loss {
                number,
                error,
                emptyings,
                untold,
                told_thread: None,
                has_refused_a_name: false,
                has_refused_a_path: false,
            },
        );
    }

    pub fn is_crowded(&self) -> bool {
        self.by_ino.borrow().len() >= CROWDED_FILES
    }

    pub fn latest(&self) -> LossNumber {
        self.latest.get()
    }

    /// The first file in the record after `ino`.
    pub fn next_after(&self, ino: Ino) -> Option<Ino> {
        self.by_ino.borrow().range(ino..).map(|(&next, _)| next).find(|&next| next != ino)
    }

    /// Why the file must not replace another.
    pub fn error(&self, ino: Ino) -> Option<Error> {
        self.by_ino.borrow().get(&ino).map(|loss| loss.error).or(self.overflow.get())
    }

    /// If the file has a loss, a count of its emptyings that includes every one which came before the lost writes.
    pub fn emptyings(&self, ino: Ino) -> Option<u32> {
        self.by_ino.borrow().get(&ino)?.emptyings
    }

    /// Gives a loss that has no such count one which was read after the losses up to `through`.
    pub fn note_emptyings(&self, ino: Ino, through: LossNumber, count: u32) {
        if let Some(loss) = self.by_ino.borrow_mut().get_mut(&ino).filter(|loss| loss.number <= through) {
            loss.emptyings.get_or_insert(count);
        }
    }

    /// The result of an `fsync` that reaches its program. An unlock need not repeat it.
    pub fn tell_fsync(&self, opened: &OpenFile) -> Result<()> {
        self.tell(opened, |untold| untold.fsync.take().inspect(|_| untold.unlock.set(None)))
    }

    /// The result of an unlock. Few programs look at that, so the next `fsync` fails as well.
    pub fn tell_unlock(&self, opened: &OpenFile) -> Result<()> {
        self.tell(opened, |untold| untold.unlock.take())
    }

    fn tell(&self, opened: &OpenFile, take: impl Fn(&Untold) -> Option<Error>) -> Result<()> {
        let has_written = opened.writable && opened.file().writes.get() != opened.writes_before;
        let is_news =
            |loss: &&Loss| !has_written || loss.told_thread.is_none_or(|it| Some(it) != opened.opener);
        let by_ino = self.by_ino.borrow();
        let of_file = by_ino.get(&opened.file().ino).filter(is_news).and_then(|loss| take(&loss.untold));
        take(&opened.untold).or(of_file).or(self.overflow.get()).map_or(Ok(()), Err)
    }

    /// A `close` of this handle has failed for a lost lock.
    pub fn note_failed_close(&self, opened: &OpenFile, closer: Option<u32>) {
        if let Some(loss) = self.by_ino.borrow_mut().get_mut(&opened.file().ino)
            && closer == opened.opener
        {
            loss.told_thread = opened.opener;
        }
    }

    /// The result of giving the file a new name.
    pub fn tell_naming(&self, ino: Ino) -> Result<()> {
        self.refuse_if(ino, |loss| {
            !std::mem::replace(&mut loss.has_refused_a_name, true) || loss.untold.fsync.get().is_some()
        })
    }

    /// The result of moving a directory above the file.
    pub fn tell_moving(&self, ino: Ino) -> Result<()> {
        self.refuse_if(ino, |loss| {
            !std::mem::replace(&mut loss.has_refused_a_path, true) || loss.untold.fsync.get().is_some()
        })
    }

    fn refuse_if(&self, ino: Ino, refuses: impl FnOnce(&mut Loss) -> bool) -> Result<()> {
        if let Some(loss) = self.by_ino.borrow_mut().get_mut(&ino)
            && refuses(loss)
        {
            return Err(loss.error);
        }
        self.overflow.get().map_or(Ok(()), Err)
    }

    /// Whether [`LostWrites::tell_moving`] would fail for any file.
    pub fn would_refuse_a_path(&self) -> bool {
        let refuses = |loss: &Loss| !loss.has_refused_a_path || loss.untold.fsync.get().is_some();
        self.overflow.get().is_some() || self.by_ino.borrow().values().any(refuses)
    }

    /// Whether the file has a loss that an `fsync` has reported.
    pub fn was_told(&self, ino: Ino) -> bool {
        self.by_ino.borrow().get(&ino).is_some_and(|loss| loss.untold.fsync.get().is_none())
    }

    /// The file has been emptied, mended or removed, which makes its losses up to `through` moot.
    pub fn forget(&self, ino: Ino, through: LossNumber) {
        let mut by_ino = self.by_ino.borrow_mut();
        if by_ino.get(&ino).is_some_and(|loss| loss.number <= through) {
            by_ino.remove(&ino);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_that_does_not_fit_counts_for_every_file() {
        let (lost, other) = (LostWrites::default(), Ino(u64::MAX));
        (1..=FILES_MAX as u64).for_each(|ino| lost.add(Ino(ino), Error::NoSpace, None));
        assert!(lost.is_crowded() && lost.error(other).is_none());
        lost.add(Ino(FILES_MAX as u64 + 1), Error::NoSpace, None);
        assert_eq!(lost.by_ino.borrow().len(), FILES_MAX);
        assert_eq!([lost.tell_naming(other), lost.tell_naming(other)], [Err(Error::NoSpace); 2]);
    }
}
