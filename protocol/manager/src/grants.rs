//! Which leases hold each token, at the cost of one bit for each grant.
//!
//! Hundreds of nodes cache the same tens of thousands of files, so a record for each grant would fill the manager's
//! memory. Instead, each lease has a small number, and each token has a bitmap of those numbers.
//!
//! A release must leave alone a grant that has overtaken it, and a bit cannot say when it was set. So the table keeps
//! the count of each token's last grant and of each lease's last grant. No grant is later than either. If both are later
//! than a release, the release is ignored, which costs a needless recall at worst.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use fixedbitset::FixedBitSet;
use larkfs_base::{Ino, LeaseId, NodeId};
use larkfs_meta::{Name, Token};
use slab::Slab;

const TOKENS_PER_SWEEP_STEP: usize = 4096;

/// The grants of one shard. Counts are those of the grants' serials.
#[derive(Default)]
pub(crate) struct Grants {
    tokens: BTreeMap<Token, Granted>,
    holders: Slab<Holder>,
    numbers: BTreeMap<LeaseId, usize>,
    /// The manager's own node.
    resident: NodeId,
    /// The [`Token::Name`]s that it holds, which would take long to find among all those of a large directory.
    residents_names: BTreeSet<Token>,
}

/// The grants of one token.
#[derive(Default)]
struct Granted {
    /// Never empty.
    holders: FixedBitSet,
    last_count: u64,
}

/// A lease that has been granted something.
struct Holder {
    lease: LeaseId,
    last_count: u64,
}

impl Grants {
    pub fn new(resident: NodeId) -> Grants {
        Grants { resident, ..Grants::default() }
    }

    /// How many tokens have a holder.
    pub fn token_count(&self) -> usize {
        self.tokens.len()
    }

    pub fn is_granted(&self, token: &Token) -> bool {
        self.tokens.contains_key(token)
    }

    pub fn is_held(&self, token: &Token, lease: LeaseId) -> bool {
        self.tokens
            .get(token)
            .zip(self.numbers.get(&lease))
            .is_some_and(|(it, &number)| it.holders.contains(number))
    }

    pub fn holders_of(&self, token: &Token) -> impl Iterator<Item = LeaseId> + use<'_> {
        let numbers = self.tokens.get(token).into_iter().flat_map(|granted| granted.holders.ones());
        numbers.filter_map(|number| Some(self.holders.get(number)?.lease))
    }

    pub fn residents_names_in(&self, dir: Ino) -> impl Iterator<Item = &Name> {
        let first = Token::Name(dir, Name::new(&[1]).expect("it is a name"));
        self.residents_names.range(first..).map_while(move |token| match token {
            Token::Name(of, name) if *of == dir => Some(name),
            _ => None,
        })
    }

    pub fn is_held_by_resident(&self, token: &Token) -> bool {
        self.holders_of(token).any(|it| it.node == self.resident)
    }

    pub fn insert(&mut self, token: &Token, lease: LeaseId, count: u64) {
        let number = *self
            .numbers
            .entry(lease)
            .or_insert_with(|| self.holders.insert(Holder { lease, last_count: 0 }));
        let (holder, granted) = (&mut self.holders[number], self.tokens.entry(token.clone()).or_default());
        granted.holders.grow_and_insert(number);
        granted.last_count = granted.last_count.max(count);
        holder.last_count = holder.last_count.max(count);
        if lease.node == self.resident && matches!(token, Token::Name(..)) {
            self.residents_names.insert(token.clone());
        }
    }

    /// Forgets a grant, unless it may be later than `count`.
    pub fn release(&mut self, token: Token, lease: LeaseId, count: u64) {
        let own_name =
            (lease.node == self.resident && matches!(token, Token::Name(..))).then(|| token.clone());
        if let (Entry::Occupied(mut granted), Some(&number)) =
            (self.tokens.entry(token), self.numbers.get(&lease))
            && granted.get().holders.contains(number)
            && granted.get().last_count.min(self.holders[number].last_count) <= count
        {
            if larkfs_base::planted("release-clears-others") {
                granted.get_mut().holders.remove_range(number..);
            }
            granted.get_mut().holders.remove(number);
            if granted.get().holders.is_clear() {
                granted.remove();
            }
        }
        if let Some(name) = own_name.filter(|it| !self.is_held_by_resident(it)) {
            self.residents_names.remove(&name);
        }
    }

    /// Forgets the grants to `ended` among the next few tokens after `after`. Returns where to go on, unless that was
    /// the end of the table, and how many tokens it looked at. It has each that they held `note`d.
    pub fn release_some(
        &mut self,
        ended: &BTreeSet<LeaseId>,
        after: Option<Token>,
        note: impl Fn(&Token),
    ) -> (Option<Token>, usize) {
        let numbers: FixedBitSet =
            ended.iter().filter_map(|lease| self.numbers.get(lease).copied()).collect();
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let last = self.tokens.range((start.as_ref(), Bound::Unbounded)).nth(TOKENS_PER_SWEEP_STEP);
        let last = last.map(|(token, _)| token.clone());
        let visited = self.tokens.len().min(TOKENS_PER_SWEEP_STEP);
        let step = (start, last.clone().map_or(Bound::Unbounded, Bound::Included));
        let has_no_other_holder = |token: &Token, granted: &mut Granted| {
            if !granted.holders.is_disjoint(&numbers) {
                note(token);
            }
            granted.holders.difference_with(&numbers);
            granted.holders.is_clear()
        };
        self.tokens.extract_if(step.clone(), has_no_other_holder).for_each(drop);
        let mut names = std::mem::take(&mut self.residents_names);
        names.extract_if(step, |it| !self.is_held_by_resident(it)).for_each(drop);
        self.residents_names = names;
        if last.is_none() {
            for number in ended.iter().filter_map(|lease| self.numbers.remove(lease)) {
                self.holders.remove(number);
            }
        }
        (last, visited)
    }
}
