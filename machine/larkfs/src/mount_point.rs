//! `larkfs protect-mount-point`: makes the directory under the mount refuse reads and writes.
//!
//! While no node is mounted, the mount point is a directory of the local disk. A save there would succeed, and the
//! next mount would hide it. Permissions do not bind root, so the directory is marked immutable. That mark also
//! holds from the first moment of the next boot, and while the service is disabled. No mark keeps root from
//! taking it for an empty file system, so it is covered too, which must be done again after each boot.

use std::fs::{self, File};
use std::path::{self, Path, PathBuf};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use larkfs_mount::table::{self, COVER_NAME, Entry};
use rustix::fs::{IFlags, StatVfsMountFlags};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags};
use rustix::thread::UnshareFlags;

/// The command's options.
#[derive(clap::Args)]
pub struct Protect {
    /// Take --mount from a node's configuration FILE.
    #[arg(long, env = "LARKFS_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The mount point.
    #[arg(long, env = "LARKFS_MOUNT", value_name = "DIR")]
    mount: PathBuf,
    /// Make it an ordinary directory again.
    #[arg(long)]
    undo: bool,
}

impl Protect {
    pub fn run(&self) -> Result<()> {
        ensure!(rustix::process::geteuid().is_root(), "only root can protect a mount point, or undo that");
        // Resolving a path that ends in a slash would ask the mount, which may be dead or waiting for its cluster.
        let named: PathBuf = path::absolute(&self.mount)?.components().collect();
        let dir = named.canonicalize().unwrap_or(named);
        let shown = dir.display();
        if self.undo {
            larkfs_mount::uncover(&dir)
                .and_then(|()| set_immutable(&dir, false))
                .with_context(|| format!("cannot make {shown} an ordinary directory"))
        } else {
            protect(&dir).with_context(|| format!("cannot protect the mount point {shown}"))
        }
    }
}

fn protect(dir: &Path) -> Result<()> {
    let mounts = table::at(dir)?.take_while(Entry::is_own_fuse).count();
    if mounts > 0 {
        ensure!(
            beneath(dir, mounts, mark)?,
            "stop the node, run this command with --undo, and then run it again without"
        );
        return Ok(());
    }
    if !mark(dir)? {
        // It stays beneath the node's mount, as the mark would.
        rustix::mount::mount(COVER_NAME, dir, "tmpfs", MountFlags::RDONLY, c"mode=755")?;
    }
    Ok(larkfs_mount::cover(dir)?)
}

/// For a node whose mount has been taken away. If only its connection has been ended, the mount refuses calls by itself.
pub fn cover_if_bare(dir: &Path) -> io::Result<()> {
    let dir = larkfs_mount::real_path(dir)?;
    if table::at(&dir)?.next().is_some_and(|top| top.is_own_fuse()) {
        Ok(())
    } else {
        larkfs_mount::cover(&dir)
    }
}

/// Acts on `dir` as it is without its top `mounts`, which stay in place for everybody else.
#[expect(unsafe_code)]
fn beneath(dir: &Path, mounts: usize, act: fn(&Path) -> io::Result<bool>) -> io::Result<bool> {
    let in_own_namespace = || {
        // SAFETY: the thread goes on sharing the table of descriptors.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }?;
        rustix::mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        (0..mounts).try_for_each(|_| rustix::mount::unmount(dir, UnmountFlags::DETACH))?;
        act(dir)
    };
    thread::scope(|scope| scope.spawn(in_own_namespace).join().expect("it does not panic"))
}

/// Returns whether the directory now refuses saves.
fn mark(dir: &Path) -> io::Result<bool> {
    fs::create_dir_all(dir)?;
    if rustix::fs::statvfs(dir)?.f_flag.contains(StatVfsMountFlags::RDONLY) {
        return Ok(true);
    }
    // The mark does not protect what is already in the directory. A directory that has contents is not marked at
    // all, since it may have been named by mistake. The second look finds what arrived just before the mark.
    let is_empty = || fs::read_dir(dir).map(|mut entries| entries.next().is_none());
    let shown = dir.display();
    if is_empty()?
        && let Err(error) = set_immutable(dir, true)
    {
        tracing::warn!(%error, "{shown} cannot be marked immutable, so it is protected only until the next boot");
    } else if is_empty()? {
        return Ok(true);
    } else {
        tracing::warn!(
            "{shown} holds local files, which the mount hides. To reach them and move them away, stop the node and run \
             `larkfs protect-mount-point --undo --mount {shown}`"
        );
    }
    Ok(false)
}

fn set_immutable(dir: &Path, is_immutable: bool) -> io::Result<()> {
    let dir = File::open(dir)?;
    // A file system that has no such flags has no mark to take away.
    let mut flags = rustix::fs::ioctl_getflags(&dir).unwrap_or(IFlags::empty());
    if flags.contains(IFlags::IMMUTABLE) != is_immutable {
        flags.toggle(IFlags::IMMUTABLE);
        rustix::fs::ioctl_setflags(&dir, flags)?;
    }
    Ok(())
}
