//! The unit of change, and the way state is read.

use std::collections::BTreeMap;
use std::ops::Bound;

use larkfs_base::Bytes;
use larkfs_base::codec::{self, Malformed};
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

    /// Its keys and values are slices of `encoded`, so that applying an entry allocates next to nothing.
    pub(crate) fn decode(encoded: &Bytes) -> Result<Batch, Malformed> {
        let writes: Vec<(&[u8], Option<&[u8]>)> = codec::decode(encoded)?;
        let share = |part| encoded.slice_ref(part);
        Ok(Batch(writes.into_iter().map(|(key, value)| (share(key), value.map(share))).collect()))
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

/// Lays ascending writes over ascending pairs.
pub(crate) fn overlay<'a>(
    writes: impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)>,
    pairs: impl Iterator<Item = (Bytes, Bytes)>,
) -> impl Iterator<Item = (Bytes, Bytes)> {
    let (mut writes, mut pairs) = (writes.peekable(), pairs.peekable());
    std::iter::from_fn(move || {
        loop {
            let Some(&(key, value)) = writes.peek() else { return pairs.next() };
            if let Some(earlier) = pairs.next_if(|(other, _)| other < key) {
                return Some(earlier);
            }
            pairs.next_if(|(other, _)| other == key);
            writes.next();
            if let Some(value) = value {
                return Some((key.clone(), value.clone()));
            }
        }
    })
}

pub(crate) type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// Empty, rather than a panic in `BTreeMap::range`, if the ends are the wrong way round.
pub(crate) fn key_range<'a>(from: &'a [u8], below: &'a [u8]) -> KeyRange<'a> {
    (Bound::Included(from), Bound::Excluded(below.max(from)))
}
