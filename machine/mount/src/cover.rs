//! What is on a mount point while no node serves it. The bare directory would pass for an empty file system.
//!
//! A *cover* is a mount whose connection has ended, so that every call there fails, as after a crash. A cover and a node's
//! mount take each other's place in one step. So the bare directory never shows, and one `umount` is enough to remove either.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags};

use crate::MountError;
use crate::attach::{detach, mount, negotiate, open_device, root_options};
use crate::table::COVER_NAME;
use crate::wire::{Device, Request};

pub fn cover(dir: &Path) -> io::Result<()> {
    mount(dir, COVER_NAME.as_ref(), "fuse").map(drop)
}

/// Detaches the top mount of `dir`, and leaves a cover in its place.
pub fn cover_instead(dir: &Path) -> io::Result<()> {
    replace(dir, COVER_NAME.as_ref(), "fuse").map(drop)
}

/// Mounts a new connection in place of a dead mount. A call that begins once the mount table lists it will reach it.
///
/// It is listed while it still lies beneath another. So that other is a cover whose callers wait, and are then sent on.
pub fn mount_instead(dir: &Path, source: &Path, kind: &str) -> io::Result<OwnedFd> {
    let waiting = Device(Arc::new(replace(dir, COVER_NAME.as_ref(), "fuse")?));
    let device = replace(dir, source, kind)?;
    thread::Builder::new().name("cover".into()).spawn(move || send_callers_on(&waiting))?;
    Ok(device)
}

/// After `ESTALE`, Linux walks the path again. This ends with the connection, when the last caller has left.
fn send_callers_on(cover: &Device) -> Result<(), MountError> {
    negotiate(cover)?;
    let mut buffer = Vec::new();
    loop {
        let _or_it_is_polled_again = poll(&mut [PollFd::new(&cover.0, PollFlags::IN)], None);
        if cover.receive(&std::array::from_fn(|_| Default::default()), &mut buffer)? {
            cover.reply(Request::take_from(&mut buffer)?.header.unique, Err(Errno::STALE));
        }
    }
}

/// Mounts a new connection in place of the top mount of `dir`. Where Linux cannot do that, the old one stays beneath.
fn replace(dir: &Path, source: &Path, kind: &str) -> io::Result<OwnedFd> {
    match mount_beneath(dir, source, kind) {
        Ok(device) => detach(dir).map(|()| device),
        Err(error) => {
            tracing::debug!(%error, "cannot replace the mount on {}", dir.display());
            mount(dir, source, kind)
        }
    }
}

fn mount_beneath(dir: &Path, source: &Path, kind: &str) -> io::Result<OwnedFd> {
    let device = open_device()?;
    let new = mount_nowhere(source, kind, &root_options(&device))?;
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
    mount::move_mount(&new, "", CWD, dir, flags)?;
    Ok(device)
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
