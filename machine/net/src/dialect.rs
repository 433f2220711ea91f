//! Which builds can talk to each other.
//!
//! Each message names its own level, and the cluster's map says which may be sent. An older program judges a peer by rules
//! that cannot be changed any more, so it is shown the dialect of its own level.

use larkfs_base::Level;
use serde::{Deserialize, Serialize};

/// The newest level that a build speaks, and how many before it. Versions up to 5 sent their number and a zero.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Levels(pub [u8; 2]);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Dialect {
    pub levels: Levels,
    /// See [`Level::fingerprints`].
    pub fingerprint: u32,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Mismatch {
    /// They have no level in common. This is the peer's newest.
    Level(Level),
    Build,
}

impl Levels {
    /// In a cluster that has reached `floor`, and so has no member that needs less.
    pub(crate) fn ours(floor: Level) -> Levels {
        Levels([Level::NEWEST.0, Level::NEWEST.0 - floor.0])
    }

    pub(crate) fn check(self, theirs: Levels) -> Result<(), Mismatch> {
        let is_shared = self.oldest().max(theirs.oldest()) <= self.newest().min(theirs.newest());
        if is_shared { Ok(()) } else { Err(Mismatch::Level(theirs.newest())) }
    }

    pub(crate) fn newest(self) -> Level {
        Level(self.0[0])
    }

    fn oldest(self) -> Level {
        Level(self.0[0].saturating_sub(self.0[1]))
    }
}

impl Dialect {
    /// That of a build which speaks nothing else.
    pub(crate) fn only(level: Level) -> Dialect {
        Dialect { levels: Levels([level.0, 0]), fingerprint: level.fingerprints().wire }
    }

    /// What a peer is shown. One that we cannot talk to learns our own.
    pub(crate) fn towards(theirs: Option<Levels>, floor: Level) -> Dialect {
        match theirs.map(Levels::newest).filter(|level| (floor..Level::NEWEST).contains(level)) {
            Some(older) => Dialect::only(older),
            None => Dialect { levels: Levels::ours(floor), ..Dialect::only(Level::NEWEST) },
        }
    }

    /// Whether we can talk to a peer that shows this.
    pub(crate) fn check(self, floor: Level) -> Result<(), Mismatch> {
        Levels::ours(floor).check(self.levels)?;
        // A build speaks the levels before its newest as they were released.
        let shared = self.levels.newest().min(Level::NEWEST);
        let meaning = if self.levels.newest() == shared { self.fingerprint } else { 0 };
        if meaning == shared.fingerprints().wire { Ok(()) } else { Err(Mismatch::Build) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OF_0B44131A: Dialect = Dialect { levels: Levels([7, 1]), fingerprint: 1_647_348 };
    const OF_40C8C4E3: Dialect = Dialect { levels: Levels([8, 1]), fingerprint: 13_715_317 };

    #[test]
    fn builds_talk_only_if_they_mean_the_same_by_a_level_that_both_speak() {
        let build = |newest, before, fingerprint| Dialect { levels: Levels([newest, before]), fingerprint };
        for (theirs, verdict) in [
            (OF_0B44131A, Ok(())),
            (OF_40C8C4E3, Ok(())),
            (build(9, 2, 0), Ok(())),
            (build(10, 1, 0), Ok(())),
            (build(10, 1, 99), Ok(())),
            (build(6, 0, 0), Err(Mismatch::Level(Level(6)))),
            (build(11, 1, 0), Err(Mismatch::Level(Level(11)))),
            (build(7, 1, 0), Err(Mismatch::Build)),
            (build(7, 1, 99), Err(Mismatch::Build)),
            (build(8, 1, 0), Err(Mismatch::Build)),
            (build(8, 1, 99), Err(Mismatch::Build)),
            (build(9, 2, 99), Err(Mismatch::Build)),
        ] {
            assert_eq!(theirs.check(Level(7)), verdict, "{theirs:?}");
        }
    }

    #[test]
    fn an_earlier_release_is_shown_its_own_level_and_fingerprint() {
        for theirs in [OF_0B44131A, OF_40C8C4E3] {
            let shown = Dialect::towards(Some(theirs.levels), Level(7));
            assert_eq!(
                (shown.levels.newest(), shown.fingerprint),
                (theirs.levels.newest(), theirs.fingerprint)
            );
        }
    }
}
