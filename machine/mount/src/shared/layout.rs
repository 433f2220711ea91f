//! The version of all that a node and its keeper hand on, by which another build knows whether it can take over.

use std::fs::{self, File};
use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, BorrowedFd};

use larkfs_base::Level;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Shared, Slot};
use crate::wire::REQUEST_BYTES_MAX;

/// It covers the fields of [`Shared`] and their meanings, the descriptors of a connection, and what vnodes and handles stand
/// for. No mount outlives an upgrade across a change of it, so after a release prefer a field in `Shared::spare`, for which
/// zero means what it did before. Notes are not covered: they are changed as stored records are.
const VERSION: u32 = 1;
pub(super) const MEMORY_NAME: &str = "larkfs-mount";
/// 40c8c4e3 asked Linux for this only to give files twins, on a second mount that no later build can serve (journal/twins.md).
const FUSE_PASSTHROUGH: u64 = 1 << 37;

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
        let mut spoken = (Level::OLDEST_SPOKEN.0..=Level::NEWEST.0).map(|it| Level(it).fingerprints().wire);
        let is_unreleased = Level::NEWEST.fingerprints().wire != 0;
        if version != VERSION {
            Err(io::Error::other(format!(
                "the mount has layout {version}, and this program knows only {VERSION}"
            )))
        } else if fingerprint != 0 && is_unreleased && !spoken.any(|it| it == fingerprint) {
            Err(io::Error::other("the mount is that of an unreleased build with other formats"))
        } else {
            Ok(())
        }
    }
}

/// Fails unless this build can take over the mount whose shared memory this is.
pub(super) fn check_memory(memory: BorrowedFd) -> io::Result<()> {
    let (mut layout, mut features) = (Layout::default(), 0u64);
    rustix::io::pread(memory, layout.as_mut_bytes(), 0)?;
    layout.check()?;
    rustix::io::pread(memory, features.as_mut_bytes(), offset_of!(Shared, features) as u64)?;
    match features & FUSE_PASSTHROUGH {
        0 => Ok(()),
        _ => Err(io::Error::other(
            "the mount has twins, which this program lacks: end this machine's jobs, and stop and start the node",
        )),
    }
}

/// The same, for a running node's mount. A node that is not root hides its descriptors, and never had twins.
pub fn check_mount_of(node: u32) -> io::Result<()> {
    let name = format!("/memfd:{MEMORY_NAME} (deleted)");
    let descriptors = fs::read_dir(format!("/proc/{node}/fd")).into_iter().flatten().flatten();
    let mut memories =
        descriptors.filter(|it| fs::read_link(it.path()).is_ok_and(|to| to.as_os_str() == &*name));
    memories.try_for_each(|memory| check_memory(File::open(memory.path())?.as_fd()))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    #[test]
    fn a_mount_with_twins_is_refused_before_a_restart_and_at_a_start() {
        let memory = Shared::create().unwrap();
        Shared::map(&memory).unwrap().features.store(FUSE_PASSTHROUGH, SeqCst);
        for refusal in [Shared::map(&memory).err(), check_mount_of(std::process::id()).err()] {
            assert!(refusal.unwrap().to_string().contains("the mount has twins"));
        }
    }
}
