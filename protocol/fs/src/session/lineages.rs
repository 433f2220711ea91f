//! What has been seen of the programs that may act for a lock.
//!
//! A program acts for a lock if it or an ancestor has taken the lock, has opened the descriptor through which it was taken,
//! or has that descriptor now. If that cannot be told, it acts for all the locks of its user. If the look itself has failed, it
//! acts for everybody's, until the next look.
//!
//! A mapping keeps a lock too, and is inherited. To read a program's mappings can hold it up, so that is done only where the
//! lock's taker and opener are no longer known to have the descriptor, and for a region, which is opened only to be mapped.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_base::{Ino, Instant};
use larkfs_host::{Host, Work};
use larkfs_meta::LockFamily;

use crate::files::{File, Holding, OpenFiles, User};
use crate::{Access, Handle, Kernel, Lineage};

const RECENT: Duration = Duration::from_millis(500);
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The look may be waiting for a write-back, and that for the verdict. The program then counts as having mapped the file.
const MAPS_WAIT_MAX: Duration = Duration::from_secs(2);

/// How old a look at a program may be. It can be sent a lock's descriptor at any time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Look {
    New,
    /// For calls that are far cheaper than a look.
    Recent,
    /// For a call that has been judged before.
    Any,
}

/// A lock, by its file and the handle through which it was taken.
pub(super) type Subject = (Rc<File>, Holding);

pub(super) struct Lineages {
    host: Host,
    kernel: Rc<dyn Kernel>,
    files: OpenFiles,
    by_thread: RefCell<BTreeMap<u32, Seen>>,
}

struct Seen {
    at: Instant,
    /// The handles that were looked for.
    sought: BTreeSet<Handle>,
    lineage: Option<Lineage>,
    /// The handles whose locks they may keep by a mapping.
    kept: BTreeSet<Handle>,
}

impl Seen {
    fn has_failed(&self) -> bool {
        self.lineage.as_ref().is_some_and(|it| it.has_failed)
    }
}

impl Lineages {
    pub fn new(host: &Host, kernel: &Rc<dyn Kernel>, files: &OpenFiles) -> Lineages {
        let by_thread = RefCell::default();
        Lineages { host: host.clone(), kernel: kernel.clone(), files: files.clone(), by_thread }
    }

    /// Finds out what [`Lineages::acts_for`] needs to know. Returns false if it knew that already.
    pub async fn look_into(&self, users: &BTreeSet<User>, locks: &[Subject], look: Look) -> bool {
        let (mut files, mut sought, mut threads) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut has_mapper = false;
        for user in users.iter().filter(|it| it.thread != 0) {
            threads.insert(user.thread);
            has_mapper |= user.mapped.is_some();
            files.extend(user.mapped);
            sought.extend(self.handles_of(user.mapped));
        }
        if threads.is_empty() {
            return false;
        }
        self.host.charge(Work::Items(users.len() + locks.len()));
        for (file, holding) in locks {
            files.insert(file.ino);
            sought.insert(holding.handle);
            if has_mapper || file.has_had_pages.get() || holding.is_on_region() {
                threads.extend(holding.takers());
            }
        }
        let at = self.host.now();
        let is_known = |seen: &Seen| {
            seen.sought.is_superset(&sought)
                && match look {
                    Look::New => false,
                    _ if seen.has_failed() => at - seen.at < RECENT,
                    Look::Recent => at - seen.at < RECENT,
                    Look::Any => at - seen.at < KEPT_FOR,
                }
        };
        threads.retain(|it| !locks.is_empty() && !self.by_thread.borrow().get(it).is_some_and(is_known));
        if threads.is_empty() {
            return false;
        }
        self.by_thread.borrow_mut().retain(|_, seen| at - seen.at < KEPT_FOR);
        let passed_on = self.passed_on(locks, users).await;
        let looks = threads.iter().map(async |&thread| {
            let lineage = self.kernel.lineage(thread, files.iter().copied().collect()).await;
            (self.kept_by_mappings(lineage.as_ref(), &passed_on).await, lineage)
        });
        for (&thread, (kept, lineage)) in threads.iter().zip(join_all(looks).await) {
            let mut all = self.by_thread.borrow_mut();
            let mut seen = Seen { at: self.host.now(), sought: sought.clone(), lineage, kept };
            // Two callers that ask about different files must not undo each other's looks.
            if let Some(earlier) = all.remove(&thread).filter(|it| !it.has_failed()) {
                if let Some((new, old)) = seen.lineage.as_mut().zip(earlier.lineage) {
                    new.handles.extend(old.handles.into_iter().filter(|it| !sought.contains(it)));
                    new.untold.extend(old.untold.into_iter().filter(|it| !files.contains(it)));
                }
                seen.kept.extend(earlier.kept.difference(&sought));
                seen.sought.extend(earlier.sought.into_iter().filter(|&it| self.files.opened(it).is_ok()));
            }
            all.insert(thread, seen);
        }
        true
    }

    /// The locks that one of `users` may have inherited with a mapping alone. One look at a taker serves all of its locks.
    async fn passed_on<'a>(&self, locks: &'a [Subject], users: &BTreeSet<User>) -> Vec<&'a Subject> {
        let (mut chosen, mut files_of) = (Vec::new(), BTreeMap::<u32, BTreeSet<Ino>>::new());
        for subject @ (file, holding) in locks {
            let Ok(opened) = self.files.opened(holding.handle) else { continue };
            if opened.access != Access::Write && holding.user.is_among(users) {
                let takers = holding.takers().chain(opened.user.map(|it| it.thread));
                let takers = Vec::from_iter(takers.filter(|_| !holding.is_on_region()));
                takers.iter().for_each(|&it| _ = files_of.entry(it).or_default().insert(file.ino));
                chosen.push((subject, takers));
            }
        }
        let looks = files_of.into_iter().map(async |(taker, files)| {
            (taker, self.kernel.lineage(taker, files.into_iter().collect()).await.unwrap_or_default().handles)
        });
        let handles_of = BTreeMap::from_iter(join_all(looks).await);
        chosen.retain(|((_, lock), takers)| !takers.iter().any(|it| handles_of[it].contains(&lock.handle)));
        chosen.into_iter().map(|(subject, _)| subject).collect()
    }

    /// Linux does not say through which handle a file has been mapped.
    async fn kept_by_mappings(&self, lineage: Option<&Lineage>, locks: &[&Subject]) -> BTreeSet<Handle> {
        let is_blind = || larkfs_base::planted("mappings-keep-no-lock");
        let Some(lineage) = lineage.filter(|_| !locks.is_empty() && !is_blind()) else {
            return BTreeSet::new();
        };
        let files = Vec::from_iter(locks.iter().map(|(file, _)| file.ino));
        let mapped = self.kernel.mapped_by(lineage.processes.clone(), files.clone());
        let mapped = BTreeSet::from_iter(self.host.timeout(MAPS_WAIT_MAX, mapped).await.unwrap_or(files));
        locks.iter().filter(|(file, _)| mapped.contains(&file.ino)).map(|(_, it)| it.handle).collect()
    }

    pub fn acts_for(&self, user: User, file: &File, holding: &Holding) -> bool {
        self.verdict(user, file, holding).unwrap_or(holding.user.counts_as(user))
    }

    /// `None` if it cannot be told.
    pub fn verdict(&self, user: User, file: &File, holding: &Holding) -> Option<bool> {
        let all = self.by_thread.borrow();
        let of = |thread| all.get(&thread).filter(|it| it.sought.contains(&holding.handle))?.lineage.as_ref();
        let (own, lockers) = (of(user.thread)?, || holding.takers());
        let opener = self.files.opened(holding.handle).ok().and_then(|it| it.user).map(|it| it.thread);
        // An `flock` can outlast its taker, whose number may then go to a stranger.
        let may_be_kin = holding.user.counts_as(user)
            || holding.locks.iter().any(|it| it.owner.family == LockFamily::Fcntl);
        if own.has_failed
            || own.handles.contains(&holding.handle)
            || own.untold.contains(&file.ino)
            || holding.user.counts_as(user) && all[&user.thread].kept.contains(&holding.handle)
            || may_be_kin && lockers().chain(opener).any(|it| own.processes.contains(&it))
        {
            return Some(true);
        }
        // A mapping is inherited unseen. One of the locked file also keeps its lock, without a descriptor.
        if user.mapped.is_some() || file.has_had_pages.get() || holding.is_on_region() {
            let mapped = self.handles_of(user.mapped);
            for locker in lockers().map(of) {
                let Lineage { processes, handles, untold, has_failed, .. } = locker?;
                // A region's taker is a thread, whose number need not be its process's.
                if holding.is_on_region() && processes.first().is_none_or(|it| own.processes.contains(it)) {
                    return Some(true);
                }
                let may_have_inherited = own.processes.first().is_some_and(|it| processes.contains(it));
                let may_share =
                    may_have_inherited || *has_failed || user.mapped.is_some_and(|it| untold.contains(&it));
                if user.mapped.is_some() && may_share || !handles.is_disjoint(&mapped) {
                    return Some(true);
                }
            }
        }
        (own.is_whole && lockers().all(|it| it != 0)).then_some(false)
    }

    fn handles_of(&self, ino: Option<Ino>) -> BTreeSet<Handle> {
        ino.and_then(|it| self.files.file(it)).map(|it| it.handles.borrow().clone()).unwrap_or_default()
    }
}
