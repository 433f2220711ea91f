//! Which snapshots go, given what each holds.
//!
//! Bytes come free only when all the snapshots that see them have gone, so snapshots go in runs. As a rule that is the oldest
//! run that frees enough. But a runaway job's output lies in later ones, and everybody's history would go before it. It is told
//! by how fast it has piled up.

use std::collections::BTreeSet;
use std::ops::Range;

use larkfs_base::Epoch;
use larkfs_map::{Catalog, Holdings, Viewers};

use crate::chair::schedule::beat_of;

/// A run goes before older ones if it holds this many times as much as they do, for the time that it covers,
const PILE_RATE_FACTOR: f64 = 3.0;
/// and at least the reserve divided by this. Any busy minute would pass for a job otherwise.
const PILE_DIVISOR: u64 = 10;

/// What the chair wants of the history.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Demand {
    pub needed_bytes: u64,
    /// Nothing goes while the history is within this.
    pub reserve_bytes: u64,
    /// Whether something waits for the room. Snapshots go whole, and only then may they leave less than the reserve.
    pub is_urgent: bool,
}

/// Snapshots, by their places in the catalog.
type Run = Range<usize>;

struct Holding<'a> {
    viewers: &'a Viewers,
    /// From the first of them to the last.
    run: Run,
    bytes: u64,
}

struct Choice<'a> {
    holdings: Vec<Holding<'a>>,
    /// How much of the schedule's time each snapshot stands for.
    seconds: Vec<u64>,
}

pub fn victims(holdings: &Holdings, catalog: &Catalog, demand: Demand) -> BTreeSet<Epoch> {
    let choice = Choice::new(holdings, catalog);
    let all = 0..catalog.snapshots.len();
    let reserve_bytes =
        if larkfs_base::planted("the-reserve-is-not-kept") { 0 } else { demand.reserve_bytes };
    let surplus_bytes = choice.freed_by(&all).saturating_sub(reserve_bytes);
    let needed_bytes = demand.needed_bytes.min(surplus_bytes);
    if needed_bytes == 0 {
        return BTreeSet::new();
    }
    // The whole surplus may have to go in the end. Chosen a little at a time, an old snapshot would always be enough.
    let doomed = choice.doomed(&all, surplus_bytes, demand.reserve_bytes / PILE_DIVISOR);
    let oldest_with = |bytes: u64| choice.shortest_runs(&doomed, bytes.max(1)).into_iter().next();
    let mut parts = [1, 2, 4].into_iter().filter_map(|divisor| oldest_with(needed_bytes / divisor));
    let within_surplus = parts.find(|&(_, bytes)| bytes <= surplus_bytes);
    let Some((run, _)) = within_surplus.or_else(|| oldest_with(needed_bytes).filter(|_| demand.is_urgent))
    else {
        return BTreeSet::new();
    };
    // A snapshot amid the run that has none of those bytes stays.
    let runs = BTreeSet::from_iter(choice.within(&run).flat_map(|it| it.viewers.runs()));
    let is_viewer = |epoch: &Epoch| runs.iter().any(|(first, last)| (first..=last).contains(&epoch));
    catalog.snapshots.keys().copied().filter(is_viewer).collect()
}

impl<'a> Choice<'a> {
    fn new(holdings: &'a Holdings, catalog: &Catalog) -> Choice<'a> {
        let epochs = Vec::from_iter(catalog.snapshots.keys().copied());
        let places = |&(first, last): &(Epoch, Epoch)| {
            epochs.partition_point(|&it| it < first)..epochs.partition_point(|&it| it <= last)
        };
        let holding = |(viewers, bytes): (&'a Viewers, u64)| {
            let runs = viewers.runs().iter().map(places).filter(|it| !it.is_empty());
            Some(Holding { viewers, run: runs.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?, bytes })
        };
        Choice {
            holdings: holdings.droppable(catalog).filter_map(holding).collect(),
            seconds: spans(catalog),
        }
    }

    fn within(&self, run: &Run) -> impl Iterator<Item = &Holding<'a>> {
        self.holdings.iter().filter(move |it| run.start <= it.run.start && it.run.end <= run.end)
    }

    fn freed_by(&self, run: &Run) -> u64 {
        self.within(run).fold(0, |sum, it| sum.saturating_add(it.bytes))
    }

    fn rate(&self, run: &Run, bytes: u64) -> f64 {
        bytes as f64 / self.seconds[run.clone()].iter().sum::<u64>().max(1) as f64
    }

    /// The run that `surplus_bytes` should come from.
    fn doomed(&self, all: &Run, surplus_bytes: u64, pile_bytes_min: u64) -> Run {
        let oldest = self.shortest_runs(all, surplus_bytes).into_iter().next().map_or(all.clone(), |it| it.0);
        let piles = self.shortest_runs(all, surplus_bytes.max(pile_bytes_min)).into_iter().rev();
        let rated = piles.map(|(run, bytes)| (self.rate(&run, bytes), run));
        let is_a_jobs = |(rate, pile): &(f64, Run)| {
            let spared = oldest.start..pile.start.max(oldest.start);
            *rate >= PILE_RATE_FACTOR * self.rate(&spared, self.freed_by(&spared))
                && !spared.is_empty()
                && !larkfs_base::planted("the-oldest-always-go-first")
        };
        rated.max_by(|a, b| a.0.total_cmp(&b.0)).filter(is_a_jobs).map_or(oldest, |(_, pile)| pile)
    }

    /// The parts of `whole` that free `bytes`, and would not without their first or their last snapshot. Each comes with what
    /// it frees, and the oldest is first.
    fn shortest_runs(&self, whole: &Run, bytes: u64) -> Vec<(Run, u64)> {
        let mut by_end = vec![Vec::new(); whole.end + 1];
        self.within(whole).for_each(|it| by_end[it.run.end].push(it));
        // What the run frees in all, and by the first snapshot that has it.
        let (mut freed, mut by_start) = (0u128, vec![0u128; whole.end]);
        let (mut runs, mut start) = (Vec::<(Run, u64)>::new(), whole.start);
        for (end, ending) in by_end.into_iter().enumerate() {
            for holding in ending.into_iter().filter(|it| it.run.start >= start) {
                freed += u128::from(holding.bytes);
                by_start[holding.run.start] += u128::from(holding.bytes);
            }
            if freed >= u128::from(bytes) {
                while freed - by_start[start] >= u128::from(bytes) {
                    (freed, start) = (freed - by_start[start], start + 1);
                }
                if runs.last().is_none_or(|(last, _)| last.start < start) {
                    runs.push((start..end, u64::try_from(freed).unwrap_or(u64::MAX)));
                }
            }
        }
        runs
    }
}

/// For each snapshot, the middle one of the two gaps before it and the one after, by the schedule's clock. A single gap may be
/// of snapshots that have gone, or of the next part of the schedule.
fn spans(catalog: &Catalog) -> Vec<u64> {
    let beats = Vec::from_iter(catalog.snapshots.values().filter_map(beat_of));
    let gaps = Vec::from_iter(beats.windows(2).map(|pair| pair[1].saturating_sub(pair[0])));
    let mut passed: usize = 0;
    let span = |snapshot| {
        passed += usize::from(beat_of(snapshot).is_some());
        let mut around = Vec::from_iter(gaps.iter().take(passed.max(1)).skip(passed.saturating_sub(3)));
        around.sort();
        around.get(around.len().saturating_sub(1) / 2).map_or(1, |&&gap| gap.max(1))
    };
    catalog.snapshots.values().map(span).collect()
}

#[cfg(test)]
mod tests {
    use larkfs_map::{Retention, Snapshot};

    use super::*;

    const MINUTE: u64 = 60;
    const DAY: u64 = 86_400;
    const CALM: Demand = Demand { needed_bytes: u64::MAX, reserve_bytes: 50, is_urgent: false };
    const URGENT: Demand = Demand { is_urgent: true, ..CALM };

    /// So many snapshots, so far apart. The first is number 1.
    fn catalog(tiers: &[(usize, u64)]) -> Catalog {
        let mut catalog = Catalog::default();
        for interval in tiers.iter().flat_map(|&(count, interval)| vec![interval; count]) {
            (catalog.head.latest.0, catalog.head.beat) =
                (catalog.head.latest.0 + 1, catalog.head.beat + interval);
            let retention = Retention::Scheduled(catalog.head.beat);
            let snapshot = Snapshot { name: String::new(), taken: Default::default(), retention, tag: 0 };
            catalog.snapshots.insert(catalog.head.latest, snapshot);
        }
        catalog
    }

    /// `held` has the first and the last snapshot that see so many bytes.
    fn choose(
        catalog: &Catalog,
        held: impl IntoIterator<Item = (u64, u64, u64)>,
        demand: Demand,
    ) -> Vec<u64> {
        let mut holdings = Holdings::default();
        for (first, last, bytes) in held {
            holdings.add(Viewers::of(&[(Epoch(first - 1), Epoch(last))], catalog), bytes);
        }
        victims(&holdings, catalog, demand).into_iter().map(|it| it.0).collect()
    }

    fn each(snapshots: std::ops::RangeInclusive<u64>, bytes: u64) -> impl Iterator<Item = (u64, u64, u64)> {
        snapshots.map(move |it| (it, it, bytes))
    }

    #[test]
    fn an_even_history_loses_its_oldest_and_only_as_many_as_are_needed() {
        let catalog = catalog(&[(10, MINUTE)]);
        assert_eq!(choose(&catalog, each(1..=10, 10), CALM), [1, 2, 3, 4, 5]);
        assert_eq!(choose(&catalog, each(1..=10, 10), Demand { needed_bytes: 15, ..CALM }), [1, 2]);
        assert_eq!(choose(&catalog, each(1..=10, 5), URGENT), []);
    }

    #[test]
    fn a_snapshot_that_frees_nothing_stays() {
        assert_eq!(choose(&catalog(&[(6, MINUTE)]), [(2, 2, 30), (4, 4, 30), (6, 6, 50)], CALM), [2, 4]);
        assert_eq!(choose(&catalog(&[(6, MINUTE)]), [], Demand { reserve_bytes: 0, ..URGENT }), []);
    }

    #[test]
    fn what_a_pinned_or_held_snapshot_has_counts_for_nothing() {
        let mut catalog = catalog(&[(6, MINUTE)]);
        let held = [(1, 1, 40), (2, 6, 500)];
        assert_eq!(choose(&catalog, held, URGENT), [2, 3, 4, 5, 6]);
        catalog.head.held.insert(Epoch(4));
        assert_eq!(choose(&catalog, held, URGENT), []);
    }

    #[test]
    fn a_jobs_output_goes_before_an_older_snapshot_that_would_be_enough() {
        let catalog = catalog(&[(3, DAY), (60, MINUTE)]);
        let held = [(1, 1, 44)].into_iter().chain(each(5..=60, 5));
        assert_eq!(choose(&catalog, held, Demand { needed_bytes: 10, ..URGENT }), [5, 6]);
    }

    #[test]
    fn a_busy_minute_is_no_job() {
        let catalog = catalog(&[(10, DAY), (60, MINUTE)]);
        assert_eq!(choose(&catalog, each(1..=10, 5).chain([(30, 30, 2)]), URGENT), [1]);
    }

    #[test]
    fn less_than_the_reserve_is_left_only_for_something_that_waits() {
        let (catalog, held) = (catalog(&[(4, MINUTE)]), [(1, 1, 20), (1, 3, 200)]);
        assert_eq!(choose(&catalog, held, CALM), []);
        assert_eq!(choose(&catalog, held, URGENT), [1, 2, 3]);
    }
}
