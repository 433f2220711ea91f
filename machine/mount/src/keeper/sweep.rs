//! Dropping the pages of every open file, with no help from the node.
//!
//! A drop stops at the first page that is locked, and cannot be killed. Pages that an unanswered request has locked hold
//! nothing yet, so the sweep goes round them, and leaves behind any thread that has met one. A page can also stay locked
//! because its reader lacks a core. Nothing says which page that is, so the range of a drop that takes long is halved.
//!
//! Files of one rank take turns, a step at a time, so that large ones do not delay the rest.
//!
//! An exit waits for nothing but write-backs. So if a file may have a mapping with no descriptor, one of those, its **anchor**,
//! is left to the node. Its pages cannot be dropped, and are hidden instead. A drop locks such a page and waits. A second one
//! unmaps it, and nobody can map it again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use larkfs_vfs::Vnode;

use crate::linux::caches::drop_pages;
use crate::shared::{Slot, Slots};
use crate::wire::abi::{self, ReadIn, WriteIn, op};
use crate::wire::{Device, Request};

const BUSY_THREADS_MAX: usize = 4;
const STACK_BYTES: usize = 64 * 1024;
/// About two milliseconds of work, if all of those pages are there.
const STEP_BYTES: u64 = 4 << 20;
/// A step that ends so soon has found few pages, and the next is longer.
const QUICK: Duration = Duration::from_micros(100);
const STUCK_AFTER: Duration = Duration::from_millis(20);
const HALVING_INTERVAL: Duration = Duration::from_millis(2);
const TRUNCATION_IN_THE_WAY_AFTER: Duration = Duration::from_millis(100);
const STUCK_THREADS_MAX: usize = 256;
/// An anchor needs two for each of its pages. One that would need more is answered like any other write-back.
const THREADS_MAX: usize = 2560;

#[derive(Clone)]
struct Piece {
    rank: u8,
    vnode: Vnode,
    bytes: Range<u64>,
    step_bytes: u64,
}

/// A thread is dropping the first step of the piece, and will queue the rest.
struct Running {
    piece: Piece,
    began: Instant,
    halve_at: Instant,
}

#[derive(Default)]
struct Work {
    /// By rank, and then by number.
    queued: BTreeMap<(u8, u64), Piece>,
    running: BTreeMap<u64, Running>,
    last_number: u64,
    threads_starting: usize,
}

pub(super) struct Sweep {
    device: Device,
    work: Arc<Mutex<Work>>,
    /// The requests that it has gone round.
    avoided: BTreeSet<u64>,
    lingering: BTreeSet<Vnode>,
    anchors: BTreeMap<Vnode, u64>,
    hidden_at: Instant,
}

impl Sweep {
    pub fn new(device: Device) -> Sweep {
        let (work, avoided, lingering, anchors) = Default::default();
        Sweep { device, work, avoided, lingering, anchors, hidden_at: Instant::now() }
    }

    /// Takes the place of any earlier one.
    pub fn begin(&mut self, ranks: BTreeMap<Vnode, u8>, lingering: BTreeSet<Vnode>) {
        let whole = |(vnode, rank)| Piece { rank, vnode, bytes: 0..u64::MAX, step_bytes: STEP_BYTES };
        let mut work = lock(&self.work);
        work.queued.clear();
        work.queue(ranks.into_iter().map(whole));
        work.running.clear();
        self.avoided.clear();
        self.anchors.retain(|_, &mut unique| self.device.is_pending(unique));
        self.lingering = lingering;
    }

    /// Whether a pending write-back is its file's anchor. A truncation would wait for that, and hold back all the others.
    pub fn keeps(&mut self, request: &Request) -> bool {
        let (vnode, unique, page) = (request.vnode(), request.header.unique, page_bytes());
        let Some(WriteIn { offset, size, .. }) = request.peek() else { return false };
        let bytes = offset..(offset + u64::from(size)).next_multiple_of(page);
        let pages = bytes.clone().step_by(page as usize).map(|start| start..start + page);
        if self.lingering.contains(&vnode)
            && !self.anchors.get(&vnode).is_some_and(|&it| self.device.is_pending(it))
            && Arc::strong_count(&self.work) + 2 * pages.clone().count() <= THREADS_MAX
            && pages.into_iter().all(|page| self.hide(vnode, page))
        {
            self.anchors.insert(vnode, unique);
            self.hidden_at = Instant::now() + 2 * STUCK_AFTER;
        }
        let is_anchor = self.anchors.get(&vnode) == Some(&unique);
        if is_anchor && self.avoided.insert(unique) {
            lock(&self.work).leave_out(vnode, &bytes);
        }
        is_anchor && !self.may_await_truncation(vnode)
    }

    fn hide(&self, vnode: Vnode, page: Range<u64>) -> bool {
        [Duration::ZERO, STUCK_AFTER].into_iter().all(|delay| {
            let page = page.clone();
            self.spawn(move |device, _| {
                thread::sleep(delay);
                drop_pages(device.0.as_fd(), vnode, page)
            })
        })
    }

    /// Returns whether it has ended.
    pub fn advance(&mut self, slots: &Slots) -> bool {
        if lock(&self.work).is_done() {
            return Instant::now() >= self.hidden_at;
        }
        slots.in_use().filter(|slot| !slot.is_answered()).for_each(|slot| self.go_round(slot));
        let (mut work, now) = (lock(&self.work), Instant::now());
        let stuck = work.running.values().filter(|it| now - it.began >= STUCK_AFTER).count();
        if stuck < STUCK_THREADS_MAX {
            work.halve_stuck(now);
        }
        let busy = work.running.len() - stuck.min(STUCK_THREADS_MAX) + work.threads_starting;
        for _ in 0..BUSY_THREADS_MAX.saturating_sub(busy).min(work.queued.len()) {
            work.threads_starting += usize::from(self.spawn(drop_pieces));
        }
        false
    }

    /// The kernel writes no page back while a truncation waits.
    pub fn may_await_truncation(&self, vnode: Vnode) -> bool {
        let is_stuck =
            |it: &Running| it.piece.vnode == vnode && it.began.elapsed() >= TRUNCATION_IN_THE_WAY_AFTER;
        lock(&self.work).running.values().any(is_stuck)
    }

    pub fn has_threads(&self) -> bool {
        Arc::strong_count(&self.work) > 1
    }

    fn go_round(&mut self, slot: &Slot) {
        let Some(request) = slot.request().filter(|it| !self.avoided.contains(&it.header.unique)) else {
            return;
        };
        let (vnode, unique) = (request.vnode(), request.header.unique);
        // Only once it is pending has the kernel copied all of it.
        if matches!(request.header.opcode, op::READ | op::WRITE)
            && self.device.is_pending(unique)
            && let Some(request) =
                slot.request().filter(|it| it.header.unique == unique && it.vnode() == vnode)
            && self.avoided.insert(unique)
            && let Some(locked) = locked_by(&request)
        {
            lock(&self.work).leave_out(vnode, &locked);
            // A write's page is locked only if it was not up to date. A fill's header may have been read before it was spoilt.
            if !request.is_fill() || slot.is_being_filled() || !self.device.is_pending(unique) {
                self.spawn(move |device, _| drop_pages(device.0.as_fd(), vnode, locked));
            }
        }
    }

    fn spawn(&self, job: impl FnOnce(&Device, &Mutex<Work>) + Send + 'static) -> bool {
        let (device, work) = (self.device.clone(), self.work.clone());
        thread::Builder::new()
            .name("sweep".into())
            .stack_size(STACK_BYTES)
            .spawn(move || job(&device, &work))
            .is_ok()
    }
}

fn drop_pieces(device: &Device, shared: &Mutex<Work>) {
    let mut work = lock(shared);
    work.threads_starting -= 1;
    while let Some((_, piece)) = work.queued.pop_first() {
        work.last_number += 1;
        let (number, vnode, step, began) =
            (work.last_number, piece.vnode, piece.first_step(), Instant::now());
        work.running.insert(number, Running { piece, began, halve_at: began + STUCK_AFTER });
        drop(work);
        drop_pages(device.0.as_fd(), vnode, step);
        let is_quick = began.elapsed() < QUICK;
        work = lock(shared);
        let Some(Running { piece, .. }) = work.running.remove(&number) else { return };
        let step_bytes = if is_quick { piece.step_bytes.saturating_mul(64) } else { STEP_BYTES };
        let rest = Piece { step_bytes, ..piece.clone() }.within(piece.first_step().end..u64::MAX);
        work.queue(rest);
    }
}

impl Work {
    fn queue(&mut self, pieces: impl IntoIterator<Item = Piece>) {
        for piece in pieces {
            self.last_number += 1;
            self.queued.insert((piece.rank, self.last_number), piece);
        }
    }

    fn is_done(&self) -> bool {
        self.queued.is_empty() && self.running.is_empty()
    }

    fn leave_out(&mut self, vnode: Vnode, locked: &Range<u64>) {
        let overlaps = |piece: &Piece| piece.vnode == vnode && piece.within(locked.clone()).is_some();
        let mut cut =
            Vec::from_iter(self.running.extract_if(.., |_, it| overlaps(&it.piece)).map(|(_, it)| it.piece));
        cut.extend(self.queued.extract_if(.., |_, it| overlaps(it)).map(|(_, it)| it));
        for piece in cut {
            self.queue([0..locked.start, locked.end..u64::MAX].into_iter().filter_map(|it| piece.within(it)));
        }
    }

    fn halve_stuck(&mut self, now: Instant) {
        let mut rests = Vec::new();
        for Running { piece, halve_at, .. } in self.running.values_mut().filter(|it| it.halve_at <= now) {
            let step = piece.first_step();
            let middle = step.start.midpoint(step.end).next_multiple_of(page_bytes()).min(step.end);
            rests.extend(Piece { step_bytes: STEP_BYTES, ..piece.clone() }.within(middle..u64::MAX));
            (piece.bytes.end, *halve_at) = (middle, now + HALVING_INTERVAL);
        }
        self.queue(rests);
    }
}

impl Piece {
    fn first_step(&self) -> Range<u64> {
        self.bytes.start..self.bytes.end.min(self.bytes.start.saturating_add(self.step_bytes))
    }

    fn within(&self, bounds: Range<u64>) -> Option<Piece> {
        let bytes = self.bytes.start.max(bounds.start)..self.bytes.end.min(bounds.end);
        (!bytes.is_empty()).then_some(Piece { bytes, ..*self })
    }
}

/// The pages that a request may keep locked until it is answered.
fn locked_by(request: &Request) -> Option<Range<u64>> {
    let ReadIn { offset, size, .. } = request.peek()?;
    let (end, page) = (offset + u64::from(size), page_bytes());
    if request.is_fill() {
        return Some(offset..end.next_multiple_of(page));
    }
    let is_cached =
        |WriteIn { write_flags, .. }| write_flags & (abi::WRITE_LOCKOWNER | abi::WRITE_CACHE) == 0;
    let last = end.checked_sub(1)? / page * page;
    let is_partial = offset > last || end < last + page;
    (request.header.opcode == op::WRITE && request.peek().is_some_and(is_cached) && is_partial)
        .then_some(last..last + page)
}

fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

fn lock(work: &Mutex<Work>) -> MutexGuard<'_, Work> {
    work.lock().unwrap_or_else(PoisonError::into_inner)
}
