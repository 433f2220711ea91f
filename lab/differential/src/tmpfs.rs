//! A file system in memory, for the oracle and for the nodes' disks.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::mount::{MountFlags, UnmountFlags};

use crate::error::Result;

/// A mounted tmpfs with the options of a larkfs mount. It goes, with all that is in it, when this is dropped.
pub struct Tmpfs(PathBuf);

impl Tmpfs {
    pub fn mount(path: &Path) -> Result<Tmpfs> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
        rustix::mount::mount("differential", &path, "tmpfs", flags, c"mode=777,huge=never")?;
        Ok(Tmpfs(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(&self.0, UnmountFlags::DETACH);
        drop(fs::remove_dir(&self.0));
    }
}
