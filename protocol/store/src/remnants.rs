//! Leaving a fragment in the file after its bytes have moved elsewhere.
//!
//! If disks are backed up one by one, bytes that move from a later one to an earlier one are in neither copy. No node can
//! see that it is being copied. So such a fragment leaves the index, but its cell and its range are not used again yet.
//!
//! This *remnant* cannot be read and counts as free room, so nothing ever relies on it or is refused for its sake. A store
//! that opens the file, or a copy of it, takes it for an ordinary fragment, which is swept unless a restored shard needs it.
//! The sweep makes a remnant of it again, and its cell says how old it is, so the oldest always give way first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::Work;
use larkfs_map::Space;
use larkfs_stripe::Fragment;

use crate::Store;
use crate::commit::Change;
use crate::format::Entry;
use crate::index::{BytesByGroup, Claim, Index};

/// Only for a store that holds nothing else, since a drained machine must get its disk back.
const KEPT_TIME: Duration = Duration::from_secs(3600);
/// Of the room for users. After a restart the remnants count as used until they are swept, and must not fill the disk then.
const SHARE_PERCENT_MAX: u64 = 12;
const FILLED_PERCENT_MAX: u64 = 80;
/// Bounds their memory, and the steps that go through them.
const COUNT_MAX: usize = 32_768;

/// A remnant's [`Entry::rank`], and its cell.
pub type Key = (u64, u32);

#[derive(Default)]
pub struct Remnants {
    /// Oldest first, each with the time at which this process left it.
    all: BTreeMap<Key, (Instant, Fragment, Claim)>,
    bytes: u64,
    /// The ranks of the fragments that were remnants before the store was opened.
    earlier: BTreeMap<Fragment, u64>,
    pub earlier_bytes: BytesByGroup,
    last_rank: u64,
}

impl Remnants {
    pub fn note_found(&mut self, entry: &Entry) {
        if entry.rank > 0 && entry.fragment.is_valid() && self.earlier.len() < 2 * COUNT_MAX {
            if self.earlier.insert(entry.fragment, entry.rank).is_none() {
                self.earlier_bytes.add(entry.fragment);
            }
            self.last_rank = self.last_rank.max(entry.rank);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.all.keys().copied()
    }

    /// A cell and what belongs in it, unless that remnant has gone.
    pub fn entry(&self, key @ (rank, cell): Key) -> Option<(u32, Entry)> {
        let &(_, fragment, claim) = self.all.get(&key)?;
        Some((cell, Entry { fragment, offset: claim.place.offset, batch: 0, rank }))
    }

    fn add(&mut self, fragment: Fragment, claim: Claim, now: Instant) -> Key {
        let earlier_rank = self.earlier.remove(&fragment).inspect(|_| self.earlier_bytes.remove(fragment));
        let rank = earlier_rank.unwrap_or(self.last_rank.saturating_add(1));
        self.last_rank = self.last_rank.max(rank);
        self.all.insert((rank, claim.place.cell), (now, fragment, claim));
        self.bytes += claim.bytes;
        (rank, claim.place.cell)
    }
}

impl Index {
    /// Whether the oldest remnant must go, on a disk that has this `space` without them.
    pub fn has_excess_remnants(&self, space: Space, now: Instant) -> bool {
        let (Remnants { all, bytes, .. }, share) = (&self.remnants, |it| space.usable_bytes / 100 * it);
        all.values().next().is_some_and(|&(left_at, ..)| {
            self.is_empty() && now - left_at >= KEPT_TIME
                || all.len() > COUNT_MAX
                || *bytes > share(SHARE_PERCENT_MAX)
                || bytes + space.used_bytes > share(FILLED_PERCENT_MAX)
        })
    }

    /// The caller must erase them.
    pub fn take_excess_remnants(&mut self, space: Space, now: Instant) -> Vec<Claim> {
        let mut excess = Vec::new();
        while self.has_excess_remnants(space, now)
            && let Some((_, (.., claim))) = self.remnants.all.pop_first()
        {
            self.remnants.bytes -= claim.bytes;
            excess.push(claim);
        }
        excess
    }
}

impl Store {
    /// The fragments that were remnants before the store was opened, and that the sweep has not made remnants again.
    pub fn unswept_remnants(&self) -> Vec<Fragment> {
        let index = self.0.index.borrow();
        self.0.view.host().charge(Work::Items(index.remnants.earlier.len()));
        index.remnants.earlier.keys().copied().filter(|&it| index.place(it).is_some()).collect()
    }

    /// Makes ordinary fragments of those that are remnants, as a restart would. A machine that has run on may have the
    /// only copy of what moved to others, if those are then put back from their backups.
    pub(crate) fn take_back(&self, fragments: &[Fragment]) {
        let wanted = BTreeSet::from_iter(fragments.iter().copied().filter(|&it| !self.has(it)));
        let mut taken = BTreeSet::new();
        {
            let index: &mut Index = &mut self.0.index.borrow_mut();
            self.0.view.host().charge(Work::Items(index.remnants.all.len()));
            let is_wanted = |_: &Key, (_, it, _): &mut (Instant, Fragment, Claim)| {
                wanted.contains(it) && taken.insert(*it)
            };
            for (_, (_, fragment, claim)) in Vec::from_iter(index.remnants.all.extract_if(.., is_wanted)) {
                index.remnants.bytes -= claim.bytes;
                index.insert(fragment, claim.place);
            }
        }
        self.report_space();
        // The sweep must hear of them, or those of dead segments would stay.
        taken
            .into_iter()
            .for_each(|it| self.0.subscribers.borrow().iter().for_each(|subscriber| subscriber(it)));
    }

    /// Like [`Store::delete`], for fragments whose bytes may now be stored elsewhere. They are back if the node restarts.
    pub fn delete_moved(&self, fragments: &[Fragment]) {
        let (now, mut left) = (self.0.view.host().now(), Vec::new());
        for &fragment in fragments {
            let index: &mut Index = &mut self.0.index.borrow_mut();
            if let Some(claim) = index.remove(fragment) {
                left.push(index.remnants.add(fragment, claim, now));
                self.0.room.note_freed(claim.bytes);
            }
        }
        if !left.is_empty() {
            let _only_their_order_is_at_stake = self.enqueue(Change::Rank(left));
        }
        self.report_space();
    }
}
