//! What must not go on once writes have been dropped, because it had to be saved after them.
//!
//! A file with an exclusive lock follows its journal, and is saved before that journal is ended (`writer/journals.rs`). A
//! database's shared memory follows the database (`locks/shared_memory.rs`). Only the locks for which the writes' authors
//! [act](super::lineages) are concerned. To find those takes a look at the authors, and until then their users' locked files
//! are in doubt: they are not committed, and their locks do not change.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Ino, ShardId};
use larkfs_meta::{LockOwner, Refusal};

use super::{Look, Session};
use crate::files::{Activity, File, Halt, Holding, OpenFile, Sharer, Sharing, User};
use crate::{Access, Error, Lineage};

type Suspect = (Rc<File>, LockOwner, Holding);

/// The first inode that this node has made in each shard since a locked file last lost writes. A shard's numbers only rise.
#[derive(Default)]
pub(super) struct NewerFiles {
    losses: Cell<u64>,
    firsts: RefCell<BTreeMap<ShardId, Ino>>,
}

impl NewerFiles {
    /// The result is to be given what has been made. That counts only if no loss has come between.
    pub fn begin_making(&self) -> impl FnOnce(Ino) {
        let losses = self.losses.get();
        move |ino| {
            if self.losses.get() == losses && !self.contains(ino) {
                self.firsts.borrow_mut().insert(ino.shard(), ino);
            }
        }
    }

    fn note_loss(&self) {
        self.losses.update(|count| count + 1);
        self.firsts.take();
    }

    pub fn contains(&self, ino: Ino) -> bool {
        self.firsts.borrow().get(&ino.shard()).is_some_and(|&first| first <= ino)
    }
}

/// A file whose writes are gone.
struct Loss {
    ino: Ino,
    error: Error,
    authors: BTreeSet<User>,
    /// Those who have opened it for writing.
    openers: BTreeSet<User>,
}

fn shows_all_handles(lineage: &Lineage, ino: Ino) -> bool {
    lineage.is_whole && !lineage.has_failed && !lineage.untold.contains(&ino)
}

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
            if stops_all && holding.raise_halt(Halt::OlderFiles) {
                self.0.newer_files.note_loss();
            }
        }
        self.note_halts(file);

        let (mut locked, mut suspects) = (Vec::new(), Vec::new());
        for other in self.0.files.locked().into_iter().filter(|it| it.ino != file.ino) {
            // Another user's lock counts only if the authors are known to act for it already.
            let is_suspect =
                |it: &Holding| it.user.is_among(authors) || self.any_acts_for(authors, &other, it);
            let (locks, earlier) = (other.locks.borrow(), suspects.len());
            suspects.extend(
                locks
                    .all()
                    .filter(|it| is_suspect(it.1))
                    .map(|(owner, it)| (other.clone(), owner, it.clone())),
            );
            drop(locks);
            if suspects.len() > earlier {
                other.locks.borrow_mut().unjudged_losses += 1;
                self.note_change_of_locks(&other);
                locked.push(other);
            }
        }
        if locked.is_empty() {
            return;
        }
        let mut readers = self.0.files.handles_of(file);
        let openers = readers.iter().filter(|it| it.access.can_write()).filter_map(|it| it.user).collect();
        let has_memory = locked.iter().any(|it| it.is_shared_memory());
        readers.retain(|it| has_memory && it.access == Access::Read);
        readers.iter().for_each(|it| it.unjudged_losses.update(|count| count + 1));
        let (session, loss) =
            (self.clone(), Loss { ino: file.ino, error, authors: authors.clone(), openers });
        let judging = self.0.files.file(file.ino).map(|it| it.begin(Activity::JudgingLoss));
        self.host().spawn(async move {
            let spoilt = session.judge_loss(&loss, locked, suspects).await;
            drop(judging);
            session.judge_readers(&readers, &spoilt).await;
        });
    }

    /// LMDB's readers take no lock for a transaction. The spoilt memory would lead them to a version that is long outdated.
    async fn judge_readers(&self, readers: &[Rc<OpenFile>], spoilt: &[Rc<File>]) {
        let Some(file) = readers.first().map(|it| it.file()) else { return };
        let mut members = BTreeSet::new();
        for memory in spoilt {
            for (_, holding) in memory.locks.borrow().all().filter(|(_, it)| it.is_in_database()) {
                members.extend(holding.locks.iter().map(|lock| (lock.pid, holding.user)));
            }
        }
        let looks =
            join_all(members.iter().map(|&(pid, _)| self.0.kernel.lineage(pid, vec![file.ino]))).await;
        for opened in readers {
            let is_its = |((_, user), lineage): (&(u32, User), &Option<Lineage>)| match lineage {
                Some(it) if it.handles.contains(&opened.handle) => true,
                Some(it) if shows_all_handles(it, file.ino) => false,
                _ => opened.user.is_some_and(|it| it.counts_as(*user)),
            };
            if members.iter().zip(&looks).any(is_its) {
                opened.set_failure(Some(Error::WritesLost));
            }
            opened.unjudged_losses.update(|count| count - 1);
        }
        file.changed.notify();
    }

    /// Returns the shared memory that it has spoilt.
    async fn judge_loss(
        &self,
        loss: &Loss,
        locked: Vec<Rc<File>>,
        mut suspects: Vec<Suspect>,
    ) -> Vec<Rc<File>> {
        // A crash can cost thousands of files, and one look at each author serves them all.
        let _turn = self.0.judging.take(1).await;
        let subjects = Vec::from_iter(suspects.iter().map(|(file, _, it)| (file.clone(), it.clone())));
        self.0.lineages.look_into(&(&loss.authors | &loss.openers), &subjects, Look::Recent).await;
        suspects.retain(|(file, _, it)| self.any_acts_for(&loss.authors, file, it));
        let follow = join_all(suspects.iter().map(|it| self.may_follow(it, loss))).await;
        let mut spoilt = Vec::new();
        for ((file, owner, _), follows) in suspects.into_iter().zip(follow) {
            file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.has_dropped_writes = true);
            if follows && file.is_shared_memory() {
                self.spoil(&file);
                spoilt.push(file);
            } else if follows {
                self.halt(&file, owner, loss.error);
            }
        }
        for file in locked {
            file.locks.borrow_mut().unjudged_losses -= 1;
            self.note_change_of_locks(&file);
            file.changed.notify();
        }
        spoilt
    }

    /// An author that has ended counts for all the locks of its user. But it may have been just one thread, and it worked for
    /// this lock only if its file's opener may do so too, or a taker has that file. A mapping can be kept unseen.
    async fn may_follow(&self, (file, _, holding): &Suspect, loss: &Loss) -> bool {
        let lost = loss.ino;
        let is_sure = |&it: &User| match self.0.lineages.verdict(it, file, holding) {
            Some(acts) => acts,
            None => it.mapped.is_some() && it.counts_as(holding.user),
        };
        let takers = BTreeSet::from_iter(holding.takers());
        if loss.authors.iter().any(is_sure) || self.any_acts_for(&loss.openers, file, holding) {
            return true;
        }
        let looks = join_all(takers.into_iter().map(|pid| self.0.kernel.lineage(pid, vec![lost]))).await;
        let handles = self.0.files.file(lost).map(|it| it.handles.borrow().clone()).unwrap_or_default();
        let has_it = |it: &Lineage| !it.handles.is_disjoint(&handles);
        looks.iter().any(|it| it.as_ref().is_none_or(|it| !shows_all_handles(it, lost) || has_it(it)))
    }

    fn halt(&self, file: &File, owner: LockOwner, error: Error) {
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
