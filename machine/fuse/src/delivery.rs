//! When the kernel has taken a reply in.
//!
//! Writing a reply only wakes its caller. It is the caller that puts the names and attributes into
//! the kernel's caches, and on a busy machine it may wait for a core for
//! any length of time. So nothing is counted from the write, only from a sign that the caller has
//! moved on: its next request, or else what `/proc` says of it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Weak;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::Host;

use crate::caller::{self, Activity};
use crate::wire::Reply;

/// Far more processor time than taking in the longest reply needs.
const WORK_TIME_MAX: Duration = Duration::from_millis(10);
/// A thread that is blocked for this long is taken to be in its next call. It may be waiting there
/// for a directory, whose holder waits for us.
const BLOCKED_TIME_MAX: Duration = Duration::from_millis(200);
const SWEEP_PERIOD: Duration = Duration::from_millis(100);

/// The replies that are not known to have been taken in, by thread.
pub(crate) struct Deliveries {
    host: Host,
    by_thread: RefCell<BTreeMap<u32, Rc<Delivery>>>,
    is_sweeping: Cell<bool>,
}

impl Deliveries {
    pub fn new(host: &Host) -> Rc<Deliveries> {
        Rc::new(Deliveries {
            host: host.clone(),
            by_thread: RefCell::default(),
            is_sweeping: Cell::new(false),
        })
    }

    /// Finds out when the thread has taken the reply in.
    pub fn follow(self: &Rc<Self>, thread: u32, reply: &mut Reply) -> Rc<Delivery> {
        if !self.is_sweeping.replace(true) {
            self.host.spawn(self.clone().sweep());
        }
        let mut by_thread = self.by_thread.borrow_mut();
        by_thread.entry(thread).or_insert_with(|| Rc::new(Delivery::new(thread, reply))).clone()
    }

    /// The thread has begun another call, so it is done with the reply to its last.
    pub fn heard_from(&self, thread: u32) {
        if let Some(delivery) = self.by_thread.borrow_mut().remove(&thread) {
            delivery.note_taken(self.host.now());
        }
    }

    async fn sweep(self: Rc<Self>) {
        while !self.by_thread.borrow().is_empty() {
            self.host.sleep(SWEEP_PERIOD).await;
            self.by_thread.borrow_mut().retain(|_, delivery| !delivery.is_taken());
        }
        self.is_sweeping.set(false);
    }
}

/// One reply on its way into the kernel.
pub(crate) struct Delivery {
    thread: u32,
    unwritten: Weak<()>,
    /// The thread's processor time when it was first seen after the write.
    worked_before: Cell<Option<Duration>>,
    blocked_since: Cell<Option<Instant>>,
    taken_by: Cell<Option<Instant>>,
}

impl Delivery {
    pub fn new(thread: u32, reply: &mut Reply) -> Delivery {
        Delivery::watching(thread, reply.watch())
    }

    /// For a reply that another thread writes. `unwritten` comes from [`Reply::watch`].
    pub fn watching(thread: u32, unwritten: Weak<()>) -> Delivery {
        Delivery {
            thread,
            unwritten,
            worked_before: Cell::new(None),
            blocked_since: Cell::new(None),
            taken_by: Cell::new(None),
        }
    }

    pub fn thread(&self) -> u32 {
        self.thread
    }

    /// A time by which the reply is known to have been taken in.
    pub fn taken_by(&self) -> Option<Instant> {
        self.taken_by.get()
    }

    pub fn note_taken(&self, now: Instant) {
        self.taken_by.update(|known| known.or(Some(now)));
    }

    pub fn is_written(&self) -> bool {
        self.unwritten.strong_count() == 0
    }

    pub fn is_written_to(&self, thread: u32) -> bool {
        self.thread == thread && self.is_written()
    }

    /// What the last look at the thread has shown.
    pub fn was_blocked(&self) -> bool {
        self.blocked_since.get().is_some()
    }

    /// Looks at the thread, unless the answer is known.
    pub fn is_taken(&self) -> bool {
        if self.taken_by().is_none() && self.is_written() && self.has_moved_on() {
            self.note_taken(larkfs_runtime::now());
        }
        self.taken_by().is_some()
    }

    /// Whether the caller has finished the work on cached pages that follows the reply. While `fills_are_unanswered`,
    /// it may be waiting for one of those for any length of time. So it may afterwards: a page stays locked until the
    /// thread that asked for it gets a core.
    pub fn is_done_with_pages(&self, fills_are_unanswered: bool) -> bool {
        if fills_are_unanswered || self.was_blocked() && caller::waits_for_page(self.thread) == Some(true) {
            self.blocked_since.set(None);
        }
        if !self.is_taken() && self.was_blocked() && !caller::may_wait_for_pages(self.thread) {
            self.note_taken(larkfs_runtime::now());
        }
        self.taken_by().is_some()
    }

    /// For the answer to a change, which reaches its inode before the caller can sleep again.
    pub fn is_applied(&self) -> bool {
        if self.is_taken() || self.blocked_since.get().is_some() {
            self.note_taken(larkfs_runtime::now());
        }
        self.taken_by().is_some()
    }

    fn has_moved_on(&self) -> bool {
        match caller::activity(self.thread) {
            Activity::Resting => true,
            Activity::Runnable { worked } => {
                self.blocked_since.set(None);
                self.worked_before.update(|before| before.or(Some(worked)));
                self.worked_before.get().is_some_and(|before| worked >= before + WORK_TIME_MAX)
            }
            Activity::Blocked => {
                let now = larkfs_runtime::now();
                self.blocked_since.update(|since| since.or(Some(now)));
                self.blocked_since.get().is_some_and(|since| now >= since + BLOCKED_TIME_MAX)
            }
        }
    }
}
