//! Dropping the pages of every open file, with no help from the node.
//!
//! A drop stops at the first page that is locked, and cannot be killed. Pages that an unanswered request has locked hold
//! nothing yet, so the sweep goes round them, and leaves behind any thread that has met one. A page can also stay locked
//! because its reader lacks a core. Nothing says which page that is, so the range of a drop that takes long is halved.
//!
//! Files of one rank take turns, a step at a time, so that large ones do not delay the rest. Where a file has many pages, all
//! threads share it, so that none of them takes time from it for a later rank.
//!
//! An exit waits for nothing but write-backs. So if a file may have a mapping with no descriptor, one of those, its **anchor**,
//! is left to the node. Its pages cannot be dropped, and are hidden instead. A drop locks such a page and waits. A second one
//! unmaps it, and nobody can map it again. That takes two threads a page, so the anchor is the shortest that can be had.

mod truncations;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use larkfs_vfs::Vnode;

use super::crew::run_apart;
use super::hidden::Hidden;
use super::pace::{Cores, Precedence};
use crate::dirty_limit::HIDDEN_BYTES_MAX;
use crate::linux::caches::drop_pages;
use crate::linux::callers::this_thread;
use crate::shared::{Slot, Slots};
use crate::wire::abi::{ReadIn, WriteIn, op};
use crate::wire::{Device, Request};

const STACK_BYTES: usize = 64 * 1024;
/// About two milliseconds of work, if all of those pages are there.
const STEP_BYTES: u64 = 4 << 20;
/// A step that ends so soon has found few pages, and the next is longer.
const QUICK: Duration = Duration::from_micros(100);
/// After one that takes so long, the steps that follow are shared out.
const SLOW: Duration = Duration::from_micros(400);
const SHARED_STEPS_PER_THREAD: u64 = 2;
const STUCK_AFTER: Duration = Duration::from_millis(20);
const HALVING_INTERVAL: Duration = Duration::from_millis(2);
const TRUNCATION_IN_THE_WAY_AFTER: Duration = Duration::from_millis(100);
/// If the keeper has been short of a core, a drop may only be waiting for it to answer a write-back.
const TRUNCATION_IN_THE_WAY_AFTER_LOOKS: u32 = 50;
const STUCK_THREADS_MAX: usize = 256;
const SPARE_STARTS_PER_LOOK_MAX: usize = 128;
/// Each page that a truncation holds back takes two or more. If they cannot be hidden, the rest of the margin is needed to write them.
const THREADS_BESIDE_TRUNCATIONS_MAX: usize = 2048;
const HIDING_TIME_MAX: Duration = Duration::from_millis(200);
/// A sweep with no more threads than this is slow for another reason.
const FEW_THREADS_MAX: usize = 256;
/// Beyond this an anchor would stay in sight, which [`crate::dirty_limit`] prevents.
const HIDING_THREADS_MAX: usize = 12 * 1024;
/// Long anchors leave the rest to those of one page. Programs can overshoot the limit a little.
const HIDING_THREADS_FOR_LONG_MAX: usize = 2 * HIDDEN_BYTES_MAX / 4096 * 5 / 4;
const SEEKING_TIME_MAX: Duration = Duration::from_millis(50);

#[derive(Clone)]
struct Piece {
    rank: u8,
    vnode: Vnode,
    bytes: Range<u64>,
    step_bytes: u64,
    /// It is one page, at which an earlier drop is waiting.
    is_locked: bool,
}

/// A thread is dropping the first step of the piece, and will queue the rest.
struct Running {
    piece: Piece,
    began: Instant,
    halve_at: Instant,
    looks: u32,
    thread: u32,
    /// It waits for a truncation, at its only page.
    is_hiding: bool,
}

#[derive(Default)]
struct Work {
    /// By rank, and then by number.
    queued: BTreeMap<(u8, u64), Piece>,
    running: BTreeMap<u64, Running>,
    last_number: u64,
    busy_threads_max: usize,
    threads_starting: usize,
    hiding_threads: usize,
    anchors_being_hidden: usize,
    hidden: Hidden,
}

pub(super) struct Sweep {
    device: Device,
    work: Arc<Mutex<Work>>,
    /// The requests that it has gone round.
    avoided: BTreeSet<u64>,
    lingering: BTreeSet<Vnode>,
    /// The files that are open for reading and writing.
    storable: BTreeSet<Vnode>,
    anchors: BTreeMap<Vnode, u64>,
    /// When a drop has first stuck beside a truncation.
    held_back_at: Option<Instant>,
    lacks_threads: bool,
    began: Instant,
}

impl Sweep {
    pub fn new(device: Device, hidden: Hidden) -> Sweep {
        let (avoided, lingering, storable, anchors, held_back_at, lacks_threads) = Default::default();
        Sweep {
            device,
            work: Arc::new(Mutex::new(Work { hidden, ..Work::default() })),
            avoided,
            lingering,
            storable,
            anchors,
            held_back_at,
            lacks_threads,
            began: Instant::now(),
        }
    }

    /// Takes the place of any earlier one.
    pub fn begin(
        &mut self,
        ranks: BTreeMap<Vnode, u8>,
        lingering: BTreeSet<Vnode>,
        storable: BTreeSet<Vnode>,
    ) {
        let whole = |(vnode, rank)| Piece {
            rank,
            vnode,
            bytes: 0..u64::MAX,
            step_bytes: STEP_BYTES,
            is_locked: false,
        };
        let mut work = lock(&self.work);
        work.busy_threads_max = Cores::of(std::process::id()).threads();
        work.queued.clear();
        work.queue(ranks.into_iter().map(whole));
        work.running.clear();
        self.avoided.clear();
        (self.held_back_at, self.lacks_threads) = (None, false);
        self.anchors.retain(|_, &mut unique| self.device.is_pending(unique));
        (self.lingering, self.storable, self.began) = (lingering, storable, Instant::now());
    }

    /// Whether a pending write-back is its file's anchor. A truncation would wait for that, and hold back all the others.
    pub fn keeps(&mut self, request: &Request) -> bool {
        let (vnode, unique, page) = (request.vnode(), request.header.unique, page_bytes());
        let Some(WriteIn { offset, size, .. }) = request.peek() else { return false };
        let bytes = offset..(offset + u64::from(size)).next_multiple_of(page);
        if self.lingering.contains(&vnode)
            && !self.anchors.get(&vnode).is_some_and(|&it| self.device.is_pending(it))
        {
            self.anchors.insert(vnode, unique);
            self.hide(vnode, bytes.clone());
        }
        let is_anchor = self.anchors.get(&vnode) == Some(&unique);
        if is_anchor && self.avoided.insert(unique) {
            lock(&self.work).leave_out(vnode, &bytes);
        }
        is_anchor && !self.may_await_truncation(vnode)
    }

    /// Whether a drop may soon give a file its anchor. A drop writes one page back at a time.
    pub fn seeks_anchors(&self) -> bool {
        let lacks_one =
            |it: &Piece| self.lingering.contains(&it.vnode) && !self.anchors.contains_key(&it.vnode);
        let work = lock(&self.work);
        self.began.elapsed() < SEEKING_TIME_MAX
            && work.queued.values().chain(work.running.values().map(|it| &it.piece)).any(lacks_one)
    }

    fn hide(&self, vnode: Vnode, bytes: Range<u64>) {
        let pages = bytes.step_by(page_bytes() as usize).map(|start| start..start + page_bytes());
        let (count, mut work) = (pages.clone().count(), lock(&self.work));
        let threads = 2 * count + 1;
        let limit = if count == 1 { HIDING_THREADS_MAX } else { HIDING_THREADS_FOR_LONG_MAX };
        let job = move |device: &Device, work: &Mutex<Work>| {
            let drops =
                Vec::from_iter(pages.map(|page| move || drop_pages(device.0.as_fd(), vnode, page.clone())));
            lock(work).hidden.note_drop(this_thread(), vnode);
            run_apart(&drops, 2, |round| {
                thread::sleep(STUCK_AFTER);
                if round == 1 {
                    lock(work).anchors_being_hidden -= 1;
                }
            });
            let mut work = lock(work);
            work.hidden.note_end_of_drop(this_thread());
            work.hiding_threads -= threads;
        };
        if work.hiding_threads + threads <= limit && self.spawn(job) {
            work.hiding_threads += threads;
            work.anchors_being_hidden += 1;
        }
    }

    /// Returns whether it has ended.
    pub fn advance(&mut self, slots: &Slots) -> bool {
        if lock(&self.work).is_done() {
            return lock(&self.work).anchors_being_hidden == 0;
        }
        slots.in_use().filter(|slot| !slot.is_answered()).for_each(|slot| self.go_round(slot));
        let waiting = slots.in_use().filter(|slot| !slot.is_answered()).filter_map(Slot::request);
        let truncated = waiting.filter(|it| it.is_truncation() && !self.lacks_threads).map(|it| it.vnode());
        let (mut work, now) = (lock(&self.work), Instant::now());
        let newly_stuck = work.hide_held_back(&truncated.collect(), now);
        work.running.values_mut().for_each(|it| it.looks = it.looks.saturating_add(1));
        let dropping = || work.running.values().filter(|it| !it.is_hiding);
        let stuck = dropping().filter(|it| now - it.began >= STUCK_AFTER).count();
        let busy = dropping().count() - stuck.min(STUCK_THREADS_MAX) + work.threads_starting;
        if stuck < STUCK_THREADS_MAX {
            work.halve_stuck(now);
        }
        // Dirty pages mostly come in runs, and each keeps its thread.
        let spare = SPARE_STARTS_PER_LOOK_MAX.min(2 * newly_stuck);
        let starts = (work.busy_threads_max.saturating_sub(busy) + spare).min(work.queued.len());
        work.threads_starting += starts;
        drop(work);
        let failures = (0..starts).filter(|_| !self.spawn(drop_pieces)).count();
        lock(&self.work).threads_starting -= failures;
        self.held_back_at = self.held_back_at.or((newly_stuck > 0).then_some(now));
        let is_late = self.held_back_at.is_some_and(|at| now - at > HIDING_TIME_MAX);
        let threads_max = if is_late { FEW_THREADS_MAX } else { THREADS_BESIDE_TRUNCATIONS_MAX };
        self.lacks_threads |= failures > 0 || Arc::strong_count(&self.work) > threads_max;
        false
    }

    pub fn is_held_back(&self) -> bool {
        self.held_back_at.is_some()
    }

    /// Whether a truncation of this file holds back more pages than can be hidden.
    pub fn is_blocked_at(&self, vnode: Vnode) -> bool {
        let is_stuck = |it: &Running| it.piece.vnode == vnode && it.began.elapsed() >= STUCK_AFTER;
        self.lacks_threads && lock(&self.work).running.values().any(is_stuck)
    }

    /// One that waits for an earlier write-back has sent no request yet, and holds back all later ones.
    fn may_await_truncation(&self, vnode: Vnode) -> bool {
        let is_stuck = |it: &Running| {
            it.piece.vnode == vnode
                && it.looks >= TRUNCATION_IN_THE_WAY_AFTER_LOOKS
                && it.began.elapsed() >= TRUNCATION_IN_THE_WAY_AFTER
        };
        lock(&self.work).running.values().any(is_stuck)
    }

    /// A drop that the sweep does not wait for. False if there is no thread for it.
    pub fn drop_apart(&self, vnode: Vnode, bytes: Range<u64>, then: impl FnOnce() + Send + 'static) -> bool {
        self.spawn(move |device, _| {
            drop_pages(device.0.as_fd(), vnode, bytes);
            then()
        })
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
            // And a failed write can have left a page unfilled that is still mapped.
            let may_be_mapped = locked.end - locked.start == page_bytes() && self.storable.contains(&vnode);
            if !request.is_fill()
                || may_be_mapped
                || slot.is_being_filled()
                || !self.device.is_pending(unique)
            {
                self.spawn(move |device, _| drop_pages(device.0.as_fd(), vnode, locked));
            }
        }
    }

    fn spawn(&self, job: impl FnOnce(&Device, &Mutex<Work>) + Send + 'static) -> bool {
        let (device, work) = (self.device.clone(), self.work.clone());
        let run = move || {
            Precedence::Sweeping.take();
            job(&device, &work)
        };
        new_thread().spawn(run).is_ok()
    }
}

fn new_thread() -> thread::Builder {
    thread::Builder::new().name("sweep".into()).stack_size(STACK_BYTES)
}

fn drop_pieces(device: &Device, shared: &Mutex<Work>) {
    let (thread, mut work) = (this_thread(), lock(shared));
    work.threads_starting -= 1;
    while let Some((_, piece)) = work.queued.pop_first() {
        work.last_number += 1;
        let (number, vnode, step, began) =
            (work.last_number, piece.vnode, piece.first_step(), Instant::now());
        work.running.insert(
            number,
            Running { piece, began, halve_at: began + STUCK_AFTER, looks: 0, thread, is_hiding: false },
        );
        drop(work);
        drop_pages(device.0.as_fd(), vnode, step);
        let took = began.elapsed();
        work = lock(shared);
        work.hidden.note_end_of_drop(thread);
        let Some(Running { piece, .. }) = work.running.remove(&number) else { return };
        let step_bytes = if took < QUICK { piece.step_bytes.saturating_mul(64) } else { STEP_BYTES };
        let shared_steps =
            if took < SLOW { 0 } else { SHARED_STEPS_PER_THREAD * work.busy_threads_max as u64 };
        let start_of = |step| piece.first_step().end.saturating_add(step * STEP_BYTES);
        let shared = (0..shared_steps).map(|step| start_of(step)..start_of(step + 1));
        // What lies beyond them goes first, so that more is queued before they have run out.
        let rests = std::iter::once(start_of(shared_steps)..u64::MAX).chain(shared);
        work.queue(rests.filter_map(|bytes| Piece { step_bytes, ..piece.clone() }.within(bytes)));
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
        for Running { piece, halve_at, .. } in
            self.running.values_mut().filter(|it| it.halve_at <= now && !it.is_hiding)
        {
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
pub(super) fn locked_by(request: &Request) -> Option<Range<u64>> {
    let ReadIn { offset, size, .. } = request.peek()?;
    let (end, page) = (offset + u64::from(size), page_bytes());
    if request.is_fill() {
        return Some(offset..end.next_multiple_of(page));
    }
    let last = end.checked_sub(1)? / page * page;
    let is_partial = offset > last || end < last + page;
    (request.is_cached_write() && is_partial).then_some(last..last + page)
}

pub(super) fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

fn lock(work: &Mutex<Work>) -> MutexGuard<'_, Work> {
    work.lock().unwrap_or_else(PoisonError::into_inner)
}
