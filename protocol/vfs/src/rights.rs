//! Telling a manager who has asked for a change, so that it can check the right to it as it commits.
//!
//! A caller that `/proc` does not show has unknown groups. The kernel knows them, and has allowed the call, but by which
//! mode and ACL? It holds a directory's lock from the check to the answer, so the check is later than the previous request
//! that held that lock. If the rights have changed since then, the manager says `ESTALE`, and the kernel checks again.

use larkfs_base::Bytes;
use larkfs_fs::{Attr, Caller, Capability, Client, Kind, Refusal, Revocation};

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::kernel::SystemCall;
use crate::types::{AccessMode, OpenFlags, Origin};
use crate::vfs::Vfs;
use crate::vnodes::rights_of;

pub(crate) const STICKY: u16 = 0o1000;
const READ: u16 = 0o4;
const WRITE: u16 = 0o2;

/// Whether the file is a setuid or setgid program.
pub(crate) fn has_set_ids(attr: &Attr) -> bool {
    attr.kind != Kind::Directory && Revocation::Everything.apply_to(attr.mode) != attr.mode
}

/// For a change of contents whose request does not say. A worker of io_uring goes by what its process is permitted.
pub(crate) fn keeps_set_ids(caller: &Caller) -> bool {
    caller.namespace.is_none()
        && caller.capabilities.iter().chain(&caller.permitted).any(|&it| it == Capability::Fsetid)
}

/// The value of an ACL that says what the mode does.
fn acl_of_mode(mode: u16) -> Bytes {
    const VERSION: u32 = 2;
    const OWNER_GROUP_OTHERS: [(u16, u32); 3] = [(0x01, 6), (0x04, 3), (0x20, 0)];
    const NO_ID: [u8; 2] = [0xff; 2];
    let entries = OWNER_GROUP_OTHERS
        .map(|(tag, shift)| [tag.to_le_bytes(), (mode >> shift & 0o7).to_le_bytes(), NO_ID, NO_ID].concat());
    [VERSION.to_le_bytes().to_vec(), entries.concat()].concat().into()
}

impl Vfs {
    /// The client through which a change must go. The arguments are those of [`Vfs::identify`].
    pub(crate) async fn client_for(
        &self,
        origin: Origin,
        dirs: &[Vnode],
        subject: Option<Vnode>,
    ) -> Result<Client> {
        Ok(self.client.on_behalf_of(self.identify(origin, dirs, subject).await?).in_thread(origin.thread))
    }

    /// For a change that has failed or been given up. In the second case it may yet be made.
    pub(crate) fn after_changes_of(&self, origin: Origin, then: impl FnOnce(&Vfs) + 'static) {
        let vfs = self.shared();
        self.host.spawn(async move {
            vfs.client.as_user(origin.uid).await_changes().await;
            then(&vfs)
        });
    }

    /// For a change to the names in `dirs`, and to the inode `subject`.
    pub(crate) async fn identify(
        &self,
        origin: Origin,
        dirs: &[Vnode],
        subject: Option<Vnode>,
    ) -> Result<Caller> {
        if origin.errand.is_some() {
            return Err(Refusal::NotPermitted.into());
        }
        let mut caller = self.kernel.caller(origin);
        if !caller.is_hidden {
            return Ok(caller);
        }
        for &dir in dirs {
            let present = self.client.peek(dir.ino()).await?.rights_version;
            let earlier =
                self.vnodes.with(dir, |known| std::mem::replace(&mut known.rights_when_locked, present));
            caller.judged_by.push((dir.ino(), earlier));
        }
        // The kernel checks the subject either just before its request, or else under no lock. A local disk then honours
        // that check however old it is, too.
        if let Some(ino) = subject.map(Vnode::ino) {
            caller.judged_by.push((ino, self.client.peek(ino).await?.rights_version));
        }
        // It judges a removal from a sticky directory by the inodes that the thread has just found.
        let found = self.last_lookups.of(origin.thread).filter(|_| !caller.permitted.is_empty());
        let found = found.into_iter().flatten().filter_map(|it| it.given);
        caller.judged_by.extend(found.map(|(vnode, version)| (vnode.ino(), version)));
        Ok(caller)
    }

    /// A check of rights reads the kernel's mode, and then asks for the ACL. An old mode with a new ACL can allow what neither
    /// version does. Where there is an ACL the mode is ignored, so a check that a change has overtaken always gets one.
    pub(crate) async fn access_acl(&self, origin: Origin, vnode: Vnode) -> Result<Option<Bytes>> {
        let checked = self.vnodes.with(vnode, |known| known.rights);
        let (attr, acl) = self.client.attr_and_acl(vnode.ino()).await?;
        // It applies the ACL to the owner and the group that it has once it is answered.
        let has_other_owners = |(_, uid, gid)| (uid, gid) != (attr.uid, attr.gid);
        if acl.is_some() && checked.is_some_and(has_other_owners) {
            self.settle(vnode, &attr).await;
        }
        if acl.is_some()
            || checked.is_none_or(|it| it == rights_of(&attr))
            || matches!(
                self.kernel.system_call(origin).await,
                SystemCall::GetXattr | SystemCall::Unknown { .. }
            )
        {
            return Ok(acl);
        }
        self.kernel.expire(vnode);
        Ok(Some(acl_of_mode(attr.mode)))
    }

    /// For `open` with `O_CREAT`, when another machine has just made the file. The kernel checks no right to a file that it
    /// thinks it has made. This fails wherever the kernel would refuse, and with `ESTALE` where only the kernel can tell.
    pub(crate) async fn check_open(
        &self,
        origin: Origin,
        dir: Vnode,
        file: &Attr,
        flags: OpenFlags,
    ) -> Result<()> {
        let is_unseen_root =
            origin.uid == 0 && matches!(self.kernel.system_call(origin).await, SystemCall::Unknown { .. });
        let caller = match self.kernel.caller(origin) {
            Caller { is_hidden, uid, .. } if is_hidden || is_unseen_root => {
                Caller { uid, groups: vec![origin.gid], is_hidden: true, ..Caller::default() }
            }
            seen => seen,
        };
        let wanted = match flags.access {
            AccessMode::ReadOnly if !flags.truncate => READ,
            AccessMode::WriteOnly => WRITE,
            _ => READ | WRITE,
        };
        let (_, acl) = self.client.attr_and_acl(file.ino).await?;
        // A hidden caller may be in a group that has fewer rights than everybody else.
        let is_plain =
            !caller.is_hidden || caller.uid == file.uid || acl.is_none() && file.mode >> 3 & wanted == wanted;
        if file.kind != Kind::File
            || has_set_ids(file)
            || !is_plain
            || flags.no_atime && !caller.acts_as_owner(file)
        {
            return Err(Error::STALE);
        }
        let dir = self.client.peek(dir.ino()).await?;
        let is_a_strangers = dir.mode & STICKY != 0 && file.uid != caller.uid && file.uid != dir.uid;
        if is_a_strangers && dir.mode & self.kernel.protections().directory_bits != 0 {
            return Err(Refusal::Denied.into());
        }
        match caller.has_access(file, || acl, wanted) {
            Ok(true) => Ok(()),
            // Otherwise it may have a capability that the node does not count.
            Ok(false) if wanted != READ && !caller.is_hidden => Err(Refusal::Denied.into()),
            Ok(false) | Err(_) => Err(Error::STALE),
        }
    }
}
