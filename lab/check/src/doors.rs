//! The ways to admit a stranger to a file on a real mount, and the stranger. Acting as one needs root.

use nix::unistd::{Uid, geteuid, setfsuid};
use rustix::fs::{self, AtFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
use serde::{Deserialize, Serialize};

use crate::{Fault, PosixMount};

const STRANGER: u32 = 65_534;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Latch {
    Mode,
    Owner,
    Acl,
    /// The right to search the file's directory.
    Directory,
}

/// Each guards a file of its own, and is shut at first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Door {
    pub latch: Latch,
    /// Whether other calls are made on it too. A quiet one is cached for longer.
    pub is_noisy: bool,
}

impl Latch {
    pub const ALL: [Latch; 4] = [Latch::Mode, Latch::Owner, Latch::Acl, Latch::Directory];
}

impl Door {
    pub fn all() -> impl Iterator<Item = Door> {
        Latch::ALL.into_iter().flat_map(|latch| [false, true].map(|is_noisy| Door { latch, is_noisy }))
    }

    pub fn number(self) -> u8 {
        2 * self.latch as u8 + u8::from(self.is_noisy)
    }

    pub fn can_knock() -> bool {
        geteuid().is_root()
    }

    /// Of the file or directory whose rights are changed.
    pub fn guard(self) -> String {
        let name = ["a/by-mode", "b/by-owner", "c/by-acl", "room"][self.latch as usize];
        format!("{name}{}", if self.is_noisy { "-noisy" } else { "" })
    }

    pub fn path(self) -> String {
        self.guard() + if self.latch == Latch::Directory { "/file" } else { "" }
    }
}

/// In the kernel's format: the owner may read and write, and the stranger has `rights`.
fn acl(rights: u16) -> Vec<u8> {
    let [owner, user, group, mask, others]: [u16; 5] = [0x01, 0x02, 0x04, 0x10, 0x20];
    let mut bytes = 2_u32.to_le_bytes().to_vec();
    for (tag, rights) in [(owner, 6), (user, rights), (group, 0), (mask, 4), (others, 0)] {
        let id = if tag == user { STRANGER } else { u32::MAX };
        bytes.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    bytes
}

impl PosixMount {
    pub(crate) fn permit(&self, door: Door, admitted: bool) -> Result<(), Fault> {
        let either = |open, shut| if admitted { open } else { shut };
        self.within(|dir| {
            let file = fs::openat(dir, door.guard(), OFlags::CLOEXEC, Mode::empty())?;
            match door.latch {
                Latch::Mode => fs::fchmod(file, Mode::from(either(0o644, 0o600))),
                Latch::Directory => fs::fchmod(file, Mode::from(either(0o755, 0o700))),
                Latch::Owner => fs::fchown(file, Some(fs::Uid::from_raw(either(STRANGER, 0))), None),
                Latch::Acl => {
                    let acl = acl(if admitted { 4 } else { 0 });
                    fs::fsetxattr(file, "system.posix_acl_access", &acl, XattrFlags::empty())
                }
            }
        })
    }

    /// By `open`, or else by `access`, which the kernel may answer without asking anybody.
    pub(crate) fn knock(&self, door: Door, by_opening: bool) -> Result<bool, Fault> {
        self.within(|dir| {
            // This changes only the calling thread.
            let (powers, before) = (capabilities(None)?, setfsuid(Uid::from_raw(STRANGER)));
            set_capabilities(None, CapabilitySets { effective: CapabilitySet::SETUID, ..powers })?;
            let outcome = match by_opening {
                true => fs::openat(dir, door.path(), OFlags::CLOEXEC, Mode::empty()).map(drop),
                false => fs::accessat(dir, door.path(), fs::Access::READ_OK, AtFlags::EACCESS),
            };
            setfsuid(before);
            set_capabilities(None, powers)?;
            match outcome {
                Err(Errno::ACCESS) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        })
    }
}
