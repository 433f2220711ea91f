//! Whether a caller may make a change, by the rules of Linux.
//!
//! These run in the plan that is committed, so nothing can come between a check and its change. A change that spans
//! shards is judged by each of them as it prepares, and what was judged cannot change while the intent stands.

use larkfs_base::{Bytes, Ino};
use larkfs_meta::{
    ACCESS_ACL, Attr, CAPABILITY_XATTR, Caller, Capability, DEFAULT_ACL, Kind, Refusal, Revocation, SetAttr,
};
use serde::{Deserialize, Serialize};

use crate::inodes::SETGID;
use crate::{Draft, Obstacle, State};

const READ: u16 = 0o4;
const WRITE: u16 = 0o2;
const SEARCH: u16 = 0o1;
const STICKY: u16 = 0o1000;

/// What a change of names asks of its caller, over one of the inodes that its steps touch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// To add and remove the directory's names.
    ChangeNames,
    /// To remove the names of other users' files from the directory. A change that was planned with this right, and
    /// no longer has it, is planned again with [`Right::LeaveStickyDirectory`].
    RemoveAnyName,
    /// To take the inode's name from a sticky directory that is somebody else's.
    LeaveStickyDirectory,
    /// To move the directory into another, which rewrites its `..`.
    ChangeParent,
    /// To give the inode a further name.
    Link,
}

/// Whether the caller may remove only its own files from the directory.
pub fn is_sticky_for(caller: &Caller, dir: &Attr) -> bool {
    dir.mode & STICKY != 0 && dir.uid != caller.uid && !larkfs_base::planted("managers-ignore-the-sticky-bit")
}

impl State<'_> {
    pub fn check_rights(self, caller: &Caller, rights: &[(Ino, Right)]) -> Result<(), Obstacle> {
        for &(ino, right) in rights {
            let attr = self.attr(ino)?;
            if right == Right::RemoveAnyName && is_sticky_for(caller, &attr) {
                return Err(Obstacle::Retry);
            }
            caller.judge(&attr, |caller| self.check_right(caller, &attr, right))?;
        }
        Ok(())
    }

    fn check_right(self, caller: &Caller, attr: &Attr, right: Right) -> Result<(), Refusal> {
        match right {
            Right::ChangeNames => self.check_access(caller, attr, WRITE | SEARCH),
            Right::RemoveAnyName => Ok(()),
            Right::LeaveStickyDirectory => {
                permit(caller.uid == attr.uid || caller.has_over(Capability::Fowner, attr.uid, attr.gid))
            }
            Right::ChangeParent => self.check_access(caller, attr, WRITE),
            Right::Link => permit(!caller.protects_links || self.is_safe_to_link(caller, attr)?),
        }
    }

    fn is_safe_to_link(self, caller: &Caller, attr: &Attr) -> Result<bool, Refusal> {
        Ok(caller.acts_as_owner(attr)
            || attr.kind == Kind::File
                && !has_set_ids(attr)
                && self.has_access(caller, attr, READ | WRITE)?)
    }

    /// Returns as much of the change as the caller may make: a setgid bit is dropped without an error.
    pub fn check_set_attr(self, caller: &Caller, ino: Ino, set: &SetAttr) -> Result<SetAttr, Refusal> {
        let attr = self.attr(ino)?;
        caller.judge(&attr, |caller| self.allowed_part(caller, attr, set))
    }

    fn allowed_part(self, caller: &Caller, attr: Attr, set: &SetAttr) -> Result<SetAttr, Refusal> {
        if set.uid.is_some() || set.gid.is_some() {
            let may_choose = |gid| caller.is_granted(&attr, gid == attr.gid || caller.is_in(gid), true);
            permit(
                caller.has_over(Capability::Chown, attr.uid, attr.gid)
                    || caller.uid == attr.uid
                        && set.uid.is_none_or(|uid| uid == attr.uid)
                        && set.gid.map_or(Ok(true), may_choose)?,
            )?;
        }
        // A truncation sets the times and clears the setuid bit too, but needs only the right to write.
        let truncates = set.size.is_some();
        let sets_times = !truncates && (set.atime.is_some() || set.mtime.is_some());
        let clears_set_ids = !truncates && set.revoke == Revocation::Everything && has_set_ids(&attr);
        let is_owner = caller.acts_as_owner(&attr);
        if set.mode.is_some() || clears_set_ids || sets_times && !set.is_touch {
            permit(is_owner)?;
        }
        if truncates || sets_times && !is_owner {
            self.check_access(caller, &attr, WRITE)?;
        }
        let loses_setgid = set.mode.is_some_and(|mode| mode & SETGID != 0)
            && !caller.may_set_group_id(&Attr { gid: set.gid.unwrap_or(attr.gid), ..attr })?;
        Ok(SetAttr { mode: set.mode.map(|mode| if loses_setgid { mode & !SETGID } else { mode }), ..*set })
    }

    /// The namespaces that are left out need a privilege that no change to the inode can take away.
    fn check_set_xattr(
        self,
        caller: &Caller,
        attr: &Attr,
        name: &[u8],
        removes: bool,
    ) -> Result<(), Refusal> {
        if name == ACCESS_ACL || name == DEFAULT_ACL {
            permit(caller.acts_as_owner(attr))
        } else if name.starts_with(b"user.") {
            permit(attr.kind != Kind::Directory || attr.mode & STICKY == 0 || caller.acts_as_owner(attr))?;
            self.check_access(caller, attr, WRITE)
        } else if name == CAPABILITY_XATTR && !removes {
            // Kernels remove it in the name of whoever writes the file, so only setting it can be refused.
            permit(is_hidden_owner(caller, attr) || caller.has_over(Capability::Setfcap, attr.uid, attr.gid))
        } else {
            Ok(())
        }
    }

    fn check_access(self, caller: &Caller, attr: &Attr, wanted: u16) -> Result<(), Refusal> {
        if self.has_access(caller, attr, wanted)? { Ok(()) } else { Err(Refusal::Denied) }
    }

    /// `wanted` includes [`WRITE`], so no capability that is only for reading could help.
    fn has_access(self, caller: &Caller, attr: &Attr, wanted: u16) -> Result<bool, Refusal> {
        Ok(is_hidden_owner(caller, attr)
            || caller.has_access(attr, || self.xattrs(attr.ino).remove(ACCESS_ACL), wanted)?)
    }
}

impl Draft<'_> {
    /// Before an extended attribute is set or removed. An ACL from outside the inode's group costs it its setgid bit.
    pub fn admit_set_xattr(
        &mut self,
        caller: &Caller,
        ino: Ino,
        name: &Bytes,
        value: Option<&Bytes>,
    ) -> Result<(), Refusal> {
        let mut attr = self.load_attr(ino)?;
        caller.judge(&attr, |caller| self.state().check_set_xattr(caller, &attr, name, value.is_none()))?;
        let sets_mode = name == ACCESS_ACL && value.is_some();
        if sets_mode && attr.mode & SETGID != 0 && !caller.may_set_group_id(&attr)? {
            attr.mode &= !SETGID;
            self.store_attr(&mut attr);
        }
        Ok(())
    }
}

/// It may have a capability that its node could not see, and it could give itself the right in any case.
fn is_hidden_owner(caller: &Caller, attr: &Attr) -> bool {
    caller.is_hidden && caller.uid == attr.uid
}

fn has_set_ids(attr: &Attr) -> bool {
    attr.kind != Kind::Directory && Revocation::Everything.apply_to(attr.mode) != attr.mode
}

fn permit(is_allowed: bool) -> Result<(), Refusal> {
    if is_allowed { Ok(()) } else { Err(Refusal::NotPermitted) }
}
