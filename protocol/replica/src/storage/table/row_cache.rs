//! Whole ranges of a table, kept in memory and up to date.
//!
//! A block holds every row of its range, so the cache can also say that a key is absent. Deleted rows leave it at
//! once, so a scan costs only what it returns, however much has been deleted since the last checkpoint.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use larkfs_base::Bytes;

use crate::Key;
use crate::batch::Write;

/// A block that grows beyond this is split, so that the rows that nobody reads can be evicted.
const BLOCK_ROWS_MAX: usize = 128;
const BLOCK_OVERHEAD_BYTES: usize = 512;
const ROW_OVERHEAD_BYTES: usize = 128;

/// Orders the uses of all the caches of one node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(pub u64);

/// Blocks that do not overlap, by the first key of their range.
#[derive(Default)]
pub struct RowCache(BTreeMap<Key, Block>);

/// All the rows of one range of keys.
pub struct Block {
    /// The least key above the range. `None` if the range runs to the end of the table.
    pub end: Option<Key>,
    pub rows: BTreeMap<Key, Bytes>,
    bytes: usize,
    last_used: Cell<Tick>,
}

fn row_bytes(key: &[u8], value: &[u8]) -> usize {
    ROW_OVERHEAD_BYTES + key.len() + value.len()
}

impl Block {
    pub fn new(end: Option<Key>, rows: BTreeMap<Key, Bytes>, now: Tick) -> Block {
        let bytes = rows.iter().map(|(key, value)| row_bytes(key, value)).sum();
        Block { end, rows, bytes, last_used: Cell::new(now) }
    }

    fn reaches(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}

impl RowCache {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The block whose range holds `key`, which now counts as used.
    pub fn block_of(&self, key: &[u8], now: Tick) -> Option<&Block> {
        let (_, block) = self.0.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        block.reaches(key).then_some(block).inspect(|block| block.last_used.set(now))
    }

    /// Where the first block after `key` starts.
    pub fn next_start(&self, key: &[u8]) -> Option<&Key> {
        Some(self.0.range::<[u8], _>((Excluded(key), Unbounded)).next()?.0)
    }

    /// The block must not overlap any that is here.
    pub fn insert(&mut self, start: Key, mut block: Block) {
        while block.rows.len() > BLOCK_ROWS_MAX
            && let Some(middle) = block.rows.keys().nth_back(BLOCK_ROWS_MAX / 2).cloned()
        {
            let end = block.end.replace(middle.clone());
            let upper = Block::new(end, block.rows.split_off(&middle), block.last_used.get());
            block.bytes -= upper.bytes;
            self.0.insert(middle, upper);
        }
        self.0.insert(start, block);
    }

    /// The blocks of `other` must not overlap any that is here.
    pub fn absorb(&mut self, other: RowCache) {
        self.0.extend(other.0);
    }

    /// Does nothing if the key lies in no block.
    pub fn write(&mut self, (key, value): Write) {
        let found = self.0.range_mut::<[u8], _>((Unbounded, Included(key))).next_back();
        let Some((start, block)) = found.filter(|(_, block)| block.reaches(key)) else { return };
        let old = match value {
            // A copy, because a slice would keep its whole batch in memory.
            Some(value) => block.rows.insert(key.into(), Bytes::copy_from_slice(value)),
            None => block.rows.remove(key),
        };
        block.bytes += value.map_or(0, |value| row_bytes(key, value));
        block.bytes -= old.map_or(0, |old| row_bytes(key, &old));
        if !(1..=BLOCK_ROWS_MAX).contains(&block.rows.len()) {
            let start = start.clone();
            self.split_or_merge(start);
        }
    }

    /// An empty block joins the one before it, so that a scan need not step through a long row of them.
    fn split_or_merge(&mut self, start: Key) {
        let Some(block) = self.0.remove(&start) else { return };
        match self.0.range_mut::<Key, _>(..&start).next_back() {
            Some((_, before)) if block.rows.is_empty() && before.end.as_ref() == Some(&start) => {
                before.end = block.end;
                before.last_used.update(|used| used.max(block.last_used.get()));
            }
            _ => self.insert(start, block),
        }
    }

    /// When each block was last used, and about how much memory it takes.
    pub fn usage(&self) -> impl Iterator<Item = (Tick, usize)> {
        self.0.values().map(|block| (block.last_used.get(), BLOCK_OVERHEAD_BYTES + block.bytes))
    }

    /// Takes out the blocks that were last used before `time`.
    pub fn evict(&mut self, time: Tick) -> RowCache {
        RowCache(self.0.extract_if(.., |_, block| block.last_used.get() < time).collect())
    }
}
