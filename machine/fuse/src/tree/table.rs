//! The node's record of the kernel's tree: every directory that the kernel has, and the name that it has it under.
//!
//! An entry lasts until the kernel forgets the directory, so the table is a small fraction of the kernel's own cache
//! and shrinks with that cache.

use std::any::Any;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use larkfs_base::{Bytes, Ino, Instant, LeaseId};

use crate::delivery::Delivery;

/// `getcwd` gives no path of more names than this. Deeper programs find theirs by way of `..`, a step at a time.
pub(super) const LINEAGE_MAX: usize = libc::PATH_MAX as usize / 2;

/// A name in a directory.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub parent: Ino,
    pub name: Bytes,
}

/// When a question about a name was put to the client, and under which lease.
#[derive(Clone, Copy)]
pub(crate) struct Asked {
    pub at: Instant,
    pub lease: Option<LeaseId>,
}

/// How the kernel's location of a directory relates to the true one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// The two are the same, as far as the node knows.
    Placed,
    /// The directory may have moved, and a repair is under way.
    Misplaced,
    /// The directory has moved to where the guard cannot walk.
    Unreachable,
    /// The directory has been removed, and the kernel knows.
    Removed,
}

/// One directory in the kernel's tree.
pub(super) struct Directory {
    /// How many answers have named the directory. The kernel counts them off when it forgets the directory.
    references: u64,
    /// Where the kernel was last known to have the directory.
    pub location: Location,
    pub state: State,
    /// The last question whose answer agreed with `location`.
    pub confirmed: Option<Asked>,
    /// Answers that the kernel may not have taken in yet, and that could move or unname the directory when it does.
    pub answers: Vec<Weak<Delivery>>,
    /// Counts a removed directory as open, so that the node stays among those who are asked before it is deleted.
    pub kept_open: Option<Box<dyn Any>>,
}

impl Directory {
    pub fn note_answer(&mut self, delivery: &Rc<Delivery>) {
        self.answers.retain(|earlier| earlier.upgrade().is_some_and(|it| it.taken_by().is_none()));
        if !self.answers.iter().any(|earlier| earlier.as_ptr() == Rc::as_ptr(delivery)) {
            self.answers.push(Rc::downgrade(delivery));
        }
    }
}

/// The directories in the kernel's tree, but for the top one, by number and by name.
#[derive(Default)]
pub(super) struct Table {
    directories: BTreeMap<Ino, Directory>,
    occupants: BTreeMap<Location, Ino>,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.directories.is_empty()
    }

    pub fn get(&self, ino: Ino) -> Option<&Directory> {
        self.directories.get(&ino)
    }

    pub fn get_mut(&mut self, ino: Ino) -> Option<&mut Directory> {
        self.directories.get_mut(&ino)
    }

    /// The directory that the kernel has under a name.
    pub fn occupant(&self, location: &Location) -> Option<Ino> {
        self.occupants.get(location).copied()
    }

    /// The directory itself, and then each one above it in the kernel's tree.
    pub fn lineage(&self, ino: Ino) -> impl Iterator<Item = (Ino, &Directory)> {
        let entry = |ino| Some((ino, self.get(ino)?));
        // Entries that are being repaired can form a loop for a moment.
        std::iter::successors(entry(ino), move |(_, below)| entry(below.location.parent))
            .take(LINEAGE_MAX.min(self.directories.len()))
    }

    /// Counts an answer that names the directory. The kernel puts a directory that is new to it at `location`.
    pub fn add_reference(&mut self, ino: Ino, location: &Location) -> &mut Directory {
        let directory = self.directories.entry(ino).or_insert_with(|| {
            self.occupants.insert(location.clone(), ino);
            let (location, state) = (location.clone(), State::Placed);
            Directory {
                references: 0,
                location,
                state,
                confirmed: None,
                answers: Vec::new(),
                kept_open: None,
            }
        });
        directory.references += 1;
        directory
    }

    pub fn drop_references(&mut self, ino: Ino, count: u64) {
        let Some(directory) = self.directories.get_mut(&ino) else { return };
        directory.references = directory.references.saturating_sub(count);
        if directory.references == 0 {
            self.unname(ino);
            self.directories.remove(&ino);
        }
    }

    /// The kernel has moved the directory.
    pub fn relocate(&mut self, ino: Ino, to: &Location) {
        self.unname(ino);
        if let Some(directory) = self.directories.get_mut(&ino) {
            (directory.location, directory.confirmed) = (to.clone(), None);
            self.occupants.insert(to.clone(), ino);
        }
    }

    /// The kernel no longer finds the directory by its name. The directory keeps its parent, for `..`.
    pub fn unname(&mut self, ino: Ino) {
        if let Some(Directory { location, .. }) = self.directories.get(&ino)
            && self.occupants.get(location) == Some(&ino)
        {
            self.occupants.remove(location);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(parent: u64, name: &'static str) -> Location {
        Location { parent: Ino(parent), name: name.into() }
    }

    #[test]
    fn a_directory_stays_until_every_answer_that_named_it_is_counted_off() {
        let mut table = Table::default();
        table.add_reference(Ino(5), &at(1, "old"));
        table.add_reference(Ino(5), &at(2, "new"));
        table.drop_references(Ino(5), 1);
        assert_eq!((table.occupant(&at(1, "old")), table.occupant(&at(2, "new"))), (Some(Ino(5)), None));
        table.drop_references(Ino(5), 1);
        assert!(table.is_empty() && table.occupants.is_empty());
    }

    #[test]
    fn moving_a_directory_away_leaves_the_name_to_its_successor() {
        let mut table = Table::default();
        table.add_reference(Ino(5), &at(1, "shot"));
        table.add_reference(Ino(6), &at(1, "shot"));
        table.relocate(Ino(5), &at(6, "old"));
        assert_eq!(table.occupant(&at(1, "shot")), Some(Ino(6)));
        assert_eq!(table.lineage(Ino(5)).map(|(ino, _)| ino).collect::<Vec<_>>(), [Ino(5), Ino(6)]);
    }
}
