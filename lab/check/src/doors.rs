//! The ways to admit a stranger to a file on a real mount, and the stranger. Acting as one needs root.

use nix::unistd::{Uid, geteuid, setfsuid};
use rustix::fs::{self, AtFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::{Fault, PosixMount};

const STRANGER: u32 = 65_534;

/// Each guards a file of its own, and is shut at first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Door {
    Mode,
    Owner,
    Acl,
    /// The right to search the file's directory.
    Directory,
}

impl Door {
    pub const ALL: [Door; 4] = [Door::Mode, Door::Owner, Door::Acl, Door::Directory];
    pub const ROOM: &str = "room";

    pub fn can_knock() -> bool {
        geteuid().is_root()
    }

    pub fn path(self) -> &'static str {
        ["a/by-mode", "b/by-owner", "c/by-acl", "room/file"][self as usize]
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
            let path = if door == Door::Directory { Door::ROOM } else { door.path() };
            let file = fs::openat(dir, path, OFlags::CLOEXEC, Mode::empty())?;
            match door {
                Door::Mode => fs::fchmod(file, Mode::from(either(0o644, 0o600))),
                Door::Directory => fs::fchmod(file, Mode::from(either(0o755, 0o700))),
                Door::Owner => fs::fchown(file, Some(fs::Uid::from_raw(either(STRANGER, 0))), None),
                Door::Acl => {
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
            let before = setfsuid(Uid::from_raw(STRANGER));
            let outcome = match by_opening {
                true => fs::openat(dir, door.path(), OFlags::CLOEXEC, Mode::empty()).map(drop),
                false => fs::accessat(dir, door.path(), fs::Access::READ_OK, AtFlags::EACCESS),
            };
            setfsuid(before);
            match outcome {
                Err(Errno::ACCESS) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        })
    }
}
