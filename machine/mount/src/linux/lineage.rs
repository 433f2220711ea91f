//! Finding a thread's ancestors, and which handles, mappings and working directories they have. Only an errand may do so.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io, mem};

use larkfs_base::Ino;
use larkfs_fs::{Handle, Lineage};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::callers::{LookFailed, read, try_read, unless_failed};
use super::families::descendants;

const ANCESTORS_MAX: usize = 4096;

/// Is given each copy of a descriptor that has been taken.
type Close<'a> = &'a dyn Fn(OwnedFd);

struct Process {
    id: u32,
    parent: u32,
    session: u32,
    /// It has given up its memory. Its descriptors leave its table next, and are then closed.
    is_exiting: bool,
}

impl Process {
    /// From its `status`, since its `stat` [may have to wait](super::looks).
    fn of(thread: u32) -> Result<Option<Process>, LookFailed> {
        Ok(try_read(thread, "status")?.and_then(|status| {
            let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
            let number = |name| field(name)?.split_whitespace().next()?.parse().ok();
            let (id, parent, session) = (number("Tgid:")?, number("PPid:")?, number("NSsid:")?);
            Some(Process { id, parent, session, is_exiting: field("VmSize:").is_none() })
        }))
    }

    /// Its present parent then says nothing of what it has inherited.
    fn may_be_orphan(&self) -> Result<bool, LookFailed> {
        Ok(self.parent <= 1 || Process::of(self.parent)?.is_none_or(|it| it.session != self.session))
    }
}

/// Without `close` it takes no copy of a descriptor, and so finds no handle, but waits for no `execve`.
pub fn of(mut thread: u32, files: &[Ino], close: Option<Close>) -> Result<Option<Lineage>, LookFailed> {
    let Some(((device, _), first)) = identity(CWD, ".").ok().zip(Process::of(thread)?) else {
        return Ok(None);
    };
    let sought = BTreeMap::from_iter(files.iter().map(|&it| ((device, it.number()), it)));
    let (mut lineage, mut id) = (Lineage { is_whole: true, ..Lineage::default() }, first.id);
    while id != 0 {
        let is_listed = sought.is_empty()
            || unless_failed(add_handles(&mut lineage, id, thread, &sought, close))?.is_some();
        // Only now, since it may have begun to exit meanwhile.
        let Some(process) = Process::of(thread)?.filter(|_| lineage.processes.len() < ANCESTORS_MAX) else {
            lineage.is_whole = false;
            break;
        };
        // An ancestor that is closed even to root, as a sandbox's can be, must not make holders of all that it starts.
        let is_seen = is_listed || !lineage.processes.is_empty();
        lineage.is_whole &= if process.is_exiting { !process.may_be_orphan()? } else { is_seen };
        lineage.processes.push(id);
        (id, thread) = (process.parent, process.parent);
    }
    Ok(Some(lineage))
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

/// Descriptors come first, since a program maps a file before it closes that.
pub fn storable_by_family(ancestor: u32) -> Result<Vec<Ino>, LookFailed> {
    let Ok((device, _)) = identity(CWD, ".") else { return Ok(Vec::new()) };
    let mut found = BTreeSet::new();
    for process in descendants(vec![ancestor], &mut BTreeMap::new()).into_iter().chain([ancestor]) {
        let descriptors = unless_failed(fs::read_dir(format!("/proc/{process}/fd")))?.into_iter().flatten();
        // The link's own mode says how it was opened.
        let is_storable = |it: &fs::DirEntry| it.metadata().is_ok_and(|it| it.mode() & 0o600 == 0o600);
        found
            .extend(descriptors.flatten().filter(is_storable).filter_map(|it| identity(CWD, it.path()).ok()));
        let is_storable = |line: &&str| {
            line.split(' ').nth(1).is_some_and(|it| matches!(it.as_bytes(), [_, b'w', _, b's']))
        };
        let maps = try_read(process, "maps")?.unwrap_or_default();
        found.extend(maps.lines().filter(is_storable).filter_map(file_of_mapping));
    }
    Ok(found.into_iter().filter(|it| it.0 == device).map(|it| Ino::from_number(it.1)).collect())
}

pub fn working_directories() -> Vec<Ino> {
    let Ok((device, _)) = identity(CWD, ".") else { return Vec::new() };
    let paths_in = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let threads = paths_in("/proc".into()).flat_map(|process| paths_in(process.join("task")));
    let found = threads.filter_map(|thread| identity(CWD, thread.join("cwd")).ok());
    Vec::from_iter(BTreeSet::from_iter(found.filter(|it| it.0 == device).map(|it| Ino::from_number(it.1))))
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

fn add_handles(
    lineage: &mut Lineage,
    process: u32,
    thread: u32,
    sought: &BTreeMap<Identity, Ino>,
    close: Option<Close>,
) -> io::Result<()> {
    // The links can be listed without the right to follow them.
    if let Err(error) = fs::read_link(format!("/proc/{thread}/root"))
        && error.kind() == io::ErrorKind::PermissionDenied
    {
        return Err(error);
    }
    let file_of = |found: rustix::io::Result<Identity>| sought.get(&found.ok()?).copied();
    for entry in fs::read_dir(format!("/proc/{thread}/fd"))? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|it| it.parse().ok());
        let Some((number, file)) = number.zip(file_of(identity(CWD, entry.path()))) else { continue };
        let Some(close) = close else {
            lineage.untold.insert(file);
            continue;
        };
        let owner =
            pidfd_open(Pid::from_raw(process.cast_signed()).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
        let copy = pidfd_getfd(owner, number, PidfdGetfdFlags::empty())?;
        // The number may have gone to another file, or the thread may have a table of its own.
        let is_same = file_of(identity(&copy, "")).is_some();
        lineage.handles.extend(is_same.then(|| handle_of(&copy)).flatten());
        close(copy);
        is_same.then_some(()).ok_or(Errno::BADF)?;
    }
    Ok(())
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
