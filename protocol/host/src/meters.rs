//! What a node counts, for operators and for the simulator's coverage. Nothing decides by it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

/// Meters are named `part_thing_unit`, such as `cache_peer_bytes`, and appear when first used.
#[derive(Default)]
pub struct Meters(RefCell<Readings>);

#[derive(Debug, Clone, Default)]
pub struct Readings {
    pub counters: BTreeMap<&'static str, u64>,
    pub gauges: BTreeMap<&'static str, u64>,
    pub histograms: BTreeMap<&'static str, Histogram>,
}

/// Each bucket's bound is 19% above the last.
const BUCKETS_PER_DOUBLING: usize = 4;
/// From a microsecond to two minutes.
const DOUBLINGS: usize = 27;

#[derive(Debug, Clone)]
pub struct Histogram {
    /// Each counts what took less than its [bound](Self::bound) and fits no earlier one. The last has no bound.
    pub buckets: [u64; DOUBLINGS * BUCKETS_PER_DOUBLING + 1],
    pub total: Duration,
}

impl Default for Histogram {
    fn default() -> Histogram {
        Histogram { buckets: [0; _], total: Duration::ZERO }
    }
}

impl Histogram {
    /// In seconds.
    pub fn bound(bucket: usize) -> f64 {
        (bucket as f64 / BUCKETS_PER_DOUBLING as f64).exp2() / 1e6
    }

    /// Wider buckets, of which the `i`th ends at 2^`i` microseconds.
    pub fn doublings(&self) -> Vec<u64> {
        let wider = self.buckets[1..].chunks(BUCKETS_PER_DOUBLING).map(|narrow| narrow.iter().sum());
        [self.buckets[0]].into_iter().chain(wider).collect()
    }

    fn add(&mut self, took: Duration) {
        let doublings = (took.as_micros() as f64).log2();
        // Less than a microsecond gives minus infinity, which the cast takes to zero.
        let bucket = (doublings * BUCKETS_PER_DOUBLING as f64 + 1.0) as usize;
        self.buckets[bucket.min(self.buckets.len() - 1)] += 1;
        self.total += took;
    }
}

impl Meters {
    pub fn add(&self, counter: &'static str, amount: u64) {
        *self.0.borrow_mut().counters.entry(counter).or_default() += amount;
    }

    pub fn set(&self, gauge: &'static str, value: u64) {
        self.0.borrow_mut().gauges.insert(gauge, value);
    }

    pub fn observe(&self, histogram: &'static str, took: Duration) {
        self.0.borrow_mut().histograms.entry(histogram).or_default().add(took);
    }

    pub fn count(&self, counter: &str) -> u64 {
        self.0.borrow().counters.get(counter).copied().unwrap_or(0)
    }

    pub fn read(&self) -> Readings {
        self.0.borrow().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_lies_just_below_the_bound_of_its_bucket() {
        for micros in [0, 1, 3, 1023, 1024, 53_000, 100_000_000] {
            let (mut histogram, seconds) = (Histogram::default(), micros as f64 / 1e6);
            histogram.add(Duration::from_micros(micros));
            let place = |counts: &[u64]| counts.iter().position(|&count| count == 1).unwrap();
            let bound = Histogram::bound(place(&histogram.buckets));
            assert!(seconds < bound && bound <= (seconds * 1.2).max(1e-6), "{micros}: {bound}");
            assert_eq!(place(&histogram.doublings()) as u32, u64::BITS - micros.leading_zeros());
        }
    }
}
