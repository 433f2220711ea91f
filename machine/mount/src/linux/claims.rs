//! Which names a thread's `rename` is about. A `LOOKUP` does not say whether it is for the old name or the new.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use larkfs_vfs::{Name, Vnode};
use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat2};

use super::{caches, callers};

/// `None` unless that call has `RENAME_NOREPLACE`. Only an errand may ask, since the path may lie in a mapping of the mount.
pub fn of(thread: u32) -> Option<[(Vnode, Name); 2]> {
    let call = callers::read(thread, "syscall")?;
    let mut words = call.split_whitespace();
    let is_rename = words.next()?.parse() == Ok(libc::SYS_renameat2);
    let arguments = Vec::from_iter(words.filter_map(|it| u64::from_str_radix(it.get(2..)?, 16).ok()));
    let [dir, path, new_dir, new_path, flags, ..] = arguments[..] else { return None };
    if !is_rename || flags as u32 & libc::RENAME_NOREPLACE == 0 {
        return None;
    }
    Some([place_of(thread, dir, path)?, place_of(thread, new_dir, new_path)?])
}

fn place_of(thread: u32, dir: u64, address: u64) -> Option<(Vnode, Name)> {
    let mut bytes = vec![0; libc::PATH_MAX as usize];
    let len = File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut bytes, address).ok()?;
    let path = Path::new(OsStr::from_bytes(bytes[..len].split(|&byte| byte == 0).next()?));
    let (start, resolve) = match dir as i32 {
        _ if path.is_absolute() => ("root".to_owned(), ResolveFlags::IN_ROOT),
        libc::AT_FDCWD => ("cwd".to_owned(), ResolveFlags::empty()),
        dir => (format!("fd/{dir}"), ResolveFlags::empty()),
    };
    let start = open(format!("/proc/{thread}/{start}"), OFlags::PATH, Mode::empty()).ok()?;
    let parent = Path::new(".").join(path.parent()?);
    let dir = openat2(start, parent, OFlags::PATH | OFlags::DIRECTORY, Mode::empty(), resolve).ok()?;
    Some((caches::vnode_at(&dir, c"")?, Name::new(path.file_name()?.as_bytes()).ok()?))
}
