//! What only a file's owner may do.
//!
//! The kernel checks these calls against its own copy of the inode, without asking for a fresh one. Somebody whose
//! file has been given away on another machine would get through, so the checks are repeated here with the present
//! owner. A caller whose capabilities the node cannot see is taken to have none, unless the caller is root.

use larkfs_base::Ino;
use larkfs_client::{Attr, Error, Lookup, Refusal};
use rustix::io::Errno;
use rustix::thread::CapabilitySet;

use super::Server;
use super::attrs::ACCESS_ACL;
use crate::copies::Need;
use crate::credentials::{Credentials, is_capable};
use crate::errno::Result;
use crate::wire::abi::InHeader;

const WRITE: u16 = 0o2;

impl Server {
    /// For a change of mode or ACL, or to times of the caller's choice.
    pub(super) async fn require_owner(&self, caller: InHeader, ino: Ino) -> Result<()> {
        if is_almighty_root(caller, CapabilitySet::FOWNER) {
            return Ok(());
        }
        let owner = self.client.getattr(ino).await?.attr.uid;
        permit(caller.uid == owner || has_over(caller, CapabilitySet::FOWNER, owner, None))
    }

    /// For `chown`. An owner may change the group, but not give the file away.
    pub(super) async fn require_may_chown(&self, caller: InHeader, ino: Ino, to: Option<u32>) -> Result<()> {
        if is_almighty_root(caller, CapabilitySet::CHOWN) {
            return Ok(());
        }
        let Attr { uid, gid, .. } = self.client.getattr(ino).await?.attr;
        let stays_with_caller = caller.uid == uid && to.is_none_or(|to| to == uid);
        permit(stays_with_caller || has_over(caller, CapabilitySet::CHOWN, uid, Some(gid)))
    }

    /// For setting both times to now, which anybody who may write the file may do too.
    pub(super) async fn require_may_touch(&self, caller: InHeader, ino: Ino) -> Result<()> {
        if self.require_owner(caller, ino).await.is_ok() {
            return Ok(());
        }
        let attr = self.client.getattr(ino).await?.attr;
        let mut groups = match Credentials::of(caller) {
            Some(it) if it.has_over(CapabilitySet::DAC_OVERRIDE, attr.uid, Some(attr.gid)) => return Ok(()),
            Some(credentials) => credentials.groups,
            // The kernel knows the caller's groups, and has judged by the present owner.
            None if self.copies.has(&attr, Need::Rights) => return Ok(()),
            None => Vec::new(),
        };
        groups.push(caller.gid);
        let acl = match self.client.getxattr(ino, ACCESS_ACL).await {
            Err(Error::Refused(Refusal::NoXattr)) => None,
            acl => Some(acl?),
        };
        match rights_of_non_owner(&attr, acl.as_deref(), caller.uid, &groups) & WRITE {
            0 => Err(Errno::ACCESS.into()),
            _ => Ok(()),
        }
    }

    /// In a sticky directory, a name may be removed only by its file's owner or the directory's.
    pub(super) async fn require_removable(&self, caller: InHeader, dir: Ino, name: &[u8]) -> Result<()> {
        // The kernel has just checked the caller's right to the directory, so the directory's owner is fresh.
        if self.copies.sticky_owner(dir).is_none_or(|owner| owner == caller.uid)
            || is_almighty_root(caller, CapabilitySet::FOWNER)
        {
            return Ok(());
        }
        let Lookup::Found(named) = self.client.lookup(dir, name).await? else { return Ok(()) };
        let Attr { uid, gid, .. } = named.stat.attr;
        permit(caller.uid == uid || has_over(caller, CapabilitySet::FOWNER, uid, Some(gid)))
    }
}

/// Spares root the question of who owns the file. Root may have dropped the capability, as in many containers.
fn is_almighty_root(caller: InHeader, capability: CapabilitySet) -> bool {
    caller.uid == 0 && is_capable(caller, capability)
}

fn has_over(caller: InHeader, capability: CapabilitySet, uid: u32, gid: Option<u32>) -> bool {
    Credentials::of(caller).is_some_and(|it| it.has_over(capability, uid, gid))
}

fn permit(is_allowed: bool) -> Result<()> {
    if is_allowed { Ok(()) } else { Err(Errno::PERM.into()) }
}

/// The three permission bits that apply to a user who does not own the file.
fn rights_of_non_owner(attr: &Attr, acl: Option<&[u8]>, uid: u32, groups: &[u32]) -> u16 {
    const HEADER_BYTES: usize = 4;
    const NAMED_USER: u8 = 0x02;
    const OWNING_GROUP: u8 = 0x04;
    const NAMED_GROUP: u8 = 0x08;
    // With an ACL, the mode's bits for the group are the mask on the entries below. Linux skips an ACL whose mask is empty.
    let (group_bits, other_bits) = (attr.mode >> 3 & 0o7, attr.mode & 0o7);
    let Some(entries) = acl.filter(|_| group_bits != 0).and_then(|acl| acl.get(HEADER_BYTES..)) else {
        return if groups.contains(&attr.gid) { group_bits } else { other_bits };
    };
    let mut by_groups = None;
    for &[tag, _, bits, _, id @ ..] in entries.as_chunks::<8>().0 {
        let (id, bits) = (u32::from_le_bytes(id), u16::from(bits) & group_bits);
        match tag {
            NAMED_USER if id == uid => return bits,
            OWNING_GROUP if groups.contains(&attr.gid) => *by_groups.get_or_insert(0) |= bits,
            NAMED_GROUP if groups.contains(&id) => *by_groups.get_or_insert(0) |= bits,
            _ => {}
        }
    }
    by_groups.unwrap_or(other_bits)
}
