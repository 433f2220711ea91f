//! The version of all that nodes store and send. See journal/pinned-formats.md.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

/// A set of layouts. A release that changes any layout has a new level.
///
/// 1 and 3: disks that only the crate `larkfs-upgrade` reads. 4: commit ea180212, which called its messages version 5. 6: release 0.2.0.
/// 7: commit 0b44131a. 8: commit 40c8c4e3. 9: not yet released.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// Of a value that names no level. Values of every level since are read where they lie.
    pub const UNMARKED: Level = Level(4);
    /// The lowest that a cluster with this program in it can have.
    pub const OLDEST_SPOKEN: Level = Level(7);
    pub const NEWEST: Level = Level(9);

    /// What stands beside this level's number on disks and in handshakes.
    pub fn fingerprints(self) -> Fingerprints {
        match self {
            Level::NEWEST => Build::this().fingerprints,
            // 0b44131a and 40c8c4e3 went out with these in them, and refuse every peer and disk of their level that has others.
            Level(7) => Fingerprints { disk: 0x92_66a3, wire: 0x19_22f4 },
            Level(8) => Fingerprints { disk: 0x37_fa5f, wire: 0xd1_4775 },
            _ => Fingerprints::NONE,
        }
    }
}

impl Default for Level {
    fn default() -> Level {
        Level::UNMARKED
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Until [`Level::NEWEST`] is released, two builds may mean different things by it. Their fingerprints then differ.
#[derive(Debug, Clone, Copy)]
pub struct Fingerprints {
    /// Of the definitions of all that is stored: 24 bits.
    pub disk: u32,
    /// Likewise, of all that is sent.
    pub wire: u32,
}

impl Fingerprints {
    /// A level's number says all, once it is released.
    const NONE: Fingerprints = Fingerprints { disk: 0, wire: 0 };
}

/// What this program was built from. The last crate says so, because a constant here would rebuild all others at each commit.
#[derive(Debug, Clone, Copy)]
pub struct Build {
    /// The release and the commit.
    pub version: &'static str,
    /// Of [`Level::NEWEST`].
    pub fingerprints: Fingerprints,
}

static BUILD: OnceLock<Build> = OnceLock::new();

impl Build {
    /// The first thing that the program does.
    pub fn declare(self) {
        BUILD.set(self).expect("a program is one build");
    }

    pub fn this() -> Build {
        let in_a_test = Build { version: env!("CARGO_PKG_VERSION"), fingerprints: Fingerprints::NONE };
        BUILD.get().copied().unwrap_or(in_a_test)
    }
}

/// The newest layouts that a data directory may hold: a level in the low byte, and above it a build's fingerprint.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskFormat(pub u32);

impl DiskFormat {
    pub fn of(level: Level) -> DiskFormat {
        DiskFormat(level.fingerprints().disk << u8::BITS | u32::from(level.0))
    }

    /// Whether this build reads such a directory's records as they are.
    pub fn is_readable(self) -> bool {
        (Level::UNMARKED..=Level::NEWEST).contains(&self.level()) && self == DiskFormat::of(self.level())
    }

    pub fn level(self) -> Level {
        Level(self.0 as u8)
    }

    fn fingerprint(self) -> u32 {
        self.0 >> u8::BITS
    }
}

impl fmt::Display for DiskFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.fingerprint() {
            0 => write!(f, "{}", self.level()),
            fingerprint => write!(f, "{} (layout {fingerprint:06x})", self.level()),
        }
    }
}
