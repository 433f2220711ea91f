//! When each file's contents last changed, which is what fences a late write.
//!
//! An inode's version would not do by itself: it also rises with `chmod` and `rename`, and those overtake no write.

use std::time::Duration;

use larkfs_base::Ino;
use larkfs_meta::{Attr, Basis, Refusal, Token, WriteMode};
use serde::{Deserialize, Serialize};

use crate::{Draft, State, keys};

/// A file has none until its contents first change.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Contents {
    /// The inode's version after the last change of its bytes or its size.
    version: u64,
    /// The same, for the last change that did more than append.
    generation: u64,
    /// The same, for the last change that left it empty.
    emptying: u64,
    /// See [`Query::NoteSlow`](larkfs_meta::Query::NoteSlow).
    sweep_time: Duration,
}

impl State<'_> {
    fn contents(self, ino: Ino) -> Contents {
        self.get(keys::contents(ino)).unwrap_or_default()
    }

    pub fn check_basis(self, ino: Ino, basis: Basis) -> Result<(), Refusal> {
        let changed_at = match basis.mode {
            WriteMode::Append => self.contents(ino).generation,
            WriteMode::Write => self.contents(ino).version,
        };
        (changed_at <= basis.version).then_some(()).ok_or(Refusal::Overtaken)
    }

    pub(crate) fn was_emptied_after(self, ino: Ino, version: u64) -> bool {
        self.contents(ino).emptying > version
    }

    pub fn sweep_time(self, ino: Ino) -> Duration {
        self.contents(ino).sweep_time
    }
}

impl Draft<'_> {
    /// `attr` is the inode as the change leaves it.
    pub(crate) fn note_new_contents(&mut self, attr: &Attr, mode: WriteMode) {
        let before = self.state().contents(attr.ino);
        let generation = if mode == WriteMode::Write { attr.version } else { before.generation };
        let emptying = if attr.size == 0 { attr.version } else { before.emptying };
        self.put(
            keys::contents(attr.ino),
            &Contents { version: attr.version, generation, emptying, ..before },
        );
        self.effects.falsified.insert(Token::Map(attr.ino));
    }

    /// For a [parting commit](larkfs_meta::Handover::Part), which must not wait for any pages to go.
    pub fn spare_pages(&mut self, ino: Ino) {
        self.effects.falsified.remove(&Token::Map(ino));
    }

    pub fn raise_sweep_time(&mut self, ino: Ino, time: Duration) {
        let before = self.state().contents(ino);
        if self.state().attr(ino).is_ok() && time > before.sweep_time {
            self.put(keys::contents(ino), &Contents { sweep_time: time, ..before });
        }
    }
}
