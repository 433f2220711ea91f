//! On whose behalf a call is made.

use std::collections::BTreeSet;

use larkfs_base::Ino;

/// A user of this machine, and what is known of the program that acts as that user.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct User {
    pub uid: u32,
    /// Zero if it is not known.
    pub thread: u32,
    /// The kernel does not say who has stored to a mapping of this file. `thread` has only opened it.
    pub mapped: Option<Ino>,
}

impl User {
    pub const ROOT: User = User::new(0);

    pub const fn new(uid: u32) -> User {
        User { uid, thread: 0, mapped: None }
    }

    /// Root counts as every user: it takes locks for programs that run as others, and `sudo` does the reverse.
    pub fn counts_as(self, other: User) -> bool {
        self.uid == other.uid || self.uid == 0 || other.uid == 0
    }

    pub fn is_among(self, users: &BTreeSet<User>) -> bool {
        users.iter().any(|&other| self.counts_as(other))
    }

    pub fn has_uid_of_any(self, users: &BTreeSet<User>) -> bool {
        users.iter().any(|other| other.uid == self.uid)
    }
}
