//! Making a directory ready for a new mount, whatever an earlier one has left there.

use std::path::{self, Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::geteuid;

use crate::attach::detach;
use crate::{MountError, cover, table};

/// A node that is running answers `statfs` by itself.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);

/// It asks no mount that is on the directory, since that may be dead or waiting for its node.
pub fn real_path(dir: &Path) -> io::Result<PathBuf> {
    let without_last_slash = PathBuf::from_iter(path::absolute(dir)?.components());
    fs::canonicalize(without_last_slash)
}

pub fn resolve(dir: &Path, data: &Path) -> Result<PathBuf, MountError> {
    let dir = real_path(dir).map_err(|it| MountError::BadDirectory(dir.into(), it))?;
    if data.starts_with(&dir) { Err(MountError::HidesData) } else { Ok(dir) }
}

/// Ends the connection of a mount that has no node. Root leaves the first such mount or a cover beneath the new, so that the bare
/// directory does not show even for a moment, now or after an `umount`. Returns whether it has had to make that cover.
pub fn clear(dir: &Path, data: &Path) -> Result<bool, MountError> {
    let bad = |error| MountError::BadDirectory(dir.into(), error);
    let former = Vec::from_iter(table::at(dir)?.take_while(|mount| mount.is_larkfs() || mount.is_cover()));
    let Some(top) = former.first() else {
        fs::read_dir(dir).map_err(bad)?;
        let covered = geteuid().is_root().then(|| cover(dir)).transpose();
        return covered.map(|it| it.is_some()).map_err(|error| MountError::Refused(dir.into(), error));
    };
    // No other process has this node's data directory.
    if top.is_larkfs() && is_served(dir)?.unwrap_or(top.source != data) {
        return Err(MountError::InUse(dir.into()));
    }
    // While it is busy, this only ends its connection.
    let hold = rustix::fs::open(dir, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let _is_busy = unmount(dir, UnmountFlags::FORCE);
    // A container that has bound the first gets only what is mounted on top of that.
    let lowest = |is_it: fn(&table::Entry) -> bool| former.iter().rev().position(is_it);
    let kept = lowest(table::Entry::is_larkfs).or(lowest(table::Entry::is_own_fuse)).unwrap_or(0) + 1;
    former
        .iter()
        .skip(if geteuid().is_root() { kept } else { 0 })
        .try_for_each(|_| detach(dir))
        .map_err(bad)?;
    // Whoever lets go of it last waits while the kernel frees its inodes: seconds for each million.
    let _or_it_is_dropped_here = thread::Builder::new().name("unmount".into()).spawn(move || drop(hold));
    Ok(false)
}

/// Takes away every cover, and every mount that has no node.
pub fn uncover(dir: &Path) -> io::Result<()> {
    for mount in table::at(dir)?.take_while(|mount| mount.is_larkfs() || mount.is_cover()) {
        if mount.is_larkfs() && is_served(dir)? != Some(false) {
            return Err(io::Error::other("larkfs is mounted on it: stop the node first"));
        }
        detach(dir)?;
    }
    Ok(())
}

/// `None` if the call waits.
fn is_served(dir: &Path) -> io::Result<Option<bool>> {
    let ((sender, answer), dir) = (mpsc::channel(), dir.to_owned());
    thread::Builder::new()
        .name("probe".into())
        .spawn(move || sender.send(rustix::fs::statfs(dir).is_ok()))?;
    Ok(answer.recv_timeout(ANSWER_TIME_MAX).ok())
}
