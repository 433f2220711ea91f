//! What a mount needs of its machine in order to keep the promises.

use std::fs;

use rustix::process::geteuid;
use rustix::thread::{CapabilitySet, capabilities};

use crate::MountError;
use crate::attach::open_device;

/// For a detached copy of the mount, for a caller's `syscall` in `/proc`, and for opening files by handle.
const CAPABILITIES: CapabilitySet =
    CapabilitySet::SYS_ADMIN.union(CapabilitySet::SYS_PTRACE).union(CapabilitySet::DAC_READ_SEARCH);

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
    match geteuid().is_root() && capabilities(None)?.effective.contains(CAPABILITIES) {
        true => {}
        false if takes_risk => tracing::warn!(
            "some calls may give wrong answers, because the node is not root, or lacks a capability"
        ),
        false => return Err(MountError::Unprivileged),
    }
    Ok(())
}
