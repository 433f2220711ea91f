//! What must not go on once writes have been dropped, because it had to be saved after them.
//!
//! A file with an exclusive lock follows its journal, and is saved before that journal is ended (`writer/journals.rs`). A
//! database's shared memory follows the database (`locks/shared_memory.rs`). Only the locks for which the writes' authors
//! [act](super::lineages) are concerned. To find those takes a look at the authors, and until then every locked file here is
//! in doubt: it is not committed, and its locks do not change.

use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_meta::{LockOwner, Refusal};

use super::{Look, Session};
use crate::Error;
use crate::files::{File, Halt, Holding, Sharer, Sharing, User};

type Suspect = (Rc<File>, LockOwner, Holding);

impl Session {
    /// The writes that `authors` have made to `file` are gone.
    pub(super) fn stop_dependents(&self, file: &File, error: Error, authors: &BTreeSet<User>) {
        // Nothing follows an index.
        if file.is_shared_memory() {
            return self.fail_next_unlocks(file, authors);
        }
        // A lost lock stops its programs anyway, and one that has met a lack of room must be able to delete files.
        let stops_all =
            matches!(error, Error::WritesLost | Error::DataLost | Error::Refused(Refusal::Overtaken));
        for holding in file.locks.borrow_mut().all_mut() {
            holding.has_dropped_writes = true;
            if stops_all {
                holding.raise_halt(Halt::AllChanges);
            }
        }
        self.note_halts(file);

        let mut locked = self.0.files.all();
        locked.retain(|it| !authors.is_empty() && it.ino != file.ino && !it.locks.borrow().is_empty());
        let mut suspects = Vec::new();
        for file in &locked {
            file.locks.borrow_mut().unjudged_losses += 1;
            self.note_change_of_locks(file);
            suspects.extend(file.locks.borrow().all().map(|(owner, it)| (file.clone(), owner, it.clone())));
        }
        if !locked.is_empty() {
            self.host().spawn(self.clone().judge_loss(locked, suspects, error, authors.clone()));
        }
    }

    async fn judge_loss(
        self,
        locked: Vec<Rc<File>>,
        mut suspects: Vec<Suspect>,
        error: Error,
        authors: BTreeSet<User>,
    ) {
        // A crash can cost thousands of files, and one look at each author serves them all.
        let _turn = self.0.judging.take(1).await;
        // The node itself has taken a region's lock, so only a descriptor or a mapping can tie a program to it.
        suspects.iter_mut().filter(|it| it.2.is_on_region()).for_each(|it| it.2.locks.clear());
        let subjects = Vec::from_iter(suspects.iter().map(|(file, _, it)| (file.clone(), it.clone())));
        self.0.lineages.look_into(&authors, &subjects, Look::Recent).await;
        for (file, owner, _) in suspects.iter().filter(|(file, _, it)| self.any_acts_for(&authors, file, it))
        {
            self.stop_dependent(file, *owner, error);
        }
        for file in locked {
            file.locks.borrow_mut().unjudged_losses -= 1;
            self.note_change_of_locks(&file);
            file.changed.notify();
        }
    }

    fn stop_dependent(&self, file: &File, owner: LockOwner, error: Error) {
        file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.has_dropped_writes = true);
        if file.is_shared_memory() {
            return self.spoil(file);
        }
        // A lost lock has fenced its file already.
        let is_halted = |it: &mut Holding| !it.is_lost && it.raise_halt(Halt::ThisFile);
        if file.locks.borrow_mut().of_mut(owner).is_some_and(is_halted) {
            self.note_halts(file);
            if !file.buffer.borrow().batches.is_empty() {
                self.fence(file, error);
            }
        }
    }

    /// The memory may be ahead of its database, so nobody joins it until its programs have left.
    pub fn spoil(&self, memory: &File) {
        memory.sharing.set(Sharing::Spoilt);
        memory.update_note();
        for opened in self.0.files.handles_of(memory) {
            opened.found_user.update(|found| found.map(|_| Sharer::Stranger));
        }
    }

    fn note_halts(&self, file: &File) {
        if !file.locks.borrow().is_empty() {
            self.0.unsure_files.borrow_mut().insert(file.ino);
            self.note_change_of_locks(file);
        }
    }
}
