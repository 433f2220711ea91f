//! A bounded memory of things that the kernel may still have.

use std::collections::BTreeMap;

const ENTRIES_MAX: usize = 8192;

/// Keeps at least the last [`ENTRIES_MAX`] entries, and at most twice as many.
pub(crate) struct Recent<K, V>([BTreeMap<K, V>; 2]);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent(Default::default())
    }
}

impl<K: Ord, V: Copy> Recent<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.0.iter().find_map(|generation| generation.get(key).copied())
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.0[0].len() >= ENTRIES_MAX {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(key, value);
    }
}
