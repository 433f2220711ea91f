//! Why a node cannot mount, and what its operator should do.

use std::io;
use std::path::PathBuf;

use rustix::io::Errno;

use crate::needs::Lack;

#[derive(Debug, thiserror::Error)]
pub enum MountError {
    #[error("cannot open /dev/fuse ({0}): run `modprobe fuse`, or in a container pass --device /dev/fuse")]
    NoDevice(io::Error),
    #[error("cannot mount on {0} ({1}): --mount must name a directory")]
    BadDirectory(PathBuf, io::Error),
    #[error("larkfs is already mounted on {0}: stop that node, or choose another --mount")]
    InUse(PathBuf),
    #[error("the mount would hide the data directory: choose a --data outside --mount")]
    HidesData,
    #[error("cannot mount on {0} ({1}): run as root, or install fuse3 and use a directory of your own")]
    Refused(PathBuf, io::Error),
    #[error("this kernel speaks FUSE 7.{0}, which is too old: larkfs needs Linux 5.14 or later")]
    OldKernel(u32),
    #[error(
        "{0}. To mount all the same, and accept that some calls may give wrong answers, add --risk-wrong-answers"
    )]
    Lacking(Lack),
    #[error(
        "/proc does not show the node's own process namespace: mount one that does, as `unshare --mount-proc` would"
    )]
    ForeignProc,
    #[error("cannot serve the mount: {0}")]
    Io(#[from] io::Error),
}

impl From<Errno> for MountError {
    fn from(errno: Errno) -> MountError {
        MountError::Io(errno.into())
    }
}
