//! The token table: who may be relying on what.
//!
//! It may name holders that have let go, which costs a needless recall. It never omits one that
//! has not. Grants are ordered by the count of their serial.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use larkfs_base::{Instant, LeaseId, NodeId};
use larkfs_meta::Token;

use crate::busy_directories::BusyDirectories;

/// For one shard. Past this, reads are answered without tokens.
const GRANTS_MAX: usize = 500_000;
const GRANTS_PER_SWEEP_STEP: usize = 4096;
/// Something recalled again within this time changes often. It is withheld for a while, a little
/// longer each time, so that its writers do not pay for a recall on every change.
const RESTLESS_WITHIN: Duration = Duration::from_secs(2);
const WITHHOLD_STEP: Duration = Duration::from_millis(100);
const WITHHOLD_STEPS_MAX: u32 = 10;
/// But a node that asks this often between two changes costs more than its recall would. The
/// directories at the top of a busy tree are like that: every path goes through them.
const REFUSALS_MAX: u32 = 4;

type Grant = (Token, LeaseId);
pub(crate) type Holders = BTreeMap<LeaseId, Vec<Token>>;

#[derive(Default)]
pub(crate) struct Tokens {
    grants: BTreeMap<Grant, u64>,
    /// How many changes to each are under way.
    changing: BTreeMap<Token, u32>,
    recalled: BTreeMap<Token, Recalled>,
    recalled_in_order: VecDeque<(Instant, Token)>,
    busy_directories: BusyDirectories,
}

struct Recalled {
    at: Instant,
    streak: u32,
    /// Since the last change.
    refusals: BTreeMap<NodeId, u32>,
}

impl Recalled {
    fn refuses(&mut self, node: NodeId, now: Instant) -> bool {
        now < self.at + WITHHOLD_STEP * self.streak && {
            let refusals = self.refusals.entry(node).or_default();
            *refusals += 1;
            *refusals <= REFUSALS_MAX
        }
    }
}

impl Tokens {
    pub fn try_grant(&mut self, token: &Token, lease: LeaseId, count: u64, now: Instant) -> bool {
        let restless = match *token {
            Token::Times(dir) => self.busy_directories.is_busy_for(dir, lease.node, now),
            _ => self.recalled.get_mut(token).is_some_and(|last| last.refuses(lease.node, now)),
        };
        let withheld = restless || self.changing.contains_key(token) || self.grants.len() >= GRANTS_MAX;
        let granted = !withheld || matches!(token, Token::Pages(_) | Token::Size(_));
        if granted {
            let latest = self.grants.entry((token.clone(), lease)).or_default();
            *latest = count.max(*latest);
        }
        granted
    }

    /// Forgets a grant, unless it is later than `count`.
    pub fn release(&mut self, token: Token, lease: LeaseId, count: u64) {
        if let Token::Inode(ino) = token {
            self.release(Token::Times(ino), lease, count);
            // A holder that is still reading says so, and is granted this again.
            self.release(Token::Size(ino), lease, count);
        }
        let key = (token, lease);
        if self.grants.get(&key).is_some_and(|&granted| granted <= count) {
            self.grants.remove(&key);
        }
    }

    /// Forgets the grants to `ended` among the next few after `after`. Returns where to go on, unless that was the
    /// end of the table, and how many grants it looked at.
    pub fn release_some(
        &mut self,
        ended: &BTreeSet<LeaseId>,
        after: Option<Grant>,
    ) -> (Option<Grant>, usize) {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let last = self.grants.range((start.as_ref(), Bound::Unbounded)).nth(GRANTS_PER_SWEEP_STEP);
        let last = last.map(|(grant, _)| grant.clone());
        let visited = self.grants.len().min(GRANTS_PER_SWEEP_STEP);
        let step = (start, last.clone().map_or(Bound::Unbounded, Bound::Included));
        self.grants.extract_if(step, |(_, holder), _| ended.contains(holder)).for_each(drop);
        (last, visited)
    }

    pub fn is_held(&self, token: Token, lease: LeaseId) -> bool {
        self.grants.contains_key(&(token, lease))
    }

    pub fn holders<'a>(&self, tokens: impl IntoIterator<Item = &'a Token>) -> Holders {
        let mut holders = Holders::new();
        for token in tokens {
            self.grants_of(token)
                .for_each(|(lease, _)| holders.entry(lease).or_default().push(token.clone()));
        }
        holders
    }

    /// What a change must recall before it is proposed. Its `submitter` keeps what it can amend from the answer.
    pub fn must_recall(
        &mut self,
        falsified: &BTreeSet<Token>,
        submitter: Option<LeaseId>,
        now: Instant,
    ) -> Holders {
        let mut holders = Holders::new();
        for token in falsified {
            let is_amended = matches!(token, Token::Listing(_) | Token::Times(_));
            let leases = self.grants_of(token).map(|(lease, _)| lease);
            let leases: Vec<_> = leases.filter(|&lease| !is_amended || Some(lease) != submitter).collect();
            let recalled = if let Token::Times(dir) = *token {
                let changer = submitter.map(|lease| lease.node);
                self.busy_directories.note_change(dir, changer, !leases.is_empty(), now);
                Token::Inode(dir)
            } else {
                if !leases.is_empty() {
                    self.note_recall(token, now);
                }
                token.clone()
            };
            for lease in leases {
                let tokens = holders.entry(lease).or_default();
                if !tokens.contains(&recalled) {
                    tokens.push(recalled.clone());
                }
            }
        }
        holders
    }

    pub fn begin_change(&mut self, token: Token) {
        *self.changing.entry(token).or_default() += 1;
    }

    pub fn end_change(&mut self, token: &Token) {
        if let Some(last) = self.recalled.get_mut(token) {
            last.refusals.clear();
        }
        match self.changing.get_mut(token) {
            Some(changes @ 2..) => *changes -= 1,
            _ => drop(self.changing.remove(token)),
        }
    }

    /// Notes that a change has had to wait for this token to be recalled.
    fn note_recall(&mut self, token: &Token, now: Instant) {
        while let Some((at, old)) = self.recalled_in_order.pop_front_if(|(at, _)| now - *at > RESTLESS_WITHIN)
        {
            if self.recalled.get(&old).is_some_and(|last| last.at == at) {
                self.recalled.remove(&old);
            }
        }
        let streak = self.recalled.get(token).map_or(0, |last| WITHHOLD_STEPS_MAX.min(last.streak + 1));
        self.recalled.insert(token.clone(), Recalled { at: now, streak, refusals: BTreeMap::new() });
        self.recalled_in_order.push_back((now, token.clone()));
    }

    fn grants_of(&self, token: &Token) -> impl Iterator<Item = (LeaseId, u64)> + use<'_> {
        let last = LeaseId { node: NodeId(u32::MAX), epoch: u64::MAX };
        let all = (token.clone(), LeaseId::default())..=(token.clone(), last);
        self.grants.range(all).map(|((_, lease), &count)| (*lease, count))
    }
}

#[cfg(test)]
mod tests {
    use larkfs_base::Ino;

    use super::*;

    const FILE: Token = Token::Inode(Ino(7));
    const READER: LeaseId = LeaseId { node: NodeId(1), epoch: 1 };

    #[test]
    fn a_late_surrender_leaves_a_newer_grant_alone() {
        let mut tokens = Tokens::default();
        assert!(tokens.try_grant(&FILE, READER, 9, Instant(0)));
        tokens.release(FILE, READER, 5);
        assert!(tokens.holders([&FILE]).contains_key(&READER));
        tokens.release(FILE, READER, 9);
        assert!(tokens.holders([&FILE]).is_empty());
    }

    #[test]
    fn nothing_is_granted_until_the_last_of_several_changes_ends() {
        let mut tokens = Tokens::default();
        tokens.begin_change(FILE);
        tokens.begin_change(FILE);
        tokens.end_change(&FILE);
        assert!(!tokens.try_grant(&FILE, READER, 1, Instant(0)));
        tokens.end_change(&FILE);
        assert!(tokens.try_grant(&FILE, READER, 2, Instant(0)));
    }

    #[test]
    fn one_recall_withholds_nothing_but_a_second_soon_after_does() {
        let mut tokens = Tokens::default();
        tokens.note_recall(&FILE, Instant(0));
        assert!(tokens.try_grant(&FILE, READER, 1, Instant(1)));
        tokens.note_recall(&FILE, Instant(2));
        assert!(!tokens.try_grant(&FILE, READER, 2, Instant(3)));
        assert!(tokens.try_grant(&FILE, READER, 3, Instant(3) + WITHHOLD_STEP));
    }

    #[test]
    fn what_is_read_far_more_often_than_it_changes_is_granted_all_the_same() {
        let mut tokens = Tokens::default();
        tokens.note_recall(&FILE, Instant(0));
        tokens.note_recall(&FILE, Instant(1));
        for _ in 0..2 {
            let granted = (0..).position(|count| tokens.try_grant(&FILE, READER, count, Instant(2)));
            assert_eq!(granted, Some(REFUSALS_MAX as usize));
            tokens.begin_change(FILE);
            tokens.end_change(&FILE);
        }
    }
}
