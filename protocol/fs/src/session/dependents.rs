//! What must not go on once writes have been dropped, because it had to be saved after them.
//!
//! A file with an exclusive lock follows its journal, and is saved before that journal is ended (`writer/journals.rs`). A
//! database's shared memory follows the database (`locks/shared_memory.rs`). Only the locks for which the writes' authors
//! [act](super::lineages) are concerned. To find those takes a look at the authors, and until then their users' locked files
//! are in doubt: they are not committed, and their locks do not change.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Ino, ShardId};
use larkfs_host::Work;
use larkfs_meta::{LockOwner, Refusal};

use super::{Look, Session};
use crate::files::{Activity, File, Halt, Holding, OpenFile, Sharer, Sharing, User};
use crate::{Access, Error, Handle, Lineage};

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

/// Files whose writes are gone. A crash can cost thousands, so those of the same users are judged together if they come together.
struct Loss {
    inos: BTreeSet<Ino>,
    error: Error,
    authors: BTreeSet<User>,
    /// Those who have opened them for writing.
    openers: BTreeSet<User>,
    suspects: Vec<Suspect>,
    /// Their files, each of which counts this among its unjudged losses.
    locked: BTreeMap<Ino, Rc<File>>,
    has_memory: bool,
    /// All other locks.
    others: Vec<Suspect>,
    /// The read-only handles of each file, if they wait for the verdict.
    readers: Vec<Vec<Rc<OpenFile>>>,
    judging: Vec<Box<dyn Any>>,
}

/// The users of a loss's authors, and [how often](crate::files::OpenFiles::lock_changes) the locks had changed by then.
type Occasion = (BTreeSet<u32>, u64);

/// The losses that have yet to be judged.
#[derive(Default)]
pub(super) struct Unjudged(RefCell<BTreeMap<Occasion, Vec<Loss>>>);

fn shows_all_handles(lineage: &Lineage, inos: &BTreeSet<Ino>) -> bool {
    lineage.is_whole && !lineage.has_failed && lineage.untold.is_disjoint(inos)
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

        let key = (BTreeSet::from_iter(authors.iter().map(|it| it.uid)), self.0.files.lock_changes());
        let earlier = self.0.unjudged.0.borrow_mut().remove(&key);
        let (has_judge, mut losses) = (earlier.is_some(), earlier.unwrap_or_default());
        let place = losses.iter().position(|it| it.error == error);
        let mut loss = place.map_or_else(|| self.begin_loss(error), |it| losses.swap_remove(it));
        self.add_to_loss(&mut loss, file, authors);
        losses.extend((!loss.suspects.is_empty()).then_some(loss));
        if losses.is_empty() {
            return;
        }
        self.0.unjudged.0.borrow_mut().insert(key.clone(), losses);
        if !has_judge {
            let session = self.clone();
            self.host().spawn(async move {
                let _turn = session.0.judging.take(1).await;
                let losses = session.0.unjudged.0.borrow_mut().remove(&key);
                for loss in losses.into_iter().flatten() {
                    session.judge_loss(loss).await;
                }
            });
        }
    }

    fn begin_loss(&self, error: Error) -> Loss {
        let mut others = Vec::new();
        for file in self.0.files.locked() {
            others.extend(file.locks.borrow().all().map(|(owner, it)| (file.clone(), owner, it.clone())));
        }
        let (inos, authors, openers, suspects, locked, has_memory, readers, judging) = Default::default();
        Loss { inos, error, authors, openers, suspects, locked, has_memory, others, readers, judging }
    }

    fn add_to_loss(&self, loss: &mut Loss, file: &File, authors: &BTreeSet<User>) {
        // Another user's lock counts only if the authors are known to act for it already.
        let is_suspect = |(other, _, it): &mut Suspect| {
            other.ino != file.ino && (it.user.is_among(authors) || self.any_acts_for(authors, other, it))
        };
        self.host().charge(Work::Items(loss.others.len()));
        for suspect in loss.others.extract_if(.., is_suspect) {
            let other = &suspect.0;
            if loss.locked.insert(other.ino, other.clone()).is_none() {
                other.locks.borrow_mut().unjudged_losses += 1;
                self.note_change_of_locks(other);
                loss.has_memory |= other.is_shared_memory();
            }
            loss.suspects.push(suspect);
        }
        let mut readers = self.0.files.handles_of(file);
        loss.inos.insert(file.ino);
        loss.authors.extend(authors);
        loss.openers.extend(readers.iter().filter(|it| it.access.can_write()).filter_map(|it| it.user));
        readers.retain(|it| loss.has_memory && it.access == Access::Read);
        readers.iter().for_each(|it| it.unjudged_losses.update(|count| count + 1));
        loss.readers.extend((!readers.is_empty()).then_some(readers));
        let judged = self.0.files.file(file.ino).filter(|_| !loss.suspects.is_empty());
        loss.judging.extend(judged.map(|it| Box::new(it.begin(Activity::JudgingLoss)) as _));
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
                Some(it) if shows_all_handles(it, &[file.ino].into()) => false,
                _ => opened.user.is_some_and(|it| it.counts_as(*user)),
            };
            if members.iter().zip(&looks).any(is_its) {
                opened.set_failure(Some(Error::WritesLost));
            }
            opened.unjudged_losses.update(|count| count - 1);
        }
        file.changed.notify();
    }

    async fn judge_loss(&self, mut loss: Loss) {
        let subjects = Vec::from_iter(loss.suspects.iter().map(|(file, _, it)| (file.clone(), it.clone())));
        self.0.lineages.look_into(&(&loss.authors | &loss.openers), &subjects, Look::Recent).await;
        let (mut verdicts, mut keepers, mut spoilt) = (Vec::new(), BTreeMap::new(), Vec::new());
        for suspect in std::mem::take(&mut loss.suspects) {
            if self.any_acts_for(&loss.authors, &suspect.0, &suspect.2) {
                verdicts.push((self.may_follow(&suspect, &loss, &mut keepers).await, suspect));
            }
        }
        for (follows, (file, owner, _)) in verdicts {
            file.locks.borrow_mut().of_mut(owner).into_iter().for_each(|it| it.has_dropped_writes = true);
            if follows && file.is_shared_memory() {
                self.spoil(&file);
                spoilt.push(file);
            } else if follows {
                self.halt(&file, owner, loss.error);
            }
        }
        for file in loss.locked.into_values() {
            file.locks.borrow_mut().unjudged_losses -= 1;
            self.note_change_of_locks(&file);
            file.changed.notify();
        }
        let (session, all_readers) = (self.clone(), loss.readers);
        self.host().spawn(async move {
            for readers in all_readers {
                session.judge_readers(&readers, &spoilt).await;
            }
        });
    }

    /// An author that has ended counts for all the locks of its user. But it may have been just one thread, and it worked for
    /// this lock only if its file's opener may do so too, or a taker has that file. A mapping can be kept unseen.
    /// `keepers` says that of the takers that have been looked at.
    async fn may_follow(
        &self,
        (file, _, holding): &Suspect,
        loss: &Loss,
        keepers: &mut BTreeMap<u32, bool>,
    ) -> bool {
        let is_sure = |&it: &User| match self.0.lineages.verdict(it, file, holding) {
            Some(acts) => acts,
            None => it.mapped.is_some() && it.counts_as(holding.user),
        };
        if loss.authors.iter().any(is_sure) || self.any_acts_for(&loss.openers, file, holding) {
            return true;
        }
        let is_of_lost =
            |&it: &Handle| self.0.files.opened(it).is_ok_and(|it| loss.inos.contains(&it.file().ino));
        for taker in holding.takers() {
            if let Entry::Vacant(unknown) = keepers.entry(taker) {
                let lineage = self.0.kernel.lineage(taker, loss.inos.iter().copied().collect()).await;
                unknown.insert(lineage.is_none_or(|it| {
                    !shows_all_handles(&it, &loss.inos) || it.handles.iter().any(is_of_lost)
                }));
            }
        }
        holding.takers().any(|it| keepers[&it])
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
