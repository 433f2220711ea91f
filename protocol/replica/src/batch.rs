//! The unit of change, and the way state is read.

use std::collections::BTreeMap;

use larkfs_base::Bytes;
use serde::{Deserialize, Serialize};

/// Writes that take effect together. Of several to one key, the last counts.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch(pub(crate) BTreeMap<Bytes, Option<Bytes>>);

impl Batch {
    pub fn put(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.0.insert(key.into(), Some(value.into()));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.0.insert(key.into(), None);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In the order of the keys. `None` deletes.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.0.iter().map(|(key, value)| (&key[..], value.as_deref()))
    }
}

/// One group's keys and values. A read that the disk fails halts the node.
pub trait Read {
    fn get(&self, key: &[u8]) -> Option<Bytes>;

    /// The pairs with `from <= key < below`, ascending. Fewer than `limit` only at the end.
    fn scan(&self, from: &[u8], below: &[u8], limit: usize) -> Vec<(Bytes, Bytes)>;
}
