//! Finding the holders of a lost lock who store through a handle that a stranger has opened.
//!
//! A write-back names no process, so stores are judged by the openers of the file's handles. But a descriptor can be sent to a
//! holder, who is then its **borrower**. To store, a borrower must have that descriptor or a mapping, and must have closed the
//! one to be left with the other. So both are looked for before stores are saved, and each `close` is judged as it comes.
//!
//! Only holders are looked into, and only while some lock is lost or in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, LeaseId};

use super::lineages::Subject;
use super::{Look, Session};
use crate::files::{File, Holding, OpenFile, Sharing, User};
use crate::{Access, Error, Result};

/// A `munmap` that waits for these very stores keeps the look from the mappings.
const LOOK_TIME_MAX: Duration = Duration::from_secs(2);

/// A process that has taken locks under this lease, or has opened their descriptors, with its descendants.
pub(crate) type Family = (LeaseId, u32);

/// What a look at a family has shown.
pub(super) struct Finding {
    family: Family,
    /// One of its locks, as that was when the look began. It is a lost one if any is.
    lock: Subject,
    /// The files that it can store to. `None` if the look has told nothing.
    files: Option<BTreeSet<Ino>>,
}

impl Session {
    /// Fails if a borrower whose lock is lost may have made any of the stores that the file has had so far.
    pub async fn check_borrowers(&self, file: &File, openers: &BTreeSet<User>) -> Result<()> {
        // A database's shared memory relies on its own lock alone.
        while file.sharing.get() == Sharing::No && self.has_unsure_lock(|_, _| true) {
            let handles = Vec::from_iter(self.0.files.present_and_former_mappers(file));
            for opened in &handles {
                let callers = opened.unjudged_callers.borrow().clone();
                join_all(callers.into_iter().map(|it| self.judge_caller(opened, it))).await;
            }
            let mut unseen = BTreeSet::new();
            for finding @ Finding { family, lock: (_, lock), files } in &*self.look_at_families().await {
                match files {
                    Some(files) => self.note_borrowers(finding, files.get(&file.ino)).await,
                    None if !lock.user.is_among(openers) => {}
                    None if lock.is_lost && self.has_lock_of(&[*family].into(), true) => {
                        return Err(Error::LockLost);
                    }
                    // It may only have been waiting for the verdict on its lock.
                    None => _ = unseen.insert(*family),
                }
            }
            let borrowers = handles.iter().flat_map(|it| it.borrowers.borrow().clone()).collect();
            if self.has_lock_of(&borrowers, true) {
                return Err(Error::LockLost);
            } else if self.has_lock_of(&(&borrowers | &unseen), false) {
                self.await_change_of_locks().await;
            } else if !self.has_lock_of(&unseen, true) {
                break;
            }
        }
        Ok(())
    }

    /// Whether any of them has a lock that `is_lost`, or else one that is in doubt.
    fn has_lock_of(&self, families: &BTreeSet<Family>, is_lost: bool) -> bool {
        let is_theirs = |holding: &Holding| self.families_of(holding).any(|it| families.contains(&it));
        !families.is_empty() && self.has_unsure_lock(|_, it| it.is_lost == is_lost && is_theirs(it))
    }

    /// For a `close` or an `fsync`, whose caller has had the handle's descriptor.
    pub async fn note_caller(&self, opened: &OpenFile, caller: User) {
        self.sync_lease();
        if opened.access == Access::ReadWrite
            && opened.user.is_none_or(|it| it.thread != caller.thread)
            && self.has_unsure_lock(|_, _| true)
        {
            opened.unjudged_callers.borrow_mut().insert(caller);
            self.judge_caller(opened, caller).await;
        }
    }

    async fn judge_caller(&self, opened: &OpenFile, caller: User) {
        self.look_into([caller], None, Look::Recent).await;
        self.has_unsure_lock(|file, holding| {
            if self.0.lineages.verdict(caller, file, holding) == Some(true) {
                opened.borrowers.borrow_mut().extend(self.families_of(holding));
            }
            false
        });
        opened.unjudged_callers.borrow_mut().remove(&caller);
    }

    pub(super) async fn note_all_borrowers(&self) {
        for finding in &*self.look_at_families().await {
            self.note_borrowers(finding, finding.files.iter().flatten()).await;
        }
    }

    /// One look serves all files, and all who have asked before it begins.
    async fn look_at_families(&self) -> Rc<[Finding]> {
        let session = self.clone();
        let look = async move {
            let mut locks = session.troubled_locks();
            locks.retain(|(_, it)| it.is_lost || it.is_in_doubt(session.lease()));
            locks.sort_by_key(|(_, it)| it.is_lost);
            let families =
                locks.iter().flat_map(|lock| session.families_of(&lock.1).map(move |it| (it, lock)));
            let looks =
                BTreeMap::from_iter(families).into_iter().map(async |(family @ (_, process), lock)| {
                    let files =
                        session.host().timeout(LOOK_TIME_MAX, session.0.kernel.storable_by_family(process));
                    Finding {
                        family,
                        lock: lock.clone(),
                        files: files.await.ok().flatten().map(BTreeSet::from_iter),
                    }
                });
            join_all(looks).await.into()
        };
        self.0.looks_for_borrowers.join(|| look).await
    }

    /// Linux does not say through which handle a file has been mapped. One that a holder has opened explains it, and bars the
    /// file's stores only until it is closed.
    async fn note_borrowers(&self, finding: &Finding, files: impl IntoIterator<Item = &Ino>) {
        let Finding { family, lock: (locked, lock), .. } = finding;
        let files = files.into_iter().filter_map(|&ino| self.0.files.file(ino));
        let mut files =
            Vec::from_iter(files.map(|it| Vec::from_iter(self.0.files.present_and_former_mappers(&it))));
        let is_holder =
            |it: User| it.thread == family.1 || self.0.lineages.verdict(it, locked, lock) == Some(true);
        let is_unexplained =
            |handles: &Vec<Rc<OpenFile>>| !handles.iter().filter_map(|it| it.user).any(is_holder);
        files.retain(is_unexplained);
        if !files.is_empty() {
            self.look_into(files.iter().flatten().filter_map(|it| it.user), None, Look::Recent).await;
        }
        files.retain(is_unexplained);
        files.iter().flatten().for_each(|it| _ = it.borrowers.borrow_mut().insert(*family));
    }

    fn families_of(&self, holding: &Holding) -> impl Iterator<Item = Family> {
        let opener = self.0.files.opened(holding.handle).ok().and_then(|it| it.user).map(|it| it.thread);
        holding.takers().chain(opener).filter(|&it| it != 0).map(|it| (holding.lease, it))
    }
}
