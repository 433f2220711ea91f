//! Keeping a killed program's change off a save that has followed the kill.
//!
//! Its request can come at any later time, since Linux lets no signal end a wait for an inode's lock. So the caller is looked at
//! in the step in which its change is sent. That would slow small writes, so for those one look lasts as long as the file's token.

use std::cell::RefCell;
use std::collections::BTreeMap;

use larkfs_base::Instant;

use super::Session;
use crate::files::{File, User};

/// Beyond this, all are looked at again.
const THREADS_MAX: usize = 4096;

/// When each writing thread was last seen alive. One that has been given its number since cannot have been killed before that.
#[derive(Default)]
pub(super) struct LiveWriters(RefCell<BTreeMap<u32, Instant>>);

impl Session {
    pub fn is_killed(&self, user: Option<User>) -> bool {
        user.is_some_and(|it| it.thread != 0 && self.0.kernel.is_killed(it.thread))
    }

    /// For a write that is about to be buffered. It may miss a kill since which no other node can have replaced any byte.
    pub fn is_writer_killed(&self, file: &File, user: Option<User>) -> bool {
        let (mut seen, thread) = (self.0.live_writers.0.borrow_mut(), user.map_or(0, |it| it.thread));
        let is_fresh =
            |at| at > file.tenure.granted_at() || larkfs_base::planted("writers-are-looked-at-once");
        if seen.get(&thread).copied().is_some_and(is_fresh) {
            return false;
        } else if self.is_killed(user) {
            return true;
        } else if seen.len() >= THREADS_MAX {
            seen.clear();
        }
        seen.insert(thread, self.host().now());
        false
    }
}
