//! Letting `read` use the kernel's page cache for files that are not changing, if the operator has asked for that.
//!
//! A cached `read` copies one page after another, with no lock. It sees one version of the file only if the file
//! does not change meanwhile. So such reads run only while this node holds the token for the file's contents, and
//! every change, from here or elsewhere, first *drains* them:
//!
//! 1. Each `read` begins by checking the file's attributes. Those are expired, and from then on a `read` has to ask
//!    and is not admitted until the change is over.
//! 2. The change waits for the reads that had begun (`in_progress`). Their fills still get the old bytes.
//!
//! A handle cannot leave the page cache. Once its file has changed, the attributes get no timeout, so that every
//! `read` asks and a drain knows whom to wait for. Later opens get direct I/O.
//!
//! A node that has lost its lease was not asked to drain, and the old bytes may be gone. A read that has copied some of
//! them is then ended where it stands, as a short read (see [`CachedReads::outlast_old_reads`]).

mod in_progress;
mod openers;
mod regions;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::LocalBoxFuture;
use larkfs_base::{Ino, Instant, KIB};
use larkfs_client::{Client, ContentsHeld, Handle};
use larkfs_host::{Budget, Host, Permit};
use larkfs_runtime::Baton;
use rustix::io::Errno;

use self::in_progress::{Drain, FileId};
use self::openers::Openers;
use self::regions::Regions;
use crate::caller;
use crate::copies::Copies;
use crate::errno::Result;
use crate::grants::Grants;
use crate::guard::{PAGE_BYTES, is_privileged};
use crate::recent::Recent;
use crate::wire::Reply;

/// A cached handle costs several requests to set up, which a smaller file would not repay.
pub(crate) const CACHED_FILE_BYTES_MIN: u64 = 256 * KIB as u64;
/// The package's hook makes this file before the machine sleeps. A timeout would stand still meanwhile.
const SLEEP_FLAG: &str = "/run/larkfs-sleeping";
/// After this, a fill is taken to be in the way of a read that has to end.
const FILL_HOLD_TIME_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(1);
/// With more admitted threads than this, a file forgets them, and its next drain searches for them.
const ADMITTED_MAX: usize = 1024;

/// Whether this process could find the reads in progress. If not, it says so in the log.
pub(crate) fn are_possible() -> bool {
    let are_possible = is_privileged() && in_progress::can_see_reads();
    if !are_possible {
        tracing::warn!("--cached-reads has no effect, because only root can see which threads are reading");
    }
    are_possible
}

/// A file that has cached handles.
struct CachedFile {
    ino: Ino,
    handles: RefCell<BTreeSet<Handle>>,
    /// The lease and the version under which reads were last admitted.
    basis: Cell<Option<ContentsHeld>>,
    /// False from the start of a drain until the pages are known to be right again.
    is_admitting: Cell<bool>,
    /// The file's size while reads are admitted, or zero until that is known.
    size: Cell<u64>,
    has_changed: Cell<bool>,
    /// Taken for each local change, and to begin admitting again, so that neither starves the other.
    turn: Budget,
    /// Ends when the kernel has finished the last local change.
    last_change: RefCell<Option<LocalBoxFuture<'static, ()>>>,
    waiting_changes: Cell<usize>,
    /// The threads that have been admitted since the last drain, with their answers.
    admitted: RefCell<BTreeMap<u32, Weak<()>>>,
    /// Whether other threads may have begun to read without asking.
    has_unknown_readers: Cell<bool>,
    draining: Budget,
    drain: Arc<Drain>,
    /// How many drains are waiting for reads whose version of the file is gone.
    overtaken_drains: Cell<usize>,
    regions: RefCell<Regions>,
}

/// Keeps cached reads waiting until it is dropped.
pub(crate) struct LocalChange {
    copies: Rc<Copies>,
    file: Rc<CachedFile>,
    _turn: Permit,
}

impl Drop for LocalChange {
    fn drop(&mut self) {
        self.file
            .last_change
            .replace(self.copies.unfinished_resize(self.file.ino).map(FutureExt::boxed_local));
    }
}

/// The files that have cached handles, and the reads of them that may be in progress.
pub(crate) struct CachedReads {
    host: Host,
    client: Client,
    grants: Rc<Grants>,
    copies: Rc<Copies>,
    baton: Baton<()>,
    /// The mount's device number. `None` if no reads are to be cached.
    device: Option<u64>,
    files: RefCell<BTreeMap<Ino, Rc<CachedFile>>>,
    /// The version of the pages that each closed file has left in the kernel.
    left_behind: RefCell<Recent<Ino, u64>>,
    /// The last search of all processes, with the time at which it began.
    openers: RefCell<(Instant, Openers)>,
    searching: Budget,
}

impl CachedReads {
    pub fn new(
        host: &Host,
        client: &Client,
        grants: Rc<Grants>,
        copies: Rc<Copies>,
        baton: Baton<()>,
        device: Option<u64>,
    ) -> Rc<CachedReads> {
        Rc::new(CachedReads {
            host: host.clone(),
            client: client.clone(),
            grants,
            copies,
            baton,
            device,
            files: RefCell::default(),
            left_behind: RefCell::default(),
            openers: RefCell::default(),
            searching: Budget::new(1),
        })
    }

    /// Whether a new read-only handle on this file could be cached.
    pub fn may_cache(&self, ino: Ino) -> bool {
        self.device.is_some() && self.file(ino).is_none_or(|file| !file.has_changed.get())
    }

    /// Makes a handle a cached one. Returns whether the pages from before the file was last closed are still right.
    /// Those must be recorded in the same step.
    pub async fn open(self: &Rc<Self>, ino: Ino, handle: Handle) -> Result<bool> {
        self.host.meters().add("mount_cached_opens", 1);
        let file =
            self.files.borrow_mut().entry(ino).or_insert_with(|| Rc::new(CachedFile::new(ino))).clone();
        file.handles.borrow_mut().insert(handle);
        self.resume(ino).await?;
        let version = file.basis.get().map(|basis| basis.version);
        Ok(!file.has_changed.get() && self.left_behind.borrow().get(&ino) == version)
    }

    /// Writes that are never saved change the pages, but not the version.
    pub fn opened_for_writing(&self, ino: Ino) {
        self.left_behind.borrow_mut().remove(&ino);
        self.file(ino).inspect(|file| file.has_changed.set(true));
    }

    /// Only a handle that `was_used` has made the kernel drop the pages of earlier versions.
    pub fn closed(&self, ino: Ino, handle: Handle, was_used: bool) {
        let Some(file) = self.file(ino).filter(|file| file.handles.borrow_mut().remove(&handle)) else {
            return;
        };
        if let Some(basis) = file.basis.get().filter(|_| was_used && !file.has_changed.get()) {
            self.left_behind.borrow_mut().insert(ino, basis.version);
        }
        if file.handles.borrow().is_empty() {
            self.files.borrow_mut().remove(&ino);
        }
    }

    pub fn has_handles(&self, ino: Ino) -> bool {
        self.files.borrow().contains_key(&ino)
    }

    pub fn is_cached(&self, ino: Ino, handle: Handle) -> bool {
        self.file(ino).is_some_and(|file| file.handles.borrow().contains(&handle))
    }

    /// Whether the file's attributes may be given a timeout now. While it runs, reads begin without asking.
    pub fn may_grant(&self, ino: Ino) -> bool {
        let Some(file) = self.file(ino) else { return true };
        let may_grant =
            self.may_begin_reads(&file) && !file.has_changed.get() && !Path::new(SLEEP_FLAG).exists();
        file.has_unknown_readers.update(|has_any| has_any || may_grant);
        may_grant
    }

    /// Any of the file's cached handles, for a fill that the guard has asked for.
    pub fn any_handle(&self, ino: Ino) -> Option<Handle> {
        self.file(ino)?.handles.borrow().first().copied()
    }

    /// Returns the region around a program's fill, if that is now worth fetching whole (see [`regions`]).
    pub fn note_fill(&self, ino: Ino, fill: Range<u64>) -> Option<Range<u64>> {
        self.file(ino).filter(|file| !file.has_changed.get())?.regions.borrow_mut().note_fill(fill)
    }

    /// Whether the thread may begin a read once it has had this reply. If not, it must wait for [`CachedReads::resume`].
    pub fn admit(&self, ino: Ino, thread: u32, reply: &mut Reply) -> bool {
        let Some(file) = self.file(ino) else { return true };
        let is_admitted = self.may_begin_reads(&file);
        if is_admitted {
            file.note_admitted(thread, reply);
        }
        is_admitted
    }

    /// For a thread that has been admitted already, but will get this reply instead.
    pub fn replace_reply(&self, ino: Ino, thread: u32, reply: &mut Reply) {
        self.file(ino).inspect(|file| file.note_admitted(thread, reply));
    }

    /// For a thread that has been admitted already. Returns whether the kernel's size is no larger than the file's.
    pub async fn confirm_size(&self, ino: Ino, size: u64) -> bool {
        self.file(ino).inspect(|file| file.size.set(size));
        self.copies.try_to_shorten(ino, size).await
    }

    /// Waits until reads are admitted. They are at the instant at which this returns.
    pub async fn resume(self: &Rc<Self>, ino: Ino) -> Result<()> {
        let Some(file) = self.file(ino) else { return Ok(()) };
        let _turn = file.turn.take(1).await;
        while !self.is_admitting(&file) {
            while file.is_kernel_finishing_change() {
                self.host.sleep(RETRY_PAUSE).await;
            }
            self.renew_basis(&file).await?;
            match file.overtaken_drains.get() + file.draining.in_use() {
                0 => {
                    file.is_admitting.set(true);
                    file.size.set(self.client.size_if_quiet(ino).unwrap_or(0));
                }
                _ => self.host.sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    /// Fails if the thread may be relying on a lock that has been lost.
    pub fn check_locks(&self, handle: Handle, thread: u32) -> Result<()> {
        Ok(self.client.check_reader_locks(handle, |process| caller::belongs_to(thread, process))?)
    }

    /// Before this machine changes the contents of a file.
    pub async fn begin_change(&self, ino: Ino) -> Option<LocalChange> {
        let file = self.file(ino)?;
        let turn = {
            file.waiting_changes.update(|changes| changes + 1);
            scopeguard::defer!(file.waiting_changes.update(|changes| changes - 1));
            file.turn.take(1).await
        };
        self.drain(&file).await;
        Some(LocalChange { copies: self.copies.clone(), file, _turn: turn })
    }

    /// Before another machine changes the contents of a file.
    pub async fn finish_reads(&self, ino: Ino) {
        // Reads from an earlier lease are not waited for. Their fills would wait for this very change.
        if let Some(file) = self.file(ino).filter(|file| self.is_under_present_lease(file)) {
            self.drain(&file).await;
        }
    }

    /// Whether a change is waiting for reads of the file, and so for their fills.
    pub fn is_draining(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| file.draining.in_use() > 0)
    }

    /// Whether a fill could bring bytes of a new version to a read that has copied some of the old.
    pub fn may_have_old_reads(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| {
            file.basis.get().is_some()
                && (file.overtaken_drains.get() > 0 || !self.is_under_present_lease(&file))
        })
    }

    /// For a fill of `pages` that `thread` has asked for, if [`CachedReads::may_have_old_reads`]. An error must be
    /// the answer to the fill, and otherwise the fill must read its bytes again.
    ///
    /// A read ends with the bytes that it has so far when a page that it has asked for by itself fails. A failed
    /// read-ahead harms nobody, and makes those who were waiting for it ask for their pages in that way.
    pub async fn outlast_old_reads(
        self: &Rc<Self>,
        ino: Ino,
        handle: Handle,
        thread: u32,
        pages: Range<u64>,
    ) -> Result<()> {
        let Some((file, id)) = self.file(ino).zip(self.id_of(ino)) else { return Ok(()) };
        if !self.is_under_present_lease(&file) {
            self.renew_basis(&file).await?;
        }
        if file.overtaken_drains.get() == 0 {
            return Ok(());
        }
        let start = self.on_own_thread(move || in_progress::start_of_read(thread, id)).await;
        if pages.end - pages.start > PAGE_BYTES || start.is_some_and(|start| start < pages.start) {
            self.host.meters().add("mount_fills_refused_to_old_reads", 1);
            return Err(Errno::INTR.into());
        }
        if start.is_some_and(|start| start < pages.end) {
            // This read has copied nothing yet, so it can have the new version.
            self.check_locks(handle, thread)?;
            file.drain.excuse(thread);
        }
        scopeguard::defer!(file.drain.withdraw_excuse(thread));
        let limit = self.host.now() + FILL_HOLD_TIME_MAX;
        while file.overtaken_drains.get() > 0 {
            if self.host.now() > limit && file.drain.is_waiting_for_pages() {
                self.host.meters().add("mount_fills_failed", 1);
                return Err(Errno::INTR.into());
            }
            self.host.sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Takes the token for the file's contents, and finds out whether they have changed without a drain.
    async fn renew_basis(self: &Rc<Self>, file: &Rc<CachedFile>) -> Result<()> {
        let held = self.client.hold_contents(file.ino).await?;
        let earlier = file.basis.replace(Some(held));
        // Whoever has lost a lock must find that out at its next read, so every read has to ask from now on.
        file.has_changed.update(|has_changed| has_changed || self.client.has_lost_locks(file.ino));
        if earlier.is_some_and(|earlier| earlier.lease != held.lease && earlier.version != held.version) {
            file.stop_admitting();
            file.overtaken_drains.update(|drains| drains + 1);
            let (reads, file) = (self.clone(), file.clone());
            self.host.spawn(async move {
                reads.drain(&file).await;
                file.overtaken_drains.update(|drains| drains - 1);
            });
        }
        Ok(())
    }

    /// Admits no more reads, and waits for those that may be in progress. That may be cancelled.
    async fn drain(&self, file: &CachedFile) {
        file.stop_admitting();
        let Some(id) = self.id_of(file.ino) else { return };
        let _one_at_a_time = file.draining.take(1).await;
        file.stop_admitting();
        while file.admitted.borrow().values().any(|reply| reply.strong_count() > 0) {
            self.host.sleep(RETRY_PAUSE).await;
        }
        let (mut threads, mut processes) =
            (Vec::from_iter(file.admitted.borrow().keys().copied()), Vec::new());
        if file.has_unknown_readers.get() {
            self.host.meters().add("mount_readers_searched", 1);
            self.grants.forget_attrs(file.ino).await;
            // Until a timeout has run out, even an answer without one lets reads begin for an instant.
            self.copies.outlast_timeout(file.ino).await;
            processes = self.openers_of(id).await;
        }
        if !threads.is_empty() || !processes.is_empty() {
            let drain = file.drain.clone();
            self.on_own_thread(move || {
                threads.extend(processes.into_iter().flat_map(caller::siblings));
                drain.await_reads(threads, id)
            })
            .await;
        }
        file.admitted.take();
        file.has_unknown_readers.set(false);
    }

    /// One search serves all the drains that were waiting when it began.
    async fn openers_of(&self, id: FileId) -> Vec<u32> {
        let asked = self.host.now();
        let _one_at_a_time = self.searching.take(1).await;
        if self.openers.borrow().0 <= asked {
            let began = self.host.now();
            let found = self.on_own_thread(move || Openers::find(id.device)).await;
            self.openers.replace((began, found));
        }
        self.openers.borrow().1.of(id.ino)
    }

    /// Looking at other processes is slow, and can wait for an `exec` that is waiting for this node.
    async fn on_own_thread<T: Send + 'static>(&self, work: impl FnOnce() -> T + Clone + Send + 'static) -> T {
        loop {
            let ((report, outcome), baton, work) = (oneshot::channel(), self.baton.clone(), work.clone());
            let _or_it_is_tried_again = thread::Builder::new().name("drain".into()).spawn(move || {
                let outcome = work();
                baton.enter(|_, _| report.send(outcome).is_ok());
            });
            match outcome.await {
                Ok(outcome) => return outcome,
                Err(oneshot::Canceled) => self.host.sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// If the kernel's size were too large, a read could need a fill to lower it. That cannot be done while a local
    /// resize is waiting for the read.
    fn may_begin_reads(&self, file: &CachedFile) -> bool {
        self.is_admitting(file) && self.copies.is_no_longer_than(file.ino, file.size.get(), None)
    }

    fn is_admitting(&self, file: &CachedFile) -> bool {
        file.is_admitting.get() && self.is_under_present_lease(file) && self.client.holds_contents(file.ino)
    }

    fn is_under_present_lease(&self, file: &CachedFile) -> bool {
        file.basis.get().is_some_and(|basis| Some(basis.lease) == self.client.lease())
    }

    fn id_of(&self, ino: Ino) -> Option<FileId> {
        Some(FileId { device: self.device?, ino })
    }

    fn file(&self, ino: Ino) -> Option<Rc<CachedFile>> {
        self.files.borrow().get(&ino).cloned()
    }
}

impl CachedFile {
    fn new(ino: Ino) -> CachedFile {
        CachedFile {
            ino,
            handles: RefCell::default(),
            basis: Cell::new(None),
            is_admitting: Cell::new(false),
            size: Cell::new(0),
            has_changed: Cell::new(false),
            turn: Budget::new(1),
            last_change: RefCell::default(),
            waiting_changes: Cell::new(0),
            admitted: RefCell::default(),
            // The attributes may have a timeout from before the file was opened.
            has_unknown_readers: Cell::new(true),
            draining: Budget::new(1),
            drain: Arc::default(),
            overtaken_drains: Cell::new(0),
            regions: RefCell::default(),
        }
    }

    /// The kernel begins a change only when it has finished the one before.
    fn is_kernel_finishing_change(&self) -> bool {
        let mut last_change = self.last_change.borrow_mut();
        last_change.take_if(|it| self.waiting_changes.get() > 0 || it.now_or_never().is_some());
        last_change.is_some()
    }

    fn stop_admitting(&self) {
        self.is_admitting.set(false);
        self.has_changed.set(true);
    }

    fn note_admitted(&self, thread: u32, reply: &mut Reply) {
        let mut admitted = self.admitted.borrow_mut();
        if admitted.len() >= ADMITTED_MAX {
            admitted.retain(|_, reply| reply.strong_count() > 0);
            self.has_unknown_readers.set(true);
        }
        admitted.insert(thread, reply.watch());
    }
}
