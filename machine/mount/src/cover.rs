//! What is on a mount point while no node serves it, and beneath the node's mount. The bare directory would pass for an empty
//! file system.
//!
//! A *cover* is a mount whose connection has ended, so that every call there fails, as after a crash.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};

use crate::attach::mount;
use crate::table::COVER_NAME;

pub fn cover(dir: &Path) -> io::Result<()> {
    mount(dir, COVER_NAME.as_ref(), "fuse").map(drop)
}

/// Makes a mount that only the result leads to.
pub(crate) fn mount_nowhere(source: &Path, kind: &str, options: &str) -> io::Result<OwnedFd> {
    let context = mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    mount::fsconfig_set_string(&context, "source", source)?;
    if let Some(subtype) = kind.strip_prefix("fuse.") {
        mount::fsconfig_set_string(&context, "subtype", subtype)?;
    }
    for option in options.split(',') {
        match option.split_once('=') {
            Some((name, value)) => mount::fsconfig_set_string(&context, name, value)?,
            None => mount::fsconfig_set_flag(&context, option)?,
        }
    }
    mount::fsconfig_create(&context)?;
    let attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    Ok(mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}
