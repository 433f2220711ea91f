//! Something that the programs of a machine share, such as memory. It is taken back from the user who has most, and
//! first from his handles that have been idle longest.

use std::collections::{BTreeMap, BTreeSet};

use crate::Handle;

pub(crate) struct Allowance {
    total_max: usize,
    /// Nothing is taken from a user who has no more than this, even if the total is then too high.
    safe_share: usize,
    total: usize,
    /// Only users who hold something.
    shares: BTreeMap<u32, usize>,
    users_by_share: BTreeSet<(usize, u32)>,
    /// Each holder and its amount, by its user and the number of its last use.
    holders: BTreeMap<(u32, u64), (Handle, usize)>,
    last_uses: BTreeMap<Handle, (u32, u64)>,
    uses: u64,
}

impl Allowance {
    pub fn new(total_max: usize) -> Allowance {
        Allowance::with_safe_share(total_max, 0)
    }

    pub fn with_safe_share(total_max: usize, safe_share: usize) -> Allowance {
        let (shares, users_by_share, holders, last_uses) = Default::default();
        Allowance { total_max, safe_share, total: 0, shares, users_by_share, holders, last_uses, uses: 0 }
    }

    /// Whether too much is held, all of it in safe shares.
    pub fn is_overdrawn(&self) -> bool {
        self.total > self.total_max
    }

    /// Notes what a handle has after a use. Returns the handles that must give up what they have, which may include it.
    pub fn set(&mut self, handle: Handle, user: u32, amount: usize) -> Vec<Handle> {
        self.remove(handle);
        if amount > 0 {
            self.uses += 1;
            self.holders.insert((user, self.uses), (handle, amount));
            self.last_uses.insert(handle, (user, self.uses));
            self.change_share(user, |share| share + amount);
        }
        let mut losers = Vec::new();
        while self.is_overdrawn()
            && let Some(&(_, greediest)) = self.users_by_share.last().filter(|it| it.0 > self.safe_share)
            && let Some((_, &(idle, _))) = self.holders.range((greediest, 0)..).next()
        {
            self.remove(idle);
            losers.push(idle);
        }
        losers
    }

    pub fn remove(&mut self, handle: Handle) {
        let Some(key @ (user, _)) = self.last_uses.remove(&handle) else { return };
        let amount = self.holders.remove(&key).map_or(0, |(_, amount)| amount);
        self.change_share(user, |share| share - amount);
    }

    fn change_share(&mut self, user: u32, change: impl FnOnce(usize) -> usize) {
        let old = self.shares.remove(&user).unwrap_or(0);
        let new = change(old);
        self.total = self.total - old + new;
        self.users_by_share.remove(&(old, user));
        if new > 0 {
            self.shares.insert(user, new);
            self.users_by_share.insert((new, user));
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
