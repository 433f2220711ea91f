//! Finding a thread's ancestors, and which handles and mappings they have. Only an errand may do so.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::{fs, io, mem};

use larkfs_base::Ino;
use larkfs_fs::{Handle, Lineage};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::callers::{process_of, read, stat_fields};

const PF_EXITING: u32 = 0x4;
const ANCESTORS_MAX: usize = 4096;

struct Process {
    parent: u32,
    session: u32,
    /// Its descriptors have left its table, and are being closed.
    is_exiting: bool,
}

impl Process {
    fn of(thread: u32) -> Option<Process> {
        let fields = stat_fields(thread)?;
        let field = |index: usize| fields.get(index)?.parse::<u32>().ok();
        Some(Process { parent: field(1)?, session: field(3)?, is_exiting: field(6)? & PF_EXITING != 0 })
    }

    /// Its present parent then says nothing of what it has inherited.
    fn may_be_orphan(&self) -> bool {
        self.parent <= 1 || Process::of(self.parent).is_none_or(|it| it.session != self.session)
    }
}

/// `close` is given each copy of a descriptor that has been taken.
pub fn of(mut thread: u32, files: &[Ino], close: impl Fn(OwnedFd)) -> Option<Lineage> {
    let (device, _) = identity(CWD, ".").ok()?;
    let sought = BTreeSet::from_iter(files.iter().map(|it| (device, it.number())));
    let (mut lineage, mut id) = (Lineage { is_whole: true, ..Lineage::default() }, process_of(thread)?);
    while id != 0 {
        let found = handles_in(id, thread, &sought, &close);
        // Only now, since it may have begun to exit meanwhile.
        let Some(process) = Process::of(thread).filter(|_| lineage.processes.len() < ANCESTORS_MAX) else {
            lineage.is_whole = false;
            break;
        };
        // An ancestor that is closed even to root, as a sandbox's can be, must not make holders of all that it starts.
        let is_seen = found.is_ok() || !lineage.processes.is_empty();
        lineage.is_whole &= if process.is_exiting { !process.may_be_orphan() } else { is_seen };
        lineage.handles.extend(found.unwrap_or_default());
        lineage.processes.push(id);
        (id, thread) = (process.parent, process.parent);
    }
    Some(lineage)
}

/// A process that may not be looked into has none.
pub fn mapped_by(processes: &[u32], mut files: Vec<Ino>) -> Vec<Ino> {
    let Ok((device, _)) = identity(CWD, ".") else { return Vec::new() };
    let mut mapped = BTreeSet::new();
    for maps in processes.iter().filter_map(|&it| read(it, "maps")) {
        mapped.extend(maps.lines().filter_map(file_of_mapping));
    }
    files.retain(|it| mapped.contains(&(device, it.number())));
    files
}

fn file_of_mapping(line: &str) -> Option<Identity> {
    let mut fields = line.split_whitespace().skip(3);
    let (major, minor) = fields.next()?.split_once(':')?;
    let device = (u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?);
    Some((device, fields.next()?.parse().ok()?))
}

type Identity = ((u32, u32), u64);

/// It sends no request to any file system's server.
fn identity(dir: impl AsFd, path: impl rustix::path::Arg) -> rustix::io::Result<Identity> {
    let found = statx(dir, path, AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, StatxFlags::INO)?;
    Ok(((found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

fn handles_in(
    process: u32,
    thread: u32,
    sought: &BTreeSet<Identity>,
    close: impl Fn(OwnedFd),
) -> io::Result<Vec<Handle>> {
    let (table, mut handles) = (format!("/proc/{thread}/fd"), Vec::new());
    // The links can be listed without the right to follow them.
    if let Err(error) = fs::read_link(format!("/proc/{thread}/root"))
        && error.kind() == io::ErrorKind::PermissionDenied
    {
        return Err(error);
    }
    let is_sought = |found: rustix::io::Result<Identity>| found.is_ok_and(|it| sought.contains(&it));
    for entry in fs::read_dir(table)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|it| it.parse().ok());
        let Some(number) = number.filter(|_| is_sought(identity(CWD, entry.path()))) else { continue };
        let owner =
            pidfd_open(Pid::from_raw(process.cast_signed()).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
        let copy = pidfd_getfd(owner, number, PidfdGetfdFlags::empty())?;
        // The number may have gone to another file, or the thread may have a table of its own.
        let is_same = is_sought(identity(&copy, ""));
        handles.extend(is_same.then(|| handle_of(&copy)).flatten());
        close(copy);
        is_same.then_some(()).ok_or(Errno::BADF)?;
    }
    Ok(handles)
}

/// See [`Vfs::test_lock`](larkfs_vfs::Vfs::test_lock). A descriptor with `O_PATH` has none.
#[expect(unsafe_code)]
fn handle_of(copy: &OwnedFd) -> Option<Handle> {
    // SAFETY: all zeroes are a lock, which the call reads and writes.
    unsafe {
        let mut lock = libc::flock { l_type: libc::F_RDLCK as _, ..mem::zeroed() };
        (libc::fcntl(copy.as_raw_fd(), libc::F_OFD_GETLK, &raw mut lock) == 0)
            .then(|| Handle(lock.l_start.cast_unsigned()))
    }
}
