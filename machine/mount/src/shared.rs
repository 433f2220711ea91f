//! The memory that the node shares with its keeper. It outlives both, and has all that either needs of a dead one.
//!
//! Either may be stopped or killed between any two instructions, so there are no locks here.

mod layout;
mod notes;
mod slots;

use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{io, ptr};

use larkfs_base::Instant;
use larkfs_runtime::now;
use rustix::fs::{MemfdFlags, fstat, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap};
use zerocopy::IntoBytes;

pub use self::layout::{Layout, check_mount_of};
pub(crate) use self::notes::NoteTable;
pub(crate) use self::slots::{Holder, Slot, Slots};
use crate::linux::Hurried;

const LAPSED: u64 = 0;
pub(crate) const NEVER: Instant = Instant(u64::MAX);

/// It consists of atomic integers, and begins as zeroes. Only the pages that are used take memory.
#[repr(C)]
pub(crate) struct Shared {
    /// The [`Layout`] of the present node.
    layout: AtomicU64,
    /// What both sides of the connection have.
    pub features: AtomicU64,
    pub device_number: AtomicU64,
    /// How many processes have been its node, and so the number of the present one.
    pub nodes: AtomicU32,
    /// The process of its errands, whose working directory is the mount.
    pub errands: AtomicU32,
    /// The last node that has ceased to begin changes, because it is stopping.
    pub last_stopping: AtomicU32,
    /// The last node after which no other was expected.
    pub last_stopped: AtomicU32,
    /// The present keeper's process id. Any other keeper ends.
    pub keeper: AtomicU32,
    /// 40c8c4e3 takes this for a thread to which it has lent priority.
    no_borrower: AtomicU32,
    /// When that will next have run.
    pub keeper_due: SharedInstant,
    /// From then on, calls fail instead of waiting for a node.
    pub refusing_from: SharedInstant,
    deadline: AtomicU64,
    pub lapses: AtomicU64,
    /// The latest lapse whose sweep has ended.
    pub swept: AtomicU64,
    /// The latest after which the node has caught up.
    pub recovered: AtomicU64,
    pub is_barred: AtomicU32,
    /// The threads whose calls on the mount must not wait for the cluster.
    pub keepers_threads: [AtomicU32; 3],
    /// How many calls the keeper is holding at the bar.
    pub held_calls: AtomicU32,
    /// Nonzero if an operator has asked for a new keeper, until that has started.
    pub wants_new_keeper: AtomicU32,
    pub hurried: Hurried,
    /// 40c8c4e3 takes this for the id of a process.
    always_zero: AtomicU64,
    /// The highest that any keeper has had for a call at the bar.
    pub highest_descriptor: AtomicU64,
    /// A bit for each descriptor whose call is known to be no `copy_file_range`.
    pub uncut_calls: [AtomicU64; 16],
    /// The loan to a [writer](crate::streams).
    pub escorted: Hurried,
    /// For fields that a later release can add without a new [`Layout`].
    spare: [AtomicU64; 12],
    pub slots: Slots,
    pub notes: NoteTable,
}

#[repr(transparent)]
pub(crate) struct SharedInstant(AtomicU64);

impl SharedInstant {
    pub fn get(&self) -> Instant {
        Instant(self.0.load(SeqCst))
    }

    pub fn set(&self, at: Instant) {
        self.0.store(at.0, SeqCst)
    }
}

impl Shared {
    pub fn create() -> io::Result<OwnedFd> {
        let memory = memfd_create(layout::MEMORY_NAME, MemfdFlags::CLOEXEC)?;
        rustix::io::write(&memory, Layout::stamped().as_bytes())?;
        ftruncate(&memory, size_of::<Shared>() as u64)?;
        Ok(memory)
    }

    /// It stays mapped until the process ends.
    #[expect(unsafe_code)]
    pub fn map(memory: impl AsFd) -> io::Result<&'static Shared> {
        let len = size_of::<Shared>();
        layout::check_memory(memory.as_fd())?;
        if fstat(&memory)?.st_size < len as i64 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // SAFETY: the mapping is new, long enough and never removed. Any bytes are valid for atomic integers.
        unsafe {
            let start =
                mmap(ptr::null_mut(), len, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED, memory, 0)?;
            madvise(start, len, Advice::LinuxDontDump)?;
            Ok(&*start.cast())
        }
    }

    /// Comes before this process writes any note.
    pub fn stamp(&self) {
        self.layout.store(zerocopy::transmute!(Layout::stamped()), SeqCst)
    }

    pub fn is_keepers(&self, thread: u32) -> bool {
        thread != 0 && self.keepers_threads.iter().any(|it| it.load(SeqCst) == thread)
    }

    /// `None` during a lapse.
    pub fn deadline(&self) -> Option<Instant> {
        Some(self.deadline.load(SeqCst)).filter(|&it| it != LAPSED).map(Instant)
    }

    /// Returns whether the keeper must be woken, because it is not waiting for an earlier time.
    pub fn set_deadline(&self, at: Instant) -> bool {
        let former = if at <= now() {
            self.deadline.fetch_min(at.0, SeqCst)
        } else {
            self.deadline.swap(at.0, SeqCst)
        };
        former == LAPSED || at.0 < former
    }

    /// Begins a lapse, if the deadline has come.
    pub fn lapse_if_due(&self) {
        if let Some(deadline) = self.deadline().filter(|&it| it <= now()) {
            // First, so that a keeper which dies here leaves the lapse to the next.
            self.lapses.fetch_add(1, SeqCst);
            let _or_it_has_just_been_renewed =
                self.deadline.compare_exchange(deadline.0, LAPSED, SeqCst, SeqCst);
        }
    }

    /// Whether the kernel's caches have been emptied, and stay so.
    pub fn is_swept(&self) -> bool {
        self.deadline().is_none() && self.swept.load(SeqCst) == self.lapses.load(SeqCst)
    }
}
