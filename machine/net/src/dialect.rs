//! Which builds can talk to each other.
//!
//! Nothing is negotiated. Each message names its own level, and the cluster's map says which may be sent.

use larkfs_base::{Build, Level};
use serde::{Deserialize, Serialize};

/// The newest level that a build speaks, and how many before it. Versions up to 5 sent their number and a zero.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Levels(pub [u8; 2]);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Dialect {
    pub levels: Levels,
    /// See [`Build::wire_fingerprint`].
    pub fingerprint: u32,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Mismatch {
    /// They have no level in common. This is the peer's newest.
    Level(Level),
    Build,
}

impl Levels {
    pub(crate) const OURS: Levels = Levels([Level::NEWEST.0, Level::NEWEST.0 - Level::OLDEST_SPOKEN.0]);

    pub(crate) fn check(self, theirs: Levels) -> Result<(), Mismatch> {
        let is_shared = self.oldest().max(theirs.oldest()) <= self.newest().min(theirs.newest());
        if is_shared { Ok(()) } else { Err(Mismatch::Level(theirs.newest())) }
    }

    fn newest(self) -> Level {
        Level(self.0[0])
    }

    fn oldest(self) -> Level {
        Level(self.0[0].saturating_sub(self.0[1]))
    }
}

impl Dialect {
    pub(crate) fn ours() -> Dialect {
        Dialect { levels: Levels::OURS, fingerprint: Build::this().wire_fingerprint }
    }

    pub(crate) fn check(self, theirs: Dialect) -> Result<(), Mismatch> {
        self.levels.check(theirs.levels)?;
        // A build speaks the levels before its newest as they were released.
        let shared = self.levels.newest().min(theirs.levels.newest());
        let meaning = |it: Dialect| if it.levels.newest() == shared { it.fingerprint } else { 0 };
        if meaning(self) == meaning(theirs) { Ok(()) } else { Err(Mismatch::Build) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn builds_talk_only_if_they_mean_the_same_by_a_level_that_both_speak() {
        let build = |newest, before, fingerprint| Dialect { levels: Levels([newest, before]), fingerprint };
        for (one, other, may_talk) in [
            (build(6, 0, 0), build(7, 1, 0), true),
            (build(6, 0, 0), build(7, 1, 99), true),
            (build(7, 1, 99), build(7, 1, 99), true),
            (build(6, 0, 0), build(8, 1, 0), false),
            (build(6, 0, 0), build(5, 0, 0), false),
            (build(6, 0, 0), build(6, 0, 99), false),
            (build(6, 0, 99), build(7, 1, 99), false),
        ] {
            assert_eq!(
                [one.check(other).is_ok(), other.check(one).is_ok()],
                [may_talk; 2],
                "{one:?}, {other:?}"
            );
        }
    }
}
