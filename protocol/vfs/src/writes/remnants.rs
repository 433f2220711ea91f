//! Removing the bytes of cached writes that the node has never accepted.
//!
//! Such a write is in the pages before its request is sent. Linux takes the request back if its caller is killed, and the keeper
//! can refuse it. Its bytes are then **remnants**. Before Linux 7.3 their pages also count as unfilled, although they stay mapped,
//! and may be or become dirty. The next reader has such a page filled, which would wipe out its stores.
//!
//! The node hears only that some request is missing, and not even the question that Linux asks before a first write need have come.
//! So it **purges** every open file that has had a cached write. Until that has ended the file's pages are **doubted**, and a fill of
//! one of them is refused unless the page is known to be clean.
//!
//! A purge [spares](super::surveys) the pages that programs use, but it empties the rest of the cache, and breaks a lease. So a file
//! that has had no such write is only doubted for a moment, and is purged if it is closed meanwhile, or later by a program as it ends.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, select};
use larkfs_base::Instant;
use larkfs_host::Budget;

use super::Turns;
use super::surveys::Survey;
use crate::errands::Errand;
use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::kernel::Finished;
use crate::pages::{FilePages, Locked, PAGE_BYTES, STUCK_AFTER, WHOLE_FILE, overlap};
use crate::settling::PATIENCE;
use crate::types::{AccessMode, OpenFlags};
use crate::vfs::Vfs;

const PURGES_AT_ONCE_MAX: usize = 32;
/// Longer than a killed program mostly takes to close its files.
const SUSPECTED_FOR: Duration = Duration::from_secs(1);
/// A killed program waits so long for a purge, which may be waiting for other machines.
const EXIT_DELAY_MAX: Duration = Duration::from_secs(3);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// At one look, the errand may only be passing some other lock.
const LOOKS_AT_LOCK_MIN: u32 = 2;
/// For an errand whose state cannot be seen.
const LOOKS_MAX: u32 = 2000;

/// The open files that have had a writer.
pub(crate) struct Exposed {
    files: RefCell<BTreeSet<Vnode>>,
    purging: Budget,
}

impl Default for Exposed {
    fn default() -> Exposed {
        Exposed { files: RefCell::default(), purging: Budget::new(PURGES_AT_ONCE_MAX) }
    }
}

impl Exposed {
    pub fn add(&self, vnode: Vnode, flags: OpenFlags) {
        self.files.borrow_mut().extend((flags.access != AccessMode::ReadOnly).then_some(vnode));
    }

    pub fn remove(&self, vnode: Vnode) {
        self.files.borrow_mut().remove(&vnode);
    }
}

/// What is known of one file's.
#[derive(Default)]
pub(crate) struct Remnants {
    has_had_write: Cell<bool>,
    /// A request has gone missing since the last purge, and may have been the file's first write.
    may_lack_first_write: Cell<bool>,
    /// Those of the last [`SUSPECTED_FOR`].
    suspicions: Cell<usize>,
    purges: Cell<usize>,
    /// One of them has yet to begin, and so serves for any further request that is missing.
    is_purge_due: Cell<bool>,
    last_purge: Cell<Option<Shared<Finished>>>,
    last_purge_due_at: Cell<Instant>,
    turn: Turns,
    /// The offsets of the doubted pages that a sweep has gone round. A drop is waiting for each.
    skipped: RefCell<BTreeSet<u64>>,
    /// Those of them that have outlasted a recall, and have not been filled since.
    survivors: RefCell<BTreeSet<u64>>,
    /// The offsets of the doubted pages that a survey has left to their fills.
    left: RefCell<BTreeSet<u64>>,
    pub(super) survey: Survey,
}

impl Remnants {
    pub(super) fn note_cached_write(&self) {
        self.has_had_write.set(true);
    }

    pub fn may_exist(&self) -> bool {
        self.purges.get() > 0
    }

    /// Linux fills a page that it has already by itself, and a write keeps only one locked.
    pub fn is_doubted(&self, locked: &Range<u64>) -> bool {
        locked.end - locked.start == PAGE_BYTES
            && (self.may_exist()
                || self.suspicions.get() > 0
                || self.skipped.borrow().contains(&locked.start)
                || self.left.borrow().contains(&locked.start))
    }

    /// For a fill that a purge does not wait for, and that may fail.
    pub(super) fn doubt_until_filled(&self, locked: &Range<u64>) {
        let is_doubted = self.is_doubted(locked);
        self.left.borrow_mut().extend(is_doubted.then_some(locked.start));
    }

    /// Whether a request in hand may have the lock of a page that is dirty, or that an errand has found so and is still waiting for.
    pub(super) fn may_be_locked(&self) -> bool {
        self.may_exist()
            || self.suspicions.get() > 0
            || !self.skipped.borrow().is_empty()
            || !self.left.borrow().is_empty()
    }

    /// All pages count as gone, so another machine may change the file.
    pub(super) fn note_recall(&self) {
        self.survivors.replace(self.skipped.borrow().clone());
        self.survey.note_fill(&WHOLE_FILE);
    }

    pub fn note_fill(&self, bytes: &Range<u64>) {
        self.survivors.borrow_mut().retain(|page| !bytes.contains(page));
        self.left.borrow_mut().retain(|page| !bytes.contains(page));
        self.survey.note_fill(bytes);
    }

    /// If so, the old bytes of a write-back could pass for stores.
    pub(super) fn has_survivor_in(&self, bytes: Range<u64>) -> bool {
        self.survivors.borrow().range(bytes).next().is_some()
    }

    /// Waits for the purges that are due so far.
    pub async fn purged(&self) {
        if let Some(purge) = self.last_purge.take().filter(|_| self.may_exist()) {
            self.last_purge.set(Some(purge.clone()));
            purge.await
        }
    }
}

impl FilePages {
    /// A sweep is going round a request's pages. A doubted one may still be mapped, and stays unfilled unless its fill succeeds.
    pub(crate) fn note_skipped(self: &Rc<Self>, locked: &Range<u64>) {
        let (remnants, pages, page) = (&self.writing.remnants, self.clone(), locked.clone());
        if remnants.is_doubted(&page) && remnants.skipped.borrow_mut().insert(page.start) {
            self.leave_drop(page.clone(), move || {
                let Remnants { skipped, survivors, .. } = &pages.writing.remnants;
                skipped.borrow_mut().remove(&page.start);
                survivors.borrow_mut().remove(&page.start);
            });
        }
    }
}

impl Vfs {
    /// A request that the kernel has queued will never arrive. This must be called before any later one is served.
    pub fn note_missing_request(&self) {
        self.host.meters().add("mount_requests_missing", 1);
        let exposed = Vec::from_iter(self.exposed.files.borrow().iter().filter_map(|&it| self.pages.of(it)));
        let (written, mut others): (Vec<_>, Vec<_>) =
            exposed.into_iter().partition(|it| it.writing.remnants.has_had_write.get());
        written.iter().for_each(|it| self.purge(it));
        others.retain(|it| self.may_have_cached_writer(it));
        others.iter().for_each(|it| it.writing.witnesses.forget_present());
        for Remnants { may_lack_first_write, suspicions, .. } in others.iter().map(|it| &it.writing.remnants)
        {
            may_lack_first_write.set(true);
            suspicions.update(|count| count + 1);
        }
        let end =
            move |()| others.iter().for_each(|it| it.writing.remnants.suspicions.update(|count| count - 1));
        self.host.spawn(self.host.sleep(SUSPECTED_FOR).map(end));
    }

    /// For a `close`. Once a killed writer has ended, its bytes are either in the file or gone.
    pub(super) async fn remove_remnants(&self, pages: &Rc<FilePages>, closer: u32) {
        let remnants = &pages.writing.remnants;
        // An `exit` or `execve` kills a program's other threads too.
        let may_be_writer = || remnants.suspicions.get() > 0 || self.kernel.has_ended(closer);
        if remnants.may_lack_first_write.get() && may_be_writer() {
            self.purge(pages);
        }
        remnants.purged().await
    }

    /// Comes before a killed program's `close` is given up. In a lapse the keeper drops the pages.
    pub async fn await_purge(&self, vnode: Vnode) {
        let Some(pages) = self.pages.of(vnode) else { return };
        let remnants = &pages.writing.remnants;
        let (purged, lapsed) = (pin!(remnants.purged()), pin!(self.until_lapse()));
        let give_up_at = remnants.last_purge_due_at.get() + EXIT_DELAY_MAX;
        let _or_it_ends_first = self.host.until(give_up_at, select(purged, lapsed)).await;
    }

    pub(super) fn purge(&self, pages: &Rc<FilePages>) {
        if !self.may_have_cached_writer(pages) {
            return;
        }
        // Remnants would pass for direct input.
        pages.writing.witnesses.forget(&WHOLE_FILE);
        let remnants = &pages.writing.remnants;
        remnants.may_lack_first_write.set(false);
        if remnants.is_purge_due.replace(true) {
            return;
        }
        remnants.purges.update(|count| count + 1);
        remnants.last_purge_due_at.set(self.host.now());
        let (vfs, pages) = (self.shared(), pages.clone());
        let purged = self.detach(async move {
            let remnants = &pages.writing.remnants;
            let (turn, place) = (remnants.turn.take().await, vfs.exposed.purging.take(1).await);
            remnants.is_purge_due.set(false);
            vfs.host.meters().add("mount_purges", 1);
            let mut swept = pin!(vfs.sweep_remnants(&pages));
            // One that waits for another machine must not hold up other files.
            let is_slow = vfs.host.timeout(PATIENCE, &mut swept).await.is_err();
            drop(place);
            if is_slow {
                swept.await;
            }
            remnants.purges.update(|count| count - 1);
            // So that fills are served, however many programs are killed.
            vfs.host.spawn(vfs.host.sleep(STUCK_AFTER).map(|()| drop(turn)));
        });
        remnants.last_purge.set(Some(purged.boxed_local().shared()));
    }

    async fn sweep_remnants(&self, pages: &Rc<FilePages>) {
        if !pages.writing.stores.has_mapper() || self.survey(pages).await.is_none() {
            pages.sweep(WHOLE_FILE).await
        }
    }

    /// The first step of a fill. Its page cannot become dirty while it is locked, and only a refusal leaves it as it is.
    pub(crate) async fn vet_fill(&self, pages: &Rc<FilePages>, request: &Locked) -> Result<()> {
        let page = request.bytes();
        if !pages.writing.remnants.is_doubted(&page) || !pages.writing.stores.has_mapper() {
            return Ok(());
        }
        let _no_sweep_goes_round = request.may_hold_stores();
        let (errand, _given_up) = self.errands.begin(Errand::Other);
        let (mut written, mut looks_at_lock) = (self.kernel.write_page(errand, pages.vnode(), page.start), 0);
        for _ in 0..LOOKS_MAX {
            match self.host.timeout(LOOK_INTERVAL, &mut written).await {
                Ok(true) => return Ok(()),
                Ok(false) => break,
                Err(_) => {}
            }
            let may_await_answer = !self.kernel.abilities().copies_write_backs
                && pages.writing.stores.unanswered().iter().any(|it| overlap(it, &page));
            looks_at_lock =
                if !may_await_answer && self.kernel.awaits_lock(errand) { looks_at_lock + 1 } else { 0 };
            if looks_at_lock >= LOOKS_AT_LOCK_MIN {
                break;
            }
        }
        tracing::warn!(ino = %pages.vnode().ino(), ?page, "a page was refused, since a write to it has failed and it has unsaved stores");
        self.host.meters().add("mount_dirty_pages_refused", 1);
        if pages.writing.remnants.may_lack_first_write.get() {
            self.purge(pages);
        }
        Err(Error::Interrupted)
    }
}
