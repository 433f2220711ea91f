//! Who a program runs as: its user, its groups, its capabilities and its user namespace.

use std::{fs, io};

use nix::sched::{CloneFlags, unshare};
use rustix::process::{Gid, Uid, chroot};
use rustix::thread::{self, CapabilitySet, CapabilitySets};
use serde::{Deserialize, Serialize};

/// The ordinary users. Each has a group of the same number.
pub const USERS: [u32; 3] = [1001, 1002, 1003];
/// A group that the first two users also belong to.
pub const TEAM: u32 = 2000;

/// The credentials of a program.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub user: u32,
    pub privilege: Privilege,
}

/// What a program may do beyond the rights of its user. Root too can be without any privilege.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Privilege {
    None,
    All,
    /// `CAP_CHOWN` alone.
    Chown,
    /// `CAP_FOWNER` alone.
    AnyOwner,
    /// Every capability, in a user namespace in which no user has a number.
    EmptyNamespace,
    /// Every capability, in a user namespace in which the user is root, as after `unshare --map-root-user`.
    OwnNamespace,
    /// Every capability, in a user namespace that covers the first two users, as in a container.
    SharedNamespace,
}

impl Identity {
    pub const ROOT: Identity = Identity { user: 0, privilege: Privilege::All };

    /// Gives the calling process, which must be root and have one thread, this identity. Its working directory
    /// becomes its root, so that `..`, absolute paths and `getcwd` mean the same on a mount and on the oracle.
    pub fn assume(self) -> io::Result<()> {
        let (user, group) = (Uid::from_raw(self.user), Gid::from_raw(self.user));
        let team = [Gid::from_raw(TEAM)];
        thread::set_thread_groups(if USERS[..2].contains(&self.user) { &team } else { &[] })?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_keep_capabilities(true)?;
        thread::set_thread_res_uid(user, user, user)?;
        let all = thread::capabilities(None)?.permitted;
        keep_only(all)?;
        let kept = match self.privilege {
            Privilege::None => CapabilitySet::empty(),
            Privilege::All => all,
            Privilege::Chown => CapabilitySet::CHOWN,
            Privilege::AnyOwner => CapabilitySet::FOWNER,
            Privilege::EmptyNamespace | Privilege::OwnNamespace | Privilege::SharedNamespace => {
                // The kernel makes no user namespace for a process whose root has been changed.
                unshare(CloneFlags::CLONE_NEWUSER)?;
                thread::capabilities(None)?.permitted
            }
        };
        chroot(".")?;
        keep_only(kept)
    }

    /// Numbers the users of a process's new namespace. Only a privileged process outside it may map several.
    pub fn map_users(self, pid: u32) -> io::Result<()> {
        let map = match self.privilege {
            Privilege::OwnNamespace => format!("0 {} 1", self.user),
            Privilege::SharedNamespace => format!("{0} {0} 2", USERS[0]),
            _ => return Ok(()),
        };
        ["uid_map", "gid_map"].iter().try_for_each(|file| fs::write(format!("/proc/{pid}/{file}"), &map))
    }
}

fn keep_only(set: CapabilitySet) -> io::Result<()> {
    let sets = CapabilitySets { effective: set, permitted: set, inheritable: CapabilitySet::empty() };
    Ok(thread::set_capabilities(None, sets)?)
}
