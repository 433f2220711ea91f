//! A bounded memory of things that the kernel may still have.

use std::collections::BTreeMap;

const ENTRIES_MAX: usize = 8192;

/// Keeps at least the last [`ENTRIES_MAX`] entries, and at most twice as many.
pub(crate) struct Recent<K, V> {
    generations: [BTreeMap<K, V>; 2],
    turnovers: u64,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent { generations: Default::default(), turnovers: 0 }
    }
}

impl<K: Ord, V: Clone> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.generations.iter().find_map(|generation| generation.get(key).cloned())
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.generations[0].len() >= ENTRIES_MAX {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.turnovers += 1;
        }
        self.generations[0].insert(key, value);
    }

    pub fn remove(&mut self, key: &K) {
        self.generations.iter_mut().for_each(|generation| _ = generation.remove(key));
    }

    /// How often it has forgotten something.
    pub fn turnovers(&self) -> u64 {
        self.turnovers
    }
}
