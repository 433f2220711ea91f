//! The pauses between tries.

use std::time::Duration;

/// Pauses that double, up to a bound.
#[derive(Debug, Clone, Copy)]
pub struct Backoff {
    min: Duration,
    max: Duration,
    next: Duration,
}

impl Backoff {
    pub fn new(min: Duration, max: Duration) -> Backoff {
        Backoff { min, max, next: min }
    }

    /// The first pause is zero, for a failure that one more try mostly mends.
    pub fn eager(min: Duration, max: Duration) -> Backoff {
        Backoff { min, max, next: Duration::ZERO }
    }

    pub fn next_pause(&mut self) -> Duration {
        let doubled = (self.next * 2).clamp(self.min, self.max);
        std::mem::replace(&mut self.next, doubled)
    }

    pub fn is_at_max(&self) -> bool {
        self.next == self.max
    }

    pub fn reset(&mut self) {
        self.next = self.min;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_their_bound_and_start_over_from_the_shortest() {
        let mut backoff = Backoff::eager(Duration::from_secs(1), Duration::from_secs(5));
        assert_eq!([(); 6].map(|()| backoff.next_pause().as_secs()), [0, 1, 2, 4, 5, 5]);
        assert!(backoff.is_at_max());
        backoff.reset();
        assert_eq!(backoff.next_pause().as_secs(), 1);
    }
}
