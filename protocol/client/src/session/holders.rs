//! Which changes rely on which locks.
//!
//! A lock on one file often protects others, and is often held by one process for its children. The kernel says only
//! which thread makes each change. So every change is noted with its *author*, and an author counts as acting for a lock's
//! holder if it is that process or descends from it. A lock that belongs to a descriptor is held by every process that has
//! the descriptor. An author that cannot be seen acts for every holder.
//!
//! Processes are looked at only when a lock is given up while changes are unsaved, or after a lease has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Weak;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Answer, Done};

use super::calls::answer_without_manager;
use super::{Order, Session};
use crate::files::buffer::Batch;
use crate::files::{File, Holder, Holding};
use crate::{Error, Result};

/// Who has made a change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Author {
    Thread(u32),
    /// The kernel does not say who stored to a mapping. It was somebody who has this file open for writing.
    Mappers(Ino),
}

/// What to assume of a process whose descriptors cannot be looked at. The safe side depends on the question.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Unseen {
    MayHold,
    HoldsNone,
}

impl Session {
    /// The same session, for changes that `author` makes.
    pub fn by(&self, author: Option<Author>) -> Session {
        Session(self.0.clone(), author)
    }

    pub fn author(&self) -> Option<Author> {
        self.1
    }

    pub fn thread(&self) -> Option<u32> {
        if let Some(Author::Thread(thread)) = self.1 { Some(thread) } else { None }
    }

    pub fn process(&self) -> Option<u32> {
        self.0.kernel.process_of(self.thread()?)
    }

    /// Whether any of `authors` may be acting for any of `holders`.
    pub fn acts_for(&self, authors: &BTreeSet<Author>, holders: &[Holder]) -> bool {
        self.any_acts_for(authors, holders, Unseen::MayHold)
    }

    fn any_acts_for(&self, authors: &BTreeSet<Author>, holders: &[Holder], unseen: Unseen) -> bool {
        let by_thread = |thread, with_heirs| self.thread_acts_for(thread, with_heirs, holders, unseen);
        !holders.is_empty()
            && authors.iter().any(|&author| match author {
                Author::Thread(thread) => by_thread(thread, false),
                Author::Mappers(ino) => {
                    let handles = self.0.files.file(ino).map(|file| self.0.files.handles_of(&file));
                    let writable = handles.iter().flatten().filter(|opened| opened.writable);
                    writable.filter_map(|opened| opened.opener).any(|opener| by_thread(opener, true))
                }
            })
    }

    /// Whether any of `holders` may have stored to a mapping of the file, whose descriptor a stranger may have sent to it.
    pub fn may_have_mapped(&self, ino: Ino, holders: &[Holder]) -> bool {
        self.acts_for(&[Author::Mappers(ino)].into(), holders)
            || holders.iter().any(|holder| self.0.kernel.may_use_pages(holder.locker, ino))
    }

    /// `with_heirs` also counts the processes that may have inherited something from the thread.
    pub(super) fn thread_acts_for(
        &self,
        thread: u32,
        with_heirs: bool,
        holders: &[Holder],
        unseen: Unseen,
    ) -> bool {
        let kernel = &self.0.kernel;
        let Some(lineage) = kernel.lineage(thread) else { return true };
        // The number of a process that has gone may have been given to another, or to a thread of another.
        let is_same = |process, birth: Option<u64>| {
            birth.is_none() || kernel.birth(process).is_none_or(|it| Some(it) == birth)
        };
        // One process may hold thousands of locks.
        let lockers =
            BTreeSet::from_iter(holders.iter().map(|it| (it.locker, it.locker_birth, it.is_of_process)));
        let mut gone = BTreeSet::new();
        for (locker, birth, is_of_process) in lockers {
            let is_there = || kernel.process_of(locker) == Some(locker) && is_same(locker, birth);
            let is_heir =
                || kernel.lineage(locker).zip(lineage.first()).is_some_and(|(its, it)| its.contains(it));
            if lineage.contains(&locker) && is_same(locker, birth) || with_heirs && is_there() && is_heir() {
                return true;
            }
            gone.extend((is_of_process && !is_there()).then_some(locker));
        }
        // The children of a process that has gone have another parent by now, and are known only by what they inherited.
        let of_descriptors = Vec::from_iter(
            holders.iter().filter(|holder| !holder.is_of_process || gone.contains(&holder.locker)),
        );
        let openers =
            of_descriptors.iter().filter_map(|it| Some((it.opener?, it.is_of_process, it.opener_birth)));
        let descends_from = |(opener, is_thread, birth)| {
            let process = if is_thread { kernel.process_of(opener) } else { Some(opener) };
            process.is_some_and(|it| lineage.contains(&it) && is_same(it, birth))
        };
        BTreeSet::from_iter(openers).into_iter().any(descends_from)
            || self.may_have_descriptor(&lineage, &of_descriptors).unwrap_or(unseen == Unseen::MayHold)
            || unseen == Unseen::MayHold
                && kernel
                    .may_have_inherited_unseen(&lineage, &of_descriptors.iter().map(|it| it.ino).collect())
    }

    /// Whether any of the processes may have a descriptor through which one of `holders` has locked. `None` if their
    /// descriptors cannot be looked at in time.
    fn may_have_descriptor(&self, lineage: &[u32], holders: &[&Holder]) -> Option<bool> {
        if holders.is_empty() {
            return Some(false);
        }
        // While no lock is lost or in doubt, a guess costs a program only an early save.
        if self.0.unsure_files.borrow().is_empty() && !self.0.kernel.has_time_to_look() {
            return None;
        }
        let seen = self.0.kernel.handles_in(lineage, &holders.iter().map(|holder| holder.ino).collect())?;
        Some(holders.iter().filter(|holder| seen.iter().any(|&(_, ino)| ino == holder.ino)).any(|holder| {
            let Some(file) = self.0.files.file(holder.ino) else { return true };
            let locks = file.locks.borrow();
            let mut own = locks.all().filter(|(_, it)| it.holder.locker == holder.locker).peekable();
            own.peek().is_none() || own.any(|(_, it)| it.may_be_among(&seen, &file.handles.borrow()))
        }))
    }

    /// The holders of those locks that are lost or in doubt and that `is_chosen`.
    pub fn unsure_holders(&self, is_chosen: impl Fn(&Holding) -> bool) -> Vec<Holder> {
        let (mut holders, lease) = (Vec::new(), self.lease());
        self.0.unsure_files.borrow_mut().retain(|&ino| {
            let Some(file) = self.0.files.file(ino) else { return false };
            let locks = file.locks.borrow();
            let unsure = || locks.all().map(|(_, it)| it).filter(|it| it.is_lost || it.is_in_doubt(lease));
            holders.extend(unsure().filter(|it| is_chosen(it)).map(|it| it.holder));
            unsure().next().is_some()
        });
        holders
    }

    /// Fails if this session's author acts for the holder of a lost lock.
    pub fn check_author(&self) -> Result<()> {
        let Some(author) = self.1 else { return Ok(()) };
        let lost = self.unsure_holders(|holding| holding.is_lost);
        let has_lost = match author {
            _ if lost.is_empty() => false,
            // One slow look after another would cost the node its lease, so a recent verdict may then have to do.
            Author::Thread(thread) if !self.0.kernel.has_time_to_look() => {
                self.process().is_none_or(|process| self.changes_for(thread, process, &lost))
            }
            _ => self.acts_for(&[author].into(), &lost),
        };
        if has_lost { Err(Error::LockLost) } else { Ok(()) }
    }

    /// Has the unsaved writes that were made for `holders` dropped before they are next sent, and fails their handles.
    /// Other programs' writes to the file stay, unless it may have stores, whose authors are not known. Returns whether
    /// there were any.
    pub fn forfeit_writes(&self, file: &File, holders: &[Holder], error: Error) -> bool {
        if !self.acts_for(&file.buffer.borrow().authors(), holders) {
            return false;
        }
        if self.may_have_stores(file.ino) || file.buffer.borrow().batches.iter().any(Batch::has_stores) {
            file.lock_losses.update(|losses| losses + u64::from(error == Error::LockLost));
            self.give_up_writes(file, error);
            return true;
        }
        let (mut verdicts, mut has_any, mut processes) = (BTreeMap::new(), false, Vec::new());
        for batch in &mut file.buffer.borrow_mut().batches {
            for (&author, origins) in &batch.authors {
                // A thread that has ended counts for every holder, but its process may still be there to be judged.
                let mut is_holders = |process: Option<u32>| {
                    let author = process.map_or(author, Author::Thread);
                    *verdicts.entry(author).or_insert_with(|| self.acts_for(&[author].into(), holders))
                };
                let own = Vec::from_iter(origins.iter().copied().filter(|it| is_holders(it.process)));
                if !own.is_empty() || origins.is_empty() && is_holders(None) {
                    own.iter()
                        .filter_map(|it| self.0.files.opened(it.handle).ok())
                        .for_each(|it| it.fail(error));
                    processes
                        .extend(own.iter().filter_map(|it| it.process).filter(|_| error == Error::LockLost));
                    batch.forfeited.get_or_insert_with(|| (error, BTreeSet::new())).1.extend(own);
                    // Its caller makes the change anew, and is then judged for itself.
                    batch.then = Weak::new();
                    has_any = true;
                }
            }
        }
        self.note_dropped_writes(file, processes);
        file.changed.notify();
        has_any
    }

    /// Whether this session's author acts for the holder of any lock.
    pub fn is_under_a_lock(&self) -> bool {
        let holders_of = |file: &File| Vec::from_iter(file.locks.borrow().all().map(|(_, it)| it.holder));
        let holders = Vec::from_iter(self.0.files.all().iter().flat_map(|file| holders_of(file)));
        self.any_acts_for(&self.1.into_iter().collect(), &holders, Unseen::HoldsNone)
    }

    pub fn has_locks_in_doubt(&self, file: &File) -> bool {
        file.locks.borrow().all().any(|(_, holding)| holding.is_in_doubt(self.lease()))
    }

    /// Whether a change by `authors` must wait until it is known if a lock has been lost. The locks of `file` count too.
    pub fn must_await_locks(&self, file: Option<&File>, authors: &BTreeSet<Author>) -> bool {
        file.is_some_and(|file| self.has_locks_in_doubt(file))
            || self.acts_for(authors, &self.unsure_holders(|holding| !holding.is_lost))
    }

    /// Returns a lease under which none of those locks is in doubt.
    pub async fn await_locks(&self, file: Option<&File>, authors: &BTreeSet<Author>) -> LeaseId {
        loop {
            let lease = self.wait_for_lease().await.id;
            if !self.must_await_locks(file, authors) {
                return lease;
            }
            self.await_change_of_locks().await;
        }
    }

    /// Like [`Session::submit`], but the answer is `Withdrawn` if the author has lost a lock before the change is made.
    /// So it is if the change is to the contents of a file whose `lock_losses` have risen above the given count.
    pub async fn submit_unless_lock_lost(
        &self,
        order: Order,
        contents: Option<(&File, u64)>,
    ) -> Answer<Done> {
        loop {
            let lease = self.await_locks(contents.map(|(file, _)| file), &self.1.into_iter().collect()).await;
            if self.check_author().is_err()
                || contents.is_some_and(|(file, losses)| file.lock_losses.get() != losses)
                || order.waiter.as_ref().is_some_and(|waiter| waiter.has_gone())
            {
                return answer_without_manager(Ok(Done::Withdrawn));
            }
            let answer = self.submit(Order { only_under: Some(lease), ..order.clone() }).await;
            if answer.outcome != Ok(Done::Withdrawn) {
                return answer;
            }
        }
    }

    /// Counts a change as this session's author's until the result is dropped, even if the author has been killed.
    pub(super) fn begin_change(&self) -> impl Drop + use<> {
        let number = self.0.files.new_handle().0;
        self.0.changes_under_way.borrow_mut().extend(self.1.map(|author| (number, author)));
        scopeguard::guard(self.0.clone(), move |state| {
            state.changes_under_way.borrow_mut().remove(&number);
            state.change_ended.notify();
        })
    }

    /// Waits until the changes that this session's author has under way have been made or withdrawn.
    pub fn await_own_changes(&self) -> impl Future<Output = ()> + use<> {
        let (session, mut changes) = (self.clone(), self.0.changes_under_way.borrow().clone());
        changes.retain(|_, author| Some(*author) == self.1);
        async move { session.await_changes(changes).await }
    }

    /// Waits for the changes to names and attributes that are under way for `holders`, but not for later ones.
    pub async fn await_changes_for(&self, holders: &[Holder]) {
        let mut changes = self.0.changes_under_way.borrow().clone();
        changes.retain(|_, author| self.acts_for(&[*author].into(), holders));
        self.await_changes(changes).await;
    }

    async fn await_changes(&self, changes: BTreeMap<u64, Author>) {
        let have_ended = || changes.keys().all(|it| !self.0.changes_under_way.borrow().contains_key(it));
        self.0.change_ended.wait_until(have_ended).await;
    }
}
