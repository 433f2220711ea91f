//! A way into the mount that does not depend on where the mount is attached.
//!
//! The guard puts the kernel's copy of an inode right by calls through the mount. Open files outlive the mount's path:
//! in every clean stop, after `umount -l`, and when a directory above it is renamed. A descriptor of the top directory
//! would make `umount` fail. So the node keeps a clone of the mount that is attached nowhere. The kernel then never lets
//! go of the file system by itself, so the node watches the mount table to learn of an `umount`.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{self, PollFd, PollFlags};
use rustix::fs::CWD;
use rustix::mount::{OpenTreeFlags, open_tree};

use crate::holders::MountName;

/// A host with a thousand mounts has a long table that changes often. Each read is followed by a pause so much longer.
const PAUSE_PER_READ: u32 = 200;
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// Returns a path by which the guard can reach the mount on `dir`, and calls `on_detached` once the mount is attached
/// nowhere. Cloning a mount takes `CAP_SYS_ADMIN`. Without that the path is `dir` itself.
pub(crate) fn anchor(dir: &Path, on_detached: impl FnOnce() + Send + 'static) -> io::Result<PathBuf> {
    let (Ok(table), Some(mount)) = (File::open("/proc/self/mountinfo"), MountName::at(dir)) else {
        return Ok(dir.to_owned());
    };
    let (path, clone) = clone_mount(dir).ok().unzip();
    thread::Builder::new().name("mount-table".into()).spawn(move || {
        await_removal(table, &mount.device);
        on_detached();
        // Open files are served until the process ends.
        std::mem::forget(clone);
    })?;
    Ok(path.unwrap_or(dir.to_owned()))
}

fn clone_mount(dir: &Path) -> io::Result<(PathBuf, OwnedFd)> {
    let clone = open_tree(CWD, dir, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    let process = Path::new("/proc").join(fs::read_link("/proc/self")?);
    Ok((process.join(format!("fd/{}", clone.as_raw_fd())), clone))
}

fn await_removal(mut table: File, device: &str) {
    loop {
        let (began, mut lines) = (Instant::now(), Vec::new());
        let is_read = table.rewind().and_then(|()| table.read_to_end(&mut lines)).is_ok();
        let is_ours = |line: &str| line.split(' ').nth(2) == Some(device);
        if is_read && !String::from_utf8_lossy(&lines).lines().any(is_ours) {
            return;
        }
        thread::sleep((began.elapsed() * PAUSE_PER_READ).min(PAUSE_MAX));
        if is_read {
            let _or_it_is_read_again = event::poll(&mut [PollFd::new(&table, PollFlags::PRI)], None);
        }
    }
}
