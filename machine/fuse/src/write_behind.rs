//! Answering a stream of small writes on the thread that reads them, without taking the baton.
//!
//! A thread that takes the baton may wait for it, and then does whatever work other threads have left. On a busy node
//! that costs a small write several times what the write itself does. So once a handle has written in sequence, the
//! logic opens a *window* for the file (`calls/write_behind.rs`): it reserves room, and vouches that the next writes
//! would neither wait nor fail. Those writes are then only queued here, and answered at once.
//!
//! A note is left with the baton before each answer, and notes run first in every turn. So no part of the node acts on
//! a later event without having seen every write that has been answered.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError, Weak};

use larkfs_base::{Bytes, Ino, KIB, Timestamp};

use crate::wire::abi::{Size, WriteIn};
use crate::wire::{Reply, Request};

/// A larger write gains less from being queued than it loses by being copied again.
pub(crate) const SMALL_WRITE_BYTES_MAX: usize = 64 * KIB;
/// The most that one window holds.
pub(crate) const QUEUED_BYTES_MAX: usize = 256 * KIB;
/// With this much queued, the thread runs the logic itself, unless another thread is doing so.
const HAND_OVER_BYTES: usize = QUEUED_BYTES_MAX / 2;
/// The least that a write counts for, so that the number of tiny ones is bounded too.
const WRITE_CHARGE_BYTES_MIN: usize = 256;

/// Writes that have been answered, and that follow each other in the file.
pub(crate) struct QueuedWrites {
    pub offset: u64,
    pub pieces: Vec<Bytes>,
    pub last: LastWrite,
    charged_bytes: usize,
}

/// The latest of the queued writes, whose caller may still be inside its system call.
pub(crate) struct LastWrite {
    pub offset: u64,
    pub time: Timestamp,
    pub thread: u32,
    /// Dangles once the answer has been written.
    pub unanswered: Weak<()>,
}

/// Permission to queue the writes that continue one earlier write.
struct Window {
    /// The write that opened the window. Later ones must have the same handle, flags and process.
    first: WriteIn,
    /// They must come from the same thread too, since another may rely on other locks.
    thread: u32,
    next_offset: u64,
    queued: Option<QueuedWrites>,
}

/// What the thread that has queued a write must do, in this order.
pub(crate) struct Accepted {
    /// No note about the file's queue is waiting yet.
    pub needs_note: bool,
    pub reply: Reply,
    /// The queue is half full, so the logic should run now.
    pub needs_turn: bool,
}

/// The open windows, at most one for each file. Both the logic and the threads that read requests use it.
#[derive(Default)]
pub(crate) struct Windows(Mutex<BTreeMap<Ino, Window>>);

impl Windows {
    /// Queues a `WRITE` request, if it continues the stream of an open window.
    pub fn accept(&self, request: &Request) -> Option<Accepted> {
        let mut arguments = request.clone();
        let write: WriteIn = arguments.record().ok()?;
        let data = arguments.bytes(write.size as usize).ok()?;
        let mut windows = self.lock();
        let window = windows.get_mut(&request.ino())?;
        let kind = |write: &WriteIn| (write.fh, write.flags, write.write_flags, write.lock_owner);
        let charged_bytes = window.queued.as_ref().map_or(0, |queued| queued.charged_bytes)
            + data.len().max(WRITE_CHARGE_BYTES_MIN);
        if kind(&write) != kind(&window.first)
            || request.header.pid != window.thread
            || write.offset != window.next_offset
            || !(1..=SMALL_WRITE_BYTES_MAX).contains(&data.len())
            || charged_bytes > QUEUED_BYTES_MAX
        {
            return None;
        }
        window.next_offset += u64::from(write.size);
        let mut reply = Reply::of(&Size { size: write.size, padding: 0 });
        let last = LastWrite {
            offset: write.offset,
            time: larkfs_runtime::wall_clock(),
            thread: request.header.pid,
            unanswered: reply.watch(),
        };
        let needs_note = window.queued.is_none();
        let (offset, mut pieces) =
            window.queued.take().map_or((write.offset, Vec::new()), |queued| (queued.offset, queued.pieces));
        pieces.push(data);
        window.queued = Some(QueuedWrites { offset, pieces, last, charged_bytes });
        Some(Accepted { needs_note, reply, needs_turn: charged_bytes >= HAND_OVER_BYTES })
    }

    /// Lets the writes that continue `first` be queued. The file must have no window.
    pub fn open(&self, ino: Ino, first: WriteIn, thread: u32) {
        let next_offset = first.offset + u64::from(first.size);
        self.lock().insert(ino, Window { first, thread, next_offset, queued: None });
    }

    pub fn take_queued(&self, ino: Ino) -> Option<QueuedWrites> {
        self.lock().get_mut(&ino)?.queued.take()
    }

    /// Returns the last writes that the window has accepted.
    pub fn close(&self, ino: Ino) -> Option<QueuedWrites> {
        self.lock().remove(&ino)?.queued
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Ino, Window>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
