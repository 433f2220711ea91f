//! The zeroes with which the kernel pads a file's last page.
//!
//! A reader takes a page, and only then looks at the size. If the size rises in between, it takes the padding for data,
//! even if the page has been dropped. So that page is first *evicted*, which the kernel does only if nobody holds or maps
//! it. If that fails, the node waits for whoever holds it. A pipe or a mapping can keep it for ever, and then it is dropped all
//! the same. The size does not rise until every thread that may have it has run. The known readers are hurried at once, and the
//! others are searched for.
//!
//! A direct read through a cached handle looks at the size after its answer too, and is waited for in the same way.
//!
//! On most kernels `sendfile` takes pages even through a handle with direct I/O, so this holds for every kind of handle.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, Shared, join};
use larkfs_base::Instant;
use larkfs_host::Host;

use crate::ids::Vnode;
use crate::kernel::{Finished, Kernel};
use crate::notes::{Note, Noted, Notes};
use crate::pages::PAGE_BYTES;

/// How long a reader is given to finish with a padded page that was taken from it.
const GRACE: Duration = Duration::from_millis(100);
/// How long its holder is waited for before that. It may be a pipe or a socket, which looks no different from a reader.
const HOLD_TIME_MAX: Duration = Duration::from_millis(900);
const EVICTIONS_MAX: u32 = 4;
const EVICTION_PAUSE: Duration = Duration::from_micros(500);
const HURRIES: u32 = 4;
const READERS_MAX: usize = 64;
const READERS_PER_NOTE: usize = 16;

/// The threads that have had a short answer to a direct read, and may have yet to compare it with the size.
#[derive(Default)]
struct ShortReads {
    threads: RefCell<BTreeSet<u32>>,
    /// Ends once the earlier ones have done so.
    compared: RefCell<Option<Shared<Finished>>>,
}

pub(crate) struct Padding {
    host: Host,
    kernel: Rc<dyn Kernel>,
    vnode: Vnode,
    zeroes: RefCell<Option<Range<u64>>>,
    /// Its absence proves nothing: the kernel may have yet to take it in, or have dropped it from under a reader.
    must_be_seen: Cell<bool>,
    has_cached_handle: Cell<bool>,
    /// The answer to a write is about to raise the size.
    is_growing: Cell<bool>,
    /// That write is a direct append, which makes no other page false.
    is_appending: Cell<bool>,
    /// When a padded page was last dropped while somebody may have held it.
    taken_at: Cell<Option<Instant>>,
    /// Ends once whoever held it at that time has run. A growth that gives up leaves this to the next.
    holders_ran: RefCell<Option<(Instant, Shared<Finished>)>>,
    /// The threads that have lately opened or read the file.
    readers: RefCell<VecDeque<u32>>,
    short_reads: ShortReads,
    /// A thread can lack a core for longer than the node takes to start again.
    noted_readers: Cell<Vec<Noted>>,
    notes: Notes,
}

impl Padding {
    pub fn new(host: &Host, kernel: Rc<dyn Kernel>, notes: Notes, vnode: Vnode) -> Padding {
        let (zeroes, must_be_seen, has_cached_handle, is_growing, taken_at, readers) = Default::default();
        Padding {
            host: host.clone(),
            kernel,
            vnode,
            zeroes,
            must_be_seen,
            has_cached_handle,
            is_growing,
            is_appending: Cell::default(),
            taken_at,
            holders_ran: RefCell::default(),
            readers,
            short_reads: ShortReads::default(),
            noted_readers: Cell::default(),
            notes,
        }
    }

    pub fn note_cached_handle(&self) {
        self.has_cached_handle.set(true);
    }

    pub fn note_handle_that_reads(&self) {
        self.must_be_seen.set(true);
    }

    pub fn has_cached_handle(&self) -> bool {
        self.has_cached_handle.get()
    }

    pub fn note_reader(&self, thread: u32) {
        let mut readers = self.readers.borrow_mut();
        let is_new = !readers.contains(&thread);
        readers.retain(|&it| it != thread);
        readers.truncate(READERS_MAX - 1);
        readers.push_front(thread);
        if is_new {
            let parts = readers.make_contiguous().chunks(READERS_PER_NOTE);
            let noted = parts.filter_map(|it| self.notes.write(&Note::Readers(self.vnode, it.into())));
            self.noted_readers.set(noted.collect());
        }
    }

    pub fn note_short_read(&self, thread: u32) {
        // For the next process, which knows only the readers.
        self.note_reader(thread);
        if self.short_reads.threads.borrow().len() >= READERS_MAX {
            self.host.spawn(self.let_short_reads_end());
        }
        self.short_reads.threads.borrow_mut().insert(thread);
    }

    fn let_short_reads_end(&self) -> Shared<Finished> {
        let ShortReads { threads, compared } = &self.short_reads;
        let (earlier, latest) = (compared.take(), self.kernel.let_run(threads.take().into_iter().collect()));
        let all = join(OptionFuture::from(earlier), latest).map(drop).boxed_local().shared();
        compared.borrow_mut().insert(all).clone()
    }

    /// The keeper has dropped an earlier process's pages, whoever held them.
    pub fn note_restart(&self) {
        self.taken_at.set(Some(self.host.now()));
    }

    /// Nobody has lent the readers priority meanwhile, so their time begins again.
    pub fn note_end_of_lapse(&self) {
        self.taken_at.update(|at| at.map(|_| self.host.now()));
    }

    pub fn readers(&self) -> Vec<u32> {
        self.readers.borrow().iter().copied().collect()
    }

    pub fn hurry_readers(&self) -> Finished {
        self.kernel.hurry(self.readers())
    }

    /// No page may be padded until the result is dropped.
    pub fn begin_growth(&self) -> impl Drop {
        self.is_growing.set(true);
        scopeguard::guard((), |()| self.is_growing.set(false))
    }

    pub fn is_allowed(&self) -> bool {
        !self.is_growing.get()
    }

    /// Lasts for as long as a direct append is being saved.
    pub fn begin_append(&self) -> impl Drop {
        self.is_appending.set(true);
        scopeguard::guard((), |()| self.is_appending.set(false))
    }

    /// A save waits for the other machines' sizes. Two appenders would wait for each other, if neither's could rise.
    pub fn lets_size_rise(&self) -> bool {
        self.is_allowed() || self.is_appending.get() && self.start().is_none()
    }

    pub fn start(&self) -> Option<u64> {
        self.zeroes.borrow().as_ref().map(|it| it.start)
    }

    /// A fill is about to be answered with none of these bytes.
    pub fn note_fill(&self, zeroes: Range<u64>) {
        // If there was such a page already, the kernel has dropped it unasked.
        self.note_removal();
        self.must_be_seen.set(true);
        self.add(zeroes);
    }

    /// The kernel has kept pages from when the file was last open.
    pub fn note_kept(&self, size: u64) {
        self.add(size..size.next_multiple_of(PAGE_BYTES));
    }

    fn add(&self, new: Range<u64>) {
        if !new.is_empty() {
            let old = self.zeroes.take().unwrap_or(new.clone());
            self.zeroes.replace(Some(old.start.min(new.start)..old.end.max(new.end)));
        }
    }

    /// Whether the pages that overlap `bytes` may have padding.
    pub fn is_in(&self, bytes: &Range<u64>) -> bool {
        let overlaps = |it: &Range<u64>| bytes.start < it.end && it.start - it.start % PAGE_BYTES < bytes.end;
        self.zeroes.borrow().as_ref().is_some_and(overlaps)
    }

    /// The kernel has removed the last page, whether or not anybody held it.
    pub fn note_removal(&self) {
        if self.zeroes.borrow().is_some() {
            self.taken_at.set(Some(self.host.now()));
        }
    }

    /// The pages of these bytes have been swept.
    pub fn forget_within(&self, bytes: &Range<u64>) {
        self.zeroes.borrow_mut().take_if(|it| bytes.start <= it.start && it.end <= bytes.end);
    }

    /// No fill may be answered meanwhile.
    pub async fn evict(&self) {
        let is_one_page = |it: &Range<u64>| it.end - it.start <= PAGE_BYTES;
        let Some(Range { start, .. }) = self.zeroes.borrow().clone().filter(is_one_page) else { return };
        let evicted = async {
            for tries in 0..EVICTIONS_MAX {
                if self.must_be_seen.get() && self.kernel.has_page(self.vnode, start).await {
                    self.must_be_seen.set(false);
                }
                // One sight is good for one try, which may be given up at any step.
                if !self.must_be_seen.replace(true)
                    && self.kernel.evict(self.vnode, start - start % PAGE_BYTES..u64::MAX).await
                {
                    self.must_be_seen.set(false);
                    self.zeroes.take();
                    return;
                }
                self.host.sleep(EVICTION_PAUSE * tries).await;
            }
        };
        let _or_it_is_dropped = self.host.timeout(GRACE, evicted).await;
    }

    /// For a cached write that lengthens the file. It has replaced the padding only if it has found that very page. But Linux
    /// also drops pages unasked, as after a direct write, and somebody may still be holding that one.
    pub async fn note_cached_growth(&self, writer: u32, written: &Range<u64>) {
        let Some(start) = self.start().filter(|_| self.readers.borrow().iter().any(|&it| it != writer))
        else {
            return;
        };
        let page = start - start % PAGE_BYTES;
        let may_be_new = written.start <= page && page + PAGE_BYTES <= written.end;
        let is_lost = may_be_new || !self.kernel.has_page(self.vnode, start).await;
        if is_lost {
            self.note_removal();
        }
        self.forget_within(
            &(page..if is_lost { page + PAGE_BYTES } else { written.end.min(page + PAGE_BYTES) }),
        );
    }

    /// For a page that could not be evicted.
    pub async fn await_holders(&self) {
        let let_go = async {
            let mut pause = EVICTION_PAUSE;
            while let Some(start) = self.start()
                && self.kernel.is_page_held(self.vnode, start).await
            {
                self.hurry_readers().await;
                self.host.sleep(pause).await;
                pause = (2 * pause).min(GRACE / HURRIES);
            }
        };
        let _or_it_is_in_a_pipe = self.host.timeout(HOLD_TIME_MAX, let_go).await;
    }

    /// Waits until no reader should still have a padded page that has been dropped, or go by the present size.
    pub async fn released(&self) {
        loop {
            self.await_grace().await;
            let ShortReads { threads, compared } = &self.short_reads;
            let unfinished = compared.borrow().clone().filter(|it| it.peek().is_none());
            match unfinished {
                Some(compared) => compared.await,
                None if !threads.borrow().is_empty() => self.let_short_reads_end().await,
                None => return,
            }
        }
    }

    async fn await_grace(&self) {
        while let Some(taken_at) = self.taken_at.get() {
            self.host.meters().add("mount_growths_delayed", 1);
            let holders_ran = self.let_holders_run(taken_at);
            // A loan is short, and is wasted if its thread's core is itself not running, as in a virtual machine.
            for share in 1..=HURRIES {
                self.hurry_readers().await;
                self.host.sleep_until(taken_at + GRACE * share / HURRIES).await;
            }
            holders_ran.await;
            self.taken_at.update(|latest| latest.filter(|&it| it != taken_at));
        }
    }

    fn let_holders_run(&self, taken_at: Instant) -> Shared<Finished> {
        let mut last = self.holders_ran.borrow_mut();
        last.take_if(|(at, _)| *at != taken_at);
        last.get_or_insert_with(|| {
            (taken_at, self.kernel.let_users_run(self.vnode, self.host.now() - taken_at).shared())
        })
        .1
        .clone()
    }
}
