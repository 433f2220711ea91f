//! What a mount needs of its machine in order to keep the promises.

use std::{fs, io};

use larkfs_vfs::Vnode;
use rustix::fs::OFlags;
use rustix::process::geteuid;
use rustix::thread::{CapabilitySet, capabilities};

use crate::MountError;
use crate::attach::open_device;
use crate::keeper::Group;
use crate::linux::caches;

/// For a detached copy of the mount, for a caller's `syscall` in `/proc`, and for opening files by handle.
const CAPABILITIES: CapabilitySet =
    CapabilitySet::SYS_ADMIN.union(CapabilitySet::SYS_PTRACE).union(CapabilitySet::DAC_READ_SEARCH);

#[derive(Debug, thiserror::Error)]
pub enum Lack {
    #[error(
        "the node is not root, or lacks CAP_SYS_ADMIN, CAP_SYS_PTRACE or CAP_DAC_READ_SEARCH: run it as root"
    )]
    Privilege,
    #[error(
        "the node cannot use fanotify or open_by_handle_at: run it outside any user namespace and any filter of \
         those calls, on a kernel that has CONFIG_FANOTIFY_ACCESS_PERMISSIONS"
    )]
    Calls,
    #[error(
        "root has too many fanotify groups, and each mount needs one: raise the sysctl fs.fanotify.max_user_groups"
    )]
    Group,
}

/// Refuses a mount that could not keep the promises, unless its operator takes that risk.
pub fn check_needs(takes_risk: bool) -> Result<(), MountError> {
    open_device().map_err(MountError::NoDevice)?;
    // Requests name their callers by their numbers in the node's process namespace. The `/proc` of an outer namespace has
    // other processes under those numbers, and lists the node's own number in each namespace from there down.
    let status = fs::read("/proc/self/status").map_err(|_| MountError::ForeignProc)?;
    if String::from_utf8_lossy(&status)
        .lines()
        .any(|it| it.starts_with("NSpid:") && it.split('\t').count() > 2)
    {
        return Err(MountError::ForeignProc);
    }
    let lack = match Group::new() {
        _ if !geteuid().is_root() || !capabilities(None)?.effective.contains(CAPABILITIES) => Lack::Privilege,
        // A restarted node gets its group from the keeper, so only a new mount is refused for that.
        Err(error) if error.raw_os_error() != Some(libc::EMFILE) => Lack::Calls,
        // This finds nothing outside the mount, but a filter of system calls refuses even to look.
        _ if caches::open(Vnode::ROOT, OFlags::PATH)
            .is_err_and(|it| matches!(it.raw_os_error(), Some(libc::EPERM | libc::ENOSYS))) =>
        {
            Lack::Calls
        }
        _ => return Ok(()),
    };
    go_without(lack, takes_risk)
}

/// The bar's group, for a new mount. Without one, `sendfile` can stop at a file's old end while the node is away.
pub(crate) fn require_group(made: io::Result<Group>, takes_risk: bool) -> Result<Option<Group>, MountError> {
    let lack = match made {
        Ok(group) => return Ok(Some(group)),
        Err(error) if error.raw_os_error() == Some(libc::EMFILE) => Lack::Group,
        Err(_) => Lack::Calls,
    };
    go_without(lack, takes_risk).map(|()| None)
}

fn go_without(lack: Lack, takes_risk: bool) -> Result<(), MountError> {
    if !takes_risk {
        return Err(MountError::Lacking(lack));
    }
    tracing::warn!("some calls may give wrong answers, because {lack}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_that_gets_no_group_is_refused_unless_that_risk_is_taken() {
        let require = |takes_risk| require_group(Err(io::Error::from_raw_os_error(libc::EMFILE)), takes_risk);
        assert!(require(false).is_err_and(|it| it.to_string().contains("fs.fanotify.max_user_groups")));
        assert!(matches!(require(true), Ok(None)));
    }
}
