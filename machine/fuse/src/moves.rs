//! Making every `rename` reach the manager.
//!
//! `rename(a, b)` looks up both names, and succeeds without asking us if they lead to one inode. If
//! another node makes the same move between the two lookups, both callers would think that they had
//! won. So when a renaming thread finds an inode that the kernel may have under another name, it is
//! given a *double*: the same attributes under a new number.
//!
//! This file remembers the names of files. For directories, `tree` knows exactly where the kernel has each one.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use larkfs_base::{Ino, Instant, ShardId};
use larkfs_client::{Attr, Entry, Kind};

use crate::recent::Recent;
use crate::tree::Location;

/// Longer than a `rename` takes from the answer to its first lookup until it makes the second.
const RECENT: Duration = Duration::from_secs(60);
/// No cluster has this many shards.
const DOUBLES: ShardId = ShardId(u16::MAX);

#[derive(Default)]
pub(crate) struct Moves {
    given: Recent<Ino, Given>,
    inodes: Recent<Place, Entry>,
    last_lookups: Recent<u32, LastLookup>,
    originals: Recent<Ino, Ino>,
    doubles_made: u64,
}

/// The name under which the kernel was last given an inode.
#[derive(Clone, Copy)]
struct Given {
    place: Place,
    at: Instant,
    /// When it was last given under any other.
    elsewhere_at: Option<Instant>,
}

impl Given {
    fn away_from(self, place: Place) -> Option<Instant> {
        if self.place == place { self.elsewhere_at } else { Some(self.at) }
    }
}

/// The last lookup by one thread that found an inode which may have another name.
#[derive(Clone)]
pub(crate) struct LastLookup {
    pub location: Location,
    pub ino: Ino,
    /// What the kernel was given: the inode's own number, or a double's.
    pub number: Ino,
    /// Whether the number was chosen for a `rename`.
    pub is_for_rename: bool,
    pub at: Instant,
}

/// When a lookup came in.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    at: Instant,
    turnovers: u64,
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
    pub fn given(&mut self, place: Place, attr: &Attr, now: Instant) {
        self.inodes.insert(place, Entry { ino: attr.ino, kind: attr.kind });
        if attr.kind == Kind::Directory {
            return;
        }
        let earlier = self.given.get(&attr.ino);
        let elsewhere_at = earlier.and_then(|given| given.away_from(place));
        self.given.insert(attr.ino, Given { place, at: now, elsewhere_at });
    }

    /// The kernel has been told that a name leads nowhere.
    pub fn vacated(&mut self, place: Place) {
        self.inodes.remove(&place);
    }

    /// The kernel knows of its own moves.
    pub fn renamed(&mut self, thread: u32, from: Place, to: Place) {
        self.last_lookups.remove(&thread);
        let Some(moved) = self.inodes.get(&from) else { return };
        self.inodes.remove(&from);
        self.inodes.insert(to, moved);
        if let Some(given) = self.given.get(&moved.ino).filter(|given| given.place == from) {
            self.given.insert(moved.ino, Given { place: to, ..given });
        }
    }

    /// What the kernel was last told that a name leads to, unless that is a directory.
    pub fn file_at(&self, place: Place) -> Option<Ino> {
        self.inodes.get(&place).filter(|entry| entry.kind != Kind::Directory).map(|entry| entry.ino)
    }

    pub fn note_lookup(&mut self, thread: u32, lookup: LastLookup) {
        self.last_lookups.insert(thread, lookup);
    }

    /// The lookup of a rename's first name, if that found `ino`.
    pub fn last_lookup(&self, thread: u32, ino: Ino, now: Instant) -> Option<LastLookup> {
        self.last_lookups.get(&thread).filter(|last| last.ino == ino && now < last.at + RECENT)
    }

    pub fn arrival(&self, now: Instant) -> Arrival {
        Arrival { at: now, turnovers: self.given.turnovers() }
    }

    /// Whether the caller of a lookup may be holding the inode under another name. It may have waited for
    /// any length of time, and others may have crowded the inode out of memory meanwhile.
    pub fn has_other_name(&self, place: Place, attr: &Attr, arrival: Arrival) -> bool {
        match self.given.get(&attr.ino) {
            Some(given) => given.away_from(place).is_some_and(|at| arrival.at < at + RECENT),
            None => arrival.turnovers != self.given.turnovers(),
        }
    }

    pub fn make_double(&mut self, original: Ino) -> Ino {
        self.doubles_made += 1;
        let double = Ino::new(DOUBLES, self.doubles_made);
        self.originals.insert(double, original);
        double
    }

    /// The inode that the kernel means by a number.
    pub fn original(&self, number: Ino) -> Ino {
        if number.shard() == DOUBLES { self.originals.get(&number).unwrap_or(Ino(0)) } else { number }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn file(number: u64) -> Attr {
        let time = Default::default();
        Attr {
            ino: Ino(number),
            kind: Kind::File,
            mode: 0,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            size: 0,
            stored_bytes: 0,
            atime: time,
            mtime: time,
            ctime: time,
            parent: Ino(0),
            version: 0,
            rights_version: 0,
            names_version: 0,
            emptyings: 0,
            written_in: Default::default(),
            scratch: Default::default(),
            stamps: Default::default(),
        }
    }

    #[test]
    fn a_second_lookup_that_waits_long_among_many_others_still_knows_of_the_first() {
        let (mut moves, start) = (Moves::default(), Instant::default());
        let (from, to) = (Place::new(Ino::ROOT, b"from"), Place::new(Ino::ROOT, b"to"));
        moves.given(from, &file(2), start);
        let arrival = moves.arrival(start);
        assert!(!moves.has_other_name(to, &file(3), arrival));
        for number in 10..30_000 {
            moves.given(Place(number), &file(number), start + RECENT * 2);
            assert!(moves.has_other_name(to, &file(2), arrival));
        }
    }
}
