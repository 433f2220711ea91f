//! What the guard does for the kernel's tree of directories: walking to a name, and finding the directories in use.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use larkfs_base::{Bytes, Ino};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, Result};

use super::renewal::open_by_number;

/// Looks up each name in turn, from the directory `start` on. Only root can start anywhere but at the top.
pub(super) fn walk(mount: &Path, start: Ino, names: &[Bytes]) -> Result<()> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let start = match start {
        Ino::ROOT => rustix::fs::open(mount, flags, Mode::empty())?,
        _ => open_by_number(mount, start).map_err(|_| Errno::NOENT)?,
    };
    names.iter().try_fold(start, |dir, name| rustix::fs::openat(dir, &**name, flags, Mode::empty())).map(drop)
}

/// The directories of the mount that some visible process works in. Finding them sends no request to the node.
pub(super) fn working_directories(mount: &Path) -> BTreeSet<Ino> {
    let identify = |path: &Path| {
        let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some(((found.stx_dev_major, found.stx_dev_minor), Ino(found.stx_ino)))
    };
    let Some((our_device, _)) = identify(mount) else { return BTreeSet::new() };
    fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter(|process| process.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit))
        .filter_map(|process| identify(&process.path().join("cwd")))
        .filter_map(|(device, ino)| (device == our_device).then_some(ino))
        .collect()
}
