//! The requests that have been read and not yet finished.
//!
//! The kernel copies the head of each straight into a **slot**, so the keeper sees even one that a stopped node has not
//! looked at. It reads each reply's header from there too, so the keeper can spoil one that has not yet been written.
//!
//! The **spool** is the slots that no process holds. They wait for the node, in their order.

use std::fs::File;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::{iter, ptr};

use zerocopy::IntoBytes;

use super::Shared;
use crate::spill::{SpillFile, Spilled, punch};
use crate::wire::abi::{InHeader, WriteIn};
use crate::wire::{Head, REQUEST_BYTES_MAX, ReplyHeader, Request};

/// Twice as many as the kernel sends in the background.
const SLOTS_MAX: usize = 1 << 17;

const IS_UNTOUCHED: u32 = 1 << 0;
const IS_BEING_FILLED: u32 = 1 << 1;
const IS_ADMITTED: u32 = 1 << 2;
const IS_SPILLED: u32 = 1 << 3;
const IS_INTERRUPTED: u32 = 1 << 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holder {
    Nobody,
    Spool,
    /// By [its number](Shared::nodes).
    Node(u32),
    /// By its process id.
    Keeper(u32),
}

impl Holder {
    fn to_bits(self) -> u64 {
        match self {
            Holder::Nobody => 0,
            Holder::Spool => 1 << 32,
            Holder::Node(number) => 2 << 32 | u64::from(number),
            Holder::Keeper(process) => 3 << 32 | u64::from(process),
        }
    }

    fn from_bits(bits: u64) -> Holder {
        [Holder::Nobody, Holder::Spool, Holder::Node(bits as u32), Holder::Keeper(bits as u32)]
            [(bits >> 32) as usize]
    }
}

#[repr(C)]
pub(crate) struct Slots {
    /// The last place in the order that has been given out.
    sequence: AtomicU64,
    /// Rises after a slot has joined the spool.
    pub spoolings: AtomicU64,
    /// Nonzero while the keeper may have read a request, and not yet spooled it. It differs for each.
    pub collecting: AtomicU64,
    /// No later word of `taken` has ever been used.
    words_used: AtomicUsize,
    taken: [AtomicU64; SLOTS_MAX / 64],
    slots: [Slot; SLOTS_MAX],
}

#[repr(C, align(64))]
pub(crate) struct Slot {
    holder: AtomicU64,
    /// Its place in the order, or zero if the keeper has had nothing to do with it.
    sequence: AtomicU64,
    flags: AtomicU32,
    /// The number of the last request here that the keeper has answered.
    answered: AtomicU64,
    /// Of its bytes, if they have been spilled.
    checksum: AtomicU64,
    pub reply: ReplyHeader,
    pub head: Head,
}

impl Slots {
    /// `None` if all are in use.
    pub fn claim(&self, holder: Holder) -> Option<&Slot> {
        let take_one = |bits: u64| bits.checked_add(1).map(|next| bits | next);
        let (word, bits) = (self.taken.iter().enumerate())
            .find_map(|(word, bits)| Some((word, bits.fetch_update(SeqCst, SeqCst, take_one).ok()?)))?;
        self.words_used.fetch_max(word + 1, SeqCst);
        let slot = &self.slots[word * 64 + bits.trailing_ones() as usize];
        slot.holder.store(holder.to_bits(), SeqCst);
        Some(slot)
    }

    pub fn free(&self, slot: &Slot) {
        slot.holder.store(Holder::Nobody.to_bits(), SeqCst);
        slot.head.iter().chain([&slot.sequence]).for_each(|word| word.store(0, Relaxed));
        slot.flags.store(0, Relaxed);
        self.taken[self.index(slot) / 64].fetch_and(!(1 << (self.index(slot) % 64)), SeqCst);
    }

    pub fn in_use(&self) -> impl Iterator<Item = &Slot> {
        let words = self.taken[..self.words_used.load(SeqCst)].iter().map(|bits| bits.load(SeqCst));
        iter::zip(words, self.slots.chunks(64))
            .filter(|&(bits, _)| bits != 0)
            .flat_map(|(bits, slots)| (0..64).filter(move |bit| bits >> bit & 1 != 0).map(|bit| &slots[bit]))
    }

    pub fn is_half_full(&self) -> bool {
        self.taken.iter().map(|bits| bits.load(Relaxed).count_ones() as usize).sum::<usize>() >= SLOTS_MAX / 2
    }

    /// Gives the slot the next place in the order, unless it has one.
    pub fn put_in_order(&self, slot: &Slot) {
        let _keeps_its_own =
            slot.sequence.compare_exchange(0, self.sequence.fetch_add(1, SeqCst) + 1, SeqCst, SeqCst);
    }

    pub fn spool(&self, slot: &Slot, from: Holder) {
        if slot.pass(from, Holder::Spool) {
            self.spoolings.fetch_add(1, SeqCst);
        }
    }

    /// Has a stopping node carry out a change in the spool after all.
    pub fn admit(&self, slot: &Slot) {
        slot.flags.fetch_or(IS_ADMITTED, SeqCst);
        self.spoolings.fetch_add(1, SeqCst);
    }

    /// Spools all that a process held when it died.
    pub fn spool_orphans(&self, is_dead: impl Fn(Holder) -> bool) {
        let held = self.in_use().map(|slot| (slot, slot.holder()));
        held.filter(|&(_, holder)| is_dead(holder)).for_each(|(slot, holder)| self.spool(slot, holder));
    }

    /// Spools a request that nobody has begun to carry out. What the slot has no room for goes behind [`Shared`], in the
    /// same `memory`.
    pub fn spool_whole(&self, slot: &Slot, from: Holder, request: &[u8], memory: &File) {
        if request.len() <= size_of::<Head>() || memory.write_all_at(request, self.overflow(slot)).is_ok() {
            slot.flags.fetch_or(IS_UNTOUCHED, SeqCst);
        }
        self.put_in_order(slot);
        self.spool(slot, from);
    }

    /// Leaves those that join the spool meanwhile, since it could miss an earlier one of them.
    pub fn take_spool(&self, holder: Holder, wants: impl Fn(&Slot) -> bool) -> impl Iterator<Item = &Slot> {
        let last = self.sequence.load(SeqCst);
        self.in_use().filter(move |slot| {
            slot.holder() == Holder::Spool
                && slot.sequence() <= Some(last)
                && wants(slot)
                && slot.pass(Holder::Spool, holder)
        })
    }

    /// All of a request that nobody had begun to carry out. From now on somebody may have.
    pub fn take_whole(&self, slot: &Slot, memory: &File) -> Option<Request> {
        let mut request =
            slot.request().filter(|_| slot.flags.fetch_and(!IS_UNTOUCHED, SeqCst) & IS_UNTOUCHED != 0)?;
        if slot.is_spilled() {
            let (len, checksum) = (request.peek::<WriteIn>()?.size as usize, slot.checksum.load(SeqCst));
            request.spilled = Some(Spilled { number: slot.sequence()?, len, checksum });
        } else if request.header.len as usize > size_of::<Head>() {
            let whole = self.read_overflow(slot, request.header, memory);
            punch(memory, self.overflow(slot), REQUEST_BYTES_MAX);
            return whole;
        }
        Some(request)
    }

    /// Moves the bytes of a long write from `memory` to the disk, unless the node takes it first.
    pub fn spill(&self, slot: &Slot, by: Holder, memory: &File, disk: &SpillFile) -> Option<()> {
        let number = slot.sequence()?;
        let header = slot.request().filter(|it| it.is_long_write() && slot.is_untouched())?.header;
        let mut whole =
            self.read_overflow(slot, header, memory).filter(|it| it.header.unique == header.unique)?;
        let len = whole.record::<WriteIn>().ok()?.size as usize;
        let spilled = disk.put(number, &whole.bytes(len).ok()?)?;
        slot.pass(Holder::Spool, by).then(|| {
            if slot.is_untouched() && slot.sequence() == Some(number) {
                slot.checksum.store(spilled.checksum, SeqCst);
                slot.flags.fetch_or(IS_SPILLED, SeqCst);
                punch(memory, self.overflow(slot), REQUEST_BYTES_MAX);
            }
            self.spool(slot, by);
        })
    }

    fn read_overflow(&self, slot: &Slot, header: InHeader, memory: &File) -> Option<Request> {
        let mut bytes = vec![0; header.len as usize];
        memory.read_exact_at(&mut bytes, self.overflow(slot)).ok()?;
        Request::parse(bytes.into()).ok()
    }

    fn overflow(&self, slot: &Slot) -> u64 {
        ((size_of::<Shared>().div_ceil(REQUEST_BYTES_MAX) + self.index(slot)) * REQUEST_BYTES_MAX) as u64
    }

    fn index(&self, slot: &Slot) -> usize {
        (ptr::from_ref(slot).addr() - self.slots.as_ptr().addr()) / size_of::<Slot>()
    }
}

impl Slot {
    pub fn holder(&self) -> Holder {
        Holder::from_bits(self.holder.load(SeqCst))
    }

    /// False if `from` does not hold it.
    pub fn pass(&self, from: Holder, to: Holder) -> bool {
        self.holder.compare_exchange(from.to_bits(), to.to_bits(), SeqCst, SeqCst).is_ok()
    }

    pub fn sequence(&self) -> Option<u64> {
        Some(self.sequence.load(SeqCst)).filter(|&it| it != 0)
    }

    /// As much of its request as it has room for. `None` if it has none, or is changing.
    pub fn request(&self) -> Option<Request> {
        let look = || self.head.each_ref().map(|word| word.load(SeqCst));
        let words = Some(look()).filter(|words| words[0] != 0 && *words == look())?;
        Request::parse(words.as_bytes().to_vec().into()).ok()
    }

    pub fn is_untouched(&self) -> bool {
        self.flags.load(SeqCst) & IS_UNTOUCHED != 0
    }

    pub fn is_spilled(&self) -> bool {
        self.flags.load(SeqCst) & IS_SPILLED != 0
    }

    /// The kernel says so only once, and the node that has heard it may die.
    pub fn is_interrupted(&self) -> bool {
        self.flags.load(SeqCst) & IS_INTERRUPTED != 0
    }

    pub fn set_interrupted(&self) {
        self.flags.fetch_or(IS_INTERRUPTED, SeqCst);
    }

    pub fn is_admitted(&self) -> bool {
        self.flags.load(SeqCst) & IS_ADMITTED != 0
    }

    /// Whether the keeper has answered it. It must still be carried out.
    pub fn is_answered(&self) -> bool {
        self.answered.load(SeqCst) == self.head[offset_of!(InHeader, unique) / 8].load(SeqCst)
    }

    pub fn set_answered(&self, unique: u64) {
        self.answered.store(unique, SeqCst)
    }

    /// Whether the node is about to write the reply to this fill, or has.
    pub fn is_being_filled(&self) -> bool {
        self.flags.load(SeqCst) & IS_BEING_FILLED != 0
    }

    pub fn set_being_filled(&self) {
        self.flags.fetch_or(IS_BEING_FILLED, SeqCst);
    }
}
