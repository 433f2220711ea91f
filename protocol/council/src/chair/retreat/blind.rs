//! Which snapshots go while the cluster has machines of level 8, whose shards cannot say what each snapshot holds.
//!
//! As a rule the oldest goes first. But a job's output lies in later ones, so the chair notes by how much the history grows while
//! each is the newest. What a snapshot frees is known only afterwards, so they go in rounds, each sized by the last one's yield.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::{Epoch, Instant};
use larkfs_map::{Catalog, HistorySpace};

use super::choice::Demand;

/// Fewer may be from one large deletion, whose files the older snapshots have too.
const BULKY_SNAPSHOTS_MIN: usize = 4;
/// A deletion is small beside what is this many times as large.
const BULKY_DIVISOR: u64 = 4;
/// How many times as many may go as in the round before.
const HASTE_MAX: usize = 4;
/// A round that comes later than this after the last begins anew.
const ROUND_MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Blind {
    last: Option<Round>,
    /// The last whole figures.
    history: Option<HistorySpace>,
    /// What was deleted or overwritten while each snapshot was the newest.
    retired_bytes: BTreeMap<Epoch, u64>,
    /// The snapshots that were pinned or held when it last looked.
    firm: Option<Vec<Epoch>>,
}

#[derive(Clone, Copy)]
struct Round {
    at: Instant,
    count: usize,
    scheduled_bytes: u64,
    /// What was retired in its snapshots' time and has not come free, and the last earlier snapshot, which may have it too.
    unfreed_bytes: u64,
    heir: Option<Epoch>,
}

fn all_bytes(history: HistorySpace) -> u64 {
    history.scheduled_bytes.saturating_add(history.pinned_bytes)
}

impl Blind {
    /// In a way that moves bytes into the unpinned history or out of it.
    pub fn has_catalog_changed(&mut self, catalog: &Catalog) -> bool {
        let firm = Vec::from_iter(catalog.snapshots.keys().copied().filter(|&it| catalog.is_firm(it)));
        self.firm.replace(firm) != self.firm
    }

    /// `history` is `None` while not all shards have reported.
    pub fn watch(&mut self, catalog: &Catalog, history: Option<HistorySpace>) {
        if let Some((before, now)) = self.history.map(all_bytes).zip(history.map(all_bytes)) {
            let newest = catalog.snapshots.keys().next_back().copied().unwrap_or_default();
            let retired = self.retired_bytes.entry(newest).or_default();
            *retired = retired.saturating_add(now.saturating_sub(before));
            if let Some(round) = &mut self.last {
                round.unfreed_bytes = round.unfreed_bytes.saturating_sub(before.saturating_sub(now));
            }
        }
        self.history = history.or(self.history);
        self.retired_bytes.retain(|it, _| catalog.snapshots.contains_key(it));
    }

    /// Without a demand, they go for a shard's old records.
    pub fn victims(&mut self, catalog: &Catalog, demand: Option<Demand>, now: Instant) -> BTreeSet<Epoch> {
        let unpinned = || catalog.snapshots.keys().copied().filter(|&it| !catalog.is_firm(it));
        let scheduled_bytes = self.history.unwrap_or_default().scheduled_bytes;
        let reserve_bytes = demand.map_or(u64::MAX, |it| it.reserve_bytes);
        let surplus_bytes = scheduled_bytes.saturating_sub(reserve_bytes);
        let notable_bytes = (reserve_bytes / BULKY_DIVISOR).max(scheduled_bytes / 100);
        let last = self.last.take();
        // A smaller figure may only be due to a deletion that came at the same moment.
        if let Some(Round { heir: Some(heir), unfreed_bytes, .. }) = last
            && unfreed_bytes > notable_bytes.min(scheduled_bytes / 2)
        {
            *self.retired_bytes.entry(heir).or_default() += unfreed_bytes;
        }
        let last = last.filter(|it| now - it.at < ROUND_MEMORY);
        let count = last.map_or(1, |it| it.next_count(scheduled_bytes, surplus_bytes));
        let bulky = self.bulky(catalog);
        let is_large = self.retired_in(&bulky) > surplus_bytes / 2;
        let victims: Vec<Epoch> = match demand {
            // Nothing tells when a shard's old records were made, and a runaway job's are the newest.
            None => unpinned().rev().take(count).collect(),
            Some(_) if bulky.len() >= BULKY_SNAPSHOTS_MIN => {
                let is_enough = |&count: &usize| self.retired_in(&bulky[..count]) >= surplus_bytes;
                bulky[..(count.div_ceil(2)..bulky.len()).find(is_enough).unwrap_or(bulky.len())].to_vec()
            }
            // Backwards from the largest deletion. A round ends short of an earlier one, whose snapshots may not have to go.
            Some(Demand { is_urgent: true, .. }) if is_large => {
                let largest = bulky.iter().copied().max_by_key(|&it| self.retired_in(&[it]));
                let count = count.min(last.map_or(1, |it| 2 * it.count));
                let is_passed = |&it: &Epoch| Some(it) == largest || self.retired_in(&[it]) <= notable_bytes;
                unpinned().rev().filter(|&it| Some(it) <= largest).take_while(is_passed).take(count).collect()
            }
            // It may have been a mistake, and then its snapshots are the most wanted.
            Some(_) if is_large => Vec::new(),
            Some(_) => unpinned().take(count).collect(),
        };
        self.last = victims.iter().min().map(|&oldest| Round {
            at: now,
            count: victims.len(),
            scheduled_bytes,
            unfreed_bytes: self.retired_in(&victims),
            heir: unpinned().rfind(|&it| it < oldest),
        });
        victims.into_iter().collect()
    }

    fn retired_in(&self, snapshots: &[Epoch]) -> u64 {
        snapshots.iter().filter_map(|it| self.retired_bytes.get(it)).sum()
    }

    /// Those with over half of an even share. Each of a job's snapshots has that, if together they have half of the history.
    fn bulky(&self, catalog: &Catalog) -> Vec<Epoch> {
        let unpinned = || self.retired_bytes.iter().filter(|&(&it, _)| !catalog.is_firm(it));
        let largest_bytes = unpinned().map(|(_, &bytes)| bytes).max().unwrap_or(0);
        let even_bytes = self.history.map_or(0, all_bytes) / catalog.snapshots.len().max(1) as u64;
        let least_bytes = (even_bytes / 2).max(largest_bytes / BULKY_DIVISOR);
        unpinned().filter(|&(_, &bytes)| bytes > least_bytes).map(|(&it, _)| it).collect()
    }
}

impl Round {
    fn next_count(self, scheduled_bytes: u64, surplus_bytes: u64) -> usize {
        let bytes_each = self.scheduled_bytes.saturating_sub(scheduled_bytes) / self.count as u64;
        let enough = surplus_bytes.checked_div(bytes_each).filter(|_| surplus_bytes > 0).unwrap_or(u64::MAX);
        enough.clamp(1, self.count.saturating_mul(HASTE_MAX) as u64) as usize
    }
}
