//! Noticing that a request will never arrive.
//!
//! Linux numbers requests as it queues them, and hands them out in that order. So one that it has taken back from a killed caller,
//! or that the keeper has answered, leaves a gap. A `FORGET` is numbered only as it is read, and so can be ahead of its turn.

use std::collections::BTreeSet;

use crate::wire::abi::{InHeader, op};

/// The odd numbers are those of interruptions.
const STEP: u64 = 2;

#[derive(Default)]
pub(crate) struct Numbers {
    /// Zero at first, since nothing is known of the requests before this process.
    next: u64,
    ahead: BTreeSet<u64>,
}

impl Numbers {
    /// For each request, in the order of arrival. Returns whether any earlier one is missing.
    pub fn shows_gap(&mut self, InHeader { unique, opcode, .. }: InHeader) -> bool {
        if opcode == op::INTERRUPT || unique < self.next {
            return false;
        }
        let has_gap = unique > self.next && !matches!(opcode, op::FORGET | op::BATCH_FORGET);
        if has_gap {
            (self.next, self.ahead) = (unique, self.ahead.split_off(&unique));
        }
        self.ahead.insert(unique);
        while self.ahead.remove(&self.next) {
            self.next += STEP;
        }
        has_gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The numbers at which a gap shows.
    fn gaps(requests: &[(u32, u64)]) -> Vec<u64> {
        let mut numbers = Numbers::default();
        let headers =
            requests.iter().map(|&(opcode, unique)| InHeader { opcode, unique, ..InHeader::default() });
        headers.filter(|&it| numbers.shows_gap(it)).map(|it| it.unique).collect()
    }

    #[test]
    fn a_missing_request_shows_at_the_next() {
        assert_eq!(gaps(&[(op::READ, 4), (op::READ, 6), (op::READ, 10), (op::READ, 12)]), [4, 10]);
        assert_eq!(gaps(&[(op::READ, 4), (op::FORGET, 8), (op::READ, 10), (op::READ, 12)]), [4, 10]);
    }

    #[test]
    fn forgets_interruptions_and_repeats_leave_no_gap() {
        let forgets = [(op::READ, 4), (op::FORGET, 10), (op::READ, 6), (op::BATCH_FORGET, 12), (op::READ, 8)];
        assert_eq!(gaps(&[&forgets[..], &[(op::INTERRUPT, 9), (op::READ, 6), (op::READ, 14)]].concat()), [4]);
    }
}
