//! Remembering how many bytes each directory's own files have. See journal/usage-and-quotas.md.
//!
//! A file does not know its directory. So a change marks a *bucket* of inode numbers, and a tally holds until one of the
//! buckets that it was counted from is marked. Nothing is stored, so a save pays nothing for this.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larkfs_base::Ino;
use larkfs_host::Work;
use larkfs_meta::{Kind, Name, Token};
use larkfs_shard::State;
use serde::{Deserialize, Serialize};

use crate::Manager;

const BUCKETS: u64 = 8192;
const INODES_PER_BUCKET: u64 = 16;
const NAMES_PER_TALLY_MAX: usize = 512;
/// Of one shard, in units of about 8 bytes.
const WEIGHT_MAX: usize = 512 * 1024;
const WEIGHT_OF_ONE: usize = 24;

/// Of one file, or of one page of a directory.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub bytes: u64,
    pub files: u64,
    pub directories: u64,
    /// Files that have several names, with their bytes. They are not counted above.
    pub linked: Vec<(Ino, u64)>,
    /// Subdirectories, and files of other shards. They are not counted either.
    pub further: Vec<Ino>,
    /// The last name, if more follow.
    pub more_after: Option<Name>,
}

#[derive(Default)]
pub(crate) struct Tallies {
    changes: u64,
    /// For each bucket, the count of changes at its last. It is empty until the first tally.
    marked_at: Vec<u64>,
    kept: BTreeMap<(Ino, Option<Name>), Kept>,
    weight: usize,
}

struct Kept {
    tally: Tally,
    counted_at: u64,
    buckets: Vec<u16>,
}

impl Kept {
    fn weight(&self) -> usize {
        WEIGHT_OF_ONE + self.buckets.len() / 4 + self.tally.further.len() + 2 * self.tally.linked.len()
    }
}

fn bucket_of(ino: Ino) -> u16 {
    (ino.0 / INODES_PER_BUCKET % BUCKETS) as u16
}

impl Tallies {
    /// Must be told of each change once it is applied.
    pub fn note_change(&mut self, falsified: &BTreeSet<Token>) {
        self.changes += 1;
        if !self.marked_at.is_empty() {
            falsified.iter().for_each(|it| self.marked_at[usize::from(bucket_of(it.ino()))] = self.changes);
        }
    }

    fn get(&self, key: &(Ino, Option<Name>)) -> Option<&Kept> {
        let holds =
            |kept: &&Kept| kept.buckets.iter().all(|&it| self.marked_at[usize::from(it)] <= kept.counted_at);
        self.kept.get(key).filter(holds)
    }

    /// The oldest directories make way, since they are the likeliest to have been removed.
    fn keep(&mut self, key: (Ino, Option<Name>), kept: Kept) {
        self.marked_at.resize(BUCKETS as usize, 0);
        self.weight += kept.weight();
        self.weight -= self.kept.insert(key, kept).map_or(0, |old| old.weight());
        while self.weight > WEIGHT_MAX {
            self.weight -= self.kept.pop_first().map_or(self.weight, |(_, old)| old.weight());
        }
    }
}

impl Manager {
    /// An inode that does not exist counts for nothing.
    pub async fn tally(&self, key: (Ino, Option<Name>)) -> Tally {
        self.host().give_way().await;
        self.await_intents(&[Token::Inode(key.0), Token::Listing(key.0)]).await;
        if let Some(kept) = self.tallies.borrow().get(&key) {
            self.host().charge(Work::Items(kept.weight()));
            return kept.tally.clone();
        }
        let (tally, buckets) = self.applied(|state| count(state, key.0, key.1.as_ref())).await;
        if !buckets.is_empty() {
            let tallies = &mut *self.tallies.borrow_mut();
            tallies.keep(key, Kept { tally: tally.clone(), counted_at: tallies.changes, buckets });
        }
        tally
    }
}

/// For a directory, it also returns the buckets that the tally rests on.
fn count(state: State<'_>, ino: Ino, after: Option<&Name>) -> (Tally, Vec<u16>) {
    let mut tally = Tally::default();
    let add_file = |tally: &mut Tally, ino| match state.attr(ino) {
        Ok(attr) if attr.nlink > 1 => tally.linked.push((ino, attr.stored_bytes)),
        Ok(attr) => (tally.bytes, tally.files) = (tally.bytes + attr.stored_bytes, tally.files + 1),
        Err(_) => {}
    };
    let Ok(entries) = state.entries(ino, after, NAMES_PER_TALLY_MAX) else {
        add_file(&mut tally, ino);
        return (tally, Vec::new());
    };
    tally.directories = u64::from(after.is_none());
    tally.more_after = entries.get(NAMES_PER_TALLY_MAX - 1).map(|(name, _)| name.clone());
    let mut buckets = vec![bucket_of(ino)];
    for (_, entry) in entries {
        if entry.kind == Kind::Directory || entry.ino.shard() != ino.shard() {
            tally.further.push(entry.ino);
        } else {
            add_file(&mut tally, entry.ino);
            buckets.push(bucket_of(entry.ino));
        }
    }
    (tally, buckets.into_iter().sorted().dedup().collect())
}
