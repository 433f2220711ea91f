//! Lists of recent readers, by what they read, within a fixed size. They are hints, so the oldest just go.

use std::collections::{BTreeMap, VecDeque};

const LISTS_MAX: usize = 4096;
const READERS_MAX: usize = 32_768;
const READERS_PER_LIST_MAX: usize = 256;

pub struct Recent<Key, Reader, Notes = ()> {
    lists: BTreeMap<Key, (Vec<Reader>, Notes)>,
    oldest_first: VecDeque<Key>,
    readers: usize,
}

impl<Key, Reader, Notes> Default for Recent<Key, Reader, Notes> {
    fn default() -> Self {
        Recent { lists: BTreeMap::new(), oldest_first: VecDeque::new(), readers: 0 }
    }
}

impl<Key: Ord + Copy, Reader, Notes: Default> Recent<Key, Reader, Notes> {
    /// `change` gets the readers of `key`, newest last, and whatever is noted with them.
    pub fn edit<T>(&mut self, key: Key, change: impl FnOnce(&mut Vec<Reader>, &mut Notes) -> T) -> T {
        while (self.readers >= READERS_MAX || self.lists.len() > LISTS_MAX)
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.readers -= self.lists.remove(&oldest).map_or(0, |(readers, _)| readers.len());
        }
        let (readers, notes) = self.lists.entry(key).or_insert_with(|| {
            self.oldest_first.push_back(key);
            Default::default()
        });
        self.readers -= readers.len();
        let result = change(readers, notes);
        readers.drain(..readers.len().saturating_sub(READERS_PER_LIST_MAX));
        self.readers += readers.len();
        result
    }
}
