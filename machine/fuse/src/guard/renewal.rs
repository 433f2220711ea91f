//! Asking for an inode's attributes through the mount, until the kernel keeps an answer.

use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use larkfs_base::Ino;
use rustix::fs::{self, AtFlags, FileType, StatxFlags};

use super::threads::Threads;

/// The kernel keeps no answer at all while the file is being truncated.
const RETRY_PAUSE: Duration = Duration::from_micros(100);

const NODES_ANSWER: AtFlags = AtFlags::STATX_FORCE_SYNC;
const KERNELS_COPY: AtFlags = AtFlags::STATX_DONT_SYNC;

/// What a look at an inode has shown.
#[derive(Default, PartialEq)]
struct Seen {
    rights: (u16, u32, u32),
    size: u64,
    links: u32,
    times: [(i64, u32); 2],
}

pub(super) fn renew(mount: &Path, ino: Ino) -> io::Result<()> {
    ask_until_kept(&open_by_number(mount, ino)?)
}

/// Returns once the kernel takes the file to be no longer than `size`, or has kept a later answer.
pub(super) fn shorten(threads: &Threads, mount: &Path, ino: Ino, size: u64) -> io::Result<()> {
    let inode = Arc::new(open_by_number(mount, ino)?);
    let is_short = || io::Result::Ok(look(&inode, KERNELS_COPY)?.size <= size);
    if is_short()? {
        return Ok(());
    }
    // Whoever brings a new size sets it, and then waits for the very fill that is waiting for us.
    let has_ended = Arc::new(AtomicBool::new(false));
    let (asked, ended) = (inode.clone(), has_ended.clone());
    threads.spawn(move || {
        let _inode_or_mount_is_gone = ask_until_kept(&asked);
        ended.store(true, Ordering::Relaxed);
    });
    while !is_short()? && !has_ended.load(Ordering::Relaxed) {
        thread::sleep(RETRY_PAUSE);
    }
    Ok(())
}

fn ask_until_kept(inode: &OwnedFd) -> io::Result<()> {
    while look(inode, NODES_ANSWER)? != look(inode, KERNELS_COPY)? {
        thread::sleep(RETRY_PAUSE);
    }
    Ok(())
}

fn look(inode: &OwnedFd, at: AtFlags) -> io::Result<Seen> {
    let it = fs::statx(inode, "", AtFlags::EMPTY_PATH | at, StatxFlags::BASIC_STATS)?;
    let rights = (it.stx_mode, it.stx_uid, it.stx_gid);
    // Only the rights of a directory are followed, for the rest may never hold still.
    if FileType::from_raw_mode(it.stx_mode.into()).is_dir() {
        return Ok(Seen { rights, ..Seen::default() });
    }
    let times = [it.stx_mtime, it.stx_ctime].map(|time| (time.tv_sec, time.tv_nsec));
    Ok(Seen { rights, size: it.stx_size, links: it.stx_nlink, times })
}

/// Finds an inode that the kernel has, with no name or lock.
#[expect(unsafe_code)]
pub(super) fn open_by_number(mount: &Path, Ino(number): Ino) -> io::Result<OwnedFd> {
    const FILEID_INO64_GEN: u32 = 0x81;
    // A `struct file_handle`: the length and type of what follows, the number and its generation.
    let mut handle = [12, FILEID_INO64_GEN, (number >> 32) as u32, number as u32, 0];
    let (mount, flags) = (File::open(mount)?, libc::O_PATH | libc::O_CLOEXEC);
    // SAFETY: the handle is as long as it says, and a descriptor that is returned is nobody else's.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), handle.as_mut_ptr(), flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}
