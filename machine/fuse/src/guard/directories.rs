//! What the guard does for the kernel's tree of directories: walking to a name, and finding the inodes in use.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use larkfs_base::{Bytes, Ino};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, statx};
use rustix::io::{Errno, Result};

use super::renewal::open_by_number;
use crate::caller::{read, siblings};
use crate::holders::{all_processes, live_thread};
use crate::mappings::{DeviceNumber, identify};
use crate::users::account_of;

/// Looks up each name in turn, from the directory `start` on. Only root can start anywhere but at the top.
pub(super) fn walk(mount: &Path, start: Ino, names: &[Bytes]) -> Result<()> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let start = match start {
        // The way into the mount may be a link in `/proc`.
        Ino::ROOT => rustix::fs::open(mount, flags - OFlags::NOFOLLOW, Mode::empty())?,
        _ => open_by_number(mount, start).map_err(|_| Errno::NOENT)?,
    };
    names.iter().try_fold(start, |dir, name| rustix::fs::openat(dir, &**name, flags, Mode::empty())).map(drop)
}

/// The directories of the mount that each user's visible processes work in. Finding them sends no request to the node.
pub(super) fn working_directories(mount: Option<DeviceNumber>) -> BTreeMap<u32, BTreeSet<Ino>> {
    let mut by_user: BTreeMap<u32, BTreeSet<Ino>> = BTreeMap::new();
    for process in all_processes() {
        for dir in working_directories_of(process, mount) {
            let uid = fs::metadata(format!("/proc/{process}")).map_or(0, |it| it.uid());
            by_user.entry(account_of(uid)).or_default().insert(dir);
        }
    }
    by_user
}

pub(super) fn working_directories_of(process: u32, mount: Option<DeviceNumber>) -> impl Iterator<Item = Ino> {
    let dirs = working_links(process).filter_map(|link| identify(&link));
    dirs.filter_map(move |(device, dir)| (Some(device) == mount).then_some(dir))
}

/// The files of the mount that a process has open, and that the kernel takes to be another user's. No request is sent.
pub(super) fn foreign_files_of(process: u32, mount: Option<DeviceNumber>) -> impl Iterator<Item = Ino> {
    let thread = live_thread(process);
    entries(format!("/proc/{thread}/fd").into()).filter_map(move |link| {
        let it = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO | StatxFlags::UID).ok()?;
        let is_on_mount = Some((it.stx_dev_major, it.stx_dev_minor)) == mount;
        (is_on_mount && user_of(thread) != Some(it.stx_uid)).then_some(Ino::from_number(it.stx_ino))
    })
}

/// The one that counts for files.
pub(super) fn user_of(thread: u32) -> Option<u32> {
    let status = read(thread, "status")?;
    status.lines().find_map(|line| line.strip_prefix("Uid:"))?.split_whitespace().nth(3)?.parse().ok()
}

/// A link to the working directory of a process, and one for each of its threads that may have another.
pub(super) fn working_links(process: u32) -> impl Iterator<Item = PathBuf> {
    let apart =
        siblings(process).into_iter().filter(move |&it| it != process && !share_directory(process, it));
    [process].into_iter().chain(apart).map(|thread| format!("/proc/{thread}/cwd").into())
}

/// False if the kernel cannot say. This is far quicker than a look into `/proc`.
#[expect(unsafe_code)]
fn share_directory(one: u32, other: u32) -> bool {
    const KCMP_FS: libc::c_int = 3;
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_kcmp, one, other, KCMP_FS, 0usize, 0usize) == 0 }
}

/// The working directories, and the inodes of the mount that some visible process has an `O_PATH` descriptor for.
pub(super) fn held_unopened(mount: &Path) -> BTreeSet<Ino> {
    // The mode of a descriptor's link says whether the descriptor can read or write. With `O_PATH` it can do neither.
    let is_path_only =
        |link: &PathBuf| link.symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IRWXU == 0);
    let links =
        |process: PathBuf| entries(process.join("fd")).filter(is_path_only).chain([process.join("cwd")]);
    inodes_on(mount, processes().flat_map(links))
}

fn inodes_on(mount: &Path, links: impl Iterator<Item = PathBuf>) -> BTreeSet<Ino> {
    let Some((our_device, _)) = identify(mount) else { return BTreeSet::new() };
    links
        .filter_map(|link| identify(&link))
        .filter_map(|(device, ino)| (device == our_device).then_some(ino))
        .collect()
}

fn processes() -> impl Iterator<Item = PathBuf> {
    let is_number = |name: &OsStr| name.as_encoded_bytes().iter().all(u8::is_ascii_digit);
    entries("/proc".into()).filter(move |path| path.file_name().is_some_and(is_number))
}

fn entries(dir: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}
