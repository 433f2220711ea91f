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

#[derive(Debug, Clone, Default)]
pub struct Histogram {
    /// Bucket `i` counts what took less than 2^`i` microseconds and fits no earlier bucket.
    pub buckets: [u64; 28],
    pub total: Duration,
}

impl Meters {
    pub fn add(&self, counter: &'static str, amount: u64) {
        *self.0.borrow_mut().counters.entry(counter).or_default() += amount;
    }

    pub fn set(&self, gauge: &'static str, value: u64) {
        self.0.borrow_mut().gauges.insert(gauge, value);
    }

    pub fn observe(&self, histogram: &'static str, took: Duration) {
        let mut readings = self.0.borrow_mut();
        let histogram = readings.histograms.entry(histogram).or_default();
        let bucket = (u128::BITS - took.as_micros().leading_zeros()) as usize;
        histogram.buckets[bucket.min(histogram.buckets.len() - 1)] += 1;
        histogram.total += took;
    }

    pub fn count(&self, counter: &str) -> u64 {
        self.0.borrow().counters.get(counter).copied().unwrap_or(0)
    }

    pub fn read(&self) -> Readings {
        self.0.borrow().clone()
    }
}
