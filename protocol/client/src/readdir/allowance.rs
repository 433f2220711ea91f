//! Memory that handles share. It is taken back from the user who has most, and first from his handles that have been idle
//! longest.

use std::collections::BTreeMap;

use crate::Handle;

pub(super) struct Allowance {
    bytes_max: usize,
    bytes: usize,
    /// Only users who hold something.
    bytes_by_user: BTreeMap<u32, usize>,
    /// Each holder and its bytes, by its user and the number of its last use.
    holders: BTreeMap<(u32, u64), (Handle, usize)>,
    last_uses: BTreeMap<Handle, (u32, u64)>,
    uses: u64,
}

impl Allowance {
    pub fn new(bytes_max: usize) -> Allowance {
        let (bytes_by_user, holders, last_uses) = Default::default();
        Allowance { bytes_max, bytes: 0, bytes_by_user, holders, last_uses, uses: 0 }
    }

    /// Notes what a handle has after a use. Returns the handles that must give up what they have, which may include it.
    pub fn set(&mut self, handle: Handle, user: u32, bytes: usize) -> Vec<Handle> {
        self.remove(handle);
        if bytes > 0 {
            self.uses += 1;
            self.holders.insert((user, self.uses), (handle, bytes));
            self.last_uses.insert(handle, (user, self.uses));
            *self.bytes_by_user.entry(user).or_default() += bytes;
            self.bytes += bytes;
        }
        let mut losers = Vec::new();
        while self.bytes > self.bytes_max
            && let Some((&greediest, _)) = self.bytes_by_user.iter().max_by_key(|&(_, bytes)| bytes)
            && let Some((_, &(idle, _))) = self.holders.range((greediest, 0)..).next()
        {
            self.remove(idle);
            losers.push(idle);
        }
        losers
    }

    pub fn remove(&mut self, handle: Handle) {
        let Some(key @ (user, _)) = self.last_uses.remove(&handle) else { return };
        let bytes = self.holders.remove(&key).map_or(0, |(_, bytes)| bytes);
        self.bytes -= bytes;
        if let Some(held) = self.bytes_by_user.remove(&user).filter(|&held| held > bytes) {
            self.bytes_by_user.insert(user, held - bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_handles_that_have_been_idle_longest_give_way() {
        let mut allowance = Allowance::new(10);
        for number in [1, 2, 3, 1] {
            assert_eq!(allowance.set(Handle(number), 0, 3), []);
        }
        assert_eq!(allowance.set(Handle(4), 0, 5), [Handle(2), Handle(3)]);
        allowance.remove(Handle(1));
        assert_eq!(allowance.set(Handle(4), 0, 10), []);
    }

    #[test]
    fn one_large_handle_takes_nothing_from_a_user_who_has_less() {
        let mut allowance = Allowance::new(10);
        assert_eq!(allowance.set(Handle(1), 1, 4), []);
        assert_eq!(allowance.set(Handle(2), 2, 7), [Handle(2)]);
    }
}
