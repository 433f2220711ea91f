//! Verified blocks in memory, under a limit. An address never changes its bytes, so nothing here is stale.
//!
//! New blocks go on probation, first in and first out. Only those that this node's own programs read
//! again, meanwhile or soon after they were dropped, join the protected queue (this is S3-FIFO). So a
//! scan passes through probation and leaves the rest alone. Reading on through a chunk is one use.
//!
//! Probation is also where peers find their copies, so nothing may stay protected for no reason.
//! Serving a block earns it only another round of probation, and protection has to be renewed by use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use larkfs_base::{Instant, Rope};
use larkfs_stripe::{BLOCK_BYTES, Blocks};

use crate::chunk::{Address, CHUNK_BYTES_MAX, Chunk};

/// Probation keeps one part in this many, however much wants protecting. Read-ahead and the copies
/// that peers are referred to both live there.
const PROBATION_SHARE: usize = 3;
/// Charged for each entry beside its bytes: its keys, its checksums and its ghost.
const ENTRY_OVERHEAD_BYTES: usize = 640;
const USES_MAX: u8 = 3;
/// What has not been used for this long is taking up idle memory.
const IDLE_TIME: Duration = Duration::from_secs(60);
/// A protected block is reviewed at least this often while memory is wanted, and goes if it was not used meanwhile.
const PROTECTION_TIME: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Memory {
    limit_bytes: usize,
    /// No two overlap.
    entries: BTreeMap<Address, Entry>,
    probation: Queue,
    protected: Queue,
    /// What was read here, and lately dropped from probation.
    ghosts: Queue,
    is_ghost: BTreeSet<Address>,
    /// How long the last entry to leave probation had been there.
    probation_time: Option<Duration>,
}

struct Entry {
    blocks: Blocks,
    last_used: Instant,
    /// When it last went to the back of its queue.
    queued: Instant,
    /// By this node's own programs, after the first.
    uses: u8,
    /// To peers, in this round of probation.
    serves: u8,
    /// How far into the fragment it has been read.
    read_to: usize,
}

impl Entry {
    /// Whether it has earned a round of protection.
    fn spend_a_use(&mut self, now: Instant) -> bool {
        let has_earned = self.uses > 0 && now - self.last_used < PROTECTION_TIME;
        if has_earned {
            (self.uses, self.queued) = (self.uses - 1, now);
        }
        has_earned
    }
}

#[derive(Default)]
struct Queue {
    order: VecDeque<(Address, usize)>,
    bytes: usize,
}

impl Queue {
    fn push(&mut self, address: Address, bytes: usize) {
        self.order.push_back((address, bytes));
        self.bytes += bytes;
    }

    fn pop(&mut self) -> Option<(Address, usize)> {
        self.order.pop_front().inspect(|(_, bytes)| self.bytes -= bytes)
    }
}

pub enum Found {
    Have(Blocks),
    Gap(Range<u32>),
}

impl Memory {
    pub fn new(limit_bytes: usize) -> Memory {
        Memory { limit_bytes, ..Memory::default() }
    }

    pub fn used_bytes(&self) -> usize {
        self.probation.bytes + self.protected.bytes
    }

    /// How much may be read ahead without pushing itself out, with room for what passes by meanwhile.
    pub fn read_ahead_bytes_max(&self) -> usize {
        self.limit_bytes / PROBATION_SHARE / 2
    }

    /// How long a new chunk is likely to stay. `None` if nothing has had to leave yet.
    pub fn stay(&self) -> Option<Duration> {
        if self.limit_bytes < CHUNK_BYTES_MAX { Some(Duration::ZERO) } else { self.probation_time }
    }

    /// All of `chunk`, in order.
    pub fn find(&self, chunk: &Chunk) -> Vec<Found> {
        let (mut found, mut next) = (Vec::new(), chunk.blocks.start);
        for entry in self.entries.range(chunk.surroundings()).map(|(_, entry)| entry) {
            let range = entry.blocks.range();
            if range.end <= next {
                continue;
            }
            if range.start > next {
                found.push(Found::Gap(next..range.start));
            }
            found.push(Found::Have(entry.blocks.slice(chunk.blocks.clone())));
            next = range.end;
        }
        if next < chunk.blocks.end {
            found.push(Found::Gap(next..chunk.blocks.end));
        }
        found
    }

    pub fn has(&self, chunk: &Chunk) -> bool {
        let near = self.entries.range(chunk.surroundings()).map(|(_, entry)| entry.blocks.range());
        near.fold(chunk.blocks.start, |next, range| if range.contains(&next) { range.end } else { next })
            >= chunk.blocks.end
    }

    /// Appends what it has of `bytes` of the chunk's fragment, in order.
    pub fn append_to(&self, all: &mut Rope, chunk: &Chunk, bytes: &Range<usize>) {
        let near = self.entries.range(chunk.surroundings()).map(|(_, entry)| &entry.blocks);
        for blocks in near.filter(|blocks| blocks.range().end > chunk.blocks.start) {
            all.append(blocks.bytes(bytes.start..bytes.end.min(blocks.range().end as usize * BLOCK_BYTES)));
        }
    }

    /// Notes that a program here wanted `bytes` of the chunk's fragment.
    pub fn touch(&mut self, chunk: &Chunk, bytes: &Range<usize>, now: Instant) {
        for (_, entry) in self.entries.range_mut(chunk.surroundings()) {
            if entry.blocks.range().end > chunk.blocks.start {
                if bytes.start < entry.read_to {
                    (entry.uses, entry.last_used) = (USES_MAX.min(entry.uses + 1), now);
                }
                entry.read_to = bytes.end;
            }
        }
    }

    /// Notes that a peer wanted `chunk`, and that the next stop would have been a disk.
    pub fn note_served(&mut self, chunk: &Chunk, now: Instant) {
        for (_, entry) in self.entries.range_mut(chunk.surroundings()) {
            if entry.blocks.range().end > chunk.blocks.start {
                (entry.serves, entry.last_used) = (entry.serves.saturating_add(1), now);
            }
        }
    }

    /// Whether `bytes` more would push out nothing that has lately been used.
    pub fn has_idle_room(&self, bytes: usize, now: Instant) -> bool {
        let queue = if self.is_probation_next(now) { &self.probation } else { &self.protected };
        let next_out = queue.order.front().and_then(|(address, _)| self.entries.get(address));
        self.used_bytes() + bytes + ENTRY_OVERHEAD_BYTES <= self.limit_bytes
            || next_out.is_some_and(|entry| now - entry.last_used > IDLE_TIME)
    }

    /// Whether it is probation's turn to give something up.
    fn is_probation_next(&self, now: Instant) -> bool {
        let oldest = self.protected.order.front().and_then(|(address, _)| self.entries.get(address));
        self.probation.bytes > self.limit_bytes / PROBATION_SHARE
            && oldest.is_none_or(|entry| now - entry.queued < PROTECTION_TIME)
    }

    /// Keeps those of a chunk's blocks that it lacks. Returns what it had to drop though it was not idle.
    pub fn insert(&mut self, blocks: &Blocks, now: Instant) -> Vec<Blocks> {
        let chunk = Chunk::of(blocks);
        for found in self.find(&chunk) {
            let Found::Gap(gap) = found else { continue };
            // A slice keeps the whole buffer alive.
            let (address, bytes) = (chunk.address_of(gap.start), chunk.bytes() + ENTRY_OVERHEAD_BYTES);
            // Any read of one that has come back is a second use.
            let read_to = if self.is_ghost.remove(&address) { usize::MAX } else { 0 };
            let blocks = blocks.slice(gap);
            self.probation.push(address, bytes);
            self.entries
                .insert(address, Entry { blocks, last_used: now, queued: now, uses: 0, serves: 0, read_to });
        }
        self.make_fit(now)
    }

    pub fn set_limit(&mut self, limit_bytes: usize, now: Instant) {
        self.limit_bytes = limit_bytes;
        self.make_fit(now);
    }

    fn make_fit(&mut self, now: Instant) -> Vec<Blocks> {
        let mut dropped = Vec::new();
        while self.used_bytes() > self.limit_bytes {
            let entry = if self.is_probation_next(now) {
                self.end_probation(now)
            } else {
                self.review_protection(now)
            };
            dropped
                .extend(entry.filter(|entry| now - entry.last_used <= IDLE_TIME).map(|entry| entry.blocks));
        }
        dropped
    }

    fn end_probation(&mut self, now: Instant) -> Option<Entry> {
        let (address, bytes) = self.probation.pop()?;
        let entry = self.entries.get_mut(&address)?;
        if entry.spend_a_use(now) {
            self.protected.push(address, bytes);
            return None;
        }
        if entry.serves > 1 {
            (entry.serves, entry.queued) = (1, now);
            self.probation.push(address, bytes);
            return None;
        }
        self.probation_time = Some(now - entry.queued);
        if entry.read_to > 0 {
            self.ghosts.push(address, bytes);
            self.is_ghost.insert(address);
        }
        while self.ghosts.bytes > self.limit_bytes
            && let Some((forgotten, _)) = self.ghosts.pop()
        {
            self.is_ghost.remove(&forgotten);
        }
        self.entries.remove(&address)
    }

    fn review_protection(&mut self, now: Instant) -> Option<Entry> {
        let (address, bytes) = self.protected.pop()?;
        let entry = self.entries.get_mut(&address)?;
        if entry.spend_a_use(now) {
            self.protected.push(address, bytes);
            return None;
        }
        self.entries.remove(&address)
    }
}
