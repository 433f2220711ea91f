//! On whose behalf a change is made.
//!
//! A kernel checks permissions before it asks for a change, but no lock of its own keeps other machines from taking
//! the right away in between. So the change names its caller, and the manager judges it again as it commits it.

use std::ops::Range;

use larkfs_base::{Bytes, Ino};
use serde::{Deserialize, Serialize};

use crate::{Acl, Attr, Refusal};

/// The identity by which Linux judges a program's calls.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Caller {
    pub uid: u32,
    /// In ascending order, with the primary group among them.
    pub groups: Vec<u32>,
    /// Its node could not look at it. It may then belong to further groups, and have capabilities over its own files.
    pub is_hidden: bool,
    /// For a hidden caller, the inodes by which its kernel has allowed the call, each with the earliest
    /// [`Attr::rights_version`] that it can have gone by. The kernel knows the groups, so its word holds for that version.
    pub judged_by: Vec<(Ino, u64)>,
    pub capabilities: Vec<Capability>,
    /// Those that a hidden caller is permitted to raise, and so may have had. They count only on its kernel's word.
    pub permitted: Vec<Capability>,
    /// Anybody can have every capability, by making a user namespace. They then count only over the ids that it maps.
    pub namespace: Option<MappedIds>,
    /// Whether its machine has `fs.protected_hardlinks` set. Only a link needs to say so.
    pub protects_links: bool,
}

/// The capabilities of Linux that bear on changes to files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Capability {
    Chown,
    DacOverride,
    Fowner,
    Fsetid,
    Setfcap,
}

/// The ids that a user namespace maps, numbered as the cluster numbers them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MappedIds {
    pub users: Vec<Range<u64>>,
    pub groups: Vec<Range<u64>>,
}

impl Caller {
    pub fn is_in(&self, group: u32) -> bool {
        self.groups.binary_search(&group).is_ok()
    }

    /// Takes a right over the inode as granted if it is `certain`, or if it is `possible` with further groups and the
    /// kernel has vouched for it. [`Refusal::Stale`] has the kernel judge the call afresh.
    pub fn is_granted(&self, attr: &Attr, certain: bool, possible: bool) -> Result<bool, Refusal> {
        if certain || !(self.is_hidden && possible) {
            return Ok(certain);
        }
        if self.judged_by.contains(&(attr.ino, attr.rights_version)) { Ok(true) } else { Err(Refusal::Stale) }
    }

    /// Runs a `check` of its rights over the inode. What only a [permitted](Caller::permitted) capability would allow
    /// is [granted](Caller::is_granted) if the kernel has vouched for it.
    pub fn judge<T>(&self, attr: &Attr, check: impl Fn(&Caller) -> Result<T, Refusal>) -> Result<T, Refusal> {
        match check(self) {
            Err(refusal @ (Refusal::Denied | Refusal::NotPermitted)) if !self.permitted.is_empty() => {
                let allowed = check(&Caller { capabilities: self.permitted.clone(), ..self.clone() })?;
                self.is_granted(attr, false, true)?.then_some(allowed).ok_or(refusal)
            }
            verdict => verdict,
        }
    }

    /// Whether the inode's mode and access ACL give it the `wanted` bits. A capability that is only for reading is not counted.
    pub fn has_access(
        &self,
        attr: &Attr,
        acl: impl FnOnce() -> Option<Bytes>,
        wanted: u16,
    ) -> Result<bool, Refusal> {
        if self.has_over(Capability::DacOverride, attr.uid, attr.gid) {
            return Ok(true);
        }
        let [to_owner, to_group, to_others] = [6, 3, 0].map(|shift| attr.mode >> shift & wanted == wanted);
        if self.uid == attr.uid {
            return Ok(to_owner);
        }
        // With an ACL, the mode's bits for the group are its mask. Linux skips an ACL whose mask is empty.
        let acl = if attr.mode & 0o070 == 0 { None } else { acl() };
        match acl.and_then(|acl| Acl::parse(&acl).ok()) {
            Some(acl) => acl.grants(self, attr, wanted),
            None => self.is_granted(attr, if self.is_in(attr.gid) { to_group } else { to_others }, to_group),
        }
    }

    /// Whether the capability counts over an inode of this user and group.
    pub fn has_over(&self, capability: Capability, uid: u32, gid: u32) -> bool {
        let is_mapped = |ids: &MappedIds| maps(&ids.users, uid) && maps(&ids.groups, gid);
        self.capabilities.contains(&capability) && self.namespace.as_ref().is_none_or(is_mapped)
    }

    /// Whether it may do what only the inode's owner may. For this, Linux does not ask whether the group is mapped.
    pub fn acts_as_owner(&self, attr: &Attr) -> bool {
        self.uid == attr.uid
            || self.capabilities.contains(&Capability::Fowner)
                && self.namespace.as_ref().is_none_or(|ids| maps(&ids.users, attr.uid))
    }

    /// Whether a setgid bit stays set if it comes from the caller, and goes with the group of `attr`.
    pub fn may_set_group_id(&self, attr: &Attr) -> Result<bool, Refusal> {
        self.is_granted(
            attr,
            self.is_in(attr.gid) || self.has_over(Capability::Fsetid, attr.uid, attr.gid),
            true,
        )
    }
}

fn maps(ranges: &[Range<u64>], id: u32) -> bool {
    ranges.iter().any(|range| range.contains(&id.into()))
}
