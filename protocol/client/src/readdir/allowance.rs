//! Memory that handles share, and that is taken back from those which have been idle longest.

use std::collections::BTreeMap;

use crate::Handle;

pub(super) struct Allowance {
    bytes_max: usize,
    bytes: usize,
    /// Each holder and its bytes, by the number of its last use.
    holders: BTreeMap<u64, (Handle, usize)>,
    last_uses: BTreeMap<Handle, u64>,
}

impl Allowance {
    pub fn new(bytes_max: usize) -> Allowance {
        Allowance { bytes_max, bytes: 0, holders: BTreeMap::new(), last_uses: BTreeMap::new() }
    }

    /// Notes what a handle has after a use. Returns the other handles that must give up what they have.
    pub fn set(&mut self, handle: Handle, bytes: usize) -> Vec<Handle> {
        self.remove(handle);
        let mut losers = Vec::new();
        while let Some((_, &(idle, _))) = self.holders.first_key_value()
            && self.bytes + bytes > self.bytes_max
        {
            self.remove(idle);
            losers.push(idle);
        }
        let number = self.holders.last_key_value().map_or(0, |(last, _)| last + 1);
        self.holders.insert(number, (handle, bytes));
        self.last_uses.insert(handle, number);
        self.bytes += bytes;
        losers
    }

    pub fn remove(&mut self, handle: Handle) {
        let held = self.last_uses.remove(&handle).and_then(|number| self.holders.remove(&number));
        self.bytes -= held.map_or(0, |(_, bytes)| bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_handles_that_have_been_idle_longest_give_way() {
        let mut allowance = Allowance::new(10);
        for number in [1, 2, 3, 1] {
            assert_eq!(allowance.set(Handle(number), 3), []);
        }
        assert_eq!(allowance.set(Handle(4), 5), [Handle(2), Handle(3)]);
        allowance.remove(Handle(1));
        assert_eq!(allowance.set(Handle(4), 11), []);
    }
}
