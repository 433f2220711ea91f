//! Summaries of waits.

use std::fmt;

use serde::Serialize;

/// Percentiles by nearest rank, so each is a wait that really happened. All zero if there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    pub count: usize,
    pub p50_s: f64,
    pub p99_s: f64,
    pub max_s: f64,
}

impl Latency {
    pub const HEADING: &str = "   count     p50 s     p99 s     max s";

    pub fn of(seconds: impl IntoIterator<Item = f64>) -> Latency {
        let mut waits = Vec::from_iter(seconds);
        waits.sort_by(f64::total_cmp);
        let count = waits.len();
        let rank =
            |percent: usize| (count * percent).div_ceil(100).checked_sub(1).map_or(0.0, |at| waits[at]);
        Latency { count, p50_s: rank(50), p99_s: rank(99), max_s: rank(100) }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:8} {:9.4} {:9.4} {:9.4}", self.count, self.p50_s, self.p99_s, self.max_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_waits_that_happened() {
        let expected = Latency { count: 200, p50_s: 100.0, p99_s: 198.0, max_s: 200.0 };
        assert_eq!(Latency::of((1..=200).rev().map(f64::from)), expected);
        assert_eq!(Latency::of([1.0, 9.0]).p99_s, 9.0);
        assert_eq!(Latency::of([]), Latency::default());
    }
}
