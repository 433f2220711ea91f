//! Telling the kernel that a name it has just looked up has moved.
//!
//! `rename(a, b)` looks up both names, and succeeds without asking us if they lead to one inode. If
//! another node makes the same move between the two lookups, both callers would think that they had
//! won. So a lookup that finds a lone name where the kernel has just been given another fails with
//! `ESTALE`, which makes the kernel start the whole call again. It does that only once.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use larkfs_base::{Ino, Instant};
use larkfs_client::{Attr, Kind};

/// Longer than the kernel keeps a name, and than it takes to go from one lookup to the next.
const RECENT: Duration = Duration::from_secs(1);
const ENTRIES_MAX: usize = 8192;

#[derive(Default)]
pub(crate) struct Moves {
    given: Recent<Ino, (Place, Instant)>,
    inodes: Recent<Place, Ino>,
    /// Threads that may be on their second try, and since when.
    retrying: Recent<u32, Instant>,
}

/// A name in a directory, hashed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64);

impl Place {
    pub fn new(dir: Ino, name: &[u8]) -> Place {
        let mut hasher = DefaultHasher::new();
        (dir, name).hash(&mut hasher);
        Place(hasher.finish())
    }
}

impl Moves {
    pub fn given(&mut self, place: Place, ino: Ino, now: Instant) {
        self.given.insert(ino, (place, now));
        self.inodes.insert(place, ino);
    }

    /// The kernel knows of its own moves.
    pub fn renamed(&mut self, from: Place, to: Place, now: Instant) {
        if let Some(ino) = self.inodes.get(&from) {
            self.given(to, ino, now);
        }
    }

    /// Whether the lookup that `thread` began at `began` must fail, rather than give `attr`.
    pub fn must_refuse(&mut self, thread: u32, place: Place, attr: &Attr, began: Instant) -> bool {
        let has_one_name = attr.nlink == 1 || attr.kind == Kind::Directory;
        let has_moved =
            self.given.get(&attr.ino).is_some_and(|(old, at)| old != place && began - at < RECENT);
        let is_retrying = self.retrying.get(&thread).is_some_and(|since| began - since < RECENT);
        let refuses = has_one_name && has_moved && !is_retrying;
        if refuses {
            self.retrying.insert(thread, began);
        }
        refuses
    }

    /// The thread has met an absent name, or asked for something that no walk asks for.
    pub fn walk_ended(&mut self, thread: u32) {
        self.retrying.remove(&thread);
    }
}

/// Keeps at least the last [`ENTRIES_MAX`] entries, and at most twice as many.
struct Recent<K, V>([BTreeMap<K, V>; 2]);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent(Default::default())
    }
}

impl<K: Ord, V: Copy> Recent<K, V> {
    fn get(&self, key: &K) -> Option<V> {
        self.0.iter().find_map(|generation| generation.get(key).copied())
    }

    fn insert(&mut self, key: K, value: V) {
        if self.0[0].len() >= ENTRIES_MAX {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(key, value);
    }

    fn remove(&mut self, key: &K) {
        for generation in &mut self.0 {
            generation.remove(key);
        }
    }
}
