//! The version of all that a node and its keeper hand on, by which another build knows whether it can take over.

use std::io;
use std::mem::offset_of;

use larkfs_base::Level;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Shared, Slot};
use crate::wire::REQUEST_BYTES_MAX;

/// It covers the fields of [`Shared`] and their meanings, the descriptors of a connection, and what vnodes and handles stand
/// for. No mount outlives an upgrade across a change of it, so after a release prefer a field in `Shared::spare`, for which
/// zero means what it did before. Notes are not covered: they are changed as stored records are.
const VERSION: u32 = 1;

const _: () = assert!(
    matches!(
        (VERSION, offset_of!(Shared, held_calls), size_of::<Slot>(), size_of::<Shared>(), REQUEST_BYTES_MAX),
        (1, 112, 384, 304_103_936, 1_052_672)
    ),
    "the shared memory has another layout: if a release has had the former one, raise `VERSION`"
);

/// It is the first eight bytes of the shared memory, in every release.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Layout {
    version: u32,
    /// Unreleased builds may mean different things by a note. See [`Level::fingerprints`].
    fingerprint: u32,
}

impl Layout {
    /// In a cluster of this level, whose notes hold nothing of a later one.
    pub fn at(level: Level) -> Layout {
        Layout { version: VERSION, fingerprint: level.fingerprints().wire }
    }

    /// What the memory says. It names no level, so that both the release before and the one after can take the mount.
    pub(super) fn stamped() -> Layout {
        Layout { version: VERSION, fingerprint: 0 }
    }

    /// Fails unless this build can take over a mount that has this layout.
    pub fn check(self) -> io::Result<()> {
        let Layout { version, fingerprint } = self;
        let [older, own] = [Level::OLDEST_SPOKEN, Level::NEWEST].map(|level| level.fingerprints().wire);
        if version != VERSION {
            Err(io::Error::other(format!(
                "the mount has layout {version}, and this program knows only {VERSION}"
            )))
        } else if ![0, older, own].contains(&fingerprint) && own != 0 {
            Err(io::Error::other("the mount is that of an unreleased build with other formats"))
        } else {
            Ok(())
        }
    }
}
