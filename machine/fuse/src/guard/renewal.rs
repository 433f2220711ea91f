//! Asking for an inode's attributes through the mount, until the kernel keeps an answer.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{io, thread};

use larkfs_base::Ino;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, StatxFlags};
use rustix::thread::{CapabilitySet, capabilities};
use serde::{Deserialize, Serialize};

use super::notice::Notice;
use super::threads::Threads;

/// The hidden directory at the top of the mount (see `calls/by_number.rs`). No real name is as long.
pub(crate) const BY_NUMBER_NAME: [u8; 256] = [b'#'; 256];
/// No file can have this extended attribute. The kernel checks no permission for its namespace.
pub(crate) const LOCK_PROBE_XATTR: &str = "system.larkfs.lock_probe";
/// Far more of the guard's answers than other calls can overtake in a row, with writes held back.
const ANSWERS_MAX: u32 = 32;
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

/// How an attempt to lower the kernel's size of a file has ended.
#[derive(Serialize, Deserialize)]
pub(crate) enum Shortening {
    /// The size is no larger than was asked for, or is that of a later answer.
    Done,
    /// The kernel has kept none of many answers.
    Ignored,
    /// The kernel has kept a smaller size, but that has been raised again.
    Overtaken,
    Unreachable,
}

pub(crate) fn is_privileged() -> bool {
    capabilities(None).is_ok_and(|ours| ours.effective.contains(CapabilitySet::DAC_READ_SEARCH))
}

/// Has the kernel cache the hidden directory, before any caller can be waiting for that.
pub(super) fn prepare(mount: &Path) {
    if !is_privileged() {
        let _or_it_is_found_later = mount.join(OsStr::from_bytes(&BY_NUMBER_NAME)).metadata();
    }
}

pub(super) fn renew(mount: &Path, ino: Ino) -> io::Result<()> {
    let inode = find(mount, ino)?;
    while !is_kept(&inode)? {
        thread::sleep(RETRY_PAUSE);
    }
    Ok(())
}

pub(super) fn shorten(threads: &Threads, mount: &Path, ino: Ino, size: u64) -> Shortening {
    let Ok(inode) = find(mount, ino).map(Arc::new) else { return Shortening::Unreachable };
    let is_short = || look(&inode, KERNELS_COPY).is_ok_and(|seen| seen.size <= size);
    if is_short() {
        return Shortening::Done;
    }
    // Whoever brings a new size sets it, and then waits for the very fill that is waiting for us.
    let (asked, (report, outcome)) = (inode.clone(), mpsc::channel());
    let asking = Notice::start(threads, move || {
        let first_decisive = (0..ANSWERS_MAX).find_map(|_| match is_kept(&asked) {
            Ok(true) => Some(Shortening::Done),
            Ok(false) => {
                thread::sleep(RETRY_PAUSE);
                None
            }
            Err(_) => Some(Shortening::Unreachable),
        });
        let _nobody_may_be_waiting = report.send(first_decisive.unwrap_or(Shortening::Ignored));
    });
    asking.await_end_or_page();
    if is_short() { Shortening::Done } else { outcome.try_recv().unwrap_or(Shortening::Overtaken) }
}

/// The kernel holds an inode's lock while it asks the node to remove an extended attribute.
pub(super) fn try_inode_lock(threads: &Threads, mount: &Path, ino: Ino) {
    /// One thread is enough to wait for each lock, however long that is held.
    static WAITING: Mutex<BTreeMap<Ino, Notice>> = Mutex::new(BTreeMap::new());
    let Ok(inode) = find(mount, ino) else { return };
    let mut waiting = WAITING.lock().unwrap_or_else(PoisonError::into_inner);
    waiting.get(&ino).inspect(|earlier| earlier.await_end_or_page());
    waiting.retain(|_, probe| probe.is_slow());
    let probe = move || {
        let _always_fails = fs::removexattr(format!("/proc/self/fd/{}", inode.as_raw_fd()), LOCK_PROBE_XATTR);
    };
    waiting.entry(ino).or_insert_with(|| Notice::start(threads, probe)).await_end_or_page();
}

/// Asks the node once, and says whether the kernel's copy then agrees with the answer.
fn is_kept(inode: &OwnedFd) -> io::Result<bool> {
    Ok(look(inode, NODES_ANSWER)? == look(inode, KERNELS_COPY)?)
}

pub(super) fn find(mount: &Path, ino: Ino) -> io::Result<OwnedFd> {
    if is_privileged() {
        return open_by_number(mount, ino);
    }
    let path = mount.join(OsStr::from_bytes(&BY_NUMBER_NAME)).join(ino.0.to_string());
    Ok(fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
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
